//! Runs shards on threads. A shard can move to another thread while its headsets talk.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quayvox_node::process::set_affinity;

use super::shard::Shard;
use crate::record::WorkerRecord;

/// A thread sleeps between polls instead of waking on each datagram, so that a relay on the same
/// machine does not pay for waking it. See `journal/load-generator.md`.
const POLL_INTERVAL: Duration = Duration::from_micros(250);

pub struct SharedShard {
    /// Contended only while the shard moves.
    pub shard: Mutex<Shard>,
    /// The elapsed time of its steps, waits for a core included.
    pub busy_ns: AtomicU64,
}

/// Replaces what a thread runs, and where.
pub struct Assignment {
    pub shards: Vec<Arc<SharedShard>>,
    pub cpus: Vec<usize>,
}

pub fn run_shards(assignments: Receiver<Assignment>) -> anyhow::Result<WorkerRecord> {
    let mut shards = Vec::new();
    loop {
        let assignment = if shards.is_empty() {
            assignments.recv().map_err(TryRecvError::from)
        } else {
            assignments.try_recv()
        };
        match assignment {
            Ok(assignment) => {
                set_affinity(&assignment.cpus)?;
                shards = assignment.shards;
            }
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return Ok(WorkerRecord::default()),
        }
        let started_at = Instant::now();
        for shared in &shards {
            if let Ok(mut shard) = shared.shard.try_lock() {
                let step_start = Instant::now();
                shard.run_step()?;
                shared.busy_ns.fetch_add(step_start.elapsed().as_nanos() as u64, Relaxed);
            }
        }
        std::thread::sleep(POLL_INTERVAL.saturating_sub(started_at.elapsed()));
    }
}

/// Divides weighted items into `bin_count` bins: the heaviest first, each to the lightest bin.
pub fn balance_items<T>(mut items: Vec<(f64, T)>, bin_count: usize) -> Vec<Vec<T>> {
    let mut bins = Vec::from_iter((0..bin_count).map(|_| (0.0_f64, Vec::new())));
    items.sort_by(|(weight, _), (other, _)| other.total_cmp(weight));
    for (weight, item) in items {
        let lightest = bins.iter_mut().min_by(|(total, _), (other, _)| total.total_cmp(other));
        let (total, bin) = lightest.expect("bin_count is not zero");
        *total += weight;
        bin.push(item);
    }
    bins.into_iter().map(|(_, bin)| bin).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_a_heavy_item_a_bin_of_its_own() {
        let items = vec![(1.0, 'a'), (2.0, 'b'), (6.0, 'c'), (3.0, 'd')];
        assert_eq!(balance_items(items, 2), [vec!['c'], vec!['d', 'b', 'a']]);
    }
}
