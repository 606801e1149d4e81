//! Starts copies on a backup link with no round trip, when NACKs on that link show an outage.

use std::time::Duration;

use super::FRAME_DURATION;
use crate::time::LocalTime;

const LEASE_DURATION: Duration = Duration::from_millis(120);

/// Held by the sender of the frames.
#[derive(Clone, Copy, Debug, Default)]
pub struct CopyLease {
    /// The time of the latest repair, or the end of the lease.
    repaired_until: LocalTime,
}

impl CopyLease {
    pub fn start_lease(&mut self, now: LocalTime) {
        self.repaired_until = now + LEASE_DURATION;
    }

    /// For a relay's NACK, which is so early that jitter often causes it. Only a second one soon
    /// afterwards starts the lease.
    pub fn record_repair(&mut self, now: LocalTime) {
        let elapsed = now - self.repaired_until;
        if elapsed >= FRAME_DURATION / 2 {
            self.repaired_until = now + LEASE_DURATION * (elapsed < FRAME_DURATION * 5 / 2).into();
        }
    }

    #[inline]
    pub fn is_active(&self, now: LocalTime) -> bool {
        now < self.repaired_until
    }
}
