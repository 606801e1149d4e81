//! The replicated state.

mod access;
mod alert_log;
mod apply;
mod audit;
mod audit_log;
mod audit_segment;
mod changes;
mod digests;
mod encoding;
mod inverse;
mod keys;
mod merge;
mod records;
mod restore;
mod revocations;
#[cfg(test)]
mod rollback_tests;
mod schedules;
mod sessions;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, OrdSet, Vector};
use quayvox_routing::{NodeId, Revision, Snapshot, fold_name};

pub use alert_log::{AlertLog, AlertRecord, AlertRecords};
pub(crate) use apply::CommandResult;
pub use audit::MAX_AUDIT_SIZE;
pub use audit_log::AuditLog;
pub use audit_segment::AuditSegment;
pub(crate) use encoding::FORMAT_VERSION;
pub use encoding::StoredDataError;
pub use records::*;

/// Immutable for its readers, and cloned in constant time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub snapshot: Snapshot,
    /// By folded name.
    pub accounts: OrdMap<String, Arc<Account>>,
    /// By hash.
    pub tokens: OrdMap<Bytes, Arc<Token>>,
    /// By hash.
    pub enrolment_tokens: OrdMap<Bytes, Arc<EnrolmentToken>>,
    /// By id.
    pub schedules: OrdMap<String, Arc<ScheduledChange>>,
    /// By id.
    pub sessions: OrdMap<String, Arc<Session>>,
    pub audit: AuditLog,
    pub alerts: AlertLog,
    /// Oldest first.
    pub administration_log: Vector<Arc<AdministrationRecord>>,
    /// Their certificates are no longer accepted.
    pub removed_nodes: OrdSet<NodeId>,
    /// The snapshot at the start of each consecutive run of audit records.
    audit_bases: OrdMap<Revision, Snapshot>,
    pub(crate) results: keys::KeyResults,
}

impl State {
    pub fn find_account(&self, name: &str) -> Option<&Arc<Account>> {
        self.accounts.get(&fold_name(name))
    }

    /// Returns the token `text`, unless it has expired at `time_ms`.
    pub fn find_token(&self, text: &str, time_ms: i64) -> Option<&Arc<Token>> {
        let token = self.tokens.get(&hash_token(text))?;
        token.expires_at_ms.is_none_or(|expiry| time_ms < expiry).then_some(token)
    }

    pub fn iter_due_schedules(&self, time_ms: i64) -> impl Iterator<Item = &Arc<ScheduledChange>> {
        let pending = self.schedules.values().filter(|schedule| schedule.result.is_none());
        pending.filter(move |schedule| schedule.due_at_ms <= time_ms)
    }
}
