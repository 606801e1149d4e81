//! Sets of CPUs: affinity and utilization.

use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use nix::unistd::{SysconfVar, sysconf};
use quayvox_node::Clock;
use quayvox_protocol::time::LocalTime;

/// `idle` and `iowait` in `/proc/stat`.
const IDLE_COLUMNS: Range<usize> = 3..5;
const STEAL_COLUMNS: Range<usize> = 7..8;

#[derive(Clone, Debug)]
pub struct Cpus(pub Vec<usize>);

impl Cpus {
    /// Returns `count` CPUs from position `start` on, wrapping around.
    pub fn select(&self, start: usize, count: usize) -> Self {
        Self(self.0.iter().copied().cycle().skip(start).take(count).collect())
    }

    pub fn set_affinity(&self) -> anyhow::Result<()> {
        Ok(quayvox_node::process::set_affinity(&self.0)?)
    }

    /// Calls `action` on these CPUs. Threads and processes that it starts stay there.
    pub fn run_confined<T>(&self, action: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let original = Self(quayvox_node::process::get_affinity()?);
        self.set_affinity()?;
        let result = action();
        original.set_affinity()?;
        result
    }

    /// Returns a counter of the time for which these CPUs were not idle, with an arbitrary origin.
    /// A tickless kernel measures idle time exactly, and only samples the time of tasks.
    pub fn read_busy_seconds(&self, clock: Clock) -> anyhow::Result<f64> {
        let elapsed = (clock.now() - LocalTime::MIN_START) * self.0.len() as u32;
        Ok(elapsed.as_secs_f64() - self.sum_seconds(IDLE_COLUMNS)?)
    }

    /// Returns the time for which these virtual CPUs have waited for a CPU of their host.
    pub fn read_steal_seconds(&self) -> anyhow::Result<f64> {
        self.sum_seconds(STEAL_COLUMNS)
    }

    fn sum_seconds(&self, column_range: Range<usize>) -> anyhow::Result<f64> {
        let text = std::fs::read_to_string("/proc/stat")?;
        let mut tick_count = 0;
        for cpu in &self.0 {
            let prefix = format!("cpu{cpu} ");
            let line = text.lines().find_map(|line| line.strip_prefix(&prefix));
            let columns = line.with_context(|| format!("/proc/stat lacks CPU {cpu}"))?.split(' ');
            for column in columns.take(column_range.end).skip(column_range.start) {
                tick_count += column.parse::<u64>()?;
            }
        }
        let tick_rate = sysconf(SysconfVar::CLK_TCK)?.context("CLK_TCK is undefined")?;
        Ok(tick_count as f64 / tick_rate as f64)
    }
}

pub fn read_thread_time(thread_id: u32) -> anyhow::Result<Duration> {
    let text = std::fs::read_to_string(format!("/proc/{thread_id}/task/{thread_id}/schedstat"))?;
    Ok(Duration::from_nanos(text.split(' ').next().unwrap_or_default().parse()?))
}

/// Returns the id of each thread of `process_id`, with "main", "worker" or "other".
pub fn list_threads(process_id: u32) -> anyhow::Result<Vec<(&'static str, u32)>> {
    let mut threads = Vec::new();
    for entry in std::fs::read_dir(format!("/proc/{process_id}/task"))?.flatten() {
        let thread_id = entry.file_name().to_string_lossy().parse()?;
        let role = match std::fs::read_to_string(entry.path().join("comm")) {
            // The thread has just exited.
            Err(_) => continue,
            Ok(_) if thread_id == process_id => "main",
            Ok(name) if name.starts_with("worker-") => "worker",
            Ok(_) => "other",
        };
        threads.push((role, thread_id));
    }
    Ok(threads)
}
