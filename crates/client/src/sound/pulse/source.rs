//! A microphone on a sound server.

use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

use super::device::{Connection, PulseDevice};
use super::stream::Message;
use crate::context::Context;
use crate::sound::device::{DeviceOptions, Direction};
use crate::sound::downmix::Downmixer;
use crate::sound::file_source::FileSource;
use crate::sound::stream::{CapturedBlock, Source};

/// One period in each 100 ms wakes the engine thread regardless of frames, because the device's
/// clock needs exact arrival times.
const TIMED_INTERVAL_LENGTH: u64 = 4800;

#[derive(Default)]
struct Recording {
    /// Interleaved samples; between reads, less than one frame.
    received: Vec<f32>,
    downmixer: Downmixer,
    samples: Vec<f32>,
}

impl Connection<Recording> {
    /// Returns the start of the next period that completes a frame or is timed. Earlier periods are
    /// read together, because each read wakes the server.
    fn get_awaited_position(&self, missing_sample_count: usize) -> u64 {
        let period_length = self.stream.description.period_length;
        let frame_position =
            self.position + missing_sample_count.saturating_sub(period_length) as u64;
        let timed_position = (self.position + 1)
            .saturating_sub(period_length as u64)
            .next_multiple_of(TIMED_INTERVAL_LENGTH);
        timed_position.clamp(self.position, frame_position)
    }
}

pub struct PulseSource {
    device: PulseDevice<Recording>,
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
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(CapturedBlock)) {
        let cpu_clock = self.device.context.clock;
        self.device.run_transfer(|now, Connection { stream, clock, position, state, .. }| {
            let Recording { received, downmixer, samples } = state;
            stream.exchange_messages(now, |message| match message {
                Message::Samples(bytes) => {
                    received.extend(bytes.iter().copied().map(f32::from_le_bytes))
                }
                Message::Timing(timing) => {
                    if let Some(time) = clock.get_time(timing.position) {
                        clock.record_latency(time - (timing.time - timing.latency));
                    }
                }
                Message::Underrun => {}
            })?;
            let channel_count = stream.description.channel_count;
            let frames = received.chunks_exact(channel_count);
            samples.clear();
            samples.extend(frames.map(|frame| downmixer.mix_frame(frame.iter().copied())));
            received.drain(..samples.len() * channel_count);
            if !samples.is_empty() {
                let start_position = *position;
                *position += samples.len() as u64;
                clock.record_transfer(cpu_clock.now(), start_position..*position);
                capture(CapturedBlock::new(
                    clock.get_time(*position).unwrap_or(now),
                    clock.get_latency(),
                    samples,
                ));
            }
            Ok(())
        });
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

    fn is_read_due(&self, now: LocalTime, missing_sample_count: usize) -> bool {
        let Some(connection) = &self.device.connection else { return true };
        let position = connection.get_awaited_position(missing_sample_count);
        connection.clock.get_time(position).is_none_or(|time| time <= now)
            || position == connection.position
    }

    fn request_wake_up(&self, missing_sample_count: usize) -> Option<BorrowedFd<'_>> {
        let connection = self.device.connection.as_ref()?;
        (connection.get_awaited_position(missing_sample_count) == connection.position)
            .then(|| connection.stream.as_fd())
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
