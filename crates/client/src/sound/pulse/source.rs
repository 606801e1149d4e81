//! A microphone on a sound server.

use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

use super::device::{Connection, PulseDevice};
use super::stream::Message;
use crate::context::Context;
use crate::sound::Source;
use crate::sound::device::{DeviceOptions, Direction};
use crate::sound::file_source::FileSource;

/// One period in each 100 ms wakes the engine thread regardless of frames, because the device's
/// clock needs exact arrival times.
const TIMED_INTERVAL_LENGTH: u64 = 4800;

pub struct PulseSource {
    /// Its state is a sample buffer.
    device: PulseDevice<Vec<f32>>,
    /// Supplies silence while the device is closed, so that a burst can end.
    fallback: Option<FileSource>,
}

impl PulseSource {
    pub fn open(name: &str, options: DeviceOptions, context: &Context) -> anyhow::Result<Self> {
        Ok(Self {
            device: PulseDevice::open(name, Direction::Input, options, context)?,
            fallback: None,
        })
    }
}

impl Source for PulseSource {
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(LocalTime, &[f32])) {
        let cpu_clock = self.device.context.clock;
        self.device.run_transfer(
            |now, Connection { stream, clock, position, state: samples, .. }| {
                samples.clear();
                stream.exchange_messages(now, |message| match message {
                    Message::Samples(bytes) => {
                        samples.extend(bytes.iter().copied().map(f32::from_le_bytes))
                    }
                    Message::Timing(timing) => {
                        if let Some(time) = clock.get_time(timing.position) {
                            clock.record_latency(time - (timing.time - timing.latency));
                        }
                    }
                    Message::Underrun => {}
                })?;
                if !samples.is_empty() {
                    let start_position = *position;
                    *position += samples.len() as u64;
                    clock.record_transfer(cpu_clock.now(), start_position..*position);
                    capture(clock.get_time(*position).unwrap_or(now), samples);
                }
                Ok(())
            },
        );
        match self.device.connection {
            Some(_) => self.fallback = None,
            None => {
                self.fallback.get_or_insert_with(FileSource::open_silence).read_blocks(now, capture)
            }
        }
    }

    fn get_deadline(&self) -> Option<LocalTime> {
        self.fallback.as_ref()?.get_deadline()
    }

    fn get_wake_socket(&self, missing_sample_count: usize) -> Option<BorrowedFd<'_>> {
        let Connection { stream, position, .. } = self.device.connection.as_ref()?;
        let period_length = stream.description.period_length;
        let is_timed = position % TIMED_INTERVAL_LENGTH < period_length as u64;
        (is_timed || missing_sample_count <= period_length).then(|| stream.as_fd())
    }

    fn get_latency(&self) -> Duration {
        self.device
            .connection
            .as_ref()
            .map(|connection| connection.clock.get_latency())
            .unwrap_or_default()
    }

    fn is_lost(&self) -> bool {
        self.device.is_lost
    }
}
