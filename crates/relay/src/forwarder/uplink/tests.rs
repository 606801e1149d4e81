//! Datagrams that no session can process.

use quayvox_protocol::confinement::{enable_confinement, get_confined_panic_count};
use quayvox_protocol::datagram::{DatagramWriter, Link, Ping, Record, SessionAddress};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE};
use quayvox_protocol::signing::{Signer, SimulatedKeyring};
use quayvox_protocol::transport::{ConnectionId, VoiceKeys};
use quayvox_routing::{NodeId, UserId};

use super::*;
use crate::RelayConfig;
use crate::worker::{Instruction, SessionSetup};

#[test]
fn a_panic_on_a_headsets_datagram_costs_only_its_session() {
    enable_confinement();
    let (now, node) = (LocalTime::MIN_START, NodeId(1));
    let config = RelayConfig::new(node, SimulatedKeyring::new(Signer::Relay(node)));
    let mut forwarder = Forwarder::new(&config, 0, now);
    let get_address = |index: u32| SocketAddr::from(([192, 0, 2, 1], 1000 + index as u16));
    let create_link = |index: u32| {
        let key = [index as u8; 16];
        Link::new(&VoiceKeys { send: key, receive: key }, SessionAddress { worker: 0, index })
    };
    for index in 0..2 {
        let setup = Box::new(SessionSetup {
            profile: Default::default(),
            is_dormant: false,
            accepts_dormant: false,
            connection: ConnectionId(index.into()),
            user: UserId(index),
            remote_site: None,
            address: get_address(index),
            link: create_link(index),
            token_secret: 0,
        });
        forwarder.execute_instruction(now, Instruction::AddSession { index, setup });
    }

    // The defect: the ping of session 1 indexes past the end of this table.
    let removed_listener = forwarder.table.listeners.pop();
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    for index in [1, 0] {
        let mut writer = DatagramWriter::new(&mut buffer);
        let ping = Ping {
            primary: node,
            standby: None,
            applied: None,
            policy: Default::default(),
            mode: Default::default(),
        };
        writer.push(&Record::Ping(ping));
        let length = create_link(index).seal(now, writer);
        forwarder.handle_datagram(now, get_address(index), &mut buffer[..length]);
    }
    forwarder.table.listeners.extend(removed_listener);

    assert_eq!(get_confined_panic_count(), 1);
    let expired = forwarder.observations.iter().filter_map(|observation| match observation {
        Observation::SessionExpired(connection) => Some(*connection),
        _ => None,
    });
    assert_eq!(Vec::from_iter(expired), [ConnectionId(1)]);
    // Its removal needs the session, to find the channels that list it.
    assert!(forwarder.table.sessions[1].is_some());
    assert_eq!(forwarder.poll_transmit(now, &mut buffer).unwrap().destination, get_address(0));
}

#[test]
fn a_session_of_a_worker_that_no_longer_exists_gets_a_reset() {
    let (now, node) = (LocalTime::MIN_START, NodeId(1));
    let config = RelayConfig::new(node, SimulatedKeyring::new(Signer::Relay(node)));
    let mut forwarder = Forwarder::new(&config, 0, now);
    let keys = VoiceKeys { send: [1; 16], receive: [1; 16] };
    let mut link = Link::new(&keys, SessionAddress { worker: 1, index: 0 });
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    let length = link.seal(now, DatagramWriter::new(&mut buffer));
    forwarder.handle_datagram(now, ([192, 0, 2, 1], 1000).into(), &mut buffer[..length]);
    let length = forwarder.poll_transmit(now, &mut buffer).unwrap().length;
    assert_eq!(buffer[..length], quayvox_protocol::datagram::SESSION_RESET);
}
