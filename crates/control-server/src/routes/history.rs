//! 90 days of quality and usage. None of these endpoints needs a majority.

use std::collections::BTreeMap;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use futures_util::StreamExt;
use quayvox_api::parse_time_zone;
use quayvox_api::types::*;
use tokio::sync::Semaphore;
use tokio::task::block_in_place;

use super::directory::require_site;
use super::prelude::*;
use super::recovery::ControlNode;
use crate::history::{Selection, build_history, build_quality, iter_csv_chunks};

/// Limits reports to one core.
static REPORT_SLOT: Semaphore = Semaphore::const_new(1);

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_history))
        .routes(routes!(export_history))
        .routes(routes!(list_hours))
        .routes(routes!(get_hour))
}

async fn run_in_slot<T>(job: impl FnOnce() -> T) -> T {
    let _slot = REPORT_SLOT.acquire().await;
    block_in_place(job)
}

fn parse_query(caller: &Caller, query: &HistoryQuery) -> HttpResult<Selection> {
    let state = caller.get_state();
    query.site.as_deref().map(|name| require_site(&state.snapshot, name)).transpose()?;
    Selection::new(query, state.places.clone(), caller.server.control.get_time())
}

/// Get up to 90 days of quality, talk time, peaks and headroom
#[utoipa::path(get, path = "/v1/history", params(HistoryQuery),
    responses((status = OK, body = History)))]
async fn get_history(caller: Caller, Query(query): Query<HistoryQuery>) -> HttpResult<Response> {
    if query.interval_h.is_some() {
        return Err(HttpError::invalid("interval_h applies only to a CSV export; omit it"));
    }
    let selection = parse_query(&caller, &query)?;
    Ok(run_in_slot(|| Json(build_history(&caller.server.history, &selection)).into_response())
        .await)
}

/// Export one table of the history, with every row in each interval
#[utoipa::path(get, path = "/v1/history/csv/{table}", params(("table" = inline(HistoryTable), Path), HistoryQuery),
    responses((status = OK, content_type = "text/csv", body = String)))]
async fn export_history(
    caller: Caller,
    Path(table): Path<HistoryTable>,
    Query(query): Query<HistoryQuery>,
) -> HttpResult<Response> {
    let selection = parse_query(&caller, &query)?;
    let zone =
        query.time_zone.as_deref().map(parse_time_zone).transpose().map_err(HttpError::invalid)?;
    let chunks = iter_csv_chunks(caller.server.history.clone(), selection, table, zone);
    let chunks = futures_util::stream::unfold(chunks, async |mut chunks| {
        run_in_slot(|| chunks.next()).await.map(|chunk| (chunk, chunks))
    });
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], Body::from_stream(chunks.fuse()))
        .into_response())
}

/// Serves `/v1/quality` for a window that only the hourly history has.
pub async fn read_long_quality(caller: &Caller, window_s: i64) -> HttpResult<Quality> {
    let (now, places) = (caller.server.control.get_time(), caller.get_state().places.clone());
    let from = Some(now - jiff::SignedDuration::from_secs(window_s));
    let selection = parse_query(caller, &HistoryQuery { from, ..HistoryQuery::default() })?;
    Ok(run_in_slot(|| build_quality(&caller.server.history, &selection, &places, now)).await)
}

/// List the start and coverage of each stored hour; needs a control node's TLS client certificate
#[utoipa::path(get, path = "/v1/history/hours", responses((status = OK, body = Object)))]
async fn list_hours(_: ControlNode, server: Anonymous) -> Json<BTreeMap<i64, u64>> {
    Json(block_in_place(|| server.history.list_hours()))
}

/// Get the file of one hour; needs a control node's TLS client certificate
#[utoipa::path(get, path = "/v1/history/hours/{start}", params(("start" = i64, Path)),
    responses((status = OK, content_type = "application/octet-stream", body = String)))]
async fn get_hour(
    _: ControlNode,
    server: Anonymous,
    Path(start): Path<i64>,
) -> HttpResult<Vec<u8>> {
    let bytes = block_in_place(|| server.history.read_file(start));
    bytes.ok_or_else(|| HttpError::not_found("hour", &start.to_string()))
}
