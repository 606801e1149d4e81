//! Sign-in through the OpenID provider. It needs no majority, and any node can finish it.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use axum::Extension;
use data_encoding::BASE64URL_NOPAD;
use jiff::Timestamp;
use openidconnect::RedirectUrl;
use quayvox_api::types::*;
use quayvox_control::SignInSession;

use super::access::describe_account;
use super::prelude::*;
use super::sessions::read_sign_in_state;
use super::to_timestamp;
use crate::http::{Peer, SESSION_LIFETIME_MS, wait_for_provider_session};
use crate::openid::{
    AuthorizationFlow, Provider, ProviderError, create_session, supervise_session,
};

/// The time for the provider's pages, including a second factor.
const FLOW_LIFETIME: Duration = Duration::from_secs(15 * 60);
const FLOW_PURPOSE: &str = "OpenID flow";
const MAX_PARAMETER_LENGTH: usize = 8192;

/// The expiry of each flow that this node has started to finish, by its `state`. A provider revokes
/// the session of a code that is redeemed twice, so a replay must not reach it.
#[derive(Default)]
pub struct UsedFlows(Mutex<BTreeMap<String, Timestamp>>);

impl UsedFlows {
    /// Returns whether `flow` was unused.
    fn mark_used(&self, flow: &AuthorizationFlow, now: Timestamp) -> bool {
        let mut flows = self.0.lock().expect("no panic while locked");
        flows.retain(|_, expires_at| now < *expires_at);
        flows.insert(flow.state.clone(), flow.expires_at).is_none()
    }
}

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_provider))
        .routes(routes!(start_authorization))
        .routes(routes!(finish_authorization))
}

/// Get the name of the OpenID provider
#[utoipa::path(get, path = "/v1/openid", security(()),
    responses((status = OK, body = OpenIdProvider)))]
async fn get_provider(server: Anonymous) -> Json<OpenIdProvider> {
    Json(OpenIdProvider {
        name: server.openid.as_ref().map(|provider| provider.config.name.clone()),
    })
}

/// Start a sign-in through the OpenID provider
#[utoipa::path(post, path = "/v1/openid/authorization", security(()),
    request_body = OpenIdAuthorizationRequest, responses((status = OK, body = OpenIdAuthorization)))]
async fn start_authorization(
    server: Anonymous,
    Json(request): Json<OpenIdAuthorizationRequest>,
) -> JsonResult<OpenIdAuthorization> {
    let provider = require_provider(&server)?;
    check_length("redirect_uri", &request.redirect_uri)?;
    let redirect_uri = RedirectUrl::new(request.redirect_uri)
        .map_err(|error| HttpError::invalid(format!("redirect_uri must be a URL: {error}")))?;
    let expires_at = server.control.get_time() + FLOW_LIFETIME;
    let (url, flow) = provider.start_flow(redirect_uri, expires_at).await.map_err(convert_error)?;
    let flow = serde_json::to_vec(&flow).expect("a flow is JSON");
    let flow = server.authorities.get_local().secret.encrypt(FLOW_PURPOSE, flow);
    Ok(Json(OpenIdAuthorization { url, flow: BASE64URL_NOPAD.encode(&flow) }))
}

/// Finish a sign-in through the OpenID provider; it needs no majority
#[utoipa::path(post, path = "/v1/openid/session", security(()),
    request_body = OpenIdSessionRequest, responses((status = OK, body = IssuedToken)))]
async fn finish_authorization(
    server: Anonymous,
    Extension(peer): Extension<Peer>,
    Json(request): Json<OpenIdSessionRequest>,
) -> JsonResult<IssuedToken> {
    server.sign_in_limiter.record_attempt(peer.address, 0)?;
    let result = sign_in(&server, &peer, request).await;
    if let Err(error) = &result {
        tracing::warn!(address = %peer.address, cause = error.0.message, "OpenID sign-in failed");
        // An outage of the provider must not lock the address out of local accounts.
        let failure_count = u32::from(error.0.code == ErrorCode::Unauthenticated);
        server.sign_in_limiter.record_attempt(peer.address, failure_count)?;
    }
    result.map(Json)
}

async fn sign_in(
    server: &Anonymous,
    peer: &Peer,
    request: OpenIdSessionRequest,
) -> HttpResult<IssuedToken> {
    let provider = require_provider(server)?;
    check_length("code", &request.code)?;
    check_length("flow", &request.flow)?;
    let (state, _) = read_sign_in_state(server).await?;
    if !state.status.is_upgrade_complete {
        let message =
            "this sign-in needs every control node and relay upgraded; use a local account";
        return Err(HttpError::new(ErrorCode::Refused, message));
    }
    let (authority, now) = (server.authorities.get_local(), server.control.get_time());
    let decode_flow = || -> Option<AuthorizationFlow> {
        let ciphertext = BASE64URL_NOPAD.decode(request.flow.as_bytes()).ok()?;
        serde_json::from_slice(&authority.secret.decrypt(FLOW_PURPOSE, &ciphertext)?).ok()
    };
    let reject =
        |cause| HttpError::new(ErrorCode::Unauthenticated, format!("{cause}; sign in again"));
    let flow = decode_flow().filter(|flow| flow.state == request.state);
    let flow = flow.ok_or_else(|| reject("this browser tab did not start that sign-in"))?;
    if now >= flow.expires_at {
        return Err(reject("the sign-in took too long"));
    }
    if !server.used_flows.mark_used(&flow, now) {
        return Err(reject("that sign-in was already used"));
    }
    let mut person = provider.finish_flow(flow, request.code, now).await.map_err(convert_error)?;
    // This proves that the session can be checked, and shows whether refresh tokens rotate.
    provider.refresh_grant(&mut person.grant).await.map_err(convert_error)?;
    let credential_state = state.get_credential_state();
    let session = SignInSession {
        expires_at_ms: now.as_millisecond() + SESSION_LIFETIME_MS,
        address: peer.address.to_string(),
        start_revision: Some(credential_state.snapshot.revision.into()),
        ..SignInSession::default()
    };
    let (token, record) =
        create_session(provider, &authority.secret, credential_state, person, session)?;
    supervise_session(server, &record);
    wait_for_provider_session(server, &record.session.id).await;
    let state = server.control.get_state();
    let account = state.principals.merge_provider_account(&record.account);
    let expires_at = Some(to_timestamp(record.session.expires_at_ms));
    Ok(IssuedToken {
        token,
        principal: Principal { expires_at, ..describe_account(&state, &account) },
    })
}

fn require_provider(server: &crate::Server) -> HttpResult<&Provider> {
    let message = "this control node's configuration has no [control.openid]";
    server.openid.as_ref().ok_or_else(|| HttpError::new(ErrorCode::NotFound, message))
}

fn check_length(name: &str, value: &str) -> HttpResult<()> {
    if value.len() > MAX_PARAMETER_LENGTH {
        let message =
            format!("{name} has at most {MAX_PARAMETER_LENGTH} bytes, got {}", value.len());
        return Err(HttpError::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}

fn convert_error(error: ProviderError) -> HttpError {
    match error {
        ProviderError::Denied(cause) => HttpError::new(
            ErrorCode::Unauthenticated,
            format!("the identity provider refused the sign-in: {cause}"),
        ),
        ProviderError::Failed(cause) => HttpError::new(
            ErrorCode::Refused,
            format!("the identity provider is unavailable, so use a local account: {cause}"),
        ),
    }
}
