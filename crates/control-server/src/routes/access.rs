//! Accounts and API tokens.

use std::ops::RangeInclusive;

use data_encoding::HEXLOWER;
use quayvox_api::types::*;
use quayvox_control::{self as control, Account, Command, Token, hash_token};
use quayvox_routing::SiteId;
use tokio::task::block_in_place;

use super::directory::require_site;
use super::prelude::*;
use super::{compute_expiry, to_timestamp};
use crate::secrets::hash_password;

pub const API_TOKEN_PREFIX: &str = "qvt1_";
const MAX_TOKEN_LIFETIME_S: u64 = 10 * 365 * 24 * 3600;
const PASSWORD_LENGTHS: RangeInclusive<usize> = 8..=1024;
const ROLES: [(AccessRole, control::AccessRole); 3] = [
    (AccessRole::Viewer, control::AccessRole::Viewer),
    (AccessRole::Dispatcher, control::AccessRole::Dispatcher),
    (AccessRole::Admin, control::AccessRole::Admin),
];

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_accounts, put_account))
        .routes(routes!(remove_account))
        .routes(routes!(list_tokens, add_token))
        .routes(routes!(revoke_token))
}

/// List accounts
#[utoipa::path(get, path = "/v1/accounts", responses((status = OK, body = Vec<Principal>)))]
async fn list_accounts(caller: Admin) -> JsonResult<Vec<Principal>> {
    Ok(describe_accounts(&*caller.read_state().await?))
}

/// Create or replace an account; returns all accounts
#[utoipa::path(post, path = "/v1/accounts", request_body = AccountRequest,
    responses((status = OK, body = Vec<Principal>)))]
async fn put_account(
    caller: Admin,
    Json(request): Json<AccountRequest>,
) -> JsonResult<Vec<Principal>> {
    let AccountRequest { key, name, role, sites, password } = request;
    let length = password.as_ref().map(|password| password.chars().count());
    if let Some(length) = length.filter(|length| !PASSWORD_LENGTHS.contains(length)) {
        let message = format!("password must have {PASSWORD_LENGTHS:?} characters, got {length}");
        return Err(HttpError::invalid(message));
    }
    let (role, sites) = resolve_permissions(&caller, role, &sites).await?;
    let password_hash = password.map(|password| {
        block_in_place(|| hash_password(&password, caller.derive_bytes("password salt", &key)))
    });
    let account = Account {
        name: name.trim().into(),
        role,
        sites,
        password_hash: password_hash.unwrap_or_default(),
    };
    caller.submit_command(&key, Command::PutAccount(account)).await?;
    Ok(describe_accounts(&caller.get_state()))
}

/// Remove an account, and end its sessions; returns the remaining accounts
#[utoipa::path(post, path = "/v1/accounts/remove", request_body = RemovalRequest,
    responses((status = OK, body = Vec<Principal>)))]
async fn remove_account(
    caller: Admin,
    Json(request): Json<RemovalRequest>,
) -> JsonResult<Vec<Principal>> {
    caller.submit_command(&request.key, Command::RemoveAccount(request.name)).await?;
    Ok(describe_accounts(&caller.get_state()))
}

/// List API tokens
#[utoipa::path(get, path = "/v1/tokens", responses((status = OK, body = Vec<Principal>)))]
async fn list_tokens(caller: Admin) -> JsonResult<Vec<Principal>> {
    Ok(describe_tokens(&*caller.read_state().await?))
}

/// Create an API token
#[utoipa::path(post, path = "/v1/tokens", request_body = TokenRequest,
    responses((status = OK, body = IssuedToken)))]
async fn add_token(caller: Admin, Json(request): Json<TokenRequest>) -> JsonResult<IssuedToken> {
    let TokenRequest { key, name, role, sites, lifetime_s } = request;
    let (role, sites) = resolve_permissions(&caller, role, &sites).await?;
    let expires_at_ms = lifetime_s
        .map(|lifetime_s| compute_expiry(lifetime_s, MAX_TOKEN_LIFETIME_S))
        .transpose()?;
    let secret = caller.derive_bytes::<24>(&format!("API token {role} {sites:?} {name}"), &key);
    let token = format!("{API_TOKEN_PREFIX}{}", HEXLOWER.encode(&secret));
    let record =
        Token { hash: hash_token(&token), name: name.trim().into(), role, sites, expires_at_ms };
    caller.submit_command(&key, Command::AddToken(record)).await?;
    let state = caller.get_state();
    let stored =
        state.tokens.get(&hash_token(&token)).ok_or_else(|| HttpError::reused_key(&key))?;
    Ok(Json(IssuedToken { token, principal: describe_token(&state, stored) }))
}

/// Revoke an API token; returns the remaining tokens
#[utoipa::path(post, path = "/v1/tokens/revoke", request_body = RemovalRequest,
    responses((status = OK, body = Vec<Principal>)))]
async fn revoke_token(
    caller: Admin,
    Json(request): Json<RemovalRequest>,
) -> JsonResult<Vec<Principal>> {
    caller.submit_command(&request.key, Command::RevokeToken(request.name)).await?;
    Ok(describe_tokens(&caller.get_state()))
}

/// Returns the stored forms of `role` and `sites`.
async fn resolve_permissions(
    caller: &Caller,
    role: AccessRole,
    sites: &[String],
) -> HttpResult<(i32, Vec<u32>)> {
    if role != AccessRole::Dispatcher && !sites.is_empty() {
        return Err(HttpError::invalid(format!("sites limit only a dispatcher, got role {role}")));
    }
    let state = caller.read_state().await?;
    let sites = sites.iter().map(|name| Ok(require_site(&state.snapshot, name)?.0));
    Ok((ROLES[role as usize].1.into(), sites.collect::<HttpResult<_>>()?))
}

fn describe_principal(
    state: &NodeState,
    name: &str,
    role: control::AccessRole,
    sites: &[u32],
) -> Principal {
    let sites = sites.iter().map(|id| state.get_site_name(SiteId(*id))).collect();
    Principal { name: name.into(), role: ROLES[role as usize].0, sites, expires_at: None }
}

pub fn describe_account(state: &NodeState, account: &Account) -> Principal {
    describe_principal(state, &account.name, account.role(), &account.sites)
}

pub fn describe_token(state: &NodeState, token: &Token) -> Principal {
    let expires_at = token.expires_at_ms.map(to_timestamp);
    Principal { expires_at, ..describe_principal(state, &token.name, token.role(), &token.sites) }
}

fn describe_accounts(state: &NodeState) -> Json<Vec<Principal>> {
    Json(state.accounts.values().map(|account| describe_account(state, account)).collect())
}

fn describe_tokens(state: &NodeState) -> Json<Vec<Principal>> {
    let mut tokens: Vec<_> =
        state.tokens.values().map(|token| describe_token(state, token)).collect();
    tokens.sort_by(|left, right| left.name.cmp(&right.name));
    Json(tokens)
}
