//! The schedules that this cluster has cancelled. A restore needs them, because the running state
//! also lacks a backup's schedule that it has never held.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_routing::Revision;

use crate::Rule;
use crate::state::schedules::summarize_cancellation;
use crate::{ScheduledChange, State};

const MAX_CANCELLATION_COUNT: usize = 10_000;

/// From rules version 3.
#[derive(Clone, Debug, Default, PartialEq)]
pub(in crate::state) struct Cancellations {
    /// By id. A restore drops a due schedule anyway.
    due_times_ms: OrdMap<Arc<str>, i64>,
    /// Cancellations up to this revision may be missing.
    incomplete_until: Option<WireRevision>,
}

/// The stored form of [`Cancellations`].
#[derive(Clone, PartialEq, Message)]
pub(in crate::state) struct CancellationsRecord {
    #[prost(btree_map = "string, int64", tag = 1)]
    due_times_ms: BTreeMap<String, i64>,
    #[prost(message, optional, tag = 2)]
    incomplete_until: Option<WireRevision>,
}

impl From<&Cancellations> for CancellationsRecord {
    fn from(Cancellations { due_times_ms, incomplete_until }: &Cancellations) -> Self {
        let entries = due_times_ms.iter().map(|(id, due_at_ms)| (id.to_string(), *due_at_ms));
        Self { due_times_ms: entries.collect(), incomplete_until: *incomplete_until }
    }
}

impl From<CancellationsRecord> for Cancellations {
    fn from(CancellationsRecord { due_times_ms, incomplete_until }: CancellationsRecord) -> Self {
        Self { due_times_ms: due_times_ms.into_iter().collect(), incomplete_until }
    }
}

impl State {
    /// `time_ms` is at most the present time.
    pub(in crate::state) fn record_cancellation(
        &mut self,
        schedule: &ScheduledChange,
        time_ms: i64,
    ) {
        let due_times_ms = &mut self.cancellations.due_times_ms;
        let due_entries = due_times_ms.iter().filter(|(_, due_at_ms)| **due_at_ms <= time_ms);
        for id in Vec::from_iter(due_entries.map(|(id, _)| id.clone())) {
            due_times_ms.remove(&id);
        }
        if due_times_ms.len() >= MAX_CANCELLATION_COUNT {
            *due_times_ms = due_times_ms.without_min().1;
            self.mark_cancellations_incomplete();
        }
        self.cancellations.due_times_ms.insert(schedule.id.as_str().into(), schedule.due_at_ms);
    }

    pub(in crate::state) fn mark_cancellations_incomplete(&mut self) {
        self.cancellations.incomplete_until = Some(self.snapshot.revision.into());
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
            !(self.cancellations.due_times_ms.contains_key(schedule.id.as_str())
                || predates_records && has_logged_cancellation(schedule))
        });
        uncancelled.map(|schedule| schedule.id.clone()).collect()
    }
}
