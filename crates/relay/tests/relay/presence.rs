use quayvox_protocol::datagram::{DatagramWriter, FrameAge, MemberRole, SupervisionRecord};
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_relay::DropReason;
use quayvox_routing::operation::UpdateChannel;
use quayvox_routing::{ChannelId, Operation, Route, UserId, Version};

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
fn drops_a_supervision_record_that_a_frame_could_not_follow() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1]), ("b", &[1])]);
    for channel in ["a", "b"] {
        cluster.commit_operation(UpdateChannel {
            channel: channel.into(),
            safety_critical: Some(true),
            ..Default::default()
        });
    }
    let route = cluster.headsets[0].create_stamp().route;
    let valid = SupervisionRecord { route, role: MemberRole::Speaker, ..Default::default() };
    let with_route = |route| SupervisionRecord { route, ..valid };
    let expired = SupervisionRecord { age: FrameAge { micros: 301_000, error_micros: 0 }, ..valid };
    for (record, reason, expected_count) in [
        (valid, DropReason::NotRouted, 0),
        (valid, DropReason::Duplicate, 1),
        (with_route(Route { talker: UserId(2), ..route }), DropReason::WrongTalker, 1),
        (with_route(Route { channel: ChannelId(2), ..route }), DropReason::NotRouted, 1),
        (with_route(Route { grant: Version(0), ..route }), DropReason::NotRouted, 2),
        (expired, DropReason::TooOld, 1),
    ] {
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        let mut writer = DatagramWriter::new(&mut buffer);
        assert!(record.write_record(&mut writer));
        let headset = &mut cluster.headsets[0];
        let length = headset.links.values_mut().next().unwrap().seal(cluster.now, writer);
        headset.outbox.push_back((headset.relays[0], buffer[..length].to_vec()));
        cluster.run_for_ms(10);
        let counters = cluster.get_host(1).relay.as_ref().unwrap().get_counters();
        assert_eq!(counters.get_drop_count(reason), expected_count, "{reason:?}");
    }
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
