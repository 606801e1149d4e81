//! Converts between the caller's `LocalTime` and the `Instant` that quinn takes.

use quayvox_protocol::time::LocalTime;
use web_time::Instant;

#[derive(Clone, Copy, Debug)]
pub struct TimeBase {
    start_instant: Instant,
    start_time: LocalTime,
}

impl TimeBase {
    pub fn new(start_time: LocalTime) -> Self {
        Self { start_instant: Instant::now(), start_time }
    }

    pub fn to_local_time(self, instant: Instant) -> LocalTime {
        self.start_time + instant.saturating_duration_since(self.start_instant)
    }

    /// After a suspend, the result is ahead of `Instant::now`.
    pub fn to_instant(self, time: LocalTime) -> Instant {
        self.start_instant + (time - self.start_time)
    }
}
