//! Plain HTTP endpoints for monitoring: `/metrics`, `/healthz`, `/readyz` and `/status`.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use axum::http::{StatusCode, header};
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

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

/// Encodes `metrics` in the OpenMetrics text format.
pub fn encode_metrics(metrics: Vec<Metric>) -> String {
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
    let serve = async {
        axum::serve(tokio::net::TcpListener::from_std(listener)?, create_router(monitor)).await
    };
    std::thread::Builder::new().name("monitoring".into()).spawn(move || {
        if let Err(error) = runtime.block_on(serve) {
            tracing::error!(%error, "the monitoring server stopped");
        }
    })?;
    Ok(bound_address)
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
