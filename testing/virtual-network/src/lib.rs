//! The network under the scripted tests of the control node, the relay and the headset.
//!
//! It holds the connections and all that is in flight. A test decides when each datagram and
//! message arrives, so it can arrange an exact order of events.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{
    ConnectionId, Identity, TransportCommand, TransportEvent, VoiceKeys,
};

/// A source and a destination.
pub type Path<Host> = (Host, Host);

#[derive(Clone, Copy)]
pub struct Endpoint<Host> {
    pub host: Host,
    pub identity: Identity,
    pub address: SocketAddr,
}

pub fn derive_keys(connection: ConnectionId, is_initiator: bool) -> VoiceKeys {
    let derive_key =
        |is_initiator| (u128::from(connection.0) << 1 | u128::from(is_initiator)).to_be_bytes();
    VoiceKeys { send: derive_key(is_initiator), receive: derive_key(!is_initiator) }
}

pub struct VirtualNetwork<Host> {
    /// By arrival time, then in the order of sending.
    datagrams: BTreeMap<(LocalTime, u64), (Path<Host>, Vec<u8>)>,
    datagram_count: u64,
    /// The initiator and the acceptor.
    connections: BTreeMap<ConnectionId, [Host; 2]>,
    connection_count: u64,
    /// The events in flight, with their send times. No queue is empty.
    streams: BTreeMap<Path<Host>, VecDeque<(LocalTime, TransportEvent)>>,
}

impl<Host> Default for VirtualNetwork<Host> {
    fn default() -> Self {
        Self {
            datagrams: BTreeMap::new(),
            datagram_count: 0,
            connections: BTreeMap::new(),
            connection_count: 0,
            streams: BTreeMap::new(),
        }
    }
}

impl<Host: Copy + Ord> VirtualNetwork<Host> {
    pub fn send_datagram(&mut self, arrival_time: LocalTime, path: Path<Host>, datagram: Vec<u8>) {
        self.datagram_count += 1;
        self.datagrams.insert((arrival_time, self.datagram_count), (path, datagram));
    }

    pub fn pop_due_datagram(&mut self, now: LocalTime) -> Option<(Path<Host>, Vec<u8>)> {
        Some(self.datagrams.first_entry().filter(|entry| entry.key().0 <= now)?.remove())
    }

    /// Returns the connection, and the `Connected` events of its initiator and acceptor with their paths.
    pub fn open_connection(
        &mut self,
        [initiator, acceptor]: [Endpoint<Host>; 2],
    ) -> (ConnectionId, [(Path<Host>, TransportEvent); 2]) {
        self.connection_count += 1;
        let connection = ConnectionId(self.connection_count);
        self.connections.insert(connection, [initiator.host, acceptor.host]);
        let events = [(initiator, acceptor, true), (acceptor, initiator, false)].map(
            |(local, remote, is_initiator)| {
                let Endpoint { host, identity: peer, address } = remote;
                let keys = derive_keys(connection, is_initiator);
                (
                    (host, local.host),
                    TransportEvent::Connected { connection, peer, address, keys, is_initiator },
                )
            },
        );
        (connection, events)
    }

    /// Opens a connection whose `Connected` events travel like messages.
    pub fn connect_endpoints(
        &mut self,
        now: LocalTime,
        endpoints: [Endpoint<Host>; 2],
    ) -> ConnectionId {
        let (connection, events) = self.open_connection(endpoints);
        events.into_iter().for_each(|(path, event)| self.send_event(now, path, event));
        connection
    }

    /// Includes closed connections.
    pub fn get_connection_count(&self) -> u64 {
        self.connection_count
    }

    /// Returns the initiator and the acceptor of an open `connection`.
    pub fn get_hosts(&self, connection: ConnectionId) -> Option<[Host; 2]> {
        self.connections.get(&connection).copied()
    }

    /// Returns the latest open connection from the first of `hosts` to the second.
    pub fn find_connection(&self, hosts: [Host; 2]) -> Option<ConnectionId> {
        self.connections
            .iter()
            .rfind(|(_, ends)| **ends == hosts)
            .map(|(connection, _)| *connection)
    }

    /// Sends a message or a close, unless its connection is closed. Returns the peer and the address
    /// of a `Connect`, whose outcome the caller decides.
    pub fn execute_command(
        &mut self,
        now: LocalTime,
        source: Host,
        command: TransportCommand,
    ) -> Option<(Identity, SocketAddr)> {
        let (hosts, event) = match command {
            TransportCommand::Connect { peer, address } => return Some((peer, address)),
            TransportCommand::Send { connection, message }
            | TransportCommand::SendBulk { connection, message }
            | TransportCommand::SendBackground { connection, message } => {
                (self.get_hosts(connection), TransportEvent::Message { connection, message })
            }
            TransportCommand::Close { connection } => {
                (self.connections.remove(&connection), TransportEvent::Closed { connection })
            }
        };
        if let Some(destination) = hosts.into_iter().flatten().find(|host| *host != source) {
            self.send_event(now, (source, destination), event);
        }
        None
    }

    pub fn send_event(&mut self, now: LocalTime, path: Path<Host>, event: TransportEvent) {
        self.streams.entry(path).or_default().push_back((now, event));
    }

    /// Returns the paths with events in flight.
    pub fn collect_busy_paths(&self) -> Vec<Path<Host>> {
        self.streams.keys().copied().collect()
    }

    /// Takes the oldest event of `path`, if `is_due` accepts its send time and the event.
    pub fn pop_event_if(
        &mut self,
        path: Path<Host>,
        is_due: impl FnOnce(LocalTime, &TransportEvent) -> bool,
    ) -> Option<TransportEvent> {
        let events = self.streams.get_mut(&path)?;
        let (_, event) = events.pop_front_if(|(sent_at, event)| is_due(*sent_at, event))?;
        if events.is_empty() {
            self.streams.remove(&path);
        }
        Some(event)
    }

    pub fn drop_events(&mut self, path: Path<Host>) {
        self.streams.remove(&path);
    }

    /// Drops the connections of a crashed `host`, without telling its peers. What it has sent still arrives.
    pub fn disconnect_host(&mut self, host: Host) {
        self.connections.retain(|_, hosts| !hosts.contains(&host));
        self.streams.retain(|(_, destination), _| *destination != host);
    }
}
