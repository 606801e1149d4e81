use std::time::Duration;

use quayvox_protocol::datagram::Record;
use quayvox_protocol::machine::{DatagramEndpoint, MessageEndpoint, Timed};
use quayvox_protocol::transport::{Identity, TransportCommand};
use quayvox_relay::{Counter, DropReason};
use quayvox_routing::operation::UpdateChannel;
use quayvox_routing::{NodeId, Operation, Version};

use crate::support::{Cluster, FIRST_HEADSET_PORT, get_address};

#[test]
fn a_false_talker_channel_or_grant_reaches_no_one() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1]), ("a", &[1]), ("b", &[1]), ("b", &[1])]);
    let mut stamp = cluster.headsets[0].create_stamp();
    cluster.send_frame(2, stamp);
    assert_eq!(cluster.get_drop_count(1, DropReason::WrongTalker), 1);
    stamp.route.talker = cluster.headsets[2].user;
    cluster.send_frame(2, stamp);
    assert_eq!(cluster.get_drop_count(1, DropReason::NotRouted), 1);

    let mut stamp = cluster.headsets[2].create_stamp();
    stamp.route.grant = Version(u64::MAX);
    cluster.commit_operation(Operation::mute_user("user2"));
    cluster.send_frame(2, stamp);
    assert_eq!(cluster.take_frame_counts(), [0; 4]);
}

#[test]
fn a_flooding_headset_is_limited_and_others_are_not() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1]), ("a", &[1]), ("b", &[1]), ("b", &[1])]);
    for _ in 0..50 {
        for _ in 0..200 {
            let stamp = cluster.headsets[0].create_stamp();
            cluster.headsets[0].send_frame(cluster.now, stamp);
        }
        cluster.send_frames(2, 1);
    }
    let counts = cluster.take_frame_counts();
    assert!(counts[1] <= 140 && counts[3] == 50, "{counts:?}");
    assert!(cluster.get_drop_count(1, DropReason::RateLimited) >= 9_860);
}

#[test]
fn excess_nacks_do_not_displace_the_frames_of_their_sender() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 2]);
    let nack = [Record::Nack(cluster.headsets[1].create_stamp().get_id())];
    (0..1000).for_each(|_| cluster.headsets[0].send_records(cluster.now, NodeId(1), &nack));
    cluster.send_frames(0, 1);
    assert_eq!(cluster.take_frame_counts(), [0, 1]);
    assert!(cluster.get_drop_count(1, DropReason::RateLimited) >= 600);
}

#[test]
fn invalid_datagrams_are_counted_by_reason() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 2]);
    let (now, stamp) = (cluster.now, cluster.headsets[0].create_stamp());
    cluster.headsets[0].send_frame(now, stamp);
    let (_, valid) = cluster.headsets[0].outbox.pop_back().unwrap();
    let flip_bit = |index: usize| {
        let mut datagram = valid.clone();
        datagram[index] ^= 1;
        datagram
    };
    for mut datagram in
        [valid[..5].to_vec(), flip_bit(3), flip_bit(30), valid.clone(), valid.clone()]
    {
        cluster.get_relay(1).handle_datagram(now, get_address(FIRST_HEADSET_PORT), &mut datagram);
    }
    for reason in [
        DropReason::Malformed,
        DropReason::UnknownSession,
        DropReason::Unauthenticated,
        DropReason::Replayed,
    ] {
        assert_eq!(cluster.get_drop_count(1, reason), 1, "{reason:?}");
    }
}

/// User 0 talks to user 1, just after user 2 talks to 97 others on a priority channel.
fn send_crew_frame_behind_dispatch(is_overloaded: bool) -> Cluster {
    let users = [vec![("crew", &[2][..]); 2], vec![("dispatch", &[2][..]); 98]].concat();
    let mut cluster = Cluster::start(1, 2, &users);
    cluster.commit_operation(UpdateChannel {
        channel: "dispatch".into(),
        priority: Some(true),
        ..Default::default()
    });
    let now = cluster.now;
    if is_overloaded {
        cluster.get_relay(2).report_overload(now);
    }
    let [_, crew_stamp] = [2, 0].map(|index| {
        let stamp = cluster.headsets[index].create_stamp();
        cluster.headsets[index].send_frame(now, stamp);
        let (_, mut datagram) = cluster.headsets[index].outbox.pop_back().unwrap();
        cluster.get_relay(2).handle_datagram(
            now,
            get_address(FIRST_HEADSET_PORT + index as u16),
            &mut datagram,
        );
        stamp
    });
    cluster.run_for_ms(1);
    cluster.send_nack(1, 2, crew_stamp.get_id());
    cluster
}

#[test]
fn a_crew_frame_overtakes_a_large_fan_out() {
    let headsets = send_crew_frame_behind_dispatch(false).headsets;
    assert!(headsets[1].frames[0].datagram_index < headsets[5].frames[0].datagram_index);
    assert_eq!(headsets[1].frames.len(), 2);
}

#[test]
fn overload_sheds_repairs_and_serves_priority_channels_first() {
    let headsets = send_crew_frame_behind_dispatch(true).headsets;
    assert!(headsets[1].frames[0].datagram_index > headsets[99].frames[0].datagram_index);
    assert_eq!(headsets[1].frames.len(), 1);
}

#[test]
fn an_idle_trunk_carries_one_heartbeat_per_second() {
    let mut cluster = Cluster::start(3, 6, &[("a", &[1, 2])]);
    let initial_count = cluster.get_count(1, Counter::TrunkDatagramsSent);
    cluster.run_for_ms(5000);
    let trunk_count = cluster.get_relay(1).get_status().trunk_connection_count as u64;
    assert_eq!(cluster.get_count(1, Counter::TrunkDatagramsSent) - initial_count, 5 * trunk_count);
}

#[test]
fn unanswered_dials_are_limited() {
    let mut cluster = Cluster::start(8, 10, &[]);
    cluster.restart_relay(1);
    let (start, relay) = (cluster.now, cluster.get_relay(1));
    (1..=20).for_each(|seconds| relay.handle_timeout(start + Duration::from_secs(seconds)));
    let is_dial =
        |command: &_| matches!(command, TransportCommand::Connect { peer: Identity::Relay(_), .. });
    assert_eq!(std::iter::from_fn(|| relay.poll_transport()).filter(is_dial).count(), 16);
}

#[test]
fn a_standing_queue_on_a_trunk_does_not_hide_the_age_of_frames() {
    let mut cluster = Cluster::start(2, 1, &[("a", &[1]), ("a", &[2])]);
    cluster.one_way_delay = Duration::from_millis(350);
    cluster.send_frames(0, 3000);
    assert_eq!(cluster.take_frame_counts(), [0, 0]);
    cluster.one_way_delay = Duration::ZERO;
    cluster.send_frames(0, 100);
    assert!(cluster.take_frame_counts()[1] >= 90);
}
