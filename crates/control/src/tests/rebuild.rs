//! Forced recoveries by a minority of the voters.

use quayvox_routing::{NodeId, Role};

use super::cluster::{Cluster, build_add_node, build_request};
use crate::{Outcome, Refusal};

#[test]
fn minority_rebuilds_the_group_and_the_lost_voters_return_to_no_effect() {
    for (count, survivors) in [(3, &[1][..]), (3, &[2]), (3, &[3]), (2, &[1]), (5, &[2, 4])] {
        for is_rebooted in [false, true] {
            let mut cluster = Cluster::start(count, 1);
            let lost = Vec::from_iter((1..=count).filter(|node| !survivors.contains(node)));
            let survivor = survivors[0];
            cluster.add_user(survivor, "anna");
            lost.iter().for_each(|node| cluster.crash_node(*node));
            survivors.iter().filter(|_| is_rebooted).for_each(|node| cluster.reboot_node(*node));
            cluster.advance_ms(20_000);
            assert!(!cluster.get_node(survivor).is_ready());
            cluster.force_recovery();
            cluster.wait_until_converged();
            survivors.iter().for_each(|node| cluster.reboot_node(*node));
            cluster.wait_until_converged();

            let old_topology = cluster.topology.clone();
            cluster.commit_operation(survivor, build_add_node(count + 1, Role::Control));
            cluster.topology = cluster.get_node(survivor).get_state().snapshot.topology.clone();
            cluster.start_node(count + 1);
            let expected = Vec::from_iter(survivors.iter().copied().chain([count + 1]).map(NodeId));
            cluster
                .wait_until(|cluster| cluster.get_node(survivor).get_status().voters == expected);
            assert!(cluster.topology.nodes.keys().eq(&expected));

            cluster.topology = old_topology;
            for _ in 0..2 {
                lost.iter().for_each(|node| cluster.start_node(*node));
                for node in &lost {
                    let outcome = cluster.execute_request(*node, build_request("refused"));
                    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
                    assert!(cluster.get_node(*node).get_status().is_expelled);
                }
            }
            cluster.add_user(survivor, "bo");
            assert!(cluster.has_user(count + 1, "anna"));
        }
    }
}

#[test]
fn node_that_has_just_started_expels_no_voter() {
    let mut cluster = Cluster::start(3, 1);
    (1..=3).for_each(|node| cluster.reboot_node(node));
    cluster.force_recovery();
    cluster.wait_until_converged();
    assert_eq!(cluster.get_node(1).get_status().voters.len(), 3);
}

/// Nodes 1 and 2 restart, and reach neither node 3 nor the relay.
fn start_isolated_majority(is_rebuilt: bool) -> Cluster {
    let mut cluster = Cluster::start(3, 1);
    cluster.commit_operation(3, build_add_node(4, Role::Relay));
    cluster.wait_until_converged();
    (1..=2).for_each(|node| cluster.crash_node(node));
    cluster.advance_ms(20_000);
    if is_rebuilt {
        cluster.wait_until(|cluster| {
            cluster.force_recovery();
            cluster.advance_ms(500);
            cluster.get_node(3).is_ready()
        });
    }
    cluster.isolated.insert(3);
    (1..=2).for_each(|node| cluster.start_node(node));
    cluster.advance_ms(3000);
    cluster
}

#[test]
fn expelled_voters_that_reach_only_each_other_acknowledge_nothing() {
    let mut cluster = start_isolated_majority(true);
    for node in 1..=2 {
        let outcome = cluster.execute_request(node, build_request("anna"));
        assert_eq!(outcome, Outcome::Refused(Refusal::Isolated));
    }
}

#[test]
fn isolated_majority_serves_after_a_relays_report_or_a_confirmation() {
    for has_relay in [false, true] {
        let mut cluster = start_isolated_majority(false);
        if has_relay {
            cluster.update_mock_relay(4, 1);
            cluster.set_reachable_controls(4, &[1]);
        } else {
            cluster.force_recovery();
        }
        cluster.advance_ms(30_000);
        cluster.add_user(2, "anna");
        let status = cluster.get_node(2).get_status();
        assert_eq!((status.voters.len(), status.revision.lineage.0), (3, 1));
    }
}

#[test]
fn removed_node_may_stop_as_soon_as_its_removal_is_acknowledged() {
    for (removed_index, origin_index) in [(0, 0), (0, 1), (1, 0), (1, 1), (1, 2)] {
        let mut cluster = Cluster::start(3, 1);
        let nodes = cluster.wait_until_converged();
        let removed = nodes[removed_index];
        let removal = quayvox_routing::operation::RemoveNode { node: format!("node{removed}") };
        cluster.commit_operation(nodes[origin_index], removal);
        cluster.crash_node(removed);
        nodes.iter().filter(|node| **node != removed).for_each(|node| cluster.reboot_node(*node));
        let leader = cluster.wait_until_converged()[0];
        cluster.add_user(leader, "anna");
    }
}
