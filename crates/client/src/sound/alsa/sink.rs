//! The engine thread's end of an earpiece. Each block is rendered just before the callback that
//! needs it, so the ring adds no whole period of delay.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cpal::traits::DeviceTrait;
use cpal::{Device, FromSample, OutputCallbackInfo, SizedSample, Stream, StreamConfig};
use quayvox_protocol::time::LocalTime;
use rtrb::{Producer, RingBuffer};

use super::callback::{Callback, CallbackReport, MAX_CALLBACK_INTERVAL};
use super::device::AlsaDevice;
use super::supervisor::{Connection, RingEnd, handle_stream_error, spawn_supervisor};
use crate::context::Context;
use crate::sound::device::{DeviceOptions, Direction, RenderMargin};
use crate::sound::file_sink::FileSink;
use crate::sound::stream::Sink;

impl RingEnd for Producer<f32> {
    const DIRECTION: Direction = Direction::Output;

    fn build_stream<T: SizedSample + FromSample<f32>>(
        device: &Device,
        config: StreamConfig,
        mut callback: Callback,
    ) -> Result<(Stream, Self), cpal::Error> {
        let (producer, mut consumer) = RingBuffer::new(config.sample_rate as usize / 4);
        let process_data = move |data: &mut [T], info: &OutputCallbackInfo| {
            let latency =
                info.timestamp().playback.saturating_duration_since(info.timestamp().callback);
            callback.process_output(data, latency, &mut consumer);
        };
        Ok((device.build_output_stream(config, process_data, handle_stream_error, None)?, producer))
    }
}

/// The block that completes the samples of the next callback that lacks some.
struct PlannedBlock {
    due_time: LocalTime,
    start_time: LocalTime,
    length: usize,
}

pub struct AlsaSink {
    device: AlsaDevice<Producer<f32>>,
    /// Keeps playout running while the device takes no samples.
    fallback: FileSink,
    margin: RenderMargin,
    samples: Vec<f32>,
    last_report: Option<CallbackReport>,
}

impl AlsaSink {
    pub fn open(name: &str, options: DeviceOptions, context: &Context) -> anyhow::Result<Self> {
        spawn_supervisor(name, options, context).map(AlsaDevice::new).map(Self::new)
    }

    fn new(device: AlsaDevice<Producer<f32>>) -> Self {
        Self {
            device,
            fallback: FileSink::default(),
            margin: RenderMargin::default(),
            samples: Vec::new(),
            last_report: None,
        }
    }

    fn process_reports(&mut self) {
        let Some(Connection { reports, clock, converter, .. }) = &mut self.device.connection else {
            return;
        };
        while let Ok(report) = reports.pop() {
            if report.is_dropout() {
                clock.reset_origin();
                if self.last_report.is_some_and(|previous| !previous.is_dropout()) {
                    self.margin.record_underrun();
                }
            } else if let Some(time) = clock.get_time(report.end_position) {
                // The ring queues as much audio as the device lags `clock`. With a full ring,
                // `write_blocks` would render the same block in a busy loop.
                if report.time - time > MAX_CALLBACK_INTERVAL {
                    clock.reset_origin();
                } else {
                    clock.record_latency(
                        report.time + report.latency - (time - self.margin.duration)
                            + converter.get_delay(),
                    );
                }
            }
            clock.record_transfer(report.time, report.start_position..report.end_position);
            self.device.is_lost = false;
            self.last_report = Some(report);
        }
    }

    /// Returns `None` while the device takes no samples.
    fn plan_block(&self) -> Option<PlannedBlock> {
        let Connection { clock, converter, position, .. } = self.device.connection.as_ref()?;
        let report = self.last_report?;
        let period = (report.end_position - report.start_position).max(1);
        let queued_count = position.saturating_sub(report.next_position);
        let missing_count = period - queued_count % period;
        let due_time = clock.get_time(position + missing_count)? - self.margin.duration;
        (due_time < report.time + MAX_CALLBACK_INTERVAL).then_some(PlannedBlock {
            due_time,
            start_time: clock.get_time(position + period)? - self.margin.duration,
            length: converter.get_input_length(missing_count as usize),
        })
    }
}

impl Sink for AlsaSink {
    fn write_blocks(&mut self, now: LocalTime, render: &mut dyn FnMut(LocalTime, &mut [f32])) {
        if self.device.update_connection() {
            self.last_report = None;
        }
        self.process_reports();
        while let (Some(block), Some(connection)) = (self.plan_block(), &mut self.device.connection)
        {
            if block.due_time > now {
                return;
            }
            self.samples.resize(block.length, 0.0);
            render(block.start_time, &mut self.samples);
            for sample in connection.converter.convert_samples(&self.samples) {
                connection.position += u64::from(connection.ring.push(*sample).is_ok());
            }
            self.fallback = FileSink::default();
            self.margin.record_block();
        }
        self.fallback.write_blocks(now, render);
    }

    fn get_deadline(&self) -> LocalTime {
        self.plan_block().map_or_else(|| self.fallback.get_deadline(), |block| block.due_time)
    }

    fn get_latency(&self) -> Duration {
        self.device.get_latency()
    }

    fn is_lost(&self) -> bool {
        self.device.is_lost
            || self
                .device
                .connection
                .as_ref()
                .is_some_and(|connection| connection.mixer.is_muted.load(Relaxed))
    }

    fn get_position(&self) -> u64 {
        self.device.connection.as_ref().map_or(0, |connection| connection.position)
    }

    fn get_dropout_count(&self) -> u64 {
        self.margin.underrun_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sound::converter::RateConverter;
    use quayvox_client_core::DeviceClock;

    #[test]
    fn renders_no_backlog_after_a_device_stall() {
        let (ring, _consumer) = RingBuffer::new(12_000);
        let (mut report_producer, reports) = RingBuffer::new(4);
        let clock = DeviceClock::new(48_000);
        let converter = RateConverter::new(48_000, 48_000).unwrap();
        let (updates, update_receiver) = crossbeam_channel::bounded(1);
        let (wake_position, mixer) = Default::default();
        let connection =
            Connection { ring, reports, clock, converter, position: 240, wake_position, mixer };
        updates.send(Some(connection)).unwrap();
        let mut sink = AlsaSink::new(AlsaDevice::new(update_receiver));
        for (index, millis) in (0..).zip([0, 5, 10, 360, 365, 370]) {
            let time = LocalTime::MIN_START + Duration::from_millis(millis);
            let report = CallbackReport {
                time,
                start_position: index * 240,
                end_position: (index + 1) * 240,
                latency: Duration::ZERO,
                next_position: (index + 1) * 240,
            };
            report_producer.push(report).unwrap();
            let mut block_count = 0;
            sink.write_blocks(time + Duration::from_millis(4), &mut |start_time, _| {
                assert!(start_time > time, "rendered a block in the past at {millis} ms");
                block_count += 1;
            });
            assert_eq!(block_count, 1);
        }
    }
}
