//! Accounts and API tokens.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use quayvox_routing::{MAX_NAME_LENGTH, SiteId, Topology, fold_name};

use super::validation::{check_limit, reject_as_invalid, reject_as_missing};
use crate::*;

pub(super) const MAX_PRINCIPAL_COUNT: usize = 10_000;
/// Precedes an API token's name where the token is an actor.
pub const TOKEN_ACTOR_PREFIX: &str = "token:";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Principals {
    /// By folded name.
    pub accounts: OrdMap<String, Arc<Account>>,
    /// By hash.
    pub tokens: OrdMap<Bytes, Arc<Token>>,
}

/// Returns whether the site ids `permitted` include `required`. An empty list means all sites.
pub fn covers_sites(permitted: &[u32], required: &[u32]) -> bool {
    permitted.is_empty()
        || (!required.is_empty() && required.iter().all(|site| permitted.contains(site)))
}

/// Each method that edits returns a summary for the administration log. `version` is the routing
/// version that the edit takes if it alters an existing account.
impl Principals {
    pub fn find_account(&self, name: &str) -> Option<&Arc<Account>> {
        self.accounts.get(&fold_name(name))
    }

    pub(super) fn find_named_token(&self, name: &str) -> Option<&Arc<Token>> {
        let name = fold_name(name);
        self.tokens.values().find(|token| fold_name(&token.name) == name)
    }

    /// Returns the role and sites of `actor`, unless it was removed.
    pub fn find_rights(&self, actor: &str) -> Option<(AccessRole, &[u32])> {
        let name = actor.strip_prefix(TOKEN_ACTOR_PREFIX);
        match name.and_then(|name| self.find_named_token(name)) {
            Some(token) => Some((token.role(), &token.sites)),
            None => self.find_account(actor).map(|account| (account.role(), &account.sites[..])),
        }
    }

    /// Returns whether `actor` has at least `role` at `sites`. An empty `actor` is not recorded.
    pub fn has_rights(&self, actor: &str, role: AccessRole, sites: &[u32]) -> bool {
        let is_sufficient =
            |(own_role, own_sites)| own_role >= role && covers_sites(own_sites, sites);
        actor.is_empty() || self.find_rights(actor).is_some_and(is_sufficient)
    }

    pub fn is_current(&self, credential: &Credential) -> bool {
        match credential {
            Credential::Token(token) => {
                self.tokens.get(&token.hash).is_some_and(|stored| **stored == **token)
            }
            Credential::Account(account) => {
                self.find_account(&account.name).is_some_and(|stored| **stored == **account)
            }
        }
    }

    /// Fails if `edited` locks every administrator out. Returns whether it ends or alters a record.
    pub(super) fn check_edit(&self, edited: &Self) -> Result<bool, Rejection> {
        if self.has_permanent_admin() && !edited.has_permanent_admin() {
            return Err(reject_as_invalid(
                "one admin account, or one admin token with no expiry, must remain; create another first",
            ));
        }
        Ok(!self.tokens.is_submap(&edited.tokens) || !self.accounts.is_submap(&edited.accounts))
    }

    fn has_permanent_admin(&self) -> bool {
        let tokens = self.tokens.values().filter(|token| token.expires_at_ms.is_none());
        let accounts = self.accounts.values().filter(|account| account.provider_identity.is_none());
        let account_roles = accounts.map(|account| account.role());
        account_roles.chain(tokens.map(|token| token.role())).any(|role| role == AccessRole::Admin)
    }

    /// Returns a suffix for the summary of an edit that has set or removed a site limit.
    pub(super) fn describe_new_sites(
        &self,
        previous: &Self,
        topology: &Topology,
    ) -> Option<String> {
        let accounts = previous.accounts.diff(&self.accounts).filter_map(|item| match item {
            DiffItem::Add(_, new) if !new.sites.is_empty() => Some(&new.sites),
            DiffItem::Update { old, new } if old.1.sites != new.1.sites => Some(&new.1.sites),
            _ => None,
        });
        let tokens = previous.tokens.diff(&self.tokens).filter_map(|item| match item {
            DiffItem::Add(_, new) if !new.sites.is_empty() => Some(&new.sites),
            _ => None,
        });
        let names = Vec::from_iter(accounts.chain(tokens).next()?.iter().map(|id| {
            topology
                .sites
                .get(&SiteId(*id))
                .map_or(id.to_string(), |site| format!("{:?}", site.name))
        }));
        Some(match names.is_empty() {
            true => ", for all sites".into(),
            false => format!(", limited to {}", names.join(", ")),
        })
    }

    pub(super) fn put_account(
        &mut self,
        request: &Request,
        mut account: Account,
        version: u64,
    ) -> Result<String, Rejection> {
        check_name(&account.name)?;
        let version = match self.find_account(&account.name) {
            Some(old) if old.provider_identity.is_some() => {
                return Err(reject_as_invalid(format!(
                    "account {:?} has no password, and its groups at the identity provider set its rights",
                    old.name
                )));
            }
            Some(old) => {
                if account.password_hash.is_empty() {
                    account.password_hash = old.password_hash.clone();
                }
                (account.origin, account.version) = (old.origin.clone(), old.version);
                if **old == account { old.version } else { version }
            }
            None if account.password_hash.is_empty() => {
                let message = format!("new account {:?} needs a password", account.name);
                return Err(reject_as_invalid(message));
            }
            None => {
                check_limit("accounts", self.accounts.len(), MAX_PRINCIPAL_COUNT)?;
                account.origin = request.build_origin();
                version - 1
            }
        };
        account.version = if request.has_rule(Rule::AccountVersions) { version } else { 0 };
        let summary = format!("set account {:?} with role {:?}", account.name, account.role());
        self.accounts.insert(fold_name(&account.name), Arc::new(account));
        Ok(summary)
    }

    pub(super) fn create_account(
        &mut self,
        request: &Request,
        account: &Account,
        version: u64,
    ) -> Result<String, Rejection> {
        if let Some(existing) = self.find_account(&account.name) {
            let message =
                format!("account {:?} already exists; choose another name", existing.name);
            return Err(RejectionKind::Conflict.with_message(message));
        }
        self.put_account(request, account.clone(), version)?;
        Ok(format!("create account {:?} with role {:?}", account.name, account.role()))
    }

    pub(super) fn update_account(
        &mut self,
        request: &Request,
        update: &AccountUpdate,
        version: u64,
    ) -> Result<String, Rejection> {
        let mut account = Account::clone(self.require_account(&update.target)?);
        let was_viewer = account.role() == AccessRole::Viewer;
        let was_admin = account.role() == AccessRole::Admin;
        account.role = update.role.unwrap_or(account.role);
        let is_dispatcher = account.role() == AccessRole::Dispatcher;
        // The right was granted for the dispatcher's sites, and no other role has a site limit.
        if !is_dispatcher
            && !account.sites.is_empty()
            && request.has_rule(Rule::ExplicitRoleChanges)
        {
            account.can_play_recordings = false;
        }
        match &update.sites {
            Some(sites) if !is_dispatcher && !sites.ids.is_empty() => {
                let role = format!("{:?}", account.role()).to_lowercase();
                let message = format!("sites limit only a dispatcher, got role {role}");
                return Err(reject_as_invalid(message));
            }
            Some(sites) => account.sites = sites.ids.clone(),
            // A dispatcher's site limit ends with the role, and must not return as "all sites".
            None if is_dispatcher && was_viewer => {
                return Err(reject_as_invalid(
                    "sites must be set when a viewer becomes a dispatcher; ctl takes --site or --all-sites",
                ));
            }
            None if is_dispatcher && was_admin && request.has_rule(Rule::ExplicitRoleChanges) => {
                return Err(reject_as_invalid(
                    "sites must be set when an admin becomes a dispatcher; ctl takes --site or --all-sites",
                ));
            }
            None if is_dispatcher => {}
            None => account.sites.clear(),
        }
        account.password_hash = update.password_hash.clone().unwrap_or_default();
        let summary = self.put_account(request, account, version)?;
        Ok(summary + if update.password_hash.is_some() { " and a new password" } else { "" })
    }

    pub(super) fn remove_account(&mut self, target: &AccountTarget) -> Result<String, Rejection> {
        self.require_account(target)?;
        self.accounts.remove(&fold_name(&target.name));
        Ok(format!("remove account {:?}", target.name))
    }

    pub(super) fn require_account(
        &self,
        target: &AccountTarget,
    ) -> Result<&Arc<Account>, Rejection> {
        let AccountTarget { name, base_version } = target;
        let account = self.find_account(name).ok_or_else(|| reject_as_missing("account", name))?;
        if base_version.is_some_and(|version| version != account.version) {
            let message =
                format!("account {name:?} was changed after you read it; review it first");
            return Err(RejectionKind::Conflict.with_message(message));
        }
        Ok(account)
    }

    pub(super) fn add_token(
        &mut self,
        request: &Request,
        token: &Token,
    ) -> Result<String, Rejection> {
        check_name(&token.name)?;
        check_limit("tokens", self.tokens.len(), MAX_PRINCIPAL_COUNT)?;
        if self.find_named_token(&token.name).is_some() {
            let message =
                format!("token {:?} already exists; revoke it, or choose another name", token.name);
            return Err(RejectionKind::Conflict.with_message(message));
        }
        let record = Token { origin: request.build_origin(), ..token.clone() };
        self.tokens.insert(token.hash.clone(), Arc::new(record));
        Ok(format!("create token {:?} with role {:?}", token.name, token.role()))
    }

    pub(super) fn revoke_token(&mut self, name: &str) -> Result<String, Rejection> {
        let token = self.find_named_token(name).ok_or_else(|| reject_as_missing("token", name))?;
        self.tokens.remove(&token.hash.clone());
        Ok(format!("revoke token {name:?}"))
    }
}

pub(super) fn check_name(name: &str) -> Result<(), Rejection> {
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
