//! Assigns servers and headsets to workers.

use std::cmp::Reverse;

use quayvox_harness::Population;

/// A server with its proxy traffic costs about as much as this many headsets.
const NODE_WEIGHT: usize = 20;

/// The worker index of each node and of each online user.
pub struct Placement {
    pub node_workers: Vec<usize>,
    pub user_workers: Vec<usize>,
}

impl Placement {
    /// Keeps each site on as few workers as possible, so that little traffic crosses machines.
    pub fn new(population: &Population, worker_count: usize) -> Self {
        let users = &population.users[..population.online_count];
        let mut weights = vec![0; population.site_names.len()];
        users.iter().for_each(|user| weights[user.site] += 1);
        population.nodes.iter().for_each(|node| weights[node.site] += NODE_WEIGHT);

        // With more workers than sites, the largest parts are split until each worker has one.
        let mut part_counts = vec![1; weights.len()];
        let mut parts: Vec<usize> = (0..weights.len()).collect();
        loop {
            parts.sort_by_key(|&site| Reverse(weights[site] / part_counts[site]));
            if parts.len() >= worker_count {
                break;
            }
            part_counts[parts[0]] += 1;
            parts.push(parts[0]);
        }
        let mut site_workers = vec![Vec::new(); weights.len()];
        let mut loads = vec![0; worker_count];
        for site in parts {
            let worker = (0..worker_count).min_by_key(|&index| loads[index]).expect("has a worker");
            loads[worker] += weights[site];
            site_workers[site].push(worker);
        }
        // Contiguous ranges, because a stride could match that of the decoding headsets.
        let assign_workers = |item_sites: Vec<usize>| {
            let runs = item_sites.chunk_by(usize::eq).map(|run| (&site_workers[run[0]], run.len()));
            runs.flat_map(|(workers, length)| {
                (0..length).map(move |index| workers[index * workers.len() / length])
            })
            .collect()
        };
        Self {
            node_workers: assign_workers(population.nodes.iter().map(|node| node.site).collect()),
            user_workers: assign_workers(users.iter().map(|user| user.site).collect()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quayvox_harness::Scenario;

    use super::*;

    #[test]
    fn splits_the_largest_sites_only_if_workers_outnumber_sites() {
        let scenario =
            Scenario::parse(include_str!("../../../../scenarios/peak.toml"), &[]).unwrap();
        let population = Population::new(&scenario);
        for (worker_count, expected) in [(3, [1, 1, 1, 1]), (4, [1, 1, 1, 1]), (6, [2, 2, 1, 1])] {
            let user_workers = Placement::new(&population, worker_count).user_workers;
            let mut site_workers: [BTreeSet<usize>; 4] = Default::default();
            for (user, &worker) in population.users.iter().zip(&user_workers) {
                site_workers[user.site].insert(worker);
            }
            assert_eq!(site_workers.map(|workers| workers.len()), expected);
            assert_eq!(BTreeSet::from_iter(user_workers).len(), worker_count);
        }
    }
}
