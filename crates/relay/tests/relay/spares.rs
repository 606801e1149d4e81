use quayvox_protocol::access::{Alert, AlertId};
use quayvox_protocol::distribution::ControlToRelay;
use quayvox_routing::Operation;
use quayvox_routing::operation::UpdateNode;

use crate::support::Cluster;

#[test]
fn an_idle_spare_has_three_trunks_and_applies_each_version() {
    for (site_count, relays_per_site) in [(2, 5), (8, 12)] {
        let mut cluster = Cluster::start_with_spares(site_count, relays_per_site, &[]);
        let ports = cluster.list_ranked_ports(0);
        cluster.commit_to(&ports[..1], Operation::add_channel("a"));
        cluster.run_for_ms(300);
        for &port in &ports[3..] {
            assert_eq!(
                cluster.get_relay(port).get_status().revision,
                Some(cluster.snapshot.revision)
            );
        }
        cluster.run_for_ms(7000);
        for &port in &ports[3..] {
            assert_eq!(cluster.get_relay(port).get_status().trunk_connection_count, 3);
        }
    }
}

#[test]
fn rapid_changes_reach_idle_spares_in_batches_and_a_used_spare_at_once() {
    const CHANGE_COUNT: u64 = 200;
    let mut cluster = Cluster::start_with_spares(1, 23, &[("a", &[1, 2])]);
    let mut ports = cluster.list_ranked_ports(0);
    ports[3..].sort_by_key(|port| [1, 2].contains(port));
    cluster.run_for_ms(11_000);
    let count_missing_versions = |cluster: &mut Cluster, port| {
        let revision = cluster.get_relay(port).get_status().revision.unwrap();
        cluster.snapshot.revision.version.0 - revision.version.0
    };
    let mut lagging_count = 0;
    for index in 0..CHANGE_COUNT {
        cluster.commit_to(&ports[..2], Operation::add_channel(&format!("channel-{index}")));
        cluster.run_for_ms(50);
        let missing_count = count_missing_versions(&mut cluster, ports[3]);
        assert!(missing_count <= 21, "{missing_count} versions are missing");
        lagging_count += u64::from(missing_count > 6);
    }
    assert!(lagging_count > CHANGE_COUNT / 3, "lagging_count is {lagging_count}");

    cluster.attach_headset(0, ports[3]);
    for operation in [Operation::mute_user("user0"), Operation::unmute_user("user0")]
        .into_iter()
        .cycle()
        .take(10)
    {
        cluster.commit_to(&ports[..2], operation);
        cluster.run_for_ms(30);
        assert_eq!(count_missing_versions(&mut cluster, ports[3]), 0);
    }
    cluster.run_for_ms(1050);
    assert_eq!(count_missing_versions(&mut cluster, ports[4]), 0);
}

/// A released headset hashes over all relays of its site.
#[test]
fn headsets_on_any_two_relays_hear_another_site() {
    for port in 1..6 {
        let users: [(_, &[u16]); 3] =
            [("a", &[port, port + 1]), ("a", &[6, 1]), ("a", &[port + 7, port + 6])];
        let mut cluster = Cluster::start_with_spares(2, 6, &users);
        (0..3).for_each(|index| drop(cluster.send_frames(index, 5)));
        assert_eq!(cluster.take_frame_counts(), [10; 3], "port {port}");
    }
}

#[test]
fn an_acknowledgement_costs_at_most_20_messages_per_relay() {
    const RELAY_COUNT: u16 = 1000;
    let mut cluster = Cluster::start_with_spares(40, RELAY_COUNT / 40, &[("a", &[1, 2])]);
    let id = AlertId { user: 1, nonce: 9 };
    let open = Alert { id, user_name: "user0".into(), ..Alert::default() };
    let closed = Alert { is_logged: true, ..open.clone().into_acknowledged("dispatcher") };
    let [_, message_count] = [open, closed].map(|alert| {
        cluster.message_count = 0;
        for port in 1..=RELAY_COUNT {
            cluster.push_control_message(port, ControlToRelay::Alert(alert.clone()));
        }
        cluster.run_for_ms(20);
        cluster.message_count
    });
    assert!(cluster.headsets[0].alerts.last().is_some_and(|alert| !alert.is_open()));
    println!("message_count is {message_count}");
    assert!(message_count <= 20 * u64::from(RELAY_COUNT));
}

#[test]
fn relays_with_no_topology_keep_their_connections_and_share_the_first_snapshot() {
    let mut cluster = Cluster::start(1, 3, &[]);
    for source in 1..=3 {
        for port in 1..=3 {
            cluster.get_host(port).disk = Default::default();
            cluster.restart_relay(port);
        }
        cluster.run_for_ms(900);
        cluster.message_count = 0;
        cluster.run_for_ms(5000);
        assert_eq!(cluster.message_count, 0);
        cluster.push_snapshot(source);
        cluster.run_for_ms(20);
        assert!((1..=3).all(|port| cluster.get_relay(port).get_status().revision.is_some()));
    }
}

#[test]
fn a_headset_gets_only_its_part_of_the_topology() {
    let mut cluster = Cluster::start_with_spares(3, 6, &[("a", &[1, 2])]);
    let ports = cluster.list_ranked_ports(1);
    for (port, expected_message_count) in [(ports[5], 0), (ports[0], 2)] {
        cluster.headsets[0].topologies.clear();
        let node = format!("node{port}");
        cluster.commit_operation(UpdateNode { node, draining: Some(true), ..Default::default() });
        // The standby's slot.
        cluster.run_for_ms(500);
        let node_counts =
            cluster.headsets[0].topologies.iter().map(|topology| topology.nodes.len());
        assert_eq!(Vec::from_iter(node_counts), vec![1 + 6 + 2 * 3; expected_message_count]);
    }
}
