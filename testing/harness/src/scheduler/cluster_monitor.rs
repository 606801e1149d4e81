//! Records elections, and when each restarted node has caught up.

use std::time::Duration;

use super::ClusterStatus;
use crate::history::{History, Recovery};
use crate::time::{HarnessTime, Interval};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct ClusterMonitor {
    term: Option<u64>,
    /// The indexes into `History::recoveries` of those that have not ended.
    pending_indexes: Vec<usize>,
}

impl ClusterMonitor {
    pub fn record_start(&mut self, now: HarnessTime, node_index: usize, history: &mut History) {
        self.pending_indexes.push(history.recoveries.len());
        let interval = Interval::new(now, HarnessTime::NEVER);
        history.recoveries.push(Recovery { node_index, interval });
    }

    pub fn poll_status(
        &mut self,
        now: HarnessTime,
        status: &dyn ClusterStatus,
        history: &mut History,
    ) {
        if let Some(term) = status.get_term().filter(|term| Some(*term) > self.term)
            && self.term.replace(term).is_some()
        {
            history.elections.push(now);
        }
        self.pending_indexes.retain(|index| {
            let Recovery { node_index, interval } = &mut history.recoveries[*index];
            let is_current =
                interval.start + POLL_INTERVAL <= now && status.is_current(*node_index);
            if is_current {
                interval.end = now;
            }
            !is_current
        });
    }
}
