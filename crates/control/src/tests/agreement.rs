//! Content hashes between control nodes.

use quayvox_protocol::distribution::{CatchUpRequest, ControlToRelay, RelayToControl};

use super::cluster::{Cluster, build_request};
use super::distribution::{send_message, take_messages};
use crate::Outcome;
use crate::wire::PeerMessage;

/// Returns a stopped group whose logs add "anna", apart from those of `altered_nodes`.
fn create_altered_cluster(seed: u64, altered_nodes: &[u32]) -> Cluster {
    let mut cluster = Cluster::start(3, seed);
    cluster.add_user(1, "anna");
    cluster.advance_ms(1500);
    (1..=3).for_each(|node| cluster.crash_node(node));
    for &node in altered_nodes {
        let mut values = cluster.get_host(node).disk.entries.values_mut();
        let (index, value) = values
            .find_map(|value| Some((value.windows(4).position(|bytes| bytes == b"anna")?, value)))
            .unwrap();
        let mut altered = value.to_vec();
        altered[index + 1] ^= node as u8;
        *value = altered.into();
    }
    cluster
}

/// Subscribes to node 1, and returns whether it sends routes.
fn serves_routes(cluster: &mut Cluster) -> bool {
    let connection = cluster.connect_relay(9, 1);
    send_message(cluster, connection, RelayToControl::Subscribe(CatchUpRequest::default()));
    take_messages(cluster).iter().any(|message| matches!(message, ControlToRelay::Update(_)))
}

#[test]
fn a_node_with_altered_routes_recovers_after_a_reboot_of_all() {
    for (seed, altered_node) in (0..12).zip((1..=3).cycle()) {
        let mut cluster = create_altered_cluster(seed, &[altered_node]);
        (1..=3).for_each(|node| cluster.reboot_node(node));
        cluster.wait_until_converged();
        assert!((1..=3).all(|node| cluster.has_user(node, "anna")), "seed {seed}");
    }
}

#[test]
fn a_leader_with_altered_routes_publishes_nothing_and_recovers() {
    let mut cluster = create_altered_cluster(1, &[1]);
    cluster.discard =
        Some(Box::new(|_, to, message| to == 1 && matches!(message, PeerMessage::Hashes(_))));
    (1..=2).for_each(|node| cluster.start_node(node));
    cluster.wait_until(|cluster| {
        let now = cluster.now;
        cluster.get_node(2).transfer_leadership(now);
        cluster.get_node(1).is_leader()
    });
    cluster.start_node(3);
    cluster.advance_ms(1000);
    assert!(cluster.get_node(1).is_leader());
    assert!(!serves_routes(&mut cluster));
    cluster.discard = None;
    cluster.add_user(2, "bo");
    cluster.wait_until_converged();
    assert!((1..=3).all(|node| cluster.has_user(node, "anna")));
    assert!(serves_routes(&mut cluster));
}

#[test]
fn two_nodes_that_differ_wait_for_the_third() {
    let mut cluster = create_altered_cluster(1, &[1]);
    (1..=2).for_each(|node| cluster.start_node(node));
    cluster.advance_ms(3000);
    assert!(cluster.get_node(1).get_status().has_disputed_routes && !serves_routes(&mut cluster));
    for node in 1..=2 {
        assert!(!matches!(
            cluster.execute_request(node, build_request("bo")),
            Outcome::Acknowledged(_)
        ));
    }
    cluster.start_node(3);
    cluster.wait_until_converged();
    assert!(cluster.has_user(1, "anna"));
}

#[test]
fn three_nodes_that_differ_wait_for_an_operator() {
    let mut cluster = create_altered_cluster(1, &[1, 2, 3]);
    (1..=3).for_each(|node| cluster.start_node(node));
    cluster.advance_ms(5000);
    assert!((1..=3).all(|node| !cluster.get_node(node).is_ready()));
    cluster.wait_until(|cluster| {
        let now = cluster.now;
        (1..=3).for_each(|node| cluster.get_node(node).force_recovery(now, 0));
        cluster.advance_ms(200);
        (1..=3).any(|node| cluster.get_node(node).is_ready())
    });
    cluster.wait_until_converged();
    assert_eq!(cluster.get_node(1).get_state().snapshot.users.len(), 1);
}

#[test]
fn a_node_that_restarts_without_a_majority_serves_its_signed_routes() {
    let mut cluster = create_altered_cluster(1, &[]);
    cluster.start_node(1);
    assert!(serves_routes(&mut cluster));
}
