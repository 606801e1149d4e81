use quayvox_relay::Counter;
use quayvox_routing::Operation;

use crate::support::Cluster;

#[test]
fn a_relay_has_two_trunks_per_remote_site() {
    let mut cluster = Cluster::start(4, 8, &[("a", &[1, 2]), ("a", &[31, 32])]);
    for port in 1..=32 {
        assert_eq!(cluster.get_relay(port).get_status().trunk_connection_count, 7 + 3 * 2);
    }
    cluster.send_frames(0, 5);
    assert_eq!(cluster.take_frame_counts(), [0, 5]);
}

#[test]
fn each_relay_of_a_site_sends_to_its_own_ingress() {
    let mut cluster = Cluster::start(
        2,
        3,
        &[("a", &[1, 2]), ("a", &[2, 3]), ("a", &[3, 1]), ("a", &[4, 5]), ("a", &[5, 6])],
    );

    for talker_index in 0..3 {
        cluster.send_frames(talker_index, 10);
    }
    cluster.run_for_ms(20);
    assert_eq!(cluster.take_frame_counts()[3..], [30, 30]);
    // A relay copies to its two peers only the frames for which it is an ingress.
    let counts = [4, 5, 6].map(|port| cluster.get_count(port, Counter::TrunkFramesSent));
    assert!(counts.iter().all(|count| (30..=40).contains(count)), "{counts:?}");
}

#[test]
fn no_frame_is_lost_when_the_ingresses_of_a_large_site_crash_in_turn() {
    for standby in 2..=8 {
        let mut cluster = Cluster::start(2, 8, &[("a", &[1, standby]), ("a", &[15, 16])]);
        for port in 9..=14 {
            cluster.get_host(port).relay = None;
            // Each substitute that has crashed earlier is tried for 5 s.
            cluster.send_frames(0, 1600);
            assert_eq!(cluster.take_frame_counts(), [0, 1600], "standby {standby}, port {port}");
        }
    }
}

/// Returns a cluster in which relay 1 has deferred the mute of `user1`, who is at the other site.
fn start_with_deferred_mute() -> Cluster {
    let mut cluster = Cluster::start(2, 1, &[("a", &[1]), ("b", &[2]), ("a", &[2])]);
    cluster.commit_operation(Operation::add_channel("c"));
    assert!(is_at_head(&mut cluster, 1));
    cluster.commit_operation(Operation::mute_user("user1"));
    assert!(!is_at_head(&mut cluster, 1) && is_at_head(&mut cluster, 2));
    cluster
}

fn is_at_head(cluster: &mut Cluster, port: u16) -> bool {
    cluster.get_relay(port).get_status().revision == Some(cluster.snapshot.revision)
}

#[test]
fn a_delta_for_another_site_is_stored_and_applied_within_250_ms() {
    let mut cluster = start_with_deferred_mute();
    cluster.run_for_ms(245);
    assert!(is_at_head(&mut cluster, 1));
    cluster.restart_relay(1);
    assert!(is_at_head(&mut cluster, 1));
}

#[test]
fn the_mute_of_a_remote_talker_with_a_local_listener_is_not_deferred() {
    let mut cluster = start_with_deferred_mute();
    cluster.commit_operation(Operation::mute_user("user2"));
    assert!(is_at_head(&mut cluster, 1));
}

#[test]
fn a_visitor_releases_the_deferred_deltas() {
    let mut cluster = start_with_deferred_mute();
    cluster.attach_headset(1, 1);
    cluster.run_for_ms(3);
    assert!(is_at_head(&mut cluster, 1));
}

#[test]
fn frames_for_many_sites_share_datagrams() {
    const TALKER_COUNT: usize = 5;
    let relays = Vec::from_iter([1; TALKER_COUNT].into_iter().chain(2..=30).map(|port| [port]));
    let mut cluster =
        Cluster::start(30, 1, &Vec::from_iter(relays.iter().map(|ports| ("a", &ports[..]))));
    let previous_count = cluster.get_count(1, Counter::TrunkDatagramsSent);
    for index in (0..TALKER_COUNT).cycle().take(250) {
        let stamp = cluster.headsets[index].create_stamp();
        cluster.headsets[index].send_frame(cluster.now, stamp);
        cluster.run_for_ms(20 / TALKER_COUNT as u64);
    }
    cluster.run_for_ms(20);
    assert_eq!(cluster.take_frame_counts()[TALKER_COUNT..], [250; 29]);
    let datagram_count = cluster.get_count(1, Counter::TrunkDatagramsSent) - previous_count;
    assert!(datagram_count < 29 * 250 / 3, "{datagram_count}");
}
