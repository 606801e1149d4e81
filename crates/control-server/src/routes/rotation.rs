//! The list of certificates, and rotation of the CA.

use std::collections::BTreeSet;

use quayvox_api::types::*;
use quayvox_control::CertificateRecord;
use quayvox_node::trust::TrustedAuthority;
use quayvox_protocol::transport::Identity;
use quayvox_routing::operation::RotateAuthority;
use quayvox_routing::{Change, RotationPhase};
use tokio::task::block_in_place;

use super::prelude::*;
use super::to_timestamp;
use crate::authorities::TrustPolicy;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_certificates))
        .routes(routes!(get_rotation, advance_rotation))
}

/// List the certificates of all nodes and headsets, the earliest expiry first
#[utoipa::path(get, path = "/v1/certificates", responses((status = OK, body = Vec<DeviceCertificate>)))]
async fn list_certificates(caller: Caller) -> JsonResult<Vec<DeviceCertificate>> {
    let state = caller.read_state().await?;
    Ok(Json(collect_devices(&state, |_, _| true).1))
}

/// Get the phase of the CA's rotation, and the devices that its next phase waits for
#[utoipa::path(get, path = "/v1/ca/rotation", responses((status = OK, body = RotationStatus)))]
async fn get_rotation(caller: Caller) -> JsonResult<RotationStatus> {
    Ok(Json(build_status(&caller, &*caller.read_state().await?)))
}

/// Begin the next phase of the CA's rotation
#[utoipa::path(post, path = "/v1/ca/rotation", request_body = RotationRequest,
    responses((status = OK, body = RotationStatus)))]
async fn advance_rotation(
    caller: Admin,
    Json(RotationRequest { key, phase, confirmed }): Json<RotationRequest>,
) -> JsonResult<RotationStatus> {
    let state = caller.read_state().await?;
    let status = build_status(&caller, &state);
    if state.get_key_result(&caller.actor, &key).is_some_and(Result::is_ok) {
        return Ok(Json(status));
    }
    let policy = caller.server.authorities.get_policy(&state.snapshot.topology);
    // The only node that held the new key may be lost, so the first phase can start again.
    if !(phase == RotationPhase::AddingTrust && policy.phase == Some(phase)) {
        require_no_pending_device(&status.pending_devices, confirmed)?;
    }
    let oldest = &policy.trusted.get_authorities()[0];
    // After a restore from a backup, the nodes' credentials may be ahead of the state.
    let is_resumed = policy.phase.is_none() && policy.is_rotating();
    let newest = match phase {
        RotationPhase::AddingTrust if !is_resumed => {
            block_in_place(|| create_authority(&caller, &state, &policy))?
        }
        _ => policy.trusted.get_newest().clone(),
    };
    let is_finished = phase == RotationPhase::Finished;
    let operation = RotateAuthority {
        authority: format_authority_id(newest.id),
        phase: phase.into(),
        previous_certificate: if is_finished { String::new() } else { oldest.certificate.clone() },
        certificate: newest.certificate,
    };
    caller.submit_command(&key, &Change::from_iter([operation])).await?;
    Ok(Json(build_status(&caller, &caller.get_state())))
}

fn require_no_pending_device(devices: &[DeviceCertificate], is_confirmed: bool) -> HttpResult<()> {
    if let Some(DeviceCertificate { name, .. }) =
        devices.iter().find(|device| device.headset.is_none())
    {
        let message = format!("the rotation waits for node {name:?}; start, upgrade or remove it");
        return Err(HttpError::new(ErrorCode::Conflict, message));
    } else if !devices.is_empty() && !is_confirmed {
        let message = format!("{} headsets would have to enrol again", devices.len());
        return Err(HttpError::new(ErrorCode::ConfirmationRequired, message));
    }
    Ok(())
}

/// The key goes to this node's key file, and never to the log or a backup.
fn create_authority(
    caller: &Caller,
    state: &NodeState,
    policy: &TrustPolicy,
) -> HttpResult<TrustedAuthority> {
    if policy.is_rotating() && policy.phase > Some(RotationPhase::AddingTrust) {
        return Err(HttpError::new(
            ErrorCode::Conflict,
            "a rotation is under way; finish it first",
        ));
    }
    let authorities = &caller.server.authorities;
    let addresses = state.snapshot.topology.nodes.values().filter_map(|node| node.api_address);
    let hosts = BTreeSet::from_iter(addresses.map(|address| address.ip().to_string()));
    let successor = authorities.get_local().issuer.generate_successor(&Vec::from_iter(hosts))?;
    authorities
        .add_keys(&successor.export_private_key())
        .map_err(|error| HttpError::invalid(format!("{error:#}")))?;
    Ok(TrustedAuthority::from_pem(successor.get_certificate())?)
}

fn build_status(caller: &Caller, state: &NodeState) -> RotationStatus {
    let policy = caller.server.authorities.get_policy(&state.snapshot.topology);
    let newest_id = policy.trusted.get_newest().id;
    let is_pending = |is_node: bool, record: Option<&CertificateRecord>| match policy.phase {
        None | Some(RotationPhase::Finished) => record.is_none_or(|record| {
            is_node && !policy.is_rotating() && record.trusted_ids != [newest_id]
        }),
        // A node that was restored during the overlap may have lost the new CA.
        Some(RotationPhase::AddingTrust | RotationPhase::RenewingHeadsets) if is_node => {
            record.is_none_or(|record| !record.trusted_ids.contains(&newest_id))
        }
        Some(RotationPhase::AddingTrust) => false,
        Some(phase) => {
            is_node == (phase == RotationPhase::RenewingNodes)
                && record.is_none_or(|record| record.issuer_id != newest_id)
        }
    };
    let (identities, pending_devices) = collect_devices(state, is_pending);
    caller.server.check_requests.request_checks(&caller.server.control, identities);
    RotationStatus {
        phase: policy.phase,
        authority: format_authority_id(newest_id),
        ca_certificate: policy.trusted.to_pem(),
        pending_devices,
    }
}

/// `is_selected` gets whether a device is a node, and its record.
fn collect_devices(
    state: &NodeState,
    is_selected: impl Fn(bool, Option<&CertificateRecord>) -> bool,
) -> (Vec<Identity>, Vec<DeviceCertificate>) {
    let nodes = state.snapshot.topology.nodes.values().map(|node| (&node.name, None, node.into()));
    // A browser gets a new certificate from its session, and a line's slot from its bridge's.
    let users = state.snapshot.users.values().filter(|user| user.get_capabilities().is_enrollable);
    let headsets = users.flat_map(|user| {
        let headsets = user.headsets.iter();
        headsets.map(|&headset| {
            (&user.name, Some(headset), Identity::Headset { user: user.id, headset })
        })
    });
    let devices = nodes.chain(headsets).filter_map(|(name, headset, identity)| {
        let record = state.certificates.find_record(identity);
        is_selected(headset.is_none(), record).then(|| {
            (
                identity,
                DeviceCertificate {
                    name: name.to_string(),
                    headset,
                    expires_at: record.map(|record| to_timestamp(record.expires_at_ms)),
                    issuer: record.map(|record| format_authority_id(record.issuer_id)),
                },
            )
        })
    });
    let (identities, mut devices): (_, Vec<_>) = block_in_place(|| devices.unzip());
    devices.sort_by_key(|device| device.expires_at);
    (identities, devices)
}

fn format_authority_id(id: u64) -> String {
    format!("{id:016x}")
}
