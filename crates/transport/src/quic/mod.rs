//! Reliable, ordered, mutually authenticated connections over QUIC, with no socket or clock.

mod accept_queue;
mod congestion;
mod connection;
pub mod framing;
mod handshake_thread;
mod liveness;
mod server_verifier;
mod settings;
mod statistics;
mod streams;
mod time_base;
mod tls;
pub mod tunnel;

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use accept_queue::AcceptQueue;
use bytes::{Bytes, BytesMut};
use congestion::CongestionControl;
use connection::{Connection, Context};
use handshake_thread::HandshakeThread;
use quayvox_protocol::confinement::confine_panic;
use quayvox_protocol::machine::{
    DatagramEndpoint, MAX_DATAGRAM_SIZE, MessageEndpoint, Timed, Transmit,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_routing::NodeId;
use quinn_proto::{
    ClientConfig, ConnectionEvent, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent,
    Incoming,
};
use rustc_hash::FxHashMap;
pub use statistics::Statistics;
pub use time_base::TimeBase;

use crate::pki::{PkiError, TlsCredentials, format_identity};

/// The wire protocol versions that this build supports, the preferred one first.
/// Version 2 adds the fragments of bulk messages.
pub const PROTOCOL_VERSIONS: &[u32] = &[2, 1];
/// A relay tells these handshakes from those of browsers by this length, so it cannot change.
pub const CONNECTION_ID_LENGTH: usize = 8;
/// Further incoming connections are refused.
pub const MAX_CONNECTIONS: usize = 32_768;
/// Bounds the time for which handshakes delay the datagrams of open connections.
const ACCEPTS_PER_TIMEOUT: usize = 4;
/// From this length of the accept queue on, a second thread shares the handshakes.
const OFFLOAD_QUEUE_LENGTH: usize = 32;
/// Further datagrams for a connection on that thread are dropped.
const MAX_DEFERRED_EVENT_COUNT: usize = 8;
const HANDSHAKE_POLL_INTERVAL: Duration = Duration::from_micros(500);
const PANIC_REASON: &str = "internal error on this connection";

/// Returns whether `datagram` is QUIC. The first byte of a voice datagram is below 0x40.
pub fn is_quic_datagram(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|&byte| byte >= 0x40)
}

/// A version negotiation has the version 0, and any packet type.
fn is_initial_packet(datagram: &[u8]) -> bool {
    matches!(datagram, [0xc0..=0xcf, 0, 0, 0, 1, ..])
}

/// One QUIC endpoint. Call `poll_transmit` until it returns `None` before each `poll_timeout`.
pub struct QuicTransport {
    endpoint: Endpoint,
    client_config: ClientConfig,
    protocol_versions: &'static [u32],
    context: Context,
    connections: FxHashMap<ConnectionHandle, Box<Connection>>,
    handles: FxHashMap<ConnectionId, ConnectionHandle>,
    next_id: u64,
    /// The address to dial in place of a listed one.
    replaced_addresses: FxHashMap<SocketAddr, (NodeId, SocketAddr)>,
    accept_queue: AcceptQueue,
    accepts_per_timeout: usize,
    handshake_thread: Option<HandshakeThread>,
    set_up_handshake_thread: fn(),
    /// `None` while no connection is in `accept_queue` or on `handshake_thread`.
    accept_time: Option<LocalTime>,
    timers: BTreeSet<(LocalTime, ConnectionHandle)>,
    /// Connections that may have a datagram to send or a new deadline.
    transmit_queue: VecDeque<ConnectionHandle>,
    /// Refusals and stateless resets, which belong to no connection.
    responses: VecDeque<(SocketAddr, Vec<u8>)>,
    is_last_transmit_best_effort: bool,
}

impl QuicTransport {
    /// A node's transport accepts connections; a headset's only initiates them.
    pub fn new(credentials: &TlsCredentials, now: LocalTime) -> Result<Self, PkiError> {
        Self::with_protocol_versions(credentials, PROTOCOL_VERSIONS, now)
    }

    pub fn with_protocol_versions(
        credentials: &TlsCredentials,
        protocol_versions: &'static [u32],
        now: LocalTime,
    ) -> Result<Self, PkiError> {
        let subject = credentials.parse_subject()?;
        let congestion = Arc::new(CongestionControl::default());
        let (client_config, server_config) = settings::create_connection_configs(
            credentials,
            protocol_versions,
            congestion.clone(),
        )?;
        let endpoint_config = settings::create_endpoint_config(credentials);
        let mut statistics = Statistics::default();
        statistics.set_certificate_expiry(subject.expires_at);
        Ok(Self {
            endpoint: Endpoint::new(endpoint_config, server_config, false, None),
            client_config,
            protocol_versions,
            context: Context {
                identity: subject.identity,
                time_base: TimeBase::new(now),
                congestion,
                events: VecDeque::new(),
                service_messages: VecDeque::new(),
                unreachable_nodes: BTreeSet::new(),
                is_certificate_accepted: false,
                statistics,
                datagram: Vec::new(),
            },
            connections: FxHashMap::default(),
            handles: FxHashMap::default(),
            next_id: 0,
            replaced_addresses: FxHashMap::default(),
            accept_queue: AcceptQueue::default(),
            accept_time: None,
            handshake_thread: None,
            set_up_handshake_thread: || {},
            accepts_per_timeout: ACCEPTS_PER_TIMEOUT,
            timers: BTreeSet::new(),
            transmit_queue: VecDeque::new(),
            responses: VecDeque::new(),
            is_last_transmit_best_effort: false,
        })
    }

    /// Sets the function that the handshake thread runs first, to lower its priority.
    pub fn set_handshake_thread_setup(&mut self, set_up_thread: fn()) {
        self.set_up_handshake_thread = set_up_thread;
    }

    /// Uses a renewed certificate for new connections. Open connections are not affected.
    pub fn set_credentials(&mut self, credentials: &TlsCredentials) -> Result<(), PkiError> {
        let congestion = self.context.congestion.clone();
        let (client_config, server_config) =
            settings::create_connection_configs(credentials, self.protocol_versions, congestion)?;
        self.context.statistics.set_certificate_expiry(credentials.parse_subject()?.expires_at);
        self.client_config = client_config;
        self.endpoint.set_server_config(server_config);
        Ok(())
    }

    /// While `is_accepting` is false, incoming connections wait in a queue.
    pub fn set_accepting(&mut self, is_accepting: bool) {
        self.accepts_per_timeout = if is_accepting { ACCEPTS_PER_TIMEOUT } else { 0 };
    }

    pub fn get_statistics(&self) -> Statistics {
        let mut statistics = self.context.statistics;
        statistics.connection_count = self.connections.len();
        statistics
    }

    pub fn poll_event(&mut self) -> Option<TransportEvent> {
        self.context.events.pop_front()
    }

    /// Returns the payload of a message from `encode_service_message`.
    pub(crate) fn poll_service_message(&mut self) -> Option<(ConnectionId, Bytes)> {
        self.context.service_messages.pop_front()
    }

    pub(crate) fn poll_unreachable_node(&mut self) -> Option<NodeId> {
        self.context.unreachable_nodes.pop_first()
    }

    /// Makes later connections to `node` at `listed` go to `next`.
    pub(crate) fn replace_address(&mut self, node: NodeId, listed: SocketAddr, next: SocketAddr) {
        self.replaced_addresses.insert(listed, (node, next));
    }

    /// With `needs_answer`, returns only the connections on which the peer has sent a message.
    pub(crate) fn collect_connections(&self, needs_answer: bool) -> Vec<ConnectionId> {
        let connections = self.connections.values().filter(|connection| {
            !connection.quic.is_closed() && (connection.has_answered || !needs_answer)
        });
        connections.map(|connection| connection.id).collect()
    }

    pub(crate) fn collect_headset_connections(&self) -> Vec<ConnectionId> {
        let connections = self.connections.values();
        let attached =
            connections.filter(|connection| connection.is_headset && connection.has_answered);
        attached.map(|connection| connection.id).collect()
    }

    /// Yields the connections on which the peer has sent a message.
    pub(crate) fn iter_peers(&self) -> impl Iterator<Item = (ConnectionId, Identity)> {
        let answered = self.connections.values().filter(|connection| connection.has_answered);
        answered.filter_map(|connection| Some((connection.id, connection.get_peer()?)))
    }

    /// Closes `connection`, and reports that to both state machines.
    pub(crate) fn abort_connection(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        reason: &str,
    ) {
        let Some(&handle) = self.handles.get(&connection) else { return };
        self.update_connection(now, handle, |connection, context| {
            connection.fail(now, reason.into(), context)
        });
    }

    /// Sends the service message `query` to whichever relay of the cluster is at `address`.
    pub(crate) fn query_relay(&mut self, now: LocalTime, address: SocketAddr, query: Bytes) {
        let (instant, config) =
            (self.context.time_base.to_instant(now), self.client_config.clone());
        if let Ok((handle, quic)) =
            self.endpoint.connect(instant, config, address, server_verifier::ANY_NODE_NAME)
        {
            self.insert_connection(now, handle, quic, None);
            self.update_connection(now, handle, |connection, _| connection.query = Some(query));
        }
    }

    pub fn handle_command(&mut self, now: LocalTime, command: TransportCommand) {
        let class = command.get_message_class();
        match command {
            TransportCommand::Connect { peer, address } => self.connect(now, peer, address),
            TransportCommand::Send { connection, message }
            | TransportCommand::SendBulk { connection, message }
            | TransportCommand::SendBackground { connection, message } => {
                let Some(&handle) = self.handles.get(&connection) else { return };
                self.update_connection(now, handle, |connection, context| {
                    connection.send_message(now, message, class, context);
                });
            }
            TransportCommand::Close { connection: id } => {
                self.context.events.retain(|event| {
                    !matches!(event, TransportEvent::Message { connection, .. }
                        | TransportEvent::Closed { connection } if *connection == id)
                });
                let Some(&handle) = self.handles.get(&id) else { return };
                self.update_connection(now, handle, |connection, context| {
                    connection.close(now, Bytes::new(), context);
                });
            }
        }
    }

    /// Passes commands from `machine` and events to it, until neither remain. Returns whether
    /// `machine` received an event.
    pub fn exchange_messages(
        &mut self,
        now: LocalTime,
        machine: &mut impl MessageEndpoint,
    ) -> bool {
        let mut has_delivered = false;
        loop {
            while let Some(command) = machine.poll_transport() {
                self.handle_command(now, command);
            }
            let Some(event) = self.poll_event() else { return has_delivered };
            let (handle, mut deliver_event) = (self.find_headset_connection(&event), |event| {
                machine.handle_transport(now, event)
            });
            if let Some(handle) = handle {
                if confine_panic(|| deliver_event(event)).is_none() {
                    self.update_connection(now, handle, |connection, context| {
                        connection.fail(now, PANIC_REASON.into(), context);
                    });
                }
            } else {
                deliver_event(event);
            }
            has_delivered = true;
        }
    }

    /// Returns the connection of `event`, if that is a headset's message.
    fn find_headset_connection(&self, event: &TransportEvent) -> Option<ConnectionHandle> {
        let TransportEvent::Message { connection, .. } = event else { return None };
        let handle = *self.handles.get(connection)?;
        self.connections.get(&handle)?.is_headset.then_some(handle)
    }

    /// Migrates each connection after the local address has changed.
    pub fn handle_address_change(&mut self, now: LocalTime) {
        self.update_all_connections(now, |connection, _| {
            connection.best_effort.record_migration(now);
            connection.send_probe();
        });
    }

    /// Sends `connection`'s datagrams to `address`, from which the peer has sent an authenticated
    /// voice datagram. The peer's acknowledgement then migrates the connection.
    pub fn redirect_connection(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        address: SocketAddr,
    ) {
        let Some(&handle) = self.handles.get(&connection) else { return };
        self.update_connection(now, handle, |connection, _| {
            // A client accepts datagrams only from the address that it dialled.
            if connection.quic.side().is_server() {
                connection.redirect = Some((connection.quic.remote_address(), address));
                connection.best_effort.record_migration(now);
                connection.send_probe();
            }
        });
    }

    /// Closes each connection with no event. `poll_transmit` then yields the close frames.
    pub fn close_all(&mut self, now: LocalTime) {
        self.update_all_connections(now, |connection, context| {
            connection.close(now, Bytes::from_static(b"shutting down"), context);
        });
    }

    fn connect(&mut self, now: LocalTime, peer: Identity, address: SocketAddr) {
        let address = match self.replaced_addresses.get(&address) {
            Some(&(node, next)) if peer.get_node() == Some(node) => next,
            _ => address,
        };
        let (instant, config) =
            (self.context.time_base.to_instant(now), self.client_config.clone());
        match self.endpoint.connect(instant, config, address, &format_identity(peer)) {
            Ok((handle, quic)) => self.insert_connection(now, handle, quic, Some(peer)),
            Err(error) => {
                let reason = error.to_string();
                self.context.events.push_back(TransportEvent::ConnectFailed { peer, reason });
            }
        }
    }

    fn accept_queued_connections(&mut self, now: LocalTime) {
        self.collect_handshakes(now);
        while let Some(incoming) = self.accept_queue.pop_expired(now) {
            self.refuse(now, incoming, "too many clients are connecting");
        }
        for _ in 0..self.accepts_per_timeout {
            match self.accept_queue.pop_newest() {
                Some(incoming) if self.connections.len() < MAX_CONNECTIONS => {
                    confine_panic(|| self.accept(now, incoming));
                }
                Some(incoming) => self.refuse(now, incoming, "the connection limit is reached"),
                None => break,
            }
        }
        let is_thread_busy =
            self.handshake_thread.as_ref().is_some_and(|thread| !thread.deferred_events.is_empty());
        self.accept_time = match self.accept_queue.len() {
            0 => is_thread_busy.then(|| now + HANDSHAKE_POLL_INTERVAL),
            _ => Some(now.add_signed_micros(1)),
        };
    }

    /// Returns `event` unless the handshake thread takes it.
    fn offload_event(
        &mut self,
        handle: ConnectionHandle,
        event: ConnectionEvent,
    ) -> Option<ConnectionEvent> {
        let should_offload = self.accept_queue.len() >= OFFLOAD_QUEUE_LENGTH;
        if should_offload && self.handshake_thread.is_none() {
            self.handshake_thread = HandshakeThread::spawn(self.set_up_handshake_thread).ok();
        }
        let Some(thread) = &mut self.handshake_thread else { return Some(event) };
        if let Some(events) = thread.deferred_events.get_mut(&handle) {
            events.extend((events.len() < MAX_DEFERRED_EVENT_COUNT).then_some(event));
        } else if should_offload
            && thread.has_capacity()
            && let Entry::Occupied(entry) = self.connections.entry(handle)
            && entry.get().is_accepting()
        {
            thread.submit_event(handle, entry.remove(), event);
        } else {
            return Some(event);
        }
        None
    }

    fn collect_handshakes(&mut self, now: LocalTime) {
        while let Some((handle, mut connection, events)) =
            self.handshake_thread.as_mut().and_then(HandshakeThread::poll_result)
        {
            connection.is_in_transmit_queue = false;
            self.connections.insert(handle, connection);
            self.update_connection(now, handle, |connection, _| {
                events.into_iter().for_each(|event| connection.quic.handle_event(event))
            });
        }
    }

    fn accept(&mut self, now: LocalTime, incoming: Incoming) {
        let (address, mut payload) = (incoming.remote_address(), Vec::new());
        match self.endpoint.accept(
            incoming,
            self.context.time_base.to_instant(now),
            &mut payload,
            None,
        ) {
            Ok((handle, quic)) => self.insert_connection(now, handle, quic, None),
            Err(error) => {
                let reason = tls::describe_error(&error.cause);
                self.context.statistics.record_failed_handshake(now, address, &reason);
                if error.response.is_some() {
                    self.queue_response(address, payload);
                }
            }
        }
    }

    fn refuse(&mut self, now: LocalTime, incoming: Incoming, reason: &str) {
        let mut payload = Vec::new();
        let address = self.endpoint.refuse(incoming, &mut payload).destination;
        self.context.statistics.record_failed_handshake(now, address, reason);
        self.queue_response(address, payload);
    }

    /// Drops a `payload` that exceeds the send buffer: the size of a stateless reset follows that
    /// of the unauthenticated datagram which caused it.
    fn queue_response(&mut self, destination: SocketAddr, payload: Vec<u8>) {
        if payload.len() <= MAX_DATAGRAM_SIZE {
            self.responses.push_back((destination, payload));
        }
    }

    fn insert_connection(
        &mut self,
        now: LocalTime,
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        expected_peer: Option<Identity>,
    ) {
        self.next_id += 1;
        let id = ConnectionId(self.next_id);
        self.handles.insert(id, handle);
        self.connections.insert(handle, Box::new(Connection::new(id, quic, expected_peer, now)));
        self.update_connection(now, handle, |_, _| {});
    }

    fn update_all_connections(
        &mut self,
        now: LocalTime,
        update: impl Fn(&mut Connection, &mut Context),
    ) {
        for handle in self.connections.keys().copied().collect::<Vec<_>>() {
            self.update_connection(now, handle, &update);
        }
    }

    /// Calls `update`, processes the resulting events and queues the connection for transmission.
    fn update_connection(
        &mut self,
        now: LocalTime,
        handle: ConnectionHandle,
        update: impl FnOnce(&mut Connection, &mut Context),
    ) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        let result = confine_panic(|| {
            update(connection, &mut self.context);
            while let Some(event) = connection.quic.poll_endpoint_events() {
                if let Some(reply) = self.endpoint.handle_event(handle, event) {
                    connection.quic.handle_event(reply);
                }
            }
            connection.process_events(now, &mut self.context);
        });
        if result.is_none() {
            self.discard_connection(now, handle);
        } else if connection.quic.is_drained() {
            self.remove_connection(handle);
        } else if !std::mem::replace(&mut connection.is_in_transmit_queue, true) {
            self.transmit_queue.push_back(handle);
        }
    }

    /// Drops a connection after a panic, with no close frame. Its peer gets a stateless reset.
    fn discard_connection(&mut self, now: LocalTime, handle: ConnectionHandle) {
        let Some(mut connection) = self.remove_connection(handle) else { return };
        connection.report_failure(now, PANIC_REASON, &mut self.context);
        self.endpoint.handle_event(handle, EndpointEvent::drained());
    }

    /// The endpoint may reuse `handle` once it knows that the connection is drained.
    fn remove_connection(&mut self, handle: ConnectionHandle) -> Option<Box<Connection>> {
        let connection = self.connections.remove(&handle)?;
        if let Some(deadline) = connection.scheduled_deadline {
            self.timers.remove(&(deadline, handle));
        }
        self.handles.remove(&connection.id);
        Some(connection)
    }
}

impl DatagramEndpoint for QuicTransport {
    fn handle_datagram(&mut self, now: LocalTime, source: SocketAddr, datagram: &mut [u8]) {
        self.context.statistics.received_datagrams += 1;
        let (instant, mut payload) = (self.context.time_base.to_instant(now), Vec::new());
        let data = BytesMut::from(&*datagram);
        let parse_datagram =
            || self.endpoint.handle(instant, source, None, None, data, &mut payload);
        match confine_panic(parse_datagram).flatten() {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                let Some(event) = self.offload_event(handle, event) else { return };
                self.update_connection(now, handle, |connection, context| {
                    if connection.admit_datagram(now) {
                        connection.best_effort.record_received_packet();
                        connection.quic.handle_event(event);
                    } else {
                        context.statistics.dropped_datagrams += 1;
                    }
                });
            }
            Some(DatagramEvent::NewConnection(incoming))
                if self.accept_queue.needs_validation(&incoming) =>
            {
                match self.endpoint.retry(incoming, &mut payload) {
                    Ok(retry) => self.queue_response(retry.destination, payload),
                    Err(error) => self.endpoint.ignore(error.into_incoming()),
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.accept_queue.push(now, incoming);
                self.accept_time = Some(now);
            }
            // A headset returns a Retry's token on both of its links, and it is valid for one. The
            // refusal of the other copy would end the handshake.
            Some(DatagramEvent::Response(_)) if is_initial_packet(&payload) => {
                self.context.statistics.dropped_datagrams += 1
            }
            Some(DatagramEvent::Response(response)) => {
                self.context.statistics.dropped_datagrams += 1;
                self.queue_response(response.destination, payload);
            }
            None => self.context.statistics.dropped_datagrams += 1,
        }
    }

    fn poll_transmit(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        if let Some((destination, payload)) = self.responses.pop_front() {
            self.is_last_transmit_best_effort = true;
            buffer[..payload.len()].copy_from_slice(&payload);
            return Some(Transmit { destination, length: payload.len() });
        }
        while let Some(handle) = self.transmit_queue.pop_front() {
            let Some(connection) = self.connections.get_mut(&handle) else { continue };
            let Some(transmit) =
                confine_panic(|| connection.poll_transmit(now, &mut self.context, buffer))
            else {
                self.discard_connection(now, handle);
                continue;
            };
            if let Some(transmit) = transmit {
                self.is_last_transmit_best_effort = connection.is_best_effort(now, &self.context);
                self.context.statistics.sent_datagrams += 1;
                self.context.statistics.sent_bytes += transmit.length as u64;
                self.transmit_queue.push_back(handle);
                return Some(transmit);
            }
            connection.is_in_transmit_queue = false;
            let deadline = connection.update_deadline(now, &self.context);
            if let Some(previous) = std::mem::replace(&mut connection.scheduled_deadline, deadline)
            {
                self.timers.remove(&(previous, handle));
            }
            self.timers.extend(deadline.map(|deadline| (deadline, handle)));
        }
        None
    }

    fn is_last_transmit_best_effort(&self) -> bool {
        self.is_last_transmit_best_effort
    }
}

impl Timed for QuicTransport {
    fn handle_timeout(&mut self, now: LocalTime) {
        self.accept_queued_connections(now);
        while let Some(&(deadline, handle)) = self.timers.first()
            && deadline <= now
        {
            self.timers.pop_first();
            self.update_connection(now, handle, |connection, context| {
                connection.scheduled_deadline = None;
                connection.handle_timeout(now, context);
            });
        }
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        self.timers.first().map(|&(deadline, _)| deadline).into_iter().chain(self.accept_time).min()
    }
}
