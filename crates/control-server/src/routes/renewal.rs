//! The endpoints that a node or headset calls with its own certificate.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Extension;
use bytes::Bytes;
use quayvox_api::types::*;
use quayvox_control::{CertificateRecord, CertificateRecords, Command, Request};
use quayvox_node::pki::{PkiError, Subject, TlsCredentials, decode_certificate};
use quayvox_node::renewal::{resolve_host, sign_update, verify_check};
use quayvox_node::trust::{TrustBundle, TrustedAuthority, hash_certificate_key, hash_public_key};
use quayvox_protocol::transport::Identity;
use quayvox_routing::operation::UpdateNode;
use quayvox_routing::{Change, Role, Topology};

use super::credentials::require_member;
use super::prelude::*;
use crate::Server;
use crate::http::Peer;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_topology))
        .routes(routes!(check_credentials))
        .routes(routes!(renew_certificate))
        .routes(routes!(issue_page_certificate))
}

/// Get the sites and nodes; needs a TLS client certificate, and no majority
#[utoipa::path(get, path = "/v1/topology", security(()), responses((status = OK, body = Object)))]
async fn get_topology(server: Anonymous, Extension(peer): Extension<Peer>) -> JsonResult<Topology> {
    let snapshot = &server.control.get_state().snapshot;
    let identity = require_certificate(&server, peer)?;
    require_member(snapshot, identity)?;
    Ok(Json(match identity {
        Identity::Headset { .. } => snapshot.topology.omit_recorders_and_bridges(),
        Identity::Recorder(_) => snapshot.topology.omit_bridges(),
        _ => (*snapshot.topology).clone(),
    }))
}

/// Get a device's CAs, and a new certificate if one is due; needs a TLS client certificate
#[utoipa::path(post, path = "/v1/certificates/check", security(()), request_body = CredentialsCheck,
    responses((status = OK, body = CredentialsUpdate)))]
async fn check_credentials(
    server: Anonymous,
    Extension(peer): Extension<Peer>,
    Json(check): Json<CredentialsCheck>,
) -> JsonResult<CredentialsUpdate> {
    let sender = require_certificate(&server, peer)?;
    let state = server.control.read_state_anonymously().await?;
    require_member(&state.snapshot, sender)?;
    let policy = server.authorities.get_policy(&state.snapshot.topology);
    let issuer = verify_check(&check, &policy.trusted)
        .map_err(|error| HttpError::new(ErrorCode::Forbidden, error))?;
    let subject = Subject::from_pem(&check.certificate)?;
    let (identity, now) = (subject.identity, server.control.get_time().into());
    require_member(&state.snapshot, identity)?;

    let key_hash = Bytes::copy_from_slice(&hash_public_key(&check.device_key));
    let recorded = state.certificates.find_record(identity);
    // A restored control node has no record, so it vouches for its own key.
    let is_own_check = check.certificate == server.authorities.get_local().certificate;
    let has_recorded_key =
        recorded.map_or(is_own_check, |record| record.key_hashes.contains(&key_hash));
    // Whoever holds a CA's key can certify any key, so without the recorded key, only an
    // unexpired certificate of the newest CA renews.
    let is_retiring = issuer.id != policy.trusted.get_newest().id;
    if !has_recorded_key && (is_retiring || subject.expires_at < now) {
        let message = "the device lacks the key with which it enrolled; enrol it again";
        return Err(HttpError::new(ErrorCode::Forbidden, message));
    }
    let trusted = TrustBundle::from_pem(&check.ca_certificate)?;
    if has_recorded_key || recorded.is_none() {
        let key_hashes = recorded.map_or(vec![key_hash], |record| record.key_hashes.clone());
        let enrolled_at_ms = recorded.and_then(|record| record.enrolled_at_ms);
        let record = CertificateRecord {
            key_hashes,
            enrolled_at_ms,
            ..build_record(&check.certificate, issuer, &trusted)?
        };
        if recorded != Some(&record) {
            submit_records(&server, vec![record], false).await?;
        }
    }

    if let Some(address) = check.moved_address.filter(|_| sender == identity) {
        tokio::spawn(store_moved_address(server.0.clone(), identity, address));
    }

    let next_issuer = if is_retiring { policy.select_issuer(identity) } else { issuer };
    let is_due = subject.is_renewal_due(now) || next_issuer.id != issuer.id;
    let certificate =
        is_due.then(|| sign_request(&server, next_issuer, &check.certificate_request, identity));
    let needs_keys =
        matches!(identity, Identity::Control(_)) && !trusted.includes_bundle(&policy.trusted);
    if needs_keys
        && peer.key_hash != Some(hash_certificate_key(&decode_certificate(&check.certificate)?)?)
    {
        return Err(HttpError::new(ErrorCode::Forbidden, "a control node must send its own check"));
    }
    let ca_private_key =
        needs_keys.then(|| server.authorities.export_private_keys(&policy.trusted));
    let mut update = CredentialsUpdate {
        ca_certificate: policy.trusted.to_pem(),
        certificate: certificate.transpose()?,
        ca_private_key: ca_private_key.transpose()?,
        signature: Vec::new(),
    };
    sign_update(&mut update, &check, &server.authorities.load_signer(issuer)?)?;
    Ok(Json(update))
}

/// Commits the `address` that a node has bound, if its DNS name has that in place of the listed one.
/// Each node, headset and cluster file then has it in a DNS outage. The node repeats its report.
async fn store_moved_address(server: Arc<Server>, identity: Identity, address: SocketAddr) {
    let find_node = || {
        let topology = server.control.get_state().snapshot.topology.clone();
        topology.nodes.values().find(|node| Identity::from(*node) == identity).cloned()
    };
    let Some(node) = find_node() else { return };
    let resolved = tokio::task::block_in_place(|| resolve_host(&node));
    let is_moved = resolved.contains(&address) && !resolved.contains(&node.address);
    // An operator may have updated the node during the lookup.
    if !is_moved || find_node().as_ref() != Some(&node) {
        return;
    }
    let api_address = node.api_address.filter(|listed| listed.ip() == node.address.ip());
    let update = UpdateNode {
        node: node.name.to_string(),
        address: Some(address.to_string()),
        api_address: api_address
            .map(|listed| SocketAddr::new(address.ip(), listed.port()).to_string()),
        ..UpdateNode::default()
    };
    let request = Request::new(quayvox_api::generate_key(), &Change::from_iter([update]));
    if let Err(error) =
        server.control.submit_request(Request { actor: "DNS".into(), ..request }).await
    {
        tracing::debug!(error = error.0.message, "cannot store the new address of {}", node.name);
    }
}

/// Renew the certificate with which the client authenticated its TLS connection, under the oldest CA
#[utoipa::path(post, path = "/v1/certificates/renew", security(()), request_body = RenewalRequest,
    responses((status = OK, body = RenewedCertificate)))]
async fn renew_certificate(
    server: Anonymous,
    Extension(peer): Extension<Peer>,
    Json(request): Json<RenewalRequest>,
) -> JsonResult<RenewedCertificate> {
    let identity = require_certificate(&server, peer)?;
    let state = server.control.read_state_anonymously().await?;
    require_member(&state.snapshot, identity)?;
    let policy = server.authorities.get_policy(&state.snapshot.topology);
    if !server.authorities.has_retired_other_authorities(&policy) {
        return Err(HttpError::new(
            ErrorCode::Refused,
            "this control node is retiring a CA; retry",
        ));
    }
    require_certificate(&server, peer)?;
    let issuer = &policy.trusted.get_authorities()[0];
    let certificate = sign_request(&server, issuer, &request.certificate_request, identity)?;
    // Such a client discards its previous key, so the new one is recorded too. Only the handshake
    // proves possession of a recorded key, because a signing request can be replayed.
    if let Some(recorded) = state.certificates.find_record(identity)
        && let Some(key_hash) = peer.key_hash.map(|hash| Bytes::copy_from_slice(&hash))
        && recorded.key_hashes.contains(&key_hash)
    {
        let mut record =
            build_record(&certificate, issuer, &TrustBundle::from_pem(&issuer.certificate)?)?;
        record.key_hashes.push(key_hash);
        submit_records(&server, vec![record], false).await?;
    }
    Ok(Json(RenewedCertificate { certificate }))
}

/// Get HTTPS certificates for a relay's address and name; needs its client certificate, and no majority
#[utoipa::path(post, path = "/v1/certificates/page", security(()),
    responses((status = OK, body = Vec<Object>)))]
async fn issue_page_certificate(
    server: Anonymous,
    Extension(peer): Extension<Peer>,
) -> JsonResult<Vec<TlsCredentials>> {
    let (identity, state) = (require_certificate(&server, peer)?, server.control.get_state());
    let mut relays = state.snapshot.topology.iter_nodes(Role::Relay);
    let relay = relays.find(|relay| Identity::from(*relay) == identity).ok_or_else(|| {
        HttpError::new(ErrorCode::Forbidden, "only a relay gets certificates for its hosts")
    })?;
    // An internal name would let the relay pose as another node.
    let name = relay.host.as_deref().map(str::to_lowercase);
    let name = name.filter(|name| !name.contains("quayvox.internal"));
    let now = server.control.get_time().max(jiff::Timestamp::now());
    let issuer = &server.authorities.get_local().issuer;
    // One name outside the trusted root's constraints would invalidate a certificate for both.
    let hosts = std::iter::once(relay.address.ip().to_string()).chain(name);
    let certificates = hosts.map(|host| issuer.issue_https_credentials(vec![host], now.into()));
    Ok(Json(certificates.collect::<Result<_, _>>()?))
}

fn require_certificate(server: &Server, peer: Peer) -> HttpResult<Identity> {
    server.authorities.authenticate_peer(peer).ok_or_else(|| {
        HttpError::new(ErrorCode::Unauthenticated, "this endpoint needs a TLS client certificate")
    })
}

pub(super) fn build_subject(server: &Server, identity: Identity) -> Subject {
    Subject::from_issue_time(identity, server.control.get_time().into())
}

pub(super) fn sign_request(
    server: &Server,
    issuer: &TrustedAuthority,
    request: &str,
    identity: Identity,
) -> HttpResult<String> {
    let signer = server.authorities.load_signer(issuer)?;
    let certificate = signer.sign_request(request, &build_subject(server, identity));
    certificate.map_err(|error| HttpError::invalid(format!("certificate_request: {error}")))
}

pub(super) fn build_record(
    certificate: &str,
    issuer: &TrustedAuthority,
    trusted: &TrustBundle,
) -> Result<CertificateRecord, PkiError> {
    let certificate = decode_certificate(certificate)?;
    let Subject { identity, expires_at } = Subject::from_der(&certificate)?;
    Ok(CertificateRecord {
        device: identity.into(),
        key_hashes: vec![Bytes::copy_from_slice(&hash_certificate_key(&certificate)?)],
        expires_at_ms: jiff::Timestamp::try_from(expires_at).unwrap_or_default().as_millisecond(),
        issuer_id: issuer.id,
        trusted_ids: trusted.collect_ids(),
        is_recorder: matches!(identity, Identity::Recorder(_)),
        enrolled_at_ms: None,
    })
}

pub(super) async fn submit_records(
    server: &Server,
    records: Vec<CertificateRecord>,
    is_enrolment: bool,
) -> HttpResult<()> {
    let command = Command::RecordCertificates(CertificateRecords { records, is_enrolment });
    let request = Request::new(quayvox_api::generate_key(), command);
    match server.control.submit_request(Request { actor: "renewal".into(), ..request }).await {
        // The enrolment itself is committed, so the client must repeat it.
        Err(error) if is_enrolment => Err(HttpError::new(ErrorCode::Unknown, error.0.message)),
        result => result.map(drop),
    }
}

impl From<PkiError> for HttpError {
    fn from(error: PkiError) -> Self {
        Self::invalid(error)
    }
}
