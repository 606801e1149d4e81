use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, MessageEndpoint};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{TransportCommand, TransportEvent};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::link::{HEADSET, Link, RELAY};

#[test]
fn stray_datagrams_of_any_size_leave_connections_open() {
    let mut link = Link::with_connected_client(HEADSET);
    let mut random = SmallRng::seed_from_u64(1);
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    for size in (0..=2048).chain([1316; 1000]).chain([9000, 65_507]) {
        for end in [&mut link.client, &mut link.server] {
            let mut datagram: Vec<u8> = (0..size).map(|_| random.random()).collect();
            end.transport.handle_datagram(link.now, ([192, 0, 2, 9], 5004).into(), &mut datagram);
            while end.transport.poll_transmit(link.now, &mut buffer).is_some() {}
        }
        // Stateless resets are rate-limited, so each datagram needs its own interval.
        link.run_for(std::time::Duration::from_millis(25));
    }
    link.measure_downlink(100);
}

#[derive(Default)]
struct PanickingMachine {
    closed_count: usize,
}

impl MessageEndpoint for PanickingMachine {
    fn handle_transport(&mut self, _: LocalTime, event: TransportEvent) {
        assert!(
            !matches!(event, TransportEvent::Message { .. }),
            "a defect that a message triggers"
        );
        self.closed_count += usize::from(matches!(event, TransportEvent::Closed { .. }));
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        None
    }
}

#[test]
fn a_panic_on_a_headsets_message_costs_only_its_connection() {
    quayvox_protocol::confinement::enable_confinement();
    let mut link = Link::with_connected_client(HEADSET);
    let (mut machine, mut buffer) = (PanickingMachine::default(), [0; MAX_DATAGRAM_SIZE]);
    link.client.send_message(link.now, vec![1]);
    while let Some(transmit) = link.client.transport.poll_transmit(link.now, &mut buffer) {
        let datagram = &mut buffer[..transmit.length];
        link.server.transport.handle_datagram(link.now, link.client.address, datagram);
    }
    link.server.transport.exchange_messages(link.now, &mut machine);
    assert_eq!(machine.closed_count, 1);
    link.run_for(std::time::Duration::from_secs(1));
    assert!(link.client.session.is_none());
    link.connect(RELAY).unwrap();
}
