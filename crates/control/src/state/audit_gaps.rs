//! The revisions for which the audit log holds no record.

use quayvox_routing::Revision;

use crate::State;

/// A cluster starts at this revision, so no change leads to it.
const FIRST_REVISION: Revision = Revision::new(1, 1);

impl State {
    /// Returns whether the audit log has a record of each version after `revision`.
    pub fn has_all_records_after(&self, revision: Revision) -> bool {
        let segments = self.audit.get_segments().iter();
        let sealed_counts =
            segments.filter(|segment| segment.get_last_revision() > revision).map(|segment| {
                segment.get_last_revision().version.0
                    - segment.get_base_revision().max(revision).version.0
            });
        let tail =
            self.audit.iter_selected(|_| false).filter(|later| later.get_revision() > revision);
        revision.version.0 + sealed_counts.sum::<u64>() + tail.count() as u64
            == self.snapshot.revision.version.0
    }

    /// Yields the revision before each gap, and the gap's last revision, oldest first.
    pub fn iter_audit_gaps(&self) -> impl Iterator<Item = (Revision, Revision)> {
        let segments = self.audit.get_segments().iter();
        let segments =
            segments.map(|segment| (segment.get_base_revision(), segment.get_last_revision()));
        let tail = self.audit.tail.iter();
        let tail = tail.map(|record| (record.delta.get_base_revision(), record.get_revision()));
        let (head, mut previous) = (self.snapshot.revision, FIRST_REVISION);
        segments.chain(tail).chain([(head, head)]).filter_map(move |(mut base, last)| {
            let after = std::mem::replace(&mut previous, last);
            // The start of a lineage is in the administration log.
            while base > after
                && let Some(replaced) = self.snapshot.recovery.replaced_revisions.get(&base)
            {
                base = *replaced;
            }
            (base > after).then_some((after, base))
        })
    }
}
