//! Sign-in, sign-out, and the revocation of single sessions.

use axum::Extension;
use jiff::Timestamp;
use quayvox_api::generate_key;
use quayvox_api::types::*;
use quayvox_control::{self as control, Command, Request};

use super::access::{describe_account, describe_token};
use super::prelude::*;
use super::{compute_expiry, to_timestamp};
use crate::http::{Peer, get_session_id, issue_session_token};

const SESSION_LIFETIME_S: u64 = 16 * 3600;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_session, sign_in))
        .routes(routes!(sign_out))
        .routes(routes!(list_sessions))
        .routes(routes!(revoke_session))
}

/// Get the caller's name, role and sites
#[utoipa::path(get, path = "/v1/session", responses((status = OK, body = Principal)))]
async fn get_session(caller: Caller) -> Json<Principal> {
    Json(describe_token(&caller.get_state(), &caller.permissions))
}

/// Sign in; it needs no majority
#[utoipa::path(post, path = "/v1/session", security(()), request_body = SignInRequest,
    responses((status = OK, body = IssuedToken)))]
async fn sign_in(
    server: Anonymous,
    Extension(peer): Extension<Peer>,
    Json(request): Json<SignInRequest>,
) -> JsonResult<IssuedToken> {
    let local_state = server.control.get_state();
    let (state, has_majority) = match server.control.read_state_anonymously().await {
        Err(_) if !local_state.status.may_be_rolled_back() => (local_state, false),
        result => (result?, true),
    };
    let account = state.find_account(&request.name);
    let password_hash = account.map(|account| account.password_hash.as_str());
    let check =
        server.sign_in_limiter.check_password(peer.address, &request.password, password_hash);
    let (true, Some(account)) = (check.await?, account) else {
        tracing::warn!(address = %peer.address, "sign-in failed");
        return Err(HttpError::new(ErrorCode::Unauthenticated, "the name or password is wrong"));
    };
    let expires_at_ms = compute_expiry(SESSION_LIFETIME_S, SESSION_LIFETIME_S)?;
    let token = issue_session_token(&server.secret, account, expires_at_ms);
    let record = Command::PutSession(control::Session {
        id: get_session_id(&token),
        account: account.name.clone(),
        expires_at_ms,
        address: peer.address.to_string(),
        is_revoked: false,
    });
    let request = Request { actor: account.name.clone(), ..Request::new(generate_key(), record) };
    if !has_majority || server.control.submit_request(request).await.is_err() {
        tracing::warn!(account = account.name, address = %peer.address, "session is not listed");
    }
    let expires_at = Some(to_timestamp(expires_at_ms));
    let principal = Principal { expires_at, ..describe_account(&state, account) };
    Ok(Json(IssuedToken { token, principal }))
}

/// Sign out: revoke the caller's session on every control node
#[utoipa::path(post, path = "/v1/session/end", responses((status = OK, body = Session)))]
async fn sign_out(caller: Caller, Extension(peer): Extension<Peer>) -> JsonResult<Session> {
    let id = caller.get_session_id().ok_or_else(|| {
        HttpError::invalid("the token is an API token, not a session; an admin can revoke it")
    })?;
    let session = control::Session {
        id,
        account: caller.actor.clone(),
        expires_at_ms: caller.permissions.expires_at_ms(),
        address: peer.address.to_string(),
        is_revoked: true,
    };
    caller.submit_command(&generate_key(), Command::PutSession(session.clone())).await?;
    Ok(Json(describe_session(&session)))
}

/// List sessions, except those that started without a majority
#[utoipa::path(get, path = "/v1/sessions", responses((status = OK, body = Vec<Session>)))]
async fn list_sessions(caller: Admin) -> JsonResult<Vec<Session>> {
    Ok(describe_valid_sessions(&caller, &*caller.read_state().await?))
}

/// Revoke one session; returns the remaining sessions
#[utoipa::path(post, path = "/v1/sessions/revoke", request_body = CancelRequest,
    responses((status = OK, body = Vec<Session>)))]
async fn revoke_session(
    caller: Admin,
    Json(CancelRequest { key, id }): Json<CancelRequest>,
) -> JsonResult<Vec<Session>> {
    let state = caller.read_state().await?;
    let session = state.sessions.get(&id).ok_or_else(|| HttpError::not_found("session", &id))?;
    let session = control::Session { is_revoked: true, ..control::Session::clone(session) };
    caller.submit_command(&key, Command::PutSession(session)).await?;
    Ok(describe_valid_sessions(&caller, &caller.get_state()))
}

fn describe_valid_sessions(caller: &Caller, state: &NodeState) -> Json<Vec<Session>> {
    // The id depends on the password hash, so a new password invalidates the record too.
    let is_valid = |session: &control::Session| {
        let token = state.find_account(&session.account).map(|account| {
            issue_session_token(&caller.server.secret, account, session.expires_at_ms)
        });
        token.is_some_and(|token| get_session_id(&token) == session.id)
            && !session.is_revoked
            && Timestamp::now().as_millisecond() < session.expires_at_ms
    };
    let valid = state.sessions.values().filter(|session| is_valid(session));
    let mut sessions: Vec<_> = valid.map(|session| describe_session(session)).collect();
    sessions.sort_by_key(|session| session.started_at);
    Json(sessions)
}

fn describe_session(session: &control::Session) -> Session {
    Session {
        id: session.id.clone(),
        account: session.account.clone(),
        address: session.address.clone(),
        started_at: to_timestamp(session.expires_at_ms - SESSION_LIFETIME_S as i64 * 1000),
        expires_at: to_timestamp(session.expires_at_ms),
    }
}
