//! Thousands of headsets, each with the real engine and its own socket, on a few threads.

mod device;
mod radio;
mod shard;

use std::collections::BTreeMap;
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
use crate::expected_load::IDLE_HEADSET_WEIGHT;
use crate::network::Tunnel;
use crate::threads::CommandThread;
use crate::worker::{Environment, RunEvent, WorkerRecord};

/// A proxy socket, and two port reservations.
const DESCRIPTORS_PER_NODE: usize = 3;
/// Descriptors that a process needs besides those of its headsets and nodes.
const RESERVED_DESCRIPTOR_COUNT: usize = 512;
/// A decoded pair costs as much CPU time as this many others.
const DECODED_PAIR_WEIGHT: f64 = 7.0;

#[derive(Clone, Serialize, Deserialize)]
pub struct HeadsetSpec {
    pub agent: AgentConfig,
    pub id: HeadsetId,
    pub site: SiteId,
    pub tls: TlsCredentials,
    /// The frames that the headset is expected to play.
    pub pairs_per_s: f64,
}

impl HeadsetSpec {
    /// Returns the number of pairs per second that cost as much CPU time as this headset.
    pub fn compute_weight(&self) -> f64 {
        let pair_weight = if self.agent.is_decoding { DECODED_PAIR_WEIGHT } else { 1.0 };
        IDLE_HEADSET_WEIGHT + pair_weight * self.pairs_per_s
    }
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
    /// From a headset index to the indexes of a thread and of one of its devices.
    device_indexes: FxHashMap<usize, (usize, usize)>,
    statuses: Vec<Arc<DeviceStatus>>,
}

impl HeadsetPool {
    /// Switches each headset on, with one thread for each set of `thread_cpus`.
    pub fn start(
        environment: &Environment,
        topology: &Arc<Topology>,
        specs: Vec<HeadsetSpec>,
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
        let has_access_points = environment.conditions.access_points.is_some();
        let thread_indexes = assign_threads(&specs, thread_count, has_access_points);
        for (spec, thread_index) in specs.into_iter().zip(thread_indexes) {
            let (status, devices) =
                (Arc::<DeviceStatus>::default(), &mut device_lists[thread_index]);
            pool.device_indexes
                .insert(spec.agent.station.headset_index, (thread_index, devices.len()));
            pool.statuses.push(status.clone());
            devices.push(Device::new(devices.len(), spec, topology.clone(), status));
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

    pub fn send_command(&self, headset_index: usize, command: DeviceCommand) {
        let (thread_index, index) = self.device_indexes[&headset_index];
        self.threads[thread_index].send_command(ShardCommand::Device { index, command });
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

/// Returns each headset's thread index. Headsets, or else whole access points, go to the thread with
/// the least weight, the heaviest first.
fn assign_threads(
    specs: &[HeadsetSpec],
    thread_count: usize,
    has_access_points: bool,
) -> Vec<usize> {
    let mut units = BTreeMap::<_, (f64, Vec<usize>)>::new();
    for (index, spec) in specs.iter().enumerate() {
        let station = spec.agent.station;
        let key = (station.site, if has_access_points { station.access_point } else { index });
        let (weight, indexes) = units.entry(key).or_default();
        *weight += spec.compute_weight();
        indexes.push(index);
    }
    let mut units = Vec::from_iter(units.into_values());
    units.sort_by(|(weight, _), (other, _)| other.total_cmp(weight));
    let (mut thread_indexes, mut weights) = (vec![0; specs.len()], vec![0.0; thread_count]);
    for (weight, indexes) in units {
        let lightest = (0..thread_count)
            .min_by_key(|&index| weights[index] as u64)
            .expect("thread_count is not zero");
        weights[lightest] += weight;
        indexes.into_iter().for_each(|index| thread_indexes[index] = lightest);
    }
    thread_indexes
}
