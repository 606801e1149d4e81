//! Backup and forced recovery.

use std::sync::Arc;

use axum::Extension;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use quayvox_api::generate_key;
use quayvox_api::types::*;
use quayvox_control::{self as control, Command};
use quayvox_protocol::transport::Identity;
use tokio::task::block_in_place;

use super::access::API_TOKEN_PREFIX;
use super::compute_expiry;
use super::prelude::*;
use crate::Server;
use crate::handle::Input;
use crate::http::{Peer, authenticate_token, get_bearer_token};

const RECOVERY_TOKEN_LIFETIME_S: u64 = 3600;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_backup))
        .routes(routes!(get_recovery, force_recovery))
        .routes(routes!(issue_recovery_token))
}

/// Download a consistent backup of the replicated state
#[utoipa::path(get, path = "/v1/backup",
    responses((status = OK, content_type = "application/octet-stream")))]
async fn get_backup(caller: Admin) -> HttpResult<Vec<u8>> {
    let state = caller.read_state().await?;
    let ca_certificate =
        caller.server.authorities.get_policy(&state.snapshot.topology).trusted.to_pem();
    Ok(block_in_place(|| state.encode_backup(ca_certificate)))
}

/// The holder of the credentials of a control node that was not removed.
pub(super) struct ControlNode;

impl FromRequestParts<Arc<Server>> for ControlNode {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> HttpResult<Self> {
        let peer = parts.extensions.get::<Peer>();
        match peer.and_then(|peer| server.authorities.authenticate_peer(*peer)) {
            Some(Identity::Control(node))
                if !server.control.get_state().removed_nodes.contains(&node) =>
            {
                Ok(Self)
            }
            _ => {
                Err(HttpError::new(ErrorCode::Forbidden, "this needs a control node's credentials"))
            }
        }
    }
}

/// An admin according to this node's disk, however old, or the holder of a control node's
/// credentials, since an empty disk has no tokens.
struct Operator;

impl FromRequestParts<Arc<Server>> for Operator {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> HttpResult<Self> {
        let state = server.control.get_state();
        let caller =
            get_bearer_token(parts).and_then(|token| authenticate_token(server, &state, token));
        let is_admin =
            caller.is_ok_and(|caller| caller.permissions.role() == control::AccessRole::Admin);
        if is_admin || ControlNode::from_request_parts(parts, server).await.is_ok() {
            return Ok(Self);
        }
        let message = "recovery needs an admin token that is on this node's disk, or a control node's \
                       credentials; ctl takes --node-credentials";
        Err(HttpError::new(ErrorCode::Forbidden, message))
    }
}

/// Get what this node waits for, and the versions that reachable relays hold
#[utoipa::path(get, path = "/v1/recovery", responses((status = OK, body = RecoveryStatus)))]
async fn get_recovery(_: Operator, server: Anonymous) -> Json<RecoveryStatus> {
    let state = server.control.get_state();
    Json(RecoveryStatus { blocked: !state.accepts_requests, status: state.build_status() })
}

/// Make this node stop waiting for unreachable nodes; acknowledged changes may be lost
#[utoipa::path(post, path = "/v1/recovery", responses((status = OK, body = RecoveryStatus)))]
async fn force_recovery(operator: Operator, server: Anonymous) -> Json<RecoveryStatus> {
    tracing::warn!("an operator forced recovery");
    server.control.send_input(Input::ForceRecovery);
    get_recovery(operator, server).await
}

/// Issue an admin token for one hour to the holder of a control node's credentials
#[utoipa::path(post, path = "/v1/recovery/token",
    responses((status = OK, body = String, content_type = "application/json")))]
async fn issue_recovery_token(
    server: Anonymous,
    Extension(peer): Extension<Peer>,
) -> JsonResult<String> {
    let message =
        "a recovery token needs a present control node's credentials; ctl takes --node-credentials";
    let error = HttpError::new(ErrorCode::Forbidden, message);
    let Some(Identity::Control(node)) = server.authorities.authenticate_peer(peer) else {
        return Err(error);
    };
    server.control.read_state().await?.snapshot.topology.nodes.get(&node).ok_or(error)?;
    let (key, text) = (generate_key(), format!("{API_TOKEN_PREFIX}{}", generate_key()));
    let token = control::Token {
        hash: control::hash_token(&text),
        name: format!("recovery-{key}"),
        role: control::AccessRole::Admin.into(),
        sites: Vec::new(),
        origin: None,
        can_play_recordings: false,
        expires_at_ms: Some(compute_expiry(
            &server,
            RECOVERY_TOKEN_LIFETIME_S,
            RECOVERY_TOKEN_LIFETIME_S,
        )?),
    };
    let request = control::Request::new(key, Command::AddToken(token));
    server
        .control
        .submit_request(control::Request { actor: control::RECOVERY_ACTOR.into(), ..request })
        .await?;
    Ok(Json(text))
}
