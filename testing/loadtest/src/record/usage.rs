//! A server's CPU time, memory, disk space and file descriptors, from the kernel's accounting.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use procfs::process::Process;
use serde::{Deserialize, Serialize};

use crate::disk::iter_files;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct UsageSample {
    pub rss_bytes: u64,
    pub disk_bytes: u64,
    pub descriptor_count: u64,
}

impl UsageSample {
    /// Returns `None` if the process has ended.
    pub fn read_process(pid: u32, data_directory: &Path) -> Option<Self> {
        let process = Process::new(pid as i32).ok()?;
        let sizes = iter_files(data_directory).filter_map(|path| path.metadata().ok());
        Some(Self {
            rss_bytes: process.status().ok()?.vmrss? * 1024,
            disk_bytes: sizes.map(|metadata| metadata.blocks() * 512).sum(),
            descriptor_count: process.fd_count().ok()? as u64,
        })
    }
}

/// Totals over all of one node's processes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NodeUsage {
    pub node_index: usize,
    pub cpu_us: u64,
    pub peak_rss_bytes: u64,
    /// One per sample interval; `None` while the node is down.
    pub samples: Vec<Option<UsageSample>>,
    /// The id and the CPU time of the process at the latest `update_totals`.
    counted: (u32, u64),
}

impl NodeUsage {
    /// Adds what process `pid` has used since the previous call. It works until the process is
    /// reaped.
    pub fn update_totals(&mut self, pid: u32) -> procfs::ProcResult<()> {
        let process = Process::new(pid as i32)?;
        let stat = process.stat()?;
        let cpu_us = (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second();
        let (counted_pid, counted_us) = std::mem::replace(&mut self.counted, (pid, cpu_us));
        self.cpu_us += cpu_us.saturating_sub(if counted_pid == pid { counted_us } else { 0 });
        self.peak_rss_bytes = self.peak_rss_bytes.max(process.status()?.vmhwm.unwrap_or(0) * 1024);
        Ok(())
    }
}
