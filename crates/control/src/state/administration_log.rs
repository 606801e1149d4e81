//! The record of what has no routing operations: accounts, tokens, schedules and restores.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use imbl::Vector;
use prost::Message;

use super::alert_log::AlertEvent;
use crate::{AdministrationRecord, RECOVERY_ACTOR, Request, Rule};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct AdministrationLog {
    records: Vector<Arc<AdministrationRecord>>,
    pub(super) dropped: DroppedRecords,
    max_time_ms: i64,
}

/// What remains of the records that have left the log.
#[derive(Clone, PartialEq, Message)]
pub(super) struct DroppedRecords {
    #[prost(uint64, tag = 1)]
    count: u64,
    /// Only from releases up to 0.2.1; see `State::load_lineage_restores`.
    #[prost(message, repeated, tag = 2)]
    pub restores: Vec<AdministrationRecord>,
    #[prost(int64, tag = 3)]
    max_time_ms: i64,
}

impl AdministrationLog {
    /// The oldest records leave the state past it.
    pub const MAX_RECORD_COUNT: usize = 50_000;
    /// The relays' copy holds this many of the newest.
    pub(super) const COPIED_RECORD_COUNT: usize = 4096;

    pub(super) fn new(records: Vec<AdministrationRecord>, dropped: DroppedRecords) -> Self {
        let mut log = Self { max_time_ms: dropped.max_time_ms, dropped, ..Self::default() };
        records.into_iter().for_each(|record| log.push_record(Arc::new(record)));
        log
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<AdministrationRecord>> {
        self.records.iter()
    }

    /// Returns the indexes of the records that the log holds. Lower ones were dropped.
    pub fn get_indexes(&self) -> Range<u64> {
        self.dropped.count..self.dropped.count + self.records.len() as u64
    }

    pub fn get_record(&self, index: u64) -> Option<&Arc<AdministrationRecord>> {
        self.records.get(index.checked_sub(self.dropped.count)? as usize)
    }

    /// Returns the greatest time of a record, or 0. Relays hold it, so a rollback can be detected.
    pub(crate) fn get_max_time_ms(&self) -> i64 {
        self.max_time_ms
    }

    /// Appends the records of `running` that this log, which is a backup's, lacks.
    pub(super) fn merge_records(&mut self, running: &Self) {
        let known = BTreeSet::from_iter(self.iter().map(|record| record.encode_to_vec()));
        let added = running.iter().filter(|record| !known.contains(&record.encode_to_vec()));
        added.for_each(|record| self.push_record(record.clone()));
        self.dropped.count = self.dropped.count.max(running.dropped.count);
        self.dropped.restores.retain(|record| !running.dropped.restores.contains(record));
        self.dropped.restores.extend_from_slice(&running.dropped.restores);
    }

    /// A recovery request with no key is the state machine's own, which has no clock.
    pub(super) fn append_record(&mut self, request: &Request, summary: String) {
        let (actor, time_ms) = (request.actor.clone(), request.time_ms);
        let is_time_unknown = request.key.is_empty() && actor == RECOVERY_ACTOR;
        let mut record = AdministrationRecord { actor, time_ms, summary, is_time_unknown };
        record.is_time_unknown |= record.get_loss().is_some();
        self.push_record(Arc::new(record));
    }

    /// Skips an event that a relay reports again after a rollback, whose record its copy has returned.
    pub(super) fn append_event(&mut self, event: AlertEvent, request: &Request) {
        let AlertEvent { actor, time_ms, summary } = event;
        let record = AdministrationRecord { actor, time_ms, summary, is_time_unknown: false };
        let mut recent = self.iter().rev().take(Self::COPIED_RECORD_COUNT);
        let is_known = request.has_rule(Rule::RelayCopy)
            && recent.any(|known| known.time_ms == time_ms && **known == record);
        drop(recent);
        if !is_known {
            let request = Request { actor: record.actor, time_ms, ..Request::default() };
            self.append_record(&request, record.summary);
        }
    }

    pub(super) fn append_missing_records(
        &mut self,
        records: impl Iterator<Item = AdministrationRecord>,
    ) {
        let known = BTreeSet::from_iter(self.iter().map(|record| record.encode_to_vec()));
        let missing = records.filter(|record| !known.contains(&record.encode_to_vec()));
        missing.for_each(|record| self.push_record(record.into()));
    }

    fn push_record(&mut self, record: Arc<AdministrationRecord>) {
        self.max_time_ms = self.max_time_ms.max(record.time_ms);
        self.records.push_back(record);
        if self.records.len() > Self::MAX_RECORD_COUNT
            && let Some(oldest) = self.records.pop_front()
        {
            self.dropped.count += 1;
            self.dropped.max_time_ms = self.dropped.max_time_ms.max(oldest.time_ms);
        }
    }
}
