//! Changes that apply at a set time.

use data_encoding::HEXLOWER;
use jiff::Timestamp;
use quayvox_api::parse_time;
use quayvox_api::types::*;
use quayvox_control::{Command, ScheduledChange};
use quayvox_routing::operation::{Leave, Move};
use quayvox_routing::{
    Change, Operation, Snapshot, Version, describe_operation, summarize_operations,
};
use tokio::task::block_in_place;

use super::prelude::*;
use super::to_timestamp;
use crate::scheduler::ScheduledWork;

const MAX_DESCRIPTION_LENGTH: usize = 1024;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(list_schedules, post_schedule)).routes(routes!(cancel_schedule))
}

/// List pending and recently finished scheduled changes, in time order
#[utoipa::path(get, path = "/v1/schedules", responses((status = OK, body = Vec<Schedule>)))]
async fn list_schedules(caller: Caller) -> JsonResult<Vec<Schedule>> {
    Ok(describe_schedules(&*caller.read_state().await?))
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
    let length = description.as_ref().map_or(0, |description| description.chars().count());
    if length > MAX_DESCRIPTION_LENGTH {
        let message = format!(
            "description must have at most {MAX_DESCRIPTION_LENGTH} characters, got {length}"
        );
        return Err(HttpError::invalid(message));
    }
    let (state, change) = (caller.read_state().await?, Change { operations });
    // A change that depends on an earlier schedule cannot be validated yet.
    let has_predecessor = state.iter_due_schedules(at.as_millisecond()).next().is_some();
    if !has_predecessor && !state.has_key(&caller.actor, &key) {
        block_in_place(|| state.snapshot.apply_change(&change)).map_err(HttpError::invalid)?;
    }
    let description = description.unwrap_or_else(|| summarize_operations(&change.operations));
    let work = ScheduledWork::Operations(change.operations);
    add_schedule(&caller, &key, at, description, &work).await.map(Json)
}

pub async fn add_schedule(
    caller: &Dispatcher,
    key: &str,
    at: Timestamp,
    description: String,
    work: &ScheduledWork,
) -> HttpResult<Schedule> {
    if at <= Timestamp::now() && !caller.read_state().await?.has_key(&caller.actor, key) {
        return Err(HttpError::invalid(format!("at must be in the future, got {at}")));
    }
    let id = HEXLOWER.encode(&caller.derive_bytes::<5>("schedule id", key));
    let schedule = ScheduledChange {
        id: id.clone(),
        due_at_ms: at.as_millisecond(),
        description,
        payload: serde_json::to_vec(work).map_err(HttpError::invalid)?.into(),
        ..ScheduledChange::default()
    };
    caller.submit_command(key, Command::Schedule(schedule)).await?;
    let state = caller.get_state();
    let stored =
        state.schedules.get(&id).map(|schedule| describe_schedule(&state.snapshot, schedule));
    stored.ok_or_else(|| HttpError::reused_key(key))
}

/// Cancel a pending scheduled change, or dismiss a finished one; returns the remaining ones
#[utoipa::path(post, path = "/v1/schedules/cancel", request_body = CancelRequest,
    responses((status = OK, body = Vec<Schedule>)))]
async fn cancel_schedule(
    caller: Dispatcher,
    Json(request): Json<CancelRequest>,
) -> JsonResult<Vec<Schedule>> {
    caller.submit_command(&request.key, Command::CancelScheduled(request.id)).await?;
    Ok(describe_schedules(&caller.get_state()))
}

fn describe_schedules(state: &NodeState) -> Json<Vec<Schedule>> {
    let mut schedules: Vec<_> = state
        .schedules
        .values()
        .map(|schedule| describe_schedule(&state.snapshot, schedule))
        .collect();
    schedules.sort_by_key(|schedule| schedule.at);
    Json(schedules)
}

/// A held-back move is settled once its user has left the channel, by whichever change.
fn is_outstanding(snapshot: &Snapshot, operation: &Operation) -> bool {
    let (Operation::Leave(Leave { user, channel })
    | Operation::Move(Move { user, from: channel, .. })) = operation
    else {
        return true;
    };
    let membership = snapshot.find_user(user).zip(snapshot.find_channel(channel));
    membership.is_some_and(|(user, channel)| user.channels.contains(&channel.id))
}

fn describe_schedule(snapshot: &Snapshot, schedule: &ScheduledChange) -> Schedule {
    let result = schedule.result.as_ref();
    let held_back = result.and_then(|result| Change::decode(result.held_back.as_ref()?).ok());
    let held_back = held_back.unwrap_or_default().operations;
    Schedule {
        id: schedule.id.clone(),
        at: to_timestamp(schedule.due_at_ms),
        description: schedule.description.clone(),
        actor: schedule.actor.clone(),
        state: match result {
            None => ScheduleState::Pending,
            Some(result) if result.error.is_some() => ScheduleState::Failed,
            Some(_) => ScheduleState::Applied,
        },
        version: result.and_then(|result| result.version).map(Version),
        held_back_descriptions: held_back
            .iter()
            .filter(|operation| is_outstanding(snapshot, operation))
            .map(describe_operation)
            .collect(),
        held_back,
        error: result.and_then(|result| result.error.clone()),
    }
}
