//! Seeded fault schedules, far denser than the whole-system simulator's.

use std::collections::BTreeMap;

use quayvox_protocol::storage::Entries;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use super::cluster::{Cluster, build_request};
use super::random_commands::{build_random_command, get_copied_tables};
use super::rollback::start_with_relays;
use crate::{Outcome, Request};

/// Any number of nodes reboot, but only a minority at a time has lost data.
fn run_seed(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let count = [1, 2, 3, 3, 3, 4, 5, 5][seed as usize % 8];
    let mut cluster = Cluster::start(count, seed);
    for (id, host) in &mut cluster.hosts {
        let duration_ms = [0, 5, 60, 0][(seed / 8 * u64::from(*id)) as usize % 4];
        host.job_duration = std::time::Duration::from_millis(duration_ms);
    }
    let mut copies: BTreeMap<u32, Entries> = BTreeMap::new();
    let (mut damaged, mut requests) = (Vec::new(), Vec::new());
    for step in 0..150 {
        let node = rng.random_range(1..=count);
        damaged.retain(|id| !cluster.hosts[id].disk.is_current);
        match rng.random_range(0..24) {
            0 => cluster.crash_node(node),
            1 => cluster.start_node(node),
            2 => cluster.reboot_node(node),
            3 | 4 if (damaged.len() as u32 + 1) * 2 < count => {
                damaged.push(node);
                cluster.replace_disk(node, copies.remove(&node).unwrap_or_default());
            }
            5 => drop(copies.insert(node, cluster.copy_disk(node))),
            6 => cluster.get_host(node).is_paused ^= true,
            7 => cluster.get_host(node).is_disk_stalled ^= true,
            8 => cluster.get_host(node).is_disk_full ^= true,
            9 => cluster.isolated = (1..=count).filter(|_| rng.random()).collect(),
            10 => {
                let receiver = rng.random_range(1..=count);
                cluster.hold = Some(Box::new(move |from, to, _| from == node && to <= receiver));
            }
            11..15 => heal_faults(&mut cluster),
            _ if cluster.hosts[&node].control.is_some() => {
                let name = format!("user{}", step / 2);
                requests.push((cluster.submit_request(node, build_request(&name)), name));
            }
            _ => {}
        }
        let max_delay_ms = [3, 10, 100, 1000][rng.random_range(0..4)];
        cluster.advance_ms(rng.random_range(0..max_delay_ms));
    }
    heal_faults(&mut cluster);
    cluster.advance_ms(3000);
    let leader = cluster.wait_until_converged()[0];
    cluster.add_user(leader, "last");
    for (id, name) in &requests {
        let result = cluster.get_node(leader).get_state().get_key_result("", name).cloned();
        match cluster.outcomes.get(id) {
            Some(Outcome::Acknowledged(revision)) => {
                assert_eq!(result, Some(Ok(*revision)), "{name}")
            }
            Some(Outcome::Rejected(rejection)) => panic!("{name} applied twice: {rejection}"),
            _ => {}
        }
        let mut attempts = requests.iter().filter(|(_, other)| other == name);
        if attempts.all(|(id, _)| matches!(cluster.outcomes.get(id), Some(Outcome::Refused(_)))) {
            assert_eq!(result, None, "refused {name} applied");
        }
    }
}

/// Damages random records on any number of nodes, and never confirms.
#[test]
fn random_damage_loses_no_acknowledged_change() {
    let mut waiting_count = 0;
    for seed in 0..60 {
        let (mut rng, count) = (SmallRng::seed_from_u64(seed), 2 + seed as u32 % 4);
        let (mut cluster, mut requests) = (Cluster::start(count, seed), Vec::new());
        for step in 0..60 {
            let node = rng.random_range(1..=count);
            match rng.random_range(0..12) {
                0 => cluster.crash_node(node),
                1 => cluster.reboot_node(node),
                2 => {
                    let key = cluster.copy_disk(node).into_keys().choose(&mut rng);
                    cluster.damage_record(node, &key.unwrap_or_default());
                }
                3 | 4 => heal_faults(&mut cluster),
                _ if cluster.hosts[&node].control.is_some() => {
                    let name = format!("user{step}");
                    requests.push((cluster.submit_request(node, build_request(&name)), name));
                }
                _ => {}
            }
            cluster.advance_ms(rng.random_range(0..500));
        }
        heal_faults(&mut cluster);
        cluster.advance_ms(5000);
        let mut statuses = (1..=count).map(|node| cluster.get_node(node).get_status());
        if statuses.any(|status| status.needs_confirmation || status.needs_backup) {
            waiting_count += 1;
            continue;
        }
        let leader = cluster.wait_until_converged()[0];
        for (id, name) in &requests {
            let is_acknowledged =
                matches!(cluster.outcomes.get(id), Some(Outcome::Acknowledged(_)));
            assert!(!is_acknowledged || cluster.has_user(leader, name), "seed {seed}: {name}");
        }
    }
    assert!((1..50).contains(&waiting_count), "{waiting_count} of 60 groups wait");
}

/// Every disk returns to its own earlier copy, several times, and one relay alone has the newest version.
#[test]
fn random_rollbacks_of_every_disk_lose_no_record_and_revive_none() {
    for seed in 0..12 {
        let (mut rng, count) = (SmallRng::seed_from_u64(seed), [1, 3][seed as usize % 2]);
        let mut cluster = start_with_relays(count);
        cluster.add_user(1, "anna");
        let mut copies = BTreeMap::from_iter((1..=count).map(|id| (id, cluster.copy_disk(id))));
        for round in 0..3 {
            for step in 0..25 {
                let node = rng.random_range(1..=count);
                let command = build_random_command(&mut rng, cluster.get_node(node).get_state());
                cluster.execute_request(node, Request::new(format!("{round}-{step}"), command));
                match rng.random_range(0..20) {
                    0 => drop(copies.insert(node, cluster.copy_disk(node))),
                    1 => cluster.update_mock_relay(count + 2, node),
                    _ => {}
                }
            }
            cluster.wait_until(|cluster| {
                cluster.update_mock_relay(count + 1, 1);
                cluster.update_mock_relay(count + 2, 1);
                !cluster.get_node(1).get_state().relay_copy.has_backlog()
            });
            cluster.add_user(1, &format!("user{round}"));
            cluster.update_mock_relay(count + 1, 1);
            let expected = get_copied_tables(cluster.get_node(1).get_state());
            copies.iter().for_each(|(id, disk)| cluster.replace_disk(*id, disk.clone()));
            cluster.wait_until_converged();
            let state = cluster.get_node(1).get_state();
            assert_eq!(get_copied_tables(state), expected, "seed {seed}");
            assert_eq!(state.iter_recent_losses(0).count(), 0, "seed {seed}");
        }
    }
}

fn heal_faults(cluster: &mut Cluster) {
    cluster.isolated.clear();
    cluster.hold = None;
    for id in Vec::from_iter(cluster.hosts.keys().copied()) {
        let host = cluster.get_host(id);
        (host.is_paused, host.is_disk_stalled, host.is_disk_full) = (false, false, false);
        if host.control.is_none() {
            cluster.start_node(id);
        }
    }
}

fn check_seeds(seeds: std::ops::Range<u64>) {
    let failed: Vec<_> = seeds
        .filter(|&seed| std::panic::catch_unwind(|| run_seed(seed)).is_err())
        .take(10)
        .collect();
    assert!(failed.is_empty(), "failed seeds: {failed:?}");
}

#[test]
fn random_faults_keep_every_outcome() {
    check_seeds(0..200);
}

#[test]
#[ignore = "takes several minutes"]
fn many_random_faults_keep_every_outcome() {
    std::thread::scope(|scope| {
        for part in 0..4 {
            scope.spawn(move || check_seeds(part * 10_000..(part + 1) * 10_000));
        }
    });
}
