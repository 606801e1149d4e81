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
