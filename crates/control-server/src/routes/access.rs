//! Accounts and API tokens.

use data_encoding::HEXLOWER;
use quayvox_api::types::*;
use quayvox_control::{
    self as control, Account, AccountTarget, AccountUpdate, Command, RECOVERY_ACTOR, SiteList,
    TOKEN_ACTOR_PREFIX, Token, hash_token,
};
use quayvox_routing::{SiteId, fold_name, normalize_spacing};
use tokio::task::block_in_place;

use super::directory::require_site;
use super::prelude::*;
use super::{compute_expiry, to_timestamp};
use crate::password_policy::check_password;
use crate::secrets::{RequestSecret, hash_password};

pub const API_TOKEN_PREFIX: &str = "qvt1_";
const MAX_TOKEN_LIFETIME_S: u64 = 10 * 365 * 24 * 3600;
/// The audit log puts these before the names of API tokens, headsets and the provider's accounts.
const RESERVED_PREFIXES: [&str; 3] =
    [TOKEN_ACTOR_PREFIX, "headset:", crate::openid::ACCOUNT_PREFIX];
const ROLES: [(AccessRole, control::AccessRole); 3] = [
    (AccessRole::Viewer, control::AccessRole::Viewer),
    (AccessRole::Dispatcher, control::AccessRole::Dispatcher),
    (AccessRole::Admin, control::AccessRole::Admin),
];

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_accounts, put_account))
        .routes(routes!(create_account))
        .routes(routes!(update_account))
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
    submit_account(&caller, &request, Command::PutAccount).await?;
    Ok(describe_accounts(&caller.get_state()))
}

/// Create an account, unless its name is in use; returns all accounts
#[utoipa::path(post, path = "/v1/accounts/create", request_body = AccountRequest,
    responses((status = OK, body = Vec<Principal>)))]
async fn create_account(
    caller: Admin,
    Json(request): Json<AccountRequest>,
) -> JsonResult<Vec<Principal>> {
    submit_account(&caller, &request, Command::CreateAccount).await?;
    Ok(describe_accounts(&caller.get_state()))
}

/// Change only the given fields of an account; returns all accounts
#[utoipa::path(post, path = "/v1/accounts/update", request_body = AccountUpdateRequest,
    responses((status = OK, body = Vec<Principal>)))]
async fn update_account(
    caller: Admin,
    Json(request): Json<AccountUpdateRequest>,
) -> JsonResult<Vec<Principal>> {
    let AccountUpdateRequest { key, name, role, sites, password, base_version } = request;
    let state = caller.read_state().await?;
    let site_ids = sites.map(|names| resolve_sites(&state, &names)).transpose()?;
    let update = AccountUpdate {
        target: AccountTarget { name: resolve_account_name(&state, &name), base_version },
        role: role.map(|role| ROLES[role as usize].1.into()),
        sites: site_ids.map(|ids| SiteList { ids }),
        password_hash: None,
    };
    let build_command = |secret: RequestSecret| {
        let password_hash = hash_new_password(&secret, &name, password.as_deref())?;
        Ok((Command::UpdateAccount(AccountUpdate { password_hash, ..update.clone() }), ()))
    };
    caller.submit_derived_command(&key, build_command).await?;
    Ok(describe_accounts(&caller.get_state()))
}

/// Remove an account; returns the remaining accounts
///
/// Its sessions and unused enrolment tokens end, and its scheduled changes are suspended.
#[utoipa::path(post, path = "/v1/accounts/remove", request_body = AccountRemovalRequest,
    responses((status = OK, body = Vec<Principal>)))]
async fn remove_account(
    caller: Admin,
    Json(AccountRemovalRequest { key, name, base_version }): Json<AccountRemovalRequest>,
) -> JsonResult<Vec<Principal>> {
    let name = resolve_account_name(&caller.get_state(), &name);
    caller
        .submit_command(&key, Command::RemoveAccount(AccountTarget { name, base_version }))
        .await?;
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
        .map(|lifetime_s| compute_expiry(&caller.server, lifetime_s, MAX_TOKEN_LIFETIME_S))
        .transpose()?;
    let build_command = |secret: RequestSecret| {
        let secret = secret.derive_bytes::<24>(&format!("API token {role} {sites:?} {name}"));
        let token = format!("{API_TOKEN_PREFIX}{}", HEXLOWER.encode(&secret));
        let record = Token {
            hash: hash_token(&token),
            name: normalize_spacing(&name).into(),
            role,
            sites: sites.clone(),
            expires_at_ms,
            ..Token::default()
        };
        Ok((Command::AddToken(record), token))
    };
    let (_, token) = caller.submit_derived_command(&key, build_command).await?;
    let state = caller.get_state();
    let stored = state
        .principals
        .tokens
        .get(&hash_token(&token))
        .ok_or_else(|| HttpError::reused_key(&key))?;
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

async fn submit_account(
    caller: &Caller,
    request: &AccountRequest,
    to_command: fn(Account) -> Command,
) -> HttpResult<()> {
    let (role, sites) = resolve_permissions(caller, request.role, &request.sites).await?;
    let state = caller.get_state();
    let name = resolve_account_name(&state, &request.name);
    let prefix = RESERVED_PREFIXES.iter().find(|prefix| fold_name(&name).starts_with(**prefix));
    if let Some(prefix) = prefix.filter(|_| state.find_account(&name).is_none()) {
        let message = format!("name must not start with {prefix:?}, got {name:?}");
        return Err(HttpError::invalid(message));
    }
    let account = Account { name: name.clone(), role, sites, ..Account::default() };
    let build_command = |secret: RequestSecret| {
        let password_hash =
            hash_new_password(&secret, &name, request.password.as_deref())?.unwrap_or_default();
        Ok((to_command(Account { password_hash, ..account.clone() }), ()))
    };
    caller.submit_derived_command(&request.key, build_command).await.map(drop)
}

/// Returns `name` with normalized spacing, or as an existing account spaces it.
pub fn resolve_account_name(state: &NodeState, name: &str) -> String {
    if state.find_account(name).is_some() {
        return name.trim().into();
    }
    let name = normalize_spacing(name);
    let folded_name = fold_name(&name);
    let mut stored_names = state.principals.accounts.values().map(|account| &account.name);
    let irregular = stored_names.find(|stored| {
        let normalized = normalize_spacing(stored);
        normalized != **stored && fold_name(&normalized) == folded_name
    });
    irregular.cloned().unwrap_or(name.into())
}

fn hash_new_password(
    secret: &RequestSecret,
    name: &str,
    password: Option<&str>,
) -> HttpResult<Option<String>> {
    let Some(password) = password else { return Ok(None) };
    block_in_place(|| check_password(password, name)).map_err(HttpError::invalid)?;
    Ok(Some(block_in_place(|| hash_password(password, secret.derive_bytes("password salt")))))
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
    Ok((ROLES[role as usize].1.into(), resolve_sites(&state, sites)?))
}

fn resolve_sites(state: &NodeState, names: &[String]) -> HttpResult<Vec<u32>> {
    names.iter().map(|name| Ok(require_site(&state.snapshot, name)?.0)).collect()
}

pub fn describe_origin(state: &NodeState, origin: Option<&control::Origin>) -> Origin {
    origin.map_or_else(Origin::default, |control::Origin { actor, time_ms }| Origin {
        creator: Some(actor.clone()),
        created_at: Some(to_timestamp(*time_ms)),
        creator_removed: actor != RECOVERY_ACTOR
            && (state.principals.find_rights(actor).is_none()
                || find_creation_time_ms(state, actor) > Some(*time_ms)),
    })
}

/// An actor that is newer than a record has only reused the name of that record's creator.
fn find_creation_time_ms(state: &NodeState, actor: &str) -> Option<i64> {
    let origin = match actor.starts_with(TOKEN_ACTOR_PREFIX) {
        true => &find_token(state, actor)?.origin,
        false => &state.principals.find_account(actor)?.origin,
    };
    origin.as_ref().map(|origin| origin.time_ms)
}

/// `actor` is an account's name, or `token:NAME`.
pub fn find_principal(state: &NodeState, actor: &str) -> Option<Principal> {
    let token = find_token(state, actor).map(|token| describe_token(state, token));
    token.or_else(|| Some(describe_account(state, state.principals.find_account(actor)?)))
}

fn find_token<'a>(state: &'a NodeState, actor: &str) -> Option<&'a Token> {
    let name = fold_name(actor.strip_prefix(TOKEN_ACTOR_PREFIX)?);
    Some(state.principals.tokens.values().find(|token| fold_name(&token.name) == name)?)
}

pub fn describe_account(state: &NodeState, account: &Account) -> Principal {
    let Account { name, role, sites, origin, version, can_play_recordings, .. } = account.clone();
    let token = Token { name, role, sites, origin, can_play_recordings, ..Token::default() };
    let from_provider = account.provider_identity.is_some();
    Principal { version, from_provider, ..describe_token(state, &token) }
}

pub fn describe_token(state: &NodeState, token: &Token) -> Principal {
    Principal {
        name: token.name.clone(),
        role: ROLES[token.role() as usize].0,
        sites: token.sites.iter().map(|id| state.get_site_name(SiteId(*id))).collect(),
        expires_at: token.expires_at_ms.map(to_timestamp),
        can_play_recordings: token.can_play_recordings
            || token.role() == control::AccessRole::Admin,
        from_provider: false,
        // A token's role and sites never change, but a new token can reuse its name.
        version: token.origin.as_ref().map_or(0, |origin| origin.time_ms as u64),
        origin: describe_origin(state, token.origin.as_ref()),
    }
}

fn describe_accounts(state: &NodeState) -> Json<Vec<Principal>> {
    Json(
        state
            .principals
            .accounts
            .values()
            .map(|account| describe_account(state, account))
            .collect(),
    )
}

fn describe_tokens(state: &NodeState) -> Json<Vec<Principal>> {
    let mut tokens: Vec<_> =
        state.principals.tokens.values().map(|token| describe_token(state, token)).collect();
    tokens.sort_by(|left, right| left.name.cmp(&right.name));
    Json(tokens)
}
