//! Describes audit records with the facts that only other records hold.

use std::cell::OnceCell;
use std::collections::HashMap;

use quayvox_api::types;
use quayvox_control::AuditRecord;
use quayvox_routing::{Operation, describe_operation};

use super::audit_format::describe_annotated_record;
use super::holders::{FormerHolders, HoldingChange, collect_holding_changes, get_released_name};
use super::name_history::{EntityHistory, NameChangeCache};
use super::segment_cache::SegmentCache;
use crate::state::NodeState;

/// Starts the administration log's summary of a cancellation.
const CANCELLATION_PREFIX: &str = "cancel scheduled change ";

#[derive(Default)]
pub struct AuditCache {
    name_changes: NameChangeCache,
    holding_changes: SegmentCache<HoldingChange>,
}

impl AuditCache {
    pub fn load_segments(&self, state: &NodeState) {
        self.name_changes.load_segments(state);
        self.holding_changes.collect_chunks(state, collect_holding_changes);
    }
}

/// Derives each kind of fact when a record first needs it.
pub struct AuditReader<'a> {
    pub state: &'a NodeState,
    cache: &'a AuditCache,
    histories: OnceCell<Vec<EntityHistory>>,
    former_holders: OnceCell<FormerHolders>,
    /// Summaries by time and actor.
    cancellations: OnceCell<HashMap<(i64, &'a str), &'a str>>,
}

impl<'a> AuditReader<'a> {
    pub fn new(state: &'a NodeState, cache: &'a AuditCache) -> Self {
        let (histories, former_holders, cancellations) = Default::default();
        Self { state, cache, histories, former_holders, cancellations }
    }

    pub fn get_histories(&self) -> &[EntityHistory] {
        self.histories.get_or_init(|| self.cache.name_changes.collect_histories(self.state))
    }

    /// Returns the name of the user whom `operation` of `record` has taken a pooled device from.
    pub fn find_former_holder(&self, record: &AuditRecord, operation: &Operation) -> Option<&str> {
        let device = get_released_name(operation)?;
        self.get_former_holders().find_holder(record.get_revision(), device)
    }

    pub fn get_former_holders(&self) -> &FormerHolders {
        self.former_holders.get_or_init(|| {
            let cache = &self.cache.holding_changes;
            FormerHolders::from_audit_log(self.state, cache, self.get_histories())
        })
    }

    /// Returns the suffix of the text of `operation` that names its former holder, if any.
    fn describe_holder(&self, record: &AuditRecord, operation: &Operation) -> Option<String> {
        let holder = self.find_former_holder(record, operation)?;
        Some(format!(" ({} was held by {holder})", get_released_name(operation)?))
    }

    pub fn describe_operation(&self, record: &AuditRecord, operation: &Operation) -> String {
        describe_operation(operation) + &self.describe_holder(record, operation).unwrap_or_default()
    }

    /// Returns the summary of a record that cancels a scheduled change.
    fn find_cancellation(&self, record: &AuditRecord) -> Option<&'a str> {
        let cancellations = self.cancellations.get_or_init(|| {
            let records = self.state.administration_log.iter();
            let records = records.filter(|record| record.summary.starts_with(CANCELLATION_PREFIX));
            records.map(|record| ((record.time_ms, &*record.actor), &*record.summary)).collect()
        });
        cancellations.get(&(record.time_ms, &*record.actor)).copied()
    }

    /// Keeps the operations that `is_match` accepts, and returns `None` if it rejects all.
    pub fn describe_record(
        &self,
        record: &AuditRecord,
        max_operation_count: usize,
        is_match: impl FnMut(&Operation) -> bool,
    ) -> Option<types::AuditRecord> {
        let describe_holder = |operation: &Operation| self.describe_holder(record, operation);
        let mut described =
            describe_annotated_record(record, max_operation_count, is_match, describe_holder)?;
        if described.operation_count == 0
            && let Some(summary) = self.find_cancellation(record)
        {
            described.summary = summary.into();
        }
        Some(described)
    }
}
