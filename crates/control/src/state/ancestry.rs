//! Relates a backup to the running cluster's history.

use quayvox_routing::Snapshot;

use crate::State;

impl State {
    /// Returns whether `backup` is an earlier version of these routes, so that an id denotes the same
    /// entity in both. Where the audit log has no hash to compare, that needs `is_own_backup`.
    pub(super) fn descends_from(&self, backup: &Snapshot, is_own_backup: bool) -> bool {
        let Snapshot { revision, hash, .. } = *backup;
        let record = self.audit.iter_from(revision).next();
        match (self.audit.bases.get(&revision).and_then(|base| base.get_routes()), record) {
            (Some(base), _) => base.hash == hash,
            (_, Some(record)) if record.get_revision() == revision => *record.hash == hash.0,
            _ => {
                let replaced = &self.snapshot.recovery.replaced_revisions;
                // Then the log was not trimmed, but replaced.
                let has_older_record =
                    self.audit.iter().next().is_some_and(|oldest| oldest.get_revision() < revision);
                is_own_backup
                    && self.snapshot.has_reached_revision(revision)
                    && !replaced.keys().any(|first| {
                        (*first > revision || has_older_record) && self.is_foreign_restore(*first)
                    })
            }
        }
    }
}
