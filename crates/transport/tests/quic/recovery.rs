use std::time::Duration;

use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE};
use quayvox_protocol::transport::{CONNECT_TIMEOUT, TransportCommand};

use crate::link::{CONTROL, End, HEADSET, Link, RELAY};

/// Prints quantiles of `samples`, and returns the 99th percentile.
fn report_quantiles(name: &str, mut samples: Vec<Duration>) -> Duration {
    samples.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| samples[samples.len() * rank / 1000]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}");
    p99
}

#[test]
fn delivers_view_within_100_ms_at_p99_with_5_percent_loss() {
    for size in [300, 5000] {
        let mut link = Link::with_connected_client(HEADSET);
        link.loss_probability = 0.05;
        let measure = |_| {
            link.run_for(Duration::from_secs(1));
            link.measure_downlink(size)
        };
        let p99 = report_quantiles(&format!("{size} bytes"), (0..10_000).map(measure).collect());
        println!("{:.2} datagrams per message", link.count_datagrams() as f64 / 1e4);
        assert!(p99 < Duration::from_millis(100), "p99 is {p99:?} for {size} bytes");
    }
}

#[test]
fn connects_within_one_second_at_p99_with_5_percent_loss() {
    let mut link = Link::with_client(HEADSET);
    link.loss_probability = 0.05;
    let samples = (0..1000).map(|_| link.connect(RELAY).unwrap()).collect();
    assert!(report_quantiles("handshake", samples) < Duration::from_secs(1));
}

#[test]
fn resumes_soon_after_outage_that_filled_congestion_window() {
    let measure_recovery = |outage_seconds| {
        let mut link = Link::with_connected_client(CONTROL);
        link.loss_probability = 1.0;
        link.server.send_message(link.now, vec![0; 100_000]);
        link.run_for(Duration::from_secs(outage_seconds));
        link.loss_probability = 0.0;
        link.run_until(Duration::from_secs(60), |link| !link.client.messages.is_empty()).unwrap()
    };
    let max_delay = (1..=14).map(measure_recovery).max().unwrap();
    println!("delivered at most {max_delay:?} after an outage");
    assert!(max_delay < Duration::from_millis(500));
}

#[test]
fn connects_soon_after_server_returns_during_attempt() {
    let measure_recovery = |outage_ms| {
        let mut link = Link::with_client(HEADSET);
        link.loss_probability = 1.0;
        let command = TransportCommand::Connect { peer: RELAY, address: link.server.address };
        link.client.transport.handle_command(link.now, command);
        link.run_for(Duration::from_millis(outage_ms));
        link.loss_probability = 0.0;
        link.run_until(CONNECT_TIMEOUT, |link| link.client.session.is_some()).expect("it connects")
    };
    let max_delay = (100..=2500).step_by(100).map(measure_recovery).max().unwrap();
    println!("connected at most {max_delay:?} after an outage");
    assert!(max_delay < Duration::from_millis(500));
}

#[test]
fn follows_client_that_reports_address_change() {
    let mut link = Link::with_connected_client(HEADSET);
    for host in 2..20 {
        link.client.address.set_ip([192, 0, 2, host].into());
        link.client.transport.handle_address_change(link.now);
        assert!(link.measure_downlink(300) < Duration::from_millis(500));
        link.run_for(Duration::from_secs(1));
    }
}

#[test]
fn follows_client_to_redirected_address() {
    let mut link = Link::with_connected_client(HEADSET);
    for host in 2..20 {
        link.client.address.set_ip([192, 0, 2, host].into());
        let connection = link.server.get_connection();
        link.server.transport.redirect_connection(link.now, connection, link.client.address);
        assert!(link.measure_downlink(300) < Duration::from_millis(150));
        link.run_for(Duration::from_secs(1));
    }
}

#[test]
fn restarted_server_resets_connections_of_its_predecessor() {
    let mut link = Link::with_connected_client(HEADSET);
    link.server = End::new(link.server.credentials, link.server.address.port(), link.now);
    link.client.send_message(link.now, vec![1]);
    assert!(
        link.run_until(Duration::from_millis(200), |link| link.client.session.is_none()).is_some()
    );
}

#[test]
fn frees_connection_to_unreachable_peer() {
    let mut link = Link::with_connected_client(HEADSET);
    link.loss_probability = 1.0;
    link.run_for(Duration::from_secs(60));
    assert!(link.client.session.is_none() && link.server.session.is_none());
    assert_eq!(link.server.transport.get_statistics().connection_count, 0);
    assert!(link.connect(RELAY).unwrap_err().contains("no handshake"));
}

#[test]
fn spends_no_handshake_on_clients_that_have_timed_out() {
    let mut link = Link::with_client(HEADSET);
    let mut other = End::new(link.client.credentials.clone(), 3000, link.now);
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    for _ in 0..100 {
        let command = TransportCommand::Connect { peer: RELAY, address: link.server.address };
        other.transport.handle_command(link.now, command);
        let length = other.transport.poll_transmit(link.now, &mut buffer).unwrap().length;
        link.server.transport.handle_datagram(link.now, other.address, &mut buffer[..length]);
    }
    link.now += CONNECT_TIMEOUT;
    link.connect(RELAY).unwrap();
    let statistics = link.server.transport.get_statistics();
    assert_eq!((statistics.connection_count, statistics.failed_handshakes), (1, 100));
}

#[test]
fn probes_stop_on_congested_link() {
    let mut link = Link::with_connected_client(CONTROL);
    link.queueing_delay = Duration::from_millis(300);
    link.measure_downlink(100);
    // Lets both round-trip estimates converge. An endpoint that only acknowledges gets no sample.
    link.client.send_message(link.now, vec![1; 100]);
    link.run_for(Duration::from_secs(10));
    let previous_count = link.count_datagrams();
    link.run_for(Duration::from_secs(60));
    let idle_count = link.count_datagrams() - previous_count;
    println!("{idle_count} datagrams in one idle minute");
    assert!(idle_count < 18);
}

/// Returns the time from a headset's second `Connect` to the reply to its first message, with a
/// round trip of 40 ms.
fn measure_attachment(lost_index: Option<u32>) -> Duration {
    let mut link = Link::with_connected_client(HEADSET);
    link.measure_downlink(10);
    link.run_for(Duration::from_secs(1));
    (link.has_jitter, link.queueing_delay) = (false, Duration::from_millis(20));
    link.datagrams_until_loss = lost_index;
    let started_at = link.now;
    link.client.first_message = Some(vec![1; 50]);
    link.connect(RELAY).unwrap();
    link.run_until(Duration::from_secs(1), |link| !link.server.messages.is_empty()).unwrap();
    link.measure_downlink(50);
    link.now - started_at
}

#[test]
fn an_accepted_headset_attaches_in_two_round_trips() {
    assert!(measure_attachment(None) < Duration::from_millis(90));
    assert!(measure_attachment(Some(2)) < Duration::from_millis(170), "the certificate is lost");
    let durations = Vec::from_iter((0..10).map(|index| measure_attachment(Some(index))));
    assert!(durations.iter().all(|time| *time < Duration::from_millis(340)), "{durations:?}");
}

#[test]
fn a_handshake_or_a_migration_of_a_headset_is_best_effort() {
    let get_marks = |link: &Link| {
        [&link.client, &link.server].map(|end| end.transport.is_last_transmit_best_effort())
    };
    let mut link = Link::with_client(HEADSET);
    link.connect(RELAY).unwrap();
    assert_eq!(get_marks(&link), [true; 2]);
    link.client.send_message(link.now, vec![1]);
    link.measure_downlink(100);
    link.run_for(Duration::from_millis(200));
    assert_eq!(get_marks(&link), [false; 2]);

    link.client.address.set_port(1001);
    link.client.transport.handle_address_change(link.now);
    link.run_for(Duration::from_millis(200));
    assert_eq!(get_marks(&link), [true; 2]);
    link.client.send_message(link.now, vec![2]);
    link.run_for(Duration::from_millis(200));
    assert_eq!(get_marks(&link), [false, true]);
}

#[test]
fn most_probes_of_a_silent_relay_are_best_effort() {
    let mut link = Link::with_client(HEADSET);
    link.connect(RELAY).unwrap();
    link.measure_downlink(100);
    link.run_for(Duration::from_millis(200));
    link.loss_probability = 1.0;
    link.client.send_message(link.now, vec![1]);
    let marks = [(); 50].map(|()| {
        link.run_for(Duration::from_millis(100));
        link.client.transport.is_last_transmit_best_effort()
    });
    let voice_count = marks.iter().filter(|is_best_effort| !**is_best_effort).count();
    assert!(!marks[0] && (8..=20).contains(&voice_count), "{marks:?}");

    link.loss_probability = 0.0;
    link.run_for(Duration::from_secs(1));
    link.measure_downlink(100);
    link.run_for(Duration::from_millis(200));
    assert!(!link.client.transport.is_last_transmit_best_effort());
}
