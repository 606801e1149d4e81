//! The engine thread's end of an earpiece. Each block is rendered just before the callback that
//! needs it, so the socket adds no whole period of delay.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

use super::callback::MAX_CALLBACK_INTERVAL;
use super::device::AlsaDevice;
use super::report::{CallbackReport, encode_samples};
use super::supervisor::{Connection, spawn_supervisor};
use crate::context::Context;
use crate::sound::device::{DeviceOptions, Direction, RenderMargin};
use crate::sound::file_sink::FileSink;
use crate::sound::stream::Sink;

/// The block that completes the samples of the next callback that lacks some.
struct PlannedBlock {
    due_time: LocalTime,
    start_time: LocalTime,
    length: usize,
}

pub struct AlsaSink {
    device: AlsaDevice,
    /// Keeps playout running while the device takes no samples.
    fallback: FileSink,
    margin: RenderMargin,
    samples: Vec<f32>,
    datagram: Vec<u8>,
    last_report: Option<(LocalTime, CallbackReport)>,
}

impl AlsaSink {
    pub fn open(name: &str, options: DeviceOptions, context: &Context) -> anyhow::Result<Self> {
        spawn_supervisor(name, Direction::Output, options, context)
            .map(AlsaDevice::new)
            .map(Self::new)
    }

    fn new(device: AlsaDevice) -> Self {
        Self {
            device,
            fallback: FileSink::default(),
            margin: RenderMargin::default(),
            samples: Vec::new(),
            datagram: Vec::new(),
            last_report: None,
        }
    }

    fn process_reports(&mut self) {
        let Some(Connection { stream, clock, converter, .. }) = &mut self.device.connection else {
            return;
        };
        while let Some((report_time, report, _)) = stream.receive_report() {
            if report.is_dropout() {
                clock.reset_origin();
                if self.last_report.is_some_and(|(_, previous)| !previous.is_dropout()) {
                    self.margin.record_underrun();
                }
            } else if let Some(time) = clock.get_time(report.end_position) {
                // The stream queues as much audio as the device lags `clock`.
                if report_time - time > MAX_CALLBACK_INTERVAL {
                    clock.reset_origin();
                } else {
                    clock.record_latency(
                        report_time + report.latency - (time - self.margin.duration)
                            + converter.get_delay(),
                    );
                }
            }
            clock.record_transfer(report_time, report.start_position..report.end_position);
            self.device.is_lost = false;
            self.last_report = Some((report_time, report));
        }
    }

    /// Returns `None` while the device takes no samples.
    fn plan_block(&self) -> Option<PlannedBlock> {
        let Connection { clock, converter, position, .. } = self.device.connection.as_ref()?;
        let (report_time, report) = self.last_report?;
        let period = (report.end_position - report.start_position).max(1);
        let queued_count = position.saturating_sub(report.next_position);
        let missing_count = period - queued_count % period;
        let due_time = clock.get_time(position + missing_count)? - self.margin.duration;
        (due_time < report_time + MAX_CALLBACK_INTERVAL).then_some(PlannedBlock {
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
            let samples = connection.converter.convert_samples(&self.samples);
            self.datagram.clear();
            encode_samples(samples.iter().copied(), &mut self.datagram);
            if connection.stream.socket.send(&self.datagram).is_err() {
                // The process has exited or is stalled. Its next report resumes rendering.
                self.last_report = None;
                return;
            }
            connection.position += samples.len() as u64;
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
        self.device.is_lost || self.last_report.is_some_and(|(_, report)| report.is_muted)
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

    #[test]
    fn renders_no_backlog_after_a_device_stall() {
        let (socket, stream_socket) = std::os::unix::net::UnixDatagram::pair().unwrap();
        let (updates, update_receiver) = crossbeam_channel::bounded(1);
        let clock = quayvox_node::Clock::new();
        let connection = Connection::new(socket, (Direction::Output, 48_000), clock).unwrap();
        updates.send(Some(Connection { position: 240, ..connection })).unwrap();
        let mut sink = AlsaSink::new(AlsaDevice::new(update_receiver));
        let start_uptime = quayvox_node::read_uptime();
        for (index, millis) in (0..).zip([0, 5, 10, 360, 365, 370]) {
            let report = CallbackReport {
                uptime: start_uptime + Duration::from_millis(millis),
                start_position: index * 240,
                end_position: (index + 1) * 240,
                next_position: (index + 1) * 240,
                ..CallbackReport::default()
            };
            let (time, mut datagram) = (clock.convert_uptime(report.uptime), Vec::new());
            report.encode(&mut datagram);
            stream_socket.send(&datagram).unwrap();
            let mut block_count = 0;
            sink.write_blocks(time + Duration::from_millis(4), &mut |start_time, _| {
                assert!(start_time > time, "rendered a block in the past at {millis} ms");
                block_count += 1;
            });
            assert_eq!(block_count, 1);
        }
    }
}
