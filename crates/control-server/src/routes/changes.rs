//! Routing changes, their effect, undo and revocation.

use std::time::Duration;

use quayvox_api::types::*;
use quayvox_control::{ChangeCommand, ConflictRule, State, UNDO_INTENT_PREFIX};
use quayvox_routing::operation::{ChangeBadge, RevokeHeadset};
use quayvox_routing::{
    Change, EntityKind, NameResolver, NameUse, Operation, Revision, Snapshot, User, Version,
    describe_operation, normalize_number, normalize_spacing,
};
use tokio::task::block_in_place;

use super::directory::require_user;
use super::prelude::*;
use crate::analysis::effect::{build_effect, create_tracker};
use crate::analysis::name_translator::affects_names;
use crate::analysis::safety::SafetyRisks;
use crate::analysis::undo::{find_undo_conflict, translate_inverse};
use crate::people::hash_badges;

const MAX_WAIT_MS: u64 = 30_000;
/// A larger change is prepared without blocking other requests.
const MAX_INLINE_OPERATION_COUNT: usize = 100;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(post_change))
        .routes(routes!(get_effect))
        .routes(routes!(preview_undo, undo_change))
        .routes(routes!(revoke_headsets))
}

/// Apply a batch of operations atomically
#[utoipa::path(post, path = "/v1/changes", request_body = ChangeRequest,
    responses((status = OK, body = Acknowledgement)))]
async fn post_change(
    caller: Dispatcher,
    Json(request): Json<ChangeRequest>,
) -> JsonResult<Acknowledgement> {
    submit_change(&caller, request, ChangeCommand::default()).await.map(Json)
}

/// Resolves the names in `request`, checks whether it needs confirmation, and submits it.
/// `template` supplies the fields of the command that `request` lacks.
pub async fn submit_change(
    caller: &Dispatcher,
    request: ChangeRequest,
    template: ChangeCommand,
) -> HttpResult<Acknowledgement> {
    let key = request.key.clone();
    let command = build_change_command(caller, request, template).await?;
    let Revision { lineage, version } = caller.submit_command(&key, command).await?;
    Ok(Acknowledgement { version, lineage, key })
}

/// Returns the command that [`submit_change`] submits.
pub async fn build_change_command(
    caller: &Dispatcher,
    request: ChangeRequest,
    mut template: ChangeCommand,
) -> HttpResult<ChangeCommand> {
    let ChangeRequest { key, mut operations, badges, expected_version, base_version, confirmed } =
        request;
    operations.extend(badges.iter().map(|entry| ChangeBadge { user: entry.user.clone() }.into()));
    caller.authorize_operations(&operations)?;
    // Names and risks depend on the current routes. Only a committed key's result does not.
    let is_retry = caller.get_state().has_key(&caller.actor, &key);
    let state = caller.read_state_allowing_stale(is_retry).await?;
    let is_large = operations.len() > MAX_INLINE_OPERATION_COUNT;
    let build_command = || {
        let mut change = Change { operations };
        // A roster's plan has resolved its names.
        let unresolved_change = template.roster_scope.is_none().then(|| {
            let encoded = change.encode();
            resolve_operations(&state.snapshot, &mut change.operations);
            encoded
        });
        follow_renames(&mut change.operations, badges.len(), &state.snapshot);
        match state.get_key_result(&caller.actor, &key) {
            Some(Ok(revision)) => authorize_retry(caller, &state, revision.version)?,
            Some(Err(_)) => {}
            None => {
                base_version
                    .iter()
                    .try_for_each(|version| state.check_base_version(*version))
                    .map_err(reject_as_conflict)?;
                if !confirmed {
                    let risks = SafetyRisks::from_operations(&state, &change.operations);
                    require_no_risk(&risks)?;
                    risks.guard_command(&mut template);
                }
            }
        }
        let change = change.encode();
        let badges = Vec::from_iter(badges.iter().map(|entry| &entry.badge));
        HttpResult::Ok(ChangeCommand {
            badges: hash_badges(caller, &state, &badges)?,
            unresolved_change: unresolved_change
                .filter(|unresolved| *unresolved != change)
                .map(Into::into),
            change: change.into(),
            expected_version: expected_version.map(|version| version.0),
            base_version: base_version.map(|version| version.0),
            ..template
        })
    };
    if is_large { block_in_place(build_command) } else { build_command() }
}

/// Resolves typed names. A number denotes whoever has it after the preceding operations.
pub fn resolve_operations(snapshot: &Snapshot, operations: &mut [Operation]) {
    let resolver = NameResolver::new(snapshot);
    let (mut current, mut name_changes) = (snapshot.clone(), Change::default());
    for operation in operations {
        operation.visit_names_mut(|kind, name_use, name| {
            if (kind, name_use) != (EntityKind::User, NameUse::Reference) {
                return;
            }
            let Ok(number) = normalize_number(&normalize_spacing(name)) else { return };
            if let Ok(applied) = current.apply_change(&std::mem::take(&mut name_changes)) {
                current = applied.snapshot;
            }
            if let Some(user) = current.find_user_by_number(&number)
                && current.collect_namesakes(&number).is_empty()
            {
                *name = user.build_reference();
            }
        });
        resolver.resolve_operation(operation);
        name_changes.operations.extend(affects_names(operation).then(|| operation.clone()));
    }
}

/// Gives the last `badge_count` operations the names that their users have after the others.
fn follow_renames(operations: &mut [Operation], badge_count: usize, snapshot: &Snapshot) {
    let (others, assignments) = operations.split_at_mut(operations.len() - badge_count);
    let applied =
        (badge_count > 0).then(|| snapshot.apply_change(&others.iter().cloned().collect()));
    let Some(Ok(applied)) = applied else { return };
    for assignment in assignments {
        assignment.visit_names_mut(|_, _, name| {
            let user = snapshot.find_user(name).and_then(|old| applied.snapshot.users.get(&old.id));
            let user = applied.snapshot.find_user(name).or(user);
            // A name that a namesake has made ambiguous stays, and so fails.
            if let Some(user) = user.filter(|_| applied.snapshot.collect_namesakes(name).len() < 2)
            {
                *name = user.name.to_string();
            }
        });
    }
}

/// Fails if the caller may no longer make the change that an earlier attempt made as `version`.
pub fn authorize_retry(caller: &Caller, state: &State, version: Version) -> HttpResult<()> {
    let change =
        state.find_audit_record(version).and_then(|record| record.delta.decode_change().ok());
    caller.authorize_sites(&state.snapshot, &change.unwrap_or_default().operations)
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
    let tracker = block_in_place(|| create_tracker(&state, version));
    let mut tracker = tracker.ok_or_else(|| reject_unknown_version(&state, version))?;
    let wait = caller
        .server
        .control
        .wait_until(|state| tracker.check_effect(&state.evidence, &state.snapshot.topology));
    let _ = tokio::time::timeout(Duration::from_millis(wait_ms), wait).await;
    Ok(Json(build_effect(&caller.get_state(), version, tracker)))
}

/// Get what reverting a change would do
#[utoipa::path(get, path = "/v1/changes/{version}/undo", params(("version" = u64, Path)),
    responses((status = OK, body = UndoPreview)))]
async fn preview_undo(caller: Caller, Path(version): Path<Version>) -> JsonResult<UndoPreview> {
    let operations = derive_inverse(&*caller.read_state().await?, version)?;
    Ok(Json(UndoPreview {
        users: operations.iter().filter_map(Operation::get_user_name).map(String::from).collect(),
        descriptions: operations.iter().map(describe_operation).collect(),
    }))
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
        ChangeRequest { key, base_version, confirmed, ..ChangeRequest::new(Change { operations }) };
    let intent = Some(format!("{UNDO_INTENT_PREFIX}{version}"));
    let conflict_rule = ConflictRule::SameMembership.into();
    submit_change(&caller, request, ChangeCommand { conflict_rule, intent, ..Default::default() })
        .await
        .map(Json)
}

fn derive_inverse(state: &NodeState, version: Version) -> HttpResult<Vec<Operation>> {
    let record =
        state.find_audit_record(version).ok_or_else(|| reject_unknown_version(state, version))?;
    let inverse = record.inverse.as_ref().ok_or_else(|| {
        HttpError::invalid(format!(
            "version {version} cannot be undone: it altered nothing, was a sign-in or a call, or made a permanent change to a site, node, line, headset, badge or SCIM user"
        ))
    })?;
    let mut operations = Change::decode(inverse).map_err(HttpError::invalid)?.operations;
    let conflict = block_in_place(|| {
        translate_inverse(state, &record, &mut operations)
            .err()
            .or_else(|| Some(find_undo_conflict(state, &record, &operations)? + " was changed"))
    });
    if let Some(conflict) = conflict {
        let message = format!("{conflict} after version {version}; review that change first");
        return Err(reject_as_conflict(message));
    }
    Ok(operations)
}

/// Revoke all headsets and unused enrolment tokens of a user; this is permanent
#[utoipa::path(post, path = "/v1/revocations", request_body = RevocationRequest,
    responses((status = OK, body = Acknowledgement)))]
async fn revoke_headsets(
    caller: Dispatcher,
    Json(request): Json<RevocationRequest>,
) -> JsonResult<Acknowledgement> {
    let RevocationRequest { key, user, expected_version, base_version, confirmed } = request;
    let state = caller.read_state().await?;
    let is_retry = state.has_key(&caller.actor, &key);
    let subject = (!is_retry).then(|| require_user(&state.snapshot, &user)).transpose()?;
    let operations = subject.map(|user| derive_revocations(&state, user)).transpose()?;
    let (operations, revoked_user) =
        (operations.unwrap_or_default(), subject.map(|user| user.id.0));
    let request = ChangeRequest {
        key,
        operations,
        badges: Vec::new(),
        expected_version,
        base_version,
        confirmed,
    };
    let intent = Some(format!("revoke {user}"));
    submit_change(&caller, request, ChangeCommand { intent, revoked_user, ..Default::default() })
        .await
        .map(Json)
}

fn derive_revocations(state: &State, user: &User) -> HttpResult<Vec<Operation>> {
    let mut unused_tokens = state.enrolments.tokens.values().filter(|token| !token.is_redeemed);
    if user.headsets.is_empty() && !unused_tokens.any(|token| token.user == Some(user.id.0)) {
        return Err(HttpError::invalid(format!("user {:?} has no headset to revoke", user.name)));
    }
    let headsets = user.headsets.iter();
    Ok(headsets
        .map(|id| RevokeHeadset { user: user.name.to_string(), headset: id.0 }.into())
        .collect())
}

pub fn reject_as_conflict(message: impl ToString) -> HttpError {
    HttpError::new(ErrorCode::Conflict, message)
}

fn reject_unknown_version(state: &State, version: Version) -> HttpError {
    if let Err(rejection) = state.check_lineage(version) {
        return reject_as_conflict(rejection);
    }
    let current = state.snapshot.revision.version;
    let message =
        format!("version {version} is not in the audit log; the current one is {current}");
    HttpError::new(ErrorCode::NotFound, message)
}
