//! One server of a run, through all of its restarts.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use procfs::process::Process;
use quayvox_cluster::NodeDirectory;
use quayvox_cluster::process::{NodeProcess, Signal};
use quayvox_harness::history::RelayRevision;
use quayvox_harness::scenario::DiskMode;
use quayvox_harness::scheduler::NodeCommand;
use quayvox_node::NodeConfig;
use quayvox_routing::{Revision, Role};
use rustix::thread::{CpuSet, Pid, sched_setaffinity};
use serde::{Deserialize, Serialize};

use crate::disk::DirectoryImage;
use crate::record::{NodeUsage, UsageSample};

/// The name of a relay's `revision_log`, in its node directory.
pub const REVISION_LOG: &str = "revisions.jsonl";

#[derive(Clone, Serialize, Deserialize)]
pub struct ServerSpec {
    pub node_index: usize,
    pub name: String,
    pub role: Role,
    pub files: DirectoryImage,
    /// Copies the data directory when measured time begins, for `DiskMode::Stale`.
    pub keeps_stale_disk: bool,
    /// A relay's `workers` setting.
    pub relay_thread_count: usize,
}

pub struct Server {
    spec: ServerSpec,
    program: PathBuf,
    directory: NodeDirectory,
    process: Option<NodeProcess>,
    is_exit_expected: bool,
    stale_disk: DirectoryImage,
    usage: NodeUsage,
}

impl Server {
    pub fn start(parent_directory: &Path, spec: ServerSpec) -> anyhow::Result<Self> {
        let directory = NodeDirectory::new(parent_directory, &spec.name, spec.role);
        spec.files.write_directory(&directory.path)?;
        if spec.role == Role::Relay {
            let config_path = directory.path.join(NodeDirectory::CONFIG);
            let mut config = NodeConfig::load(&config_path)?;
            config.relay.workers = Some(spec.relay_thread_count);
            config.save(&config_path)?;
        }
        let program = std::env::current_exe()?;
        Ok(Self {
            process: Some(directory.spawn_process(&program)?),
            spec,
            program,
            directory,
            is_exit_expected: false,
            stale_disk: DirectoryImage::default(),
            usage: NodeUsage::default(),
        })
    }

    pub fn perform_command(&mut self, command: NodeCommand) -> anyhow::Result<()> {
        self.update_usage();
        let signal = match command {
            NodeCommand::Start { disk } => return self.restart_process(disk),
            NodeCommand::Kill => Signal::KILL,
            NodeCommand::Terminate => Signal::TERM,
            NodeCommand::Pause => Signal::STOP,
            NodeCommand::Resume => Signal::CONT,
            other => bail!("only `quayvox simulate` supports {other:?}"),
        };
        self.is_exit_expected |= matches!(command, NodeCommand::Kill | NodeCommand::Terminate);
        if let Some(process) = &mut self.process {
            process.send_signal(signal);
        }
        Ok(())
    }

    pub fn set_affinity(&self, cpus: &[usize]) {
        let mut cpu_set = CpuSet::new();
        cpus.iter().for_each(|&cpu| cpu_set.set(cpu));
        let pid = self.process.as_ref().map(NodeProcess::get_pid);
        let threads = pid.and_then(|pid| Process::new(pid as i32).ok()?.tasks().ok());
        for thread in threads.into_iter().flatten().flatten() {
            // It fails only for a thread that has ended.
            let _ = sched_setaffinity(Pid::from_raw(thread.tid), &cpu_set);
        }
    }

    /// Reaps the process if it has ended, and describes an exit that no command caused.
    pub fn poll_unexpected_exit(&mut self) -> Option<String> {
        if self.is_exit_expected {
            self.update_usage();
        }
        let message = self.process.as_mut()?.describe_exit(&self.spec.name)?;
        self.process = None;
        (!self.is_exit_expected).then_some(message)
    }

    pub fn begin_measurement(&mut self) -> anyhow::Result<()> {
        self.update_usage();
        self.usage.cpu_us = 0;
        if self.spec.keeps_stale_disk {
            self.stale_disk = DirectoryImage::read_directory(&self.get_data_directory())?;
        }
        Ok(())
    }

    pub fn read_cpu_time(&mut self) -> Duration {
        self.update_usage();
        Duration::from_micros(self.usage.cpu_us)
    }

    pub fn record_sample(&mut self) {
        let pid = self.process.as_ref().map(NodeProcess::get_pid);
        let sample = pid.and_then(|pid| UsageSample::read_process(pid, &self.get_data_directory()));
        self.usage.samples.push(sample);
    }

    pub fn take_usage(&mut self) -> NodeUsage {
        self.update_usage();
        self.usage.node_index = self.spec.node_index;
        std::mem::take(&mut self.usage)
    }

    /// Kills the process, and returns the revisions that a relay has applied.
    pub fn into_revisions(self) -> anyhow::Result<Vec<RelayRevision>> {
        #[derive(Deserialize)]
        struct Line {
            pid: u32,
            hash: u64,
            #[serde(flatten)]
            revision: Revision,
        }
        drop(self.process);
        if self.spec.role != Role::Relay {
            return Ok(Vec::new());
        }
        let (node_index, path) = (self.spec.node_index, self.directory.path.join(REVISION_LOG));
        let parse_line = |line| {
            let Line { pid, hash, revision } = serde_json::from_str(line)?;
            anyhow::Ok(RelayRevision { node_index, incarnation: pid, revision, hash })
        };
        let describe_error = || format!("cannot read {}", path.display());
        let text = std::fs::read_to_string(&path).with_context(describe_error)?;
        text.lines().map(parse_line).collect::<Result<_, _>>().with_context(describe_error)
    }

    fn restart_process(&mut self, disk: DiskMode) -> anyhow::Result<()> {
        self.process = None;
        let empty = DirectoryImage::default();
        if !matches!(disk, DiskMode::Intact | DiskMode::Corrupt) {
            empty.write_directory(&self.directory.path.join(NodeDirectory::RUNTIME))?;
        }
        match disk {
            DiskMode::Intact | DiskMode::Rebooted => {}
            DiskMode::Empty => empty.write_directory(&self.get_data_directory())?,
            DiskMode::Corrupt => crate::disk::corrupt_record(&self.get_data_directory())?,
            DiskMode::Stale => self.stale_disk.write_directory(&self.get_data_directory())?,
        }
        self.process = Some(self.directory.spawn_process(&self.program)?);
        self.is_exit_expected = false;
        Ok(())
    }

    fn update_usage(&mut self) {
        if let Some(process) = &self.process {
            // It fails only for a reaped process, whose totals are already counted.
            let _ = self.usage.update_totals(process.get_pid());
        }
    }

    fn get_data_directory(&self) -> PathBuf {
        self.directory.path.join(NodeDirectory::DATA)
    }
}
