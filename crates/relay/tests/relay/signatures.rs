use quayvox_protocol::distribution::Update;
use quayvox_protocol::signing::{SignedRights, Signer, SimulatedKeyring};
use quayvox_protocol::transport::{Identity, TransportCommand};
use quayvox_protocol::trunk::{Hello, TrunkMessage};
use quayvox_routing::operation::{AddHeadset, RevokeHeadset};
use quayvox_routing::{NodeId, Operation, RecoveryUpdate, Revision, Snapshot};

use crate::support::{Cluster, DiskMode, sign_update, sign_update_as};

fn start_crew() -> Cluster {
    Cluster::start(1, 2, &[("a", &[1][..]); 3])
}

fn get_revision(cluster: &mut Cluster, port: u16) -> Option<Revision> {
    cluster.get_relay(port).get_status().revision
}

/// Sends `update` to relay 1 from a mock of relay 2.
fn send_peer_update(cluster: &mut Cluster, update: Update) {
    cluster.get_host(2).relay = None;
    let ends = [2, 1].map(|port| (port, Identity::Relay(NodeId(port.into()))));
    let connection = cluster.open_connection(ends);
    let hello = Hello { incarnation: connection.0, ..Hello::default() };
    for message in [TrunkMessage::Hello(hello), TrunkMessage::Update(update)] {
        cluster.execute_command(
            2,
            TransportCommand::Send { connection, message: message.into_bytes() },
        );
    }
    cluster.run_for_ms(300);
}

fn restart_with_unsigned_routes(cluster: &mut Cluster, snapshot: &Snapshot) {
    let entries =
        [(b"format".to_vec(), vec![1].into()), (b"snapshot".to_vec(), snapshot.encode().into())];
    cluster.get_host(1).disk.entries = entries.into();
    cluster.restart_relay(1);
    (0..3).for_each(|index| cluster.attach_headset(index, 1));
    cluster.run_for_ms(1000);
}

#[test]
fn a_peer_can_pass_on_only_what_the_control_group_signed() {
    let mut cluster = start_crew();
    let base = cluster.snapshot.clone();
    let [genuine, forged] = ["user0", "user1"]
        .map(|user| base.apply_change(&Operation::mute_user(user).into()).unwrap());
    let [revocation, forged_revocation] = [1, 2].map(|byte| {
        base.apply_empty_change(RecoveryUpdate {
            copy_update: Default::default(),
            credential_list: Some(vec![byte].into()),
            ..Default::default()
        })
    });
    let relay_key = SimulatedKeyring::new(Signer::Relay(NodeId(2)));
    let foreign_key = SimulatedKeyring::with_cluster_id(1, Signer::Authority);
    let genuine_update = sign_update(&genuine.snapshot, vec![genuine.delta]);
    for deltas in [vec![forged.delta], Vec::new()] {
        let update = sign_update_as(&relay_key, &forged.snapshot, deltas.clone());
        for update in [
            Update { signature: None, ..update.clone() },
            Update { signature: genuine_update.signature.clone(), ..update.clone() },
            update,
            sign_update_as(&foreign_key, &forged.snapshot, deltas),
            sign_update(&revocation.snapshot, vec![forged_revocation.delta.clone()]),
        ] {
            send_peer_update(&mut cluster, update);
            assert_eq!(get_revision(&mut cluster, 1), Some(base.revision));
        }
    }
    send_peer_update(&mut cluster, genuine_update);
    assert_eq!(get_revision(&mut cluster, 1), Some(genuine.snapshot.revision));
}

#[test]
fn altered_stored_routes_are_never_applied() {
    let mut cluster = start_crew();
    cluster.commit_operation(Operation::mute_user("user1"));
    let disk = cluster.get_host(1).disk.clone();
    let records = disk.entries.iter().filter_map(|(key, value)| {
        let (index, mut altered) =
            (value.windows(5).position(|bytes| bytes == b"user1")?, value.to_vec());
        altered[index + 4] ^= 1;
        Some((key.clone(), altered))
    });
    assert_eq!(records.clone().count(), 2);
    for (key, altered) in records {
        cluster.get_host(1).disk = disk.clone();
        cluster.get_host(1).disk.entries.insert(key, altered.into());
        cluster.restart_relay(1);
        assert_eq!(get_revision(&mut cluster, 1), None);
        cluster.run_for_ms(1000);
        assert_eq!(get_revision(&mut cluster, 1), Some(cluster.snapshot.revision));
    }
}

#[test]
fn unsigned_routes_carry_voice_but_reach_no_peer() {
    let mut cluster = start_crew();
    cluster.get_host(2).disk = Default::default();
    cluster.restart_relay(2);
    let snapshot = cluster.snapshot.clone();
    restart_with_unsigned_routes(&mut cluster, &snapshot);
    cluster.send_frames(0, 2);
    assert_eq!(cluster.take_frame_counts(), [0, 2, 2]);
    assert_eq!(get_revision(&mut cluster, 2), None);
}

#[test]
fn verified_routes_replace_unsigned_ones_of_a_greater_version() {
    let mut cluster = start_crew();
    let change = Operation::leave_channel("user2", "a").into();
    let mut damaged = cluster.snapshot.apply_change(&change).unwrap().snapshot;
    damaged.revision.version.0 = 66;
    cluster.get_host(1).disk.is_current = false;
    cluster.headsets.iter_mut().for_each(|headset| headset.ignores_views = true);
    restart_with_unsigned_routes(&mut cluster, &damaged);
    cluster.send_frames(0, 2);
    assert_eq!(cluster.take_frame_counts(), [0, 2, 2]);
    cluster.restart_relay(1);
    assert_eq!(get_revision(&mut cluster, 1), Some(cluster.snapshot.revision));
    assert!(cluster.get_relay(1).get_status().is_current);
}

/// Moves user 1 from channel "a" to "b", on disks that have not stored the move at their restart.
fn roll_back_move(edit_cluster: impl FnOnce(&mut Cluster)) -> Cluster {
    let users = [("a", &[1, 2][..]), ("a", &[1, 2]), ("b", &[2, 1]), ("b", &[3]), ("b", &[6, 5])];
    let mut cluster = Cluster::start(2, 3, &users);
    (1..=6).for_each(|port| cluster.get_host(port).disk_mode = DiskMode::Stalled);
    cluster.commit_operation(Operation::move_user("user1", "a", "b"));
    cluster.run_for_ms(100);
    edit_cluster(&mut cluster);
    (1..=6).for_each(|port| cluster.restart_relay(port));
    for (index, (_, ports)) in users.iter().enumerate() {
        ports.iter().for_each(|port| cluster.attach_headset(index, *port));
    }
    cluster.run_for_ms(1500);
    assert!((1..=6).all(|port| get_revision(&mut cluster, port) < Some(cluster.snapshot.revision)));
    cluster
}

#[test]
fn relays_of_all_sites_route_by_a_headsets_newer_rights_until_they_catch_up() {
    let mut cluster = roll_back_move(|_| {});
    for (talker_index, expected) in [(0, [0; 5]), (1, [0, 0, 2, 2, 2]), (4, [0, 2, 2, 2, 0])] {
        cluster.send_frames(talker_index, 2);
        assert_eq!(cluster.take_frame_counts(), expected);
    }
    cluster.commit_to(&[], Operation::move_user("user1", "b", "a"));
    (1..=6).for_each(|port| cluster.push_snapshot(port));
    cluster.run_for_ms(300);
    for (talker_index, expected) in [(0, [0, 2, 0, 0, 0]), (4, [0, 0, 2, 2, 0])] {
        cluster.send_frames(talker_index, 2);
        assert_eq!(cluster.take_frame_counts(), expected);
    }
}

#[test]
fn rights_signed_by_no_relay_of_the_cluster_are_ignored() {
    for (cluster_id, relay) in [(1, 1), (0, 99)] {
        let mut cluster = roll_back_move(|cluster| {
            let keyring =
                SimulatedKeyring::with_cluster_id(cluster_id, Signer::Relay(NodeId(relay)));
            let rights =
                cluster.snapshot.extract_rights(cluster.snapshot.find_user("user1").unwrap());
            cluster.headsets[1].rights = Some(SignedRights::sign(&rights, &*keyring));
        });
        cluster.send_frames(2, 2);
        assert_eq!(cluster.take_frame_counts(), [0, 0, 0, 2, 2]);
    }
}

#[test]
fn a_headset_that_was_enrolled_after_the_stored_revision_attaches_by_its_rights() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 2]);
    cluster.commit_operation(RevokeHeadset { user: "user1".into(), headset: 1 });
    cluster.get_host(1).disk_mode = DiskMode::Stalled;
    cluster.commit_operation(AddHeadset { user: "user1".into(), headset: 1 });
    cluster.run_for_ms(100);
    cluster.attach_headset(1, 1);
    cluster.run_for_ms(100);
    cluster.restart_relay(1);
    (0..2).for_each(|index| cluster.attach_headset(index, 1));
    cluster.run_for_ms(500);
    cluster.send_frames(0, 2);
    assert_eq!(cluster.take_frame_counts(), [0, 2]);
}
