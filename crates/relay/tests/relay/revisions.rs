use quayvox_protocol::access::RefusalReason;
use quayvox_protocol::distribution::{ControlToRelay, RelayToControl};
use quayvox_protocol::storage::DiskState;
use quayvox_relay::{RelayEvent, RevisionSource};
use quayvox_routing::{Lineage, Operation, Revision};

use crate::support::{Cluster, DiskMode, sign_update};

fn start_crew() -> Cluster {
    Cluster::start(1, 2, &[("a", &[1, 2][..]); 3])
}

fn list_applied_versions(cluster: &mut Cluster, port: u16) -> Vec<(u64, RevisionSource)> {
    let versions = cluster.get_host(port).events.iter().flat_map(|event| match event {
        RelayEvent::RevisionApplied { snapshot, intermediate_revisions, source, .. } => {
            let revisions = intermediate_revisions.iter().map(|(revision, _)| *revision);
            revisions
                .chain([snapshot.revision])
                .map(|revision| (revision.version.0, *source))
                .collect()
        }
        _ => Vec::new(),
    });
    versions.collect()
}

fn assert_views_are_current(cluster: &Cluster) {
    for headset in &cluster.headsets {
        assert_eq!(headset.view, cluster.snapshot.build_view(headset.user));
    }
}

#[test]
fn a_gap_in_deltas_is_filled_in_order_from_another_site() {
    let mut cluster = Cluster::start(2, 1, &[("a", &[2])]);
    cluster.commit_to(&[1], Operation::mute_user("user0"));
    cluster.commit_to(&[1, 2], Operation::unmute_user("user0"));
    cluster.run_for_ms(1100);
    let expected =
        [(1, RevisionSource::Snapshot), (2, RevisionSource::Delta), (3, RevisionSource::Delta)];
    assert_eq!(list_applied_versions(&mut cluster, 2), expected);
    assert_views_are_current(&cluster);
}

#[test]
fn an_update_applies_from_its_first_new_delta_unless_it_has_a_gap() {
    let mut cluster = start_crew();
    let operations = ["user0", "user1", "user2"]
        .map(|user| [Operation::mute_user(user), Operation::unmute_user(user)]);
    let mut steps = Vec::new();
    for operation in operations.into_iter().flatten() {
        let applied = cluster.snapshot.apply_change(&operation.into()).unwrap();
        cluster.snapshot = applied.snapshot.clone();
        steps.push(applied);
    }
    for (indexes, last_version) in [([0, 1, 3], 1), ([0, 1, 2], 4), ([1, 2, 3], 5), ([3, 4, 5], 7)]
    {
        let deltas = indexes.map(|index| steps[index].delta.clone()).into();
        cluster.push_update(1, sign_update(&steps[indexes[2]].snapshot, deltas));
        cluster.run_for_ms(5);
        let versions =
            list_applied_versions(&mut cluster, 1).into_iter().map(|(version, _)| version);
        assert_eq!(Vec::from_iter(versions), Vec::from_iter(1..=last_version));
    }
    assert_views_are_current(&cluster);
    cluster.restart_relay(1);
    assert_eq!(cluster.get_relay(1).get_status().revision, Some(cluster.snapshot.revision));
}

#[test]
fn a_forked_delta_is_refused_and_a_new_lineage_is_followed() {
    let mut cluster = start_crew();
    let base = cluster.snapshot.clone();
    cluster.commit_operation(Operation::mute_user("user0"));
    cluster.snapshot = base;
    cluster.commit_operation(Operation::mute_user("user1"));
    cluster.commit_operation(Operation::mute_user("user2"));
    let status = cluster.get_relay(1).get_status();
    assert!(status.has_detected_fork && status.revision < Some(cluster.snapshot.revision));

    cluster.snapshot = cluster.snapshot.start_lineage(Lineage(2));
    cluster.push_snapshot(1);
    cluster.run_for_ms(10);
    assert_views_are_current(&cluster);
    cluster.send_frames(0, 1);
    assert_eq!(cluster.take_frame_counts(), [0, 1, 1]);
}

#[test]
fn routes_that_a_new_lineage_lacks_are_reported_across_a_restart_until_they_are_recorded() {
    let list_reports = |cluster: &mut Cluster| {
        cluster.run_for_ms(10);
        cluster.control_messages.clear();
        cluster.connect_control(1);
        cluster.run_for_ms(2000);
        let mut reports = Vec::from_iter(cluster.control_messages.iter().filter_map(|message| {
            let RelayToControl::Discarded(routes) = message else { return None };
            Some((routes.revision.into(), routes.summary.clone()))
        }));
        reports.dedup();
        reports
    };
    for is_lost in [false, true] {
        let mut cluster = Cluster::start(1, 1, &[("user0", &[1]), ("user1", &[1])]);
        cluster.commit_operation(Operation::mute_user("user0"));
        let older = cluster.snapshot.clone();
        cluster.commit_operation(Operation::mute_user("user1"));
        let head = cluster.snapshot.revision;
        let base = if is_lost { older } else { cluster.snapshot.clone() };
        cluster.snapshot = base.start_lineage(Lineage(2));
        cluster
            .snapshot
            .recovery
            .replaced_revisions
            .insert(cluster.snapshot.revision, base.revision);
        cluster.push_snapshot(1);
        cluster.run_for_ms(50);
        cluster.restart_relay(1);
        let expected: Option<(Revision, String)> = is_lost.then(|| (head, "mute user1".into()));
        assert_eq!(list_reports(&mut cluster), Vec::from_iter(expected));
        cluster.push_control_message(1, ControlToRelay::LossRecorded(head.into()));
        cluster.run_for_ms(50);
        cluster.restart_relay(1);
        assert_eq!(list_reports(&mut cluster), []);
    }
}

#[test]
fn a_restart_loads_the_compacted_disk() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1])]);
    for index in 0..2000 {
        cluster.commit_operation(Operation::add_channel(&format!("channel{index}")));
    }
    // A channel with no member concerns no site, so its delta is deferred.
    cluster.run_for_ms(250);
    assert!(cluster.get_host(1).disk.entries.len() < 1500);
    cluster.restart_relay(1);
    let status = cluster.get_relay(1).get_status();
    assert!(status.is_current && status.revision == Some(cluster.snapshot.revision));
}

#[test]
fn an_empty_or_corrupt_disk_is_replaced_from_a_peer() {
    let mut cluster = start_crew();
    let mut corrupt = cluster.get_host(1).disk.clone();
    corrupt.entries.insert(b"snapshot".to_vec(), vec![0xff; 9].into());
    for disk in [DiskState::default(), corrupt] {
        cluster.get_host(1).disk = disk;
        cluster.restart_relay(1);
        assert!(!cluster.get_relay(1).get_status().is_current);
        cluster.run_for_ms(50);
        assert!(cluster.get_relay(1).get_status().is_current);
        cluster.attach_headset(1, 1);
        cluster.run_for_ms(300);
        cluster.send_frames(0, 2);
        assert_eq!(cluster.take_frame_counts()[1], 2);
    }
}

#[test]
fn a_recovering_site_waits_for_other_nodes_and_then_forwards_only_for_held_views() {
    let mut cluster = start_crew();
    cluster.headsets[2].view = None;
    for port in [1, 2] {
        cluster.get_host(port).disk.is_current = false;
        cluster.restart_relay(port);
        (0..3).for_each(|index| cluster.attach_headset(index, port));
    }
    cluster.run_for_ms(500);
    cluster.send_frames(0, 2);
    assert_eq!(cluster.take_frame_counts(), [0, 0, 0]);
    cluster.run_for_ms(1000);
    cluster.send_frames(0, 2);
    assert_eq!(cluster.take_frame_counts(), [0, 2, 0]);
    assert_eq!(cluster.headsets[2].refusals, [RefusalReason::Unavailable; 2]);
    assert!(cluster.headsets[2].view.is_none() && !cluster.get_host(1).disk.is_current);
}

#[test]
fn a_mute_takes_effect_on_a_stalled_or_full_disk() {
    for disk_mode in [DiskMode::Stalled, DiskMode::Full] {
        let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 2]);
        cluster.get_host(1).disk_mode = disk_mode;
        cluster.commit_operation(Operation::mute_user("user0"));
        cluster.run_for_ms(25);
        assert_views_are_current(&cluster);
        let is_disk_failing = cluster.get_relay(1).get_status().is_disk_failing;
        assert_eq!(is_disk_failing, matches!(disk_mode, DiskMode::Full));
        assert_eq!(cluster.get_host(1).disk.is_current, !is_disk_failing);
        cluster.get_host(1).disk_mode = DiskMode::Working;
        cluster.run_for_ms(2500);
        assert!(!cluster.get_relay(1).get_status().is_disk_failing);
        cluster.restart_relay(1);
        assert_eq!(cluster.get_relay(1).get_status().revision, Some(cluster.snapshot.revision));
    }
}

#[test]
fn an_unapplied_view_is_sent_again() {
    let mut cluster = start_crew();
    cluster.headsets[1].ignores_views = true;
    cluster.commit_operation(Operation::mute_user("user0"));
    cluster.headsets[1].ignores_views = false;
    cluster.run_for_ms(1300);
    assert_views_are_current(&cluster);
}

#[test]
fn restarted_relay_supplies_the_deltas_before_its_last_compaction() {
    let mut cluster = Cluster::start(2, 1, &[("a", &[2])]);
    let commit_large_change = |cluster: &mut Cluster, ports: &[u16]| {
        let change = vec![Operation::mute_user("user0"); 4000].into_iter().collect();
        let applied = cluster.snapshot.apply_change(&change).unwrap();
        let update = sign_update(&applied.snapshot, vec![applied.delta]);
        cluster.snapshot = applied.snapshot;
        ports.iter().for_each(|port| cluster.push_update(*port, update.clone()));
        cluster.run_for_ms(500);
    };
    commit_large_change(&mut cluster, &[1, 2]);
    cluster.get_host(2).is_paused = true;
    cluster.restart_relay(1);
    // The two deltas exceed `MIN_COMPACTION_SIZE`.
    commit_large_change(&mut cluster, &[1]);
    cluster.restart_relay(1);
    cluster.get_host(2).is_paused = false;
    cluster.run_for_ms(5000);
    assert_eq!(list_applied_versions(&mut cluster, 2).last(), Some(&(3, RevisionSource::Delta)));
}

#[test]
fn restarted_relay_supplies_its_stored_deltas() {
    let mut cluster = Cluster::start(2, 1, &[("a", &[2])]);
    cluster.get_host(2).is_paused = true;
    cluster.restart_relay(1);
    cluster.commit_to(&[1], Operation::mute_user("user0"));
    cluster.run_for_ms(500);
    cluster.restart_relay(1);
    cluster.get_host(2).is_paused = false;
    cluster.run_for_ms(5000);
    let expected = [(1, RevisionSource::Snapshot), (2, RevisionSource::Delta)];
    assert_eq!(list_applied_versions(&mut cluster, 2), expected);
}
