//! SCIM 2.0 for users, under `/scim/v2`. It describes itself, so the OpenAPI document omits it.

mod edits;
mod http;
mod users;

use std::sync::Arc;

use axum::Router;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::{get, post};
use quayvox_roster::scim::{build_config, build_resource_types, build_schemas};
use serde_json::Value;

use self::http::{Document, Provider, ScimError, ScimResult, build_list};
use crate::Server;

pub const BASE_PATH: &str = "/scim/v2";

pub fn build_router() -> Router<Arc<Server>> {
    let user_routes = get(users::get_user)
        .put(users::replace_user)
        .patch(users::patch_user)
        .delete(users::delete_user);
    Router::new()
        .route("/ServiceProviderConfig", get(get_config))
        .route("/ResourceTypes", get(list_resource_types))
        .route("/ResourceTypes/{id}", get(get_resource_type))
        .route("/Schemas", get(list_schemas))
        .route("/Schemas/{id}", get(get_schema))
        .route("/Users", get(users::list_users).post(users::create_user))
        .route("/Users/{id}", user_routes)
        .route("/Users/.search", post(users::search_users))
        .route("/.search", post(users::search_users))
        .fallback(async || ScimError::new(StatusCode::NOT_FOUND, "only /Users is provided"))
        .method_not_allowed_fallback(async || {
            ScimError::new(StatusCode::METHOD_NOT_ALLOWED, "the endpoint lacks this method")
        })
}

async fn get_config(provider: Provider) -> Document {
    Document(build_config(&provider.base_url))
}

async fn list_resource_types(provider: Provider) -> Document {
    list_documents(build_resource_types(&provider.base_url))
}

async fn get_resource_type(provider: Provider, Path(id): Path<String>) -> ScimResult<Document> {
    select_document(build_resource_types(&provider.base_url), &id)
}

async fn list_schemas(provider: Provider) -> Document {
    list_documents(collect_schemas(&provider))
}

async fn get_schema(provider: Provider, Path(id): Path<String>) -> ScimResult<Document> {
    select_document(collect_schemas(&provider), &id)
}

fn collect_schemas(provider: &Provider) -> Vec<Value> {
    build_schemas(&provider.base_url, provider.caller.get_state().get_topology())
}

fn list_documents(documents: Vec<Value>) -> Document {
    build_list(documents.len(), 1, documents)
}

fn select_document(documents: Vec<Value>, id: &str) -> ScimResult<Document> {
    let document = documents.into_iter().find(|document| document["id"] == id);
    document.map(Document).ok_or_else(|| ScimError::reject_unknown_id(id))
}
