//! What threads and workers record during a run.

mod machine;
mod usage;

pub use machine::{MachineRecord, read_steal_time_s};
use quayvox_harness::history::{LoadRecord, RelayRevision, Traffic};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
pub use usage::{NodeUsage, UsageSample};

/// Keyed by the indexes of the source and the destination node.
pub type PeerTraffic = FxHashMap<(usize, usize), Traffic>;

/// What one thread or one worker recorded.
#[derive(Default, Serialize, Deserialize)]
pub struct WorkerRecord {
    pub load: LoadRecord,
    pub relay_revisions: Vec<RelayRevision>,
    pub usage: Vec<NodeUsage>,
    pub peer_traffic: PeerTraffic,
    pub machines: Vec<MachineRecord>,
}

impl std::iter::Sum for WorkerRecord {
    fn sum<I: Iterator<Item = Self>>(records: I) -> Self {
        let mut total = Self::default();
        for record in records {
            total.load.headsets.extend(record.load.headsets);
            total.load.wireless += record.load.wireless;
            total.load.timers += record.load.timers;
            total.load.errors.extend(record.load.errors);
            total.load.clock_error = total.load.clock_error.max(record.load.clock_error);
            total.relay_revisions.extend(record.relay_revisions);
            total.machines.extend(record.machines);
            total.usage.extend(record.usage);
            for (pair, traffic) in record.peer_traffic {
                *total.peer_traffic.entry(pair).or_default() += traffic;
            }
        }
        total
    }
}
