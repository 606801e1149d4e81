//! One connection to each other control node.
//!
//! The node with the greater id connects, because it knows the other's address: it was added later.
//! After a long silence the other node connects too, in case its own address has changed.
//! Only the active connection is read, and the initiator sends only heartbeats until it gets an
//! answer. So no Raft message of an earlier incarnation can follow one of a later incarnation.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use prost::Message;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transfer::MAX_UNPACED_SIZE;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand};
use quayvox_routing::NodeId;

use crate::wire::{Heartbeat, PeerEnvelope, PeerMessage};

pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Three heartbeat intervals. A peer that is silent for this long is told so.
const SILENCE_NOTICE_DELAY: Duration = Duration::from_millis(600);
const CONNECT_INTERVAL: Duration = Duration::from_millis(300);
/// After an outage, the earlier connection has this long to answer before a new one replaces it. A
/// transfer then continues where it stopped.
const RESUMPTION_TIMEOUT: Duration = Duration::from_millis(250);
/// The silence after which the node with the lesser id connects, and its pause between attempts.
const REVERSE_CONNECT_INTERVAL: Duration = Duration::from_secs(3);

struct Link {
    connection: ConnectionId,
    last_received: LocalTime,
    /// The peer's last one; `None` until it answers on this connection.
    heartbeat: Option<Heartbeat>,
    answered_probe: u64,
}

#[derive(Default)]
struct Peer {
    address: Option<SocketAddr>,
    link: Option<Link>,
    /// A new connection, and when it replaces a silent `link`.
    successor: Option<(ConnectionId, LocalTime)>,
    next_connect_at: LocalTime,
    /// It may not know this node's address, so this node connects whatever its id.
    is_expelled: bool,
}

impl Peer {
    /// `node` is this peer's id.
    fn is_usual_initiator(&self, node: NodeId, local: NodeId) -> bool {
        node > local && !self.is_expelled
    }

    fn get_live_link(&self, now: LocalTime) -> Option<&Link> {
        self.link.as_ref().filter(|link| now - link.last_received < SILENCE_TIMEOUT)
    }
}

#[derive(Default)]
pub(crate) struct Peers {
    local: NodeId,
    peers: BTreeMap<NodeId, Peer>,
    /// Includes accepted connections that have carried no message yet.
    connections: BTreeMap<ConnectionId, NodeId>,
    pub commands: VecDeque<TransportCommand>,
}

pub(crate) struct Received {
    pub node: NodeId,
    pub envelope: PeerEnvelope,
    /// Earlier messages to and from `node` may have been lost.
    pub is_first: bool,
}

impl Peers {
    pub fn new(local: NodeId) -> Self {
        Self { local, ..Self::default() }
    }

    pub fn set_address(&mut self, node: NodeId, address: SocketAddr) {
        if node != self.local {
            self.peers.entry(node).or_default().address = Some(address);
        }
    }

    pub fn get_address(&self, node: NodeId) -> Option<SocketAddr> {
        self.peers.get(&node)?.address
    }

    pub fn set_expelled(&mut self, node: NodeId, address: Option<SocketAddr>) {
        if node != self.local {
            let peer = self.peers.entry(node).or_default();
            (peer.address, peer.is_expelled) = (address, true);
        }
    }

    pub fn remove_peer(&mut self, node: NodeId) {
        let Some(Peer { link, successor, .. }) = self.peers.remove(&node) else { return };
        for connection in
            link.map(|link| link.connection).into_iter().chain(successor.map(|(id, _)| id))
        {
            self.close_connection(connection);
        }
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    /// Returns `None` if `node` is unreachable.
    pub fn get_heartbeat(&self, now: LocalTime, node: NodeId) -> Option<Heartbeat> {
        self.peers.get(&node)?.get_live_link(now)?.heartbeat
    }

    /// Returns the heartbeats of the reachable peers.
    pub fn iter_heartbeats(&self, now: LocalTime) -> impl Iterator<Item = (NodeId, Heartbeat)> {
        self.iter_nodes().filter_map(move |node| Some((node, self.get_heartbeat(now, node)?)))
    }

    pub fn has_answered_probe(&self, node: NodeId, number: u64) -> bool {
        let link = self.peers.get(&node).and_then(|peer| peer.link.as_ref());
        link.is_some_and(|link| link.answered_probe >= number)
    }

    /// Returns whether `connection` is one on which a peer has answered.
    pub fn is_established(&self, connection: ConnectionId) -> bool {
        self.connections.get(&connection).and_then(|node| self.get_connection(*node))
            == Some(connection)
    }

    /// Returns the connection on which `node` has answered.
    pub fn get_connection(&self, node: NodeId) -> Option<ConnectionId> {
        let link = self.peers.get(&node)?.link.as_ref()?;
        link.heartbeat.map(|_| link.connection)
    }

    pub fn connect_silent_peers(&mut self, now: LocalTime) {
        for (node, peer) in &mut self.peers {
            let (is_reverse, is_live) =
                (peer.is_usual_initiator(*node, self.local), peer.get_live_link(now).is_some());
            let interval = if is_reverse { REVERSE_CONNECT_INTERVAL } else { CONNECT_INTERVAL };
            if is_reverse && (is_live || peer.next_connect_at == LocalTime::default()) {
                peer.next_connect_at = now + interval;
            }
            if let Some(address) = peer.address
                && !is_live
                && peer.successor.is_none()
                && now >= peer.next_connect_at
            {
                peer.next_connect_at = now + interval;
                self.commands.push_back(TransportCommand::Connect {
                    peer: Identity::Control(*node),
                    address,
                });
            }
        }
    }

    pub fn add_connection(
        &mut self,
        now: LocalTime,
        node: NodeId,
        connection: ConnectionId,
        is_initiator: bool,
    ) {
        self.connections.insert(connection, node);
        match self.peers.get_mut(&node) {
            _ if !is_initiator => {}
            Some(peer) if peer.successor.is_none() => {
                // If both nodes connect, the connection of the greater id wins.
                let is_reverse = peer.is_usual_initiator(node, self.local);
                let timeout = if is_reverse { SILENCE_TIMEOUT } else { RESUMPTION_TIMEOUT };
                peer.successor = Some((connection, now + timeout))
            }
            _ => self.close_connection(connection),
        }
    }

    /// Activates or closes new connections. Returns one that became active, and so needs a heartbeat.
    pub fn poll_activation(&mut self, now: LocalTime) -> Option<ConnectionId> {
        loop {
            let (node, connection, is_live) = self.peers.iter_mut().find_map(|(node, peer)| {
                let is_live = peer.get_live_link(now).is_some();
                let is_closed = peer.link.is_none() && !peer.is_usual_initiator(*node, self.local);
                let (connection, _) = peer
                    .successor
                    .take_if(|(_, deadline)| is_live || is_closed || now >= *deadline)?;
                Some((*node, connection, is_live))
            })?;
            if !is_live {
                self.activate_connection(now, node, connection);
                return Some(connection);
            }
            self.close_connection(connection);
        }
    }

    fn activate_connection(&mut self, now: LocalTime, node: NodeId, connection: ConnectionId) {
        let link = Link { connection, last_received: now, heartbeat: None, answered_probe: 0 };
        if let Some(replaced) = self.peers.entry(node).or_default().link.replace(link) {
            self.close_connection(replaced.connection);
        }
    }

    pub fn close_connection(&mut self, connection: ConnectionId) {
        self.remove_connection(connection);
        self.commands.push_back(TransportCommand::Close { connection });
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(peer) =
            self.connections.remove(&connection).and_then(|node| self.peers.get_mut(&node))
        {
            peer.link.take_if(|link| link.connection == connection);
            peer.successor.take_if(|(successor, _)| *successor == connection);
        }
    }

    pub fn receive_bytes(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        bytes: &[u8],
    ) -> Option<Received> {
        let node = *self.connections.get(&connection)?;
        let active = self.peers.get(&node).and_then(|peer| peer.link.as_ref());
        if active.is_none_or(|link| link.connection != connection) {
            self.activate_connection(now, node, connection);
        }
        let link = self.peers.get_mut(&node)?.link.as_mut()?;
        link.last_received = now;
        let is_first = link.heartbeat.is_none();
        let envelope = PeerEnvelope::from_bytes(bytes)
            .inspect_err(
                |error| tracing::error!(%node, %error, "ignoring a control node's message"),
            )
            .ok()?;
        match envelope.message {
            Some(PeerMessage::Heartbeat(heartbeat)) => link.heartbeat = Some(heartbeat),
            Some(PeerMessage::ProbeReply(number)) => link.answered_probe = number,
            _ => {}
        }
        Some(Received { node, envelope, is_first })
    }

    pub fn send_envelope(&mut self, connection: ConnectionId, envelope: PeerEnvelope) {
        // Log entries and checkpoints keep their order. A request is independent of any other.
        let is_bulk = match &envelope.message {
            Some(PeerMessage::Forward(forward)) => forward.encoded_len() > MAX_UNPACED_SIZE,
            message => message.as_ref().is_some_and(PeerMessage::is_replication),
        };
        let message = envelope.into_bytes();
        self.commands.push_back(if is_bulk {
            TransportCommand::SendBulk { connection, message }
        } else {
            TransportCommand::Send { connection, message }
        });
    }

    pub fn broadcast_heartbeat(&mut self, now: LocalTime, mut envelope: PeerEnvelope) {
        for link in self.peers.values().filter_map(|peer| peer.link.as_ref()) {
            if let Some(PeerMessage::Heartbeat(heartbeat)) = &mut envelope.message {
                heartbeat.is_receiver_silent = now - link.last_received >= SILENCE_NOTICE_DELAY;
            }
            self.commands.push_back(TransportCommand::Send {
                connection: link.connection,
                message: envelope.clone().into_bytes(),
            });
        }
    }
}
