//! An element of the report's `machines`, which shows the worker that made a run invalid, and why.

use std::net::IpAddr;

use procfs::{CurrentSI, KernelStats};
use quayvox_harness::history::MachineHealth;
use serde::{Deserialize, Serialize};

use super::WorkerRecord;

#[derive(Serialize, Deserialize)]
pub struct MachineRecord {
    address: IpAddr,
    headset_count: usize,
    headset_thread_count: usize,
    server_count: usize,
    late_timer_percent: f64,
    steal_time_s: f64,
    cpu_count: usize,
}

impl MachineRecord {
    pub fn new(
        address: IpAddr,
        record: &WorkerRecord,
        headset_thread_count: usize,
        steal_time_s: f64,
    ) -> Self {
        let timers = record.load.timers;
        Self {
            address,
            headset_count: record.load.headsets.len(),
            headset_thread_count,
            server_count: record.usage.len(),
            late_timer_percent: 100.0 * timers.late_count as f64 / timers.timer_count.max(1) as f64,
            steal_time_s,
            cpu_count: KernelStats::current().map_or(1, |statistics| statistics.cpu_time.len()),
        }
    }

    /// Returns the worse of each figure of `health` and of this machine.
    pub fn extend_health(&self, health: MachineHealth, duration_s: f64) -> MachineHealth {
        let steal_percent = 100.0 * self.steal_time_s / duration_s / self.cpu_count as f64;
        MachineHealth {
            late_timer_percent: health.late_timer_percent.max(self.late_timer_percent),
            steal_percent: health.steal_percent.max(steal_percent),
        }
    }
}

/// Returns the time for which this machine's CPUs have waited for a hypervisor since it started.
pub fn read_steal_time_s() -> f64 {
    let steal_ms = KernelStats::current().ok().and_then(|statistics| statistics.total.steal_ms());
    steal_ms.unwrap_or(0) as f64 / 1e3
}
