//! The engine thread's end of a microphone.

use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cpal::traits::DeviceTrait;
use cpal::{Device, FromSample, InputCallbackInfo, SizedSample, Stream, StreamConfig};
use quayvox_protocol::time::LocalTime;
use rtrb::{Consumer, RingBuffer};

use super::callback::Callback;
use super::device::AlsaDevice;
use super::supervisor::{Connection, RingEnd, handle_stream_error, spawn_supervisor};
use crate::context::Context;
use crate::sound::device::{DeviceOptions, Direction};
use crate::sound::file_source::FileSource;
use crate::sound::stream::{CapturedBlock, Source};

impl RingEnd for Consumer<f32> {
    const DIRECTION: Direction = Direction::Input;

    fn build_stream<T: SizedSample>(
        device: &Device,
        config: StreamConfig,
        mut callback: Callback,
    ) -> Result<(Stream, Self), cpal::Error>
    where
        f32: FromSample<T>,
    {
        let (mut producer, consumer) = RingBuffer::new(config.sample_rate as usize / 4);
        let process_data = move |data: &[T], info: &InputCallbackInfo| {
            let latency =
                info.timestamp().callback.saturating_duration_since(info.timestamp().capture);
            callback.process_input(data, latency, &mut producer);
        };
        Ok((device.build_input_stream(config, process_data, handle_stream_error, None)?, consumer))
    }
}

pub struct AlsaSource {
    device: AlsaDevice<Consumer<f32>>,
    /// Supplies silence while the device is lost, so that a burst can end.
    fallback: FileSource,
    samples: Vec<f32>,
}

impl AlsaSource {
    pub fn open(name: &str, options: DeviceOptions, context: &Context) -> anyhow::Result<Self> {
        Ok(Self {
            device: AlsaDevice::new(spawn_supervisor(name, options, context)?),
            fallback: FileSource::open_silence(),
            samples: Vec::new(),
        })
    }
}

impl Source for AlsaSource {
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(CapturedBlock)) {
        if self.device.update_connection() {
            self.fallback = FileSource::open_silence();
        }
        let Some(Connection { ring, reports, clock, converter, position, .. }) =
            &mut self.device.connection
        else {
            return self.fallback.read_blocks(now, capture);
        };
        while let Ok(report) = reports.pop() {
            if report.is_dropout() {
                clock.reset_origin();
                continue;
            }
            clock.record_transfer(report.time, report.start_position..report.end_position);
            self.device.is_lost = false;
            self.samples.clear();
            self.samples.extend((*position..report.end_position).map_while(|_| ring.pop().ok()));
            *position = report.end_position;
            if let Some((start_time, end_time)) =
                clock.get_time(report.start_position).zip(clock.get_time(*position))
            {
                clock.record_latency(
                    start_time - (report.time - report.latency) + converter.get_delay(),
                );
                capture(CapturedBlock::new(
                    end_time,
                    clock.get_latency(),
                    converter.convert_samples(&self.samples),
                ));
            }
        }
    }

    fn get_deadline(&self) -> Option<LocalTime> {
        self.fallback.get_deadline().filter(|_| self.device.connection.is_none())
    }

    fn request_wake_up(&self, missing_sample_count: usize) -> Option<BorrowedFd<'_>> {
        let Connection { converter, position, wake_position, .. } =
            self.device.connection.as_ref()?;
        let input_length = converter.get_min_input_length(missing_sample_count);
        wake_position.store(position + input_length as u64, Ordering::Relaxed);
        None
    }

    fn get_latency(&self) -> Duration {
        self.device.get_latency()
    }

    fn is_lost(&self) -> bool {
        self.device.is_lost
    }
}
