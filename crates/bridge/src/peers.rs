//! The exchange of votes and busy slots between bridges. Each bridge asks on a connection of its own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quayvox_protocol::lease::LeaseRequest;
use quayvox_protocol::machine::{MessageEndpoint, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_routing::{Node, NodeId, UserId};
use serde::{Deserialize, Serialize};

use crate::lease::LeaseCandidate;

/// A connection without an answer for this long is replaced.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);

/// Sent as JSON. An unknown kind is ignored.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum PeerMessage {
    Request(PeerRequest),
    Votes { sequence: u64, lines: BTreeSet<UserId> },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PeerRequest {
    pub lease: LeaseRequest,
    /// Without a control majority, the routes do not show these.
    pub busy_slots: BTreeSet<UserId>,
    pub is_draining: bool,
}

enum Link {
    Connecting,
    Open { connection: ConnectionId, answered_at: LocalTime },
}

pub struct Peers {
    pub candidate: LeaseCandidate,
    links: BTreeMap<NodeId, Link>,
    /// Of connections in both directions.
    owners: BTreeMap<ConnectionId, NodeId>,
    last_requests: BTreeMap<NodeId, (LocalTime, PeerRequest)>,
    commands: VecDeque<TransportCommand>,
}

impl Peers {
    pub fn new(candidate: LeaseCandidate) -> Self {
        let (links, owners, last_requests, commands) = Default::default();
        Self { candidate, links, owners, last_requests, commands }
    }

    /// Returns the last request of each other bridge that is running.
    pub fn iter_requests(&self, now: LocalTime) -> impl Iterator<Item = &PeerRequest> {
        let requests = self.last_requests.values();
        requests.filter(move |(time, _)| now - *time < ANSWER_TIMEOUT).map(|(_, request)| request)
    }

    pub fn send_request<'a>(
        &mut self,
        now: LocalTime,
        peers: impl Iterator<Item = &'a Node>,
        request: &PeerRequest,
    ) {
        for peer in peers {
            match self.links.get(&peer.id) {
                Some(Link::Connecting) => continue,
                Some(&Link::Open { connection, answered_at }) => {
                    if now - answered_at < ANSWER_TIMEOUT {
                        self.send_message(connection, &PeerMessage::Request(request.clone()));
                        continue;
                    }
                    self.owners.remove(&connection);
                    self.commands.push_back(TransportCommand::Close { connection });
                }
                None => {}
            }
            self.links.insert(peer.id, Link::Connecting);
            self.commands
                .push_back(TransportCommand::Connect { peer: peer.into(), address: peer.address });
        }
    }

    fn send_message(&mut self, connection: ConnectionId, message: &PeerMessage) {
        let message = serde_json::to_vec(message).expect("all fields are JSON-compatible").into();
        self.commands.push_back(TransportCommand::Send { connection, message });
    }

    fn handle_message(&mut self, now: LocalTime, connection: ConnectionId, message: PeerMessage) {
        let Some(&peer) = self.owners.get(&connection) else { return };
        match message {
            PeerMessage::Request(request) => {
                if let Some(lines) = self.candidate.handle_request(now, peer, &request.lease) {
                    let sequence = request.lease.sequence;
                    self.send_message(connection, &PeerMessage::Votes { sequence, lines });
                    self.last_requests.insert(peer, (now, request));
                }
            }
            PeerMessage::Votes { sequence, lines } => {
                self.candidate.handle_votes(peer, sequence, &lines);
                if let Some(Link::Open { answered_at, .. }) = self.links.get_mut(&peer) {
                    *answered_at = now;
                }
            }
        }
    }
}

impl MessageEndpoint for Peers {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        match event {
            TransportEvent::Connected {
                connection,
                peer: Identity::Bridge(peer),
                is_initiator,
                ..
            } => {
                self.owners.insert(connection, peer);
                if is_initiator {
                    self.links.insert(peer, Link::Open { connection, answered_at: now });
                }
            }
            TransportEvent::Connected { connection, .. } => {
                self.commands.push_back(TransportCommand::Close { connection });
            }
            TransportEvent::ConnectFailed { peer, .. } => {
                self.links.retain(|id, _| Identity::Bridge(*id) != peer);
            }
            TransportEvent::Message { connection, message } => {
                if let Ok(message) = serde_json::from_slice(&message) {
                    self.handle_message(now, connection, message);
                }
            }
            TransportEvent::Closed { connection: closed } => {
                self.owners.remove(&closed);
                self.links.retain(
                    |_, link| !matches!(link, Link::Open { connection, .. } if *connection == closed),
                );
            }
        }
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        self.commands.pop_front()
    }
}

/// `send_request` drives all timeouts.
impl Timed for Peers {
    fn handle_timeout(&mut self, _: LocalTime) {}

    fn poll_timeout(&self) -> Option<LocalTime> {
        None
    }
}
