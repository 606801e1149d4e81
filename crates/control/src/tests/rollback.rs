//! A group whose disks may all be old gives no version twice.

use quayvox_protocol::distribution::{
    ControlToRelay, DiscardedRoutes, RelayReport, RelayToControl, SessionReport, SessionReports,
};
use quayvox_protocol::storage::{DiskState, Entries};
use quayvox_routing::operation::RemoveNode;
use quayvox_routing::{NodeId, Role};

use super::cluster::{Cluster, build_add_node, build_request};
use crate::{Command, Outcome, Request, create_genesis_from_backup};

/// The two relays have the ids after the control nodes'.
pub(super) fn start_with_relays(control_count: u32) -> Cluster {
    let mut cluster = Cluster::start(control_count, 1);
    let relays = [control_count + 1, control_count + 2];
    relays.iter().for_each(|id| cluster.commit_operation(1, build_add_node(*id, Role::Relay)));
    relays.iter().for_each(|id| cluster.update_mock_relay(*id, 1));
    cluster.wait_until_converged();
    cluster
}

fn add_voter(cluster: &mut Cluster, id: u32) {
    let leader = cluster.wait_until_converged()[0];
    cluster.commit_operation(leader, build_add_node(id, Role::Control));
    let topology = cluster.get_node(leader).get_state().snapshot.topology.clone();
    let old_topology = std::mem::replace(&mut cluster.topology, topology);
    cluster.start_node(id);
    cluster.topology = old_topology;
    cluster.wait_until(|cluster| cluster.get_node(id).get_status().voters.contains(&NodeId(id)));
}

fn replace_voter(cluster: &mut Cluster, old: u32, new: u32) {
    add_voter(cluster, new);
    cluster.commit_operation(new, RemoveNode { node: format!("node{old}") });
    cluster.wait_until(|cluster| !cluster.get_node(new).get_status().voters.contains(&NodeId(old)));
    cluster.crash_node(old);
}

fn add_distributed_user(cluster: &mut Cluster, name: &str) {
    let leader = cluster.wait_until_converged()[0];
    cluster.add_user(leader, name);
    for relay in Vec::from_iter(cluster.mock_relays.keys().copied()) {
        cluster.update_mock_relay(relay, leader);
    }
}

fn create_restored_disk(cluster: &mut Cluster) -> Entries {
    let mut disk = Entries::new();
    create_genesis_from_backup(cluster.get_node(1).get_state().clone(), &[]).apply_to(&mut disk);
    disk
}

/// Commits an entry that takes no version, so that no relay can restore it.
fn log_note(cluster: &mut Cluster) {
    let request = Request::new("note", Command::LogAdministration("note".into()));
    assert!(matches!(cluster.execute_request(1, request), Outcome::Acknowledged(_)));
}

/// Repeats the confirmation for up to 30 s, and returns whether `node` became ready.
fn confirm_recovery(cluster: &mut Cluster, node: u32) -> bool {
    (0..150).any(|_| {
        cluster.force_recovery();
        cluster.advance_ms(200);
        cluster.get_node(node).is_ready()
    })
}

#[track_caller]
fn assert_refuses_changes(cluster: &mut Cluster, node: u32) {
    let outcome = cluster.execute_request(node, build_request("refused"));
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
}

#[test]
fn relay_report_from_before_the_rollback_ends_no_epoch() {
    let mut cluster = start_with_relays(3);
    let [leader, follower, lagging] = cluster.get_roles();
    let old_disks = [leader, follower].map(|node| (node, cluster.copy_disk(node)));
    add_distributed_user(&mut cluster, "bo");
    cluster.advance_ms(1100);
    cluster.isolated.insert(lagging);
    (4..=5).for_each(|relay| cluster.set_reachable_controls(relay, &[]));
    add_distributed_user(&mut cluster, "anna");
    for (node, disk) in old_disks {
        cluster.drop_messages(node, lagging);
        cluster.replace_disk(node, disk);
    }
    cluster.isolated.clear();
    cluster.wait_until(|cluster| cluster.get_node(lagging).is_leader());
    // The network has delayed these reports since before the change.
    let revision = Some(cluster.get_node(lagging).get_status().revision.into());
    for relay in 4..=5 {
        let connection = cluster.mock_relays[&relay].connections[&lagging];
        let report = RelayReport { revision, is_current: true, ..RelayReport::default() };
        cluster.deliver_relay_message(lagging, connection, RelayToControl::Status(report));
    }
    cluster.advance_ms(5000);
    assert_refuses_changes(&mut cluster, lagging);
    (4..=5).for_each(|relay| cluster.set_reachable_controls(relay, &[1, 2, 3]));
    cluster.wait_until_converged();
    assert!(cluster.has_user(lagging, "anna"));
}

#[test]
fn rollback_waits_for_every_relay_or_starts_a_lineage_on_confirmation() {
    for is_forced in [false, true] {
        let mut cluster = start_with_relays(3);
        let old_disks = [1, 2, 3].map(|node| (node, cluster.copy_disk(node)));
        cluster.add_user(1, "anna");
        cluster.update_mock_relay(4, 1);
        cluster.set_reachable_controls(4, &[]);
        old_disks.into_iter().for_each(|(node, disk)| cluster.replace_disk(node, disk));
        cluster.advance_ms(20_000);
        assert_refuses_changes(&mut cluster, 1);
        assert_eq!(cluster.get_node(1).get_status().awaited_nodes, [NodeId(4)]);
        if is_forced {
            assert!(confirm_recovery(&mut cluster, 1));
        }
        cluster.set_reachable_controls(4, &[1, 2, 3]);
        cluster.wait_until_converged();
        cluster.add_user(1, "bo");
        assert_eq!(cluster.has_user(1, "anna"), !is_forced);
        assert_eq!(cluster.get_node(1).get_status().revision.lineage.0 > 1, is_forced);
    }
}

/// Returns a group whose relays 4 and 5 have kept their disks, and whose relay 4 is dead.
fn start_with_dead_relay() -> Cluster {
    let mut cluster = start_with_relays(3);
    cluster.mock_relays.values_mut().for_each(|relay| relay.administration_time_ms = Some(0));
    cluster.set_reachable_controls(4, &[]);
    cluster
}

#[test]
fn reboot_resumes_in_a_new_lineage_within_30_s_unless_most_relays_are_silent() {
    for is_relay_5_running in [true, false] {
        let mut cluster = start_with_dead_relay();
        if !is_relay_5_running {
            cluster.set_reachable_controls(5, &[]);
        }
        (1..=3).for_each(|node| cluster.reboot_node(node));
        cluster.advance_ms(20_000);
        assert!(!cluster.get_node(1).is_ready());
        cluster.advance_ms(10_000);
        assert_eq!(cluster.get_node(1).is_ready(), is_relay_5_running);
        let state = cluster.get_node(1).get_state();
        assert_eq!(state.snapshot.revision.lineage.0 > 1, is_relay_5_running);
        assert_eq!(state.iter_recent_losses(0).count(), 0);
    }
}

#[test]
fn rollback_that_a_relay_shows_waits_for_the_dead_relay() {
    let mut cluster = start_with_dead_relay();
    let old_disks = [1, 2, 3].map(|node| (node, cluster.copy_disk(node)));
    add_distributed_user(&mut cluster, "anna");
    old_disks.into_iter().for_each(|(node, disk)| cluster.replace_disk(node, disk));
    cluster.advance_ms(60_000);
    assert_refuses_changes(&mut cluster, 1);
}

#[test]
fn reboot_with_one_copied_disk_waits_for_the_dead_relay() {
    for copied_node in 1..=3 {
        let mut cluster = start_with_dead_relay();
        cluster.get_host(copied_node).disk.is_copy = true;
        (1..=3).for_each(|node| cluster.reboot_node(node));
        cluster.advance_ms(60_000);
        assert_refuses_changes(&mut cluster, 1);
    }
}

#[test]
fn sign_of_a_rollback_outlasts_a_new_leader_a_restart_and_a_reboot() {
    type Disturbance = fn(&mut Cluster);
    let disturbances: [Disturbance; 3] = [
        |cluster| {
            let leader = (1..=3).find(|node| cluster.get_node(*node).is_leader());
            cluster.crash_node(leader.unwrap());
        },
        |cluster| (1..=3).for_each(|node| cluster.start_node(node)),
        |cluster| (1..=3).for_each(|node| cluster.reboot_node(node)),
    ];
    for (index, disturb) in disturbances.into_iter().enumerate() {
        // Node 0 stands for no copied disk, and a running relay that is ahead.
        for copied_node in 0..=3 {
            let mut cluster = start_with_dead_relay();
            let old_disks = [1, 2, 3].map(|node| (node, cluster.copy_disk(node)));
            if copied_node == 0 {
                add_distributed_user(&mut cluster, "bo");
            }
            cluster.add_user(1, "anna");
            cluster.update_mock_relay(4, 1);
            for (node, entries) in old_disks {
                let is_copy = node == copied_node;
                cluster.get_host(node).disk = DiskState { entries, is_copy, ..Default::default() };
                cluster.start_node(node);
            }
            cluster.advance_ms(5000);
            (1..=3).for_each(|node| cluster.get_host(node).disk.is_copy = false);
            disturb(&mut cluster);
            cluster.advance_ms(35_000);
            cluster.set_reachable_controls(4, &[1, 2, 3]);
            let leader = cluster.wait_until_converged()[0];
            assert!(cluster.has_user(leader, "anna"), "disturbance {index}, node {copied_node}");
        }
    }
}

#[test]
fn sign_of_a_rollback_ends_with_its_recovery() {
    let mut cluster = start_with_relays(3);
    let old_disks = [1, 2, 3].map(|node| (node, cluster.copy_disk(node)));
    add_distributed_user(&mut cluster, "anna");
    old_disks.into_iter().for_each(|(node, disk)| cluster.replace_disk(node, disk));
    cluster.wait_until_converged();
    cluster.advance_ms(2000);
    cluster.set_reachable_controls(4, &[]);
    (1..=3).for_each(|node| cluster.reboot_node(node));
    cluster.advance_ms(30_000);
    assert!(cluster.get_node(1).is_ready());
}

#[test]
fn headset_that_holds_a_lost_version_keeps_the_group_waiting_for_the_dead_relay() {
    for is_rolled_back in [false, true] {
        let mut cluster = start_with_dead_relay();
        let old_disks = [1, 2, 3].map(|node| (node, cluster.copy_disk(node)));
        cluster.add_user(1, "anna");
        cluster.update_mock_relay(4, 1);
        let applied = Some(cluster.get_node(1).get_status().revision.into());
        for (node, old_disk) in old_disks {
            cluster.replace_disk(
                node,
                if is_rolled_back { old_disk } else { cluster.copy_disk(node) },
            );
        }
        cluster.advance_ms(5000);
        let session =
            SessionReport { is_attached: true, is_reachable: true, applied, ..Default::default() };
        for (node, connection) in cluster.mock_relays[&5].connections.clone() {
            let reports = SessionReports { sessions: vec![session], ..Default::default() };
            cluster.deliver_relay_message(node, connection, RelayToControl::Sessions(reports));
        }
        cluster.advance_ms(30_000);
        assert_eq!(cluster.get_node(1).is_ready(), !is_rolled_back);
        cluster.set_reachable_controls(4, &[1, 2, 3]);
        cluster.wait_until_converged();
        assert!(cluster.has_user(1, "anna"));
    }
}

#[test]
fn routes_that_a_late_relay_discards_are_recorded_once() {
    let mut cluster = start_with_dead_relay();
    let old_disks = [1, 2, 3].map(|node| (node, cluster.copy_disk(node)));
    cluster.add_user(1, "anna");
    let revision = cluster.get_node(1).get_status().revision.into();
    old_disks.into_iter().for_each(|(node, disk)| cluster.replace_disk(node, disk));
    cluster.advance_ms(30_000);
    let leader = cluster.wait_until_converged()[0];
    let connection = cluster.connect_relay(4, leader);
    let confirmations = [0; 3].map(|_| {
        let routes = DiscardedRoutes { revision, summary: "add user anna".into() };
        cluster.deliver_relay_message(leader, connection, RelayToControl::Discarded(routes));
        cluster.advance_ms(500);
        let mut messages =
            cluster.relay_messages.drain(..).map(|bytes| ControlToRelay::decode(&bytes));
        messages.any(|message| message.unwrap() == ControlToRelay::LossRecorded(revision))
    });
    assert_eq!(confirmations, [false, true, true]);
    let losses = Vec::from_iter(cluster.get_node(1).get_state().iter_recent_losses(0));
    assert!(
        matches!(losses[..], [loss] if loss.contains("node4") && loss.ends_with("add user anna"))
    );
}

#[test]
fn disks_from_before_added_voters_yield_to_those_voters() {
    for (old_count, is_rebooted) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut cluster = start_with_relays(old_count);
        let old_disks = Vec::from_iter((1..=old_count).map(|node| (node, cluster.copy_disk(node))));
        let added = [old_count + 3, old_count + 4];
        added.iter().for_each(|node| add_voter(&mut cluster, *node));
        log_note(&mut cluster);
        add_distributed_user(&mut cluster, "anna");
        cluster.wait_until_converged();
        cluster.isolated = added.into();
        old_disks.into_iter().for_each(|(node, disk)| cluster.replace_disk(node, disk));
        added.iter().filter(|_| is_rebooted).for_each(|node| cluster.reboot_node(*node));
        cluster.advance_ms(6000);
        assert_refuses_changes(&mut cluster, 1);
        cluster.isolated.clear();
        cluster.wait_until_converged();
        assert!(cluster.has_user(1, "anna") && cluster.get_node(1).get_state().has_key("", "note"));
        cluster.add_user(added[0], "bo");
    }
}

#[test]
fn confirmation_excludes_added_voters_only_if_no_relay_hears_them() {
    for old_count in [1, 3] {
        let mut cluster = start_with_relays(old_count);
        let old_disks = Vec::from_iter((1..=old_count).map(|node| (node, cluster.copy_disk(node))));
        let added = [old_count + 3, old_count + 4];
        added.iter().for_each(|node| add_voter(&mut cluster, *node));
        add_distributed_user(&mut cluster, "anna");
        cluster.isolated = added.into();
        old_disks.into_iter().for_each(|(node, disk)| cluster.replace_disk(node, disk));
        cluster.advance_ms(2000);
        assert!(!confirm_recovery(&mut cluster, 1));
        added.iter().for_each(|node| cluster.crash_node(*node));
        assert!(confirm_recovery(&mut cluster, 1));
        assert!(cluster.has_user(1, "anna"));
        cluster.add_user(1, "bo");
        cluster.isolated.clear();
        added.iter().for_each(|node| cluster.start_node(*node));
        cluster.wait_until(|cluster| {
            added.iter().all(|node| match old_count {
                1 => cluster.get_node(*node).get_status().is_expelled,
                _ => cluster.get_node(*node).is_ready() && cluster.has_user(*node, "bo"),
            })
        });
    }
}

#[test]
fn disk_that_lists_a_node_before_it_became_a_voter_polls_it() {
    let mut cluster = Cluster::start(1, 1);
    (2..=3).for_each(|node| cluster.commit_operation(1, build_add_node(node, Role::Control)));
    cluster.wait_until_converged();
    let old_disk = cluster.copy_disk(1);
    cluster.topology = cluster.get_node(1).get_state().snapshot.topology.clone();
    (2..=3).for_each(|node| cluster.start_node(node));
    cluster.wait_until(|cluster| cluster.get_node(3).get_status().voters.len() == 3);
    cluster.add_user(1, "anna");
    cluster.isolated.insert(1);
    cluster.replace_disk(1, old_disk);
    cluster.advance_ms(5000);
    assert_refuses_changes(&mut cluster, 1);
    cluster.isolated.clear();
    cluster.wait_until_converged();
    assert!(cluster.has_user(1, "anna"));
}

#[test]
fn forced_recovery_adopts_routes_that_only_a_follower_hears() {
    let mut cluster = start_with_relays(3);
    let disk = create_restored_disk(&mut cluster);
    add_distributed_user(&mut cluster, "anna");
    cluster.set_reachable_controls(4, &[3]);
    cluster.set_reachable_controls(5, &[]);
    (1..=3).for_each(|node| cluster.replace_disk(node, disk.clone()));
    cluster.advance_ms(500);
    assert!(confirm_recovery(&mut cluster, 1));
    assert!(cluster.has_user(1, "anna"));
}

#[test]
fn recovery_cannot_be_forced_while_relays_refuse_every_restored_node() {
    let mut cluster = start_with_relays(1);
    let disk = create_restored_disk(&mut cluster);
    replace_voter(&mut cluster, 1, 4);
    add_distributed_user(&mut cluster, "anna");
    cluster.crash_node(4);
    cluster.replace_disk(1, disk);
    assert!(!confirm_recovery(&mut cluster, 1));
    (2..=3).for_each(|relay| cluster.set_reachable_controls(relay, &[]));
    cluster.advance_ms(10_000);
    assert_refuses_changes(&mut cluster, 1);
    assert!(confirm_recovery(&mut cluster, 1));
}

#[test]
fn newest_of_different_backups_replaces_the_others() {
    for (newer_node, has_same_routes) in [(1, false), (3, false), (1, true), (2, true)] {
        let mut cluster = Cluster::start(3, 1);
        let older = create_restored_disk(&mut cluster);
        log_note(&mut cluster);
        if !has_same_routes {
            cluster.add_user(1, "anna");
        }
        let newer = create_restored_disk(&mut cluster);
        for node in 1..=3 {
            cluster.replace_disk(node, if node == newer_node { &newer } else { &older }.clone());
        }
        cluster.wait_until_converged();
        assert!(cluster.get_node(1).get_state().has_key("", "note"));
        cluster.add_user(2, "bo");
    }
}

#[test]
fn running_voters_stop_serving_before_a_rebuild_without_them_ends() {
    let mut cluster = start_with_relays(3);
    cluster.advance_ms(20_000);
    cluster.isolated.insert(1);
    (4..=5).for_each(|relay| cluster.set_reachable_controls(relay, &[1]));
    cluster.wait_until(|cluster| {
        let now = cluster.now;
        cluster.get_node(1).force_recovery(now, 0);
        cluster.advance_ms(100);
        cluster.get_node(1).get_status().voters.len() == 1
    });
    (2..=3).for_each(|node| assert_refuses_changes(&mut cluster, node));
}

/// Returns the outcomes of a change that only relay 4 gets, and of one after the rollback.
fn roll_back_to_first_disks(has_relay_5_new_disk: bool) -> [Outcome; 2] {
    let mut cluster = start_with_relays(3);
    cluster.advance_ms(2000);
    let mut first_disk = Entries::new();
    crate::create_genesis(&cluster.get_node(1).get_state().snapshot, "secret")
        .apply_to(&mut first_disk);
    let first_outcome = cluster.execute_request(1, build_request("anna"));
    assert!(matches!(first_outcome, Outcome::Acknowledged(_)));
    cluster.update_mock_relay(4, 1);
    cluster.set_reachable_controls(4, &[]);
    // Otherwise `Cluster` reports the fork before the last assertion does.
    cluster.hashes.clear();
    (1..=3).for_each(|node| cluster.replace_disk(node, first_disk.clone()));
    cluster
        .mock_relays
        .get_mut(&5)
        .unwrap()
        .administration_time_ms
        .take_if(|_| has_relay_5_new_disk);
    cluster.advance_ms(20_000);
    [first_outcome, cluster.execute_request(1, build_request("bo"))]
}

#[test]
fn rollback_to_disks_from_before_the_first_start_gives_no_version_twice() {
    let [_, outcome] = roll_back_to_first_disks(false);
    assert_eq!(outcome, Outcome::Refused(crate::Refusal::AwaitingRelays));
}

#[test]
#[should_panic(expected = "known issue:")]
fn rollback_of_every_running_node_to_before_the_first_start_gives_no_version_twice() {
    let [first_outcome, outcome] = roll_back_to_first_disks(true);
    assert!(outcome != first_outcome, "known issue: two changes are {outcome:?}");
}

fn commit_command(cluster: &mut Cluster, key: &str, command: Command) {
    let outcome =
        cluster.execute_request(1, Request { time_ms: 1000, ..Request::new(key, command) });
    assert!(matches!(outcome, Outcome::Acknowledged(_)), "{outcome:?}");
}

#[test]
fn reboot_waits_for_an_added_relay_only_once_it_may_have_enrolled() {
    let cases = [(false, false), (true, false), (true, true)];
    for (rules_version, (is_enrolled, is_rolled_back)) in
        [2, 3].map(|rules_version| cases.map(|case| (rules_version, case))).concat()
    {
        let (mut cluster, hash) = (start_with_relays(1), crate::hash_token("node"));
        let request =
            Request::new("add", &quayvox_routing::Change::from(build_add_node(4, Role::Relay)));
        let outcome = cluster.execute_request(1, Request { rules_version, ..request });
        assert!(matches!(outcome, Outcome::Acknowledged(_)));
        let token = crate::EnrolmentToken {
            hash: hash.clone(),
            node: Some(4),
            expires_at_ms: i64::MAX,
            ..Default::default()
        };
        commit_command(&mut cluster, "token", Command::AddEnrolmentToken(token));
        let old_disk = cluster.copy_disk(1);
        if is_enrolled {
            let redemption = crate::Redemption { hash, ..Default::default() };
            commit_command(&mut cluster, "enrol", Command::RedeemEnrolmentToken(redemption));
        }
        cluster.update_mock_relay(2, 1);
        cluster.replace_disk(1, if is_rolled_back { old_disk } else { cluster.copy_disk(1) });
        cluster.advance_ms(10_000);
        let expected = Vec::from_iter(is_enrolled.then_some(NodeId(4)));
        assert_eq!(cluster.get_node(1).get_status().awaited_nodes, expected);
        assert_eq!(cluster.get_node(1).is_ready(), !is_enrolled);
    }
}

#[test]
#[should_panic(expected = "known limit:")]
fn reboot_does_not_wait_for_an_unenrolled_relay_of_the_previous_release_with_no_token() {
    let mut cluster = start_with_relays(1);
    let change = quayvox_routing::Change::from(build_add_node(4, Role::Relay));
    let request = Request { rules_version: 2, ..Request::new("add", &change) };
    assert!(matches!(cluster.execute_request(1, request), Outcome::Acknowledged(_)));
    cluster.update_mock_relay(2, 1);
    cluster.reboot_node(1);
    cluster.advance_ms(10_000);
    let awaited_nodes = cluster.get_node(1).get_status().awaited_nodes;
    assert!(awaited_nodes.is_empty(), "known limit: awaited_nodes is {awaited_nodes:?}");
}

#[test]
fn rollback_reports_a_lost_record_once_and_a_reboot_reports_nothing() {
    let count_losses = |cluster: &mut Cluster| {
        cluster.wait_until_converged();
        cluster.get_node(1).get_state().iter_recent_losses(2000).count()
    };
    for has_later_version in [false, true] {
        let mut cluster = start_with_relays(1);
        let old_disk = cluster.copy_disk(1);
        commit_command(&mut cluster, "note", Command::LogAdministration("note".into()));
        if has_later_version {
            add_distributed_user(&mut cluster, "anna");
        }
        cluster.advance_ms(2000);
        cluster.reboot_node(1);
        assert_eq!(count_losses(&mut cluster), 0);
        cluster.replace_disk(1, old_disk);
        let expected_count = usize::from(!has_later_version);
        assert_eq!(count_losses(&mut cluster), expected_count);
        let log = cluster.get_node(1).get_state().administration_log.clone();
        assert_eq!(log.iter().any(|record| record.summary == "note"), has_later_version);
        cluster.reboot_node(1);
        assert_eq!(count_losses(&mut cluster), expected_count);
    }
}

#[test]
fn backlog_follows_the_slowest_relay_and_has_the_time_of_the_cluster() {
    let mut cluster = start_with_relays(1);
    let now = cluster.now;
    cluster.get_node(1).set_wall_clock(i64::MAX / 2);
    cluster.get_node(1).set_cluster_time(now, 2000);
    let schedule =
        crate::ScheduledChange { payload: vec![1; 600_000].into(), ..Default::default() };
    commit_command(&mut cluster, "large", Command::Schedule(schedule));
    let collect_batch_times = |cluster: &mut Cluster| {
        let records = cluster.get_node(1).get_state().audit.iter();
        let batches = records.filter(|record| record.actor == crate::COPY_ACTOR);
        Vec::from_iter(batches.map(|record| record.time_ms))
    };
    for _ in 0..50 {
        cluster.update_mock_relay(2, 1);
        cluster.advance_ms(100);
    }
    assert_eq!(collect_batch_times(&mut cluster), [2000; 4]);
    cluster.wait_until(|cluster| {
        (2..=3).for_each(|relay| cluster.update_mock_relay(relay, 1));
        !cluster.get_node(1).get_state().relay_copy.has_backlog()
    });
}

#[test]
fn isolated_node_learns_a_revocation_from_a_relay() {
    for isolated_role in [0, 1] {
        let mut cluster = start_with_relays(3);
        let token =
            crate::Token { hash: crate::hash_token("t"), name: "t".into(), ..Default::default() };
        commit_command(&mut cluster, "token", Command::AddToken(token));
        let roles = cluster.get_roles::<3>();
        let (isolated, other) = (roles[isolated_role], roles[2]);
        cluster.isolated.insert(isolated);
        cluster.advance_ms(5000);
        let outcome =
            cluster.execute_request(other, Request::new("end", Command::RevokeToken("t".into())));
        assert!(matches!(outcome, Outcome::Acknowledged(_)));
        cluster.update_mock_relay(5, other);
        cluster.advance_ms(1200);
        let preview = cluster.get_node(isolated).get_revocation_preview().unwrap();
        assert_eq!(
            ["t", "secret"].map(|text| preview.find_token(text, 0).is_some()),
            [false, true]
        );
        cluster.isolated.clear();
        cluster.wait_until_converged();
        assert!(cluster.get_node(isolated).get_revocation_preview().is_none());
    }
}

#[test]
fn versions_that_are_recovered_from_a_snapshot_are_a_gap_and_a_new_lineage_is_none() {
    let mut cluster = start_with_relays(1);
    let (old_disk, before) = (cluster.copy_disk(1), cluster.get_node(1).get_status().revision);
    add_distributed_user(&mut cluster, "anna");
    add_distributed_user(&mut cluster, "bo");
    let last = cluster.get_node(1).get_status().revision;
    assert_eq!(cluster.get_node(1).get_state().iter_audit_gaps().count(), 0);
    cluster.set_reachable_controls(3, &[]);
    cluster.replace_disk(1, old_disk);
    assert!(confirm_recovery(&mut cluster, 1));
    cluster.add_user(1, "carl");
    assert_eq!(Vec::from_iter(cluster.get_node(1).get_state().iter_audit_gaps()), [(before, last)]);
}

#[test]
#[should_panic(expected = "known limit:")]
fn change_that_is_recovered_from_a_compacted_relay_has_an_audit_record() {
    let mut cluster = start_with_relays(1);
    let old_disk = cluster.copy_disk(1);
    // A mock relay holds only a snapshot.
    add_distributed_user(&mut cluster, "anna");
    let version = cluster.get_node(1).get_status().revision.version;
    assert!(cluster.get_node(1).get_state().find_audit_record(version).is_some());
    add_distributed_user(&mut cluster, "bo");
    cluster.replace_disk(1, old_disk);
    cluster.wait_until_converged();
    assert!(cluster.has_user(1, "anna"));
    let record = cluster.get_node(1).get_state().find_audit_record(version);
    assert!(record.is_some(), "known limit: {version:?} has no audit record");
}

#[test]
fn relay_that_holds_a_fork_gets_a_new_lineage_to_follow() {
    let [mut cluster, mut fork] = [1, 1].map(start_with_relays);
    add_distributed_user(&mut fork, "anna");
    add_distributed_user(&mut cluster, "bo");
    cluster.mock_relays.get_mut(&2).unwrap().routes = fork.mock_relays[&2].routes.clone();
    cluster.add_user(1, "carl");
    cluster.advance_ms(60_000);
    let lineage = cluster.get_node(1).get_status().revision.lineage;
    assert_eq!(lineage.0, 2);
    let log = cluster.get_node(1).get_state().administration_log.clone();
    assert!(log.iter().all(|record| !record.summary.contains("forced recovery")));
    assert_eq!(cluster.get_node(1).get_state().iter_recent_losses(0).count(), 1);
}

#[test]
fn forced_recovery_does_not_reuse_the_id_of_a_lost_call() {
    let mut cluster = start_with_relays(1);
    ["anna", "bo"].into_iter().for_each(|name| add_distributed_user(&mut cluster, name));
    let old_disk = cluster.copy_disk(1);
    let start_call = |cluster: &mut Cluster| {
        let (caller, callee) = ("anna".into(), "bo".into());
        cluster.commit_operation(1, quayvox_routing::operation::StartCall { caller, callee });
        cluster.get_node(1).get_state().snapshot.find_user("bo").unwrap().call.unwrap()
    };
    let lost_id = start_call(&mut cluster);
    cluster.set_reachable_controls(3, &[]);
    cluster.replace_disk(1, old_disk);
    assert!(confirm_recovery(&mut cluster, 1));
    assert_ne!(start_call(&mut cluster), lost_id);
}

#[test]
fn a_distributed_change_survives_the_resumption_of_nodes_from_memory_snapshots() {
    for (control_count, resumed_count) in [(1, 1), (3, 3), (3, 1)] {
        let mut cluster = start_with_relays(control_count);
        let mut nodes = cluster.wait_until_converged();
        nodes.rotate_left(1);
        let resumed = nodes[..resumed_count].iter();
        let old_disks =
            Vec::from_iter(resumed.map(|node| (*node, cluster.hosts[node].disk.clone())));
        let lagging = nodes.get(resumed_count).copied();
        lagging.into_iter().for_each(|node| cluster.crash_node(node));
        add_distributed_user(&mut cluster, "anna");
        nodes.iter().for_each(|node| cluster.crash_node(*node));
        for (node, disk) in old_disks {
            cluster.get_host(node).disk = disk;
            cluster.start_node(node);
        }
        lagging.into_iter().for_each(|node| cluster.start_node(node));
        cluster.mock_relays.values_mut().for_each(|relay| relay.next_status_at = cluster.now);
        // It must not take the version of the lost change.
        cluster.submit_request(nodes[0], build_request("bo"));
        cluster.advance_ms(5000);
        cluster.wait_until_converged();
        assert!(cluster.has_user(nodes[0], "anna"));
        assert_eq!(cluster.get_node(nodes[0]).get_status().revision.lineage.0, 1);
    }
}

#[test]
fn follower_that_resumes_from_a_memory_snapshot_catches_up_under_the_same_leader() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, resumed, _] = cluster.get_roles();
    let old_disk = cluster.get_host(resumed).disk.clone();
    cluster.add_user(leader, "anna");
    cluster.wait_until_converged();
    cluster.get_host(resumed).disk = old_disk;
    cluster.start_node(resumed);
    assert_eq!(cluster.wait_until_converged()[0], leader);
    assert!(cluster.has_user(resumed, "anna"));
}

#[test]
fn deposed_leader_that_hears_a_newer_relay_starts_no_verification() {
    let mut cluster = start_with_relays(3);
    let [deposed, follower, _] = cluster.get_roles();
    cluster.set_reachable_controls(5, &[]);
    cluster.isolated.insert(deposed);
    cluster.get_host(deposed).is_paused = true;
    add_distributed_user(&mut cluster, "anna");
    cluster.advance_ms(1100);
    cluster.get_host(deposed).is_paused = false;
    cluster.advance_ms(3000);
    cluster.isolated.clear();
    cluster.wait_until_converged();
    cluster.add_user(follower, "bo");
}

#[test]
fn relay_that_only_claims_a_newer_revision_stops_no_change() {
    let mut cluster = start_with_relays(1);
    cluster.mock_relays.remove(&3);
    let connection = cluster.connect_relay(3, 1);
    for name in ["anna", "bo"] {
        let revision = Some(quayvox_routing::Revision::new(1, 1000).into());
        let report = RelayReport { revision, ..RelayReport::default() };
        cluster.deliver_relay_message(1, connection, RelayToControl::Status(report));
        let start = cluster.now;
        cluster.add_user(1, name);
        assert!((cluster.now - start).as_millis() < if name == "anna" { 1200 } else { 100 });
    }
}

#[test]
fn requests_wait_for_a_slow_verification_if_several_relays_are_ahead() {
    let mut cluster = start_with_relays(1);
    let old_disk = cluster.get_host(1).disk.clone();
    add_distributed_user(&mut cluster, "anna");
    (2..=3).for_each(|relay| cluster.set_reachable_controls(relay, &[]));
    cluster.get_host(1).disk = old_disk;
    cluster.start_node(1);
    cluster.wait_until_converged();
    cluster.get_host(1).job_duration = std::time::Duration::from_secs(2);
    (2..=3).for_each(|relay| cluster.set_reachable_controls(relay, &[1]));
    cluster.wait_until(|cluster| !cluster.mock_relays[&3].connections.is_empty());
    cluster.submit_request(1, build_request("bo"));
    cluster.wait_until(|cluster| cluster.has_user(1, "anna"));
}

#[test]
fn relays_that_are_ahead_in_a_fork_get_a_new_lineage_at_once() {
    let [mut cluster, mut fork] = [1, 1].map(start_with_relays);
    ["anna", "dora"].into_iter().for_each(|name| add_distributed_user(&mut fork, name));
    assert!(matches!(cluster.execute_request(1, build_request("bo")), Outcome::Acknowledged(_)));
    for relay in cluster.mock_relays.values_mut() {
        relay.routes = fork.mock_relays[&2].routes.clone();
    }
    cluster.advance_ms(2000);
    assert_eq!(cluster.get_node(1).get_status().revision.lineage.0, 2);
    assert_eq!(cluster.get_node(1).get_state().iter_recent_losses(0).count(), 1);
    cluster.add_user(1, "carl");
    assert!(cluster.has_user(1, "bo"));
}

#[test]
fn fork_that_has_a_new_lineage_ends_in_a_later_lineage_unless_its_control_nodes_differ() {
    for (has_other_voter, expected_lineage) in [(false, 1001), (true, 1)] {
        let [mut cluster, mut fork] = [1, 1].map(start_with_relays);
        let backup = fork.get_node(1).get_state().encode().into();
        let restore = crate::Restore { backup, min_lineage: 1000, ..Default::default() };
        let request = Request::new("restore", Command::Restore(restore));
        fork.execute_request(1, Request { rules_version: 3, ..request });
        if has_other_voter {
            add_voter(&mut fork, 4);
        }
        fork.update_mock_relay(2, 1);
        add_distributed_user(&mut cluster, "bo");
        cluster.mock_relays.get_mut(&2).unwrap().routes = fork.mock_relays[&2].routes.clone();
        cluster.advance_ms(5000);
        let state = cluster.get_node(1).get_state();
        assert_eq!(state.snapshot.revision.lineage.0, expected_lineage);
        assert_eq!(state.iter_recent_losses(0).count(), usize::from(!has_other_voter));
        assert!(cluster.has_user(1, "bo"));
    }
}
