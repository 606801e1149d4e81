use quayvox_protocol::access::RefusalReason;
use quayvox_protocol::datagram::Delivery;
use quayvox_relay::{Counter, DropReason, RelayEvent};
use quayvox_routing::NodeId;

use crate::support::{Cluster, FIRST_HEADSET_PORT};

#[test]
fn the_standby_takes_over_from_a_crashed_primary() {
    let mut cluster = Cluster::start(1, 2, &[("a", &[2, 1][..]); 2]);
    cluster.send_frames(0, 10);
    cluster.get_host(2).relay = None;
    cluster.send_frames(0, 20);
    assert_eq!(cluster.headsets[1].frames.last().unwrap().delivery, Delivery::Takeover);
    assert!(cluster.take_frame_counts()[1] >= 26);
}

#[test]
fn the_standby_takes_over_from_a_primary_that_lost_its_headsets() {
    let mut cluster = Cluster::start(1, 2, &[("a", &[2, 1][..]); 200]);
    cluster.send_frames(0, 10);
    cluster.is_blocked = |source, destination| {
        source.min(destination) == 2 && source.max(destination) >= FIRST_HEADSET_PORT
    };
    cluster.send_frames(0, 20);
    assert!(cluster.take_frame_counts()[1] >= 26);
}

#[test]
fn no_frame_is_lost_when_any_ingress_crashes() {
    for port in 5..=8 {
        let others = Vec::from_iter((5..=8).filter(|other| *other != port));
        let mut cluster = Cluster::start(2, 4, &[("a", &[1, 2]), ("a", &others[..2])]);
        cluster.get_host(port).relay = None;
        cluster.send_frames(0, 20);
        cluster.get_host(others[2]).relay = None;
        cluster.send_frames(0, 20);
        assert_eq!(cluster.take_frame_counts(), [0, 40], "first crash at port {port}");
    }
}

#[test]
fn a_paused_relay_drops_its_backlog_and_blames_no_peer() {
    let mut cluster = Cluster::start(1, 2, &[("a", &[1, 2][..]); 2]);
    cluster.send_frames(0, 10);
    cluster.get_host(1).is_paused = true;
    cluster.send_frames(0, 10);
    cluster.run_for_ms(300);
    cluster.take_frame_counts();
    cluster.get_host(1).is_paused = false;
    cluster.run_for_ms(200);
    assert_eq!(cluster.take_frame_counts(), [0, 0]);
    assert!(cluster.get_drop_count(1, DropReason::TooOld) >= 10);
    assert_eq!(cluster.get_count(1, Counter::Takeovers), 0);
    cluster.send_frames(0, 1);
    assert_eq!(
        Vec::from_iter(cluster.headsets[1].frames.iter().map(|frame| frame.relay)),
        [NodeId(1)]
    );
}

#[test]
fn speech_resumes_without_loss_when_a_partition_heals() {
    let mut cluster = Cluster::start(2, 3, &[("a", &[1, 2]), ("a", &[2, 3]), ("a", &[4, 5])]);
    cluster.is_blocked =
        |source, destination| source.max(destination) <= 6 && (source <= 3) != (destination <= 3);
    cluster.send_frames(0, 400);
    assert_eq!(cluster.take_frame_counts(), [0, 400, 0]);
    cluster.is_blocked = |_, _| false;
    cluster.send_frames(0, 100);
    // The trunk also repairs the partition's last five frames, which can still meet the deadline.
    assert_eq!(cluster.take_frame_counts(), [0, 100, 105]);
}

#[test]
fn a_draining_relay_forwards_until_its_headsets_have_left() {
    let mut cluster = Cluster::start(1, 2, &[("a", &[1, 2][..]); 2]);
    let is_drained = |cluster: &mut Cluster| {
        matches!(cluster.get_host(1).events.last(), Some(RelayEvent::Drained))
    };
    let now = cluster.now;
    cluster.get_relay(1).start_drain(now);
    cluster.attach_headset(0, 1);
    cluster.send_frames(0, 50);
    assert_eq!(cluster.take_frame_counts(), [0, 50]);
    assert_eq!(cluster.headsets[0].refusals, [RefusalReason::Draining]);
    assert!(!is_drained(&mut cluster));
    for headset in &mut cluster.headsets {
        assert_eq!(headset.drain_count, 1);
        headset.relays.remove(0);
    }
    cluster.run_for_ms(2000);
    assert!(is_drained(&mut cluster));
}

#[test]
fn the_last_relay_of_a_site_becomes_its_ingress() {
    for survivor in 6..=10 {
        let mut cluster =
            Cluster::start(2, 5, &[("a", &[1]), ("a", &[2]), ("a", &[3]), ("a", &[survivor])]);
        (6..=10)
            .filter(|port| *port != survivor)
            .for_each(|port| cluster.get_host(port).relay = None);
        cluster.run_for_ms(12_000);
        for talker_index in 0..3 {
            cluster.send_frames(talker_index, 250);
            assert_eq!(cluster.take_frame_counts()[3], 250, "survivor {survivor}");
            assert!(!cluster.headsets[talker_index].reachability.is_partitioned);
        }
    }
}

#[test]
fn two_lone_relays_exchange_two_copies_of_each_frame() {
    let mut cluster = Cluster::start(2, 1, &[("a", &[1]), ("a", &[2])]);
    cluster.send_frames(0, 20);
    assert_eq!(cluster.get_count(1, Counter::TrunkFramesSent), 40);
    let heartbeat_count = cluster.get_count(1, Counter::TrunkHeartbeatsSent);
    assert_eq!(cluster.get_count(1, Counter::TrunkDatagramsSent) - heartbeat_count, 40);
    assert_eq!(cluster.get_drop_count(2, DropReason::Duplicate), 20);
    assert_eq!(cluster.headsets[1].frames.len(), 20);
}

#[test]
fn a_trunk_reconnection_loses_no_frame_at_any_connection_id() {
    for skipped_id_count in 0..256 {
        let mut cluster = Cluster::start(2, 1, &[("a", &[1]), ("a", &[2])]);
        (0..skipped_id_count).for_each(|_| cluster.push_snapshot(1));
        cluster.is_blocked = |source, destination| source + destination == 3;
        cluster.send_frames(0, 200);
        cluster.is_blocked = |_, _| false;
        cluster.take_frame_counts();
        cluster.send_frames(0, 100);
        assert!(cluster.take_frame_counts()[1] >= 100, "{skipped_id_count} ids were skipped");
    }
}
