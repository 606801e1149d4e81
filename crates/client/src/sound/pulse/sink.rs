//! An earpiece on a sound server. A timer renders each block just before the device takes it.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

use super::device::{Connection, PulseDevice};
use super::stream::Message;
use crate::context::Context;
use crate::sound::device::{DeviceOptions, Direction, RenderMargin};
use crate::sound::file_sink::FileSink;
use crate::sound::stream::Sink;

/// With the clock's own slew, less than the step at which playout skips audio.
const MAX_LATENCY_CHANGE_PER_BLOCK: Duration = Duration::from_micros(100);

/// A greater change applies at once. An idle device starts with up to 2 s of latency.
const LATENCY_STEP_THRESHOLD: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Playback {
    write_position: u64,
    /// The device's latencies in the latest timings.
    device_latencies: [Duration; 8],
    /// The time from a block's start time to its sound. It follows the lead time smoothly.
    latency: Option<Duration>,
    samples: Vec<f32>,
}

/// The clock maps a position to the time of its sound.
impl Connection<Playback> {
    /// Returns how long before its sound a block must be written.
    fn get_lead_time(&self, margin: &RenderMargin) -> Duration {
        let latencies = self.state.device_latencies.into_iter();
        latencies.fold(self.stream.description.buffer_duration, Ord::max) + margin.duration
    }

    /// Returns `None` until the device runs.
    fn get_due_time(&self, margin: &RenderMargin) -> Option<LocalTime> {
        Some(self.clock.get_time(self.state.write_position)? - self.get_lead_time(margin))
    }

    fn process_messages(
        &mut self,
        now: LocalTime,
        margin: &mut RenderMargin,
    ) -> anyhow::Result<()> {
        self.stream.exchange_messages(now, |message| match message {
            Message::Timing(timing) if timing.position > self.position => {
                self.clock
                    .record_transfer(timing.time + timing.latency, self.position..timing.position);
                self.position = timing.position;
                self.state.device_latencies.rotate_right(1);
                self.state.device_latencies[0] = timing.latency;
            }
            Message::Underrun if self.state.write_position > 0 => margin.record_underrun(),
            _ => {}
        })
    }

    fn write_block(
        &mut self,
        now: LocalTime,
        lead_time: Duration,
        render: &mut dyn FnMut(LocalTime, &mut [f32]),
    ) -> anyhow::Result<()> {
        let Playback { write_position, latency, samples, .. } = &mut self.state;
        let previous_latency = latency
            .filter(|latency| latency.abs_diff(lead_time) < LATENCY_STEP_THRESHOLD)
            .unwrap_or(lead_time);
        let latency = *latency.insert(lead_time.clamp(
            previous_latency.saturating_sub(MAX_LATENCY_CHANGE_PER_BLOCK),
            previous_latency + MAX_LATENCY_CHANGE_PER_BLOCK,
        ));
        samples.resize(self.stream.description.period_length, 0.0);
        // Skips the blocks whose time has passed.
        let mut skipped_count = 0;
        while let Some(sound_time) = self.clock.get_time(*write_position + skipped_count) {
            if sound_time > now {
                render(sound_time - latency, samples);
                break;
            }
            skipped_count += samples.len() as u64;
        }
        *write_position += skipped_count + samples.len() as u64;
        self.stream.write_samples(skipped_count, samples)
    }
}

pub struct PulseSink {
    device: PulseDevice<Playback>,
    margin: RenderMargin,
    /// Keeps playout running while the device takes no samples.
    fallback: FileSink,
}

impl PulseSink {
    pub fn open(name: &str, options: DeviceOptions, context: &Context) -> anyhow::Result<Self> {
        Ok(Self {
            device: PulseDevice::open(name, Direction::Output, options, context)?,
            margin: RenderMargin::default(),
            fallback: FileSink::default(),
        })
    }

    fn get_due_time(&self) -> Option<LocalTime> {
        self.device.connection.as_ref()?.get_due_time(&self.margin)
    }
}

impl Sink for PulseSink {
    fn write_blocks(&mut self, now: LocalTime, render: &mut dyn FnMut(LocalTime, &mut [f32])) {
        if self.get_due_time().is_some_and(|time| time > now) {
            return;
        }
        let margin = &mut self.margin;
        self.device.run_transfer(|now, connection| {
            if connection.stream.needs_timing(now) {
                connection.process_messages(now, margin)?;
            }
            while connection.get_due_time(margin).is_some_and(|time| time <= now) {
                connection.write_block(now, connection.get_lead_time(margin), render)?;
                margin.record_block();
            }
            Ok(())
        });
        match self.get_due_time() {
            Some(_) => self.fallback = FileSink::default(),
            None => self.fallback.write_blocks(now, render),
        }
    }

    fn get_deadline(&self) -> LocalTime {
        self.get_due_time().unwrap_or_else(|| self.fallback.get_deadline())
    }

    fn get_latency(&self) -> Duration {
        self.device
            .connection
            .as_ref()
            .and_then(|connection| connection.state.latency)
            .unwrap_or_default()
    }

    fn get_position(&self) -> u64 {
        self.device.connection.as_ref().map_or(0, |connection| connection.position)
    }

    fn get_dropout_count(&self) -> u64 {
        self.margin.underrun_count
    }

    fn is_lost(&self) -> bool {
        self.device.is_lost
    }
}
