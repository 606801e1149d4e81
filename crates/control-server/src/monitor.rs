//! Metrics, health and readiness.

use std::sync::atomic::Ordering;

use quayvox_node::monitoring::{Metric, Monitor, build_transport_metrics};
use quayvox_node::process::read_available_space;

use crate::Server;
use crate::archive_status::ArchiveStatus;
use crate::state::NodeState;

impl Monitor for Server {
    fn collect_metrics(&self) -> Vec<Metric> {
        let state = self.control.get_state();
        let mut metrics = collect_gauges(&state);
        let subscriber_count = self.board.get_subscriber_count() as f64;
        metrics.push(Metric::new_gauge(
            "control_board_streams",
            "Open board streams",
            subscriber_count,
        ));
        metrics.extend(read_available_space(&self.data_directory).ok().map(|size| {
            Metric::new_gauge("control_disk_available_bytes", "Free space in data_dir", size as f64)
        }));
        metrics.push(quayvox_node::disk::build_damage_metric(&self.data_directory));
        let counts = &self.control.outcome_counts;
        for (outcome, count) in [
            ("acknowledged", &counts.acknowledged),
            ("invalid", &counts.invalid),
            ("refused", &counts.refused),
            ("unknown", &counts.unknown),
        ] {
            let metric = Metric::new_counter(
                "control_requests",
                "Write requests",
                count.load(Ordering::Relaxed),
            );
            metrics.push(metric.with_label("outcome", outcome));
        }
        let sites = state.soft.quality.totals.iter().map(|(site, counts)| {
            [
                Metric::new_counter(
                    "listener_frames",
                    "Frames that listeners expected",
                    counts.expected,
                ),
                Metric::new_counter(
                    "listener_on_time_frames",
                    "Frames played on time",
                    counts.on_time,
                ),
            ]
            .map(|metric| metric.with_label("site", state.get_site_name(*site)))
            .into()
        });
        let (expected, on_time): (Vec<_>, Vec<_>) = sites.unzip();
        [metrics, expected, on_time, build_transport_metrics(&state.transport)].concat()
    }

    fn check_health(&self) -> Result<(), String> {
        self.control.get_state().status.disk_error.clone().map_or(Ok(()), Err)
    }

    fn check_readiness(&self) -> Result<(), String> {
        let health = self.control.get_state().get_health();
        if health.ready { Ok(()) } else { Err(health.message) }
    }

    fn get_status(&self) -> serde_json::Value {
        serde_json::json!(self.control.get_state().build_status())
    }
}

fn collect_gauges(state: &NodeState) -> Vec<Metric> {
    let (status, cluster) = (&state.status, state.build_status());
    let active_alerts =
        state.list_alerts().into_iter().filter(|alert| alert.acknowledged_by.is_none());
    let is_archive_failing = state.archive_status != ArchiveStatus::Healthy;
    let gauges = [
        ("control_ready", "1 if the node accepts changes", f64::from(state.get_health().ready)),
        ("control_leader", "1 on the leader", status.is_leader().into()),
        ("control_recovering", "1 while the disk may be old", status.is_recovering.into()),
        ("control_disk_failing", "1 while disk writes fail", status.disk_error.is_some().into()),
        ("control_archive_failing", "1 while audit archive writes fail", is_archive_failing.into()),
        ("control_term", "The Raft term", status.term as f64),
        ("control_voters", "Raft voters", status.voters.len() as f64),
        ("control_version", "The applied routing version", cluster.version.0 as f64),
        ("users", "Enrolled users", cluster.user_count as f64),
        ("online_users", "Users that a reachable relay hears", cluster.online_user_count as f64),
        ("active_alerts", "Unacknowledged emergency alerts", active_alerts.count() as f64),
    ];
    let mut metrics =
        Vec::from(gauges.map(|(name, help, value)| Metric::new_gauge(name, help, value)));
    metrics.extend(cluster.problems.iter().map(|problem| {
        Metric::new_gauge("problem", "1 for each problem that `ctl status` lists", 1.0)
            .with_label("kind", problem.kind)
            .with_label("severity", problem.severity)
            .with_label("subject", &problem.subject)
    }));
    metrics.extend(cluster.nodes.iter().map(|node| {
        Metric::new_gauge(
            "node_healthy",
            "1 if the node is reachable and current",
            node.health.is_operational().into(),
        )
        .with_label("node", &node.name)
    }));
    metrics.extend(cluster.nodes.iter().filter_map(|node| {
        let lag = node.version_lag? as f64;
        let metric =
            Metric::new_gauge("node_version_lag", "Versions behind this control node", lag);
        Some(metric.with_label("node", &node.name))
    }));
    metrics
}
