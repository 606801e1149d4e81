//! One site of real relay processes, with one control node that runs on the clients' CPUs.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, bail};
use quayvox_api::Client;
use quayvox_api::types::{ChangeRequest, IssuedCredentials};
use quayvox_cluster::process::NodeProcess;
use quayvox_cluster::{
    ClusterDescription, NodeDescription, NodeDirectory, create_cluster, wait_until_ready,
};
use quayvox_headset::{Headset, HeadsetConfig};
use quayvox_node::config::Backend;
use quayvox_node::pki::TlsCredentials;
use quayvox_node::{Clock, HeadsetStack, NodeConfig};
use quayvox_protocol::transport::Identity;
use quayvox_routing::operation::AddChannel;
use quayvox_routing::{Change, Operation, Role, SiteId};
use tokio::runtime::Runtime;

use super::Server;
use super::headset::TappedHeadset;
use crate::client_pool::Participant;
use crate::measurement::DropCounts;
use crate::network::{INTERFACE, SERVER_IP};
use crate::session::Testbed;
use crate::workload::{Class, Workload};

const SITE: &str = "site";
const FIRST_PORT: u16 = 7000;
const FIRST_MONITORING_PORT: u16 = 9000;
/// These occur in normal operation, and lose no pair.
const HARMLESS_DROP_REASONS: [&str; 2] = ["duplicate", "not_cached"];
const OPERATIONS_PER_CHANGE: usize = 5000;
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub struct SiteConfig {
    pub relay_count: u16,
    pub worker_count: usize,
    pub backend: Backend,
    pub batch_interval_us: Option<u64>,
}

pub struct RelaySite {
    /// The control node, then the relays.
    processes: Vec<NodeProcess>,
    runtime: Runtime,
    client: Client,
    credentials: Vec<IssuedCredentials>,
    clock: Clock,
    _directory: tempfile::TempDir,
}

pub fn format_channel_name(channel_index: usize) -> String {
    format!("channel-{channel_index}")
}

impl RelaySite {
    pub fn start(
        testbed: &Testbed,
        workload: &Workload,
        config: SiteConfig,
    ) -> anyhow::Result<Self> {
        let describe_node = |index| {
            let role = if index == 0 { Role::Control } else { Role::Relay };
            let address: std::net::SocketAddr = (SERVER_IP, FIRST_PORT + index).into();
            let node = NodeDescription::new(&format!("{role}-{index}"), role, SITE, address);
            NodeDescription {
                runtime_dir: Some(NodeDirectory::RUNTIME.into()),
                monitoring_listen: Some((SERVER_IP, FIRST_MONITORING_PORT + index).into()),
                ..node
            }
        };
        let nodes = (0..=config.relay_count).map(describe_node).collect();
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("cluster");
        let cluster =
            create_cluster(&ClusterDescription { sites: vec![SITE.into()], nodes }, &path)?;

        let mut processes = Vec::new();
        // Each relay has its own share of the CPUs, as it would have its own machine.
        let share = testbed.server_cpus.0.len() / usize::from(config.relay_count);
        let relay_cpus = (0..).map(|index| testbed.server_cpus.select(index * share, share));
        let node_cpus = std::iter::once(testbed.client_cpus.clone()).chain(relay_cpus);
        for (node, cpus) in cluster.nodes.iter().zip(node_cpus) {
            let directory = NodeDirectory::new(&path, &node.name, node.role);
            write_relay_settings(&directory, config)?;
            processes
                .push(testbed.run_as_server(&cpus, || directory.spawn_process(&testbed.program))?);
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut client_config = cluster.to_client_config();
        client_config.timeout = SETUP_TIMEOUT;
        let client = Client::new(client_config)?;
        let names: Vec<_> = cluster.nodes.iter().map(|node| node.name.as_str()).collect();
        runtime.block_on(wait_until_ready(&client, &names, SETUP_TIMEOUT, || {
            let exit = processes
                .iter_mut()
                .zip(&names)
                .find_map(|(process, name)| process.describe_exit(name));
            exit.map_or(Ok(()), |message| bail!(message))
        }))?;
        let (credentials, clock) = (Vec::new(), testbed.clock);
        let mut site =
            Self { processes, runtime, client, credentials, clock, _directory: directory };
        site.provision_workload(workload)?;
        Ok(site)
    }

    pub fn submit_operations(&self, operations: &[Operation]) -> anyhow::Result<()> {
        for chunk in operations.chunks(OPERATIONS_PER_CHANGE) {
            let request = ChangeRequest::new(Change { operations: chunk.to_vec() });
            self.runtime.block_on(self.client.submit_change(&request))?;
        }
        Ok(())
    }

    /// Returns the CPU time of the first relay's main thread, which runs its coordinator.
    pub fn read_coordinator_cpu_time(&self) -> anyhow::Result<Duration> {
        crate::cpus::read_main_thread_time(self.processes[1].get_pid())
    }

    fn provision_workload(&mut self, workload: &Workload) -> anyhow::Result<()> {
        let users: Vec<_> =
            (0..workload.count_clients()).map(|index| format!("user-{index}")).collect();
        let mut operations = Vec::new();
        for (index, channel) in workload.channels.iter().enumerate() {
            let (name, priority) = (format_channel_name(index), channel.class == Class::Priority);
            operations
                .push(AddChannel { name: name.clone(), priority, ..Default::default() }.into());
            for user in &users[channel.members.clone()] {
                operations.extend([
                    Operation::add_user(user),
                    Operation::join_channel(user, &name, false),
                ]);
            }
        }
        self.submit_operations(&operations)?;
        for chunk in users.chunks(OPERATIONS_PER_CHANGE) {
            self.credentials.push(self.runtime.block_on(self.client.issue_credentials(chunk))?);
        }
        Ok(())
    }
}

fn write_relay_settings(directory: &NodeDirectory, site: SiteConfig) -> anyhow::Result<()> {
    let path = directory.path.join(NodeDirectory::CONFIG);
    let mut config = NodeConfig::load(&path)?;
    config.relay.workers = Some(site.worker_count);
    config.relay.pin_threads = Some(true);
    config.relay.backend = site.backend;
    config.relay.interface = Some(INTERFACE.into());
    config.relay.batch_interval_us = site.batch_interval_us;
    Ok(config.save(&path)?)
}

impl Server for RelaySite {
    fn create_participants(
        &self,
        client_count: usize,
    ) -> anyhow::Result<Vec<Box<dyn Participant>>> {
        let mut participants = Vec::<Box<dyn Participant>>::with_capacity(client_count);
        for batch in &self.credentials {
            let topology = std::sync::Arc::new(batch.topology.clone());
            for issued in &batch.headsets {
                let tls = TlsCredentials {
                    ca_certificate: batch.ca_certificate.clone(),
                    certificate: issued.certificate.clone(),
                    private_key: issued.private_key.clone(),
                };
                let Identity::Headset { user, headset } = tls.parse_subject()?.identity else {
                    bail!("the control node issued a certificate that is not a headset's");
                };
                let mut config = HeadsetConfig::new(user, headset, SiteId(0), topology.clone());
                (config.is_decoding, config.plays_cues) = (false, false);
                let engine = Headset::new(config, rand::random(), self.clock.now());
                let stack = HeadsetStack::new(engine, &tls, self.clock.now())?;
                participants.push(Box::new(TappedHeadset::new(stack)));
            }
        }
        Ok(participants)
    }

    fn read_drop_counts(&self) -> anyhow::Result<DropCounts> {
        let mut totals = DropCounts::new();
        for index in 1..self.processes.len() as u16 {
            let mut stream = TcpStream::connect((SERVER_IP, FIRST_MONITORING_PORT + index))?;
            stream.write_all(b"GET /status HTTP/1.0\r\n\r\n")?;
            let response = std::io::read_to_string(stream)?;
            let (_, body) = response.split_once("\r\n\r\n").context("the status has no body")?;
            let mut status: serde_json::Value = serde_json::from_str(body)?;
            for (reason, count) in serde_json::from_value::<DropCounts>(status["drops"].take())? {
                *totals.entry(reason).or_default() += count;
            }
        }
        totals.retain(|reason, _| !HARMLESS_DROP_REASONS.contains(&reason.as_str()));
        Ok(totals)
    }

    fn list_process_ids(&self) -> Vec<u32> {
        self.processes[1..].iter().map(NodeProcess::get_pid).collect()
    }
}
