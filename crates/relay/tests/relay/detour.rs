use crate::support::{Cluster, FIRST_HEADSET_PORT};

/// Relays 1 and 2 are at the first site, and 3 and 4 at the second.
fn crosses_cut(source: u16, destination: u16) -> bool {
    (1..=2).contains(&source.min(destination)) && (3..=4).contains(&source.max(destination))
}

fn start_with_cut() -> Cluster {
    let mut cluster = Cluster::start(3, 2, &[("a", &[1, 2]), ("a", &[3, 4])]);
    cluster.is_blocked = crosses_cut;
    cluster.run_for_ms(3000);
    cluster
}

#[test]
fn frames_and_presence_cross_a_cut_line_through_a_third_site() {
    let mut cluster = start_with_cut();
    cluster.send_frames(0, 10);
    assert_eq!(cluster.take_frame_counts(), [0, 10]);
    assert!(cluster.headsets[0].reachability.has_listeners);
    cluster.is_blocked =
        |source, destination| crosses_cut(source, destination) || source == FIRST_HEADSET_PORT + 1;
    cluster.run_for_ms(1600);
    let reachability = &cluster.headsets[0].reachability;
    assert!(!reachability.has_listeners && !reachability.is_partitioned);
}

#[test]
fn relays_that_restart_during_a_cut_find_the_detour() {
    let mut cluster = start_with_cut();
    for port in [3, 4] {
        cluster.restart_relay(port);
        cluster.run_for_ms(500);
        cluster.attach_headset(1, port);
    }
    cluster.run_for_ms(6000);
    cluster.send_frames(0, 10);
    assert_eq!(cluster.take_frame_counts(), [0, 10]);
}

#[test]
fn a_detour_survives_either_carrier_and_ends_with_the_cut() {
    for port in [5, 6] {
        let mut cluster = start_with_cut();
        cluster.get_host(port).relay = None;
        cluster.send_frames(0, 50);
        cluster.take_frame_counts();
        cluster.send_frames(0, 10);
        cluster.is_blocked = |_, _| false;
        cluster.send_frames(0, 400);
        cluster.get_host(11 - port).relay = None;
        cluster.send_frames(0, 10);
        assert_eq!(cluster.take_frame_counts(), [0, 420]);
    }
}

/// Adds to `crosses_cut`: relay `PORT` of the first site reaches no other site.
fn is_off_wan<const PORT: u16>(source: u16, destination: u16) -> bool {
    crosses_cut(source, destination)
        || source.min(destination) == PORT && (3..=6).contains(&source.max(destination))
}

#[test]
fn a_relay_off_the_wan_uses_its_partners_detour_within_1_s() {
    for (port, is_blocked) in (1..).zip([is_off_wan::<1>, is_off_wan::<2>]) {
        let mut cluster = start_with_cut();
        cluster.headsets[0].relays.retain(|relay| relay.0 == port);
        cluster.run_for_ms(1000);
        cluster.send_frames(0, 10);
        cluster.is_blocked = is_blocked;
        cluster.send_frames(0, 50);
        cluster.take_frame_counts();
        cluster.send_frames(0, 500);
        assert_eq!(cluster.take_frame_counts(), [0, 500]);
        assert!(cluster.headsets[0].reachability.has_listeners);
    }
}

#[test]
fn a_relay_that_restarts_off_the_wan_gets_keys_and_presence_through_two_relays() {
    let mut cluster = start_with_cut();
    cluster.is_blocked = is_off_wan::<1>;
    cluster.restart_relay(1);
    cluster.run_for_ms(500);
    cluster.attach_headset(0, 1);
    cluster.run_for_ms(10_000);
    cluster.send_frames(0, 10);
    assert_eq!(cluster.take_frame_counts(), [0, 10]);
    assert!(cluster.headsets[0].reachability.has_listeners);
}

#[test]
fn a_one_way_cut_keeps_the_working_direction_with_either_ingress_dead() {
    for (own_port, dead_port) in [(1, 3), (1, 4), (2, 3), (2, 4)] {
        let mut cluster = Cluster::start(2, 2, &[("a", &[own_port]), ("a", &[7 - dead_port])]);
        cluster.get_host(dead_port).relay = None;
        cluster.send_frames(0, 100);
        cluster.is_blocked =
            |source, destination| source > destination && crosses_cut(source, destination);
        cluster.take_frame_counts();
        cluster.send_frames(0, 100);
        assert_eq!(cluster.take_frame_counts(), [0, 100], "relay {dead_port} is dead");
    }
}
