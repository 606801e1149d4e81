//! The panic boundary around a headset's message. Confinement applies to a whole process, so in the
//! binary of the other QUIC tests it would hide their panics.

#[expect(dead_code, reason = "the other QUIC tests use the rest")]
#[path = "quic/link.rs"]
mod link;

use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, MessageEndpoint};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{TransportCommand, TransportEvent};

use crate::link::{HEADSET, Link, RELAY};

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
