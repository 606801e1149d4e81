//! Outcomes, leader changes, compaction and membership.

use std::time::Duration;

use quayvox_routing::operation::RemoveNode;
use quayvox_routing::{Change, NodeId, Operation, Revision, Role};

use super::cluster::{Cluster, build_add_node, build_request};
use crate::{Outcome, Refusal, Request};

const SECOND_VERSION: Outcome = Outcome::Acknowledged(Revision::new(1, 2));

#[test]
fn retry_after_the_leader_dies_gets_the_first_result() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, _] = cluster.get_roles();
    let id = cluster.submit_request(leader, build_request("anna"));
    cluster.wait_until(|cluster| cluster.has_user(leader, "anna"));
    cluster.hold = Some(Box::new(move |from, to, _| (from, to) == (leader, follower)));
    assert_eq!(cluster.wait_for_outcome(id), SECOND_VERSION);
    cluster.crash_node(leader);
    cluster.drop_messages(leader, follower);
    assert!(!cluster.has_user(follower, "anna"));
    assert_eq!(cluster.execute_request(follower, build_request("anna")), SECOND_VERSION);
}

#[test]
fn request_during_an_election_is_acknowledged() {
    let mut delays = Vec::from_iter((0..200).map(|seed| {
        let mut cluster = Cluster::start(3, seed);
        let [leader, follower, _] = cluster.get_roles();
        cluster.crash_node(leader);
        let crashed_at = cluster.now;
        assert_eq!(
            cluster.execute_request(follower, build_request("anna")),
            SECOND_VERSION,
            "seed {seed}"
        );
        cluster.now - crashed_at
    }));
    delays.sort();
    println!("median {:?}, maximum {:?}", delays[100], delays[199]);
    assert!(delays[199] < Duration::from_millis(1500));
}

#[test]
fn minority_leader_refuses_and_the_request_never_applies() {
    let mut cluster = Cluster::start(5, 1);
    let [leader, follower, ..] = cluster.get_roles::<5>();
    cluster.isolated = [leader, follower].into();
    let ids = [leader, follower].map(|node| cluster.submit_request(node, build_request("anna")));
    cluster.advance_ms(2000);
    for id in ids {
        assert_eq!(cluster.outcomes[&id], Outcome::Refused(Refusal::NoMajority));
    }
    cluster.isolated.clear();
    cluster.wait_until_converged();
    assert!(!cluster.has_user(leader, "anna"));
}

#[test]
fn read_barrier_waits_for_acknowledged_changes() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, _] = cluster.get_roles();
    cluster.get_host(follower).is_disk_stalled = true;
    cluster.add_user(leader, "anna");
    let now = cluster.now;
    let id = cluster.get_node(follower).submit_read(now);
    cluster.advance_ms(500);
    assert!(!cluster.outcomes.contains_key(&id));
    cluster.get_host(follower).is_disk_stalled = false;
    assert_eq!(cluster.wait_for_outcome(id), SECOND_VERSION);
}

#[test]
fn acknowledgement_waits_for_a_synced_majority() {
    for stalled_indexes in [[0, 1], [1, 2]] {
        let mut cluster = Cluster::start(3, 1);
        let nodes = cluster.get_roles::<3>();
        stalled_indexes
            .iter()
            .for_each(|index| cluster.get_host(nodes[*index]).is_disk_stalled = true);
        let ids = nodes.map(|node| cluster.submit_request(node, build_request("anna")));
        cluster.advance_ms(300);
        assert!(cluster.outcomes.is_empty());
        cluster.hosts.values_mut().for_each(|host| host.is_disk_stalled = false);
        assert_eq!(ids.map(|id| cluster.wait_for_outcome(id)), [SECOND_VERSION; 3]);
    }
}

#[test]
fn disks_slower_than_the_election_timeout_still_commit() {
    for sync_ms in [300, 500, 1000, 2000] {
        let mut cluster = Cluster::start(3, 1);
        let [leader, follower, _] = cluster.get_roles();
        cluster
            .hosts
            .values_mut()
            .for_each(|host| host.sync_duration = Duration::from_millis(sync_ms));
        cluster.crash_node(leader);
        cluster.advance_ms(sync_ms * 20);
        cluster.add_user(follower, "anna");
    }
}

#[test]
fn full_disks_refuse_changes_until_space_is_freed() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, _] = cluster.get_roles();
    cluster.get_host(leader).is_disk_full = true;
    cluster.add_user(follower, "anna");
    cluster.advance_ms(2000);
    cluster.add_user(follower, "bo");
    assert_eq!(
        cluster.execute_request(leader, build_request("carl")),
        Outcome::Refused(Refusal::DiskFailure)
    );
    cluster.get_host(leader).is_disk_full = false;
    cluster.wait_until_converged();
    cluster.add_user(leader, "carl");
}

#[test]
fn late_follower_gets_a_checkpoint_with_the_audit_log() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, late, _] = cluster.get_roles();
    cluster.crash_node(late);
    let users: Change =
        (0..5000).map(|index| Operation::add_user(&format!("docker{index}"))).collect();
    assert_eq!(cluster.execute_request(leader, Request::new("users", &users)), SECOND_VERSION);
    (0..100).for_each(|index| cluster.add_user(leader, &format!("user{index}")));
    assert!(cluster.copy_disk(leader).len() < 100, "the log was not compacted");
    cluster.start_node(late);
    cluster.wait_until_converged();
    cluster.start_node(late);
    assert_eq!(cluster.get_node(late).get_state().audit.iter().count(), 101);
}

#[test]
fn leadership_transfer_loses_no_request() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, _] = cluster.get_roles();
    let id = cluster.submit_request(follower, build_request("anna"));
    let now = cluster.now;
    cluster.get_node(leader).transfer_leadership(now);
    cluster.advance_ms(100);
    assert!(!cluster.get_node(leader).is_leader());
    assert_eq!(cluster.outcomes[&id], SECOND_VERSION);
}

#[test]
fn every_control_node_can_be_replaced() {
    for count in [1, 3] {
        let mut cluster = Cluster::start(count, 1);
        cluster.add_user(1, "anna");
        for old in 1..=count {
            let new = old + count;
            cluster.commit_operation(old, build_add_node(new, Role::Control));
            cluster.topology = cluster.get_node(old).get_state().snapshot.topology.clone();
            cluster.start_node(new);
            cluster.wait_until_converged();
            cluster.commit_operation(new, RemoveNode { node: format!("node{old}") });
            let expected: Vec<_> = (old + 1..=new).map(NodeId).collect();
            cluster.wait_until(|cluster| cluster.get_node(new).get_status().voters == expected);
            cluster.crash_node(old);
            cluster.wait_until_converged();
        }
        (count + 1..=count * 2).for_each(|node| cluster.reboot_node(node));
        cluster.wait_until_converged();
        assert!(cluster.has_user(count * 2, "anna"));
    }
}

#[test]
fn slow_changes_and_checkpoints_cause_no_election() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, wiped, _] = cluster.get_roles();
    let term = cluster.get_node(leader).get_status().term;
    cluster.get_host(leader).job_duration = Duration::from_secs(2);
    (0..25).for_each(|index| cluster.add_user(leader, &format!("user{index}")));
    assert!(cluster.copy_disk(leader).len() < 20, "the log was not compacted");
    cluster.replace_disk(wiped, Default::default());
    assert_eq!(cluster.wait_until_converged()[0], leader);
    assert_eq!(cluster.get_node(leader).get_status().term, term);
}

/// Submits the addition of "anna" at the cluster's time 1000.
fn submit_dated_request(cluster: &mut Cluster, node: u32) -> crate::RequestId {
    let nodes = cluster.hosts.values_mut().filter_map(|host| host.control.as_mut());
    nodes.for_each(|node| node.set_cluster_time(cluster.now, 1000));
    cluster.submit_request(node, Request { time_ms: 1000, ..build_request("anna") })
}

fn wait_for_commit_time_ms(cluster: &mut Cluster) -> i64 {
    cluster.wait_until(|cluster| cluster.has_user(1, "anna"));
    cluster.advance_ms(500);
    cluster.wait_until_converged();
    cluster.get_node(1).get_state().audit.last().unwrap().get_commit_time_ms()
}

#[test]
fn an_audit_record_is_not_dated_long_before_its_commit() {
    for (control_count, seed) in [(1, 1), (3, 1), (3, 2), (3, 3), (5, 1)] {
        let mut cluster = Cluster::start(control_count, seed);
        cluster.hosts.values_mut().for_each(|host| host.is_disk_stalled = true);
        submit_dated_request(&mut cluster, 1);
        cluster.advance_ms(12_000);
        assert!(!cluster.has_user(1, "anna"));
        cluster.hosts.values_mut().for_each(|host| host.is_disk_stalled = false);
        assert!((13_000..16_000).contains(&wait_for_commit_time_ms(&mut cluster)));
        let audit = &cluster.get_node(1).get_state().audit;
        let versions = [12_000, 16_000]
            .map(|time_ms| audit.find_committed_revision(Revision::new(1, 2), time_ms).version.0);
        assert_eq!(versions, [1, 2]);
    }
}

#[test]
fn a_change_that_commits_just_before_an_outage_keeps_its_time() {
    for is_crash in [false, true] {
        let mut cluster = Cluster::start(3, 1);
        let [leader, ..] = cluster.get_roles::<3>();
        submit_dated_request(&mut cluster, leader);
        cluster.wait_until(|cluster| cluster.has_user(leader, "anna"));
        for node in 1..=3 {
            cluster.get_host(node).is_paused = true;
            cluster.drop_messages(leader, node);
        }
        cluster.advance_ms(12_000);
        for node in 1..=3 {
            cluster.get_host(node).is_paused = false;
            if is_crash || node != leader {
                cluster.start_node(node);
                let now = cluster.now;
                cluster.get_node(node).set_cluster_time(now, 13_000);
            }
        }
        assert_eq!(wait_for_commit_time_ms(&mut cluster), 1000);
    }
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_late_commit_is_dated_after_a_restart_of_its_first_leader() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, followers @ ..] = cluster.get_roles::<3>();
    followers.iter().for_each(|node| cluster.get_host(*node).is_disk_stalled = true);
    submit_dated_request(&mut cluster, leader);
    cluster.advance_ms(100);
    cluster.crash_node(leader);
    cluster.advance_ms(11_900);
    cluster.start_node(leader);
    let now = cluster.now;
    cluster.get_node(leader).set_cluster_time(now, 13_000);
    followers.iter().for_each(|node| cluster.get_host(*node).is_disk_stalled = false);
    let time_ms = wait_for_commit_time_ms(&mut cluster);
    assert!(time_ms >= 13_000, "known issue: time_ms is {time_ms} for a commit after 13000");
}
