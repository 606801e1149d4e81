//! Assigns servers and headsets to workers, so that the busiest worker has the least load.
//!
//! A site stays on one worker unless splitting it helps. A headset then runs beside its primary
//! relay, so that most of its datagrams still cross no network. Only if that does not suffice do some of
//! each relay's listeners run on other workers.

use std::ops::Range;

use quayvox_harness::Population;
use quayvox_routing::{Role, Topology};

use crate::expected_load::{IDLE_HEADSET_WEIGHT, SiteLoad, compute_site_loads};

// Each weight is the number of pairs per second that cost as much CPU time.
const IDLE_RELAY_WEIGHT: f64 = 500.0;
const CONTROL_WEIGHT: f64 = 1000.0;
/// Each site adds trunks or subscribers, and changes, to every server.
const SERVER_WEIGHT_PER_SITE: f64 = 200.0;
/// A split site also pays for its datagrams between machines, and again if listeners leave their
/// relay's machine.
const SPLIT_WEIGHT_FACTOR: f64 = 1.3;
/// Of a relay's shares on different workers, the one beside it has this much more weight, and the
/// others this much less.
const RELAY_SHARE_BIAS: f64 = 0.25;

pub struct Placement {
    /// The worker index of each node.
    pub node_workers: Vec<usize>,
    /// The worker index of each equal share of each site. A site has at least one share per relay.
    share_workers: Vec<Vec<usize>>,
    loads: Vec<SiteLoad>,
    max_weight: f64,
}

/// What is assigned to a worker as a whole.
enum Part {
    Control { node_index: usize },
    Shares { site: usize, indexes: Range<usize> },
}

impl Placement {
    pub fn new(population: &Population, worker_count: usize) -> Self {
        let loads = compute_site_loads(population);
        let mut part_counts = vec![1; loads.len()];
        let mut best = Self::assign_parts(population, &loads, &part_counts, worker_count);
        for _ in 0..worker_count {
            let get_weight =
                |site: usize| compute_weight(loads[site], loads.len()) / part_counts[site] as f64;
            // Remote listeners multiply the traffic between machines, so half at most are remote, unless
            // a worker would have nothing to do.
            let has_idle_worker = part_counts.iter().sum::<usize>() < worker_count;
            let sites = (0..loads.len())
                .filter(|&site| has_idle_worker || part_counts[site] <= loads[site].relay_count);
            let Some(site) = sites.max_by_key(|&site| get_weight(site) as u64) else { break };
            let relay_count = loads[site].relay_count.max(1);
            part_counts[site] += if part_counts[site] < relay_count { 1 } else { relay_count };
            let candidate = Self::assign_parts(population, &loads, &part_counts, worker_count);
            if candidate.max_weight < best.max_weight {
                best = candidate;
            }
        }
        best
    }

    /// Returns whether each relay of `site` is too busy to have all of its listeners beside it.
    pub fn has_remote_listeners(&self, site: usize) -> bool {
        self.share_workers[site].len() > self.loads[site].relay_count
    }

    /// Returns the worker index of each online user.
    pub fn assign_users(&self, population: &Population, topology: &Topology) -> Vec<usize> {
        let site_ids: Vec<_> = topology.sites.keys().copied().collect();
        let users = &population.users[..population.online_count];
        let mut user_workers = Vec::new();
        for users in users.chunk_by(|user, next| user.site == next.site) {
            let (site_id, workers) = (site_ids[users[0].site], &self.share_workers[users[0].site]);
            let (active_relays, _) = topology.partition_relays(site_id);
            let mut relays = Vec::from_iter(active_relays.iter().map(|node| node.id));
            relays.sort_unstable();
            user_workers.extend(users.iter().enumerate().map(|(index, user)| {
                let ranking = topology.rank_relays(site_id, user.id.0.into());
                let primary_index = relays.iter().position(|id| *id == ranking[0].id).unwrap_or(0);
                // Contiguous ranges, because a stride could match that of the decoding headsets.
                let position = primary_index * users.len() + index;
                workers[position * workers.len() / (relays.len().max(1) * users.len())]
            }));
        }
        user_workers
    }

    /// Splits each site into `part_counts[site]` parts, and gives each part, the heaviest first, to
    /// the worker with the least load.
    fn assign_parts(
        population: &Population,
        loads: &[SiteLoad],
        part_counts: &[usize],
        worker_count: usize,
    ) -> Self {
        let (mut parts, mut share_workers) = (Vec::new(), Vec::new());
        for (site, (&load, &part_count)) in loads.iter().zip(part_counts).enumerate() {
            let share_count = load.relay_count.max(part_count);
            let split_level = i32::from(part_count > 1) + i32::from(part_count > load.relay_count);
            let factor = SPLIT_WEIGHT_FACTOR.powi(split_level);
            let share_weight = factor * compute_weight(load, loads.len()) / share_count as f64;
            for index in 0..part_count {
                let indexes =
                    share_count * index / part_count..share_count * (index + 1) / part_count;
                let bias = match share_count / load.relay_count.max(1) {
                    1 => 0.0,
                    stride if index.is_multiple_of(stride) => RELAY_SHARE_BIAS,
                    _ => -RELAY_SHARE_BIAS,
                };
                let weight = share_weight * (indexes.len() as f64 + bias);
                parts.push((weight, Part::Shares { site, indexes }));
            }
            share_workers.push(vec![0; share_count]);
        }
        let iter_nodes =
            |role| population.nodes.iter().enumerate().filter(move |(_, node)| node.role == role);
        let control_weight = CONTROL_WEIGHT + SERVER_WEIGHT_PER_SITE * loads.len() as f64;
        for (node_index, _) in iter_nodes(Role::Control) {
            parts.push((control_weight, Part::Control { node_index }));
        }
        parts.sort_by(|(weight, _), (other, _)| other.total_cmp(weight));

        let mut node_workers = vec![0; population.nodes.len()];
        let mut weights = vec![0.0; worker_count];
        for (weight, part) in parts {
            let worker = (0..worker_count).min_by_key(|&index| weights[index] as u64);
            let worker = worker.expect("worker_count is not zero");
            weights[worker] += weight;
            match part {
                Part::Control { node_index } => node_workers[node_index] = worker,
                Part::Shares { site, indexes } => share_workers[site][indexes].fill(worker),
            }
        }
        for (node_index, node) in iter_nodes(Role::Recorder) {
            node_workers[node_index] = share_workers[node.site][0];
        }
        let mut relay_indexes = vec![0; loads.len()];
        for (node_index, node) in iter_nodes(Role::Relay) {
            let (workers, index) = (&share_workers[node.site], &mut relay_indexes[node.site]);
            node_workers[node_index] =
                workers[(*index * workers.len()).div_ceil(loads[node.site].relay_count)];
            *index += 1;
        }
        Self {
            node_workers,
            share_workers,
            loads: loads.into(),
            max_weight: weights.into_iter().fold(0.0, f64::max),
        }
    }
}

fn compute_weight(load: SiteLoad, site_count: usize) -> f64 {
    let relay_weight = IDLE_RELAY_WEIGHT + SERVER_WEIGHT_PER_SITE * site_count as f64;
    load.pairs_per_s
        + IDLE_HEADSET_WEIGHT * load.headset_count as f64
        + relay_weight * load.relay_count as f64
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quayvox_harness::Scenario;

    use super::*;

    const PEAK: &str = include_str!("../../../../scenarios/peak.toml");
    const TEN_TIMES: &str = include_str!("../../../../scenarios/ten-times.toml");

    fn count_site_workers(scenario: &str, worker_count: usize) -> Vec<usize> {
        let population = Population::new(&Scenario::parse(scenario, &[]).unwrap());
        let share_workers = Placement::new(&population, worker_count).share_workers;
        share_workers.iter().map(|workers| BTreeSet::from_iter(workers).len()).collect()
    }

    #[test]
    fn a_relay_with_remote_listeners_is_the_only_server_of_its_worker() {
        let population = Population::new(&Scenario::parse(TEN_TIMES, &[]).unwrap());
        let workers = Placement::new(&population, 52).node_workers;
        for (node, worker) in population.nodes.iter().zip(&workers) {
            if node.role == Role::Relay && node.site == 0 {
                assert_eq!(workers.iter().filter(|other| *other == worker).count(), 1);
            }
        }
    }

    #[test]
    fn splits_a_site_only_if_that_unloads_the_busiest_worker() {
        assert_eq!(count_site_workers(PEAK, 4), [1; 4]);
        assert_eq!(count_site_workers(PEAK, 8), [2, 2, 2, 1]);
        assert!(count_site_workers(PEAK, 16)[0] > 2);
        let counts = count_site_workers(TEN_TIMES, 30);
        assert_eq!((counts[0], counts[39]), (6, 1));
    }
}
