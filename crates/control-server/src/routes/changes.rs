//! Routing changes, their effect, undo and revocation.

use std::time::Duration;

use quayvox_api::types::*;
use quayvox_control::{ChangeCommand, ConflictRule, State};
use quayvox_routing::operation::RevokeHeadset;
use quayvox_routing::{Change, Operation, Revision, Version};
use tokio::task::block_in_place;

use super::directory::require_user;
use super::prelude::*;
use crate::analysis::effect::EffectTracker;
use crate::analysis::safety::{SafetyRisks, has_safety_critical_channel};
use crate::analysis::undo::find_undo_conflict;

const MAX_WAIT_MS: u64 = 30_000;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(post_change))
        .routes(routes!(get_effect))
        .routes(routes!(undo_change))
        .routes(routes!(revoke_headsets))
}

/// Apply a batch of operations atomically
#[utoipa::path(post, path = "/v1/changes", request_body = ChangeRequest,
    responses((status = OK, body = Acknowledgement)))]
async fn post_change(
    caller: Dispatcher,
    Json(request): Json<ChangeRequest>,
) -> JsonResult<Acknowledgement> {
    submit_change(&caller, request, ConflictRule::AnyChange, None).await.map(Json)
}

/// Checks `request` for moves that need confirmation, and submits it. For `intent`, see
/// [`ChangeCommand::intent`].
pub async fn submit_change(
    caller: &Dispatcher,
    request: ChangeRequest,
    conflict_rule: ConflictRule,
    intent: Option<String>,
) -> HttpResult<Acknowledgement> {
    let ChangeRequest { key, operations, expected_version, base_version, confirmed } = request;
    caller.authorize_operations(&operations)?;
    // The check needs current routes, and must know whether an earlier attempt has applied.
    let is_checked = !confirmed && has_safety_critical_channel(&caller.get_state().snapshot);
    let state = caller.read_state_allowing_stale(!is_checked).await?;
    if is_checked && !state.has_key(&caller.actor, &key) {
        require_no_risk(&block_in_place(|| SafetyRisks::from_operations(&state, &operations)))?;
    }
    let command = ChangeCommand {
        expected_version: expected_version.map(|version| version.0),
        base_version: base_version.map(|version| version.0),
        conflict_rule: conflict_rule.into(),
        intent,
        ..ChangeCommand::new(&Change { operations })
    };
    let Revision { lineage, version } = caller.submit_command(&key, command).await?;
    Ok(Acknowledgement { version, lineage, key })
}

pub fn require_no_risk(risks: &SafetyRisks) -> HttpResult<()> {
    let message = risks.describe_risks();
    message.map_or(Ok(()), |message| Err(HttpError::new(ErrorCode::ConfirmationRequired, message)))
}

/// Get the headsets that have not applied a change
#[utoipa::path(get, path = "/v1/changes/{version}/effect",
    params(("version" = u64, Path), EffectQuery), responses((status = OK, body = Effect)))]
async fn get_effect(
    caller: Caller,
    Path(version): Path<Version>,
    Query(EffectQuery { wait_ms }): Query<EffectQuery>,
) -> JsonResult<Effect> {
    if wait_ms > MAX_WAIT_MS {
        return Err(HttpError::invalid(format!(
            "wait_ms must be at most {MAX_WAIT_MS}, got {wait_ms}"
        )));
    }
    let is_applied = caller.get_state().snapshot.revision.version >= version;
    let state = caller.read_state_allowing_stale(is_applied).await?;
    let tracker = block_in_place(|| EffectTracker::new(&state, version));
    let mut tracker = tracker.ok_or_else(|| reject_unknown_version(&state, version))?;
    let wait = caller.server.control.wait_until(|state| tracker.update_lagging(state));
    let _ = tokio::time::timeout(Duration::from_millis(wait_ms), wait).await;
    Ok(Json(tracker.build_effect(&caller.get_state())))
}

/// Revert a change
///
/// It is a conflict if a membership or setting that the change altered has changed again.
#[utoipa::path(post, path = "/v1/changes/{version}/undo", params(("version" = u64, Path)),
    request_body = UndoRequest, responses((status = OK, body = Acknowledgement)))]
async fn undo_change(
    caller: Dispatcher,
    Path(version): Path<Version>,
    Json(UndoRequest { key, confirmed }): Json<UndoRequest>,
) -> JsonResult<Acknowledgement> {
    let state = caller.read_state().await?;
    let is_retry = state.has_key(&caller.actor, &key);
    let operations = if is_retry { Vec::new() } else { derive_inverse(&state, version)? };
    let base_version = Some(state.snapshot.revision.version);
    let request =
        ChangeRequest { key, operations, expected_version: None, base_version, confirmed };
    let intent = Some(format!("undo {version}"));
    submit_change(&caller, request, ConflictRule::SameMembership, intent).await.map(Json)
}

fn derive_inverse(state: &NodeState, version: Version) -> HttpResult<Vec<Operation>> {
    let record =
        state.find_audit_record(version).ok_or_else(|| reject_unknown_version(state, version))?;
    let inverse = record.inverse.as_ref().ok_or_else(|| {
        HttpError::invalid(format!(
            "version {version} cannot be undone: it altered nothing, or a site, node or headset"
        ))
    })?;
    let operations = Change::decode(inverse).map_err(HttpError::invalid)?.operations;
    if let Some(entity) = block_in_place(|| find_undo_conflict(state, &record, &operations)) {
        let message =
            format!("{entity} was changed after version {version}; review that change first");
        return Err(HttpError::new(ErrorCode::Conflict, message));
    }
    Ok(operations)
}

/// Revoke all headsets of a user
#[utoipa::path(post, path = "/v1/revocations", request_body = RevocationRequest,
    responses((status = OK, body = Acknowledgement)))]
async fn revoke_headsets(
    caller: Dispatcher,
    Json(request): Json<RevocationRequest>,
) -> JsonResult<Acknowledgement> {
    let RevocationRequest { key, user, expected_version, base_version, confirmed } = request;
    let state = caller.read_state().await?;
    let is_retry = state.has_key(&caller.actor, &key);
    let operations = if is_retry { Vec::new() } else { derive_revocations(&state, &user)? };
    let request = ChangeRequest { key, operations, expected_version, base_version, confirmed };
    let intent = Some(format!("revoke {user}"));
    submit_change(&caller, request, ConflictRule::AnyChange, intent).await.map(Json)
}

fn derive_revocations(state: &State, user: &str) -> HttpResult<Vec<Operation>> {
    let headsets = &require_user(&state.snapshot, user)?.headsets;
    if headsets.is_empty() {
        return Err(HttpError::invalid(format!("user {user:?} has no headset to revoke")));
    }
    Ok(headsets
        .iter()
        .map(|id| RevokeHeadset { user: user.into(), headset: id.0 }.into())
        .collect())
}

fn reject_unknown_version(state: &State, version: Version) -> HttpError {
    let current = state.snapshot.revision.version;
    let message =
        format!("version {version} is not in the audit log; the current one is {current}");
    HttpError::new(ErrorCode::NotFound, message)
}
