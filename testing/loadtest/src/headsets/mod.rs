//! Thousands of headsets, each with the real engine and its own socket, on a few threads.

mod device;
mod radio;
mod renewal;
mod runner;
mod shard;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, PoisonError};
use std::time::Duration;

pub use device::DeviceCommand;
use quayvox_harness::AgentConfig;
use quayvox_harness::network::StationSpec;
use quayvox_node::pki::TlsCredentials;
use quayvox_node::process::raise_file_limit;
use quayvox_routing::{HeadsetId, NodeId, SiteId, Topology};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::device::Device;
use self::runner::{Assignment, SharedShard, balance_items, run_shards};
use self::shard::{Shard, ShardCommand};
use crate::expected_load::IDLE_HEADSET_WEIGHT;
use crate::network::{Environment, RunEvent, Tunnel};
use crate::record::WorkerRecord;
use crate::threads::CommandThread;

/// A proxy socket, and two port reservations.
const DESCRIPTORS_PER_NODE: usize = 3;
/// Descriptors that a process needs besides those of its headsets and nodes.
const RESERVED_DESCRIPTOR_COUNT: usize = 512;
/// The headsets that make their first connections at one time.
const MAX_CONNECTING_PER_THREAD: usize = 48;
/// Replaces that limit with access points, which more handshakes would fill.
const MAX_CONNECTING_PER_CELL_SHARD: usize = 4;
/// A decoded pair costs as much CPU time as this many others.
const DECODED_PAIR_WEIGHT: f64 = 7.0;

#[derive(Clone, Serialize, Deserialize)]
pub struct HeadsetSpec {
    pub agent: AgentConfig,
    pub id: HeadsetId,
    pub site: SiteId,
    pub tls: TlsCredentials,
    pub renews_credentials: bool,
    /// `Population::max_changes_per_s`.
    pub changes_per_s: f64,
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
    /// It also has its dormant sessions, as a headset has for nearly all of a shift.
    has_settled: AtomicBool,
    /// A node id; 0 if there is none.
    primary_relay: AtomicU32,
}

struct ShardHandle {
    shared: Arc<SharedShard>,
    commands: Sender<ShardCommand>,
    /// Relative to the other shards: first expected, then measured.
    weight: f64,
}

impl ShardHandle {
    fn send_command(&self, command: ShardCommand) {
        self.commands.send(command).expect("self.shared holds the receiver");
    }
}

pub struct HeadsetPool {
    shards: Vec<ShardHandle>,
    threads: Vec<CommandThread<Assignment>>,
    /// From a headset index to the indexes of a shard and of one of its devices.
    device_indexes: FxHashMap<usize, (usize, usize)>,
    statuses: Vec<Arc<DeviceStatus>>,
    /// The threads that have a shard.
    pub active_thread_count: usize,
}

impl HeadsetPool {
    /// The headsets switch on at the first `assign_shards`, at the rate that `thread_count` threads allow.
    pub fn new(
        environment: &Environment,
        topology: &Arc<Topology>,
        specs: Vec<HeadsetSpec>,
        max_shard_count: usize,
        thread_count: usize,
    ) -> anyhow::Result<Self> {
        let descriptor_limit = raise_file_limit()?;
        let required = specs.len()
            + DESCRIPTORS_PER_NODE * environment.addresses.nodes.len()
            + max_shard_count
            + RESERVED_DESCRIPTOR_COUNT;
        anyhow::ensure!(
            required as u64 <= descriptor_limit,
            "{} headsets need {required} file descriptors, but the hard limit is \
             {descriptor_limit}; raise it (ulimit -Hn), or use more machines with --workers",
            specs.len()
        );
        let mut pool = Self {
            shards: Vec::new(),
            threads: Vec::new(),
            device_indexes: FxHashMap::default(),
            statuses: Vec::new(),
            active_thread_count: 0,
        };
        let has_access_points = environment.conditions.access_points.is_some();
        let shard_specs = divide_headsets(specs, max_shard_count, has_access_points);
        let shard_count = shard_specs.len();
        let max_connecting_count = if has_access_points {
            MAX_CONNECTING_PER_CELL_SHARD
        } else {
            (MAX_CONNECTING_PER_THREAD * thread_count.min(shard_count)).div_ceil(shard_count)
        };
        for (shard_index, specs) in shard_specs.into_iter().enumerate() {
            let (weight, mut devices) =
                (specs.iter().map(HeadsetSpec::compute_weight).sum(), Vec::new());
            for (index, spec) in specs.into_iter().enumerate() {
                let status = Arc::<DeviceStatus>::default();
                pool.device_indexes.insert(spec.agent.station.headset_index, (shard_index, index));
                pool.statuses.push(status.clone());
                devices.push(Device::new(index, spec, topology.clone(), status));
            }
            let bind_tunnel = |layout| Tunnel::bind(environment, layout, shard_index, shard_count);
            let tunnel = environment.tunnel_layout.clone().map(bind_tunnel).transpose()?;
            let (commands, receiver) = channel();
            let shard =
                Shard::new(environment, devices, tunnel, receiver, max_connecting_count)?.into();
            pool.shards.push(ShardHandle {
                shared: SharedShard { shard, busy_ns: 0.into() }.into(),
                commands,
                weight,
            });
        }
        Ok(pool)
    }

    /// Balances the shards over one thread for each set of `thread_cpus`.
    pub fn assign_shards(&mut self, thread_cpus: Vec<Vec<usize>>) -> anyhow::Result<()> {
        self.active_thread_count = thread_cpus.len().min(self.shards.len());
        while self.threads.len() < self.active_thread_count {
            self.threads.push(CommandThread::spawn("headsets", run_shards)?);
        }
        let items = self.shards.iter().map(|shard| (shard.weight, shard.shared.clone())).collect();
        let mut bins = balance_items(items, self.active_thread_count).into_iter();
        for (thread, cpus) in self.threads.iter().zip(thread_cpus.into_iter().cycle()) {
            thread.send_command(Assignment { shards: bins.next().unwrap_or_default(), cpus });
        }
        Ok(())
    }

    /// Makes each shard's busy time since the previous call its weight, and returns their sum.
    pub fn take_busy_time(&mut self) -> Duration {
        for shard in &mut self.shards {
            shard.weight = shard.shared.busy_ns.swap(0, Relaxed).max(1) as f64 / 1e9;
        }
        Duration::from_secs_f64(self.shards.iter().map(|shard| shard.weight).sum())
    }

    pub fn send_command(&self, headset_index: usize, command: DeviceCommand) {
        let (shard_index, index) = self.device_indexes[&headset_index];
        self.shards[shard_index].send_command(ShardCommand::Device { index, command });
    }

    pub fn send_event(&self, event: &RunEvent) {
        self.shards.iter().for_each(|shard| shard.send_command(ShardCommand::Event(event.clone())));
    }

    pub fn get_status(&self) -> PoolStatus {
        let mut status = PoolStatus::default();
        for device in &self.statuses {
            status.connected_count += usize::from(device.has_settled.load(Relaxed));
            let relay = NodeId(device.primary_relay.load(Relaxed));
            *status.listener_counts.entry(relay).or_default() += 1;
        }
        status
    }

    pub fn finish_run(self) -> WorkerRecord {
        // The thread's own record reports a panic.
        let take_record = |handle: &ShardHandle| {
            handle.shared.shard.lock().unwrap_or_else(PoisonError::into_inner).take_record()
        };
        self.threads
            .into_iter()
            .map(CommandThread::finish_run)
            .chain(self.shards.iter().map(take_record))
            .sum()
    }
}

/// Returns shards of equal expected load. The headsets of one access point stay together.
fn divide_headsets(
    specs: Vec<HeadsetSpec>,
    max_shard_count: usize,
    has_access_points: bool,
) -> Vec<Vec<HeadsetSpec>> {
    let mut units = BTreeMap::<_, (f64, Vec<_>)>::new();
    for spec in specs {
        let StationSpec { headset_index, site, access_point, .. } = spec.agent.station;
        let (weight, unit) = units
            .entry((site, if has_access_points { access_point } else { headset_index }))
            .or_default();
        *weight += spec.compute_weight();
        unit.push(spec);
    }
    // A worker with no headset still needs a shard for its tunnel.
    let shard_count = max_shard_count.min(units.len()).max(1);
    balance_items(units.into_values().collect(), shard_count)
        .iter()
        .map(|units| units.concat())
        .collect()
}
