//! Metrics, health and readiness.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use quayvox_api::types::BridgeReport;
use quayvox_node::monitoring::{Metric, Monitor, build_transport_metrics};
use quayvox_node::quic::Statistics;

use crate::lines::Lines;

#[derive(Default)]
pub struct Status {
    pub report: BridgeReport,
    pub transport: Statistics,
    pub has_control_connection: bool,
}

pub struct BridgeMonitor {
    pub lines: Arc<Lines>,
    pub status: Mutex<Status>,
}

impl BridgeMonitor {
    pub fn lock_status(&self) -> MutexGuard<'_, Status> {
        self.status.lock().expect("no panic while locked")
    }

    /// Returns the fault, if any, of each radio line that this bridge runs, by the line's name.
    fn collect_radios(&self) -> BTreeMap<String, Option<String>> {
        let radios = self.lock_status().report.radios.clone();
        let state = self.lines.lock_state();
        let name_radio = |(user, fault)| Some((state.find_slot(user)?.0.line.name.clone(), fault));
        radios.into_iter().filter_map(name_radio).collect()
    }
}

impl Monitor for BridgeMonitor {
    fn collect_metrics(&self) -> Vec<Metric> {
        let mut metrics = Vec::from_iter(self.collect_radios().into_iter().map(|(line, fault)| {
            let help = "For each radio line that this bridge runs: 1, or 0 while it is dead";
            Metric::new_gauge("bridge_radio_up", help, fault.is_none().into())
                .with_label("line", line)
        }));
        let state = self.lines.lock_state();
        let counts =
            [("accepted", state.accepted_call_count), ("refused", state.refused_call_count)];
        drop(state);
        metrics.extend(counts.map(|(outcome, count)| {
            Metric::new_counter("bridge_incoming_calls", "Calls from a peer to an extension", count)
                .with_label("outcome", outcome)
        }));
        let Status { report, transport, has_control_connection } = &*self.lock_status();
        let gauges = [
            ("bridge_calls", "Telephone calls in progress", report.calls.len() as f64),
            ("bridge_draining", "1 while it takes no new calls", report.is_draining.into()),
            (
                "bridge_telephony_up",
                "1 while it can carry telephone calls",
                report.telephone_problem.is_none().into(),
            ),
            (
                "bridge_control_connected",
                "1 while a control node answers",
                (*has_control_connection).into(),
            ),
        ];
        metrics.extend(gauges.map(|(name, help, value)| Metric::new_gauge(name, help, value)));
        [metrics, build_transport_metrics(transport)].concat()
    }

    /// A restart repairs no line, and ends every call.
    fn check_health(&self) -> Result<(), String> {
        Ok(())
    }

    fn check_readiness(&self) -> Result<(), String> {
        if self.lines.is_draining() { Err("the bridge is draining".into()) } else { Ok(()) }
    }

    fn get_status(&self) -> serde_json::Value {
        let (radios, status) = (self.collect_radios(), self.lock_status());
        serde_json::json!({
            "call_count": status.report.calls.len(),
            "draining": status.report.is_draining,
            "telephone_problem": status.report.telephone_problem,
            "radios": radios,
            "radio_problem": status.report.radio_problem,
            "has_control_connection": status.has_control_connection,
        })
    }
}
