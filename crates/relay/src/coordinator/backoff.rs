//! Paces connection attempts to one node.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

const MIN_DELAY: Duration = Duration::from_millis(500);
const MAX_DELAY: Duration = Duration::from_secs(2);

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

    /// Returns whether to make an attempt now.
    pub fn try_attempt(&mut self, now: LocalTime) -> bool {
        let is_due = now >= self.last_attempt_at + self.delay;
        if is_due {
            self.delay = (self.delay * 2).clamp(MIN_DELAY, MAX_DELAY);
            self.last_attempt_at = now;
        }
        is_due
    }
}
