//! Reads of pooled devices.

use quayvox_api::types::{DeviceDetails, ListQuery, NameQuery};
use quayvox_routing::{User, UserKind};
use tokio::task::block_in_place;

use super::directory::{build_filter, require_user};
use super::prelude::*;
use super::recovery::ControlNode;
use crate::sighting_exchange::SharedSightings;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_devices))
        .routes(routes!(get_device))
        .routes(routes!(list_sightings))
}

/// List pooled devices; `search` matches the label, the site, and the holder's name and number
#[utoipa::path(get, path = "/v1/devices", params(ListQuery),
    responses((status = OK, body = Vec<DeviceDetails>)))]
async fn list_devices(caller: Caller, Query(query): Query<ListQuery>) -> HttpResult<Response> {
    let state = caller.read_state_allowing_stale(query.stale).await?;
    let (snapshot, is_match) = (&state.snapshot, build_filter(&state.snapshot, &query)?);
    let devices = snapshot.iter_users(UserKind::Device).filter(|device| {
        let holder = device.holder.map(|id| &snapshot.users[&id]);
        let site = device.site.and_then(|id| snapshot.topology.sites.get(&id));
        let texts = [
            Some(&device.name),
            site.map(|site| &site.name),
            holder.map(|holder| &holder.name),
            holder.and_then(|holder| holder.number.as_ref()),
        ];
        texts.into_iter().flatten().any(|text| is_match(text, device.site))
    });
    let details = devices.map(|device| describe_device(&state, device));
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
    let (online, sighting) =
        (state.soft.is_online(device.id), state.soft.sightings.find_sighting(device.id));
    DeviceDetails {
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
        version: state.snapshot.revision.version,
    }
}
