//! The process's monotonic clock.

use std::time::Duration;

use nix::time::ClockId;
use quayvox_protocol::time::LocalTime;

/// A monotonic clock with a random origin, so that processes on one host share no time base by
/// accident. Copies of one clock agree. It advances while the system is suspended, as frames age.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start_uptime: Duration,
    start_time: LocalTime,
}

impl Clock {
    pub fn new() -> Self {
        let offset = Duration::from_micros(rand::random_range(0..1 << 40));
        Self::starting_at(LocalTime::MIN_START + offset)
    }

    /// Creates a clock that reads `start_time` at the time of the call.
    pub fn starting_at(start_time: LocalTime) -> Self {
        Self { start_uptime: read_uptime(), start_time }
    }

    pub fn now(&self) -> LocalTime {
        self.convert_uptime(read_uptime())
    }

    /// Converts a result of `read_uptime`, which may be another process's.
    pub fn convert_uptime(&self, uptime: Duration) -> LocalTime {
        self.start_time + uptime.saturating_sub(self.start_uptime)
    }
}

/// Returns the time since the boot, with suspensions.
pub fn read_uptime() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has CLOCK_BOOTTIME").into()
}

impl Default for Clock {
    fn default() -> Self {
        Self::new()
    }
}
