//! Paces connection attempts to one node.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::CONNECT_TIMEOUT;

const MIN_DELAY: Duration = Duration::from_millis(500);
const MAX_DELAY: Duration = CONNECT_TIMEOUT;

#[derive(Default)]
pub(super) struct Backoff {
    last_attempt_at: LocalTime,
    delay: Duration,
}

impl Backoff {
    /// Allows the next attempt as soon as the minimum delay has passed.
    pub fn shorten_delay(&mut self) {
        self.delay = self.delay.min(MIN_DELAY);
    }

    pub fn get_next_attempt_time(&self) -> LocalTime {
        self.last_attempt_at + self.delay
    }

    /// Returns whether to make an attempt now.
    pub fn try_attempt(&mut self, now: LocalTime) -> bool {
        let is_due = now >= self.get_next_attempt_time();
        if is_due {
            self.delay = (self.delay * 2).clamp(MIN_DELAY, MAX_DELAY);
            self.last_attempt_at = now;
        }
        is_due
    }
}
