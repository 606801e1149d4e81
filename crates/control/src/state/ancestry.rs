//! Relates a backup to the running cluster's history.

use std::collections::BTreeSet;

use quayvox_routing::{ChainHash, Revision, Snapshot};

use crate::State;

impl State {
    /// Returns the last routes that the audit logs of this state and of `other` both have.
    pub(super) fn find_common_routes(&self, other: &Self) -> Option<Snapshot> {
        let known = BTreeSet::from_iter(self.iter_logged_hashes());
        let (revision, _) = other.iter_logged_hashes().filter(|item| known.contains(item)).max()?;
        self.rebuild_revision(revision)
    }

    fn iter_logged_hashes(&self) -> impl Iterator<Item = (Revision, ChainHash)> {
        let records = self.audit.iter().filter_map(|record| {
            Some((record.get_revision(), ChainHash::from_slice(&record.hash).ok()?))
        });
        records.chain(self.audit.iter_bases().map(|base| (base.revision, base.hash)))
    }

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
