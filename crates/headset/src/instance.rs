//! Decides which of two programs with the same credentials stays connected.

use quayvox_protocol::access::Instance;
use quayvox_protocol::time::LocalTime;

/// Closer start times are within the delay of a message, so the ids decide.
const MIN_UPTIME_DIFFERENCE_MS: u64 = 200;

pub(crate) struct OwnInstance {
    id: u64,
    started_at: LocalTime,
    is_replaced: bool,
}

impl OwnInstance {
    pub fn new(id: u64, now: LocalTime) -> Self {
        Self { id, started_at: now, is_replaced: false }
    }

    pub fn build_message(&self, now: LocalTime) -> Instance {
        Instance { id: self.id, uptime_ms: (now - self.started_at).as_millis() as u64 }
    }

    /// Yields if `successor` started later. Otherwise this instance attaches again, and that one yields.
    pub fn record_replacement(&mut self, now: LocalTime, successor: Instance) {
        let own = self.build_message(now);
        let is_later = if own.uptime_ms.abs_diff(successor.uptime_ms) < MIN_UPTIME_DIFFERENCE_MS {
            successor.id > own.id
        } else {
            successor.uptime_ms < own.uptime_ms
        };
        self.is_replaced |= is_later && successor.id != own.id;
    }

    pub fn is_replaced(&self) -> bool {
        self.is_replaced
    }
}
