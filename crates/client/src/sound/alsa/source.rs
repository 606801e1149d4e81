//! The engine thread's end of a microphone.

use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

use super::device::AlsaDevice;
use super::report::decode_samples;
use super::supervisor::{Connection, spawn_supervisor};
use crate::context::Context;
use crate::sound::device::{DeviceOptions, Direction};
use crate::sound::file_source::FileSource;
use crate::sound::stream::{CapturedBlock, Source};

pub struct AlsaSource {
    device: AlsaDevice,
    /// Supplies silence while the device is lost, so that a burst can end.
    fallback: FileSource,
    samples: Vec<f32>,
}

impl AlsaSource {
    pub fn open(name: &str, options: DeviceOptions, context: &Context) -> anyhow::Result<Self> {
        Ok(Self {
            device: AlsaDevice::new(spawn_supervisor(name, Direction::Input, options, context)?),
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
        let Some(Connection { stream, clock, converter, .. }) = &mut self.device.connection else {
            return self.fallback.read_blocks(now, capture);
        };
        while let Some((time, report, bytes)) = stream.receive_report() {
            clock.record_transfer(time, report.start_position..report.end_position);
            self.device.is_lost = false;
            self.samples.clear();
            self.samples.extend(decode_samples(bytes));
            if let Some((start_time, end_time)) =
                clock.get_time(report.start_position).zip(clock.get_time(report.end_position))
            {
                clock.record_latency(start_time - (time - report.latency) + converter.get_delay());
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

    fn request_wake_up(&self, _missing_sample_count: usize) -> Option<BorrowedFd<'_>> {
        Some(self.device.connection.as_ref()?.stream.socket.as_fd())
    }

    fn get_latency(&self) -> Duration {
        self.device.get_latency()
    }

    fn is_lost(&self) -> bool {
        self.device.is_lost
    }
}
