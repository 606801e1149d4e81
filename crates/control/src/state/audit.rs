//! The audit log. It is part of the state, so it survives compaction and reaches a replaced node.

use std::sync::Arc;

use prost::Message;
use quayvox_routing::{Revision, Snapshot, Version};

use crate::*;

/// In encoded bytes. The oldest records are dropped past it.
const MAX_AUDIT_SIZE: usize = 64 << 20;
const MAX_ADMINISTRATION_RECORD_COUNT: usize = 50_000;

impl State {
    /// Searches the current lineage.
    pub fn find_audit_record(&self, version: Version) -> Option<&Arc<AuditRecord>> {
        self.audit.get(self.search_audit(Revision { version, ..self.snapshot.revision }).ok()?)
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
        let mut index =
            self.search_audit(snapshot.revision).map_or_else(|index| index, |index| index + 1);
        while snapshot.revision != revision {
            snapshot = snapshot.apply_delta(&self.audit.get(index)?.delta).ok()?.snapshot;
            index += 1;
        }
        Some(snapshot)
    }

    fn search_audit(&self, revision: Revision) -> Result<usize, usize> {
        self.audit.binary_search_by(|record| record.get_revision().cmp(&revision))
    }

    /// Installs a snapshot that no audit record leads to.
    pub(super) fn replace_snapshot(&mut self, snapshot: Snapshot) {
        self.audit_bases.insert(snapshot.revision, snapshot.clone());
        self.snapshot = snapshot;
    }

    pub(super) fn append_audit_record(&mut self, record: AuditRecord) {
        self.audit_size += record.encoded_len();
        self.audit.push_back(Arc::new(record));
        self.trim_audit(MAX_AUDIT_SIZE);
    }

    /// Drops the oldest records until the rest have at most `max_size` encoded bytes.
    pub fn trim_audit(&mut self, max_size: usize) {
        while self.audit_size > max_size
            && self.audit.len() > 1
            && let Some(oldest) = self.audit.pop_front()
        {
            self.audit_size -= oldest.encoded_len();
            let base = self.audit_bases.remove(&oldest.delta.get_base_revision());
            if let Some(applied) = base.and_then(|base| base.apply_delta(&oldest.delta).ok()) {
                self.audit_bases.insert(applied.snapshot.revision, applied.snapshot);
            }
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
