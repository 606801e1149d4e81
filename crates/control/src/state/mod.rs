//! The replicated state.

mod records;

use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, Vector};
use quayvox_routing::{DecodeError, Snapshot, Version, fold_name};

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
    /// In revision order.
    pub audit: Vector<Arc<AuditRecord>>,
    /// Oldest first.
    pub administration_log: Vector<Arc<AdministrationRecord>>,
}

impl State {
    pub fn find_account(&self, name: &str) -> Option<&Arc<Account>> {
        self.accounts.get(&fold_name(name))
    }

    /// Returns the token or session `text`, unless it has expired at `time_ms`.
    pub fn find_token(&self, text: &str, time_ms: i64) -> Option<&Arc<Token>> {
        let token = self.tokens.get(&hash_token(text))?;
        token.expires_at_ms.is_none_or(|expiry| time_ms < expiry).then_some(token)
    }

    pub fn iter_due_schedules(&self, time_ms: i64) -> impl Iterator<Item = &Arc<ScheduledChange>> {
        let pending = self.schedules.values().filter(|schedule| schedule.result.is_none());
        pending.filter(move |schedule| schedule.due_at_ms <= time_ms)
    }

    pub fn find_audit_record(&self, _version: Version) -> Option<&Arc<AuditRecord>> {
        todo!()
    }

    /// Returns the snapshot at `version`, if the audit log reaches back that far.
    pub fn rebuild_snapshot(&self, _version: Version) -> Option<Snapshot> {
        todo!()
    }

    /// Returns a backup.
    pub fn encode(&self) -> Vec<u8> {
        todo!()
    }

    pub fn decode(_bytes: &[u8]) -> Result<Self, DecodeError> {
        todo!()
    }
}
