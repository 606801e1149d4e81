//! Connections to relays that only a third one reaches. To the rest of the coordinator a tunnel is
//! an ordinary connection, so presence, alerts and deltas cross it. See "Detours" in
//! `docs/development/wan.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_protocol::trunk::{TrunkMessage, TunnelBody, TunnelMessage, TunnelSetup};
use quayvox_routing::{NodeId, Topology, compute_rendezvous_score};

use super::Handshake;
use super::backoff::{Backoff, MIN_DELAY};
use super::outbox::Outbox;
use super::peers::{Peer, Peers};

/// Set in the id of each tunnel, and of no connection of the shell.
const TUNNEL_FLAG: u64 = 1 << 63;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// How long a carrier stays connected to a destination that it was asked for.
const DESTINATION_LEASE: Duration = Duration::from_secs(10);
const MAX_CARRIED_COUNT: usize = 4096;

struct Endpoint {
    carrier: ConnectionId,
    /// The request, until the destination answers it.
    pending_setup: Option<TunnelSetup>,
}

struct CarriedTunnel {
    connections: [ConnectionId; 2],
    destination: NodeId,
}

struct Search {
    started_at: LocalTime,
    backoff: Backoff,
    attempt_count: usize,
}

#[derive(Default)]
pub(super) struct Tunnels {
    seed: u64,
    opened_count: u64,
    endpoints: BTreeMap<ConnectionId, Endpoint>,
    carried: BTreeMap<ConnectionId, CarriedTunnel>,
    searches: BTreeMap<NodeId, Search>,
    /// The end of each `DESTINATION_LEASE`.
    requested_destinations: BTreeMap<NodeId, LocalTime>,
}

pub(super) fn is_tunnel(connection: ConnectionId) -> bool {
    connection.0 & TUNNEL_FLAG != 0
}

/// Returns the connection to `peer` if both it and the trunk are direct.
fn find_direct_connection(peer: &Peer) -> Option<&Handshake> {
    let handshake = &peer.connection.as_ref()?.handshake;
    (peer.state.is_up && peer.state.detour.is_none() && !is_tunnel(handshake.connection))
        .then_some(handshake)
}

/// Like `find_direct_connection`, and also returns a tunnel to `peer` whose trunk is up.
fn find_carrying_connection(peer: &Peer) -> Option<&Handshake> {
    let handshake = &peer.connection.as_ref()?.handshake;
    let is_usable_tunnel = peer.state.is_up && is_tunnel(handshake.connection);
    find_direct_connection(peer).or(is_usable_tunnel.then_some(handshake))
}

fn build_command(
    connection: ConnectionId,
    id: ConnectionId,
    body: Option<TunnelBody>,
) -> TransportCommand {
    let is_bulk = matches!(body, Some(TunnelBody::BulkData(_)));
    let message = TrunkMessage::Tunnel(TunnelMessage { id: id.0, body }).into_bytes();
    if is_bulk {
        TransportCommand::SendBulk { connection, message }
    } else {
        TransportCommand::Send { connection, message }
    }
}

impl Tunnels {
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    /// Returns the relays that this one must stay connected to as a carrier.
    pub fn iter_destinations(&self) -> impl Iterator<Item = NodeId> {
        let carried = self.carried.values().map(|tunnel| tunnel.destination);
        self.requested_destinations.keys().copied().chain(carried)
    }

    /// Opens the tunnels that are missing, and has those replaced that a direct path makes needless.
    pub fn maintain_tunnels(&mut self, now: LocalTime, peers: &mut Peers, outbox: &mut Outbox) {
        self.requested_destinations.retain(|_, expiry| now < *expiry);
        let mut searches = std::mem::take(&mut self.searches);
        let mut due = Vec::new();
        for (&node, peer) in peers.by_node.iter_mut().filter(|(_, peer)| peer.is_needed) {
            let state = peer.state;
            let has_tunnel = peer
                .connection
                .as_ref()
                .is_some_and(|current| is_tunnel(current.handshake.connection));
            if let Some(current) = peer.connection.as_mut().filter(|_| has_tunnel) {
                current.is_stale = state.is_up && state.detour.is_none();
            }
            if if state.is_up {
                state.detour.is_none() || has_tunnel
            } else {
                !peer.has_dial_failed
            } {
                continue;
            }
            let search = searches.remove(&node).unwrap_or(Search {
                started_at: now,
                backoff: Backoff::default(),
                attempt_count: 0,
            });
            let search = self.searches.entry(node).or_insert(search);
            // A connection that was just established needs time to bring its trunk up.
            let is_settling = peer.connection.as_ref().is_some_and(|current| {
                now - current.established_at
                    < if current.established_at > search.started_at {
                        MAX_RETRY_DELAY
                    } else {
                        MIN_DELAY
                    }
            });
            // With a known detour, alerts wait for the tunnel.
            let is_deferred = peer.connection.is_some()
                && !state.is_up
                && now - search.started_at < peer.extend_threshold(Duration::ZERO);
            if !is_settling
                && !is_deferred
                && search.backoff.try_attempt(now, node, MIN_DELAY..=MAX_RETRY_DELAY)
            {
                due.push((node, search.attempt_count));
                search.attempt_count += 1;
            }
        }
        for (node, attempt_index) in due {
            self.open_tunnel(node, attempt_index, peers, outbox);
        }
    }

    /// Asks the relay that carries the trunk's datagrams or, if none does, each other one in turn.
    fn open_tunnel(
        &mut self,
        node: NodeId,
        attempt_index: usize,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let is_unanswered = |_: &_, endpoint: &mut Endpoint| {
            endpoint.pending_setup.as_ref().is_some_and(|setup| setup.peer == node.0)
        };
        for (id, endpoint) in self.endpoints.extract_if(.., is_unanswered) {
            outbox.transport.push_back(build_command(endpoint.carrier, id, None));
        }
        let Peer { state, site, .. } = &peers.by_node[&node];
        let known =
            state.detour.and_then(|carrier| find_direct_connection(peers.by_node.get(&carrier)?));
        let mut candidates = Vec::from_iter(peers.by_node.iter().filter_map(|(carrier, peer)| {
            let is_nearby = [Some(*site), peers.own_site].contains(&Some(peer.site));
            Some((
                (is_nearby, compute_rendezvous_score(node.0.into(), *carrier)),
                find_direct_connection(peer)?,
            ))
        }));
        candidates.sort_by_key(|(order, _)| *order);
        let next = attempt_index.checked_rem(candidates.len()).map(|index| candidates[index].1);
        let Some(carrier) = known.or(next) else { return };
        self.opened_count += 1;
        let id = ConnectionId(
            compute_rendezvous_score(self.seed.wrapping_add(self.opened_count), node) | TUNNEL_FLAG,
        );
        let setup = TunnelSetup::new(node.0, known.is_some(), &carrier.keys, self.opened_count);
        outbox.transport.push_back(build_command(
            carrier.connection,
            id,
            Some(TunnelBody::Request(setup.clone())),
        ));
        self.endpoints
            .insert(id, Endpoint { carrier: carrier.connection, pending_setup: Some(setup) });
    }

    /// Handles a message of the relay `sender`, and returns the events of a tunnel that ends here.
    pub fn handle_message(
        &mut self,
        now: LocalTime,
        sender: NodeId,
        TunnelMessage { id, body }: TunnelMessage,
        (peers, topology): (&Peers, &Topology),
        outbox: &mut Outbox,
    ) -> Vec<TransportEvent> {
        let connection = ConnectionId(id | TUNNEL_FLAG);
        let source = peers
            .by_node
            .get(&sender)
            .and_then(|peer| Some(peer.connection.as_ref()?.handshake.connection));
        let Some(source) = source else { return Vec::new() };
        let mut send_body =
            |carrier, body| outbox.transport.push_back(build_command(carrier, connection, body));
        let build_connected = |setup: TunnelSetup, is_requester| {
            let (node, keys) =
                (topology.nodes.get(&NodeId(setup.peer))?, setup.get_keys(is_requester)?);
            Some(TransportEvent::Connected {
                connection,
                peer: Identity::Relay(node.id),
                address: node.address,
                keys,
                is_initiator: false,
            })
        };
        let is_known =
            self.carried.contains_key(&connection) || self.endpoints.contains_key(&connection);
        if let Some(&CarriedTunnel { connections: [first, second], .. }) =
            self.carried.get(&connection).filter(|tunnel| tunnel.connections.contains(&source))
        {
            if body.is_none() {
                self.carried.remove(&connection);
            }
            send_body(if source == first { second } else { first }, body);
            return Vec::new();
        }
        match (
            self.endpoints.get_mut(&connection).filter(|endpoint| endpoint.carrier == source),
            body,
        ) {
            (Some(endpoint), Some(TunnelBody::Data(message) | TunnelBody::BulkData(message))) => {
                let connected =
                    endpoint.pending_setup.take().and_then(|setup| build_connected(setup, true));
                return connected
                    .into_iter()
                    .chain([TransportEvent::Message { connection, message }])
                    .collect();
            }
            (Some(_), None) => {
                self.endpoints.remove(&connection);
                return vec![TransportEvent::Closed { connection }];
            }
            (_, Some(TunnelBody::Offer(setup))) if !is_known => {
                if let Some(connected) = build_connected(setup, false) {
                    self.endpoints
                        .insert(connection, Endpoint { carrier: source, pending_setup: None });
                    return vec![connected];
                }
                send_body(source, None);
            }
            (_, Some(TunnelBody::Request(mut setup)))
                if !is_known && self.carried.len() < MAX_CARRIED_COUNT =>
            {
                let destination = NodeId(std::mem::replace(&mut setup.peer, sender.0));
                if let Some(next) =
                    peers.by_node.get(&destination).and_then(find_carrying_connection)
                {
                    self.carried.insert(
                        connection,
                        CarriedTunnel { connections: [source, next.connection], destination },
                    );
                    send_body(next.connection, Some(TunnelBody::Offer(setup)));
                } else {
                    if setup.is_reachable && topology.nodes.contains_key(&destination) {
                        self.requested_destinations.insert(destination, now + DESTINATION_LEASE);
                    }
                    send_body(source, None);
                }
            }
            (_, Some(_)) => send_body(source, None),
            (None, None) => {}
        }
        Vec::new()
    }

    /// Turns a command for a tunnel into one for its carrier. Returns `None` if the tunnel is closed.
    pub fn translate_command(&mut self, command: TransportCommand) -> Option<TransportCommand> {
        let (id, body) = match command {
            TransportCommand::Send { connection, message } if is_tunnel(connection) => {
                (connection, TunnelBody::Data(message))
            }
            TransportCommand::SendBulk { connection, message } if is_tunnel(connection) => {
                (connection, TunnelBody::BulkData(message))
            }
            TransportCommand::Close { connection } if is_tunnel(connection) => {
                let carrier = self.endpoints.remove(&connection)?.carrier;
                return self.translate_command(build_command(carrier, connection, None));
            }
            command => return Some(command),
        };
        // The carrier may be a tunnel too.
        self.translate_command(build_command(self.endpoints.get(&id)?.carrier, id, Some(body)))
    }

    /// Closes the tunnels that use a connection for which `is_lost` holds, and returns those that end here.
    pub fn close_tunnels(
        &mut self,
        is_lost: impl Fn(ConnectionId) -> bool,
        outbox: &mut Outbox,
    ) -> Vec<ConnectionId> {
        for (id, tunnel) in
            self.carried.extract_if(.., |_, tunnel| tunnel.connections.into_iter().any(&is_lost))
        {
            outbox
                .transport
                .extend(tunnel.connections.map(|connection| build_command(connection, id, None)));
        }
        let closed = self.endpoints.extract_if(.., |_, endpoint| is_lost(endpoint.carrier));
        closed
            .map(|(id, endpoint)| {
                outbox.transport.push_back(build_command(endpoint.carrier, id, None));
                id
            })
            .collect()
    }

    /// Like `close_tunnels`, for carriers whose connection no longer works.
    pub fn close_failed_tunnels(
        &mut self,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> Vec<ConnectionId> {
        let find_carrier = |connection| {
            find_carrying_connection(peers.by_node.get(peers.by_connection.get(&connection)?)?)
        };
        self.close_tunnels(|connection| find_carrier(connection).is_none(), outbox)
    }
}
