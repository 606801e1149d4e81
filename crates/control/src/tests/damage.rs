//! Disks that have lost records, and majorities that have lost data.

use quayvox_protocol::storage::{DiskHealth, Entries};
use quayvox_routing::{Change, Lineage, Operation};

use super::cluster::{Cluster, build_request};
use crate::{Outcome, Refusal, Request, State};

/// Returns a group whose disks hold each kind of record, with `anna` in the last log entry.
fn start_with_each_record_kind(control_count: u32) -> Cluster {
    let mut cluster = Cluster::start(control_count, 1);
    for batch_index in 0..25 {
        let names = (0..400).map(|index| format!("docker {batch_index} {index}"));
        let users: Change = names.map(|name| Operation::add_user(&name)).collect();
        cluster.execute_request(1, Request::new(batch_index.to_string(), &users));
    }
    cluster.add_user(1, "anna");
    cluster.advance_ms(200);
    cluster
}

fn find_last_key(cluster: &Cluster, node: u32, prefix: &str) -> Vec<u8> {
    cluster.copy_disk(node).into_keys().rfind(|key| key.starts_with(prefix.as_bytes())).unwrap()
}

fn damage_last_record(cluster: &mut Cluster, node: u32, prefix: &str) {
    cluster.damage_record(node, &find_last_key(cluster, node, prefix));
}

#[track_caller]
fn assert_waits_for_confirmation(cluster: &mut Cluster) {
    cluster.advance_ms(5000);
    for node in Vec::from_iter(cluster.hosts.keys().copied()) {
        assert!(cluster.get_node(node).get_status().needs_confirmation);
        let outcome = cluster.execute_request(node, build_request("refused"));
        assert_eq!(outcome, Outcome::Refused(Refusal::Recovering));
    }
}

#[test]
fn damaged_minority_is_repaired_without_an_operator() {
    for (control_count, reboots_all) in [(3, false), (3, true), (2, false)] {
        for prefix in ["metadata", "checkpoint", "audit/", "log/"] {
            let mut cluster = start_with_each_record_kind(control_count);
            let expected = cluster.get_node(1).get_state().clone();
            damage_last_record(&mut cluster, 1, &format!("control/{prefix}"));
            assert_eq!(cluster.get_node(1).get_status().disk_health, DiskHealth::Damaged);
            (1..=control_count).filter(|_| reboots_all).for_each(|node| cluster.reboot_node(node));
            cluster.wait_until_converged();
            cluster.advance_ms(300);
            assert_eq!(cluster.get_node(2).get_status().peers[0].disk_health, DiskHealth::Repaired);
            cluster.start_node(1);
            assert_eq!(cluster.get_node(1).get_status().disk_health, DiskHealth::Healthy);
            cluster.wait_until_converged();
            assert!(*cluster.get_node(1).get_state() == expected, "{prefix}");
        }
    }
}

#[test]
fn damaged_node_neither_votes_nor_loses_its_records_until_an_intact_copy_returns() {
    let mut cluster = start_with_each_record_kind(3);
    let [leader, damaged, lagging] = cluster.get_roles();
    cluster.crash_node(lagging);
    cluster.add_user(leader, "bo");
    cluster.crash_node(leader);
    damage_last_record(&mut cluster, damaged, "control/log/");
    let expected_keys = Vec::from_iter(cluster.copy_disk(damaged).into_keys());
    for node in [lagging, damaged] {
        cluster.start_node(node);
        cluster.advance_ms(5000);
        assert_eq!(cluster.get_node(lagging).get_leader(), None);
        assert_eq!(cluster.get_node(damaged).get_status().disk_health, DiskHealth::Damaged);
    }
    assert_eq!(Vec::from_iter(cluster.copy_disk(damaged).into_keys()), expected_keys);
    cluster.start_node(leader);
    cluster.wait_until_converged();
    assert!(cluster.has_user(damaged, "bo"));
}

#[test]
fn empty_majority_waits_for_an_operator_and_starts_a_new_lineage() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, lagging] = cluster.get_roles();
    cluster.crash_node(lagging);
    (0..5).for_each(|index| cluster.add_user(leader, &format!("lost{index}")));
    [leader, follower].into_iter().for_each(|node| cluster.replace_disk(node, Entries::new()));
    for _ in 0..2 {
        (1..=3).for_each(|node| cluster.reboot_node(node));
        assert_waits_for_confirmation(&mut cluster);
    }
    cluster.force_recovery();
    cluster.wait_until_converged();
    let outcome = cluster.execute_request(leader, build_request("bo"));
    assert!(matches!(outcome, Outcome::Acknowledged(revision) if revision.lineage > Lineage(1)));
}

#[test]
fn forced_recovery_of_a_damaged_majority_uses_the_best_intact_records() {
    let mut cluster = start_with_each_record_kind(3);
    let expected_count = cluster.get_node(1).get_state().audit.iter().count();
    for (node, prefix) in (1..).zip(["control/audit/", "control/log/", "control/metadata"]) {
        damage_last_record(&mut cluster, node, prefix);
    }
    assert_waits_for_confirmation(&mut cluster);
    cluster.force_recovery();
    cluster.wait_until_converged();
    (1..=3).for_each(|node| cluster.reboot_node(node));
    cluster.wait_until_converged();
    assert!(cluster.has_user(2, "anna"));
    assert_eq!(cluster.get_node(1).get_state().audit.iter().count(), expected_count);
}

#[test]
fn sole_voter_records_the_audit_segment_that_it_lost() {
    let mut cluster = start_with_each_record_kind(1);
    // Format 2 had no record checksums, so only the segment's digest shows this.
    let (mut disk, key) = (cluster.copy_disk(1), find_last_key(&cluster, 1, "control/audit/"));
    let mut segment = disk[&key].to_vec();
    *segment.last_mut().unwrap() ^= 1;
    disk.insert(key, segment.into());
    cluster.replace_disk(1, disk);
    assert_waits_for_confirmation(&mut cluster);
    cluster.force_recovery();
    cluster.wait_until_converged();
    cluster.reboot_node(1);
    cluster.wait_until_converged();
    assert!(cluster.has_user(1, "anna"));
    assert!(has_audit_loss_record(cluster.get_node(1).get_state()));
}

#[test]
fn backup_with_a_damaged_audit_segment_opens_and_records_the_loss() {
    let state = start_with_each_record_kind(1).get_node(1).get_state().clone();
    let mut backup = state.encode();
    backup.truncate(backup.len() - ring::digest::SHA256_OUTPUT_LEN);
    *backup.last_mut().unwrap() ^= 1;
    backup.extend(ring::digest::digest(&ring::digest::SHA256, &backup).as_ref());
    let decoded = State::decode(&backup).unwrap();
    assert_eq!(decoded.audit.get_segments().len() + 1, state.audit.get_segments().len());
    assert!(decoded.snapshot == state.snapshot && has_audit_loss_record(&decoded));
}

#[test]
fn group_with_no_checkpoint_asks_for_a_backup_and_continues_from_one_restored_node() {
    let mut cluster = start_with_each_record_kind(3);
    let mut restored = Entries::new();
    crate::create_genesis_from_backup(cluster.get_node(1).get_state().clone(), &[])
        .apply_to(&mut restored);
    (1..=3).for_each(|node| cluster.damage_record(node, b"control/checkpoint"));
    cluster
        .wait_until(|cluster| (1..=3).all(|node| cluster.get_node(node).get_status().needs_backup));
    cluster.replace_disk(2, restored);
    assert_waits_for_confirmation(&mut cluster);
    cluster.force_recovery();
    cluster.wait_until_converged();
    assert!(cluster.has_user(1, "anna"));
}

#[test]
fn unused_confirmation_does_not_discard_the_last_copy_when_it_returns() {
    let mut cluster = Cluster::start(3, 1);
    cluster.add_user(3, "anna");
    cluster.crash_node(3);
    (1..=2).for_each(|node| cluster.replace_disk(node, Entries::new()));
    cluster.advance_ms(3000);
    cluster.force_recovery();
    cluster.advance_ms(1000);
    cluster.reboot_node(3);
    assert_waits_for_confirmation(&mut cluster);
    cluster.force_recovery();
    cluster.wait_until_converged();
    assert!(cluster.has_user(1, "anna"));
}

fn has_audit_loss_record(state: &State) -> bool {
    state.administration_log.iter().any(|record| record.summary.contains("damaged audit records"))
}
