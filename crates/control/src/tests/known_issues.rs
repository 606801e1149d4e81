//! Open bugs. Each test asserts the correct behaviour, and is expected to fail at that assertion.

use super::cluster::{Cluster, build_request};
use crate::Outcome;

#[test]
#[should_panic(expected = "known limit:")]
fn a_change_survives_the_resumption_of_one_node_from_a_memory_snapshot() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, resumed, lagging] = cluster.get_roles();
    let old_disk = cluster.get_host(resumed).disk.clone();
    assert!(old_disk.is_current);
    cluster.crash_node(lagging);
    cluster.add_user(leader, "anna");
    cluster.crash_node(leader);
    cluster.get_host(resumed).disk = old_disk;
    cluster.start_node(resumed);
    cluster.start_node(lagging);
    cluster.advance_ms(5000);
    cluster.start_node(leader);
    cluster.advance_ms(5000);
    assert!(cluster.has_user(resumed, "anna"), "known limit: an acknowledged change is lost");
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_rebooted_majority_accepts_changes_while_one_voter_stays_down() {
    let mut cluster = Cluster::start(3, 1);
    cluster.add_user(1, "anna");
    cluster.crash_node(3);
    (1..=2).for_each(|node| cluster.reboot_node(node));
    cluster.advance_ms(60_000);
    let outcome = cluster.execute_request(1, build_request("bo"));
    assert!(matches!(outcome, Outcome::Acknowledged(_)), "known limit: the outcome is {outcome:?}");
}

/// See `journal/raft-advisories.md`.
#[test]
#[should_panic(expected = "known issue:")]
fn no_dependency_of_raft_has_an_advisory() {
    let lock_file = include_str!("../../../../Cargo.lock");
    for entry in ["name = \"protobuf\"\nversion = \"2.", "name = \"fxhash\""] {
        assert!(!lock_file.contains(entry), "known issue: Cargo.lock has {entry:?}");
    }
}
