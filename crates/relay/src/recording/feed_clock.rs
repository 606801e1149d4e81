//! The time by which a relay dates its batches. One host's clock never decides it.

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::recording::{ClockOffset, ClockReply, MAX_SKEW_MS};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;

/// A smaller difference would only move frames in time.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(100);
/// Another recorder replaces a source that has been silent for this long.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct FeedClock {
    /// `None` until control nodes have confirmed a time, or the clocks of two hosts agree.
    pub offset: Option<ClockOffset>,
    /// The recorder whose confirmed time is followed, and the time of its last reply.
    source: Option<(NodeId, LocalTime)>,
    /// The wall clocks of the relay and of its recorders.
    pub host_offsets: BTreeMap<NodeId, ClockOffset>,
}

impl FeedClock {
    pub fn handle_reply(&mut self, now: LocalTime, recorder: NodeId, reply: ClockReply) {
        let sent_at = LocalTime::from_micros(reply.requested_at_micros);
        let Some((sample, error)) = ClockOffset::from_round_trip(sent_at, now, reply.time_ms)
        else {
            return;
        };
        let is_trusted = if reply.is_unconfirmed {
            self.host_offsets.insert(recorder, sample);
            let offsets = self.host_offsets.values();
            self.source.is_none()
                && offsets.filter(|offset| offset.0.abs_diff(sample.0) <= MAX_SKEW_MS).count() > 1
        } else {
            self.source
                .take_if(|(node, heard_at)| *node == recorder || now > *heard_at + SOURCE_TIMEOUT);
            self.source.get_or_insert((recorder, now)).0 == recorder
        };
        let tolerance_ms = match reply.is_unconfirmed {
            true => MAX_SKEW_MS,
            false => (error + CLOCK_TOLERANCE).as_millis() as u64,
        };
        if is_trusted && self.offset.is_none_or(|offset| offset.0.abs_diff(sample.0) > tolerance_ms)
        {
            self.offset = Some(sample);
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
            now += SOURCE_TIMEOUT * 2;
            let reply = ClockReply {
                requested_at_micros: now.as_micros(),
                time_ms: ClockOffset(error_ms).convert_time(now),
                is_unconfirmed: !is_confirmed,
            };
            clock.handle_reply(now, NodeId(recorder), reply);
        }
        clock.offset.map(|offset| offset.0)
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
