//! The audit log. It is part of the state, so it survives compaction and reaches a replaced node.

use std::sync::Arc;

use quayvox_routing::{Revision, Snapshot, Version};

use crate::*;

/// In bytes before compression. The oldest records leave the state past it.
pub const MAX_AUDIT_SIZE: usize = 64 << 20;
const MAX_ADMINISTRATION_RECORD_COUNT: usize = 50_000;

impl State {
    /// Searches the current lineage.
    pub fn find_audit_record(&self, version: Version) -> Option<Arc<AuditRecord>> {
        let revision = Revision { version, ..self.snapshot.revision };
        self.audit.iter_from(revision).next().filter(|record| record.get_revision() == revision)
    }

    /// Returns the current lineage's snapshot at `version`, if the audit log reaches back that far.
    pub fn rebuild_snapshot(&self, version: Version) -> Option<Snapshot> {
        self.rebuild_revision(Revision { version, ..self.snapshot.revision })
    }

    /// Replays the audit log up to `revision`, so its time is linear in the log's length.
    pub fn rebuild_revision(&self, revision: Revision) -> Option<Snapshot> {
        if revision >= self.snapshot.revision {
            return (revision == self.snapshot.revision).then(|| self.snapshot.clone());
        }
        let mut snapshot = self.audit_bases.get_prev(&revision)?.1.clone();
        let base = snapshot.revision;
        let mut records = self.audit.iter_from(base).filter(|record| record.get_revision() > base);
        while snapshot.revision != revision {
            snapshot = snapshot.apply_delta(&records.next()?.delta).ok()?.snapshot;
        }
        Some(snapshot)
    }

    /// Installs a snapshot that no audit record leads to.
    pub(super) fn replace_snapshot(&mut self, snapshot: Snapshot) {
        self.audit_bases.insert(snapshot.revision, snapshot.clone());
        self.snapshot = snapshot;
    }

    pub(super) fn append_audit_record(&mut self, record: AuditRecord) {
        self.audit.push_record(record);
        self.trim_audit(MAX_AUDIT_SIZE);
    }

    /// Drops the oldest segments until none is left, or the log has at most `max_size` bytes.
    pub fn trim_audit(&mut self, max_size: usize) {
        while self.audit.get_size() > max_size
            && let Some(oldest) = self.audit.pop_segment()
        {
            let base = self.audit_bases.remove(&oldest.get_base_revision());
            let advanced = base.and_then(|base| {
                oldest.decode_records().iter().try_fold(base, |snapshot, record| {
                    Some(snapshot.apply_delta(&record.delta).ok()?.snapshot)
                })
            });
            // Earlier bases belong to runs that have ended.
            self.audit_bases = self.audit_bases.split(&oldest.get_base_revision()).1;
            self.audit_bases.extend(advanced.map(|snapshot| (snapshot.revision, snapshot)));
        }
    }

    pub(super) fn log_administration(&mut self, request: &Request, summary: String) {
        let record = AdministrationRecord {
            actor: request.actor.clone(),
            time_ms: request.time_ms,
            summary,
        };
        self.administration_log.push_back(Arc::new(record));
        if self.administration_log.len() > MAX_ADMINISTRATION_RECORD_COUNT {
            self.administration_log.pop_front();
        }
    }
}
