use std::time::Duration;

use quayvox_protocol::machine::DatagramEndpoint;
use quayvox_protocol::transport::TransportCommand;
use quayvox_transport::quic::framing::get_max_message_size;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::link::{CONTROL, HEADSET, Link, RELAY};

#[test]
fn delivers_messages_whole_and_in_order_on_lossy_link() {
    let mut link = Link::with_connected_client(CONTROL);
    link.loss_probability = 0.05;
    let sizes = [0, 1, 1199, 5 << 20, 3, 0, 70_000];
    let expected: Vec<Vec<u8>> =
        sizes.iter().map(|&size| (0..size).map(|index| (index % 251) as u8).collect()).collect();
    for message in &expected {
        link.client.send_message(link.now, message.clone());
        link.server.send_message(link.now, message.clone());
    }
    link.run_for(Duration::from_secs(30));
    assert!(link.client.messages == expected && link.server.messages == expected);
}

#[test]
fn closes_connection_at_oversized_message() {
    let mut link = Link::with_connected_client(HEADSET);
    let limit = get_max_message_size(HEADSET, RELAY);
    for size in [limit, limit + 1] {
        link.client.send_message(link.now, vec![0; size]);
        link.run_for(Duration::from_secs(1));
    }
    assert_eq!(link.server.messages.len(), 1);
    assert!(link.client.session.is_none() && link.server.session.is_none());
}

#[test]
fn closes_connection_whose_backlog_exceeds_limit() {
    let mut link = Link::with_connected_client(HEADSET);
    link.loss_probability = 1.0;
    for _ in 0..12 {
        link.server.send_message(link.now, vec![0; 1 << 20]);
    }
    link.run_for(Duration::from_millis(1));
    assert!(link.server.session.is_none());
}

#[test]
fn close_notifies_only_the_peer_and_frees_both_ends() {
    let mut link = Link::with_connected_client(HEADSET);
    let command = TransportCommand::Close { connection: link.client.get_connection() };
    link.client.transport.handle_command(link.now, command);
    link.run_for(Duration::from_secs(2));
    assert!(link.client.session.is_some() && link.server.session.is_none());
    for end in [link.client, link.server] {
        assert_eq!(end.transport.get_statistics().connection_count, 0);
    }
}

#[test]
fn idle_connection_stays_open_with_few_datagrams() {
    let mut link = Link::with_connected_client(HEADSET);
    link.loss_probability = 0.05;
    let handshake_count = link.count_datagrams();
    link.run_for(Duration::from_secs(3600));
    let idle_count = link.count_datagrams() - handshake_count;
    println!("datagrams: {handshake_count} per handshake, {idle_count} per idle hour");
    assert!(link.client.session.is_some() && link.server.session.is_some());
    assert!(idle_count < 600, "{idle_count} datagrams in one hour");
}

#[test]
fn random_datagrams_do_not_disturb_open_connection() {
    let mut link = Link::with_connected_client(HEADSET);
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..10_000 {
        let mut datagram = vec![0u8; random.random_range(0..1216)];
        random.fill(&mut datagram[..]);
        link.server.transport.handle_datagram(link.now, link.client.address, &mut datagram);
    }
    assert_eq!(link.server.transport.get_statistics().dropped_datagrams, 10_000);
    assert!(link.measure_downlink(100) < Duration::from_millis(150));
}

#[test]
fn large_change_crosses_a_wan_in_a_few_round_trips() {
    let mut link = Link::with_client(CONTROL);
    (link.queueing_delay, link.loss_probability) = (Duration::from_millis(13), 0.001);
    link.connect(RELAY).unwrap();
    let mut delays = Vec::from_iter((0..21).map(|_| {
        link.run_for(Duration::from_secs(1));
        link.measure_downlink(300_000)
    }));
    delays.sort();
    println!("300 kB: median {:?}, maximum {:?}", delays[10], delays[20]);
    assert!(delays[10] < Duration::from_millis(200));
}
