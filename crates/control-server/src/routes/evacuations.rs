//! Evacuations and their roll calls. No endpoint needs a majority.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use quayvox_api::types::*;
use quayvox_control::{EvacuationRequest, Mark};
use quayvox_protocol::distribution::RULES_VERSION;
use quayvox_protocol::evacuation::EvacuationId;
use quayvox_routing::{Role, SiteId, UserId, fold_name};
use tokio::task::block_in_place;

use super::prelude::*;
use crate::evacuations::roll_call::Incident;
use crate::handle::Input;
use crate::http::ConnectionCloser;
use crate::http::gzip::compress_stream;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_MARK_COUNT: usize = 25_000;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_evacuations))
        .routes(routes!(get_evacuation_status))
        .routes(routes!(export_roll_call))
        .routes(routes!(stream_roll_call))
        .routes(routes!(start_evacuation))
        .routes(routes!(end_evacuation))
        .routes(routes!(mark_as_safe))
}

pub(super) fn find_site(state: &NodeState, name: &str) -> HttpResult<SiteId> {
    let site = state.get_topology().find_site(name);
    site.map(|site| site.id).ok_or_else(|| HttpError::not_found("site", name))
}

pub(super) fn authorize_site(caller: &Caller, state: &NodeState, name: &str) -> HttpResult<SiteId> {
    let site = find_site(state, name)?;
    if !caller.may_change_site(site) {
        let message = format!("site {name:?} is outside the sites of {:?}", caller.actor);
        return Err(HttpError::new(ErrorCode::Forbidden, message));
    }
    Ok(site)
}

/// Returns `None` if there is no `id` and the site has had no evacuation.
fn find_incident<'a>(
    state: &'a NodeState,
    site: SiteId,
    id: Option<&str>,
) -> HttpResult<Option<Incident<'a>>> {
    match (Incident::find(state, site, id), id) {
        (None, Some(id)) => Err(HttpError::not_found("evacuation", id)),
        (incident, _) => Ok(incident),
    }
}

fn build_status(caller: &Caller, site: SiteId, id: Option<&str>) -> HttpResult<EvacuationStatus> {
    let state = caller.get_state();
    let incident = find_incident(&state, site, id)?;
    Ok(block_in_place(|| state.build_evacuation_status(site, incident.as_ref())))
}

/// Refuses if this node hears nobody, so that the client asks another.
fn require_connection(state: &NodeState) -> HttpResult<()> {
    let relays = state.get_topology().iter_nodes(Role::Relay);
    let reports = relays.filter_map(|relay| state.soft.get_relay_report(relay.id));
    let message = match reports.map(|report| report.rules_version).max() {
        Some(RULES_VERSION..) => return Ok(()),
        None if state.accepts_requests => return Ok(()),
        Some(_) => "an evacuation needs relays of 0.3.0 or later, and none is reachable",
        None => "this control node reaches no relay and no majority; use another control node",
    };
    Err(HttpError::new(ErrorCode::Refused, message))
}

/// Each control node derives the same value from a key.
fn digest_request(caller: &Caller, key: &str, is_drill: bool) -> u64 {
    let text = serde_json::to_vec(&(&caller.actor, key, is_drill)).expect("it has no map");
    let digest = ring::digest::digest(&ring::digest::SHA256, &text);
    u64::from_be_bytes(*digest.as_ref().first_chunk().expect("it has 32 bytes"))
}

/// `Ok` means that a relay's disk or the log has the request.
async fn submit_request(
    caller: &Caller,
    request: EvacuationRequest,
    is_confirmed: impl FnMut(&NodeState) -> bool,
) -> HttpResult<()> {
    let control = &caller.server.control;
    control.send_input(Input::Evacuation { actor: caller.actor.clone(), request });
    let message = "no relay confirmed the request; check the status, and try again";
    let result = tokio::time::timeout(CONFIRMATION_TIMEOUT, control.wait_until(is_confirmed)).await;
    result.map_err(|_| HttpError::new(ErrorCode::Unknown, message))
}

/// List each site's active and last 16 evacuations
#[utoipa::path(get, path = "/v1/evacuations",
    responses((status = OK, description = "Newest first", body = Vec<Evacuation>)))]
async fn list_evacuations(caller: Caller) -> Json<Vec<Evacuation>> {
    Json(caller.get_state().list_evacuations(false))
}

/// Get an evacuation's roll call
#[utoipa::path(get, path = "/v1/evacuations/status", params(EvacuationQuery),
    responses((status = OK, body = EvacuationStatus)))]
async fn get_evacuation_status(
    caller: Caller,
    Query(query): Query<EvacuationQuery>,
) -> HttpResult<Response> {
    let site = find_site(&caller.get_state(), &query.site)?;
    let status = build_status(&caller, site, query.id.as_deref())?;
    Ok(block_in_place(|| Json(status).into_response()))
}

/// Export an evacuation's roll call as CSV
#[utoipa::path(get, path = "/v1/evacuations/status.csv", params(EvacuationQuery),
    responses((status = OK, content_type = "text/csv", body = String)))]
async fn export_roll_call(
    caller: Caller,
    Query(query): Query<EvacuationQuery>,
) -> HttpResult<Response> {
    let zone = query.time_zone.as_deref().map(quayvox_api::parse_time_zone).transpose();
    let zone = zone.map_err(HttpError::invalid)?;
    let site = find_site(&caller.get_state(), &query.site)?;
    let status = build_status(&caller, site, query.id.as_deref())?;
    let csv = block_in_place(|| crate::evacuations::csv::write_csv(&status, zone));
    let csv = csv.expect("writing to a Vec cannot fail");
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response())
}

/// Stream a roll call with gzip: all entries, then their changes, one JSON object per line
#[utoipa::path(get, path = "/v1/evacuations/stream", params(EvacuationQuery),
    responses((status = OK, content_type = "application/x-ndjson", body = RollCallMessage)))]
async fn stream_roll_call(
    caller: Caller,
    Query(query): Query<EvacuationQuery>,
    Extension(connection): Extension<ConnectionCloser>,
) -> HttpResult<Response> {
    let site = find_site(&caller.get_state(), &query.site)?;
    find_incident(&caller.get_state(), site, query.id.as_deref())?;
    let lines = crate::evacuations::stream::open_stream(caller, site, query.id);
    let body = axum::body::Body::from_stream(compress_stream(connection.close_if_stalled(lines)));
    Ok(([(CONTENT_TYPE, "application/x-ndjson"), (CONTENT_ENCODING, "gzip")], body).into_response())
}

/// Start an evacuation of a site, unless one is active. A real one also starts during a drill
#[utoipa::path(post, path = "/v1/evacuations/start", request_body = EvacuationStart,
    responses((status = OK, description = "A relay or the audit log has it", body = EvacuationStatus)))]
async fn start_evacuation(
    caller: Dispatcher,
    Json(request): Json<EvacuationStart>,
) -> JsonResult<EvacuationStatus> {
    let state = caller.get_state();
    let (site, is_drill) = (authorize_site(&caller, &state, &request.site)?, request.drill);
    require_connection(&state)?;
    let nonce =
        request.key.map_or_else(rand::random, |key| digest_request(&caller, &key, is_drill));
    let id = EvacuationId { site: site.0, nonce };
    let is_confirmed = |state: &NodeState| {
        let latest = Incident::find(state, site, None).filter(Incident::is_active);
        state.known_evacuations.get_record(id).is_some()
            || latest.is_some_and(|active| is_drill || !active.is_drill())
    };
    submit_request(&caller, EvacuationRequest::Start { id, is_drill }, is_confirmed).await?;
    let status = build_status(&caller, site, None)?;
    if !status.active {
        let message = "the evacuation that this key started has ended; use a new key";
        return Err(HttpError::new(ErrorCode::Conflict, message));
    }
    Ok(Json(status))
}

/// Give the all-clear, which ends each active evacuation of a site
#[utoipa::path(post, path = "/v1/evacuations/end", request_body = EvacuationEnd,
    responses((status = OK, description = "A relay or the audit log has it", body = EvacuationStatus)))]
async fn end_evacuation(
    caller: Dispatcher,
    Json(request): Json<EvacuationEnd>,
) -> JsonResult<EvacuationStatus> {
    let state = caller.get_state();
    let site = authorize_site(&caller, &state, &request.site)?;
    require_connection(&state)?;
    let mut active = Incident::collect_at_site(&state, site);
    active.retain(Incident::is_active);
    let request_digest = request.key.map(|key| digest_request(&caller, &key, false));
    let records = state.known_evacuations.collect_site_records(site).into_iter();
    let mut digests = records.filter_map(|record| record.evacuation.end.as_ref()?.request_digest);
    let is_repetition = digests.any(|digest| Some(digest) == request_digest);
    match find_incident(&state, site, request.id.as_deref())? {
        _ if is_repetition => active.clear(),
        Some(named) if !named.is_active() => active.clear(),
        Some(named) if named.is_drill() && active.len() > 1 => {
            let message = "a real evacuation has started during this drill; end that one instead";
            return Err(HttpError::new(ErrorCode::Conflict, message));
        }
        _ => {}
    }
    let ids = Vec::from_iter(active.iter().flat_map(Incident::iter_ids));
    let is_confirmed = |state: &NodeState| {
        let mut records = ids.iter().filter_map(|id| state.known_evacuations.get_record(*id));
        records.all(|record| !record.evacuation.is_active())
    };
    submit_request(
        &caller,
        EvacuationRequest::End { ids: ids.clone(), request_digest },
        is_confirmed,
    )
    .await?;
    let has_ended = Some(is_repetition || !ids.is_empty());
    Ok(Json(EvacuationStatus { has_ended, ..build_status(&caller, site, None)? }))
}

/// Returns the marks of `request` that change anything.
fn resolve_marks(
    state: &NodeState,
    incident: &Incident,
    request: &SafeMarks,
) -> HttpResult<Vec<Mark>> {
    let count = request.names.len() + request.users.len();
    if !(1..=MAX_MARK_COUNT).contains(&count) {
        let message = format!("names and users must have 1..={MAX_MARK_COUNT} items, got {count}");
        return Err(HttpError::invalid(message));
    }
    let entries = incident.collect_entries(state);
    let states: HashMap<_, _> = entries.iter().map(|entry| (entry.user, entry.state)).collect();
    let listed: HashMap<_, _> =
        entries.iter().map(|entry| (fold_name(&entry.name), entry.user)).collect();
    let mut users = BTreeSet::new();
    for name in &request.names {
        let unlisted = || Some(state.snapshot.find_user(name)?.id);
        let user = listed.get(&fold_name(name)).copied().or_else(unlisted);
        users.insert(user.ok_or_else(|| HttpError::not_found("user", name))?);
    }
    for user in &request.users {
        states.get(user).ok_or_else(|| HttpError::not_found("entry", &user.to_string()))?;
        users.insert(*user);
    }
    let build_mark = |user: UserId| {
        let (state, latest) = (states.get(&user), incident.find_latest_mark(user));
        let is_needed = match request.undo {
            true => state == Some(&RollCallState::MarkedSafe),
            false => state.is_none_or(|state| !state.is_safe()),
        };
        is_needed.then(|| Mark { user, serial: latest.map_or(0, |mark| mark.serial + 1) })
    };
    Ok(users.into_iter().filter_map(build_mark).collect())
}

/// Mark people as safe, or withdraw such marks
#[utoipa::path(post, path = "/v1/evacuations/mark-safe", request_body = SafeMarks,
    responses((status = NO_CONTENT, description = "A relay or the audit log has the marks")))]
async fn mark_as_safe(
    caller: Dispatcher,
    Json(request): Json<SafeMarks>,
) -> HttpResult<StatusCode> {
    let state = caller.get_state();
    let site = authorize_site(&caller, &state, &request.site)?;
    require_connection(&state)?;
    let incident = find_incident(&state, site, request.id.as_deref())?
        .filter(|incident| incident.is_active() || request.id.is_some())
        .ok_or_else(|| {
            HttpError::invalid(format!("site {:?} has no active evacuation", request.site))
        })?;
    let (id, marks) =
        (incident.get_id(), block_in_place(|| resolve_marks(&state, &incident, &request))?);
    let mut unconfirmed = marks.clone().into_iter().peekable();
    let is_confirmed = |state: &NodeState| {
        let Some(record) = state.known_evacuations.get_record(id) else { return false };
        while unconfirmed.next_if(|mark| record.rows.contains_key(&mark.get_key())).is_some() {}
        unconfirmed.peek().is_none()
    };
    submit_request(&caller, EvacuationRequest::Mark { id, marks }, is_confirmed).await?;
    Ok(StatusCode::NO_CONTENT)
}
