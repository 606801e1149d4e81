//! The schedules that this cluster has cancelled. A restore needs them, because the running state
//! also lacks a backup's schedule that it has never held.

use std::collections::BTreeMap;
use std::sync::Arc;

use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_routing::Revision;

use super::schedules::summarize_cancellation;
use crate::Rule;
use crate::{ScheduledChange, State};

const MAX_CANCELLATION_COUNT: usize = 10_000;

/// From rules version 3.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Cancellations {
    /// By id. A restore drops a due schedule anyway.
    #[prost(btree_map = "string, int64", tag = 1)]
    due_times_ms: BTreeMap<String, i64>,
    /// Cancellations up to this revision may be missing.
    #[prost(message, optional, tag = 2)]
    incomplete_until: Option<WireRevision>,
}

impl State {
    /// `time_ms` is at most the present time.
    pub(super) fn record_cancellation(&mut self, schedule: &ScheduledChange, time_ms: i64) {
        let due_times_ms = &mut Arc::make_mut(&mut self.cancellations).due_times_ms;
        due_times_ms.retain(|_, due_at_ms| *due_at_ms > time_ms);
        if due_times_ms.len() >= MAX_CANCELLATION_COUNT {
            due_times_ms.pop_first();
            self.mark_cancellations_incomplete();
        }
        let cancellations = Arc::make_mut(&mut self.cancellations);
        cancellations.due_times_ms.insert(schedule.id.clone(), schedule.due_at_ms);
    }

    pub(super) fn mark_cancellations_incomplete(&mut self) {
        Arc::make_mut(&mut self.cancellations).incomplete_until =
            Some(self.snapshot.revision.into());
    }

    /// Returns the ids of the pending schedules of `backup` that this cluster has not cancelled. It
    /// is empty if that is unknown.
    pub fn collect_uncancelled_schedules(&self, backup: &Self) -> Vec<String> {
        let predates_records = !backup.has_rule(Rule::CancellationRecords);
        let incomplete_until = self.cancellations.incomplete_until.map(Revision::from);
        if self.shares_credential(backup)
            && (predates_records || incomplete_until > Some(backup.snapshot.revision))
        {
            return Vec::new();
        }
        // Release 0.2.0 may have restored this backup, and logged only a description.
        let has_logged_cancellation = |schedule: &ScheduledChange| {
            let summary = summarize_cancellation(schedule);
            let [own_count, backup_count] = [self, backup].map(|state| {
                state.administration_log.iter().filter(|record| record.summary == summary).count()
            });
            own_count > backup_count
        };
        let uncancelled = backup.schedules.iter_due(i64::MAX).filter(|schedule| {
            !(self.cancellations.due_times_ms.contains_key(&schedule.id)
                || predates_records && has_logged_cancellation(schedule))
        });
        uncancelled.map(|schedule| schedule.id.clone()).collect()
    }
}
