//! The names of access points.

use quayvox_api::types::{Place, PlaceImport, PlaceImportQuery};
use quayvox_control::{self as control, Command};
use quayvox_protocol::access::format_bssid;
use quayvox_roster::PlaceList;
use tokio::task::block_in_place;

use super::prelude::*;
use super::uploads::parse_upload;
use crate::http::Body;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(list_places)).routes(routes!(import_places))
}

/// List the named access points, by site and name
#[utoipa::path(get, path = "/v1/places", responses((status = OK, body = Vec<Place>)))]
async fn list_places(caller: Caller) -> JsonResult<Vec<Place>> {
    let state = caller.read_state().await?;
    let mut places = Vec::from_iter(state.places.iter_places().map(|place| Place {
        bssid: format_bssid(place.bssid),
        name: place.name.clone(),
        site: place.site.clone(),
    }));
    places.sort_by(|left, right| (&left.site, &left.name).cmp(&(&right.site, &right.name)));
    Ok(Json(places))
}

/// Name access points from a CSV or XLSX file with the columns BSSID, Name and Site
#[utoipa::path(post, path = "/v1/places/import", params(PlaceImportQuery),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, body = PlaceImport)))]
async fn import_places(
    caller: Admin,
    Query(query): Query<PlaceImportQuery>,
    Body(bytes): Body,
) -> JsonResult<PlaceImport> {
    let state = caller.read_state().await?;
    let (permit, list) = parse_upload(|| PlaceList::parse(&bytes, query.sheet.as_deref())).await?;
    let rows = block_in_place(|| list.resolve_rows(&state.snapshot.topology));
    drop(permit);
    let places =
        Vec::from_iter(rows.map_err(HttpError::invalid)?.into_iter().map(|row| control::Place {
            bssid: row.bssid,
            name: row.name,
            site: row.site,
        }));
    let imported_count = places.len();
    let import = control::PlaceImport { places, replaces_all: query.replace };
    caller.submit_command(&query.key, Command::ImportPlaces(import)).await?;
    Ok(Json(PlaceImport { imported_count, total_count: caller.get_state().places.count_places() }))
}
