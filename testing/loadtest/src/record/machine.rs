//! An element of the report's `machines`, which shows the worker that made a run invalid, and why.

use std::net::IpAddr;

use procfs::{CurrentSI, KernelStats};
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
        }
    }
}

/// Returns the time for which this machine's CPUs have waited for a hypervisor since it started.
pub fn read_steal_time_s() -> f64 {
    let steal_ms = KernelStats::current().ok().and_then(|statistics| statistics.total.steal_ms());
    steal_ms.unwrap_or(0) as f64 / 1e3
}
