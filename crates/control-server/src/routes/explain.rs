//! Why one user does or did not hear another.

use jiff::Timestamp;
use quayvox_api::types::{ExplainQuery, Explanation};
use quayvox_routing::{Operation, Snapshot, User, fold_name};
use tokio::task::block_in_place;

use super::prelude::*;
use crate::analysis::audit_format::describe_record;
use crate::analysis::explanation::{RouteExplanation, explain_route};

const LISTED_CHANGE_COUNT: usize = 5;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_explanation))
}

/// Explain the route from a talker to a listener
#[utoipa::path(get, path = "/v1/explain", params(ExplainQuery),
    responses((status = OK, body = Explanation)))]
async fn get_explanation(
    caller: Caller,
    Query(query): Query<ExplainQuery>,
) -> JsonResult<Explanation> {
    let state = caller.read_state().await?;
    block_in_place(|| build_explanation(&state, &query)).map(Json)
}

fn build_explanation(state: &NodeState, query: &ExplainQuery) -> HttpResult<Explanation> {
    let snapshot = match query.at {
        Some(time) => find_snapshot_at(state, time)?,
        None => state.snapshot.clone(),
    };
    let version = snapshot.revision.version;
    let require_user = |name: &str| {
        let error = || HttpError::not_found(&format!("at version {version}, user"), name);
        snapshot.find_user(name).ok_or_else(error)
    };
    let users = [require_user(&query.talker)?, require_user(&query.listener)?];
    let RouteExplanation { channels, mut reasons } = explain_route(&snapshot, users[0], users[1]);
    match query.at {
        Some(_) => reasons.push("Whether their headsets were online then is not recorded.".into()),
        None => reasons.extend(users.iter().filter_map(|user| describe_link(state, user))),
    }
    let names = users.map(|user| fold_name(&user.name));
    let names_either_user = |operation: &Operation| {
        operation.get_user_name().is_some_and(|name| names.contains(&fold_name(name)))
    };
    let records =
        state.audit.iter().rev().filter(|record| record.get_revision() <= snapshot.revision);
    let changes = records.filter_map(|record| describe_record(&record, names_either_user));
    let changes = changes.take(LISTED_CHANGE_COUNT).collect();
    Ok(Explanation { version, routed: !channels.is_empty(), channels, reasons, changes })
}

fn find_snapshot_at(state: &NodeState, time: Timestamp) -> HttpResult<Snapshot> {
    if time > Timestamp::now() + std::time::Duration::from_mins(1) {
        return Err(HttpError::invalid(format!("at must not be in the future, got {time}")));
    }
    let record = state.audit.iter().rev().find(|record| record.time_ms <= time.as_millisecond());
    record
        .and_then(|record| state.snapshot_cache.rebuild_snapshot(state, record.get_revision()))
        .ok_or_else(|| {
            HttpError::invalid(format!("the audit log has no change at or before {time}"))
        })
}

fn describe_link(state: &NodeState, user: &User) -> Option<String> {
    if !state.soft.is_online(user.id) {
        return (!user.headsets.is_empty())
            .then(|| format!("No relay hears {}'s headset.", user.name));
    }
    for faults in state.soft.iter_sessions(user.id).map(|session| session.device_faults) {
        let devices =
            [(faults.is_microphone_lost, "microphone"), (faults.is_earpiece_lost, "earpiece")];
        let lost: Vec<_> =
            devices.iter().filter_map(|(is_lost, name)| is_lost.then_some(*name)).collect();
        if !lost.is_empty() {
            return Some(format!("{}'s headset has lost its {}.", user.name, lost.join(" and ")));
        }
    }
    state.soft.has_poor_link(user.id).then(|| format!("{} has a poor link.", user.name))
}
