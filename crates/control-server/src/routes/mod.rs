//! The API's endpoints, one module per subject, and its OpenAPI document.

mod access;
pub mod alerts;
mod announcements;
mod audit;
mod bridges;
mod changes;
mod credentials;
mod devices;
mod directory;
mod enrolments;
mod evacuations;
mod explain;
mod file_request;
mod guests;
mod history;
mod lines;
mod live;
mod openid;
mod pages;
mod person_timeline;
mod places;
mod rack_tokens;
mod recordings;
mod recovery;
mod renewal;
mod restore;
mod rosters;
mod rotation;
mod route_archive;
mod schedules;
mod scim;
mod sessions;
mod site_assets;
mod uploads;
mod user_sync;
mod voice;
mod webhooks;

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::routing::get;
use quayvox_api::types::{ApiError, ErrorCode};
use quayvox_routing::TextSearch;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};

pub(crate) use self::openid::UsedFlows;
use self::prelude::*;
use crate::analysis::to_timestamp;
use crate::http::{BodyBudget, attach_reservation};

/// What each module of endpoints needs.
mod prelude {
    pub use axum::response::{IntoResponse, Response};
    pub use utoipa_axum::routes;

    pub use crate::http::{Admin, Caller, Dispatcher, HttpError, HttpResult, Json, Path, Query};
    pub use crate::state::NodeState;

    pub(crate) type ApiRouter = utoipa_axum::router::OpenApiRouter<std::sync::Arc<crate::Server>>;
    /// The extractor of an endpoint that needs no token.
    pub(crate) type Anonymous = axum::extract::State<std::sync::Arc<crate::Server>>;
    pub type JsonResult<T> = HttpResult<Json<T>>;
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Quayvox", description = "Routes, presence and administration of a cluster"),
    security(("token" = [])),
    components(schemas(ApiError, quayvox_api::types::WebhookEvent))
)]
struct ApiDocument;

pub(crate) fn build_router(server: Arc<crate::Server>) -> Router {
    let (router, mut document) = ApiRouter::with_openapi(ApiDocument::openapi())
        .merge(access::build_router())
        .merge(alerts::build_router())
        .merge(announcements::build_router())
        .merge(audit::build_router())
        .merge(bridges::build_router())
        .merge(changes::build_router())
        .merge(credentials::build_router())
        .merge(devices::build_router())
        .merge(directory::build_router())
        .merge(enrolments::build_router())
        .merge(rack_tokens::build_router())
        .merge(evacuations::build_router())
        .merge(explain::build_router())
        .merge(guests::build_router())
        .merge(history::build_router())
        .merge(lines::build_router())
        .merge(live::build_router())
        .merge(openid::build_router())
        .merge(pages::build_router())
        .merge(places::build_router())
        .merge(recordings::build_router())
        .merge(recovery::build_router())
        .merge(restore::build_router())
        .merge(renewal::build_router())
        .merge(rosters::build_router())
        .merge(rotation::build_router())
        .merge(route_archive::build_router())
        .merge(schedules::build_router())
        .merge(sessions::build_router())
        .merge(site_assets::build_router())
        .merge(user_sync::build_router())
        .merge(voice::build_router())
        .merge(webhooks::build_router())
        .split_for_parts();
    add_shared_definitions(&mut document);
    router
        .route("/openapi.json", get(axum::Json(Arc::new(document))))
        .nest(scim::BASE_PATH, scim::build_router())
        .fallback(serve_console)
        .method_not_allowed_fallback(reject_unknown_endpoint)
        .layer(axum::middleware::from_fn_with_state(BodyBudget::default(), attach_reservation))
        .layer(axum::middleware::map_response(add_default_headers))
        .layer(axum::middleware::from_fn(allow_other_origins))
        .with_state(server)
}

fn add_shared_definitions(document: &mut utoipa::openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let error = ResponseBuilder::new()
        .description("Invalid (4xx), refused (503), or with an unknown outcome (504)")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ApiError"))))
        .build();
    for item in document.paths.paths.values_mut() {
        for operation in item.get.iter_mut().chain(&mut item.post) {
            for (status, response) in &mut operation.responses.responses {
                if let (Ok(status), RefOr::T(response)) = (status.parse::<StatusCode>(), response)
                    && response.description.is_empty()
                {
                    response.description = status.canonical_reason().unwrap_or_default().into();
                }
            }
            operation.responses.responses.insert("default".into(), error.clone().into());
        }
    }
}

async fn serve_console(method: Method, uri: Uri) -> HttpResult<Response> {
    let is_read = matches!(method, Method::GET | Method::HEAD);
    let Some(asset) = quayvox_console::find_asset(uri.path()).filter(|_| is_read) else {
        return Err(reject_unknown_endpoint(method, uri).await);
    };
    let headers = [
        (header::CONTENT_TYPE, asset.content_type),
        (header::CONTENT_SECURITY_POLICY, quayvox_console::CONTENT_SECURITY_POLICY),
    ];
    Ok((headers, asset.body).into_response())
}

async fn reject_unknown_endpoint(method: Method, uri: Uri) -> HttpError {
    let message = format!("{method} {} is not an endpoint; see /openapi.json", uri.path());
    HttpError::new(ErrorCode::NotFound, message)
}

async fn add_default_headers(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

/// Lets a console that another control node served fail over to this one. A browser never adds a
/// bearer token by itself, and a response to a request without one stays hidden from other origins.
async fn allow_other_origins(request: Request, next: Next) -> Response {
    let any_origin = [(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")];
    let is_sign_in = request.method() == Method::POST
        && ["/v1/session", "/v1/openid/authorization", "/v1/openid/session"]
            .contains(&request.uri().path());
    if request.method() == Method::OPTIONS {
        let preflight = [
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type"),
            (header::ACCESS_CONTROL_MAX_AGE, "7200"),
        ];
        (any_origin, preflight).into_response()
    } else if request.headers().contains_key(header::AUTHORIZATION) && !is_sign_in {
        let exposed_headers = [(header::ACCESS_CONTROL_EXPOSE_HEADERS, "date")];
        (any_origin, exposed_headers, next.run(request).await).into_response()
    } else {
        next.run(request).await
    }
}

/// Accepts each text that contains `search`, in any letter case or spelling.
fn build_text_filter(search: Option<&str>) -> impl Fn(&str) -> bool + use<> {
    let search = search.map(TextSearch::new);
    move |text| search.as_ref().is_none_or(|search| search.matches_text(text))
}

/// Returns the Unix time in milliseconds after `lifetime_s`.
fn compute_expiry(server: &crate::Server, lifetime_s: u64, max_lifetime_s: u64) -> HttpResult<i64> {
    if !(1..=max_lifetime_s).contains(&lifetime_s) {
        let message = format!("lifetime_s must be in 1..={max_lifetime_s}, got {lifetime_s}");
        return Err(HttpError::invalid(message));
    }
    Ok(server.control.get_time().as_millisecond() + lifetime_s as i64 * 1000)
}
