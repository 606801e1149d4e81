//! SCIM's forms of authentication, bodies and errors.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, HOST};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use quayvox_roster::scim::InvalidRequest;
use serde_json::{Value, json};

use super::BASE_PATH;
use crate::Server;
use crate::http::{Body, Dispatcher, HttpError, Query};

/// In bytes. A user with a photo fits.
const MAX_BODY_SIZE: usize = 1 << 20;

pub type ScimResult<T> = Result<T, ScimError>;

pub struct ScimError {
    pub status: StatusCode,
    pub scim_type: Option<&'static str>,
    pub detail: String,
}

impl ScimError {
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        Self { status, scim_type: None, detail: detail.to_string() }
    }

    pub fn reject_unknown_id(id: &str) -> Self {
        Self::new(StatusCode::NOT_FOUND, format!("no resource has the id {id:?}"))
    }

    pub fn reject_duplicate(detail: String) -> Self {
        Self { scim_type: Some("uniqueness"), ..Self::new(StatusCode::CONFLICT, detail) }
    }
}

impl From<HttpError> for ScimError {
    fn from(HttpError(error): HttpError) -> Self {
        let status = StatusCode::from_u16(error.code.get_http_status());
        Self::new(status.expect("each code has a valid status"), error.message)
    }
}

impl From<InvalidRequest> for ScimError {
    fn from(InvalidRequest { scim_type, detail }: InvalidRequest) -> Self {
        Self { status: StatusCode::BAD_REQUEST, scim_type: Some(scim_type), detail }
    }
}

impl IntoResponse for ScimError {
    fn into_response(self) -> Response {
        let mut error = json!({
            "schemas": ["urn:ietf:params:scim:api:messages:2.0:Error"],
            "status": self.status.as_str(),
            "detail": self.detail,
        });
        if let Some(scim_type) = self.scim_type {
            error["scimType"] = scim_type.into();
        }
        (self.status, Document(error)).into_response()
    }
}

/// A JSON body.
pub struct Document(pub Value);

impl IntoResponse for Document {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, "application/scim+json")], self.0.to_string()).into_response()
    }
}

impl<S: Sync> FromRequest<S> for Document {
    type Rejection = ScimError;

    async fn from_request(request: Request, _: &S) -> ScimResult<Self> {
        let Body(body) = Body::read_with_limit(request, MAX_BODY_SIZE).await?;
        let reject_syntax =
            |error| InvalidRequest::new("invalidSyntax", format!("invalid JSON body: {error}"));
        Ok(Self(serde_json::from_slice(&body).map_err(reject_syntax)?))
    }
}

/// `start_index` counts from 1.
pub fn build_list(total_count: usize, start_index: usize, resources: Vec<Value>) -> Document {
    Document(json!({
        "schemas": ["urn:ietf:params:scim:api:messages:2.0:ListResponse"],
        "totalResults": total_count,
        "startIndex": start_index,
        "itemsPerPage": resources.len(),
        "Resources": resources,
    }))
}

/// The sender of a request, who may change the people of all sites.
pub struct Provider {
    pub caller: Dispatcher,
    /// As the provider addressed this node.
    pub base_url: String,
    /// The query string, as an object.
    pub parameters: Value,
}

impl FromRequestParts<Arc<Server>> for Provider {
    type Rejection = ScimError;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> ScimResult<Self> {
        let caller = Dispatcher::from_request_parts(parts, server).await?;
        if !caller.permissions.sites.is_empty() {
            let detail =
                format!("{:?} is limited to sites; SCIM needs a token for all", caller.actor);
            return Err(ScimError::new(StatusCode::FORBIDDEN, detail));
        }
        let Query(parameters) = Query::from_request_parts(parts, server).await?;
        let host = parts.headers.get(HOST).and_then(|host| host.to_str().ok());
        let host = host.or(parts.uri.authority().map(|authority| authority.as_str()));
        let origin = host.map(|host| format!("https://{host}")).unwrap_or_default();
        Ok(Self { caller, base_url: origin + BASE_PATH, parameters: Value::Object(parameters) })
    }
}
