//! Nodes that run but serve badly, and changes that would cost the majority.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use quayvox_protocol::storage::DiskHealth;
use quayvox_routing::operation::{AddNode, RemoveNode, UpdateNode};
use quayvox_routing::{Change, Operation, Role};

use super::cluster::{Cluster, build_add_node, build_request};
use crate::wire::PeerMessage;
use crate::{Outcome, Refusal, Request};

/// The API client stops retrying refusals after this time, and unknown outcomes after 4.5 s.
const REFUSAL_DEADLINE: Duration = Duration::from_millis(1350);

/// Adds 50 users as the API client does: at one node until that fails, and then at any ready one.
fn add_users_with_failover(cluster: &mut Cluster, mut node: u32) {
    for index in 0..50 {
        let (request, started_at) = (build_request(&format!("user{index}")), cluster.now);
        while !matches!(cluster.execute_request(node, request.clone()), Outcome::Acknowledged(_)) {
            cluster.wait_until(|cluster| (1..=3).any(|node| cluster.get_node(node).is_ready()));
            node = (1..=3).find(|node| cluster.get_node(*node).is_ready()).unwrap();
        }
        assert!(cluster.now - started_at < REFUSAL_DEADLINE, "change {index}");
        cluster.advance_ms(200);
    }
}

#[test]
fn node_that_cannot_send_fails_no_change() {
    for role_index in 0..3 {
        let mut cluster = Cluster::start(3, 1);
        let silent = cluster.get_roles::<3>()[role_index];
        cluster.hold = Some(Box::new(move |from, _, _| from == silent));
        add_users_with_failover(&mut cluster, silent);
        for _ in 0..100 {
            assert!(!cluster.get_node(silent).is_ready());
            cluster.advance_ms(50);
        }
        cluster.hold = None;
        cluster.wait_until_converged();
    }
}

#[test]
fn node_with_a_slow_disk_fails_no_change_and_is_reported() {
    for (slow_index, client_index) in [(0, 0), (0, 1), (1, 1)] {
        let mut cluster = Cluster::start(3, 1);
        let nodes = cluster.get_roles::<3>();
        cluster.get_host(nodes[slow_index]).sync_duration = Duration::from_millis(2800);
        add_users_with_failover(&mut cluster, nodes[client_index]);
        let slow = cluster.get_node(nodes[slow_index]);
        assert!(!slow.is_ready() && !slow.is_leader());
        let peers = cluster.get_node(nodes[2]).get_status().peers;
        assert!(peers.iter().any(|peer| peer.disk_health == DiskHealth::Slow));
        cluster.get_host(nodes[slow_index]).sync_duration = Duration::ZERO;
        cluster.wait_until_converged();
    }
}

#[track_caller]
fn assert_is_rejected(cluster: &mut Cluster, operations: Vec<Operation>, expected_text: &str) {
    let request = Request::new(format!("{:?}", cluster.now), &Change { operations });
    let outcome = cluster.execute_request(1, request);
    assert!(
        matches!(&outcome, Outcome::Rejected(rejection) if rejection.message.contains(expected_text)),
        "{outcome:?}"
    );
}

#[test]
fn healthy_voter_is_neither_removed_nor_replaced_while_another_is_dead() {
    let mut cluster = Cluster::start(3, 1);
    cluster.crash_node(3);
    cluster.advance_ms(1500);
    let build_removal = |id| Operation::from(RemoveNode { node: format!("node{id}") });
    for id in [1, 2] {
        assert_is_rejected(&mut cluster, vec![build_removal(id)], "replace node3");
        let replacement = vec![build_removal(id), build_add_node(id, Role::Control)];
        assert_is_rejected(&mut cluster, replacement, "replace node3");
    }
    cluster.commit_operation(1, build_removal(3));
    cluster.add_user(2, "anna");
}

#[test]
fn node_gets_no_duplicate_address_and_none_of_another_family() {
    let mut cluster = Cluster::start(2, 1);
    for (address, expected_text) in
        [("192.0.2.1:7400", "already"), ("[2001:db8::1]:7400", "IP version")]
    {
        let (name, site) = ("relay".into(), "north".into());
        let addition = AddNode { name, site, address: address.into(), ..AddNode::default() };
        assert_is_rejected(&mut cluster, vec![addition.into()], expected_text);
        let (node, address) = ("node2".into(), Some(address.into()));
        let update = UpdateNode { node, address, ..UpdateNode::default() };
        assert_is_rejected(&mut cluster, vec![update.into()], expected_text);
    }
}

#[test]
fn voter_is_neither_moved_nor_removed_at_the_instant_of_anothers_death() {
    let (node, address) = ("node1".to_owned(), Some("192.0.2.9:7400".into()));
    let update =
        Operation::from(UpdateNode { node: node.clone(), address, ..UpdateNode::default() });
    for operation in [update, RemoveNode { node }.into()] {
        let mut cluster = Cluster::start(3, 1);
        let follower = cluster.get_roles::<3>()[1..].iter().copied().max().unwrap();
        cluster.get_host(follower).is_paused = true;
        assert_is_rejected(&mut cluster, vec![operation.clone()], "no majority");
        cluster.get_host(follower).is_paused = false;
        cluster.wait_until_converged();
        let started_at = cluster.now;
        let is_removal = matches!(operation, Operation::RemoveNode(_));
        let id =
            cluster.submit_request(follower, Request::new("accepted", &Change::from(operation)));
        // A removal's acknowledgement also waits for the voter change.
        cluster.wait_until(|cluster| match is_removal {
            true => cluster.get_node(follower).get_state().has_key("", "accepted"),
            false => cluster.outcomes.contains_key(&id),
        });
        assert!(cluster.now - started_at < Duration::from_millis(50));
        assert!(matches!(cluster.wait_for_outcome(id), Outcome::Acknowledged(_)));
        assert!(cluster.now - started_at < Duration::from_millis(500));
    }
}

#[test]
fn follower_whose_disk_fails_as_a_checkpoint_arrives_gets_another() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, _] = cluster.get_roles();
    cluster.get_host(follower).sync_duration = Duration::from_millis(600);
    cluster.add_user(leader, "anna");
    cluster.discard =
        Some(Box::new(move |_, to, message| to == follower && message.is_replication()));
    (0..50).for_each(|index| cluster.add_user(leader, &format!("user{index}")));
    cluster.discard = None;
    let is_held = Rc::new(Cell::new(false));
    let flag = is_held.clone();
    cluster.hold = Some(Box::new(move |_, _, message| {
        let is_checkpoint = matches!(message, PeerMessage::Raft(raft) if raft.checkpoint.is_some());
        flag.set(flag.get() || is_checkpoint);
        is_checkpoint
    }));
    cluster.wait_until(|_| is_held.get());
    cluster.get_host(follower).is_disk_full = true;
    cluster.wait_until(|cluster| cluster.get_node(follower).get_status().disk_error.is_some());
    cluster.hold = None;
    cluster.advance_ms(10);
    let host = cluster.get_host(follower);
    (host.is_disk_full, host.sync_duration) = (false, Duration::ZERO);
    cluster.wait_until_converged();
}

#[test]
fn lagging_follower_refuses_requests_and_retries_add_no_entry() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, _] = cluster.get_roles();
    // The first request also commits the key of the relays' copy.
    cluster.add_user(follower, "first");
    cluster.discard =
        Some(Box::new(move |_, to, message| to == follower && message.is_replication()));
    let record_count = cluster.copy_disk(leader).len();
    let ids = [0, 20, 0].map(|delay_ms| {
        let id = cluster.submit_request(follower, build_request("anna"));
        cluster.advance_ms(delay_ms);
        id
    });
    cluster.advance_ms(600);
    assert!(ids.iter().all(|id| cluster.outcomes[id] == Outcome::Unknown));
    assert_eq!(cluster.copy_disk(leader).len(), record_count + 1);
    let outcome = cluster.execute_request(follower, build_request("bo"));
    assert_eq!(outcome, Outcome::Refused(Refusal::Lagging));
    cluster.discard = None;
    cluster.wait_until_converged();
}
