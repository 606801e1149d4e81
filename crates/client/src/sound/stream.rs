//! What the engine thread needs from a microphone and from an earpiece.

use std::os::fd::BorrowedFd;
use std::time::Duration;

use quayvox_audio::SAMPLE_RATE;
use quayvox_protocol::time::LocalTime;

/// A device or a pipe that transfers no samples for this long is lost.
pub const STALL_TIMEOUT: Duration = Duration::from_millis(400);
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

fn convert_time_to_position(time: LocalTime) -> u64 {
    time.as_micros() * u64::from(SAMPLE_RATE / 1000) / 1000
}

pub trait Source {
    /// Passes each block that is due to `capture`.
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(CapturedBlock));
    fn get_deadline(&self) -> Option<LocalTime>;
    /// Returns false if `read_blocks` can wait, because `missing_sample_count` samples are far from
    /// captured.
    fn is_read_due(&self, _now: LocalTime, _missing_sample_count: usize) -> bool {
        true
    }
    /// Arranges a wake-up for when `missing_sample_count` more samples are captured: through
    /// `Context::waker`, or through the returned socket.
    fn request_wake_up(&self, _missing_sample_count: usize) -> Option<BorrowedFd<'_>> {
        None
    }
    /// Returns the time from the microphone until `read_blocks` delivers a sample.
    fn get_latency(&self) -> Duration {
        Duration::ZERO
    }
    /// Returns the point in the audio that reaches the microphone at `now`.
    fn get_mark(&self, now: LocalTime) -> InputMark {
        InputMark { position: convert_time_to_position(now), delay: self.get_latency() }
    }
    /// Starts a recording, which waits for the headset to be ready so that none of it is lost.
    fn mark_ready(&mut self) {}
    /// Returns whether the input is unplugged, stalled or muted.
    fn is_lost(&self) -> bool;
}

pub trait Sink {
    /// Lets `render` fill each block that is due, given the time of its start.
    fn write_blocks(&mut self, now: LocalTime, render: &mut dyn FnMut(LocalTime, &mut [f32]));
    fn get_deadline(&self) -> LocalTime;
    /// Returns the time from a sample's render time to the earpiece.
    fn get_latency(&self) -> Duration;
    /// Returns a count that changes whenever the output accepts samples.
    fn get_position(&self) -> u64;
    /// Returns how often the output has had a gap or dropped a block.
    fn get_dropout_count(&self) -> u64;
    /// Returns whether the output is unplugged, stalled or muted.
    fn is_lost(&self) -> bool;
}
