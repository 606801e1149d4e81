//! A standby covers a stall of the primary. Relay 1 has three workers, and relay 2 has one.

use quayvox_protocol::datagram::{Delivery, RepairPolicy};
use quayvox_relay::Counter;
use quayvox_routing::{NodeId, Operation};

use crate::support::Cluster;

/// Returns a talker and a listener, in the middle of a burst. `ports` has the primary first.
fn start_burst(ports: [u16; 2], policy: RepairPolicy) -> Cluster {
    let mut cluster = Cluster::start(1, 2, &[("a", &ports[..]); 2]);
    cluster.headsets.iter_mut().for_each(|headset| headset.policy = policy);
    cluster.run_for_ms(60);
    cluster.send_frames(0, 20);
    cluster.take_frame_counts();
    cluster
}

#[test]
fn the_standby_sends_each_frame_of_a_stall_within_its_slack_and_then_stops() {
    for ports @ [primary, standby] in [[1, 2], [2, 1]] {
        let mut cluster = start_burst(ports, RepairPolicy::default());
        cluster.get_host(primary).is_paused = true;
        for _ in 0..4 {
            // It returns 20 ms after the frame has left the talker.
            let stamps = cluster.send_frames(0, 1);
            let frames = std::mem::take(&mut cluster.headsets[1].frames);
            let copies = frames.iter().filter(|frame| frame.delivery == Delivery::Takeover);
            let copies = Vec::from_iter(copies.map(|frame| (frame.relay, frame.stamp)));
            assert_eq!(copies, [(NodeId(standby.into()), stamps[0])]);
        }
        cluster.get_host(primary).is_paused = false;
        cluster.send_frames(0, 1);
        cluster.take_frame_counts();
        cluster.send_frames(0, 10);
        let frames = &cluster.headsets[1].frames;
        assert!(
            frames.len() >= 10 && frames.iter().all(|frame| frame.relay == NodeId(primary.into()))
        );
        assert_eq!(cluster.get_count(standby, Counter::PeerStalls), 1);
        assert_eq!(cluster.get_count(standby, Counter::Takeovers), 0);
        assert!(cluster.headsets.iter().all(|headset| headset.warnings.is_empty()));
    }
}

#[test]
fn a_resumed_primary_sends_only_the_frames_that_its_standby_has_shed() {
    for is_standby_overloaded in [false, true] {
        let policy = RepairPolicy { start_frame_count: 0, ..Default::default() };
        let mut cluster = start_burst([2, 1], policy);
        cluster.get_host(2).is_paused = true;
        let stamp = cluster.headsets[0].create_stamp();
        cluster.headsets[0].send_frame(cluster.now, stamp);
        for elapsed_ms in 0..22 {
            let now = cluster.now;
            if is_standby_overloaded && elapsed_ms > 2 {
                cluster.get_relay(1).report_overload(now);
            }
            cluster.run_for_ms(1);
        }
        cluster.get_host(2).is_paused = false;
        cluster.run_for_ms(30);
        let relays = Vec::from_iter(cluster.headsets[1].frames.iter().map(|frame| frame.relay));
        assert_eq!(relays, [NodeId(1 + u32::from(is_standby_overloaded))]);
    }
}

#[test]
fn a_talker_whose_second_copy_is_missing_is_redirected() {
    let mut cluster = start_burst([1, 2], RepairPolicy { nack_count: 1, ..Default::default() });
    cluster.get_host(1).is_paused = true;
    let stamp = cluster.headsets[0].create_stamp();
    cluster.run_for_ms(60);
    let redirect = *cluster.headsets[0].redirects.first().unwrap();
    assert!(redirect.0 == NodeId(2) && redirect.1.sequence - stamp.sequence <= 1);
}

#[test]
fn a_standby_sends_nothing_while_the_primary_runs() {
    let mut cluster = start_burst([1, 2], RepairPolicy::default());
    let heartbeat_count = cluster.get_count(1, Counter::TrunkHeartbeatsSent);
    cluster.send_frames(0, 500);
    assert_eq!(cluster.get_count(2, Counter::FramesForwarded), 0);
    assert_eq!(cluster.get_count(2, Counter::PeerStalls), 0);
    // One each 10 ms.
    assert!(cluster.get_count(1, Counter::TrunkHeartbeatsSent) - heartbeat_count <= 1000);
}

#[test]
fn single_lost_datagrams_are_no_stall_once_the_trunk_is_known_to_lose_some() {
    let mut cluster = start_burst([1, 2], RepairPolicy::default());
    for _ in 0..20 {
        // Ten milliseconds hold one heartbeat at the usual rate, and five at the fast one.
        cluster.is_blocked = |source, destination| (source, destination) == (1, 2);
        cluster.run_for_ms(10);
        cluster.is_blocked = |_, _| false;
        cluster.send_frames(0, 3);
    }
    assert!(cluster.get_count(2, Counter::PeerStalls) <= 1);
}

#[test]
fn a_talker_with_single_copies_is_redirected_once() {
    for ports @ [primary, standby] in [[1, 2], [2, 1]] {
        let policy = RepairPolicy { has_single_copy: true, nack_count: 0, ..Default::default() };
        let mut cluster = start_burst(ports, policy);
        cluster.get_host(primary).is_paused = true;
        let stamp = cluster.headsets[0].create_stamp();
        cluster.run_for_ms(20);
        assert_eq!(cluster.headsets[0].redirects, [(NodeId(standby.into()), stamp.get_id())]);
    }
}

#[test]
fn a_standby_repeats_no_frame_of_a_talker_who_was_muted_meanwhile() {
    let mut cluster = start_burst([2, 1], RepairPolicy::default());
    cluster.get_host(2).is_paused = true;
    let stamp = cluster.headsets[0].create_stamp();
    cluster.headsets[0].send_frame(cluster.now, stamp);
    cluster.run_for_ms(1);
    cluster.commit_to(&[1], Operation::mute_user("user0"));
    cluster.run_for_ms(60);
    assert_eq!(cluster.get_count(1, Counter::HedgedFrames), 1);
    assert_eq!(cluster.take_frame_counts(), [0, 0]);
}

#[test]
fn a_long_silence_is_reported_to_the_headsets() {
    let mut cluster = start_burst([1, 2], RepairPolicy::default());
    cluster.get_host(1).relay = None;
    cluster.send_frames(0, 8);
    assert_eq!(cluster.take_frame_counts(), [0, 8]);
    assert!(cluster.headsets[1].warnings.iter().any(|warning| warning.has_lost_partner));
}
