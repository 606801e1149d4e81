//! Emergency alerts. Neither endpoint needs a majority.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_api::types::*;
use quayvox_control::AlertRecord;
use quayvox_protocol::access::AlertId;
use quayvox_routing::UserId;

use super::prelude::*;
use crate::alerts::{collect_alerts, describe_records};
use crate::handle::Input;

const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(1200);
const MAX_GROUP_SIZE: usize = 25_000;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_alerts))
        .routes(routes!(acknowledge_alert))
        .routes(routes!(list_escalation_timeouts))
}

fn find_record(state: &NodeState, id: AlertId) -> Option<&AlertRecord> {
    state.unlogged_alerts.find_record(&state.alerts, id)
}

/// List open and recently acknowledged emergency alerts
#[utoipa::path(get, path = "/v1/alerts", params(AlertQuery),
    responses((status = OK, description = "The alerts, oldest first", body = Vec<Alert>)))]
async fn list_alerts(caller: Caller, Query(query): Query<AlertQuery>) -> JsonResult<Vec<Alert>> {
    let state = caller.get_state();
    let retention_start = state.alerts.get_retention_start_ms().map(super::to_timestamp);
    if let Some((since, start)) =
        query.since.zip(retention_start).filter(|(since, start)| since < start)
    {
        return Err(HttpError::invalid(format!(
            "since must be at least {start}, got {since}; older emergencies are only in data_dir/audit-archive"
        )));
    }
    Ok(Json(collect_alerts(&state, query.since)))
}

/// List each site's escalation timeout, which the operation `set_escalation_timeout` changes
#[utoipa::path(get, path = "/v1/alerts/escalation-timeouts",
    responses((status = OK, body = Vec<EscalationTimeout>)))]
async fn list_escalation_timeouts(caller: Caller) -> JsonResult<Vec<EscalationTimeout>> {
    let topology = &caller.read_state().await?.snapshot.topology;
    let timeouts = topology.sites.values().map(|site| EscalationTimeout {
        site: site.name.to_string(),
        timeout_s: topology.get_escalation_timeout(site.id).as_secs(),
    });
    Ok(Json(timeouts.collect()))
}

/// Returns the alerts that an acknowledgement of `id` covers, if `caller` may make it.
fn authorize_acknowledgement(
    caller: &Caller,
    state: &NodeState,
    id: &str,
) -> HttpResult<Vec<AlertId>> {
    let record = id.parse().ok().and_then(|id| find_record(state, id));
    let record = record.ok_or_else(|| HttpError::not_found("alert", id))?;
    let (alert, sender) = (&record.alert, UserId(record.alert.id.user));
    let home_site = state.snapshot.users.get(&sender).and_then(|user| user.site);
    let current_sites = state.soft.iter_sessions(sender).map(|session| session.site);
    if !state.build_current_alert(record).is_escalated
        && !current_sites
            .chain(alert.iter_sites())
            .chain(home_site)
            .any(|site| caller.may_change_site(site))
    {
        let message = format!("{:?} is outside the sites of {:?}", alert.user_name, caller.actor);
        return Err(HttpError::new(ErrorCode::Forbidden, message));
    }
    Ok(state.unlogged_alerts.collect_covered_ids(&state.alerts, record))
}

/// Acknowledge an alert or a group of alerts, and their senders' earlier ones
#[utoipa::path(post, path = "/v1/alerts/acknowledge", request_body = AlertRequest,
    responses((status = OK, description = "A relay or the audit log has it", body = Vec<Alert>)))]
async fn acknowledge_alert(
    caller: Dispatcher,
    Json(request): Json<AlertRequest>,
) -> JsonResult<Vec<Alert>> {
    let (state, control) = (caller.get_state(), &caller.server.control);
    let requested_ids = match &request {
        AlertRequest { id: Some(id), ids: None } => std::slice::from_ref(id),
        AlertRequest { id: None, ids: Some(ids) } if (1..=MAX_GROUP_SIZE).contains(&ids.len()) => {
            ids
        }
        AlertRequest { id: None, ids: Some(ids) } => {
            let message = format!("ids must have 1..={MAX_GROUP_SIZE} items, got {}", ids.len());
            return Err(HttpError::invalid(message));
        }
        _ => return Err(HttpError::invalid("the request must have either id or ids")),
    };
    let mut ids = BTreeSet::new();
    for id in requested_ids {
        ids.extend(authorize_acknowledgement(&caller, &state, id)?);
    }
    for &id in &ids {
        let dispatcher_name = caller.permissions.name.clone();
        control.send_input(Input::AcknowledgeAlert { id, dispatcher_name });
    }
    let mut unconfirmed = ids.iter().peekable();
    let is_confirmed = |state: &NodeState| {
        let is_acknowledged =
            |id: &&AlertId| find_record(state, **id).is_some_and(|record| !record.alert.is_open());
        while unconfirmed.next_if(is_acknowledged).is_some() {}
        unconfirmed.peek().is_none()
    };
    tokio::time::timeout(ACKNOWLEDGEMENT_TIMEOUT, control.wait_until(is_confirmed)).await.map_err(
        |_| HttpError::new(ErrorCode::Unknown, "no relay confirmed the acknowledgement; try again"),
    )?;
    let state = caller.get_state();
    if request.id.is_some() {
        return Ok(Json(state.list_alerts()));
    }
    let mut records = Vec::from_iter(ids.into_iter().filter_map(|id| find_record(&state, id)));
    records.sort_by_key(|record| record.raised_at_ms);
    Ok(Json(describe_records(&state, records)))
}
