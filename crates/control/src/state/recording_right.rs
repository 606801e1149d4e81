//! The right to play and export recordings, which an admin has and can grant.

use std::sync::Arc;

use quayvox_routing::fold_name;

use super::principals::{Principals, TOKEN_ACTOR_PREFIX};
use super::validation::reject_as_missing;
use crate::{AccountTarget, Rejection};

#[derive(Clone, PartialEq, prost::Message)]
pub struct RecordingRight {
    /// An account's name, or `token:NAME`.
    #[prost(string, tag = 1)]
    pub actor: String,
    #[prost(bool, tag = 2)]
    pub is_granted: bool,
    /// For an account, as [`AccountTarget::base_version`].
    #[prost(uint64, optional, tag = 3)]
    pub base_version: Option<u64>,
}

impl RecordingRight {
    /// Returns a summary for the administration log. `version` is the routing version of the edit.
    pub(super) fn apply_to(
        &self,
        principals: &mut Principals,
        version: u64,
    ) -> Result<String, Rejection> {
        let Self { actor, is_granted, base_version } = self;
        let token_name = actor.strip_prefix(TOKEN_ACTOR_PREFIX).map(fold_name);
        let mut tokens = principals.tokens.values();
        if let Some(token) = tokens.find(|token| Some(fold_name(&token.name)) == token_name) {
            let token = crate::Token { can_play_recordings: *is_granted, ..(**token).clone() };
            principals.tokens.insert(token.hash.clone(), token.into());
        } else {
            if token_name.is_none() {
                let target = AccountTarget { name: actor.clone(), base_version: *base_version };
                principals.require_account(&target)?;
            }
            let account = principals.accounts.get_mut(&fold_name(actor));
            let kind = if token_name.is_some() { "token" } else { "account" };
            let account = Arc::make_mut(account.ok_or_else(|| reject_as_missing(kind, actor))?);
            if account.can_play_recordings != *is_granted {
                (account.can_play_recordings, account.version) = (*is_granted, version);
            }
        }
        Ok(match is_granted {
            true => format!("grant {actor:?} the right to play recordings"),
            false => format!("revoke the right of {actor:?} to play recordings"),
        })
    }
}
