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

    /// Returns the hexadecimal mask that sysfs expects.
    pub fn format_mask(&self) -> String {
        let mut words = vec![0u32; self.0.iter().max().map_or(1, |cpu| cpu / 32 + 1)];
        self.0.iter().for_each(|cpu| words[cpu / 32] |= 1 << (cpu % 32));
        words.iter().rev().map(|word| format!("{word:08x}")).collect::<Vec<_>>().join(",")
    }

    /// Returns the packets that the kernel dropped because a CPU's receive queue was full.
    pub fn count_backlog_drops(&self) -> anyhow::Result<u64> {
        let mut drop_count = 0;
        for line in std::fs::read_to_string("/proc/net/softnet_stat")?.lines() {
            let parse_column =
                |index| u64::from_str_radix(line.split(' ').nth(index).unwrap_or_default(), 16);
            if self.0.contains(&(parse_column(12)? as usize)) {
                drop_count += parse_column(1)?;
            }
        }
        Ok(drop_count)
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

/// Returns the CPU time of the main thread of `process_id`.
pub fn read_main_thread_time(process_id: u32) -> anyhow::Result<Duration> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/schedstat"))?;
    Ok(Duration::from_nanos(text.split(' ').next().unwrap_or_default().parse()?))
}
