//! Links that enrol a worker's page, and their redemption through a relay.

use axum::Extension;
use data_encoding::{BASE32_NOPAD, HEXLOWER};
use quayvox_api::types::*;
use quayvox_control::{Command, EnrolmentToken, Redemption, hash_token};
use quayvox_node::pki::decode_certificate;
use quayvox_node::trust::hash_certificate_key;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{HeadsetId, Node, Role, User, UserId, UserKind};

use super::credentials::*;
use super::directory::require_user;
use super::prelude::*;
use super::renewal::{build_record, sign_request, submit_records};
use super::{compute_expiry, to_timestamp};
use crate::http::Peer;
use crate::secrets::RequestSecret;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(create_page_link)).routes(routes!(enrol_page))
}

/// The secret of an enrolment token, without the control nodes' addresses.
pub(super) struct PageToken([u8; 16]);

impl PageToken {
    pub fn derive(secret: &RequestSecret) -> Self {
        Self(secret.derive_bytes("page token"))
    }

    fn parse(text: &str) -> Option<Self> {
        let bytes = BASE32_NOPAD.decode(text.trim().to_ascii_uppercase().as_bytes()).ok()?;
        bytes.try_into().ok().map(Self)
    }

    pub fn compute_hash(&self) -> bytes::Bytes {
        hash_token(&HEXLOWER.encode(&self.0))
    }

    /// `state` must have the token. `key` is that of the request that created it.
    pub fn build_link(&self, state: &NodeState, key: &str) -> HttpResult<PageLink> {
        let token = state.enrolments.tokens.get(&self.compute_hash());
        let user = token.and_then(|token| state.snapshot.users.get(&UserId(token.user?)));
        let (token, user) = token.zip(user).ok_or_else(|| HttpError::reused_key(key))?;
        let relay = choose_relay(state, user)?;
        let origin = match &relay.host {
            Some(host) => format!("{host}:{}", relay.address.port()),
            None => relay.address.to_string(),
        };
        let url = format!("https://{origin}/#enrol={}", BASE32_NOPAD.encode(&self.0));
        let code = qrcode::QrCode::new(&url).map_err(HttpError::invalid)?;
        let text = code.render().quiet_zone(false).dark_color('1').light_color('0').build();
        Ok(PageLink {
            name: user.name.to_string(),
            url,
            expires_at: to_timestamp(token.expires_at_ms),
            qr_code: text.lines().map(Into::into).collect(),
        })
    }
}

/// Prefers a relay that works, then one of the user's site, and then one with a DNS name, which a
/// public certificate needs.
fn choose_relay<'a>(state: &'a NodeState, user: &User) -> HttpResult<&'a Node> {
    let compute_rank = |relay: &&Node| {
        let is_unavailable = relay.draining || state.soft.get_relay_report(relay.id).is_none();
        (is_unavailable, user.site.is_some_and(|site| site != relay.site), relay.host.is_none())
    };
    let relay = state.snapshot.topology.iter_nodes(Role::Relay).min_by_key(compute_rank);
    relay.ok_or_else(|| HttpError::invalid("the cluster has no relay to serve the page"))
}

/// Create a one-time link, with which a browser enrols as a user's headset or as a pooled device
#[utoipa::path(post, path = "/v1/enrolment-tokens/page", request_body = PageLinkRequest,
    responses((status = OK, body = PageLink)))]
async fn create_page_link(
    caller: Dispatcher,
    Json(PageLinkRequest { key, user, lifetime_s }): Json<PageLinkRequest>,
) -> JsonResult<PageLink> {
    let state = caller.read_state().await?;
    let user = require_user(&state.snapshot, &user)?;
    caller.authorize_user(&state.snapshot, &user.name)?;
    if user.get_capabilities().is_confined
        && !user.headsets.is_empty()
        && !state.has_key(&caller.actor, &key)
    {
        return Err(HttpError::invalid(format!(
            "{:?} works on one device, and has one; revoke that first",
            user.name
        )));
    }
    let lifetime_s = lifetime_s.unwrap_or(DEFAULT_TOKEN_LIFETIME_S);
    let expires_at_ms = compute_expiry(&caller.server, lifetime_s, MAX_TOKEN_LIFETIME_S)?;
    let build_command = |secret: RequestSecret| {
        let token = PageToken::derive(&secret);
        let record = EnrolmentToken {
            hash: token.compute_hash(),
            user: Some(user.id.0),
            expires_at_ms: expires_at_ms.min(user.expires_at_ms.unwrap_or(i64::MAX)),
            is_for_page: true,
            ..Default::default()
        };
        Ok((Command::AddEnrolmentToken(record), token))
    };
    let (_, token) = caller.submit_derived_command(&key, build_command).await?;
    token.build_link(&caller.get_state(), &key).map(Json)
}

/// Redeem a page's link; needs the TLS client certificate of the relay that serves the page
///
/// A request with the same token and public key gets the same headset again.
#[utoipa::path(post, path = "/v1/enrol/page", security(()), request_body = EnrolmentRequest,
    responses((status = OK, body = PageGrant)))]
async fn enrol_page(
    server: Anonymous,
    Extension(peer): Extension<Peer>,
    Json(request): Json<EnrolmentRequest>,
) -> JsonResult<PageGrant> {
    let forbid = |message| HttpError::new(ErrorCode::Forbidden, message);
    let Some(sender @ Identity::Relay(relay)) = server.authorities.authenticate_peer(peer) else {
        return Err(forbid("this needs a relay's credentials"));
    };
    let reject_link = || forbid("the link is unknown, has expired or was ended; ask for a new one");
    let hash = PageToken::parse(&request.token).ok_or_else(reject_link)?.compute_hash();
    let state = server.control.read_state_anonymously().await?;
    require_member(&state.snapshot, sender)?;
    let time_ms = server.control.get_time().as_millisecond();
    let token = state.enrolments.tokens.get(&hash).filter(|token| token.is_for_page);
    let user = token.and_then(|token| state.snapshot.users.get(&UserId(token.user?)));
    let user = user.filter(|user| !user.has_expired(time_ms)).ok_or_else(reject_link)?;

    let policy = server.authorities.get_policy(&state.snapshot.topology);
    let build_identity = |headset| Identity::Headset { user: user.id, headset };
    let issuer = policy.select_issuer(build_identity(HeadsetId(0)));
    let certify = |headset| {
        sign_request(&server, issuer, &request.certificate_request, build_identity(headset))
    };
    // A reloaded page signs a different request with the same key.
    let key_hash = hash_certificate_key(&decode_certificate(&certify(HeadsetId(0))?)?)?;
    let attempt = EnrolmentRequest {
        token: HEXLOWER.encode(&hash),
        certificate_request: HEXLOWER.encode(&key_hash),
        label: None,
    };
    let random_id = u32::from_be_bytes(derive_from_request(&server, "headset id", &attempt));
    let headset = choose_headset_id(random_id, &user.headsets);
    let identity = build_identity(headset);
    let is_enrolled = user.headsets.contains(&headset);
    // Anyone on a guest network can send this, so rejections and repetitions stay out of the log.
    if !is_enrolled {
        state.enrolments.check_redemption(&hash, time_ms, &state.principals, &state.snapshot)?;
        require_idle_units(&state, [user.id])?;
    }
    let certificate = certify(headset)?;
    match state.certificates.find_record(identity).filter(|_| is_enrolled) {
        Some(record) if record.key_hashes.iter().any(|hash| **hash == key_hash) => {}
        // Another key with the same id.
        Some(_) => return Err(reject_link()),
        None => {
            let redemption = Redemption { hash, headset: headset.0, ..Default::default() };
            submit_redemption(&server, &attempt, redemption).await?;
            let record = build_record(&certificate, issuer, &policy.trusted)?;
            submit_records(&server, vec![record], true).await?;
        }
    }
    let snapshot = &server.control.get_state().snapshot;
    require_member(snapshot, identity)?;

    // The phone has just reached this relay.
    let site = state.snapshot.topology.nodes[&relay].site;
    let mut topology = snapshot.topology.build_headset_slice(&[site]);
    topology.nodes.retain(|_, node| node.role == Role::Relay);
    Ok(Json(PageGrant {
        credentials: BrowserCredentials {
            user: user.id,
            user_name: user.name.to_string(),
            headset,
            site,
            certificate,
            ca_certificate: policy.trusted.to_pem(),
            topology,
        },
        profile: snapshot.get_headset_profile(user.id, headset),
        is_pooled: user.kind == UserKind::Device,
        expires_at: user.expires_at_ms.map(to_timestamp),
    }))
}
