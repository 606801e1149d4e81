//! The time by which a relay dates its batches. One host's clock never decides it.

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::recording::{ClockOffset, ClockReply, MAX_SKEW_MS};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::time_estimator::TimeEstimator;
use quayvox_routing::NodeId;

/// A smaller difference would only move frames in time.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct FeedClock {
    /// It has no offset until control nodes have confirmed a time, or the clocks of two hosts agree.
    pub time: TimeEstimator<NodeId>,
    is_confirmed: bool,
    /// The wall clocks of the relay and of its recorders.
    pub host_offsets: BTreeMap<NodeId, ClockOffset>,
}

impl FeedClock {
    pub fn handle_reply(&mut self, now: LocalTime, recorder: NodeId, reply: ClockReply) {
        let sent_at = LocalTime::from_micros(reply.requested_at_micros);
        let Some((offset, error)) = ClockOffset::from_round_trip(sent_at, now, reply.time_ms)
        else {
            return;
        };
        if !reply.is_unconfirmed {
            self.is_confirmed = true;
            self.time.record_round_trip(now, recorder, (offset, error));
            self.time.update_estimate(now, CLOCK_TOLERANCE);
        } else if !self.is_confirmed {
            self.host_offsets.insert(recorder, offset);
            let agrees = |other: &ClockOffset| other.0.abs_diff(offset.0) <= MAX_SKEW_MS;
            if self.host_offsets.values().filter(|other| agrees(other)).count() > 1 {
                self.time.offset = self.time.offset.filter(agrees).or(Some(offset));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reply has a recorder, its error in milliseconds, and whether it is confirmed.
    fn compute_error_ms(relay_error_ms: i64, replies: &[(u32, i64, bool)]) -> Option<i64> {
        let mut clock = FeedClock::default();
        clock.host_offsets.insert(NodeId(0), ClockOffset(relay_error_ms));
        let mut now = LocalTime::MIN_START;
        for &(recorder, error_ms, is_confirmed) in replies {
            now += Duration::from_secs(10);
            let reply = ClockReply {
                requested_at_micros: now.as_micros(),
                time_ms: ClockOffset(error_ms).convert_time(now),
                is_unconfirmed: !is_confirmed,
            };
            clock.handle_reply(now, NodeId(recorder), reply);
        }
        clock.time.offset.map(|offset| offset.0)
    }

    #[test]
    fn one_wrong_clock_dates_no_batch() {
        for error_ms in [-20_000, 86_400_000] {
            let wrong = (1, error_ms, false);
            assert_eq!(compute_error_ms(0, &[wrong, wrong]), None);
            assert_eq!(compute_error_ms(0, &[(1, 0, false)]), Some(0));
            assert_eq!(compute_error_ms(0, &[wrong, (2, 0, false), wrong]), Some(0));
            assert_eq!(compute_error_ms(error_ms, &[(1, 0, false), (2, 0, false)]), Some(0));
            assert_eq!(compute_error_ms(error_ms, &[wrong, (2, 0, true), wrong]), Some(0));
        }
    }
}
