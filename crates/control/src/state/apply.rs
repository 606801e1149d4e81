//! Applies committed requests. Every node computes the same state and the same result.

use std::sync::Arc;

use quayvox_routing::{Revision, Snapshot};

use super::alert_log::AlertEvent;
use super::digests::{compute_fingerprint, digest_key};
use super::keys::KeyResult;
use crate::*;

pub(crate) type CommandResult = Result<Revision, Rejection>;

impl State {
    pub(crate) fn new(snapshot: &Snapshot, admin_token: &str) -> Self {
        let mut state = Self::default();
        state.replace_snapshot(snapshot.clone());
        let token = Token {
            hash: hash_token(admin_token),
            name: "admin".into(),
            role: AccessRole::Admin.into(),
            ..Token::default()
        };
        state.tokens.insert(token.hash.clone(), Arc::new(token));
        state
    }

    pub fn apply_request(&mut self, request: &Request) -> CommandResult {
        self.find_result(request).unwrap_or_else(|| {
            let result = self.execute_command(request).map(|()| self.snapshot.revision);
            let stored =
                KeyResult { fingerprint: compute_fingerprint(request), result: result.clone() };
            self.results.insert(digest_key(&request.actor, &request.key), stored);
            result
        })
    }

    /// Returns whether `key` of `actor` has a committed result.
    pub fn has_key(&self, actor: &str, key: &str) -> bool {
        self.get_key_result(actor, key).is_some()
    }

    pub fn get_key_result(&self, actor: &str, key: &str) -> Option<&Result<Revision, Rejection>> {
        Some(&self.results.get(digest_key(actor, key))?.result)
    }

    pub(crate) fn find_result(&self, request: &Request) -> Option<CommandResult> {
        let stored = self.results.get(digest_key(&request.actor, &request.key))?;
        if !stored.matches_command(request) {
            let message =
                format!("key {:?} belongs to a different request; use a new key", request.key);
            return Some(Err(RejectionKind::Conflict.with_message(message)));
        }
        Some(stored.result.clone())
    }

    /// Each command validates before it mutates, so a rejected one changes nothing.
    fn execute_command(&mut self, request: &Request) -> Result<(), Rejection> {
        let is_authentic = request.credential.as_ref().is_none_or(|credential| match credential {
            Credential::Token(token) => {
                self.tokens.get(&token.hash).is_some_and(|stored| **stored == **token)
            }
            Credential::Account(account) => {
                self.find_account(&account.name).is_some_and(|stored| **stored == **account)
            }
        });
        if !is_authentic || request.session_id.iter().any(|id| self.is_session_revoked(id)) {
            let message = format!("the credential of {:?} was revoked or changed", request.actor);
            return Err(RejectionKind::Forbidden.with_message(message));
        }
        let Some(command) = &request.command else {
            return Err(RejectionKind::Invalid.with_message("the request has no known command"));
        };
        match command {
            Command::Change(command) => self.execute_change(request, command),
            Command::PutAccount(account) => self.put_account(request, account),
            Command::RemoveAccount(name) => self.remove_account(request, name),
            Command::PutSession(session) => self.put_session(request, session),
            Command::AddToken(token) => self.add_token(request, token),
            Command::RevokeToken(name) => self.revoke_token(request, name),
            Command::AddEnrolmentToken(token) => self.add_enrolment_token(request, token),
            Command::RedeemEnrolmentToken(redemption) => self.redeem_token(request, redemption),
            Command::Schedule(schedule) => self.add_schedule(request, schedule),
            Command::CancelScheduled(id) => self.cancel_schedule(request, id),
            Command::RunScheduled(run) => self.run_schedule(request, run),
            Command::RecordAlerts(AlertRecords { records }) => {
                for record in records {
                    for AlertEvent { actor, time_ms, summary } in self.alerts.merge_record(record) {
                        self.log_administration(
                            &Request { actor, time_ms, ..Request::default() },
                            summary,
                        );
                    }
                }
                Ok(())
            }
            Command::Restore(restore) => self.restore_backup(request, restore),
        }
    }
}

pub(super) fn reject_as_invalid(error: impl ToString) -> Rejection {
    RejectionKind::Invalid.with_message(error)
}

pub(super) fn reject_as_missing(kind: &str, name: &str) -> Rejection {
    RejectionKind::NotFound.with_message(format!("{kind} {name:?} does not exist"))
}

pub(super) fn check_limit(kind: &str, count: usize, max_count: usize) -> Result<(), Rejection> {
    if count >= max_count {
        return Err(reject_as_invalid(format!("the limit of {max_count} {kind} is reached")));
    }
    Ok(())
}
