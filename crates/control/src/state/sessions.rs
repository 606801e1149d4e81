//! Sign-in sessions. A session's token is signed, so it can start without a majority, and is valid
//! before it has a record. No clock decides whether a session was ended.

use std::sync::Arc;

use imbl::OrdMap;
use quayvox_routing::{Revision, fold_name};

use super::validation::reject_as_invalid;
use crate::*;

/// Unexpired records of one account. Beyond this, the oldest unrevoked one is no longer listed.
const MAX_SESSION_COUNT: usize = 1000;
/// The key in `cutoffs` that applies to every account.
pub(super) const ALL_ACCOUNTS: &str = "";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SignInSessions {
    /// By id.
    pub records: OrdMap<String, Arc<SignInSession>>,
    /// By folded account name: a session with no record has ended if it started before this.
    pub(super) cutoffs: OrdMap<String, Revision>,
}

impl SignInSessions {
    pub fn has_ended(&self, id: &str, account: &str, start_revision: Revision) -> bool {
        let is_cut_off =
            |key: &str| self.cutoffs.get(key).is_some_and(|cutoff| start_revision < *cutoff);
        match self.records.get(id) {
            Some(session) => session.is_revoked,
            None => is_cut_off(ALL_ACCOUNTS) || is_cut_off(&fold_name(account)),
        }
    }

    /// Stores `session` unless it has ended. Returns whether this call revokes it.
    pub(super) fn put_session(
        &mut self,
        session: &SignInSession,
        time_ms: i64,
    ) -> Result<bool, Rejection> {
        let SignInSession { id, account, start_revision, .. } = session;
        let is_revoked = self.records.get(id).is_some_and(|stored| stored.is_revoked);
        if is_revoked
            || start_revision.is_some_and(|start| self.has_ended(id, account, start.into()))
        {
            return Ok(false);
        }
        let (unexpired, mut removed): (Vec<_>, Vec<_>) = self
            .records
            .without(id)
            .values()
            .cloned()
            .partition(|other| time_ms < other.expires_at_ms);
        let iter_siblings = || unexpired.iter().filter(|other| other.account == *account);
        if iter_siblings().count() >= MAX_SESSION_COUNT {
            let unrevoked = iter_siblings().filter(|other| !other.is_revoked);
            let oldest = unrevoked.min_by_key(|other| other.expires_at_ms).ok_or_else(|| {
                reject_as_invalid(format!(
                    "account {account:?} has {MAX_SESSION_COUNT} revoked sessions; set a new password to end the others"
                ))
            })?;
            removed.push(oldest.clone());
        }
        for other in removed {
            self.records.remove(&other.id);
            // The session stays ended if `time_ms` is wrong.
            if let Some(start) = other.start_revision.filter(|_| other.is_revoked) {
                let Revision { lineage, version } = start.into();
                self.raise_cutoff(
                    &other.account,
                    Revision::new(lineage.0, version.0.saturating_add(1)),
                );
            }
        }
        self.records.insert(id.clone(), Arc::new(session.clone()));
        Ok(session.is_revoked)
    }

    /// Revokes the recorded sessions that `is_selected` accepts, and each session with no record
    /// that started before `cutoff`. `None` means every account.
    pub(super) fn revoke_sessions(
        &mut self,
        account: Option<&str>,
        cutoff: Revision,
        is_selected: impl Fn(&SignInSession) -> bool,
    ) {
        let folded_name = account.map(fold_name);
        for (id, session) in self.records.clone() {
            let is_in_account = |name: &String| fold_name(&session.account) == *name;
            if is_selected(&session) && folded_name.as_ref().is_none_or(is_in_account) {
                Arc::make_mut(&mut self.records[&id]).is_revoked = true;
            }
        }
        self.raise_cutoff(account.unwrap_or(ALL_ACCOUNTS), cutoff);
    }

    fn raise_cutoff(&mut self, account: &str, revision: Revision) {
        let cutoff = self.cutoffs.entry(fold_name(account)).or_default();
        *cutoff = revision.max(*cutoff);
    }
}
