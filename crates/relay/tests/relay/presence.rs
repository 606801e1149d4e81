use quayvox_routing::Operation;
use quayvox_routing::operation::UpdateChannel;

use crate::support::{Cluster, FIRST_HEADSET_PORT};

#[test]
fn a_safety_critical_dropout_at_another_site_is_reported_within_two_seconds() {
    let mut cluster = Cluster::start(2, 3, &[("a", &[1, 2]), ("a", &[5, 6])]);
    cluster.commit_operation(UpdateChannel {
        channel: "a".into(),
        safety_critical: Some(true),
        ..Default::default()
    });
    assert_eq!(cluster.headsets[0].reachability.online_members, [1, 2]);
    cluster.is_blocked = |source, _| source == FIRST_HEADSET_PORT + 1;
    cluster.run_for_ms(1600);
    let reachability = &cluster.headsets[0].reachability;
    assert_eq!(reachability.online_members, [1]);
    assert!(!reachability.has_listeners && !reachability.is_partitioned);
}

#[test]
fn a_partition_is_reported_on_a_silent_channel_until_it_heals() {
    let mut cluster = Cluster::start(2, 2, &[("a", &[1, 2]), ("a", &[3, 4]), ("b", &[1, 2])]);
    let get_flags = |cluster: &Cluster| {
        [0, 1, 2].map(|index| cluster.headsets[index].reachability.is_partitioned)
    };
    cluster.is_blocked = |source, destination| source <= 2 && (3..=4).contains(&destination);
    for duration_ms in [1500, 10_000] {
        cluster.run_for_ms(duration_ms);
        assert_eq!(get_flags(&cluster), [true, true, false]);
    }
    cluster.is_blocked = |_, _| false;
    cluster.run_for_ms(300);
    assert_eq!(get_flags(&cluster), [false; 3]);
}

#[test]
fn a_listener_survives_a_relay_crash_but_not_a_move() {
    let mut cluster = Cluster::start(2, 2, &[("a", &[1, 2]), ("a", &[3, 4])]);
    cluster.get_host(3).relay = None;
    for _ in 0..300 {
        cluster.run_for_ms(10);
        assert!(cluster.headsets[0].reachability.has_listeners);
    }
    cluster.commit_operation(Operation::leave_channel("user1", "a"));
    assert!(!cluster.headsets[0].reachability.has_listeners);
}
