//! The results of this node's checks with the provider, which requests see before they are recorded.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use quayvox_api::types::{Problem, ProblemKind};
use quayvox_control::{Account, ProviderSession};

use crate::http::VerifySessionError;

/// What this node knows of a session beyond the replicated state.
#[derive(Default)]
pub(super) struct Findings {
    /// Rights that are newer than the stored account's.
    pub unrecorded_account: Option<Account>,
    /// Why the session must end.
    pub denial: Option<String>,
    /// Why the last check had no result.
    pub failure: Option<String>,
}

/// The supervised sessions, by id. Clones share them.
#[derive(Clone, Default)]
pub struct ProviderSessions(Arc<Mutex<BTreeMap<String, Findings>>>);

impl ProviderSessions {
    pub(super) fn lock_findings(&self) -> MutexGuard<'_, BTreeMap<String, Findings>> {
        self.0.lock().expect("no panic while locked")
    }

    /// Returns the newest known rights of the session of `token_record`.
    pub fn resolve_account(
        &self,
        state: &quayvox_control::State,
        token_record: &ProviderSession,
    ) -> Result<Account, VerifySessionError> {
        let id = &token_record.session.id;
        match self.lock_findings().get(id) {
            Some(Findings { denial: Some(_), .. }) => return Err(VerifySessionError::Ended),
            Some(Findings { unrecorded_account: Some(account), .. }) => {
                return Ok(state.principals.merge_provider_account(account));
            }
            _ => {}
        }
        let stored = state.find_provider_session(id).map(|record| record.account);
        Ok(stored.unwrap_or_else(|| state.principals.merge_provider_account(&token_record.account)))
    }

    pub fn is_denied(&self, id: &str) -> bool {
        self.lock_findings().get(id).is_some_and(|findings| findings.denial.is_some())
    }

    pub fn find_problem(&self) -> Option<Problem> {
        let findings = self.lock_findings();
        let cause = findings.values().find_map(|findings| findings.failure.as_ref())?;
        let message = format!(
            "Sessions cannot be checked with the identity provider, so they continue, even for \
             someone who is disabled there: {cause}."
        );
        Some(Problem::new(ProblemKind::IdentityProviderFailing, "cluster", message))
    }
}
