//! Starts copies on a backup link with no round trip, when NACKs on that link show an outage.

use std::time::Duration;

use super::FRAME_DURATION;
use crate::time::LocalTime;

const LEASE_DURATION: Duration = Duration::from_millis(120);

/// Held by the sender of the frames.
#[derive(Clone, Copy, Debug, Default)]
pub struct CopyLease {
    repaired_at: LocalTime,
    ends_at: LocalTime,
}

impl CopyLease {
    pub fn start_lease(&mut self, now: LocalTime) {
        self.ends_at = now + LEASE_DURATION;
    }

    /// For a relay's NACK, which is so early that jitter often causes it. The lease has half its
    /// duration, unless an earlier frame needed a repair too.
    pub fn record_repair(&mut self, now: LocalTime) {
        let elapsed = now - std::mem::replace(&mut self.repaired_at, now);
        let is_repeated = (FRAME_DURATION / 2..LEASE_DURATION * 2).contains(&elapsed);
        self.ends_at = self.ends_at.max(now + LEASE_DURATION / if is_repeated { 1 } else { 2 });
    }

    #[inline]
    pub fn is_active(&self, now: LocalTime) -> bool {
        now < self.ends_at
    }
}
