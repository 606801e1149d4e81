//! Forwards a page's enrolment and renewal. No other request reaches a control node.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::SystemTime;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use quayvox_api::types::{
    ApiError, CredentialsCheck, CredentialsUpdate, EnrolmentRequest, ErrorCode,
};
use quayvox_api::{Client, Request, RequestError};
use quayvox_node::renewal::collect_api_addresses;
use quayvox_node::{Credentials, build_client_config};
use quayvox_protocol::time::LocalTime;
use quayvox_relay::rate_limit::RateLimiter;
use quayvox_routing::{Role, SiteId};
use serde::de::DeserializeOwned;

use super::SharedServer;
use super::listener::AnonymousPermit;

const MAX_REQUESTS_PER_SECOND: u64 = 100;
const MAX_REQUESTS_PER_SECOND_AND_IP: u64 = 10;
const MAX_REQUEST_BURST_COUNT: u64 = 50;
/// Addresses share limiters by their hash, which bounds the memory.
const IP_LIMITER_COUNT: usize = 1024;

pub(super) struct Cluster {
    pub client: Client,
    pub credentials: Credentials,
    /// Of the credentials file, which the relay's renewal thread keeps current.
    modification_time: Option<SystemTime>,
}

impl Cluster {
    fn load(
        credentials_path: &Path,
        modification_time: Option<SystemTime>,
    ) -> anyhow::Result<Self> {
        let credentials = Credentials::load(credentials_path)?;
        let addresses = collect_api_addresses(&credentials.topology, false);
        let client = Client::new(build_client_config(&addresses, &credentials.tls))?;
        Ok(Self { client, credentials, modification_time })
    }
}

struct RequestLimiter {
    total: RateLimiter<MAX_REQUESTS_PER_SECOND, MAX_REQUESTS_PER_SECOND>,
    by_ip: Vec<RateLimiter<MAX_REQUESTS_PER_SECOND_AND_IP, MAX_REQUEST_BURST_COUNT>>,
    hasher: RandomState,
}

pub(super) struct ControlProxy {
    credentials_path: PathBuf,
    cluster: tokio::sync::Mutex<Weak<Cluster>>,
    limiter: Mutex<RequestLimiter>,
}

impl ControlProxy {
    pub fn new(credentials_path: PathBuf) -> Self {
        let by_ip = vec![RateLimiter::default(); IP_LIMITER_COUNT];
        let limiter =
            RequestLimiter { total: RateLimiter::default(), by_ip, hasher: RandomState::new() };
        Self { credentials_path, cluster: Default::default(), limiter: limiter.into() }
    }

    pub fn read_modification_time(&self) -> Option<SystemTime> {
        self.credentials_path.metadata().and_then(|metadata| metadata.modified()).ok()
    }

    /// Concurrent requests share their connections, and an idle relay holds none.
    pub async fn get_cluster(&self) -> anyhow::Result<Arc<Cluster>> {
        let mut shared = self.cluster.lock().await;
        let time = self.read_modification_time();
        let is_current = |cluster: &Arc<Cluster>| cluster.modification_time == time;
        if let Some(cluster) = shared.upgrade().filter(is_current) {
            return Ok(cluster);
        }
        let path = self.credentials_path.clone();
        let cluster =
            Arc::new(tokio::task::spawn_blocking(move || Cluster::load(&path, time)).await??);
        *shared = Arc::downgrade(&cluster);
        Ok(cluster)
    }

    async fn admit_request(&self, now: LocalTime, ip: IpAddr) -> Result<Arc<Cluster>, PageError> {
        let is_admitted = {
            let RequestLimiter { total, by_ip, hasher } =
                &mut *self.limiter.lock().expect("no panic while locked");
            by_ip[hasher.hash_one(ip) as usize % IP_LIMITER_COUNT].try_acquire(now)
                && total.try_acquire(now)
        };
        if !is_admitted {
            return Err(PageError::new(ErrorCode::RateLimited, "too many requests; try again"));
        }
        Ok(self.get_cluster().await.map_err(|error| RequestError::Refused(error.to_string()))?)
    }
}

pub(super) struct PageError(ApiError);

impl PageError {
    fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(ApiError { code, message: message.to_string(), committed: false })
    }
}

impl From<RequestError> for PageError {
    fn from(error: RequestError) -> Self {
        let code = match error {
            RequestError::Invalid(error) => return Self(error),
            RequestError::Refused(_) => ErrorCode::Refused,
            RequestError::Unknown(_) => ErrorCode::Unknown,
        };
        // The reason may name addresses of control nodes.
        tracing::debug!(%error, "cannot forward a page's request");
        Self::new(code, "the control nodes do not answer; try again")
    }
}

impl IntoResponse for PageError {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.get_http_status());
        (status.expect("each code has a valid status"), Json(self.0)).into_response()
    }
}

/// Ignores the content type, so that a page on another relay needs no preflight request.
fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, PageError> {
    serde_json::from_slice(body).map_err(|error| PageError::new(ErrorCode::Invalid, error))
}

pub(super) async fn forward_enrolment(
    server: SharedServer,
    permit: Extension<AnonymousPermit>,
    body: Bytes,
) -> Result<Response, PageError> {
    let request = Request::post_json("/v1/enrol/page", &parse_body::<EnrolmentRequest>(&body)?);
    let cluster = server.control.admit_request(server.clock.now(), permit.ip).await?;
    let grant = cluster.client.send_request(request).await?;
    Ok(([(header::CONTENT_TYPE, "application/json")], grant).into_response())
}

/// The answer has the topology too, which a page needs after all of its relays were replaced.
pub(super) async fn forward_check(
    server: SharedServer,
    permit: Extension<AnonymousPermit>,
    body: Bytes,
) -> Result<Json<serde_json::Value>, PageError> {
    #[derive(serde::Deserialize)]
    struct CheckRequest {
        check: CredentialsCheck,
        site: SiteId,
    }
    let CheckRequest { check, site } = parse_body(&body)?;
    let cluster = server.control.admit_request(server.clock.now(), permit.ip).await?;
    let request = Request::post_json("/v1/certificates/check", &check).mark_read_only();
    let update: CredentialsUpdate = cluster.client.fetch_json(request).await?;
    let mut topology =
        cluster.credentials.topology.build_headset_slice(&[site, cluster.credentials.site]);
    topology.nodes.retain(|_, node| node.role == Role::Relay);
    Ok(Json(serde_json::json!({ "update": update, "topology": topology })))
}
