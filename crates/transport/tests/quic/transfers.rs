use std::time::Duration;

use quayvox_protocol::transport::TransportCommand;
use quayvox_transport::QuicTransport;

use crate::link::{CONTROL, Link, RELAY};

/// Connects over a round trip of about 30 ms. A `rate_mbit_s` of 0 is unlimited.
fn connect_over_line(mut link: Link, rate_mbit_s: u32) -> Link {
    link.queueing_delay = Duration::from_millis(13);
    link.byte_duration = Duration::from_micros(8).checked_div(rate_mbit_s).unwrap_or_default();
    link.connect(RELAY).unwrap();
    link.run_for(Duration::from_secs(1));
    link
}

fn start_transfer(link: &mut Link, size: usize) -> Vec<u8> {
    let expected = Vec::from_iter((0..size).map(|index| (index % 251) as u8));
    let (connection, message) = (link.server.get_connection(), expected.clone().into());
    link.server
        .transport
        .handle_command(link.now, TransportCommand::SendBulk { connection, message });
    expected
}

fn measure_transfer(link: &mut Link, expected: &Vec<u8>) -> Duration {
    let elapsed =
        link.run_until(Duration::from_secs(60), |link| link.client.messages.contains(expected));
    println!("{} bytes: {elapsed:?}", expected.len());
    elapsed.expect("the transfer ends")
}

#[test]
fn a_transfer_keeps_the_queue_of_a_slow_line_short_and_delays_no_small_message() {
    let mut link = connect_over_line(Link::with_client(CONTROL), 2);
    let (expected, started_at) = (start_transfer(&mut link, 1_000_000), link.now);
    let mut max_queue = Duration::ZERO;
    while link.now - started_at < Duration::from_millis(3500) {
        assert!(link.measure_downlink(100) < Duration::from_millis(150));
        max_queue = max_queue.max(link.drained_at - link.now);
    }
    measure_transfer(&mut link, &expected);
    println!("longest queue {max_queue:?}, total {:?}", link.now - started_at);
    assert!(max_queue < Duration::from_millis(60));
    assert!(link.now - started_at < Duration::from_secs(8));
}

#[test]
fn a_transfer_uses_a_fast_line_with_no_jitter() {
    let mut link = connect_over_line(Link::with_client(CONTROL), 1000);
    (link.has_jitter, link.queueing_delay) = (false, Duration::from_millis(15));
    let expected = start_transfer(&mut link, 20_000_000);
    assert!(measure_transfer(&mut link, &expected) < Duration::from_secs(8));
}

#[test]
fn a_transfer_uses_a_fast_line() {
    // With this link's reordering, the congestion window limits 20 MB to about 10 s, paced or not.
    for (size, max_duration_ms) in [(300_000, 500), (20_000_000, 11_500)] {
        let mut link = connect_over_line(Link::with_client(CONTROL), 0);
        let expected = start_transfer(&mut link, size);
        let paced = measure_transfer(&mut link, &expected);
        link.client.messages.clear();
        link.server.send_message(link.now, expected.clone());
        let unpaced = measure_transfer(&mut link, &expected);
        assert!(paced < unpaced * 3 / 2 + Duration::from_millis(250));
        assert!(paced < Duration::from_millis(max_duration_ms), "{size} bytes took {paced:?}");
    }
}

#[test]
fn a_transfer_continues_after_an_outage() {
    let mut link = connect_over_line(Link::with_client(CONTROL), 2);
    let expected = start_transfer(&mut link, 1_000_000);
    for (loss_probability, seconds) in [(0.0, 4), (1.0, 5)] {
        link.loss_probability = loss_probability;
        link.run_for(Duration::from_secs(seconds));
    }
    link.loss_probability = 0.0;
    // The whole message takes 4 s of this line.
    assert!((1..3900).contains(&measure_transfer(&mut link, &expected).as_millis()));
}

#[test]
fn a_peer_of_protocol_version_1_gets_a_bulk_message_whole_and_in_order() {
    let mut link = Link::with_client(CONTROL);
    link.client.transport =
        QuicTransport::with_protocol_versions(&link.client.credentials, &[1], link.now).unwrap();
    let mut link = connect_over_line(link, 0);
    let expected = start_transfer(&mut link, 100_000);
    link.server.send_message(link.now, vec![1]);
    link.run_for(Duration::from_secs(2));
    assert!(link.client.messages == [expected, vec![1]]);
}
