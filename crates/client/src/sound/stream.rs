//! What the engine thread needs from a microphone and from an earpiece.

use std::os::fd::BorrowedFd;
use std::time::Duration;

use quayvox_client_core::capture::convert_time_to_position;
pub use quayvox_client_core::capture::{CapturedBlock, InputMark, MAX_INPUT_DELAY};
use quayvox_protocol::time::LocalTime;

/// A device or a pipe that transfers no samples for this long is lost.
pub const STALL_TIMEOUT: Duration = Duration::from_millis(400);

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
