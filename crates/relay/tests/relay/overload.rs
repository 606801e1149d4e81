use std::time::Duration;

use quayvox_protocol::datagram::{Deadline, Delivery, Record, Stamp};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, Timed};
use quayvox_relay::DropReason;
use quayvox_routing::operation::UpdateChannel;
use quayvox_routing::{NodeId, Operation};

use crate::support::{Cluster, FIRST_HEADSET_PORT, get_address};

/// Passes the datagrams of headset `index` to relay 2 only, which sends nothing yet.
fn receive_datagrams(cluster: &mut Cluster, index: usize) {
    let (now, source) = (cluster.now, get_address(FIRST_HEADSET_PORT + index as u16));
    for (relay, mut datagram) in std::mem::take(&mut cluster.headsets[index].outbox) {
        if relay == NodeId(2) {
            cluster.get_relay(2).handle_datagram(now, source, &mut datagram);
        }
    }
}

fn receive_frame(cluster: &mut Cluster, index: usize) -> Stamp {
    let stamp = cluster.headsets[index].create_stamp();
    cluster.headsets[index].send_frame(cluster.now, stamp);
    receive_datagrams(cluster, index);
    stamp
}

/// Returns the index of the headset of each datagram that relay 2 has queued, in sending order.
fn drain_recipients(cluster: &mut Cluster) -> Vec<u16> {
    let (now, relay) = (cluster.now, cluster.get_relay(2));
    std::iter::from_fn(|| relay.poll_transmit(now, &mut [0; MAX_DATAGRAM_SIZE]))
        .filter_map(|transmit| transmit.destination.port().checked_sub(FIRST_HEADSET_PORT))
        .collect()
}

/// Keeps relay 2 busy, so that its queues wait. One step of the clock would be a stall.
fn run_without_sending(cluster: &mut Cluster, milliseconds: u64) {
    for _ in 0..milliseconds {
        cluster.now += Duration::from_millis(1);
        let now = cluster.now;
        cluster.get_relay(2).handle_timeout(now);
    }
}

/// Relay 2 mirrors the crew of users 0 to 2, and is the primary of the crew of users 3 to 5.
fn start_mirroring_cluster() -> Cluster {
    let users = [[("a", &[1, 2][..]); 3], [("b", &[2, 1][..]); 3]].concat();
    let mut cluster = Cluster::start(1, 2, &users);
    cluster.headsets.iter_mut().for_each(|headset| headset.policy.is_mirror = true);
    cluster.run_for_ms(110);
    cluster
}

#[test]
fn mirror_copies_wait_for_all_first_copies() {
    let mut cluster = start_mirroring_cluster();
    receive_frame(&mut cluster, 0);
    receive_frame(&mut cluster, 3);
    assert_eq!(drain_recipients(&mut cluster), [4, 5, 1, 2]);
}

#[test]
fn a_backlog_of_mirror_copies_stops_further_copies_but_no_repair() {
    let mut cluster = start_mirroring_cluster();
    receive_frame(&mut cluster, 0);
    run_without_sending(&mut cluster, 25);
    let stamp = receive_frame(&mut cluster, 1);
    assert_eq!(drain_recipients(&mut cluster), [1, 2]);
    cluster.send_nack(0, 2, stamp.get_id());
    assert!(cluster.headsets[0].frames.iter().any(|frame| frame.delivery == Delivery::Repair));
}

#[test]
fn a_nack_for_a_queued_frame_adds_no_datagram() {
    let mut cluster = Cluster::start(1, 2, &[("a", &[2][..]); 2]);
    let nack = Record::Nack(receive_frame(&mut cluster, 0).get_id());
    cluster.headsets[1].send_records(cluster.now, NodeId(2), &[nack]);
    receive_datagrams(&mut cluster, 1);
    assert_eq!(drain_recipients(&mut cluster), [1]);
}

/// Users 0 and 1 are in the ordinary channel "a", and users 2 and 3 in the priority channel "b".
fn start_priority_cluster() -> Cluster {
    let mut cluster = Cluster::start(1, 2, &[("a", &[2]), ("a", &[2]), ("b", &[2]), ("b", &[2])]);
    let priority = Some(true);
    cluster.commit_operation(UpdateChannel { channel: "b".into(), priority, ..Default::default() });
    cluster
}

fn receive_frame_under_overload(cluster: &mut Cluster, index: usize) {
    let now = cluster.now;
    cluster.get_relay(2).report_overload(now);
    receive_frame(cluster, index);
}

#[test]
fn overload_defers_the_input_of_headsets_with_no_priority_channel() {
    let mut cluster = start_priority_cluster();
    receive_frame_under_overload(&mut cluster, 0);
    receive_frame_under_overload(&mut cluster, 2);
    assert_eq!(drain_recipients(&mut cluster), [3]);
    let now = cluster.now;
    assert_eq!(cluster.get_relay(2).poll_timeout(), Some(now));
    cluster.get_relay(2).handle_timeout(now);
    assert_eq!(drain_recipients(&mut cluster), [1]);

    cluster.commit_operation(Operation::move_user("user0", "a", "b"));
    receive_frame_under_overload(&mut cluster, 0);
    assert_eq!(drain_recipients(&mut cluster), [2, 3]);
}

#[test]
fn overload_drops_a_nack_without_deferring_it() {
    let mut cluster = start_priority_cluster();
    receive_frame_under_overload(&mut cluster, 0);
    let nack = Record::Nack(cluster.headsets[0].create_stamp().get_id());
    cluster.headsets[1].send_records(cluster.now, NodeId(2), &[nack]);
    receive_datagrams(&mut cluster, 1);
    assert_eq!(cluster.get_drop_count(2, DropReason::Overloaded), 1);
}

#[test]
fn deferred_input_expires() {
    let mut cluster = start_priority_cluster();
    receive_frame_under_overload(&mut cluster, 0);
    cluster.now += Deadline::CrossSite.get_max_transit();
    cluster.run_for_ms(5);
    assert_eq!(cluster.take_frame_counts(), [0; 4]);
    assert_eq!(cluster.get_drop_count(2, DropReason::Overloaded), 1);
}

#[test]
fn saturation_batches_ordinary_frames_and_sheds_their_repair_but_spares_priority_speech() {
    let mut cluster = start_priority_cluster();
    for _ in 0..10 {
        cluster.run_for_ms(50);
        let now = cluster.now;
        cluster.get_relay(2).record_busy_time(now, Duration::from_millis(50));
    }
    let stamps = [0, 2].map(|index| receive_frame(&mut cluster, index));
    assert_eq!(drain_recipients(&mut cluster), [3]);
    cluster.now += Duration::from_millis(20);
    receive_frame(&mut cluster, 0);
    cluster.now += Duration::from_millis(4);
    let now = cluster.now;
    cluster.get_relay(2).handle_timeout(now);
    assert_eq!(drain_recipients(&mut cluster).iter().filter(|index| **index == 1).count(), 1);

    for (listener, stamp, expects_repair) in [(1, stamps[0], false), (3, stamps[1], true)] {
        cluster.send_nack(listener, 2, stamp.get_id());
        let frames = &cluster.headsets[listener].frames;
        assert_eq!(frames.iter().any(|frame| frame.delivery == Delivery::Repair), expects_repair);
    }
}

#[test]
fn a_large_fan_out_yields_to_crews_until_it_is_late() {
    let users = [vec![("crew", &[2][..]); 4], vec![("dispatch", &[2][..]); 30]].concat();
    let mut cluster = Cluster::start(1, 2, &users);
    for (delay_ms, expects_crew_first) in [(0, true), (3, false)] {
        receive_frame(&mut cluster, 4);
        cluster.now += Duration::from_millis(delay_ms);
        receive_frame(&mut cluster, 0);
        assert_eq!(drain_recipients(&mut cluster).starts_with(&[1, 2, 3]), expects_crew_first);
    }
}
