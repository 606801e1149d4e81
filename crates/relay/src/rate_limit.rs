//! Rate limiting by the generic cell rate algorithm, on the caller's clock.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimiter<const PER_SECOND: u64, const BURST: u64> {
    theoretical_arrival: LocalTime,
}

impl<const PER_SECOND: u64, const BURST: u64> RateLimiter<PER_SECOND, BURST> {
    const INTERVAL: Duration = Duration::from_micros(1_000_000 / PER_SECOND);
    const TOLERANCE: Duration = Duration::from_micros(1_000_000 / PER_SECOND * BURST);

    /// Counts one event, unless it would exceed the limit.
    pub fn try_acquire(&mut self, now: LocalTime) -> bool {
        let is_allowed = self.theoretical_arrival < now + Self::TOLERANCE;
        if is_allowed {
            self.theoretical_arrival = self.theoretical_arrival.max(now) + Self::INTERVAL;
        }
        is_allowed
    }

    /// Returns the earliest time at which `try_acquire` succeeds.
    pub fn get_retry_time(&self) -> LocalTime {
        self.theoretical_arrival - Self::TOLERANCE + Duration::from_micros(1)
    }
}
