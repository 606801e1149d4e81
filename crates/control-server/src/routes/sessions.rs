//! Sign-in, sign-out, and the revocation of sessions.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use quayvox_api::generate_key;
use quayvox_api::types::*;
use quayvox_control::{Command, SessionRevocation, SignInSession};

use super::access::{describe_account, describe_token, resolve_account_name};
use super::prelude::*;
use super::to_timestamp;
use crate::http::{Peer, SESSION_LIFETIME_MS, get_session_id, issue_session_token, record_session};

const RECORD_RETRY_INTERVAL: Duration = Duration::from_millis(200);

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
    let (state, has_majority) = read_sign_in_state(&server).await?;
    let credential_state = state.get_credential_state();
    let account = credential_state.find_account(&resolve_account_name(&state, &request.name));
    let password_hash = account.map(|account| account.password_hash.as_str());
    let check =
        server.sign_in_limiter.check_password(peer.address, &request.password, password_hash);
    let (true, Some(account)) = (check.await?, account) else {
        tracing::warn!(address = %peer.address, "sign-in failed");
        return Err(HttpError::new(ErrorCode::Unauthenticated, "the name or password is wrong"));
    };
    let expires_at_ms = server.control.get_time().as_millisecond() + SESSION_LIFETIME_MS;
    let mut session = SignInSession {
        account: account.name.clone(),
        expires_at_ms,
        address: peer.address.to_string(),
        start_revision: Some(credential_state.snapshot.revision.into()),
        ..SignInSession::default()
    };
    let token = issue_session_token(&server.authorities.get_local().secret, account, &session);
    session.id = get_session_id(&token);
    if !has_majority || !record_session(server.0.clone(), session.clone()).await {
        tracing::warn!(account = account.name, address = %peer.address, "session is not listed yet");
        tokio::spawn(async move {
            while server.control.get_time().as_millisecond() < expires_at_ms
                && !(server.control.get_state().accepts_requests
                    && record_session(server.0.clone(), session.clone()).await)
            {
                tokio::time::sleep(RECORD_RETRY_INTERVAL).await;
            }
        });
    }
    let expires_at = Some(to_timestamp(expires_at_ms));
    let principal = Principal { expires_at, ..describe_account(&state, account) };
    Ok(Json(IssuedToken { token, principal }))
}

/// Returns the newest state that is available, and whether a majority has confirmed it.
pub async fn read_sign_in_state(server: &crate::Server) -> HttpResult<(Arc<NodeState>, bool)> {
    let local_state = server.control.get_state();
    match server.control.read_state_anonymously().await {
        Err(_) if local_state.has_current_credentials() => Ok((local_state, false)),
        result => Ok((result?, true)),
    }
}

/// Sign out: revoke the caller's session on every control node
#[utoipa::path(post, path = "/v1/session/end", responses((status = OK, body = Session)))]
async fn sign_out(caller: Caller) -> JsonResult<Session> {
    let session = caller.session.clone().ok_or_else(|| {
        HttpError::invalid("the token is an API token, not a session; an admin can revoke it")
    })?;
    let session = session.into_revoked();
    caller.submit_command(&generate_key(), Command::PutSession(session.clone())).await?;
    Ok(Json(describe_session(&session)))
}

/// List sessions
#[utoipa::path(get, path = "/v1/sessions", responses((status = OK, body = Vec<Session>)))]
async fn list_sessions(caller: Admin) -> JsonResult<Vec<Session>> {
    Ok(describe_valid_sessions(&caller, &*caller.read_state().await?))
}

/// Revoke one session, or all of an account; returns the remaining sessions
///
/// Either also ends the account's sessions that started without a majority, and are not listed yet.
#[utoipa::path(post, path = "/v1/sessions/revoke", request_body = SessionRevocationRequest,
    responses((status = OK, body = Vec<Session>)))]
async fn revoke_session(
    caller: Admin,
    Json(SessionRevocationRequest { key, id, account }): Json<SessionRevocationRequest>,
) -> JsonResult<Vec<Session>> {
    let state = caller.read_state().await?;
    let account = match (&id, account) {
        (Some(id), None) => {
            let session = state.sessions.records.get(id);
            session.ok_or_else(|| HttpError::not_found("session", id))?.account.clone()
        }
        (None, Some(name)) => {
            let account = state.find_account(&resolve_account_name(&state, &name));
            account.ok_or_else(|| HttpError::not_found("account", &name))?.name.clone()
        }
        _ => return Err(HttpError::invalid("exactly one of id and account must be set")),
    };
    caller
        .submit_command(
            &key,
            Command::RevokeSessions(SessionRevocation { account, id, has_account_digest: true }),
        )
        .await?;
    Ok(describe_valid_sessions(&caller, &caller.get_state()))
}

fn describe_valid_sessions(caller: &Caller, state: &NodeState) -> Json<Vec<Session>> {
    // The id depends on the password hash, so a new password invalidates the record too.
    let is_valid = |session: &SignInSession| {
        let token = state.find_account(&session.account).map(|account| {
            issue_session_token(&caller.server.authorities.get_local().secret, account, session)
        });
        (session.is_from_provider()
            || token.is_some_and(|token| get_session_id(&token) == session.id))
            && !session.is_revoked
            && caller.server.control.get_time().as_millisecond() < session.expires_at_ms
    };
    let valid = state.sessions.records.values().filter(|session| is_valid(session));
    let mut sessions: Vec<_> = valid.map(|session| describe_session(session)).collect();
    sessions.sort_by_key(|session| session.started_at);
    Json(sessions)
}

fn describe_session(session: &SignInSession) -> Session {
    Session {
        id: session.id.clone(),
        account: session.account.clone(),
        address: session.address.clone(),
        started_at: to_timestamp(session.expires_at_ms - SESSION_LIFETIME_MS),
        expires_at: to_timestamp(session.expires_at_ms),
    }
}
