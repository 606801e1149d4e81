//! Detects within milliseconds that a relay of the site has stopped running. Its failure takes much
//! longer to declare, because a wrong verdict is then expensive. See `journal/hedging.md`.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use smallvec::SmallVec;

use super::Forwarder;
use super::trunk::Trunk;
use crate::worker::{Condition, Transfer};

/// Covers a long tick at both relays.
const SILENCE_MARGIN: Duration = Duration::from_millis(4);
/// On a trunk that loses datagrams, a silence must span this many of the peer's intervals.
const LOSSY_INTERVAL_COUNT: u32 = 5;
/// After this much silence, no frame that waits at the peer can meet the on-site deadline.
const LONG_SILENCE: Duration = Duration::from_millis(30);

/// The mesh trunks that either end monitors.
#[derive(Default)]
pub(super) struct StallDetector {
    trunk_indices: SmallVec<[usize; 8]>,
}

impl StallDetector {
    pub fn add_trunk(&mut self, now: LocalTime, index: usize, trunk: &Trunk) {
        if trunk.needs_stall_timers(now) && !self.trunk_indices.contains(&index) {
            self.trunk_indices.push(index);
        }
    }
}

impl Trunk {
    fn needs_stall_timers(&self, now: LocalTime) -> bool {
        self.remote_site.is_none()
            && self.is_directly_up()
            && (self.detector.is_monitoring(now) || self.detector.has_fast_rate(now))
    }

    /// Returns whether the peer has just said that it serves this relay's listeners. It does so until
    /// it gets the next datagram.
    fn has_covered_own_stall(&self, now: LocalTime) -> bool {
        let received_at = self.detector.last_received;
        self.heartbeat.covers_stall
            && !self.heartbeat.has_shed_cover
            && self.get_peer_condition() == Condition::Running
            && received_at > self.last_sent + SILENCE_MARGIN
            && now < received_at + SILENCE_MARGIN
    }

    /// Returns when the silence that this relay has announced as its longest ends.
    fn get_keep_alive_deadline(&self) -> Option<LocalTime> {
        let deadline = self.last_sent + self.announced_max_silence?;
        self.detector.has_fast_rate(deadline).then_some(deadline)
    }

    /// Returns the peer's next worse condition, and when it applies unless a datagram arrives.
    fn get_next_condition(&self) -> Option<(LocalTime, Condition)> {
        let since = self.detector.get_silence_start();
        let max_silence = self.heartbeat.get_max_silence();
        let (timeout, condition) = match (self.get_peer_condition(), max_silence) {
            (Condition::Running, Some(silence)) => {
                let is_lossy = since < self.needs_copies_until;
                let silence = silence * if is_lossy { LOSSY_INTERVAL_COUNT } else { 1 };
                ((silence + SILENCE_MARGIN).min(LONG_SILENCE), Condition::Stalled)
            }
            (Condition::Running | Condition::Stalled, _) => (LONG_SILENCE, Condition::Silent),
            (Condition::Silent | Condition::Failed, _) => return None,
        };
        self.detector.is_monitoring(since + timeout).then_some((since + timeout, condition))
    }
}

impl Forwarder {
    pub(super) fn get_stall_deadline(&self) -> Option<LocalTime> {
        let indices = self.stall_detector.trunk_indices.iter();
        let trunks = indices.filter_map(|index| self.trunks.trunks.get(*index));
        let deadlines = trunks.flat_map(|trunk| {
            [trunk.get_keep_alive_deadline(), trunk.get_next_condition().map(|(time, _)| time)]
        });
        deadlines.flatten().min()
    }

    pub(super) fn process_stall_timers(&mut self, now: LocalTime) {
        let trunks = &self.trunks.trunks;
        (self.stall_detector.trunk_indices)
            .retain(|index| trunks.get(*index).is_some_and(|trunk| trunk.needs_stall_timers(now)));
        for index in self.stall_detector.trunk_indices.clone() {
            let trunk = &mut self.trunks.trunks[index];
            if trunk.has_covered_own_stall(now) {
                let (node, since) = (trunk.id.node, trunk.last_sent);
                self.drop_covered_frames(node, since);
                self.broadcast_transfer(Transfer::StallCovered(node, since));
            }
            let trunk = &mut self.trunks.trunks[index];
            let needs_keep_alive = trunk.get_keep_alive_deadline().is_some_and(|time| time <= now);
            while let Some((_, condition)) =
                trunk.get_next_condition().filter(|(time, _)| *time <= now)
            {
                trunk.detector.silence_condition = condition;
            }
            let has_changed = trunk.reported_condition != Some(trunk.get_peer_condition());
            if has_changed {
                self.report_trunk_changes(now, index);
            }
            if needs_keep_alive || has_changed {
                self.trunks.trunks[index].last_sent = now;
                self.trunks.queue_heartbeat(now, index);
            }
        }
    }
}
