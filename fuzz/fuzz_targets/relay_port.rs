//! A relay behind its `QuicTransport`, with send buffers of the real size. The input is a sequence
//! of stray datagrams, and of an attached headset's messages and records.
#![no_main]

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use libfuzzer_sys::arbitrary::{Result, Unstructured};
use quayvox_node::pki::{CertificateAuthority, Subject, TlsCredentials};
use quayvox_node::{HeadsetStack, QuicTransport};
use quayvox_protocol::access::{Attach, HeadsetMessage, RelayMessage};
use quayvox_protocol::datagram::{DatagramWriter, Link, Ping, Record, Records, SessionAddress};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, Persistent, Timed};
use quayvox_protocol::signing::{Signer, SimulatedKeyring};
use quayvox_protocol::storage::DiskState;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::*;
use quayvox_relay::{Relay, RelayConfig};
use quayvox_routing::operation::{AddChannel, AddHeadset, AddNode};
use quayvox_routing::{Change, HeadsetId, Lineage, NodeId, Operation, Role, Snapshot, UserId};

const NODE: NodeId = NodeId(1);
const RELAY: Identity = Identity::Relay(NODE);
const HEADSET: Identity = Identity::Headset { user: UserId(1), headset: HeadsetId(1) };
const RELAY_PORT: u16 = 1;
const HEADSET_PORT: u16 = 2;
const STRAY_PORT: u16 = 3;

static CREDENTIALS: LazyLock<[TlsCredentials; 2]> = LazyLock::new(|| {
    let authority = CertificateAuthority::generate().unwrap();
    [RELAY, HEADSET].map(|identity| authority.issue_credentials(&Subject::new(identity)).unwrap())
});

/// No socket is opened, so no datagram leaves the process.
fn get_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn build_disk() -> DiskState {
    let (role, address) = (Role::Relay.into(), get_address(RELAY_PORT).to_string());
    let operations = vec![
        Operation::add_site("site"),
        AddNode { name: "relay".into(), role, site: "site".into(), address, api_address: None }
            .into(),
        AddChannel { name: "crane".into(), safety_critical: true, ..Default::default() }.into(),
        Operation::add_user("Anna"),
        Operation::join_channel("Anna", "crane", false),
        AddHeadset { user: "Anna".into(), headset: 1 }.into(),
    ];
    let snapshot = Snapshot::new(Lineage(1)).apply_change(&Change { operations }).unwrap().snapshot;
    let entries = [(b"snapshot".to_vec(), snapshot.encode().into())].into();
    DiskState { entries, is_current: true, ..DiskState::default() }
}

struct Testbed {
    now: LocalTime,
    /// Divides datagrams between QUIC and voice, as a relay's sockets do.
    relay: HeadsetStack<Relay>,
    headset: QuicTransport,
    session: Option<(ConnectionId, VoiceKeys)>,
    link: Option<Link>,
}

impl Testbed {
    /// Returns once the headset is attached, and the relay knows its clock.
    fn start() -> Self {
        let now = LocalTime::MIN_START;
        let config = RelayConfig::new(NODE, SimulatedKeyring::new(Signer::Relay(NODE)));
        let relay = Relay::new(config, build_disk(), 1, now);
        let relay = HeadsetStack::new(relay, &CREDENTIALS[0], now).unwrap();
        let mut headset = QuicTransport::new(&CREDENTIALS[1], now).unwrap();
        let address = get_address(RELAY_PORT);
        headset.handle_command(now, TransportCommand::Connect { peer: RELAY, address });
        let mut testbed = Self { now, relay, headset, session: None, link: None };
        (0..5).for_each(|_| testbed.advance_millis(1));
        let attach = HeadsetMessage::Attach(Attach::default());
        testbed.send_message(&attach.into_bytes());
        (0..3).for_each(|_| testbed.advance_millis(1));
        let ping = Ping { primary: NODE, standby: None, applied: None, policy: Default::default() };
        for _ in 0..3 {
            let echo = testbed.link.as_mut().expect("the relay sent Attached").clock.take_echo();
            testbed.send_records(echo.map(Record::Clock).into_iter().chain([Record::Ping(ping)]));
            testbed.advance_millis(1);
        }
        assert!(testbed.link.as_ref().is_some_and(|link| link.clock.is_synchronized()));
        testbed
    }

    fn send_message(&mut self, message: &[u8]) {
        let connection = self.session.as_ref().expect("the handshake is complete").0;
        let command = TransportCommand::Send { connection, message: message.to_vec().into() };
        self.headset.handle_command(self.now, command);
    }

    fn send_records<'a>(&mut self, records: impl Iterator<Item = Record<'a>>) {
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        let mut writer = DatagramWriter::new(&mut buffer);
        records.for_each(|record| _ = writer.push(&record));
        let length = self.link.as_mut().unwrap().seal(self.now, writer);
        self.relay.handle_datagram(self.now, get_address(HEADSET_PORT), &mut buffer[..length]);
    }

    fn advance_millis(&mut self, millis: u64) {
        self.now += Duration::from_millis(millis);
        let (now, mut buffer) = (self.now, [0; MAX_DATAGRAM_SIZE]);
        self.headset.handle_timeout(now);
        while let Some(transmit) = self.headset.poll_transmit(now, &mut buffer) {
            let datagram = &mut buffer[..transmit.length];
            self.relay.handle_datagram(now, get_address(HEADSET_PORT), datagram);
        }
        self.relay.handle_timeout(now);
        while self.relay.engine.poll_write().is_some() {
            self.relay.engine.handle_write_result(now, Ok(()));
        }
        while let Some(transmit) = self.relay.poll_transmit(now, &mut buffer) {
            let datagram = &mut buffer[..transmit.length];
            if quayvox_node::quic::is_quic_datagram(datagram) {
                self.headset.handle_datagram(now, get_address(RELAY_PORT), datagram);
            } else if let Some(link) = &mut self.link {
                let opened = link.open(now, datagram).unwrap();
                for record in opened.records {
                    if let Record::Clock(echo) = record.unwrap() {
                        link.clock.handle_echo(now, opened.sent_at, echo);
                    }
                }
            }
        }
        while let Some(event) = self.headset.poll_event() {
            self.handle_event(event);
        }
    }

    fn handle_event(&mut self, event: TransportEvent) {
        match (event, &self.session) {
            (TransportEvent::Connected { connection, keys, .. }, _) => {
                self.session = Some((connection, keys));
            }
            (TransportEvent::Message { message, .. }, Some((_, keys))) => {
                if let RelayMessage::Attached(attached) = RelayMessage::decode(&message).unwrap() {
                    let session = SessionAddress::from_bits(attached.session);
                    let previous = self.link.replace(Link::new(keys, session));
                    assert!(previous.is_none(), "a second link would reuse nonces");
                }
            }
            _ => {}
        }
    }

    fn run_step(&mut self, input: &mut Unstructured<'_>) -> Result<()> {
        let (kind, size): (u8, u8) = input.arbitrary()?;
        let bytes = input.bytes(size.into())?;
        match kind % 4 {
            0 => {
                let mut datagram = bytes.to_vec();
                datagram.resize(input.int_in_range(0..=2048)?, 0);
                let source = get_address(input.int_in_range(HEADSET_PORT..=STRAY_PORT)?);
                self.headset.handle_datagram(self.now, source, &mut datagram.clone());
                self.relay.handle_datagram(self.now, source, &mut datagram);
            }
            1 => self.send_message(bytes),
            _ => self.send_records(Records::new(bytes).flatten()),
        }
        self.advance_millis(u64::from(kind / 4).pow(2));
        Ok(())
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut testbed, mut input) = (Testbed::start(), Unstructured::new(bytes));
    while !input.is_empty() && testbed.run_step(&mut input).is_ok() {}
});
