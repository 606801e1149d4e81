//! Reads of pooled devices and personal headsets.

use quayvox_api::types::{DeviceDetails, DeviceListQuery, DeviceProblem, ListQuery, NameQuery};
use quayvox_routing::{HeadsetId, User, UserKind};
use tokio::task::block_in_place;

use super::directory::{build_filter, require_user};
use super::prelude::*;
use super::recovery::ControlNode;
use crate::sighting_exchange::SharedSightings;
use crate::soft_state::ReportedSession;

const LOW_BATTERY_PERCENT: u32 = 20;
const MISSING_TIMEOUT_MS: i64 = 7 * 24 * 3_600_000;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_devices))
        .routes(routes!(get_device))
        .routes(routes!(list_sightings))
}

/// List pooled devices; `search` matches the label, the site, and the holder's name and number
#[utoipa::path(get, path = "/v1/devices", params(DeviceListQuery),
    responses((status = OK, body = Vec<DeviceDetails>)))]
async fn list_devices(
    caller: Caller,
    Query(query): Query<DeviceListQuery>,
) -> HttpResult<Response> {
    let DeviceListQuery { search, site, stale, attention, personal } = query;
    let state = caller.read_state_allowing_stale(stale).await?;
    let (snapshot, is_match) =
        (&state.snapshot, build_filter(&state.snapshot, &ListQuery { search, site, stale })?);
    let users = snapshot.iter_users(if personal { UserKind::Person } else { UserKind::Device });
    let users = users.filter(|user| user.line.is_none());
    let devices = users
        .filter(|user| !personal || user.is_employee() && !user.headsets.is_empty())
        .filter(|device| {
            let holder = device.holder.map(|id| &snapshot.users[&id]);
            let site = device.site.and_then(|id| snapshot.topology.sites.get(&id));
            let texts = [
                Some(&device.name),
                site.map(|site| &site.name),
                holder.map(|holder| &holder.name),
                holder.map_or(device.number.as_ref(), |holder| holder.number.as_ref()),
            ];
            texts.into_iter().flatten().any(|text| is_match(text, device.site))
        });
    let details = devices.map(|device| describe_device(&state, device));
    let details = details.filter(|device| !attention || !device.attention.is_empty());
    Ok(block_in_place(|| Json(Vec::from_iter(details)).into_response()))
}

/// Get a pooled device by its label
#[utoipa::path(get, path = "/v1/device", params(NameQuery),
    responses((status = OK, body = DeviceDetails)))]
async fn get_device(caller: Caller, Query(query): Query<NameQuery>) -> JsonResult<DeviceDetails> {
    let state = caller.read_state_allowing_stale(query.stale).await?;
    let user = require_user(&state.snapshot, &query.name).ok();
    let device = user.filter(|user| user.kind == UserKind::Device);
    let device = device.ok_or_else(|| HttpError::not_found("device", &query.name))?;
    Ok(Json(describe_device(&state, device)))
}

/// List this node's last report of each device; needs a control node's TLS client certificate
#[utoipa::path(get, path = "/v1/sightings", responses((status = OK, body = Object)))]
async fn list_sightings(_: ControlNode, server: Anonymous) -> Response {
    let state = server.control.get_state();
    block_in_place(|| Json(SharedSightings::from_state(&state)).into_response())
}

fn describe_device(state: &NodeState, device: &User) -> DeviceDetails {
    let (online, sighting) = (
        iter_own_sessions(state, device).next().is_some(),
        state.soft.sightings.find_sighting(device.id),
    );
    let details = DeviceDetails {
        id: device.id,
        label: device.name.to_string(),
        site: device.site.map(|site| state.get_site_name(site)),
        enrolled: !device.headsets.is_empty(),
        holder: device.holder.map(|id| state.snapshot.users[&id].name.to_string()),
        online,
        locked: device.holder.is_some()
            && state.soft.iter_sessions(device.id).any(|session| session.is_locked),
        last_seen: sighting.map(|last| if online { state.clock.get_time() } else { last.time }),
        last_site: sighting.map(|last| state.get_site_name(last.site)),
        battery_percent: sighting.and_then(|last| last.battery_percent),
        software_version: sighting
            .and_then(|last| last.software_version.as_deref().map(Into::into)),
        attention: Vec::new(),
        version: state.snapshot.revision.version,
    };
    DeviceDetails { attention: list_problems(state, device, &details), ..details }
}

/// Omits the pooled device that a person holds.
fn iter_own_sessions<'a>(
    state: &'a NodeState,
    device: &User,
) -> impl Iterator<Item = &'a ReportedSession> {
    state.soft.iter_sessions(device.id).filter(|session| session.user == device.id)
}

fn list_problems(state: &NodeState, device: &User, details: &DeviceDetails) -> Vec<DeviceProblem> {
    let has_session =
        |is_match: fn(&ReportedSession) -> bool| iter_own_sessions(state, device).any(is_match);
    let find_enrolment_time = |headset: &HeadsetId| {
        Some(state.enrolments.headsets.get(&(device.id, *headset))?.origin.time_ms)
    };
    let enrolment_times = device.headsets.iter().filter_map(find_enrolment_time);
    let last_time_ms =
        enrolment_times.chain(details.last_seen.map(|time| time.as_millisecond())).max();
    let is_missing = last_time_ms.is_some_and(|time_ms| {
        state.clock.get_time().as_millisecond() - time_ms > MISSING_TIMEOUT_MS
    });
    let is_low = details.battery_percent.is_some_and(|percent| percent < LOW_BATTERY_PERCENT);
    let (is_held, version) = (device.holder.is_some(), details.software_version.as_deref());
    let conditions = [
        (DeviceProblem::OfflineWithHolder, is_held && !details.online),
        (DeviceProblem::Locked, details.locked),
        (
            DeviceProblem::MicrophoneLost,
            has_session(|session| session.device_faults.is_microphone_lost),
        ),
        (
            DeviceProblem::EarpieceLost,
            has_session(|session| session.device_faults.is_earpiece_lost),
        ),
        (DeviceProblem::LowBattery, is_low && (details.online || is_held)),
        (DeviceProblem::PoorLink, has_session(|session| session.link.is_poor)),
        (DeviceProblem::NotEnrolled, !details.enrolled),
        // Only a pooled device's last contact survives a control node's restart.
        (DeviceProblem::Missing, device.kind == UserKind::Device && details.enrolled && is_missing),
        (
            DeviceProblem::OutdatedSoftware,
            details.enrolled
                && version.is_some_and(|version| is_older(version, env!("CARGO_PKG_VERSION"))),
        ),
    ];
    conditions.into_iter().filter_map(|(problem, holds)| holds.then_some(problem)).collect()
}

fn is_older(version: &str, other: &str) -> bool {
    let parse_parts =
        |text: &str| Vec::from_iter(text.split('.').map(|part| part.parse::<u32>().ok()));
    parse_parts(version) < parse_parts(other)
}

#[test]
fn versions_compare_by_number() {
    let results = ["0.2.1", "0.9.9", "0.10.0", "1.0.0"].map(|version| is_older(version, "0.10.0"));
    assert_eq!(results, [true, true, false, false]);
}
