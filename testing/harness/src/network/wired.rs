//! The wired network: the lines between sites, partitions and isolations.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rand::RngExt;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::conditions::{Endpoint, NetworkConditions};
use super::link::{Arrivals, Link};
use crate::random::{SeededRng, create_rng};
use crate::scenario::LinkConfig;
use crate::time::HarnessTime;

/// IPv4 and UDP.
const HEADER_SIZE: usize = 28;

/// The tail-drop queue of each direction of each line. Clones share the queues, across threads too.
#[derive(Clone, Serialize, Deserialize)]
pub struct WanQueues {
    site_count: usize,
    /// The time at which each queue is empty, in nanoseconds.
    drained_at_ns: Arc<Vec<AtomicU64>>,
}

impl WanQueues {
    pub fn new(site_count: usize) -> Self {
        let queues = (0..site_count * site_count).map(|_| AtomicU64::new(0));
        Self { site_count, drained_at_ns: Arc::new(queues.collect()) }
    }

    /// Returns when the packet's last bit leaves, or `None` if the queue is full.
    fn queue_packet(
        &self,
        now: HarnessTime,
        line_index: usize,
        config: &LinkConfig,
        byte_count: usize,
    ) -> Option<HarnessTime> {
        if config.capacity_mbit_s == 0.0 {
            return Some(now);
        }
        let (now_ns, max_wait_ns) = (now.0 * 1000, (config.queue_ms * 1e6) as u64);
        let duration_ns = (8e3 * (byte_count + HEADER_SIZE) as f64 / config.capacity_mbit_s) as u64;
        let append_packet = |drained_at_ns: u64| {
            (drained_at_ns <= now_ns + max_wait_ns).then(|| drained_at_ns.max(now_ns) + duration_ns)
        };
        let previous_ns =
            self.drained_at_ns[line_index].fetch_update(Relaxed, Relaxed, append_packet);
        append_packet(previous_ns.ok()?).map(|end_ns| HarnessTime(end_ns / 1000))
    }
}

/// The wired network, as one thread applies it.
pub struct WiredNetwork {
    pub conditions: Arc<NetworkConditions>,
    seed: u64,
    queues: WanQueues,
    /// Keyed by the index into `queues`.
    links: FxHashMap<usize, Link>,
    port_rng: SeededRng,
}

impl WiredNetwork {
    pub fn new(conditions: Arc<NetworkConditions>, queues: WanQueues, seed: u64) -> Self {
        Self {
            conditions,
            seed,
            queues,
            links: FxHashMap::default(),
            port_rng: create_rng(seed, "port", 0),
        }
    }

    /// Returns the arrival times of a UDP payload of `byte_count` bytes that is sent at `now`.
    /// Packets between sites must come in time order, because they share a queue.
    pub fn transmit_packet(
        &mut self,
        now: HarnessTime,
        source: Endpoint,
        destination: Endpoint,
        byte_count: usize,
    ) -> Arrivals {
        let port_loss = self.conditions.find_port_loss([source, destination]);
        if self.conditions.is_blocked(source, destination)
            || port_loss.is_some_and(|percent| self.port_rng.random_bool(percent / 100.0))
        {
            return Arrivals::default();
        }
        let Some(profile) = self.conditions.get_wan_profile(source.site, destination.site) else {
            return now.into();
        };
        let index = source.site * self.queues.site_count + destination.site;
        let Some(sent_at) = self.queues.queue_packet(now, index, &profile.config, byte_count)
        else {
            return Arrivals::default();
        };
        let create_link = || Link::new(create_rng(self.seed, "wan", index as u64));
        self.links.entry(index).or_insert_with(create_link).transmit_packet(sent_at, profile)
    }
}
