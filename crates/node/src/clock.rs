//! The process's monotonic clock.

use std::time::{Duration, Instant};

use quayvox_protocol::time::LocalTime;

/// A monotonic clock with a random origin, so that processes on one host share no time base by
/// accident. Copies of one clock agree.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start_instant: Instant,
    start_time: LocalTime,
}

impl Clock {
    pub fn new() -> Self {
        let offset = Duration::from_micros(rand::random_range(0..1 << 40));
        Self::starting_at(LocalTime::MIN_START + offset)
    }

    /// Creates a clock that reads `start_time` at the time of the call.
    pub fn starting_at(start_time: LocalTime) -> Self {
        Self { start_instant: Instant::now(), start_time }
    }

    pub fn now(&self) -> LocalTime {
        self.to_local_time(Instant::now())
    }

    /// Saturates at the clock's start.
    pub fn to_local_time(&self, instant: Instant) -> LocalTime {
        self.start_time + instant.saturating_duration_since(self.start_instant)
    }

    /// Saturates at the clock's start.
    pub fn to_instant(&self, time: LocalTime) -> Instant {
        self.start_instant + (time - self.start_time)
    }
}

impl Default for Clock {
    fn default() -> Self {
        Self::new()
    }
}
