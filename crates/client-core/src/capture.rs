//! Blocks of microphone samples, and positions in them.

use std::time::Duration;

use quayvox_audio::SAMPLE_RATE;
use quayvox_protocol::time::LocalTime;

/// The most input delay that capture times include. With more, frames would expire on their way.
pub const MAX_INPUT_DELAY: Duration = Duration::from_millis(150);

/// Consecutive samples of a source.
#[derive(Clone, Copy)]
pub struct CapturedBlock<'a> {
    pub samples: &'a [f32],
    /// When the last sample reached the microphone.
    pub end_time: LocalTime,
    /// How long after `end_time` the source was due to deliver the block.
    pub latency: Duration,
    /// The position after the last sample, on the scale of `InputMark::position`.
    pub end_position: u64,
}

impl<'a> CapturedBlock<'a> {
    /// For a source whose positions are times, in samples.
    pub fn new(due_at: LocalTime, latency: Duration, samples: &'a [f32]) -> Self {
        let latency = latency.min(MAX_INPUT_DELAY);
        let end_time = due_at - latency;
        Self { samples, latency, end_time, end_position: convert_time_to_position(end_time) }
    }
}

/// A point in a source's audio.
#[derive(Clone, Copy)]
pub struct InputMark {
    /// In samples.
    pub position: u64,
    /// About how long the source needs to deliver the samples before `position`.
    pub delay: Duration,
}

pub fn convert_time_to_position(time: LocalTime) -> u64 {
    time.as_micros() * u64::from(SAMPLE_RATE / 1000) / 1000
}
