use std::net::SocketAddr;
use std::time::{Duration, Instant};

use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::TransportCommand;
use quayvox_transport::pki::CertificateAuthority;

use crate::link::{End, HEADSET, RELAY, issue_credentials};

#[test]
fn storm_admits_each_valid_certificate_and_no_other() {
    let authorities = [(); 2].map(|()| CertificateAuthority::generate().unwrap());
    let (mut now, mut buffer) = (LocalTime::MIN_START, [0; MAX_DATAGRAM_SIZE]);
    let mut server = End::new(issue_credentials(&authorities[0], RELAY), 2000, now);
    let mut clients = Vec::from_iter((0..200).map(|index| {
        let mut credentials = issue_credentials(&authorities[usize::from(index) % 2], HEADSET);
        credentials.ca_certificate = server.credentials.ca_certificate.clone();
        let mut client = End::new(credentials, index + 1, now);
        let command = TransportCommand::Connect { peer: RELAY, address: server.address };
        client.transport.handle_command(now, command);
        client
    }));
    let deadline = Instant::now() + Duration::from_secs(60);
    while clients.iter().any(|client| client.session.is_none() && client.failure.is_none()) {
        assert!(Instant::now() < deadline, "a client got no answer");
        now += Duration::from_micros(1);
        for client in &mut clients {
            while let Some(transmit) = client.transport.poll_transmit(now, &mut buffer) {
                server.transport.handle_datagram(
                    now,
                    client.address,
                    &mut buffer[..transmit.length],
                );
            }
            client.collect_events();
        }
        server.transport.handle_timeout(now);
        while let Some(transmit) = server.transport.poll_transmit(now, &mut buffer) {
            let client = &mut clients[usize::from(transmit.destination.port()) - 1];
            client.transport.handle_datagram(now, server.address, &mut buffer[..transmit.length]);
        }
    }
    for (index, client) in clients.iter().enumerate() {
        assert_eq!(client.session.is_some(), index % 2 == 0, "{:?}", client.failure);
    }
}

/// Returns whether a client is answered while twice as many handshakes arrive as the server accepts.
/// `get_source` returns the address of each of those, by its index.
fn is_answered_during_flood(get_source: impl Fn(u16) -> SocketAddr) -> bool {
    let authority = CertificateAuthority::generate().unwrap();
    let (mut now, mut buffer) = (LocalTime::MIN_START, [0; MAX_DATAGRAM_SIZE]);
    let mut server = End::new(issue_credentials(&authority, RELAY), 2000, now);
    let (credentials, client_address) =
        (issue_credentials(&authority, HEADSET), SocketAddr::from(([192, 0, 2, 1], 1)));
    (0..400).any(|index| {
        let mut client = End::new(credentials.clone(), 1, now);
        let command = TransportCommand::Connect { peer: RELAY, address: server.address };
        client.transport.handle_command(now, command);
        let source = if index == 80 { client_address } else { get_source(index) };
        while let Some(transmit) = client.transport.poll_transmit(now, &mut buffer) {
            server.transport.handle_datagram(now, source, &mut buffer[..transmit.length]);
        }
        if index % 8 == 7 {
            now += Duration::from_millis(1);
            server.transport.handle_timeout(now);
            // The handshake thread runs in real time.
            std::thread::sleep(Duration::from_millis(50));
        }
        std::iter::from_fn(|| server.transport.poll_transmit(now, &mut buffer))
            .any(|transmit| transmit.destination == client_address)
    })
}

#[test]
fn a_flood_from_one_host_does_not_exclude_another_host() {
    assert!(is_answered_during_flood(|index| ([198, 51, 100, 1], index + 1).into()));
}

#[test]
fn a_flood_from_many_addresses_does_not_exclude_a_client() {
    assert!(is_answered_during_flood(get_distinct_address));
    assert!(is_connected_during_flood(false));
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_flood_from_many_real_hosts_does_not_exclude_a_client() {
    assert!(is_connected_during_flood(true), "known limit: the client's handshake never starts");
}

fn get_distinct_address(index: u16) -> SocketAddr {
    let [high, low] = index.to_be_bytes();
    ([198, 18, high, low], 1).into()
}

/// Returns whether a client connects during the flood of `is_answered_during_flood`, from many
/// addresses. Unless `has_real_hosts`, those are forged, and so receive nothing.
fn is_connected_during_flood(has_real_hosts: bool) -> bool {
    const CLIENT_INDEX: u16 = 80;
    let authority = CertificateAuthority::generate().unwrap();
    let (mut now, mut buffer) = (LocalTime::MIN_START, [0; MAX_DATAGRAM_SIZE]);
    let mut server = End::new(issue_credentials(&authority, RELAY), 2000, now);
    let (credentials, mut hosts) = (issue_credentials(&authority, HEADSET), Vec::new());
    let client_address = get_distinct_address(CLIENT_INDEX);
    (0..400).any(|index| {
        let mut host = End::new(credentials.clone(), 1, now);
        let command = TransportCommand::Connect { peer: RELAY, address: server.address };
        host.transport.handle_command(now, command);
        hosts.retain(|(address, _)| *address == client_address);
        hosts.push((get_distinct_address(index), host));
        for _ in 0..2 {
            for (address, host) in &mut hosts {
                while let Some(transmit) = host.transport.poll_transmit(now, &mut buffer) {
                    server.transport.handle_datagram(now, *address, &mut buffer[..transmit.length]);
                }
            }
            while let Some(transmit) = server.transport.poll_transmit(now, &mut buffer) {
                let host = hosts.iter_mut().find(|(address, _)| *address == transmit.destination);
                if let Some((address, host)) = host
                    && (has_real_hosts || *address == client_address)
                {
                    let datagram = &mut buffer[..transmit.length];
                    host.transport.handle_datagram(now, server.address, datagram);
                    host.collect_events();
                }
            }
        }
        if index % 8 == 7 {
            now += Duration::from_millis(1);
            server.transport.handle_timeout(now);
            std::thread::sleep(Duration::from_millis(50));
        }
        index >= CLIENT_INDEX && hosts[0].1.session.is_some()
    })
}

#[test]
fn a_retry_token_that_returns_on_another_link_does_not_end_the_handshake() {
    let authority = CertificateAuthority::generate().unwrap();
    let (now, mut buffer) = (LocalTime::MIN_START, [0; MAX_DATAGRAM_SIZE]);
    let mut server = End::new(issue_credentials(&authority, RELAY), 2000, now);
    let credentials = issue_credentials(&authority, HEADSET);
    let mut deliver_datagrams = |sender: &mut End, source, receiver: &mut End| {
        let mut count = 0;
        while let Some(transmit) = sender.transport.poll_transmit(now, &mut buffer) {
            receiver.transport.handle_datagram(now, source, &mut buffer[..transmit.length]);
            count += 1;
        }
        count
    };
    // The first 32 clients fill the accept queue, so the last one gets a Retry.
    let [.., mut client] = std::array::from_fn::<_, 33, _>(|index| {
        let mut client = End::new(credentials.clone(), 1, now);
        let command = TransportCommand::Connect { peer: RELAY, address: server.address };
        client.transport.handle_command(now, command);
        deliver_datagrams(&mut client, get_distinct_address(index as u16), &mut server);
        client
    });
    let server_address = server.address;
    assert!(deliver_datagrams(&mut server, server_address, &mut client) > 0);
    assert!(deliver_datagrams(&mut client, get_distinct_address(99), &mut server) > 0);
    deliver_datagrams(&mut server, server_address, &mut client);
    client.collect_events();
    assert_eq!(client.failure, None);
}
