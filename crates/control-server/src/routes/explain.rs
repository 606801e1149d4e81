//! Why one user does or did not hear another.

use jiff::Timestamp;
use quayvox_api::types::{ExplainQuery, Explanation};
use quayvox_routing::{Operation, Snapshot, User};
use tokio::task::block_in_place;

use super::prelude::*;
use crate::analysis::audit_filter::AuditFilter;
use crate::analysis::explanation::{RouteExplanation, explain_route};
use crate::analysis::name_history::find_user_history;
use crate::recordings::explanation::explain_receipts;
use crate::recordings::narrator::parse_utc_offset;

const LISTED_CHANGE_COUNT: usize = 5;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_explanation))
}

/// Explain the route from a talker to a listener and, for a past time, what was played
#[utoipa::path(get, path = "/v1/explain", params(ExplainQuery),
    responses((status = OK, body = Explanation)))]
async fn get_explanation(
    caller: Caller,
    Query(query): Query<ExplainQuery>,
) -> JsonResult<Explanation> {
    let state = caller.read_state().await?;
    let utc_offset = parse_utc_offset(query.utc_offset_s)?;
    let snapshot = block_in_place(|| match query.at {
        Some(time) => find_snapshot_at(&state, time, caller.server.control.get_time()),
        None => Ok(state.snapshot.clone()),
    })?;
    let (mut explanation, users) =
        block_in_place(|| build_explanation(&caller.server, &state, &snapshot, &query))?;
    if let (Some(time), [Some(talker), Some(listener)]) = (query.at, users) {
        let recorders = (&caller.server.recorders, state.get_topology());
        let time_ms = time.as_millisecond();
        let sentences =
            explain_receipts(recorders, &snapshot, [talker, listener], time_ms, utc_offset);
        explanation.reasons.extend(sentences.await?);
    }
    Ok(Json(explanation))
}

/// Also returns the talker and the listener, if `snapshot` has them.
fn build_explanation<'a>(
    server: &crate::Server,
    state: &NodeState,
    snapshot: &'a Snapshot,
    query: &ExplainQuery,
) -> HttpResult<(Explanation, [Option<&'a User>; 2])> {
    let version = snapshot.revision.version;
    let histories = server.name_changes.collect_histories(&state.audit);
    let find_history = |name: &str| {
        find_user_history(&histories, snapshot, name)
            .ok_or_else(|| super::directory::reject_user_name(snapshot, name))
    };
    let subjects = [find_history(&query.talker)?, find_history(&query.listener)?];
    let users = subjects
        .each_ref()
        .map(|subject| snapshot.find_user(subject.get_name_at(snapshot.revision)?));
    let RouteExplanation { channels, mut reasons } = match users {
        [Some(talker), Some(listener)] => explain_route(snapshot, talker, listener),
        _ => {
            let ExplainQuery { talker, listener, .. } = query;
            let conclusion = format!("At version {version}, {talker} is not routed to {listener}.");
            RouteExplanation { channels: Vec::new(), reasons: vec![conclusion] }
        }
    };
    for ((name, subject), user) in
        [&query.talker, &query.listener].into_iter().zip(&subjects).zip(users)
    {
        reasons.extend(
            match (user, subject.removed_at.filter(|revision| *revision <= snapshot.revision)) {
                (Some(user), _)
                    if subject.aliases.len() == 1 || snapshot.find_user(name) == Some(user) =>
                {
                    None
                }
                (Some(user), _) => {
                    Some(format!("At version {version}, {name} is named {}.", user.name))
                }
                (None, Some(revision)) => {
                    Some(format!("{name} was removed at version {}.", revision.version))
                }
                (None, None) => Some(format!("{name} was added later.")),
            },
        );
    }
    let filter = AuditFilter::from_histories(&subjects);
    let records =
        state.audit.iter_selected(|segment| segment.get_base_revision() < snapshot.revision);
    let records = records.rev().filter(|record| record.get_revision() <= snapshot.revision);
    let changes = records.filter_map(|record| filter.describe_matches(state, &record, usize::MAX));
    let changes: Vec<_> = changes.take(LISTED_CHANGE_COUNT).collect();
    for change in changes.iter().filter(|_| channels.is_empty()) {
        reasons.extend(change.operations.iter().filter_map(|operation| {
            let Operation::RemoveChannel(removal) = operation else { return None };
            let (actor, version) = (&change.actor, change.version);
            Some(format!(
                "Channel {} was removed by {actor} at version {version}.",
                removal.channel
            ))
        }));
    }
    let mut later_records = state.audit.iter_from(snapshot.revision);
    let is_undated = later_records.next().is_some_and(|record| record.is_recovered())
        || later_records
            .next()
            .map_or(state.snapshot.revision, |next| next.delta.get_base_revision())
            != snapshot.revision;
    match query.at {
        Some(_) if is_undated => {
            reasons.push("A recovery or a restore lost the times of nearby changes, so another version may have held then.".into());
        }
        Some(_) => {}
        None => {
            reasons.extend(users.iter().flatten().filter_map(|user| describe_link(state, user)))
        }
    }
    let explanation =
        Explanation { version, routed: !channels.is_empty(), channels, reasons, changes };
    Ok((explanation, users.map(|user| user.map(AsRef::as_ref))))
}

fn find_snapshot_at(state: &NodeState, time: Timestamp, now: Timestamp) -> HttpResult<Snapshot> {
    if time > now + std::time::Duration::from_mins(1) {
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
