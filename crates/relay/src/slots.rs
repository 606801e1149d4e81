//! Gives each headset its own instant in a period, so that an access point's headsets take turns.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::UserId;

/// Returns the first slot of `user` after `now`. Consecutive ids get evenly spread phases.
pub(crate) fn compute_next_slot(now: LocalTime, user: UserId, period: Duration) -> LocalTime {
    let period = period.as_micros() as u64;
    let phase = (u64::from(user.0.wrapping_mul(0x9e37_79b9)) * period) >> 32;
    now + Duration::from_micros(period - (now.as_micros() + phase) % period)
}
