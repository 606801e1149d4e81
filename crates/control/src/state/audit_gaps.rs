//! The revisions for which the audit log holds no record.

use quayvox_routing::Revision;

use crate::State;

/// A cluster starts at this revision, so no change leads to it.
const FIRST_REVISION: Revision = Revision::new(1, 1);

impl State {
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
