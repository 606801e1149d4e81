//! The process's monotonic clock.

use std::time::{Duration, Instant};

use nix::time::ClockId;
use quayvox_protocol::time::LocalTime;

/// A monotonic clock with a random origin, so that processes on one host share no time base by
/// accident. Copies of one clock agree. It advances while the system is suspended, as frames age.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start_uptime: Duration,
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
        Self { start_uptime: read_uptime(), start_instant: Instant::now(), start_time }
    }

    pub fn now(&self) -> LocalTime {
        self.start_time + read_uptime().saturating_sub(self.start_uptime)
    }

    /// The inverse of `to_instant`.
    pub(crate) fn to_local_time(self, instant: Instant) -> LocalTime {
        self.start_time + instant.saturating_duration_since(self.start_instant)
    }

    /// For a library that takes its time as an argument. After a suspend, the result is ahead of
    /// `Instant::now`.
    pub(crate) fn to_instant(self, time: LocalTime) -> Instant {
        self.start_instant + (time - self.start_time)
    }
}

fn read_uptime() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has CLOCK_BOOTTIME").into()
}

impl Default for Clock {
    fn default() -> Self {
        Self::new()
    }
}
