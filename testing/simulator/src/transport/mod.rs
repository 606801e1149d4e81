//! A model of QUIC, whose implementation is not deterministic. It has the handshake, retransmission,
//! stateless reset, migration, packets of 1,200 bytes and a congestion window. Only bulk
//! messages are paced, by the real transport's `TransferQueue`.

mod connection;
mod stream;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use connection::{Acknowledgement, Connection, convert_to_local};
use quayvox_harness::HarnessTime;
use quayvox_protocol::transport::*;
use stream::{Chunk, Item, OVERHEAD_SIZE};

#[derive(Clone)]
pub struct Segment {
    /// Both ends use the initiator's id.
    connection: ConnectionId,
    sent_at: HarnessTime,
    pub is_best_effort: bool,
    body: Body,
}

#[derive(Clone)]
enum Body {
    Data { sequence: u64, chunk: Chunk },
    Ack(Acknowledgement),
    Reset,
}

impl Segment {
    pub fn is_first(&self) -> bool {
        matches!(self.body, Body::Data { sequence: 0, .. })
    }

    pub fn count_bytes(&self) -> usize {
        match &self.body {
            Body::Data { chunk, .. } => OVERHEAD_SIZE + chunk.byte_count,
            _ => OVERHEAD_SIZE,
        }
    }
}

/// The connections of one run of one process.
pub struct Transport {
    /// Differs between runs of a process, so that a restarted responder derives other keys, as in TLS.
    nonce: u64,
    next_connection: u64,
    connections: BTreeMap<ConnectionId, Box<Connection>>,
    /// Keeps a delayed `ClientHello` from reusing an id.
    accepted: BTreeSet<ConnectionId>,
    deadlines: BTreeSet<(HarnessTime, ConnectionId)>,
    /// Connections with items that were queued since `flush_connections`.
    unflushed: BTreeSet<ConnectionId>,
    pub events: VecDeque<TransportEvent>,
    pub outgoing: Vec<(SocketAddr, Segment)>,
}

impl Transport {
    pub fn new(host_index: usize, incarnation: u32) -> Self {
        Self {
            nonce: incarnation.into(),
            next_connection: (host_index as u64) << 44 | u64::from(incarnation) << 28,
            connections: BTreeMap::new(),
            accepted: BTreeSet::new(),
            deadlines: BTreeSet::new(),
            unflushed: BTreeSet::new(),
            events: VecDeque::new(),
            outgoing: Vec::new(),
        }
    }

    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    pub fn handle_command(&mut self, now: HarnessTime, command: TransportCommand) {
        let class = command.get_message_class();
        match command {
            TransportCommand::Connect { peer, address } => {
                self.next_connection += 1;
                let id = ConnectionId(self.next_connection);
                self.connections.insert(id, Connection::new(now, address, Some(peer)).into());
                self.queue_item(id, Item::ClientHello);
            }
            TransportCommand::Send { connection, message } => {
                if let Some(state) = self.connections.get_mut(&connection)
                    && !self.accepted.contains(&connection)
                {
                    state.best_effort.record_sent_message();
                }
                self.queue_item(connection, Item::Message(message));
            }
            TransportCommand::SendBulk { connection: id, message }
            | TransportCommand::SendBackground { connection: id, message } => {
                self.update_connection(now, id, |connection| {
                    connection.queue_paced_message(message, class);
                    []
                });
                self.unflushed.insert(id);
            }
            TransportCommand::Close { connection: id } => {
                self.events.retain(|event| {
                    !matches!(event, TransportEvent::Message { connection, .. }
                        | TransportEvent::Closed { connection } if *connection == id)
                });
                self.flush_connections(now);
                if let Some(connection) = self.connections.get(&id) {
                    self.push_segment(now, id, connection.address, Body::Reset);
                    self.remove_connection(id);
                }
            }
        }
    }

    /// Sends the queued items, which may share packets.
    pub fn flush_connections(&mut self, now: HarnessTime) {
        while let Some(id) = self.unflushed.pop_first() {
            self.update_connection(now, id, |connection| connection.send_chunks(now));
        }
    }

    /// Tells each peer this host's new address.
    pub fn ping_peers(&mut self, now: HarnessTime) {
        for id in Vec::from_iter(self.connections.keys().copied()) {
            self.get_connection(id).best_effort.record_migration(convert_to_local(now));
            self.queue_item(id, Item::Ping);
        }
        self.flush_connections(now);
    }

    pub fn handle_segment(
        &mut self,
        now: HarnessTime,
        identity: Identity,
        source: SocketAddr,
        segment: Segment,
    ) {
        let Segment { connection: id, sent_at, body, .. } = segment;
        if matches!(&body, Body::Data { chunk, .. } if matches!(chunk.items[..], [Item::ClientHello]))
            && self.accepted.insert(id)
        {
            self.connections.insert(id, Connection::new(now, source, None).into());
        }
        match self.connections.get_mut(&id) {
            Some(connection) => {
                connection.best_effort.record_received_packet();
                connection.update_address(source, sent_at)
            }
            None if matches!(body, Body::Reset) => return,
            None => return self.push_segment(now, id, source, Body::Reset),
        }
        match body {
            Body::Reset => self.fail_connection(id, "reset by peer"),
            Body::Ack(acknowledgement) => {
                self.update_connection(now, id, |state| state.receive_ack(now, acknowledgement))
            }
            Body::Data { sequence, chunk } => {
                let is_foreign = |item: &Item| matches!(item, Item::Certificate(_, nonce) if *nonce != self.nonce);
                if self.accepted.contains(&id) && chunk.items.iter().any(is_foreign) {
                    self.remove_connection(id);
                    return self.push_segment(now, id, source, Body::Reset);
                }
                let (acknowledgement, items) =
                    self.get_connection(id).receive_chunk(sequence, sent_at, chunk);
                self.push_segment(now, id, source, Body::Ack(acknowledgement));
                for item in items {
                    self.deliver_item(now, identity, id, item);
                }
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<HarnessTime> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub fn handle_timeout(&mut self, now: HarnessTime) {
        while let Some(&(_, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            if self.connections[&id].get_expiry() <= now {
                self.fail_connection(id, "timed out");
            } else {
                self.update_connection(now, id, |connection| connection.handle_timeout(now));
            }
        }
    }

    fn deliver_item(&mut self, now: HarnessTime, identity: Identity, id: ConnectionId, item: Item) {
        match item {
            Item::Ping => {}
            Item::ClientHello => self.queue_item(id, Item::Certificate(identity, self.nonce)),
            Item::Message(message) => {
                self.get_connection(id).best_effort.record_received_message();
                self.events.push_back(TransportEvent::Message { connection: id, message })
            }
            Item::Fragment { data, is_last } => {
                let fragments = &mut self.get_connection(id).received_fragments;
                fragments.extend_from_slice(&data);
                if is_last {
                    let message = std::mem::take(fragments).into();
                    self.events.push_back(TransportEvent::Message { connection: id, message });
                }
            }
            Item::Certificate(peer, nonce) => {
                self.update_connection(now, id, |connection| {
                    connection.is_established = true;
                    []
                });
                let connection = self.get_connection(id);
                let (address, is_initiator) =
                    (connection.address, connection.dialed_peer.take().is_some());
                let derive_key = |direction: bool| {
                    (u128::from(nonce) << 65 | u128::from(id.0) << 1 | u128::from(direction))
                        .to_le_bytes()
                };
                let keys = VoiceKeys {
                    send: derive_key(is_initiator),
                    receive: derive_key(!is_initiator),
                };
                self.events.push_back(TransportEvent::Connected {
                    connection: id,
                    peer,
                    address,
                    keys,
                    is_initiator,
                });
                if is_initiator {
                    self.queue_item(id, Item::Certificate(identity, nonce));
                }
            }
        }
    }

    fn get_connection(&mut self, id: ConnectionId) -> &mut Connection {
        self.connections.get_mut(&id).expect("the caller found the connection")
    }

    fn queue_item(&mut self, id: ConnectionId, item: Item) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.queue_item(item);
            self.unflushed.insert(id);
        }
    }

    /// Sends the chunks that `update` returns, and reschedules the connection's deadline.
    fn update_connection<I: IntoIterator<Item = (u64, Chunk)>>(
        &mut self,
        now: HarnessTime,
        id: ConnectionId,
        update: impl FnOnce(&mut Connection) -> I,
    ) {
        let Some(mut connection) = self.remove_connection(id) else { return };
        let (chunks, address) = (update(&mut connection), connection.address);
        self.deadlines.extend(connection.get_deadline().map(|deadline| (deadline, id)));
        self.connections.insert(id, connection);
        for (sequence, chunk) in chunks {
            self.push_segment(now, id, address, Body::Data { sequence, chunk });
        }
    }

    fn remove_connection(&mut self, id: ConnectionId) -> Option<Box<Connection>> {
        let connection = self.connections.remove(&id)?;
        if let Some(deadline) = connection.get_deadline() {
            self.deadlines.remove(&(deadline, id));
        }
        Some(connection)
    }

    fn fail_connection(&mut self, id: ConnectionId, reason: &str) {
        let Some(connection) = self.remove_connection(id) else { return };
        if let Some(peer) = connection.dialed_peer {
            self.events.push_back(TransportEvent::ConnectFailed { peer, reason: reason.into() });
        } else if connection.is_established {
            self.events.push_back(TransportEvent::Closed { connection: id });
        }
    }

    fn push_segment(
        &mut self,
        now: HarnessTime,
        id: ConnectionId,
        address: SocketAddr,
        body: Body,
    ) {
        let is_best_effort = self
            .connections
            .get(&id)
            .is_none_or(|connection| connection.best_effort.contains(convert_to_local(now)));
        self.outgoing
            .push((address, Segment { connection: id, sent_at: now, is_best_effort, body }));
    }
}
