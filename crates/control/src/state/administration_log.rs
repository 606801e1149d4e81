//! The record of what has no routing operations: accounts, tokens, schedules and restores.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::Vector;
use prost::Message;
use quayvox_routing::Revision;

use crate::{AdministrationRecord, RECOVERY_ACTOR, Request, State};

const MAX_RECORD_COUNT: usize = 50_000;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct AdministrationLog(Vector<Arc<AdministrationRecord>>);

impl AdministrationLog {
    pub(super) fn new(records: Vec<AdministrationRecord>) -> Self {
        Self(records.into_iter().map(Arc::new).collect())
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<AdministrationRecord>> {
        self.0.iter()
    }

    /// Appends the records of `running` that this log, which is a backup's, lacks.
    pub(super) fn merge_records(&mut self, running: &Self) {
        let known = BTreeSet::from_iter(self.iter().map(|record| record.encode_to_vec()));
        let added = running.iter().filter(|record| !known.contains(&record.encode_to_vec()));
        self.0.extend(added.cloned());
        self.0 = self.0.skip(self.0.len().saturating_sub(MAX_RECORD_COUNT));
    }

    /// A recovery request with no key is the state machine's own, which has no clock.
    pub(super) fn append_record(&mut self, request: &Request, summary: String) {
        self.0.push_back(Arc::new(AdministrationRecord {
            actor: request.actor.clone(),
            time_ms: request.time_ms,
            summary,
            is_time_unknown: request.key.is_empty() && request.actor == RECOVERY_ACTOR,
        }));
        if self.0.len() > MAX_RECORD_COUNT {
            self.0.pop_front();
        }
    }
}

impl State {
    /// Yields the revision and time of each restore that the audit log continues from, oldest first.
    pub fn iter_restores(&self) -> impl Iterator<Item = (Revision, i64)> {
        let replaced = &self.snapshot.recovery.replaced_revisions;
        self.audit.bases.keys().filter(|revision| replaced.contains_key(*revision)).filter_map(
            |revision| {
                let suffix = format!(" as lineage {}", revision.lineage);
                let record = self.administration_log.iter().rfind(|record| {
                    record.summary.starts_with("restore ") && record.summary.ends_with(&suffix)
                })?;
                Some((*revision, record.time_ms))
            },
        )
    }
}
