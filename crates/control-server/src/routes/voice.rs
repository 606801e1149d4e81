//! Browser voice: the certificate of a session's headset, and those of the relays' gateways.

use data_encoding::BASE64;
use quayvox_api::generate_key;
use quayvox_api::types::*;
use quayvox_control::{Command, StartVoice};
use quayvox_node::pki::Subject;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{HeadsetId, Node, Role, SiteId, UserId};

use super::prelude::*;
use super::to_timestamp;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(start_voice)).routes(routes!(list_voice_relays))
}

/// Give the caller's session a headset, and certify a key for it
///
/// The headset is revoked when the session ends. Only a session's first call needs a majority.
#[utoipa::path(post, path = "/v1/voice", request_body = VoiceRequest,
    responses((status = OK, body = VoiceGrant)))]
async fn start_voice(
    caller: Dispatcher,
    Json(request): Json<VoiceRequest>,
) -> JsonResult<VoiceGrant> {
    let session = caller.session.as_ref().ok_or_else(|| {
        let message = "voice needs a session, got an API token; sign in with an account";
        HttpError::new(ErrorCode::Forbidden, message)
    })?;
    let authorities = &caller.server.authorities;
    let policy = authorities.get_policy(&caller.get_state().snapshot.topology);
    let sign_request = |user, headset| {
        let identity = Identity::Headset { user, headset };
        let subject = Subject { identity, expires_at: to_timestamp(session.expires_at_ms).into() };
        let signer = authorities.load_signer(policy.select_issuer(identity))?;
        let certificate = signer.sign_request(&request.certificate_request, &subject);
        certificate.map_err(|error| HttpError::invalid(format!("certificate_request: {error}")))
    };
    if caller.get_state().find_voice(&session.id).is_none() {
        let headset = rand::random();
        // A malformed request must change nothing.
        sign_request(UserId(0), HeadsetId(headset))?;
        let command = StartVoice { headset, expires_at_ms: session.expires_at_ms };
        caller.submit_command(&generate_key(), Command::StartVoice(command)).await?;
    }
    let state = caller.get_state();
    let record = state.find_voice(&session.id).ok_or_else(|| {
        HttpError::new(ErrorCode::Forbidden, "the session's headset has just been revoked")
    })?;
    let (user, headset) = (UserId(record.user), HeadsetId(record.headset));
    Ok(Json(VoiceGrant {
        credentials: BrowserCredentials {
            user,
            user_name: state.snapshot.users[&user].name.to_string(),
            headset,
            site: choose_site(&caller, &state)?,
            certificate: sign_request(user, headset)?,
            ca_certificate: policy.trusted.to_pem(),
            topology: state.snapshot.topology.omit_recorders_and_bridges(),
        },
        relays: describe_relays(&state),
    }))
}

/// List the relays, with the hashes of their WebTransport certificates; it needs no majority
#[utoipa::path(get, path = "/v1/voice/relays", responses((status = OK, body = Vec<VoiceRelay>)))]
async fn list_voice_relays(caller: Dispatcher) -> Json<Vec<VoiceRelay>> {
    Json(describe_relays(&caller.get_state()))
}

/// The headset moves to a nearer site by itself.
fn choose_site(caller: &Caller, state: &NodeState) -> HttpResult<SiteId> {
    let compute_rank = |relay: &&Node| {
        (!caller.may_change_site(relay.site), state.soft.get_relay_report(relay.id).is_none())
    };
    let relay = state.snapshot.topology.iter_nodes(Role::Relay).min_by_key(compute_rank);
    relay.map(|relay| relay.site).ok_or_else(|| HttpError::invalid("the cluster has no relay"))
}

fn describe_relays(state: &NodeState) -> Vec<VoiceRelay> {
    let describe_relay = |relay: &Node| {
        let health = state.soft.relay_health.get(&relay.id);
        let hashes = health.iter().flat_map(|health| &health.gateway_certificate_hashes);
        VoiceRelay {
            address: relay.address.to_string(),
            is_reachable: state.soft.get_relay_report(relay.id).is_some(),
            certificate_hashes: hashes.map(|hash| BASE64.encode(hash)).collect(),
        }
    };
    state.snapshot.topology.iter_nodes(Role::Relay).map(describe_relay).collect()
}
