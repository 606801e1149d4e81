//! Changes that apply at a set time.

use data_encoding::HEXLOWER;
use jiff::Timestamp;
use quayvox_api::parse_time;
use quayvox_api::types::*;
use quayvox_control::{
    ChangeCommand, Command, ConflictRule, ScheduledChange, describe_change_error,
};
use quayvox_routing::{Change, SiteId, Version, describe_operation, summarize_operations};
use tokio::task::block_in_place;

use super::changes::{resolve_operations, submit_change};
use super::prelude::*;
use super::to_timestamp;
use crate::scheduled_work::{
    RunReport, ScheduledWork, find_blocking_schedule, list_outstanding_operations,
};

const MAX_DESCRIPTION_LENGTH: usize = 1024;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_schedules, post_schedule))
        .routes(routes!(get_schedule))
        .routes(routes!(cancel_schedule))
        .routes(routes!(dismiss_schedule))
        .routes(routes!(keep_schedule))
        .routes(routes!(confirm_schedule))
}

/// List pending and recently finished scheduled changes, in time order
#[utoipa::path(get, path = "/v1/schedules", params(ScheduleListQuery),
    responses((status = OK, body = Vec<Schedule>)))]
async fn list_schedules(
    caller: Caller,
    Query(query): Query<ScheduleListQuery>,
) -> JsonResult<Vec<Schedule>> {
    Ok(describe_schedules(&*caller.read_state_allowing_stale(query.stale).await?))
}

/// Get a scheduled change with its contents
#[utoipa::path(get, path = "/v1/schedule", params(ScheduleQuery),
    responses((status = OK, body = ScheduleDetails)))]
async fn get_schedule(
    caller: Caller,
    Query(query): Query<ScheduleQuery>,
) -> JsonResult<ScheduleDetails> {
    let state = caller.read_state().await?;
    let stored = require_schedule(&state, &query.id)?;
    block_in_place(|| {
        let mut schedule = describe_schedule(&state, stored);
        let work = if stored.result.is_none() {
            let (work, skipped) =
                ScheduledWork::load(stored, &state).map_err(HttpError::invalid)?;
            schedule.skipped = skipped;
            work
        } else {
            let record = schedule.version.and_then(|version| state.find_audit_record(version));
            let change = record.and_then(|record| record.delta.decode_change().ok());
            ScheduledWork::Operations(change.unwrap_or_default().operations)
        };
        Ok(Json(ScheduleDetails { schedule, contents: work.describe_contents() }))
    })
}

/// Schedule a change
#[utoipa::path(post, path = "/v1/schedules", request_body = ScheduleRequest,
    responses((status = OK, body = Schedule)))]
async fn post_schedule(
    caller: Dispatcher,
    Json(request): Json<ScheduleRequest>,
) -> JsonResult<Schedule> {
    let ScheduleRequest { key, at, time_zone, description, operations } = request;
    caller.authorize_operations(&operations)?;
    let at = parse_time(&at, time_zone.as_deref()).map_err(HttpError::invalid)?;
    let state = caller.read_state().await?;
    block_in_place(|| {
        let mut change = Change { operations: operations.clone() };
        resolve_operations(&state.snapshot, &mut change.operations);
        caller.authorize_sites(&state.snapshot, &change.operations)?;
        // A change that depends on an earlier schedule cannot be validated yet.
        let has_predecessor = state.schedules.iter_due(at.as_millisecond()).next().is_some();
        match state.snapshot.apply_change(&change) {
            Err(error) if !has_predecessor && !state.has_key(&caller.actor, &key) => {
                Err(HttpError::invalid(describe_change_error(&change, error)))
            }
            _ => Ok(()),
        }
    })?;
    let summarize =
        || summarize_operations(&operations).chars().take(MAX_DESCRIPTION_LENGTH).collect();
    let description = description.unwrap_or_else(summarize);
    add_schedule(&caller, &state, &key, at, description, ScheduledWork::Operations(operations))
        .await
        .map(Json)
}

/// `state` is the linearizable read that `work` was validated against.
pub async fn add_schedule(
    caller: &Dispatcher,
    state: &NodeState,
    key: &str,
    at: Timestamp,
    description: String,
    work: ScheduledWork,
) -> HttpResult<Schedule> {
    let length = description.chars().count();
    if length > MAX_DESCRIPTION_LENGTH {
        let message = format!(
            "description must have at most {MAX_DESCRIPTION_LENGTH} characters, got {length}"
        );
        return Err(HttpError::invalid(message));
    }
    if at <= caller.server.control.get_time() && !state.has_key(&caller.actor, key) {
        return Err(HttpError::invalid(format!("at must be in the future, got {at}")));
    }
    let schedule = ScheduledChange {
        description,
        ..block_in_place(|| work.into_schedule(state, at.as_millisecond()))
    };
    let build_command = |secret: crate::secrets::RequestSecret| {
        let id = HEXLOWER.encode(&secret.derive_bytes::<5>("schedule id"));
        Ok((Command::Schedule(ScheduledChange { id: id.clone(), ..schedule.clone() }), id))
    };
    let (_, id) = caller.submit_derived_command(key, build_command).await?;
    let state = caller.get_state();
    // The key's fingerprint omits the time, as stored fingerprints do.
    let message = match state.schedules.records.get(&id) {
        Some(stored) if stored.due_at_ms == at.as_millisecond() => {
            return Ok(block_in_place(|| describe_schedule(&state, stored)));
        }
        Some(stored) => format!(
            "key {key:?} belongs to a different request, whose time is {}; use a new key",
            to_timestamp(stored.due_at_ms)
        ),
        None => format!(
            "key {key:?} created scheduled change {id}, which has since been cancelled, or has run and been removed from the list"
        ),
    };
    Err(HttpError(ApiError { code: ErrorCode::Conflict, message, committed: true }))
}

/// Cancel a scheduled change; returns the remaining ones
///
/// It is a conflict if the change has applied.
#[utoipa::path(post, path = "/v1/schedules/cancel", request_body = CancelRequest,
    responses((status = OK, body = Vec<Schedule>)))]
async fn cancel_schedule(
    caller: Dispatcher,
    Json(request): Json<CancelRequest>,
) -> JsonResult<Vec<Schedule>> {
    caller.submit_command(&request.key, Command::CancelScheduled(request.id)).await?;
    Ok(describe_schedules(&caller.get_state()))
}

/// Remove a finished scheduled change from the list; returns the remaining ones
#[utoipa::path(post, path = "/v1/schedules/dismiss", request_body = CancelRequest,
    responses((status = OK, body = Vec<Schedule>)))]
async fn dismiss_schedule(
    caller: Dispatcher,
    Json(request): Json<CancelRequest>,
) -> JsonResult<Vec<Schedule>> {
    caller.submit_command(&request.key, Command::DismissScheduled(request.id)).await?;
    Ok(describe_schedules(&caller.get_state()))
}

/// Let a suspended change run in the caller's name, at once if it is due; returns all schedules
#[utoipa::path(post, path = "/v1/schedules/keep", request_body = CancelRequest,
    responses((status = OK, body = Vec<Schedule>)))]
async fn keep_schedule(
    caller: Dispatcher,
    Json(request): Json<CancelRequest>,
) -> JsonResult<Vec<Schedule>> {
    caller.submit_command(&request.key, Command::KeepScheduled(request.id)).await?;
    Ok(describe_schedules(&caller.get_state()))
}

/// Apply the operations that a scheduled change still holds back
#[utoipa::path(post, path = "/v1/schedules/confirm", request_body = ConfirmScheduleRequest,
    responses((status = OK, body = Acknowledgement)))]
async fn confirm_schedule(
    caller: Dispatcher,
    Json(ConfirmScheduleRequest { key, id, base_version }): Json<ConfirmScheduleRequest>,
) -> JsonResult<Acknowledgement> {
    let (state, mut operations) = (caller.read_state().await?, Vec::new());
    if !state.has_key(&caller.actor, &key) {
        let schedule = require_schedule(&state, &id)?;
        if let Some(earlier) = block_in_place(|| find_blocking_schedule(schedule, &state)) {
            let message = format!(
                "scheduled change {:?} depends on held-back moves of {:?} ({}); confirm those first",
                schedule.description, earlier.description, earlier.id
            );
            return Err(HttpError(ApiError {
                code: ErrorCode::Conflict,
                message,
                committed: false,
            }));
        }
        operations = block_in_place(|| list_outstanding_operations(schedule, &state));
        if operations.is_empty() {
            let message =
                format!("scheduled change {:?} has no held-back moves", schedule.description);
            return Err(HttpError::invalid(message));
        }
    }
    let base_version = base_version.or(Some(state.snapshot.revision.version));
    let request = ChangeRequest {
        key,
        operations,
        badges: Vec::new(),
        expected_version: None,
        base_version,
        confirmed: true,
    };
    let template = ChangeCommand {
        conflict_rule: ConflictRule::SameMembership.into(),
        intent: Some(format!("confirm {id}")),
        confirmed_schedule: Some(id),
        ..ChangeCommand::default()
    };
    submit_change(&caller, request, template).await.map(Json)
}

fn require_schedule<'a>(state: &'a NodeState, id: &str) -> HttpResult<&'a ScheduledChange> {
    Ok(state
        .schedules
        .records
        .get(id)
        .ok_or_else(|| HttpError::not_found("scheduled change", id))?)
}

fn describe_schedules(state: &NodeState) -> Json<Vec<Schedule>> {
    let mut schedules = Vec::from_iter(state.schedules.records.values());
    schedules.sort_by_key(|schedule| schedule.get_sort_key());
    let descriptions = schedules.into_iter().map(|schedule| describe_schedule(state, schedule));
    Json(block_in_place(|| descriptions.collect()))
}

fn describe_schedule(state: &NodeState, schedule: &ScheduledChange) -> Schedule {
    let result = schedule.result.as_ref();
    let held_back = list_outstanding_operations(schedule, state);
    Schedule {
        id: schedule.id.clone(),
        at: to_timestamp(schedule.due_at_ms),
        description: schedule.description.clone(),
        actor: schedule.actor.clone(),
        sites: schedule.sites.iter().map(|id| state.get_site_name(SiteId(*id))).collect(),
        state: match result {
            None if schedule.is_suspended(&state.principals) => ScheduleState::Suspended,
            None => ScheduleState::Pending,
            Some(result) if result.error.is_some() => ScheduleState::Failed,
            Some(_) => ScheduleState::Applied,
        },
        ran_at: result.map(|result| to_timestamp(result.time_ms)),
        version: result.and_then(|result| result.version).map(Version),
        held_back_descriptions: held_back.iter().map(describe_operation).collect(),
        held_back,
        skipped: RunReport::load(schedule).skipped,
        error: result.and_then(|result| result.error.clone()),
    }
}
