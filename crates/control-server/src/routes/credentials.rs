//! Issue of certificates, and enrolment.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use data_encoding::HEXLOWER;
use quayvox_api::types::*;
use quayvox_api::{EnrolmentToken, compute_ca_fingerprint};
use quayvox_control::{self as control, Command, DeviceId, Redemption, Request, hash_token};
use quayvox_protocol::transport::Identity;
use quayvox_routing::operation::AddHeadset;
use quayvox_routing::{
    Change, EntityKind, HeadsetId, NameResolver, NodeId, Role, Snapshot, User, UserId, Version,
    summarize_operations,
};
use tokio::task::block_in_place;

use super::directory::require_user;
use super::prelude::*;
use super::renewal::{build_record, build_subject, sign_request, submit_records};
use super::{compute_expiry, to_timestamp};
use crate::Server;
use crate::analysis::safety::SafetyRisks;
use crate::authorities::TrustPolicy;
use crate::secrets::RequestSecret;
use crate::state::NodeState;

pub(super) const DEFAULT_TOKEN_LIFETIME_S: u64 = 24 * 3600;
pub(super) const MAX_TOKEN_LIFETIME_S: u64 = 30 * DEFAULT_TOKEN_LIFETIME_S;

const MIN_KEYS_PER_THREAD: usize = 250;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_ca_certificate))
        .routes(routes!(get_console_ca))
        .routes(routes!(issue_credentials))
        .routes(routes!(create_enrolment_token))
        .routes(routes!(enrol_headset))
        .routes(routes!(enrol_node))
}

/// Get the cluster CA's certificate
#[utoipa::path(get, path = "/ca.pem", security(()), responses((status = OK, body = String)))]
async fn get_ca_certificate(server: Anonymous) -> String {
    server.authorities.get_local().issuer.get_certificate().into()
}

/// Get a root certificate for browsers, which vouches only for the control nodes' hosts
#[utoipa::path(get, path = "/v1/console-ca", params(ConsoleCaQuery), responses((status = OK, body = String)))]
async fn get_console_ca(caller: Admin, Query(query): Query<ConsoleCaQuery>) -> HttpResult<String> {
    let state = caller.read_state().await?;
    let addresses = state.snapshot.topology.nodes.values().filter_map(|node| node.api_address);
    let mut hosts = BTreeSet::from_iter(addresses.map(|address| address.ip().to_string()));
    hosts.extend(caller.server.api_hosts.iter().cloned());
    for host in query.hosts.split(',').map(str::trim).filter(|host| !host.is_empty()) {
        rustls::pki_types::ServerName::try_from(host).map_err(|_| {
            HttpError::invalid(format!("hosts must be DNS names or IP addresses, got {host:?}"))
        })?;
        hosts.insert(host.into());
    }
    caller
        .server
        .authorities
        .get_local()
        .issuer
        .issue_constrained_root(&Vec::from_iter(hosts))
        .map_err(HttpError::invalid)
}

/// Enrol headsets, and generate their private keys
#[utoipa::path(post, path = "/v1/credentials", request_body = CredentialsRequest,
    responses((status = OK, body = IssuedCredentials)))]
async fn issue_credentials(
    caller: Dispatcher,
    Json(CredentialsRequest { key, users }): Json<CredentialsRequest>,
) -> JsonResult<IssuedCredentials> {
    if !(1..=MAX_CREDENTIALS_COUNT).contains(&users.len()) {
        let message =
            format!("users must have 1 to {MAX_CREDENTIALS_COUNT} entries, got {}", users.len());
        return Err(HttpError::invalid(message));
    }
    let state = caller.read_state().await?;
    let is_retry = state.has_key(&caller.actor, &key);
    let build_command = |secret: RequestSecret| {
        let resolver = NameResolver::new(&state.snapshot);
        let first_id = u32::from_be_bytes(secret.derive_bytes("headset id"));
        let (mut operations, mut enrolled_ids) = (Vec::new(), HashMap::new());
        for (index, name) in (0..).zip(&users) {
            let name = resolver.resolve_reference(EntityKind::User, name).into_owned();
            let user = state.snapshot.find_user(&name).cloned().unwrap_or_default();
            if !user.get_capabilities().is_enrollable {
                return Err(control::reject_enrolment(&user).into());
            }
            let enrolled = enrolled_ids.entry(user.id).or_insert_with(|| user.headsets.clone());
            let headset = choose_headset_id(first_id.wrapping_add(index << 8), enrolled);
            enrolled.push(headset);
            operations.push(AddHeadset { user: name, headset: headset.0 });
        }
        let change = Change::from_iter(operations.clone());
        if !is_retry {
            require_idle_units(&state, enrolled_ids.into_keys())?;
        }
        Ok(((&change).into(), (operations, change)))
    };
    let (revision, (operations, change)) =
        caller.submit_derived_command(&key, build_command).await?;
    caller.authorize_sites(&state.snapshot, &change.operations)?;
    let (server, state) = (&caller.server, caller.get_state());
    let policy = server.authorities.get_policy(&state.snapshot.topology);
    let issuer = policy.select_issuer(Identity::Headset { user: UserId(0), headset: HeadsetId(0) });
    let signer = server.authorities.load_signer(issuer)?;
    let issue_headset = |operation: &AddHeadset| {
        let user = require_user(&state.snapshot, &operation.user)
            .map_err(|_| reject_outdated_retry(&key, &operation.user))?;
        let headset = HeadsetId(operation.headset);
        let identity = Identity::Headset { user: user.id, headset };
        require_member(&state.snapshot, identity)?;
        let subject = build_subject(server, identity);
        let tls = signer.issue_credentials(&subject)?;
        let record = build_record(&tls.certificate, issuer, &policy.trusted)?;
        Ok((describe_headset(user, headset, tls.certificate, tls.private_key), record))
    };
    let issue_chunk = |chunk: &[AddHeadset]| Vec::from_iter(chunk.iter().map(issue_headset));
    let chunks = block_in_place(|| {
        quayvox_routing::map_chunks(&operations, MIN_KEYS_PER_THREAD, issue_chunk)
    });
    let (headsets, records) = chunks.into_iter().flatten().collect::<HttpResult<_>>()?;
    submit_records(server, records, true).await?;
    if is_retry {
        let operations = summarize_operations(&change.operations);
        let summary =
            format!("issue the credentials of version {} again: {operations}", revision.version);
        caller
            .submit_command(&quayvox_api::generate_key(), Command::LogAdministration(summary))
            .await?;
    }
    Ok(build_response(&policy, &state.snapshot, revision.version, headsets))
}

/// For a key with a successful result, if no entity has `name`. The key may be another command's.
fn reject_outdated_retry(key: &str, name: &str) -> HttpError {
    let message = format!(
        "key {key:?} was used before, and {name:?} does not exist; if that request was for it, it has since been renamed or removed; use a new key"
    );
    HttpError(ApiError { code: ErrorCode::Conflict, message, committed: true })
}

/// Enrolling a pooled device revokes its present unit. Fails if that would need a confirmation.
pub(super) fn require_idle_units(
    state: &NodeState,
    ids: impl IntoIterator<Item = UserId>,
) -> HttpResult<()> {
    let users = ids.into_iter().filter_map(|id| state.snapshot.users.get(&id));
    let held_devices = users.filter(|user| user.holder.is_some());
    let operations = Vec::from_iter(
        held_devices.flat_map(|device| control::build_revocations(device, &device.headsets)),
    );
    SafetyRisks::from_operations(state, &operations).describe_risks().map_or(Ok(()), |risks| {
        let message = format!("the enrolment replaces a unit that is in use: {risks}; run `ctl device revoke --confirm` first");
        Err(HttpError::new(ErrorCode::Conflict, message))
    })
}

/// Create a one-time enrolment token for a user's headset or for a node
#[utoipa::path(post, path = "/v1/enrolment-tokens", request_body = EnrolmentTokenRequest,
    responses((status = OK, body = IssuedEnrolmentToken)))]
async fn create_enrolment_token(
    caller: Dispatcher,
    Json(request): Json<EnrolmentTokenRequest>,
) -> JsonResult<IssuedEnrolmentToken> {
    let state = caller.read_state().await?;
    let topology = &state.snapshot.topology;
    let has_applied = state.get_key_result(&caller.actor, &request.key).is_some_and(Result::is_ok);
    let explain_absence = |name, error| match has_applied {
        true => reject_outdated_retry(&request.key, name),
        false => error,
    };
    let (user, node) = match (&request.user, &request.node) {
        (Some(name), None) => {
            let user = require_user(&state.snapshot, name)
                .map_err(|error| explain_absence(name, error))?;
            caller.authorize_user(&state.snapshot, &user.name)?;
            (Some(user.id.0), None)
        }
        (None, Some(name)) => {
            caller.require_role(control::AccessRole::Admin)?;
            let node = topology
                .find_node(name)
                .ok_or_else(|| explain_absence(name, HttpError::not_found("node", name)))?;
            (None, Some(node.id.0))
        }
        _ => return Err(HttpError::invalid("exactly one of user and node must be set")),
    };
    let record = control::EnrolmentToken { user, node, ..Default::default() };
    issue_token(&caller, &state, &request.key, request.lifetime_s, record).await
}

/// Completes `record`, which has only its subject.
pub(super) async fn issue_token(
    caller: &Caller,
    state: &NodeState,
    key: &str,
    lifetime_s: Option<u64>,
    record: control::EnrolmentToken,
) -> JsonResult<IssuedEnrolmentToken> {
    let (topology, user, node) = (&state.snapshot.topology, record.user, record.node);
    let lifetime_s = lifetime_s.unwrap_or(DEFAULT_TOKEN_LIFETIME_S);
    let expires_at_ms = compute_expiry(&caller.server, lifetime_s, MAX_TOKEN_LIFETIME_S)?;
    let build_command = |secret: RequestSecret| {
        let token = EnrolmentToken {
            secret: secret.derive_bytes(&format!("enrolment token {user:?} {node:?}")),
            ca_fingerprint: compute_ca_fingerprint(
                caller.server.authorities.get_local().issuer.get_certificate(),
            ),
            addresses: topology
                .iter_nodes(Role::Control)
                .filter_map(|node| node.api_address)
                .collect(),
        };
        let hash = hash_secret(&token);
        let record = control::EnrolmentToken { hash, expires_at_ms, ..record.clone() };
        Ok((Command::AddEnrolmentToken(record), token))
    };
    let (_, token) = caller.submit_derived_command(key, build_command).await?;
    let stored = caller.get_state().enrolments.tokens.get(&hash_secret(&token)).cloned();
    let stored = stored.ok_or_else(|| HttpError::reused_key(key))?;
    Ok(Json(IssuedEnrolmentToken {
        token: token.to_string(),
        expires_at: to_timestamp(stored.expires_at_ms),
    }))
}

/// Redeem a user's or a rack's enrolment token
#[utoipa::path(post, path = "/v1/enrol/headset", security(()), request_body = EnrolmentRequest,
    responses((status = OK, body = IssuedCredentials)))]
async fn enrol_headset(
    server: Anonymous,
    Json(request): Json<EnrolmentRequest>,
) -> JsonResult<IssuedCredentials> {
    let (state, hash) = read_token_state(&server, &request).await?;
    if state.enrolments.tokens.get(&hash).is_some_and(|token| token.rack.is_some()) {
        return super::rack_tokens::enrol_device(&server, &state, hash, &request).await;
    }
    let random_id = u32::from_be_bytes(derive_from_request(&server, "headset id", &request));
    let find_subject = |snapshot: &Snapshot, token: &control::EnrolmentToken| {
        // Only a page is told its profile.
        let user = snapshot.users.get(&UserId(token.user.filter(|_| !token.is_for_page)?))?.clone();
        let headset = choose_headset_id(random_id, &user.headsets);
        Some((Identity::Headset { user: user.id, headset }, (user, headset)))
    };
    let ((user, headset), certificate, policy) =
        redeem_token(&server, (state, hash), &request, "user", find_subject).await?;
    let snapshot = &server.control.get_state().snapshot;
    let headsets = vec![describe_headset(&user, headset, certificate, String::new())];
    Ok(build_response(&policy, snapshot, snapshot.revision.version, headsets))
}

/// Redeem a node's enrolment token
#[utoipa::path(post, path = "/v1/enrol/node", security(()), request_body = EnrolmentRequest,
    responses((status = OK, body = EnrolledNode)))]
async fn enrol_node(
    server: Anonymous,
    Json(request): Json<EnrolmentRequest>,
) -> JsonResult<EnrolledNode> {
    let find_subject = |snapshot: &Snapshot, token: &control::EnrolmentToken| {
        let node = snapshot.topology.nodes.get(&NodeId(token.node?))?.clone();
        Some((Identity::from(&node), node))
    };
    let token_state = read_token_state(&server, &request).await?;
    let (node, certificate, policy) =
        redeem_token(&server, token_state, &request, "node", find_subject).await?;
    let ca_private_key = (node.role == Role::Control)
        .then(|| server.authorities.export_private_keys(&policy.trusted));
    Ok(Json(EnrolledNode {
        node: node.id,
        certificate,
        ca_certificate: policy.trusted.to_pem(),
        ca_private_key: ca_private_key.transpose()?,
        topology: (*server.control.get_state().snapshot.topology).clone(),
    }))
}

/// Returns the current state, and the hash of the token of `request`.
async fn read_token_state(
    server: &Server,
    request: &EnrolmentRequest,
) -> HttpResult<(Arc<NodeState>, bytes::Bytes)> {
    let hash = hash_secret(&request.token.parse().map_err(HttpError::invalid)?);
    Ok((server.control.read_state_anonymously().await?, hash))
}

/// Returns the subject that `find_subject` picks, its certificate, and the CAs that it must trust.
async fn redeem_token<T>(
    server: &Server,
    (state, hash): (Arc<NodeState>, bytes::Bytes),
    request: &EnrolmentRequest,
    subject_kind: &str,
    find_subject: impl FnOnce(&Snapshot, &control::EnrolmentToken) -> Option<(Identity, T)>,
) -> HttpResult<(T, String, TrustPolicy)> {
    let token = state.enrolments.tokens.get(&hash);
    let (identity, subject) =
        token.and_then(|token| find_subject(&state.snapshot, token)).ok_or_else(|| {
            let message =
                format!("the enrolment token was revoked, or belongs to no {subject_kind}; ask for a new one");
            HttpError::new(ErrorCode::Forbidden, message)
        })?;
    let unused_token = token.filter(|token| !token.is_redeemed);
    require_idle_units(&state, unused_token.and_then(|token| token.user).map(UserId))?;
    let policy = server.authorities.get_policy(&state.snapshot.topology);
    let issuer = policy.select_issuer(identity);
    // Signed first, so that a malformed request does not use up the token.
    let certificate = sign_request(server, issuer, &request.certificate_request, identity)?;
    let headset = if let Identity::Headset { headset, .. } = identity { headset.0 } else { 0 };
    submit_redemption(server, request, Redemption { hash, headset, ..Default::default() }).await?;
    require_member(&server.control.get_state().snapshot, identity)?;
    let mut record = build_record(&certificate, issuer, &policy.trusted)?;
    let is_first = identity.get_node().is_some_and(|node| state.unenrolled_nodes.contains(&node));
    record.enrolled_at_ms = is_first.then(|| server.control.get_time().as_millisecond());
    submit_records(server, vec![record], true).await?;
    Ok((subject, certificate, policy))
}

pub(super) async fn submit_redemption(
    server: &Server,
    request: &EnrolmentRequest,
    redemption: Redemption,
) -> HttpResult<()> {
    let key = HEXLOWER.encode(&derive_from_request::<16>(server, "enrolment key", request));
    let redemption = Request::new(key, Command::RedeemEnrolmentToken(redemption));
    server.control.submit_request(Request { actor: "enrolment".into(), ..redemption }).await?;
    Ok(())
}

pub(super) fn derive_from_request<const N: usize>(
    server: &Server,
    purpose: &str,
    request: &EnrolmentRequest,
) -> [u8; N] {
    server
        .authorities
        .get_local()
        .secret
        .derive_bytes(purpose, &[request.token.as_bytes(), request.certificate_request.as_bytes()])
}

/// Varies the low 8 bits of `random_id`, by which listeners tell one user's headsets apart. A retry
/// gets the id that its first attempt enrolled.
pub(super) fn choose_headset_id(random_id: u32, enrolled: &[HeadsetId]) -> HeadsetId {
    let previous = enrolled.iter().copied().find(|id| id.0 >> 8 == random_id >> 8);
    let is_free = |candidate: &HeadsetId| enrolled.iter().all(|id| id.0 as u8 != candidate.0 as u8);
    let mut candidates = (0..=0xff).map(|bits| HeadsetId(random_id ^ bits));
    previous.or_else(|| candidates.find(is_free)).unwrap_or(HeadsetId(random_id))
}

fn hash_secret(token: &EnrolmentToken) -> bytes::Bytes {
    hash_token(&HEXLOWER.encode(&token.secret))
}

/// Fails for a revoked headset or a removed node.
pub fn require_member(snapshot: &Snapshot, identity: Identity) -> HttpResult<()> {
    let is_member = DeviceId::from(identity).find_identity(snapshot) == Some(identity);
    let message = "the headset was revoked, or the node removed; enrol it again";
    is_member.then_some(()).ok_or_else(|| HttpError::new(ErrorCode::Forbidden, message))
}

pub(super) fn describe_headset(
    user: &User,
    headset: HeadsetId,
    certificate: String,
    private_key: String,
) -> IssuedHeadset {
    let user_name = user.name.to_string();
    IssuedHeadset { user: user.id, user_name, headset, site: user.site, certificate, private_key }
}

pub(super) fn build_response(
    policy: &TrustPolicy,
    snapshot: &Snapshot,
    version: Version,
    headsets: Vec<IssuedHeadset>,
) -> Json<IssuedCredentials> {
    let ca_certificate = policy.trusted.to_pem();
    Json(IssuedCredentials {
        version,
        ca_certificate,
        topology: snapshot.topology.omit_recorders_and_bridges(),
        headsets,
    })
}

#[test]
fn headset_id_has_unused_low_bits_and_is_stable_on_retry() {
    let mut enrolled = vec![HeadsetId(0x1110), HeadsetId(0x2211)];
    for _ in 0..2 {
        assert_eq!(choose_headset_id(0x3310, &enrolled), HeadsetId(0x3312));
        enrolled.push(HeadsetId(0x3312));
    }
}
