//! One site of real processes: a control node in the caller's namespace, and a relay on each host.

use std::io::Write;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use quayvox_api::types::ChangeRequest;
use quayvox_api::{Client, ClusterFile};
use quayvox_cluster::process::NodeProcess;
use quayvox_cluster::{CLUSTER_FILE_NAME, NodeDirectory, wait_until_ready};
use quayvox_headset::{Headset, HeadsetConfig};
use quayvox_node::HeadsetStack;
use quayvox_node::config::RelaySection;
use quayvox_node::pki::TlsCredentials;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{Change, Operation, Role, SiteId, Topology};
use tokio::runtime::Runtime;

use crate::clients::TappedHeadset;
use crate::cpus::Cpus;
use crate::network::Namespace;

const PORT: u16 = 7000;
const MONITORING_PORT: u16 = 9000;
const OPERATIONS_PER_CHANGE: usize = 5000;
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);

pub struct RelayHost<'a> {
    pub namespace: &'a Namespace,
    pub cpus: Cpus,
    pub ip: IpAddr,
}

pub struct Site {
    /// The control node, then the relays.
    pub processes: Vec<NodeProcess>,
    pub topology: Arc<Topology>,
    /// By user, in the order of `enrol_users`.
    pub credentials: Vec<TlsCredentials>,
    relay_ips: Vec<IpAddr>,
    runtime: Runtime,
    client: Client,
    program: PathBuf,
    directory: tempfile::TempDir,
}

fn format_node_name(node_index: usize) -> String {
    format!("node-{node_index}")
}

impl Site {
    /// `program` also creates the cluster, so it may be of any release. Each relay's command line
    /// starts with `launcher`.
    pub fn start(
        program: &Path,
        control_ip: IpAddr,
        hosts: &[RelayHost],
        (config, launcher): (&RelaySection, &[String]),
    ) -> anyhow::Result<Self> {
        let directory = tempfile::tempdir()?;
        let relay_ips = Vec::from_iter(hosts.iter().map(|host| host.ip));
        let path = directory.path().join("cluster");
        create_cluster(program, &path, &[&[control_ip], &relay_ips[..]].concat())?;
        let mut client_config =
            ClusterFile::read_file(&path.join(CLUSTER_FILE_NAME))?.to_client_config();
        client_config.timeout = SETUP_TIMEOUT;
        let control = NodeDirectory::new(&path, &format_node_name(0), Role::Control);
        let mut site = Self {
            processes: vec![control.spawn_process(program)?],
            topology: Arc::default(),
            credentials: Vec::new(),
            relay_ips,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            client: Client::new(client_config)?,
            program: program.into(),
            directory,
        };
        for (index, host) in hosts.iter().enumerate() {
            let directory = site.get_relay_directory(index);
            let mut node_config = directory.load_config()?;
            node_config.relay = config.clone();
            node_config.save(&directory.path.join(NodeDirectory::CONFIG))?;
            site.processes.push(site.spawn_relay(index, host, launcher)?);
        }
        let names = Vec::from_iter((0..=hosts.len()).map(format_node_name));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        site.runtime.block_on(wait_until_ready(&site.client, &names, SETUP_TIMEOUT, || {
            let mut nodes = site.processes.iter_mut().zip(&names);
            nodes
                .find_map(|(process, name)| process.describe_exit(name))
                .map_or(Ok(()), |message| bail!(message))
        }))?;
        Ok(site)
    }

    pub fn get_relay_directory(&self, relay_index: usize) -> NodeDirectory {
        let name = format_node_name(relay_index + 1);
        NodeDirectory::new(&self.directory.path().join("cluster"), &name, Role::Relay)
    }

    pub fn spawn_relay(
        &self,
        relay_index: usize,
        host: &RelayHost,
        launcher: &[String],
    ) -> anyhow::Result<NodeProcess> {
        let directory = self.get_relay_directory(relay_index);
        let command = [launcher, &directory.build_command(&self.program)?].concat();
        let spawn_process =
            || NodeProcess::spawn(&command, &directory.path.join(NodeDirectory::LOG));
        host.cpus.run_confined(|| host.namespace.run_inside(spawn_process))
    }

    pub fn submit_operations(&self, operations: &[Operation]) -> anyhow::Result<()> {
        for chunk in operations.chunks(OPERATIONS_PER_CHANGE) {
            let request = ChangeRequest::new(Change { operations: chunk.to_vec() });
            self.runtime.block_on(self.client.submit_change(&request))?;
        }
        Ok(())
    }

    pub fn enrol_users(&mut self, users: &[String]) -> anyhow::Result<()> {
        for chunk in users.chunks(OPERATIONS_PER_CHANGE) {
            let batch = self.runtime.block_on(self.client.issue_credentials(chunk))?;
            self.topology = Arc::new(batch.topology);
            self.credentials.extend(batch.headsets.into_iter().map(|issued| TlsCredentials {
                ca_certificate: batch.ca_certificate.clone(),
                certificate: issued.certificate,
                private_key: issued.private_key,
            }));
        }
        Ok(())
    }

    pub fn create_headset(
        &self,
        user_index: usize,
        now: LocalTime,
    ) -> anyhow::Result<TappedHeadset> {
        let tls = &self.credentials[user_index];
        let Identity::Headset { user, headset } = tls.parse_subject()?.identity else {
            bail!("the control node issued a certificate that is not a headset's");
        };
        let mut config = HeadsetConfig::new(user, headset, SiteId(0), self.topology.clone());
        (config.is_decoding, config.plays_cues) = (false, false);
        let engine = Headset::new(config, rand::random(), now);
        Ok(TappedHeadset::new(HeadsetStack::new(engine, tls, now)?))
    }

    pub fn fetch_relay_status(&self, relay_index: usize) -> anyhow::Result<serde_json::Value> {
        let mut stream = TcpStream::connect((self.relay_ips[relay_index], MONITORING_PORT))?;
        stream.write_all(b"GET /status HTTP/1.0\r\n\r\n")?;
        let response = std::io::read_to_string(stream)?;
        let (_, body) = response.split_once("\r\n\r\n").context("the status has no body")?;
        Ok(serde_json::from_str(body)?)
    }
}

/// The first of `ips` is the control node's.
fn create_cluster(program: &Path, directory: &Path, ips: &[IpAddr]) -> anyhow::Result<()> {
    let describe_node = |(index, &ip): (usize, &IpAddr)| {
        let (name, role) =
            (format_node_name(index), if index == 0 { Role::Control } else { Role::Relay });
        let [address, monitoring] = [PORT, MONITORING_PORT].map(|port| SocketAddr::new(ip, port));
        format!(
            "[[nodes]]\nname = '{name}'\nrole = '{role}'\nsite = 'site'\naddress = '{address}'\n\
             monitoring_listen = '{monitoring}'\nruntime_dir = '{}'\n",
            NodeDirectory::RUNTIME
        )
    };
    let nodes = String::from_iter(ips.iter().enumerate().map(describe_node));
    let description = directory.with_extension("toml");
    std::fs::write(&description, format!("sites = ['site']\n{nodes}"))?;
    let output = (Command::new(program)
        .arg("init")
        .arg(description)
        .arg("--output")
        .arg(directory)
        .output())
    .with_context(|| format!("cannot run {}", program.display()))?;
    ensure!(output.status.success(), "init failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
