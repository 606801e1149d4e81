//! The files of `data_dir/route-archive`, for other control nodes.

use axum::http::header::CONTENT_TYPE;
use tokio::task::block_in_place;

use super::prelude::*;
use super::recovery::ControlNode;
use crate::route_archive;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(list_archive_files)).routes(routes!(read_archive_file))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
struct FileQuery {
    name: String,
}

/// List the files of this node's route archive, oldest first
#[utoipa::path(get, path = "/v1/route-archive", responses((status = OK, body = Vec<String>)))]
async fn list_archive_files(_: ControlNode, server: Anonymous) -> JsonResult<Vec<String>> {
    let names = block_in_place(|| route_archive::list_file_names(&server.data_directory));
    names
        .map(Json)
        .map_err(|error| HttpError::invalid(format!("cannot list data_dir/route-archive: {error}")))
}

/// Read a file of this node's route archive
#[utoipa::path(get, path = "/v1/route-archive/file", params(FileQuery),
    responses((status = OK, description = "The file")))]
async fn read_archive_file(
    _: ControlNode,
    server: Anonymous,
    Query(FileQuery { name }): Query<FileQuery>,
) -> HttpResult<Response> {
    let content = block_in_place(|| route_archive::read_file(&server.data_directory, &name))
        .map_err(|error| HttpError::invalid(format!("cannot read {name:?}: {error}")))?;
    Ok(([(CONTENT_TYPE, "application/gzip")], content).into_response())
}
