//! The endpoints of `/Users`.

use std::sync::Arc;

use axum::extract::Path;
use axum::http::StatusCode;
use axum::http::header::LOCATION;
use axum::response::{IntoResponse, Response};
use quayvox_control::ProvisionedUser;
use quayvox_roster::scim::{
    Attribute, Filter, InvalidRequest, MAX_PAGE_SIZE, Projection, UserResource, get_member,
};
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::edits::{Edit, load_user, submit_edit};
use super::http::{Document, Provider, ScimError, ScimResult, build_list};
use crate::analysis::to_timestamp;
use crate::state::NodeState;

/// Above the number of attributes that RFC 7643 defines.
const MAX_PATH_COUNT: usize = 128;

pub async fn get_user(provider: Provider, Path(id): Path<String>) -> ScimResult<Document> {
    describe_user(&provider, &*provider.caller.read_state().await?, &id)
}

pub async fn create_user(provider: Provider, Document(body): Document) -> ScimResult<Response> {
    let id = quayvox_api::generate_key();
    submit_edit(&provider.caller, &id, Edit::Create(UserResource::from_body(&body)?)).await?;
    let document = describe_user(&provider, &provider.caller.get_state(), &id)?;
    let location = [(LOCATION, build_location(&provider, &id))];
    Ok((StatusCode::CREATED, location, document).into_response())
}

pub async fn replace_user(
    provider: Provider,
    Path(id): Path<String>,
    Document(body): Document,
) -> ScimResult<Document> {
    submit_edit(&provider.caller, &id, Edit::Replace(UserResource::from_body(&body)?)).await?;
    describe_user(&provider, &provider.caller.get_state(), &id)
}

pub async fn patch_user(
    provider: Provider,
    Path(id): Path<String>,
    Document(body): Document,
) -> ScimResult<Document> {
    submit_edit(&provider.caller, &id, Edit::Patch(body)).await?;
    describe_user(&provider, &provider.caller.get_state(), &id)
}

pub async fn delete_user(provider: Provider, Path(id): Path<String>) -> ScimResult<StatusCode> {
    submit_edit(&provider.caller, &id, Edit::Delete).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn list_users(provider: Provider) -> ScimResult<Document> {
    find_users(&provider, &provider.parameters).await
}

pub async fn search_users(provider: Provider, Document(body): Document) -> ScimResult<Document> {
    find_users(&provider, &body).await
}

async fn find_users(provider: &Provider, parameters: &Value) -> ScimResult<Document> {
    let filter = match get_member(parameters, "filter") {
        None | Some(Value::Null) => Filter::default(),
        Some(text) => Filter::parse(text.as_str().unwrap_or_default())?,
    };
    let start_index = parse_count(parameters, "startIndex")?.unwrap_or(1).max(1);
    let page_size = parse_count(parameters, "count")?.unwrap_or(MAX_PAGE_SIZE).min(MAX_PAGE_SIZE);
    let state = provider.caller.read_state().await?;
    block_in_place(|| {
        let (records, projection) = (select_records(&state, &filter), parse_projection(parameters));
        let page = records.iter().skip(start_index - 1).take(page_size);
        let page = page.map(|record| build_document(provider, &state, record, &projection));
        Ok(build_list(records.len(), start_index, page.collect()))
    })
}

fn select_records<'a>(state: &'a NodeState, filter: &Filter) -> Vec<&'a Arc<ProvisionedUser>> {
    let users = &state.provisioned_users;
    let mut records = match filter.get_required_text(Attribute::UserName) {
        Some(user_name) => Vec::from_iter(users.find_by_user_name(user_name)),
        None => users.records.values().collect(),
    };
    if let Some(external_id) = filter.get_required_text(Attribute::ExternalId) {
        records.retain(|record| record.external_id.as_deref() == Some(external_id));
    }
    records.retain(|record| filter.is_empty() || filter.matches_user(&load_user(state, record).0));
    records
}

/// A negative number counts as 0.
fn parse_count(parameters: &Value, name: &str) -> Result<Option<usize>, InvalidRequest> {
    let Some(value) = get_member(parameters, name).filter(|value| !value.is_null()) else {
        return Ok(None);
    };
    match value.as_i64().or_else(|| value.as_str()?.parse().ok()) {
        Some(number) => Ok(Some(number.try_into().unwrap_or_default())),
        None => Err(InvalidRequest::new(
            "invalidValue",
            format!("{name} must be an integer, got {value}"),
        )),
    }
}

/// A query string separates paths with commas, and a search's body has arrays.
fn parse_projection(parameters: &Value) -> Projection {
    let [included_paths, excluded_paths] = ["attributes", "excludedAttributes"].map(|name| {
        let value = get_member(parameters, name).unwrap_or(&Value::Null);
        let items = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
        let paths =
            items.iter().filter_map(Value::as_str).flat_map(|text| text.split_terminator(','));
        // Each path is compared with each value of a page.
        paths.take(MAX_PATH_COUNT).map(String::from).collect()
    });
    Projection { included_paths, excluded_paths }
}

fn build_location(provider: &Provider, id: &str) -> String {
    format!("{}/Users/{id}", provider.base_url)
}

fn describe_user(provider: &Provider, state: &NodeState, id: &str) -> ScimResult<Document> {
    let record = state.provisioned_users.records.get(id);
    let record = record.ok_or_else(|| ScimError::reject_unknown_id(id))?;
    Ok(Document(build_document(provider, state, record, &parse_projection(&provider.parameters))))
}

fn build_document(
    provider: &Provider,
    state: &NodeState,
    record: &ProvisionedUser,
    projection: &Projection,
) -> Value {
    let meta = json!({
        "resourceType": "User",
        "created": to_timestamp(record.created_at_ms),
        "lastModified": to_timestamp(record.modified_at_ms),
        "location": build_location(provider, &record.id),
    });
    load_user(state, record).0.build_document(&record.id, meta, projection)
}
