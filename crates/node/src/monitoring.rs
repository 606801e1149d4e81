//! Plain HTTP endpoints for monitoring: `/metrics`, `/healthz`, `/readyz` and `/status`.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::routing::get;
use axum::serve::Listener;
use axum::{Json, Router};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use quayvox_protocol::confinement::get_confined_panic_count;
use tokio::task::JoinHandle;

use crate::logging::get_lost_record_count;

/// A further connection closes the oldest, so that leaked ones cannot use up the descriptors.
const MAX_CONNECTION_COUNT: usize = 64;
/// Covers a connection's one request and its response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A server's state, read by the monitoring thread for each request.
pub trait Monitor: Send + Sync + 'static {
    /// Samples with the same name must be adjacent.
    fn collect_metrics(&self) -> Vec<Metric>;
    /// Returns the reason if the process needs a restart.
    fn check_health(&self) -> Result<(), String>;
    /// Returns the reason if the node is not serving.
    fn check_readiness(&self) -> Result<(), String>;
    fn get_status(&self) -> serde_json::Value;
}

/// One sample. The exported name has the prefix `quayvox_`, and for a counter the suffix `_total`.
#[derive(Clone, Debug)]
pub struct Metric {
    name: &'static str,
    help: &'static str,
    kind: MetricType,
    labels: Vec<(&'static str, String)>,
    value: f64,
}

impl Metric {
    pub fn new_counter(name: &'static str, help: &'static str, value: u64) -> Self {
        Self { kind: MetricType::Counter, ..Self::new_gauge(name, help, value as f64) }
    }

    pub fn new_gauge(name: &'static str, help: &'static str, value: f64) -> Self {
        Self { name, help, kind: MetricType::Gauge, labels: Vec::new(), value }
    }

    pub fn with_label(mut self, name: &'static str, value: impl ToString) -> Self {
        self.labels.push((name, value.to_string()));
        self
    }
}

#[derive(Debug)]
struct Samples(Vec<Metric>);

impl Collector for Samples {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        for family in self.0.chunk_by(|left, right| left.name == right.name) {
            let Metric { name, help, kind, .. } = family[0];
            let mut family_encoder = encoder.encode_descriptor(name, help, None, kind)?;
            for sample in family {
                let mut encoder = family_encoder.encode_family(&sample.labels)?;
                match kind {
                    MetricType::Counter => {
                        encoder.encode_counter::<NoLabelSet, _, f64>(&sample.value, None)?;
                    }
                    _ => encoder.encode_gauge(&sample.value)?,
                }
            }
        }
        Ok(())
    }
}

pub fn build_transport_metrics(statistics: &crate::quic::Statistics) -> Vec<Metric> {
    let count_handshakes = |result, value| {
        Metric::new_counter("quic_handshakes", "QUIC handshakes", value)
            .with_label("result", result)
    };
    let count_datagrams = |event, value| {
        Metric::new_counter("quic_datagrams", "QUIC datagrams", value).with_label("event", event)
    };
    vec![
        Metric::new_gauge(
            "quic_connections",
            "QUIC connections",
            statistics.connection_count as f64,
        ),
        count_handshakes("completed", statistics.completed_handshakes),
        count_handshakes("failed", statistics.failed_handshakes),
        count_datagrams("received", statistics.received_datagrams),
        count_datagrams("dropped", statistics.dropped_datagrams),
        count_datagrams("sent", statistics.sent_datagrams),
        Metric::new_counter("quic_sent_bytes", "UDP payload sent by QUIC", statistics.sent_bytes),
        Metric::new_gauge(
            "certificate_expiry_timestamp_seconds",
            "Unix time at which the node's certificate expires",
            statistics.certificate_expiry as f64,
        ),
    ]
}

/// Encodes `metrics`, and those that every process has, in the OpenMetrics text format.
pub fn encode_metrics(mut metrics: Vec<Metric>) -> String {
    metrics.extend([
        Metric::new_counter(
            "lost_log_records",
            "Log records that were not written",
            get_lost_record_count(),
        ),
        Metric::new_counter(
            "confined_panics",
            "Panics that cost only their input",
            get_confined_panic_count(),
        ),
    ]);
    let mut registry = Registry::with_prefix("quayvox");
    registry.register_collector(Box::new(Samples(metrics)));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a String cannot fail");
    text
}

/// Serves the endpoints on a thread until the process exits, and returns the bound address.
pub fn spawn_monitoring_server(
    address: SocketAddr,
    monitor: Arc<dyn Monitor>,
) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind(address).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot bind monitoring_listen {address}: {error}"))
    })?;
    listener.set_nonblocking(true)?;
    let bound_address = listener.local_addr()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let serve = serve_connections(listener, create_router(monitor));
    std::thread::Builder::new().name("monitoring".into()).spawn(move || runtime.block_on(serve))?;
    Ok(bound_address)
}

async fn serve_connections(mut listener: tokio::net::TcpListener, router: Router) {
    let mut connections: VecDeque<JoinHandle<_>> = VecDeque::new();
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= MAX_CONNECTION_COUNT
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
            let _cancelled = oldest.await;
        }
        let service = TowerToHyperService::new(router.clone());
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        connections.push_back(tokio::spawn(tokio::time::timeout(CONNECTION_TIMEOUT, connection)));
    }
}

fn create_router(monitor: Arc<dyn Monitor>) -> Router {
    type State = axum::extract::State<Arc<dyn Monitor>>;
    let get_metrics = async |monitor: State| {
        ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], encode_metrics(monitor.collect_metrics()))
    };
    Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(async |monitor: State| format_check(monitor.check_health())))
        .route("/readyz", get(async |monitor: State| format_check(monitor.check_readiness())))
        .route("/status", get(async |monitor: State| Json(monitor.get_status())))
        .with_state(monitor)
}

fn format_check(result: Result<(), String>) -> (StatusCode, String) {
    match result {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}
