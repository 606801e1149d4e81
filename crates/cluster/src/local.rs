//! A whole cluster on loopback, with one process per node.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use quayvox_api::{Client, ClusterFile};
use quayvox_node::disk::DiskOwner;
use quayvox_node::{Credentials, Disk};
use quayvox_routing::Role;

use crate::layout::write_cluster_file;
use crate::ports::{DEFAULT_PORT_RANGE, PortAllocator};
use crate::process::{NodeProcess, stop_processes};
use crate::{
    CLUSTER_FILE_NAME, ClusterDescription, NodeDescription, NodeDirectory, create_cluster,
    wait_until_ready,
};

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// Short, because no relay can hand its headsets over when all of them stop.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct ClusterSize {
    pub site_count: usize,
    pub relays_per_site: usize,
    pub control_node_count: usize,
    pub recorder_count: usize,
    pub bridge_count: usize,
}

impl ClusterSize {
    fn describe_cluster(self, ports: &mut PortAllocator) -> anyhow::Result<ClusterDescription> {
        let sites: Vec<_> = (0..self.site_count).map(|site| format!("site-{site}")).collect();
        let control_nodes = (0..self.control_node_count)
            .map(|index| (format!("control-{index}"), Role::Control, index % self.site_count));
        let relays = (0..self.site_count * self.relays_per_site).map(|index| {
            let site = index / self.relays_per_site;
            (format!("relay-{site}-{}", index % self.relays_per_site), Role::Relay, site)
        });
        let recorders = (0..self.recorder_count)
            .map(|index| (format!("recorder-{index}"), Role::Recorder, index % self.site_count));
        let bridges = (0..self.bridge_count)
            .map(|index| (format!("bridge-{index}"), Role::Bridge, index % self.site_count));
        let nodes = control_nodes.chain(relays).chain(recorders).chain(bridges);
        let nodes = nodes.map(|(name, role, site)| {
            let sip_address =
                (role == Role::Bridge).then(|| ports.allocate_address()).transpose()?;
            Ok(NodeDescription {
                sip: sip_address.map(|address| address.to_string()).map(|listen| {
                    toml::toml! {
                        listen = listen
                        peers = [{ address = "127.0.0.0/8" }]
                    }
                }),
                monitoring_listen: Some(ports.allocate_address()?),
                runtime_dir: Some(NodeDirectory::RUNTIME.into()),
                ..NodeDescription::new(&name, role, &sites[site], ports.allocate_address()?)
            })
        });
        Ok(ClusterDescription { nodes: nodes.collect::<anyhow::Result<_>>()?, sites })
    }
}

/// Stops its nodes on drop, and never restarts one.
pub struct LocalCluster {
    pub directory: PathBuf,
    pub file: ClusterFile,
    /// False if this start created the cluster.
    pub is_resumed: bool,
    /// The name and process of each running node.
    processes: Vec<(String, NodeProcess)>,
    _directory_lock: File,
    _ports: PortAllocator,
}

impl LocalCluster {
    /// Starts the cluster in `directory` with the `quayvox` binary at `program`, after creating one
    /// of `size` if there is none.
    pub fn start(directory: &Path, size: ClusterSize, program: &Path) -> anyhow::Result<Self> {
        let directory = fs::create_dir_all(directory)
            .and_then(|()| directory.canonicalize())
            .with_context(|| format!("cannot create data directory {}", directory.display()))?;
        let directory_lock = File::open(&directory)?;
        directory_lock.try_lock().with_context(|| {
            format!("another `quayvox dev` uses {}; stop it first", directory.display())
        })?;

        quayvox_node::process::raise_file_limit()?;
        let mut ports = PortAllocator::new(Ipv4Addr::LOCALHOST.into(), DEFAULT_PORT_RANGE);
        let nodes_directory = directory.join("nodes");
        let published_path = directory.join(CLUSTER_FILE_NAME);
        let is_resumed = nodes_directory.exists();
        let mut file = if is_resumed {
            let file = ClusterFile::read_file(&nodes_directory.join(CLUSTER_FILE_NAME))?;
            check_control_disks(&file, &nodes_directory)?;
            file
        } else {
            ensure!(
                !published_path.exists(),
                "{} belongs to another cluster; name a new data directory",
                published_path.display()
            );
            create_cluster(&size.describe_cluster(&mut ports)?, &nodes_directory)?
        };
        if published_path.exists() {
            fs::remove_file(&published_path)?;
        }

        let mut processes = Vec::new();
        for node in &mut file.nodes {
            let node_directory = NodeDirectory::new(&nodes_directory, &node.name, node.role);
            let config = node_directory.load_config()?;
            let process = node_directory.spawn_process(program)?;
            node.command = node_directory.build_command(program)?;
            let sip = config.bridge.sip.as_ref();
            node.sip_address = sip.and_then(|sip| sip.get("listen")?.as_str()?.parse().ok());
            node.data_dir = config.data_dir;
            node.runtime_dir = config.runtime_dir;
            node.pid = Some(process.get_pid());
            processes.push((node.name.clone(), process));
        }
        Ok(Self {
            directory,
            file,
            is_resumed,
            processes,
            _directory_lock: directory_lock,
            _ports: ports,
        })
    }

    /// Fails if a node exits, or if `shutdown` is set.
    pub async fn wait_until_ready(&mut self, shutdown: &AtomicBool) -> anyhow::Result<()> {
        let file = self.file.clone();
        let node_names: Vec<_> = file.nodes.iter().map(|node| node.name.as_str()).collect();
        let client = Client::new(file.to_client_config())?;
        let check_processes = || {
            ensure!(!shutdown.load(Ordering::Relaxed), "interrupted during start");
            self.poll_exit().map_or(Ok(()), |message| bail!(message))
        };
        wait_until_ready(&client, &node_names, START_TIMEOUT, check_processes).await
    }

    /// Writes `cluster.json`, which tells scripts that the cluster is ready.
    pub fn publish_file(&self) -> anyhow::Result<()> {
        write_cluster_file(&self.file, &self.directory.join(CLUSTER_FILE_NAME))
    }

    /// Reaps one node that has exited, and returns a message that describes it.
    pub fn poll_exit(&mut self) -> Option<String> {
        let (index, message) = self
            .processes
            .iter_mut()
            .enumerate()
            .find_map(|(index, (name, process))| Some((index, process.describe_exit(name)?)))?;
        self.processes.swap_remove(index);
        Some(message)
    }
}

/// Fails if every control disk is empty, because those nodes would wait for each other for ever.
fn check_control_disks(file: &ClusterFile, nodes_directory: &Path) -> anyhow::Result<()> {
    for node in file.nodes.iter().filter(|node| node.role == Role::Control) {
        let config = NodeDirectory::new(nodes_directory, &node.name, node.role).load_config()?;
        let credentials = Credentials::load(&config.credentials)?;
        let owner = DiskOwner::new(&credentials, quayvox_control::read_stored_topology)?;
        let disk = Disk::open(&config.data_dir, &config.runtime_dir, &owner);
        if !disk.is_ok_and(|(_, state)| state.entries.is_empty()) {
            return Ok(());
        }
    }
    bail!(
        "the data_dir of every control node is empty or unreadable. Name a new data directory, or run \
         this for each control node:\n  quayvox control --config {}/NAME/{} --restore-disk BACKUP",
        nodes_directory.display(),
        NodeDirectory::CONFIG
    )
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let processes = self.processes.drain(..).map(|(_, process)| process);
        stop_processes(processes.collect(), STOP_TIMEOUT);
    }
}
