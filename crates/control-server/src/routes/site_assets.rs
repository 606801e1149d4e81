//! A site's stored evacuation message and its plan.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::http::header::{CONTENT_DISPOSITION, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use quayvox_api::types::*;
use quayvox_audio_file::{TranscodeError, transcode_file};
use quayvox_control::{
    self as control, Command, MarkerEdits, SiteAssetCommand, SiteAssetEdit, StoredMessage,
};
use quayvox_protocol::evacuation::EvacuationMessage;
use quayvox_routing::{Role, SiteId, fold_name};
use tokio::sync::Semaphore;
use tokio::task::block_in_place;

use super::evacuations::{authorize_site, find_site};
use super::prelude::*;
use crate::evacuations::plan_image::{PlanImageError, prepare_image};
use crate::http::Body;

const FRAME_DURATION_MS: u64 = 20;
const MAX_MESSAGE_DURATION: Duration =
    Duration::from_millis(EvacuationMessage::MAX_FRAME_COUNT as u64 * FRAME_DURATION_MS);
/// Each device downloads the message over Wi-Fi.
const MESSAGE_BITS_PER_SECOND: u32 = 16_000;

/// A decoded image can take hundreds of megabytes, so one file is decoded at a time.
static DECODER: Semaphore = Semaphore::const_new(1);

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_site_assets))
        .routes(routes!(set_evacuation_message))
        .routes(routes!(get_plan_image, set_plan_image))
        .routes(routes!(position_places))
}

fn describe_assets(state: &NodeState, site: SiteId) -> SiteAssets {
    let name = state.get_site_name(site);
    let absent = control::SiteAssetRecord::default();
    let record = state.site_assets.find_record(&name).unwrap_or(&absent);
    let places = state.places.iter_places().filter(|place| place.site == name);
    let get_point = |place: &str| {
        record
            .markers
            .get(place)
            .map(|point| [&[point.x, point.y], &point.coordinates[..]].concat())
    };
    let relays = state.get_topology().iter_nodes(Role::Relay).filter(|relay| relay.site == site);
    let reports = Vec::from_iter(relays.map(|relay| state.soft.get_relay_report(relay.id)));
    let versions = reports.iter().flatten().map(|report| report.evacuation_message_version);
    let frame_count = record.message.frames.len() as u64;
    SiteAssets {
        message_duration_ms: (frame_count > 0).then_some(frame_count * FRAME_DURATION_MS),
        ahead_relay_count: versions
            .clone()
            .filter(|version| *version > record.message_version)
            .count(),
        updated_relay_count: versions.filter(|version| *version == record.message_version).count(),
        relay_count: reports.len(),
        image_version: (!record.image.data.is_empty()).then_some(record.image_version),
        places: places.map(|place| (place.name.clone(), get_point(&place.name))).collect(),
        site: name,
    }
}

async fn submit_edit(
    caller: &Caller,
    key: &str,
    site: SiteId,
    edit: SiteAssetEdit,
) -> JsonResult<SiteAssets> {
    let command =
        SiteAssetCommand { site: caller.get_state().get_site_name(site), edit: Some(edit) };
    caller.submit_command(key, Command::EditSiteAssets(command)).await?;
    Ok(Json(describe_assets(&caller.get_state(), site)))
}

async fn decode_upload<T>(decode_file: impl FnOnce() -> T) -> T {
    let _permit = DECODER.acquire().await.expect("the semaphore is never closed");
    block_in_place(decode_file)
}

/// Get a site's evacuation message, plan and places. It needs no majority
#[utoipa::path(get, path = "/v1/site-assets", params(SiteQuery),
    responses((status = OK, body = SiteAssets)))]
async fn get_site_assets(caller: Caller, Query(query): Query<SiteQuery>) -> JsonResult<SiteAssets> {
    let state = caller.get_state();
    Ok(Json(describe_assets(&state, find_site(&state, &query.site)?)))
}

/// Set a site's evacuation message from an audio file of at most 60 s
#[utoipa::path(post, path = "/v1/site-assets/message", params(SiteUploadQuery),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, body = SiteAssets)))]
async fn set_evacuation_message(
    caller: Admin,
    Query(query): Query<SiteUploadQuery>,
    Body(file): Body,
) -> JsonResult<SiteAssets> {
    let site = authorize_site(&caller, &*caller.read_state().await?, &query.site)?;
    let mut message = StoredMessage::default();
    if !query.remove {
        let transcode = || transcode_file(file, MAX_MESSAGE_DURATION, MESSAGE_BITS_PER_SECOND);
        message.frames = decode_upload(transcode).await.map_err(|error| match error {
            TranscodeError::TooLarge(_) => HttpError::new(ErrorCode::TooLarge, error),
            _ => HttpError::invalid(error),
        })?;
    }
    submit_edit(&caller, &query.key, site, SiteAssetEdit::Message(message)).await
}

/// Get the image of a site's plan. It needs no majority
#[utoipa::path(get, path = "/v1/site-assets/plan", params(SiteQuery),
    responses((status = OK, content_type = "image/*", body = String)))]
async fn get_plan_image(caller: Caller, Query(query): Query<SiteQuery>) -> HttpResult<Response> {
    let state = caller.get_state();
    let record = state.site_assets.find_record(&query.site);
    let image = record.map(|record| &record.image).filter(|image| !image.data.is_empty());
    let image = image.ok_or_else(|| HttpError::not_found("the plan of site", &query.site))?;
    let headers = [
        (CONTENT_TYPE, image.content_type.as_str()),
        (CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'"),
        (CONTENT_DISPOSITION, "attachment"),
    ];
    Ok((headers, image.data.clone()).into_response())
}

/// Set a site's plan from a PNG, JPEG, WebP or SVG file. Places keep their positions
#[utoipa::path(post, path = "/v1/site-assets/plan", params(SiteUploadQuery),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, body = SiteAssets)))]
async fn set_plan_image(
    caller: Admin,
    Query(query): Query<SiteUploadQuery>,
    Body(file): Body,
) -> JsonResult<SiteAssets> {
    let site = authorize_site(&caller, &*caller.read_state().await?, &query.site)?;
    let image = match query.remove {
        true => control::PlanImage::default(),
        false => decode_upload(|| prepare_image(file)).await.map_err(|error| match error {
            PlanImageError::TooLarge(_) => HttpError::new(ErrorCode::TooLarge, error),
            _ => HttpError::invalid(error),
        })?,
    };
    submit_edit(&caller, &query.key, site, SiteAssetEdit::Image(image)).await
}

/// Position places on a site's plan
#[utoipa::path(post, path = "/v1/site-assets/markers", request_body = PlanMarkers,
    responses((status = OK, body = SiteAssets)))]
async fn position_places(
    caller: Admin,
    Json(request): Json<PlanMarkers>,
) -> JsonResult<SiteAssets> {
    let state = caller.read_state().await?;
    let site = authorize_site(&caller, &state, &request.site)?;
    let places = describe_assets(&state, site).places;
    let spellings: BTreeMap<_, _> = places.keys().map(|name| (fold_name(name), name)).collect();
    let mut edits = MarkerEdits::default();
    for (name, point) in request.places {
        let exact = places.contains_key(&name).then_some(&name);
        let place = exact.or_else(|| spellings.get(&fold_name(&name)).copied());
        let place = place.ok_or_else(|| HttpError::not_found("place", &name))?.clone();
        match point.as_deref() {
            None => edits.removed.push(place),
            Some(&[x @ 0.0..=1.0, y @ 0.0..=1.0, ref coordinates @ ..])
                if matches!(coordinates, [] | [-90.0..=90.0, -180.0..=180.0]) =>
            {
                edits
                    .positioned
                    .insert(place, control::PlanPoint { x, y, coordinates: coordinates.into() });
            }
            Some(point) => {
                return Err(HttpError::invalid(format!(
                    "{name:?} needs x and y in 0..=1, and optionally a latitude in -90..=90 and a longitude in -180..=180, got {point:?}"
                )));
            }
        }
    }
    submit_edit(&caller, &request.key, site, SiteAssetEdit::Markers(edits)).await
}
