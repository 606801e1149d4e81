//! Accounts, API tokens and enrolment tokens.

use std::sync::Arc;

use quayvox_routing::operation::AddHeadset;
use quayvox_routing::{Change, MAX_NAME_LENGTH, NodeId, UserId, fold_name};

use super::apply::{check_limit, reject_as_invalid, reject_as_missing};
use super::changes::check_site;
use super::revocations::retain_records;
use crate::*;

const MAX_PRINCIPAL_COUNT: usize = 10_000;
const MAX_ENROLMENT_TOKEN_COUNT: usize = 1 << 18;
/// Expired enrolment tokens are removed whenever their count is a multiple of this.
const EXPIRY_SCAN_INTERVAL: usize = 256;

impl State {
    pub(super) fn put_account(
        &mut self,
        request: &Request,
        account: &Account,
    ) -> Result<(), Rejection> {
        check_name(&account.name)?;
        let mut account = account.clone();
        match self.find_account(&account.name) {
            Some(old) if account.password_hash.is_empty() => {
                account.password_hash = old.password_hash.clone()
            }
            Some(_) => {}
            None if account.password_hash.is_empty() => {
                return Err(reject_as_invalid(format!(
                    "new account {:?} needs a password",
                    account.name
                )));
            }
            None => check_limit("accounts", self.accounts.len(), MAX_PRINCIPAL_COUNT)?,
        }
        let summary = format!("set account {:?} with role {:?}", account.name, account.role());
        self.edit_access(request, summary, |state| {
            state.accounts.insert(fold_name(&account.name), Arc::new(account));
        })
    }

    pub(super) fn remove_account(
        &mut self,
        request: &Request,
        name: &str,
    ) -> Result<(), Rejection> {
        self.find_account(name).ok_or_else(|| reject_as_missing("account", name))?;
        self.edit_access(request, format!("remove account {name:?}"), |state| {
            state.accounts.remove(&fold_name(name));
        })
    }

    fn find_named_token(&self, name: &str) -> Option<&Arc<Token>> {
        let name = fold_name(name);
        self.tokens.values().find(|token| fold_name(&token.name) == name)
    }

    pub(super) fn add_token(&mut self, request: &Request, token: &Token) -> Result<(), Rejection> {
        check_name(&token.name)?;
        check_limit("tokens", self.tokens.len(), MAX_PRINCIPAL_COUNT)?;
        if self.find_named_token(&token.name).is_some() {
            let message =
                format!("token {:?} already exists; revoke it, or choose another name", token.name);
            return Err(RejectionKind::Conflict.with_message(message));
        }
        let summary = format!("create token {:?} with role {:?}", token.name, token.role());
        self.edit_access(request, summary, |state| {
            state.tokens.insert(token.hash.clone(), Arc::new(token.clone()));
        })
    }

    pub(super) fn revoke_token(&mut self, request: &Request, name: &str) -> Result<(), Rejection> {
        let token = self.find_named_token(name).ok_or_else(|| reject_as_missing("token", name))?;
        let hash = token.hash.clone();
        self.edit_access(request, format!("revoke token {name:?}"), |state| {
            state.tokens.remove(&hash);
        })
    }

    fn has_permanent_admin(&self) -> bool {
        let tokens = self.tokens.values().filter(|token| token.expires_at_ms.is_none());
        let account_roles = self.accounts.values().map(|account| account.role());
        account_roles.chain(tokens.map(|token| token.role())).any(|role| role == AccessRole::Admin)
    }

    /// Applies `edit` unless it would lock every administrator out.
    fn edit_access(
        &mut self,
        request: &Request,
        summary: String,
        edit: impl FnOnce(&mut Self),
    ) -> Result<(), Rejection> {
        let mut edited = self.clone();
        edit(&mut edited);
        if self.has_permanent_admin() && !edited.has_permanent_admin() {
            return Err(reject_as_invalid(
                "one admin account, or one admin token with no expiry, must remain; create another first",
            ));
        }
        edited.log_administration(request, summary);
        if !self.tokens.is_submap(&edited.tokens) || !self.accounts.is_submap(&edited.accounts) {
            edited.publish_revocation(request);
        }
        *self = edited;
        Ok(())
    }

    pub(super) fn add_enrolment_token(
        &mut self,
        request: &Request,
        token: &EnrolmentToken,
    ) -> Result<(), Rejection> {
        let user = token.user.and_then(|id| self.snapshot.users.get(&UserId(id)));
        let node = token.node.and_then(|id| self.snapshot.topology.nodes.get(&NodeId(id)));
        let (kind, name, site) = match (user, node) {
            (Some(user), None) => ("user", user.name.clone(), user.site),
            (None, Some(node)) => ("node", node.name.clone(), None),
            _ => {
                return Err(reject_as_invalid(
                    "an enrolment token needs one existing user or node",
                ));
            }
        };
        check_site(request, kind, &name, site)?;
        if self.enrolment_tokens.len().is_multiple_of(EXPIRY_SCAN_INTERVAL) {
            retain_records(&mut self.enrolment_tokens, |token| {
                request.time_ms < token.expires_at_ms
            });
        }
        check_limit("enrolment tokens", self.enrolment_tokens.len(), MAX_ENROLMENT_TOKEN_COUNT)?;
        self.enrolment_tokens.entry(token.hash.clone()).or_insert_with(|| Arc::new(token.clone()));
        self.log_administration(request, format!("create an enrolment token for {kind} {name:?}"));
        Ok(())
    }

    pub(super) fn redeem_token(
        &mut self,
        request: &Request,
        redemption: &Redemption,
    ) -> Result<(), Rejection> {
        let reject = |cause: &str| {
            RejectionKind::Forbidden
                .with_message(format!("the enrolment token {cause}; ask for a new one"))
        };
        let token = self
            .enrolment_tokens
            .get(&redemption.hash)
            .cloned()
            .ok_or_else(|| reject("is unknown"))?;
        if token.is_redeemed {
            return Err(reject("has already been used"));
        }
        if request.time_ms >= token.expires_at_ms {
            return Err(reject("has expired"));
        }
        if token.node.is_some_and(|id| !self.snapshot.topology.nodes.contains_key(&NodeId(id))) {
            return Err(reject("is for a node that was removed"));
        }
        if let Some(id) = token.user {
            let user = self
                .snapshot
                .users
                .get(&UserId(id))
                .ok_or_else(|| reject("is for a user who was removed"))?;
            let operation = AddHeadset { user: user.name.to_string(), headset: redemption.headset };
            self.execute_change(request, &ChangeCommand::new(&Change::from_iter([operation])))?;
        }
        let is_for_node = token.node.is_some();
        let redeemed = EnrolmentToken { is_redeemed: true, ..Arc::unwrap_or_clone(token) };
        self.enrolment_tokens.insert(redemption.hash.clone(), Arc::new(redeemed));
        if is_for_node {
            self.publish_revocation(request);
        }
        Ok(())
    }
}

fn check_name(name: &str) -> Result<(), Rejection> {
    if name.trim().is_empty()
        || name.chars().count() > MAX_NAME_LENGTH
        || name.contains(char::is_control)
    {
        let prefix: String = name.chars().take(MAX_NAME_LENGTH + 1).collect();
        return Err(reject_as_invalid(format!(
            "name must have 1 to {MAX_NAME_LENGTH} characters and no control character, got {prefix:?}"
        )));
    }
    Ok(())
}
