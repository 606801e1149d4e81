//! One enrolment token for a rack of pooled devices.

use quayvox_api::types::{
    EnrolmentRequest, ErrorCode, IssuedCredentials, IssuedEnrolmentToken, RackTokenRequest,
};
use quayvox_control::{EnrolmentToken, Rack, Redemption};
use quayvox_protocol::transport::Identity;
use quayvox_routing::{HeadsetId, UserId, normalize_spacing};

use super::credentials::*;
use super::prelude::*;
use super::renewal::{build_record, sign_request, submit_records};
use crate::Server;

const MAX_DEVICE_COUNT: u32 = 100_000;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(create_rack_token))
}

/// Create one enrolment token for many pooled devices, each of which gives its label
#[utoipa::path(post, path = "/v1/enrolment-tokens/rack", request_body = RackTokenRequest,
    responses((status = OK, body = IssuedEnrolmentToken)))]
async fn create_rack_token(
    caller: Dispatcher,
    Json(RackTokenRequest { key, site, count, lifetime_s }): Json<RackTokenRequest>,
) -> JsonResult<IssuedEnrolmentToken> {
    if !(1..=MAX_DEVICE_COUNT).contains(&count) {
        return Err(HttpError::invalid(format!(
            "count must be in 1..={MAX_DEVICE_COUNT}, got {count}"
        )));
    }
    let state = caller.read_state().await?;
    let find_site = |name: String| {
        let site = state.snapshot.topology.find_site(&name);
        site.map(|site| site.id.0).ok_or_else(|| HttpError::not_found("site", &name))
    };
    let site = site.filter(|name| !name.is_empty()).map(find_site).transpose()?;
    let rack = Some(Rack { site, remaining_count: count, created_at_version: 0 });
    let record = EnrolmentToken { rack, ..Default::default() };
    issue_token(&caller, &state, &key, lifetime_s, record).await
}

/// `hash` is that of the token. A new device has no id until the commit, so it is certified afterwards.
pub(super) async fn enrol_device(
    server: &Server,
    state: &NodeState,
    hash: bytes::Bytes,
    request: &EnrolmentRequest,
) -> JsonResult<IssuedCredentials> {
    let headset = HeadsetId(u32::from_be_bytes(derive_from_request(server, "headset id", request)));
    let policy = server.authorities.get_policy(&state.snapshot.topology);
    let placeholder = Identity::Headset { user: UserId(0), headset };
    let issuer = policy.select_issuer(placeholder);
    // A malformed request must not use the token.
    sign_request(server, issuer, &request.certificate_request, placeholder)?;
    let label = request.label.as_deref().map(normalize_spacing);
    let label = label.as_deref();
    let find_device = |state: &NodeState| {
        let device = state.snapshot.find_user(label?).cloned();
        device.filter(|device| device.headsets.contains(&headset))
    };
    // A repeated request finds its device enrolled. A rejection stays out of the log, because devices retry.
    if find_device(state).is_none() {
        let redemption = Redemption { hash, headset: headset.0, label: label.map(Into::into) };
        state.check_rack_redemption(&redemption, server.control.get_time().as_millisecond())?;
        submit_redemption(server, request, redemption).await?;
    }
    let state = server.control.get_state();
    let device = find_device(&state).ok_or_else(|| {
        HttpError::new(
            ErrorCode::Forbidden,
            "the device was revoked or renamed during its enrolment",
        )
    })?;
    let identity = Identity::Headset { user: device.id, headset };
    let certificate = sign_request(server, issuer, &request.certificate_request, identity)?;
    submit_records(server, vec![build_record(&certificate, issuer, &policy.trusted)?], true)
        .await?;
    let headsets = vec![describe_headset(&device, headset, certificate, String::new())];
    Ok(build_response(&policy, &state.snapshot, state.snapshot.revision.version, headsets))
}
