//! Metrics, health and readiness.

use std::sync::{Mutex, MutexGuard};

use quayvox_node::monitoring::{Metric, Monitor, build_transport_metrics};
use quayvox_node::quic::Statistics;
use quayvox_protocol::recording::RecorderHealth;

#[derive(Default)]
pub(crate) struct Report {
    pub health: RecorderHealth,
    pub transport: Statistics,
    pub stored_frame_count: u64,
    pub stored_receipt_count: u64,
}

#[derive(Default)]
pub(crate) struct RecorderMonitor(Mutex<Report>);

impl RecorderMonitor {
    pub fn lock_report(&self) -> MutexGuard<'_, Report> {
        self.0.lock().expect("no panic while locked")
    }
}

impl Monitor for RecorderMonitor {
    fn collect_metrics(&self) -> Vec<Metric> {
        let Report { health, transport, stored_frame_count, stored_receipt_count } =
            &*self.lock_report();
        let gauges = [
            (
                "recorder_disk_failing",
                "1 while disk writes fail",
                health.write_error.is_some().into(),
            ),
            ("recorder_disk_full", "1 while data_dir has no space", health.is_full.into()),
            ("recorder_disk_available_bytes", "Free space in data_dir", health.free_bytes as f64),
            (
                "recorder_silent_relays",
                "Relays that send nothing",
                health.silent_relays.len() as f64,
            ),
        ];
        let counters = [
            ("recorder_stored_frames", "Frames synced to the disk", *stored_frame_count),
            ("recorder_stored_receipts", "Receipts synced to the disk", *stored_receipt_count),
        ];
        let mut metrics = build_transport_metrics(transport);
        metrics.extend(gauges.map(|(name, help, value)| Metric::new_gauge(name, help, value)));
        metrics.extend(counters.map(|(name, help, value)| Metric::new_counter(name, help, value)));
        metrics
    }

    /// A restart frees no space, and the recorder still answers queries.
    fn check_health(&self) -> Result<(), String> {
        Ok(())
    }

    fn check_readiness(&self) -> Result<(), String> {
        self.lock_report().health.write_error.clone().map_or(Ok(()), Err)
    }

    fn get_status(&self) -> serde_json::Value {
        let report = self.lock_report();
        serde_json::json!({
            "write_error": report.health.write_error,
            "free_bytes": report.health.free_bytes,
            "silent_relays": report.health.silent_relays,
            "stored_frame_count": report.stored_frame_count,
            "stored_receipt_count": report.stored_receipt_count,
        })
    }
}
