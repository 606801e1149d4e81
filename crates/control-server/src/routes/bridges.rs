//! The endpoints that a bridge calls with its own certificate. None needs a majority.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Request};
use axum::http::request::Parts;
use quayvox_api::types::*;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{HeadsetId, NodeId};

use super::credentials::require_member;
use super::prelude::*;
use super::renewal::sign_request;
use crate::Server;
use crate::bridges::{build_directory, compute_directory_digest};
use crate::http::{Body, Peer};

const MAX_CERTIFICATE_COUNT: usize = 256;
/// A report has about 200 bytes for each call.
const MAX_REPORT_SIZE: usize = 4 << 20;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(report_bridge)).routes(routes!(certify_slots))
}

/// The holder of the credentials of a bridge that was not removed.
struct Bridge(NodeId);

impl FromRequestParts<Arc<Server>> for Bridge {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> HttpResult<Self> {
        let peer = parts.extensions.get::<Peer>();
        let identity = peer.and_then(|peer| server.authorities.authenticate_peer(*peer));
        let Some(identity @ Identity::Bridge(node)) = identity else {
            return Err(HttpError::new(ErrorCode::Forbidden, "this needs a bridge's credentials"));
        };
        require_member(&server.control.get_state().snapshot, identity).map(|()| Self(node))
    }
}

/// Report a bridge's calls, and get its lines and this node's votes; needs its TLS client certificate
#[utoipa::path(post, path = "/v1/bridge/report", security(()), request_body = Object,
    responses((status = OK, body = Object)))]
async fn report_bridge(
    server: Anonymous,
    Bridge(bridge): Bridge,
    request: Request,
) -> JsonResult<BridgeUpdate> {
    let Body(body) = Body::read_with_limit(request, MAX_REPORT_SIZE).await?;
    let report: BridgeReport = serde_json::from_slice(&body).map_err(HttpError::invalid)?;
    let state = server.control.get_state();
    let is_outdated = report.directory_digest != compute_directory_digest(&state.snapshot);
    Ok(Json(BridgeUpdate {
        votes: state.bridges.record_report(bridge, report),
        is_ready: state.accepts_requests,
        revision: state.snapshot.revision,
        directory: is_outdated.then(|| build_directory(&state.snapshot)),
    }))
}

/// Certify a bridge's key for the slots of lines; needs its TLS client certificate
#[utoipa::path(post, path = "/v1/bridge/certificates", security(()), request_body = Object,
    responses((status = OK, body = Object)))]
async fn certify_slots(
    server: Anonymous,
    Bridge(bridge): Bridge,
    Json(request): Json<SlotCertificateRequest>,
) -> JsonResult<SlotCertificates> {
    let state = server.control.get_state();
    let headset = HeadsetId(bridge.0);
    let count = request.users.len();
    if count > MAX_CERTIFICATE_COUNT {
        let message =
            format!("users must have at most {MAX_CERTIFICATE_COUNT} entries, got {count}");
        return Err(HttpError::invalid(message));
    }
    let policy = server.authorities.get_policy(&state.snapshot.topology);
    let is_slot = |id: &_| state.snapshot.users.get(id).is_some_and(|user| user.line.is_some());
    let certificates = request.users.iter().copied().filter(is_slot).map(|user| {
        let identity = Identity::Headset { user, headset };
        let issuer = policy.select_issuer(identity);
        Ok((user, sign_request(&server, issuer, &request.certificate_request, identity)?))
    });
    let certificates = tokio::task::block_in_place(|| certificates.collect::<HttpResult<_>>())?;
    Ok(Json(SlotCertificates { ca_certificate: policy.trusted.to_pem(), certificates }))
}
