//! A control node and one mock relay.

use quayvox_protocol::access::Alert;
use quayvox_protocol::distribution::*;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{Change, NodeId, Operation, Revision, Role, SiteId};

use super::cluster::{Cluster, build_add_node, build_request};
use crate::{AlertRecord, AlertRecords, Command, Outcome, Refusal, Request};

pub fn send_message(cluster: &mut Cluster, connection: ConnectionId, message: RelayToControl) {
    cluster.deliver_relay_message(1, connection, message);
    cluster.advance_ms(100);
}

/// Omits status messages.
pub fn take_messages(cluster: &mut Cluster) -> Vec<ControlToRelay> {
    let messages =
        cluster.relay_messages.drain(..).map(|bytes| ControlToRelay::decode(&bytes).unwrap());
    messages.filter(|message| !matches!(message, ControlToRelay::Status(_))).collect()
}

#[test]
fn change_lost_by_every_control_disk_is_recovered_from_a_relay() {
    let mut cluster = Cluster::start(1, 1);
    cluster.commit_operation(1, build_add_node(2, Role::Relay));
    let old_disk = cluster.copy_disk(1);
    let connection = cluster.connect_relay(2, 1);
    send_message(&mut cluster, connection, RelayToControl::Subscribe(CatchUpRequest::default()));
    cluster.add_user(1, "anna");
    let messages = take_messages(&mut cluster);
    let [ControlToRelay::Update(first), ControlToRelay::Update(second)] = &messages[..] else {
        panic!("expected a snapshot and a delta, got {messages:?}");
    };
    assert!(first.snapshot.is_some() && second.snapshot.is_none());

    cluster.replace_disk(1, old_disk);
    cluster.advance_ms(3000);
    assert_eq!(
        cluster.execute_request(1, build_request("bo")),
        Outcome::Refused(Refusal::AwaitingRelays)
    );
    assert_eq!(cluster.get_node(1).get_status().awaited_sites, [SiteId(0)]);

    let connection = cluster.connect_relay(2, 1);
    let report = RelayReport { revision: Some(Revision::new(1, 3).into()), ..Default::default() };
    send_message(&mut cluster, connection, RelayToControl::Status(report));
    let expected = CatchUpRequest { revision: Some(Revision::new(1, 2).into()) };
    assert_eq!(take_messages(&mut cluster), [ControlToRelay::Fetch(expected)]);
    send_message(&mut cluster, connection, RelayToControl::Update(second.clone()));
    assert!(cluster.has_user(1, "anna"));
    assert_eq!(
        cluster.execute_request(1, build_request("bo")),
        Outcome::Acknowledged(Revision::new(1, 4))
    );
}

#[test]
fn large_delta_to_many_subscribers_is_paced() {
    let mut cluster = Cluster::start(1, 1);
    let request = CatchUpRequest { revision: Some(Revision::new(1, 1).into()) };
    for relay in 2..202 {
        let connection = cluster.connect_relay(relay, 1);
        send_message(&mut cluster, connection, RelayToControl::Subscribe(request));
    }
    let users: Change =
        (0..5000).map(|index| Operation::add_user(&format!("docker{index}"))).collect();
    cluster.execute_request(1, Request::new("users", &users));
    let first_count = take_messages(&mut cluster).len();
    assert!((1..100).contains(&first_count), "{first_count}");
    cluster.advance_ms(2000);
    assert_eq!(first_count + take_messages(&mut cluster).len(), 200);
}

#[test]
fn frequent_changes_share_updates() {
    let mut cluster = Cluster::start(1, 1);
    let connection = cluster.connect_relay(2, 1);
    let request = CatchUpRequest { revision: Some(Revision::new(1, 1).into()) };
    send_message(&mut cluster, connection, RelayToControl::Subscribe(request));
    for index in 0..200 {
        cluster.submit_request(1, build_request(&format!("user{index}")));
        cluster.advance_ms(5);
    }
    cluster.advance_ms(100);
    let delta_counts =
        Vec::from_iter(take_messages(&mut cluster).iter().map(|message| match message {
            ControlToRelay::Update(update) => update.deltas.len(),
            _ => panic!("expected an update, got {message:?}"),
        }));
    assert!(
        delta_counts.len() <= 35 && delta_counts.iter().sum::<usize>() == 200,
        "{delta_counts:?}"
    );
}

#[test]
fn rejection_lost_by_every_control_disk_is_recovered_from_a_relay() {
    let mut cluster = Cluster::start(1, 1);
    cluster.commit_operation(1, build_add_node(2, Role::Relay));
    let (old_disk, revision) = (cluster.copy_disk(1), Some(Revision::new(1, 2).into()));
    let connection = cluster.connect_relay(2, 1);
    send_message(&mut cluster, connection, RelayToControl::Subscribe(CatchUpRequest { revision }));
    let mute = Request::new("mute", &Change::from(Operation::mute_user("anna")));
    assert!(matches!(cluster.execute_request(1, mute.clone()), Outcome::Rejected(_)));
    let Some(ControlToRelay::Rejections(rejections)) = take_messages(&mut cluster).pop() else {
        panic!("the subscriber got no rejection");
    };

    cluster.replace_disk(1, old_disk);
    cluster.advance_ms(1000);
    let connection = cluster.connect_relay(2, 1);
    let report = RelayReport { revision, has_recovery_data: true, ..Default::default() };
    send_message(&mut cluster, connection, RelayToControl::Status(report));
    cluster.advance_ms(1500);
    assert_eq!(take_messages(&mut cluster), vec![ControlToRelay::FetchRejections(()); 2]);
    assert!(!cluster.get_node(1).is_ready());
    send_message(&mut cluster, connection, RelayToControl::Rejections(rejections));
    cluster.add_user(1, "anna");
    assert!(matches!(cluster.execute_request(1, mute), Outcome::Rejected(_)));
}

#[test]
fn old_rejections_of_a_lagging_relay_or_disk_displace_no_newer_ones() {
    let mut cluster = Cluster::start(1, 1);
    (2..=3).for_each(|id| cluster.commit_operation(1, build_add_node(id, Role::Relay)));
    let build_mute = |key| Request::new(key, &Change::from(Operation::mute_user("anna")));
    cluster.execute_request(1, build_mute("old"));
    let (old_disk, revision) = (cluster.copy_disk(1), Some(Revision::new(1, 3).into()));
    cluster.execute_request(1, build_mute("new"));
    let subscription = RelayToControl::Subscribe(CatchUpRequest { revision });
    let connection = cluster.connect_relay(2, 1);
    send_message(&mut cluster, connection, subscription.clone());
    let Some(ControlToRelay::Rejections(newest)) = take_messages(&mut cluster).pop() else {
        panic!("the subscriber got no rejection");
    };

    cluster.replace_disk(1, old_disk);
    cluster.advance_ms(1000);
    let digests = (1..=10_000).map(|index| index << 16).collect();
    for (relay, rejections) in
        [(2, newest), (3, RejectionDigests { digests, ..Default::default() })]
    {
        let connection = cluster.connect_relay(relay, 1);
        let report = RelayReport { revision, has_recovery_data: true, ..Default::default() };
        send_message(&mut cluster, connection, RelayToControl::Status(report));
        send_message(&mut cluster, connection, subscription.clone());
        send_message(&mut cluster, connection, RelayToControl::Rejections(rejections));
    }
    assert_eq!(take_messages(&mut cluster), vec![ControlToRelay::FetchRejections(()); 2]);
    cluster.add_user(1, "anna");
    assert!(matches!(cluster.execute_request(1, build_mute("new")), Outcome::Rejected(_)));
}

#[test]
fn subscribers_get_large_deltas_and_the_one_that_follows() {
    let mut cluster = Cluster::start(1, 1);
    let request = CatchUpRequest { revision: Some(Revision::new(1, 1).into()) };
    for relay in 2..12 {
        let connection = cluster.connect_relay(relay, 1);
        send_message(&mut cluster, connection, RelayToControl::Subscribe(request));
    }
    for key in ["first", "second"] {
        let users: Change =
            (0..9000).map(|index| Operation::add_user(&format!("{key}{index:0120}"))).collect();
        assert!(users.encode().len() > 1 << 20);
        cluster.submit_request(1, Request::new(key, &users));
    }
    cluster.add_user(1, "anna");
    cluster.advance_ms(3000);
    let delta_counts = take_messages(&mut cluster).into_iter().map(|message| match message {
        ControlToRelay::Update(Update { snapshot: None, deltas, .. }) => deltas.len(),
        _ => panic!("expected an update with deltas only"),
    });
    assert_eq!(delta_counts.sum::<usize>(), 10 * 3);
}

/// Returns a node that has lost the addition of "anna", and the update that a relay got for it.
fn create_rolled_back_cluster() -> (Cluster, Update) {
    let mut cluster = Cluster::start(1, 1);
    cluster.commit_operation(1, build_add_node(2, Role::Relay));
    let (old_disk, revision) = (cluster.copy_disk(1), Some(Revision::new(1, 2).into()));
    let connection = cluster.connect_relay(2, 1);
    send_message(&mut cluster, connection, RelayToControl::Subscribe(CatchUpRequest { revision }));
    cluster.add_user(1, "anna");
    let Some(ControlToRelay::Update(update)) = take_messages(&mut cluster).pop() else {
        panic!("the subscriber got no update");
    };
    cluster.replace_disk(1, old_disk);
    (cluster, update)
}

/// Acts for 4 s as a relay at version 3, which answers each fetch with `update`.
fn offer_update(cluster: &mut Cluster, update: &Update) {
    let connection = cluster.connect_relay(2, 1);
    for _ in 0..40 {
        let report =
            RelayReport { revision: Some(Revision::new(1, 3).into()), ..Default::default() };
        send_message(cluster, connection, RelayToControl::Status(report));
        if take_messages(cluster).iter().any(|message| matches!(message, ControlToRelay::Fetch(_)))
        {
            send_message(cluster, connection, RelayToControl::Update(update.clone()));
        }
    }
}

#[test]
fn unsigned_routes_are_adopted_on_confirmation_and_forged_ones_never() {
    for is_forged in [false, true] {
        let (mut cluster, mut update) = create_rolled_back_cluster();
        cluster.advance_ms(3000);
        if is_forged {
            let snapshot = &cluster.get_node(1).get_state().snapshot;
            update.deltas =
                vec![snapshot.apply_change(&Operation::add_user("ANNA").into()).unwrap().delta];
        } else {
            update.signature = None;
        }
        offer_update(&mut cluster, &update);
        assert!(!cluster.has_user(1, "anna") && !cluster.get_node(1).is_ready());
        assert_eq!(cluster.get_node(1).get_status().needs_confirmation, !is_forged);
        let now = cluster.now;
        cluster.get_node(1).force_recovery(now, 0);
        offer_update(&mut cluster, &update);
        assert!(cluster.get_node(1).is_ready());
        assert_eq!(cluster.has_user(1, "anna"), !is_forged);
    }
}

#[test]
fn closed_alert_lost_by_every_control_disk_is_recovered_with_its_times() {
    let mut cluster = Cluster::start(1, 1);
    cluster.commit_operation(1, build_add_node(2, Role::Relay));
    let (old_disk, revision) = (cluster.copy_disk(1), Some(Revision::new(1, 2).into()));
    let alert = Alert { age_ms: 7000, ..Alert::default() }.into_acknowledged("dora");
    let records = vec![AlertRecord::new(1_000_000, alert)];
    cluster
        .execute_request(1, Request::new("alert", Command::RecordAlerts(AlertRecords { records })));
    let expected = cluster.get_node(1).get_state().alerts.clone();
    let alerts = Vec::from_iter(expected.iter_records().map(|record| record.build_message(0)));
    assert_eq!(alerts.len(), 1);

    cluster.replace_disk(1, old_disk);
    cluster.advance_ms(1000);
    let connection = cluster.connect_relay(2, 1);
    for message in [
        RelayToControl::Status(RelayReport {
            revision,
            has_recovery_data: true,
            ..Default::default()
        }),
        RelayToControl::ClosedAlerts(ClosedAlerts { alerts }),
        RelayToControl::Rejections(RejectionDigests::default()),
    ] {
        assert!(!cluster.get_node(1).is_ready());
        send_message(&mut cluster, connection, message);
    }
    assert!(cluster.get_node(1).is_ready());
    assert_eq!(cluster.get_node(1).get_state().alerts, expected);
}

#[test]
fn recovering_node_supplies_its_last_signed_revision() {
    for has_last_signature in [true, false] {
        let (mut cluster, key) = (Cluster::start(3, 1), b"control/signature".to_vec());
        let mut disk = cluster.copy_disk(1);
        for name in ["anna", "bo"] {
            let signature = disk[&key].clone();
            cluster.add_user(1, name);
            cluster.advance_ms(60);
            disk = cluster.copy_disk(1);
            if name == "bo" && !has_last_signature {
                disk.insert(key.clone(), signature);
            }
        }
        (2..=3).for_each(|node| cluster.crash_node(node));
        cluster.replace_disk(1, disk);
        cluster.advance_ms(100);
        let connection = cluster.connect_relay(4, 1);
        send_message(
            &mut cluster,
            connection,
            RelayToControl::Subscribe(CatchUpRequest::default()),
        );
        let messages = Vec::from_iter(
            cluster.relay_messages.iter().flat_map(|bytes| ControlToRelay::decode(bytes)),
        );
        let [ControlToRelay::Status(status), ControlToRelay::Update(update)] = &messages[..] else {
            panic!("expected a status and an update, got {messages:?}");
        };
        let expected = Revision::new(1, 2 + u64::from(has_last_signature));
        assert_eq!((status.is_current, status.revision.into()), (false, expected));
        assert_eq!(update.signature.as_ref().unwrap().get_revision(), expected);
    }
}

#[test]
fn relay_and_follower_that_stop_applying_changes_are_reported_by_every_node() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, stalled] = cluster.get_roles();
    cluster.commit_operation(leader, build_add_node(4, Role::Relay));
    // A relay that always lags by one change is not stalled.
    for index in 0..8 {
        cluster.update_mock_relay(4, leader);
        cluster.add_user(leader, &format!("user{index}"));
        cluster.advance_ms(1000);
        assert_eq!(cluster.get_node(follower).get_status().stalled_nodes, []);
    }
    cluster.get_host(stalled).job_duration = std::time::Duration::from_secs(10);
    cluster.add_user(leader, "anna");
    cluster.advance_ms(6000);
    for node in 1..=3 {
        assert_eq!(cluster.get_node(node).get_status().stalled_nodes, [stalled, 4].map(NodeId));
    }
    cluster.update_mock_relay(4, leader);
    cluster.wait_until(|cluster| cluster.get_node(follower).get_status().stalled_nodes.is_empty());
}
