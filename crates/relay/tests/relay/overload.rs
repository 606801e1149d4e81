use std::time::Duration;

use quayvox_protocol::datagram::{Delivery, Record, Stamp};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE};
use quayvox_routing::NodeId;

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
    cluster.now += Duration::from_millis(25);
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
