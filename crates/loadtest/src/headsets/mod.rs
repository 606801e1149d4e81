//! Thousands of headsets, each with the real engine and its own socket, on a few threads.

mod device;
mod radio;
mod shard;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

pub use device::DeviceCommand;
use quayvox_harness::AgentConfig;
use quayvox_node::pki::TlsCredentials;
use quayvox_node::process::{raise_file_limit, set_affinity};
use quayvox_routing::{HeadsetId, NodeId, SiteId, Topology};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::device::Device;
use self::shard::{Shard, ShardCommand};
use crate::network::Tunnel;
use crate::threads::CommandThread;
use crate::worker::{Environment, RunEvent, WorkerRecord};

/// A proxy socket, and two port reservations.
const DESCRIPTORS_PER_NODE: usize = 3;
/// Descriptors that a process needs besides those of its headsets and nodes.
const RESERVED_DESCRIPTOR_COUNT: usize = 512;

#[derive(Clone, Serialize, Deserialize)]
pub struct HeadsetSpec {
    pub agent: AgentConfig,
    pub id: HeadsetId,
    pub site: SiteId,
    pub tls: TlsCredentials,
    /// The frames that the headset is expected to play.
    pub pairs_per_s: f64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PoolStatus {
    /// Headsets that have been connected to their relays, with a view, at least once.
    pub connected_count: usize,
    /// The number of headsets that use each relay as their primary.
    pub listener_counts: FxHashMap<NodeId, usize>,
}

/// What a device publishes for other threads.
#[derive(Default)]
struct DeviceStatus {
    has_connected: AtomicBool,
    /// A node id; 0 if there is none.
    primary_relay: AtomicU32,
}

pub struct HeadsetPool {
    threads: Vec<CommandThread<ShardCommand>>,
    /// From a user index to an index into `statuses`; devices go to the threads round-robin.
    device_indexes: FxHashMap<usize, usize>,
    statuses: Vec<Arc<DeviceStatus>>,
}

impl HeadsetPool {
    /// Switches each headset on, with one thread for each set of `thread_cpus`.
    pub fn start(
        environment: &Environment,
        topology: &Arc<Topology>,
        mut specs: Vec<HeadsetSpec>,
        thread_cpus: Vec<Vec<usize>>,
    ) -> anyhow::Result<Self> {
        let descriptor_limit = raise_file_limit()?;
        let required = specs.len()
            + DESCRIPTORS_PER_NODE * environment.addresses.nodes.len()
            + RESERVED_DESCRIPTOR_COUNT;
        anyhow::ensure!(
            required as u64 <= descriptor_limit,
            "{} headsets need {required} file descriptors, but the hard limit is \
             {descriptor_limit}; raise it (ulimit -Hn), or use more machines with --workers",
            specs.len()
        );
        let mut pool = Self {
            threads: Vec::new(),
            device_indexes: FxHashMap::default(),
            statuses: Vec::new(),
        };
        let thread_count = thread_cpus.len();
        let mut device_lists: Vec<Vec<Device>> = (0..thread_count).map(|_| Vec::new()).collect();
        // Decoding and busy headsets cost several times more, so each thread gets an equal share.
        specs.sort_by_key(|spec| (spec.agent.is_decoding, spec.pairs_per_s as u64));
        for (index, spec) in specs.into_iter().enumerate() {
            let status = Arc::<DeviceStatus>::default();
            pool.device_indexes.insert(spec.agent.user_index, index);
            pool.statuses.push(status.clone());
            let device = Device::new(index / thread_count, spec, topology.clone(), status);
            device_lists[index % thread_count].push(device);
        }
        for (thread_index, (devices, cpus)) in device_lists.into_iter().zip(thread_cpus).enumerate()
        {
            let bind_tunnel =
                |layout| Tunnel::bind(environment, layout, thread_index, thread_count);
            let tunnel = environment.tunnel_layout.clone().map(bind_tunnel).transpose()?;
            let shard = Shard::new(environment, devices, tunnel)?;
            let run_loop = move |commands| {
                set_affinity(&cpus)?;
                shard.run_loop(&commands)
            };
            pool.threads.push(CommandThread::spawn("headsets", run_loop)?);
        }
        Ok(pool)
    }

    pub fn send_command(&self, user_index: usize, command: DeviceCommand) {
        let (index, thread_count) = (self.device_indexes[&user_index], self.threads.len());
        self.threads[index % thread_count]
            .send_command(ShardCommand::Device { index: index / thread_count, command });
    }

    pub fn send_event(&self, event: &RunEvent) {
        for thread in &self.threads {
            thread.send_command(ShardCommand::Event(event.clone()));
        }
    }

    pub fn get_status(&self) -> PoolStatus {
        let mut status = PoolStatus::default();
        for device in &self.statuses {
            status.connected_count += usize::from(device.has_connected.load(Relaxed));
            let relay = NodeId(device.primary_relay.load(Relaxed));
            *status.listener_counts.entry(relay).or_default() += 1;
        }
        status
    }

    pub fn finish_run(self) -> WorkerRecord {
        self.threads.into_iter().map(CommandThread::finish_run).sum()
    }
}
