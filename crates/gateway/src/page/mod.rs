//! The relay's HTTPS server, on the TCP port of its address. It serves the worker's page, forwards
//! enrolments and renewals to the control nodes, and tunnels datagrams where UDP is blocked.

mod assets;
mod certificate;
mod control;
mod listener;
mod websocket;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderValue, header};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use quayvox_node::{Clock, Credentials, NodeConfig};
use quayvox_transport::quic::tunnel::TUNNEL_PATH;

use self::certificate::PageCertificate;
use self::control::ControlProxy;
use crate::{CertificateSchedule, SharedStatistics};

/// A check holds three certificates, a signing request and two signatures.
const MAX_BODY_SIZE: usize = 32 << 10;

/// For compression and the disk.
const MAX_BLOCKING_THREAD_COUNT: usize = 4;

struct PageServer {
    address: SocketAddr,
    clock: Clock,
    control: ControlProxy,
    tunnel_certificates: CertificateSchedule,
    statistics: SharedStatistics,
}

type SharedServer = State<Arc<PageServer>>;

/// Serves on a thread until the process exits. `address` is the one that the relay has bound for UDP.
pub fn spawn_page_server(
    config: &NodeConfig,
    address: SocketAddr,
    credentials: &Credentials,
    statistics: SharedStatistics,
) -> anyhow::Result<()> {
    let certificate = Arc::new(PageCertificate::load(config)?);
    let acceptor = certificate.clone().build_acceptor()?;
    let server = Arc::new(PageServer {
        address,
        clock: Clock::new(),
        control: ControlProxy::new(config.credentials.clone()),
        tunnel_certificates: CertificateSchedule::new(credentials.get_device_key())?,
        statistics,
    });
    let router = Router::new()
        .route("/gateway", get(describe_gateway))
        .route("/enrol", post(control::forward_enrolment))
        .route("/check", post(control::forward_check))
        .route(TUNNEL_PATH, get(websocket::open_tunnel))
        .fallback(get(assets::serve_asset))
        .layer(DefaultBodyLimit::max(MAX_BODY_SIZE))
        .layer(axum::middleware::map_response(add_default_headers))
        .with_state(server.clone());
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .build()?;
    std::thread::Builder::new().name("page".into()).spawn(move || {
        runtime.block_on(async {
            tokio::join!(
                listener::serve_connections(&server, acceptor, router),
                certificate.renew_periodically(&server.control),
            )
        })
    })?;
    Ok(())
}

/// An answer also tells the page that this relay runs, with no control node.
async fn describe_gateway(server: SharedServer) -> Json<serde_json::Value> {
    let hashes = server.tunnel_certificates.compute_hashes(SystemTime::now());
    let hashes = Vec::from_iter(hashes.iter().map(|hash| data_encoding::BASE64.encode(hash)));
    Json(serde_json::json!({ "certificate_hashes": hashes }))
}

async fn add_default_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CACHE_CONTROL.as_str(), "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS.as_str(), "nosniff"),
        // A page uses every relay, and no request carries a credential that a browser adds by itself.
        (header::ACCESS_CONTROL_ALLOW_ORIGIN.as_str(), "*"),
        // The page needs `SharedArrayBuffer` to sign with its key.
        ("cross-origin-opener-policy", "same-origin"),
        ("cross-origin-embedder-policy", "require-corp"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
