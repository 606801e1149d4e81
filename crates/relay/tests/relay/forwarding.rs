use quayvox_protocol::access::RefusalReason;
use quayvox_protocol::datagram::{Delivery, RepairPolicy, Stamp};
use quayvox_relay::{Counter, DropReason};
use quayvox_routing::operation::{RevokeHeadset, UpdateUser};
use quayvox_routing::{ChannelId, NodeId, Operation};

use crate::support::{Cluster, FIRST_HEADSET_PORT};

fn start_crew() -> Cluster {
    Cluster::start(1, 2, &[("a", &[1, 2]), ("a", &[1, 2]), ("b", &[1, 2])])
}

#[test]
fn each_listener_gets_one_copy_from_its_primary() {
    let users: [(_, &[_]); 5] =
        [("a", &[1, 2]), ("a", &[2, 1]), ("a", &[3, 4]), ("a", &[7, 8]), ("b", &[1, 2])];
    let mut cluster = Cluster::start(2, 4, &users);
    let stamps = cluster.send_frames(0, 40);
    for listener in &cluster.headsets[1..4] {
        assert_eq!(Vec::from_iter(listener.frames.iter().map(|frame| frame.stamp)), stamps);
        assert!(listener.frames.iter().all(|frame| frame.relay == listener.relays[0]));
    }
    assert_eq!(cluster.take_frame_counts(), [0, 40, 40, 40, 0]);
}

#[test]
fn a_mesh_copy_waits_for_a_batch_only_if_the_talker_sends_simultaneous_copies() {
    for (has_simultaneous_copies, expected_counts) in [(false, [2, 0]), (true, [1, 1])] {
        let mut cluster = Cluster::start(1, 2, &[("a", &[1, 2]), ("a", &[2, 1])]);
        cluster.headsets[0].policy.has_simultaneous_copies = has_simultaneous_copies;
        cluster.send_frames(0, 5);
        cluster.take_frame_counts();
        cluster.is_blocked = |source, destination| (source, destination) == (FIRST_HEADSET_PORT, 2);
        // The first frame follows a pause, so it never waits.
        for _ in 0..2 {
            let stamp = cluster.headsets[0].create_stamp();
            cluster.headsets[0].send_frame(cluster.now, stamp);
            cluster.run_for_ms(1);
        }
        let counts = [2, 5].map(|duration_ms| {
            cluster.run_for_ms(duration_ms);
            cluster.take_frame_counts()[1]
        });
        assert_eq!(counts, expected_counts);
    }
}

#[test]
fn a_remote_site_gets_two_copies_for_any_number_of_relays() {
    let mut cluster = Cluster::start(3, 4, &[("a", &[1, 2]), ("a", &[5, 6]), ("a", &[7, 8])]);
    cluster.send_frames(0, 10);
    // Each of the talker's relays sends to the other one, and to one ingress.
    assert_eq!([1, 2].map(|port| cluster.get_count(port, Counter::TrunkFramesSent)), [20, 20]);
    assert_eq!(cluster.take_frame_counts(), [0, 10, 10]);
}

#[test]
fn frames_lost_in_a_short_outage_between_sites_are_repaired() {
    let mut cluster = Cluster::start(2, 2, &[("a", &[1, 2]), ("a", &[3, 4])]);
    cluster.send_frames(0, 5);
    cluster.is_blocked = |source, destination| source <= 2 && (3..=4).contains(&destination);
    cluster.send_frames(0, 3);
    cluster.is_blocked = |_, _| false;
    cluster.send_frames(0, 2);
    assert_eq!(cluster.take_frame_counts(), [0, 10]);
}

#[test]
fn a_listener_away_from_its_home_site_gets_frames() {
    let mut cluster = Cluster::start(2, 2, &[("a", &[1, 2]), ("a", &[3, 4])]);
    cluster.commit_operation(UpdateUser {
        user: "user1".into(),
        site: Some("site0".into()),
        ..Default::default()
    });
    cluster.send_frames(0, 3);
    assert_eq!(cluster.take_frame_counts(), [0, 3]);
}

#[test]
fn frames_and_repairs_from_before_a_mute_stay_blocked_after_the_unmute() {
    let mut cluster = start_crew();
    let sent = cluster.send_frames(0, 1)[0];
    let delayed = cluster.headsets[0].create_stamp();
    assert_eq!(cluster.take_frame_counts(), [0, 1, 0]);
    for operation in [Operation::mute_user("user0"), Operation::unmute_user("user0")] {
        cluster.commit_operation(operation);
        cluster.send_nack(1, 1, sent.get_id());
        cluster.send_frame(0, delayed);
        assert_eq!(cluster.take_frame_counts(), [0, 0, 0]);
    }
}

#[test]
fn redundant_copies_pass_the_gate() {
    let mut cluster = start_crew();
    cluster.headsets[1].policy.has_redundancy = true;
    cluster.run_for_ms(60);
    cluster.send_frames(0, 2);
    let deliveries =
        Vec::from_iter(cluster.headsets[1].frames.drain(..).map(|frame| frame.delivery));
    assert_eq!(deliveries, [Delivery::First, Delivery::Redundant, Delivery::First]);
    cluster.commit_operation(Operation::mute_user("user0"));
    cluster.commit_operation(Operation::unmute_user("user0"));
    cluster.send_frames(0, 1);
    assert_eq!(cluster.take_frame_counts(), [0, 1, 0]);
}

#[test]
fn a_frame_that_overtakes_its_delta_is_held() {
    let mut cluster = start_crew();
    cluster.commit_to(&[], Operation::move_user("user2", "b", "a"));
    cluster.headsets[2].view = cluster.snapshot.build_view(cluster.headsets[2].user);
    cluster.send_frames(2, 2);
    assert_eq!(cluster.take_frame_counts(), [0, 0, 0]);
    cluster.push_snapshot(1);
    cluster.run_for_ms(5);
    assert_eq!(cluster.take_frame_counts(), [2, 2, 0]);
}

#[test]
fn the_standby_repairs_only_recent_frames_for_routed_listeners() {
    let mut cluster = start_crew();
    let id = cluster.send_frames(0, 1)[0].get_id();
    cluster.take_frame_counts();
    (0..3).for_each(|index| cluster.send_nack(index, 2, id));
    assert_eq!(cluster.take_frame_counts(), [0, 1, 0]);
    cluster.run_for_ms(260);
    cluster.send_nack(1, 2, id);
    assert_eq!(cluster.take_frame_counts(), [0, 0, 0]);
    assert_eq!(cluster.get_drop_count(2, DropReason::TooOld), 1);
}

#[test]
fn uplink_nacks_stop_at_the_end_of_a_burst_and_for_a_stalled_talker() {
    let mut cluster = start_crew();
    cluster.headsets[0].policy = RepairPolicy {
        nack_count: 2,
        nack_delay_micros: 8000,
        nack_interval_micros: 6000,
        ..Default::default()
    };
    cluster.run_for_ms(60);
    cluster.send_frames(0, 5);
    let last = Stamp { is_last: true, ..cluster.headsets[0].create_stamp() };
    cluster.send_frame(0, last);
    cluster.send_nack(1, 1, Stamp { sequence: last.sequence + 1, ..last }.get_id());
    cluster.run_for_ms(200);
    assert_eq!(cluster.headsets[0].nacks, []);
    assert_eq!(cluster.headsets[1].burst_ends, [last.get_id()]);

    let sequence = cluster.send_frames(0, 1)[0].sequence;
    cluster.run_for_ms(500);
    let distances =
        Vec::from_iter(cluster.headsets[0].nacks.iter().map(|id| id.sequence - sequence));
    // Two NACKs from each of two relays for the first frame, then one for each of seven more.
    assert_eq!(
        distances,
        Vec::from_iter([1].into_iter().chain(1..=8).flat_map(|distance| [distance; 2]))
    );
}

#[test]
fn the_first_frame_of_a_burst_takes_two_datagrams_from_each_relay() {
    let mut cluster = start_crew();
    cluster.headsets[1].policy.start_frame_count = 1;
    cluster.run_for_ms(60);
    let stamp = Stamp { burst_index: 0, ..cluster.headsets[0].create_stamp() };
    cluster.send_frame(0, stamp);
    let frames = &cluster.headsets[1].frames;
    assert_eq!(Vec::from_iter(frames.iter().map(|frame| frame.relay)), [1, 1, 2, 2].map(NodeId));
    assert!(frames.is_sorted_by(|first, second| first.datagram_index < second.datagram_index));
}

#[test]
fn simultaneous_frames_share_a_datagram() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 3]);
    let stamp = cluster.headsets[0].create_stamp();
    cluster.headsets[0].send_frame(cluster.now, stamp);
    cluster.send_frames(1, 1);
    let [first, second] = cluster.headsets[2].frames[..] else { panic!("expected two frames") };
    assert_eq!(first.datagram_index, second.datagram_index);
}

#[test]
fn a_radio_check_returns_to_its_talker_alone() {
    let mut cluster = start_crew();
    let route =
        cluster.headsets[0].view.as_ref().unwrap().get_talk_route(ChannelId::RADIO_CHECK).unwrap();
    let stamp = Stamp { route, ..cluster.headsets[0].create_stamp() };
    cluster.send_frame(0, stamp);
    assert_eq!(cluster.take_frame_counts(), [1, 0, 0]);
}

#[test]
fn a_revoked_headset_neither_hears_nor_talks_nor_attaches() {
    let mut cluster = start_crew();
    cluster.commit_operation(RevokeHeadset { user: "user1".into(), headset: 1 });
    cluster.attach_headset(1, 1);
    cluster.send_frames(0, 2);
    cluster.send_frames(1, 2);
    assert_eq!(cluster.take_frame_counts(), [0, 0, 0]);
    assert_eq!(cluster.headsets[1].refusals, [RefusalReason::NotEnrolled; 3]);
}
