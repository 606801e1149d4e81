//! One connection to each other control node.
//!
//! The node with the greater id connects, because it knows the other's address: it was added later.
//! Only the active connection is read, and the initiator sends only heartbeats until it gets an
//! answer. So no Raft message of an earlier incarnation can follow one of a later incarnation.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand};
use quayvox_routing::NodeId;

use crate::wire::{Fragment, Heartbeat, PeerEnvelope, PeerMessage};

const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Three heartbeat intervals. A peer that is silent for this long is told so.
const SILENCE_NOTICE_DELAY: Duration = Duration::from_millis(600);
const CONNECT_INTERVAL: Duration = Duration::from_millis(300);
/// Larger messages are split, so that a checkpoint on a slow link does not look like silence.
const FRAGMENT_SIZE: usize = 32 << 10;
const MAX_MESSAGE_SIZE: usize = 1 << 30;

struct Link {
    connection: ConnectionId,
    last_received: LocalTime,
    /// The peer's last one; `None` until it answers on this connection.
    heartbeat: Option<Heartbeat>,
    fragments: Vec<u8>,
}

#[derive(Default)]
struct Peer {
    address: Option<SocketAddr>,
    link: Option<Link>,
    next_connect_at: LocalTime,
    /// It may not know this node's address, so this node connects whatever its id.
    is_expelled: bool,
}

impl Peer {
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
        if let Some(link) = self.peers.remove(&node).and_then(|peer| peer.link) {
            self.close_connection(link.connection);
        }
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    /// Returns `None` if `node` is unreachable.
    pub fn get_heartbeat(&self, now: LocalTime, node: NodeId) -> Option<Heartbeat> {
        self.peers.get(&node)?.get_live_link(now)?.heartbeat
    }

    /// Returns whether a long message from `node`, which delays its heartbeats, is arriving.
    pub fn is_receiving_fragments(&self, now: LocalTime, node: NodeId) -> bool {
        let link = self.peers.get(&node).and_then(|peer| peer.get_live_link(now));
        link.is_some_and(|link| !link.fragments.is_empty())
    }

    /// Returns the connection on which `node` has answered.
    pub fn get_connection(&self, node: NodeId) -> Option<ConnectionId> {
        let link = self.peers.get(&node)?.link.as_ref()?;
        link.heartbeat.map(|_| link.connection)
    }

    pub fn connect_silent_peers(&mut self, now: LocalTime) {
        for (node, peer) in &mut self.peers {
            if let Some(address) = peer.address
                && (*node < self.local || peer.is_expelled)
                && peer.get_live_link(now).is_none()
                && now >= peer.next_connect_at
            {
                peer.next_connect_at = now + CONNECT_INTERVAL;
                self.commands.push_back(TransportCommand::Connect {
                    peer: Identity::Control(*node),
                    address,
                });
            }
        }
    }

    /// Returns whether `connection` became active, and so needs a heartbeat.
    pub fn add_connection(
        &mut self,
        now: LocalTime,
        node: NodeId,
        connection: ConnectionId,
        is_initiator: bool,
    ) -> bool {
        self.connections.insert(connection, node);
        if !is_initiator {
            return false;
        }
        let is_needed = self.peers.get(&node).is_some_and(|peer| peer.get_live_link(now).is_none());
        if is_needed {
            self.activate_connection(now, node, connection);
        } else {
            self.close_connection(connection);
        }
        is_needed
    }

    fn activate_connection(&mut self, now: LocalTime, node: NodeId, connection: ConnectionId) {
        let link = Link { connection, last_received: now, heartbeat: None, fragments: Vec::new() };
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
        }
    }

    /// Returns the message that `bytes` completes.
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
        let decode_envelope = |bytes: &[u8]| {
            let envelope = PeerEnvelope::from_bytes(bytes);
            envelope
                .inspect_err(
                    |error| tracing::error!(%node, %error, "ignoring a control node's message"),
                )
                .ok()
        };
        let mut envelope = decode_envelope(bytes)?;
        match &envelope.message {
            Some(PeerMessage::Heartbeat(heartbeat)) => link.heartbeat = Some(*heartbeat),
            Some(PeerMessage::Fragment(_)) if link.fragments.len() > MAX_MESSAGE_SIZE => {
                tracing::error!(%node, "a control node's message exceeds {MAX_MESSAGE_SIZE} bytes");
                self.close_connection(connection);
                return None;
            }
            Some(PeerMessage::Fragment(fragment)) => {
                link.fragments.extend_from_slice(&fragment.data);
                if !fragment.is_last {
                    return None;
                }
                envelope = decode_envelope(&std::mem::take(&mut link.fragments))?;
            }
            _ => {}
        }
        Some(Received { node, envelope, is_first })
    }

    pub fn send_envelope(&mut self, connection: ConnectionId, envelope: PeerEnvelope) {
        let mut bytes = envelope.into_bytes();
        if bytes.len() <= FRAGMENT_SIZE {
            return self.commands.push_back(TransportCommand::Send { connection, message: bytes });
        }
        while !bytes.is_empty() {
            let data = bytes.split_to(FRAGMENT_SIZE.min(bytes.len()));
            let fragment = PeerMessage::Fragment(Fragment { data, is_last: bytes.is_empty() });
            let message =
                PeerEnvelope { message: Some(fragment), ..Default::default() }.into_bytes();
            self.commands.push_back(TransportCommand::Send { connection, message });
        }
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
