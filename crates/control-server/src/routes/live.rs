//! Health, metrics and soft state. None of these endpoints needs a majority.

use axum::Extension;
use axum::body::Body;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use jiff::Timestamp;
use quayvox_api::types::*;
use quayvox_node::monitoring::{Monitor, encode_metrics};

use super::prelude::*;
use crate::history::RETENTION_S;
use crate::http::ConnectionCloser;
use crate::http::gzip::compress_stream;
use crate::soft_state::HISTORY_DURATION_S;

const DEFAULT_WINDOW_S: i64 = 3600;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_health))
        .routes(routes!(get_readiness))
        .routes(routes!(get_status))
        .routes(routes!(get_metrics))
        .routes(routes!(get_quality))
        .routes(routes!(stream_board))
}

/// Check that the process runs
#[utoipa::path(get, path = "/healthz", security(()), responses((status = OK, body = Health)))]
async fn get_health(server: Anonymous) -> Json<Health> {
    Json(server.control.get_state().get_health())
}

/// Check that the node accepts changes
#[utoipa::path(get, path = "/readyz", security(()),
    responses((status = OK, body = Health), (status = SERVICE_UNAVAILABLE, body = Health)))]
async fn get_readiness(server: Anonymous) -> (StatusCode, Json<Health>) {
    let health = get_health(server).await;
    (if health.0.ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, health)
}

/// Get each node's health, version and load
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = ClusterStatus)))]
async fn get_status(caller: Caller) -> Json<ClusterStatus> {
    Json(caller.get_state().build_status())
}

/// Get this node's metrics, in the OpenMetrics text format
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String)))]
async fn get_metrics(caller: Caller) -> String {
    encode_metrics(caller.server.collect_metrics())
}

/// Get the history of the on-time share, per site
#[utoipa::path(get, path = "/v1/quality", params(QualityQuery),
    responses((status = OK, body = Quality)))]
async fn get_quality(caller: Caller, Query(query): Query<QualityQuery>) -> JsonResult<Quality> {
    let window_s = query.window_s.unwrap_or(DEFAULT_WINDOW_S);
    if !(1..=RETENTION_S).contains(&window_s) {
        let message = format!("window_s must be in 1..={RETENTION_S}, got {window_s}");
        return Err(HttpError::invalid(message));
    }
    let state = caller.get_state();
    let sound_devices = state.soft.rank_sound_devices(&state.snapshot);
    if window_s > HISTORY_DURATION_S {
        let quality = super::history::read_long_quality(&caller, window_s).await?;
        return Ok(Json(Quality { sound_devices, ..quality }));
    }
    let (history, now) = (&state.soft.quality, Timestamp::now());
    let sites = state.snapshot.topology.sites.values().map(|site| SiteQuality {
        site: site.name.to_string(),
        samples: history.collect_samples(site.id, now, window_s),
        outages: history.collect_outages(site.id, now, window_s),
        late_periods: history.collect_late_periods(site.id, now, window_s),
    });
    Ok(Json(Quality {
        interval_s: history.get_interval_s(window_s),
        sites: sites.collect(),
        access_points: state.soft.access_points.rank_access_points(
            &state.snapshot.topology,
            &state.places,
            now,
            window_s,
        ),
        gaps: history.collect_gaps(now, window_s),
        sound_devices,
    }))
}

/// Stream the live board: one snapshot, then increments, one JSON object per line
#[utoipa::path(get, path = "/v1/board", params(BoardQuery),
    responses((status = OK, content_type = "application/x-ndjson", body = BoardMessage)))]
async fn stream_board(
    caller: Caller,
    Query(query): Query<BoardQuery>,
    Extension(connection): Extension<ConnectionCloser>,
) -> Response {
    let lines = crate::board::open_stream(caller, query.alert_changes, connection);
    let content_type = (CONTENT_TYPE, "application/x-ndjson");
    if query.gzip {
        let body = Body::from_stream(compress_stream(lines));
        return ([content_type, (CONTENT_ENCODING, "gzip")], body).into_response();
    }
    ([content_type], Body::from_stream(lines)).into_response()
}
