//! Accepts TLS connections, and serves HTTP/1.1 and HTTP/2 on them.

use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use quayvox_api::types::ErrorCode;
use quayvox_node::pki::Subject;
use quayvox_node::process::raise_file_limit;
use quayvox_node::trust::{KeyHash, hash_certificate_key};
use quayvox_protocol::confinement::confine_panic;
use quayvox_protocol::transport::Identity;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

use super::HttpError;
use super::stall::{ConnectionCloser, STALL_TIMEOUT};

const MAX_CONNECTION_COUNT: usize = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(4);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A request extension that describes the client's connection.
#[derive(Clone, Copy)]
pub struct Peer {
    pub address: IpAddr,
    /// The subject of a verified client certificate; see `Authorities::authenticate_peer`.
    pub identity: Option<Identity>,
    pub key_hash: Option<KeyHash>,
    pub accepted_at: Instant,
}

/// Serves until `shutdown` completes, and then until open requests have been answered.
pub async fn serve_connections(
    listener: TcpListener,
    acceptor: TlsAcceptor,
    router: Router,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    // The other half of the descriptors stays available for the disk and for monitoring.
    let max_connection_count = MAX_CONNECTION_COUNT.min(raise_file_limit()? as usize / 2);
    let permits = Arc::new(Semaphore::new(max_connection_count));
    let connections = GracefulShutdown::new();
    let router = router.layer(axum::middleware::from_fn(confine_handler_panic));
    let mut shutdown = std::pin::pin!(shutdown);
    loop {
        tokio::select! {
            () = &mut shutdown => break,
            accepted = listener.accept() => match (accepted, permits.clone().try_acquire_owned()) {
                (Ok((stream, _)), Ok(permit)) => {
                    let watcher = connections.watcher();
                    let serve = serve_connection(stream, acceptor.clone(), router.clone(), watcher);
                    tokio::spawn(async move {
                        if let Err(error) = serve.await {
                            tracing::debug!(%error, "API connection failed");
                        }
                        drop(permit);
                    });
                }
                (Ok(_), Err(_)) => tracing::debug!(max_connection_count, "API connection refused"),
                (Err(error), _) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
    drop(listener);
    connections.shutdown().await;
    Ok(())
}

/// Handlers read immutable copies of the state, so a panic in one damages nothing.
async fn confine_handler_panic(request: Request, next: Next) -> Response {
    let mut response = std::pin::pin!(next.run(request));
    let build_error = || {
        let message = "the request caused an internal error; see the control node's log";
        HttpError::new(ErrorCode::Unknown, message).into_response().into()
    };
    std::future::poll_fn(|context| {
        confine_panic(|| response.as_mut().poll(context)).unwrap_or_else(build_error)
    })
    .await
}

async fn serve_connection(
    stream: TcpStream,
    acceptor: TlsAcceptor,
    router: Router,
    watcher: Watcher,
) -> Result<(), axum::BoxError> {
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    let (address, accepted_at) = (stream.peer_addr()?.ip(), Instant::now());
    let socket = stream.as_raw_fd();
    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    let session = stream.get_ref().1;
    let certificate = session.peer_certificates().and_then(<[_]>::first);
    let subject = certificate.and_then(|certificate| Subject::from_der(certificate).ok());
    let key_hash = certificate.and_then(|certificate| hash_certificate_key(certificate).ok());
    let peer =
        Peer { address, key_hash, accepted_at, identity: subject.map(|subject| subject.identity) };

    // Protocol detection has no timeout, so ALPN decides.
    let builder = Builder::new(TokioExecutor::new());
    let is_http2 = session.alpn_protocol() == Some(b"h2");
    let mut builder = if is_http2 { builder.http2_only() } else { builder.http1_only() };
    builder.http1().timer(TokioTimer::new());
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(STALL_TIMEOUT - KEEP_ALIVE_INTERVAL);
    let closer = ConnectionCloser::default();
    let service =
        TowerToHyperService::new((Extension(peer), Extension(closer.clone())).layer(router));
    tokio::select! {
        result = watcher.watch(builder.serve_connection(TokioIo::new(stream), service)) => result,
        () = closer.wait_for_request() => Err("the client has stopped reading a stream".into()),
        () = closer.wait_for_shrinking_window(socket), if !is_http2 => {
            Err("the client's receive window only shrinks".into())
        }
    }
}
