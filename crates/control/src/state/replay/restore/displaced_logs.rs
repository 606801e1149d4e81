//! The audit logs that restores of other clusters' backups have replaced. Only they give the ids in
//! earlier recordings a meaning.

use std::ops::Range;

use bytes::Bytes;
use imbl::OrdMap;

use crate::State;

/// In bytes. Each checkpoint repeats them, so the oldest logs are dropped past it.
const MAX_TOTAL_SIZE: usize = 32 << 20;

impl State {
    /// Returns `displaced_logs`, with the present log as replaced at `time_ms`.
    pub(super) fn displace_log(&self, time_ms: i64) -> OrdMap<i64, Bytes> {
        let (snapshot, audit) = (self.snapshot.clone(), self.audit.clone());
        let encoded = Self { snapshot, audit, ..Self::default() }.encode();
        let mut logs = self.displaced_logs.update(time_ms, encoded.into());
        while logs.values().map(Bytes::len).sum::<usize>() > MAX_TOTAL_SIZE {
            logs = logs.without_min().1;
        }
        logs
    }

    /// Returns whether the audit logs of this state and `backup` stem from restores of different
    /// clusters' backups, or only one of them from any.
    pub(super) fn has_other_origin(&self, backup: &Self) -> bool {
        let find_origin = |state: &Self| {
            state.iter_restores().filter(|(revision, _)| state.is_foreign_restore(*revision)).last()
        };
        find_origin(self) != find_origin(backup)
    }

    /// Yields each time after the start of `interval`, and within it, at which a kept log was replaced.
    pub fn iter_displacement_times(&self, interval: &Range<i64>) -> impl Iterator<Item = i64> {
        let times_ms = self.displaced_logs.keys().copied();
        times_ms.filter(|time_ms| interval.start < *time_ms && *time_ms < interval.end)
    }

    /// Returns this state with the routes and the audit log that were first replaced after `time_ms`.
    pub fn decode_displaced_state(&self, time_ms: i64) -> Option<Self> {
        let (_, encoded) = self.displaced_logs.get_next(&time_ms)?;
        let Self { snapshot, audit, .. } = Self::decode(encoded).ok()?;
        Some(Self { snapshot, audit, ..self.clone() })
    }
}
