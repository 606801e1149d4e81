//! Answers the monitoring endpoints by querying each thread, which also proves that it runs.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use quayvox_node::config::Backend;
use quayvox_node::monitoring::{Metric, Monitor, build_transport_metrics};
use quayvox_relay::{Counters, RelayStatus};
use serde_json::json;

use crate::coordinator::{CoordinatorInput, CoordinatorReport};
use crate::datapath::DatapathState;
use crate::mailbox::Mailbox;
use crate::worker::{WorkerInput, WorkerReport};

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct RelayMonitor {
    pub name: String,
    pub data_directory: std::path::PathBuf,
    pub coordinator: Mailbox<CoordinatorInput>,
    pub gateway: quayvox_gateway::SharedStatistics,
    pub datapath: Arc<DatapathState>,
    pub workers: Vec<Mailbox<WorkerInput>>,
}

struct Report {
    coordinator: CoordinatorReport,
    totals: BTreeMap<&'static str, u64>,
    drops: BTreeMap<&'static str, u64>,
}

fn query_thread<Input, Reply>(
    mailbox: &Mailbox<Input>,
    create_input: impl FnOnce(mpsc::Sender<Reply>) -> Input,
) -> Result<Reply, String> {
    let (sender, receiver) = mpsc::channel();
    mailbox.send(create_input(sender));
    receiver
        .recv_timeout(QUERY_TIMEOUT)
        .map_err(|_| format!("a relay thread did not respond within {QUERY_TIMEOUT:?}"))
}

impl RelayMonitor {
    fn collect_report(&self) -> Result<Report, String> {
        let workers = self.workers.iter().map(|worker| query_thread(worker, WorkerInput::Report));
        let workers = workers.collect::<Result<Vec<_>, _>>()?;
        let sum = |get_count: fn(&WorkerReport) -> u64| workers.iter().map(get_count).sum();
        let counters: Counters = workers.iter().map(|worker| &worker.counters).sum();
        let shell_totals = [
            ("bypass_datagrams_sent", sum(|worker| worker.sender.bypass_count)),
            ("bypass_datagrams_received", sum(|worker| worker.received_bypass_count)),
        ];
        let shell_drops = [
            ("send_error", sum(|worker| worker.sender.error_count)),
            ("xdp_socket_full", sum(|worker| worker.xdp_drop_count)),
            ("worker_ring_full", sum(|worker| worker.mesh_drop_count)),
        ];
        let shell_drops = self.gateway.get_statistics().iter_drop_counts().chain(shell_drops);
        Ok(Report {
            coordinator: query_thread(&self.coordinator, CoordinatorInput::Report)?,
            totals: counters.iter_counts().chain(shell_totals).collect(),
            drops: counters.iter_drop_counts().chain(shell_drops).collect(),
        })
    }
}

impl Monitor for RelayMonitor {
    fn collect_metrics(&self) -> Vec<Metric> {
        let Ok(report) = self.collect_report() else { return Vec::new() };
        let mut metrics = build_transport_metrics(&report.coordinator.transport);
        metrics.push(quayvox_node::disk::build_damage_metric(&self.data_directory));
        metrics.extend(convert_status(&report.coordinator.status));
        let tunnel_count = self.gateway.get_statistics().tunnel_count as f64;
        metrics.push(Metric::new_gauge("relay_browser_tunnels", "Open tunnels", tunnel_count));
        let datapath = self.datapath.get_status();
        metrics.extend([("send", datapath.send), ("receive", datapath.receive)].map(
            |(direction, path)| {
                let value = f64::from(path != Backend::Socket);
                Metric::new_gauge("relay_bypass", "1 while voice bypasses the UDP sockets", value)
                    .with_label("direction", direction)
            },
        ));
        metrics.extend(report.totals.into_iter().map(|(event, count)| {
            Metric::new_counter("relay_events", "Datagrams, frames, repairs and takeovers", count)
                .with_label("event", event)
        }));
        metrics.extend(report.drops.into_iter().map(|(reason, count)| {
            Metric::new_counter("relay_drops", "Dropped datagrams and records", count)
                .with_label("reason", reason)
        }));
        metrics
    }

    fn check_health(&self) -> Result<(), String> {
        self.collect_report().map(drop)
    }

    fn check_readiness(&self) -> Result<(), String> {
        match self.collect_report()?.coordinator.status {
            RelayStatus { is_removed: true, .. } => Err("removed from the cluster".into()),
            RelayStatus { is_draining: true, .. } => Err("draining".into()),
            RelayStatus { is_current: false, .. } => {
                Err("recovering: no current control node or relay has answered yet".into())
            }
            _ => Ok(()),
        }
    }

    fn get_status(&self) -> serde_json::Value {
        let report = match self.collect_report() {
            Ok(report) => report,
            Err(error) => return json!({ "name": self.name, "error": error }),
        };
        let mut status = json!(report.coordinator.status);
        status["name"] = json!(self.name);
        status["transport"] = json!(report.coordinator.transport);
        status["datapath"] = json!(self.datapath.get_status());
        status["counters"] = json!(report.totals);
        status["drops"] = json!(report.drops);
        status
    }
}

fn convert_status(status: &RelayStatus) -> impl Iterator<Item = Metric> {
    let revision = status.revision.unwrap_or_default();
    let version_lag = status.newest_known_revision.version.0.saturating_sub(revision.version.0);
    [
        ("relay_lineage", "Applied routing lineage", revision.lineage.0.into()),
        ("relay_version", "Applied routing version", revision.version.0),
        ("relay_version_lag", "Versions advertised by peers and not yet applied", version_lag),
        ("relay_current", "1 unless the relay is recovering", status.is_current.into()),
        ("relay_draining", "1 while the relay is draining", status.is_draining.into()),
        ("relay_fork_detected", "1 if a peer has another history", status.has_detected_fork.into()),
        ("relay_disk_failing", "1 while writes fail", status.is_disk_failing.into()),
        ("relay_sessions", "Connected headsets", status.session_count as u64),
        (
            "relay_dormant_sessions",
            "Headsets that could fail over to this relay",
            status.dormant_session_count as u64,
        ),
        (
            "relay_primary_listeners",
            "Headsets with this primary",
            status.primary_listener_count as u64,
        ),
        (
            "relay_control_connections",
            "Connected control nodes",
            status.control_connection_count as u64,
        ),
        ("relay_trunk_connections", "Connected relays", status.trunk_connection_count as u64),
    ]
    .into_iter()
    .map(|(name, help, value)| Metric::new_gauge(name, help, value as f64))
}
