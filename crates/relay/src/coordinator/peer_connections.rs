//! Opens, replaces and closes the connections to other relays, and dispatches their messages.

use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::{Link, SessionAddress};
use quayvox_protocol::machine::MessageEndpoint;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::envelope::DecodeEnvelopeError;
use quayvox_protocol::trunk::{Hello, TrunkMessage};
use quayvox_routing::{NodeId, Role, compute_rendezvous_score};

use super::backoff::Backoff;
use super::evacuation::EvacuationSource;
use super::peers::{MAX_CONGESTION_OUTAGE, Peer, PeerConnection, Scope};
use super::timers::Timer;
use super::updates::UpdateSource;
use super::{Coordinator, Handshake};
use crate::RelayEvent;
use crate::worker::{Instruction, TRUNK_WORKER, TrunkId, TrunkSetup, TrunkState};

/// Connections that are established within this time of each other are duplicates.
const DUPLICATE_WINDOW: Duration = Duration::from_millis(800);
const UNUSED_TIMEOUT: Duration = Duration::from_secs(5);
/// A subscriber that has been down this long is removed.
const SUBSCRIBER_TIMEOUT: Duration = Duration::from_secs(3600);

impl Coordinator {
    pub(super) fn maintain_peers(&mut self, now: LocalTime) {
        let has_sessions =
            !self.sessions.by_connection.is_empty() || self.sessions.dormant.get_count() > 0;
        let mut needed = self.peers.select_needed(now, has_sessions);
        if self.sessions.dormant.get_count() > 0 {
            needed.extend(self.peers.select_remote_senders());
        }
        needed.extend(self.tunnels.iter_destinations());
        needed.sort_unstable();
        for &node in &needed {
            if !self.peers.by_node.contains_key(&node) {
                self.register_peer(now, node);
            }
        }
        let (mut released, mut unused) = (Vec::new(), Vec::new());
        for (&node, peer) in &mut self.peers.by_node {
            let mut line_levels =
                self.reports.traffic.values().flat_map(|traffic| &traffic.line_levels);
            peer.is_line_limited = line_levels.any(|(site, _)| *site == peer.site);
            let is_needed = needed.binary_search(&node).is_ok();
            if std::mem::replace(&mut peer.is_needed, is_needed) != is_needed {
                released.extend((!is_needed).then_some(node));
                if let Some(connection) = &peer.connection {
                    let message = TrunkMessage::NeedsPresence(is_needed).into_bytes();
                    self.outbox.send_message(connection.handshake.connection, message);
                }
            }
            let is_alive = peer.state.is_up || now - peer.state_since < SUBSCRIBER_TIMEOUT;
            if is_needed || (peer.is_subscriber && is_alive) {
                peer.last_used_at = now;
            } else if now - peer.last_used_at > UNUSED_TIMEOUT {
                unused.push(node);
            }
        }
        released.into_iter().for_each(|node| self.clear_peer_presence(now, node));
        unused.into_iter().for_each(|node| self.remove_peer(now, node));
        for tunnel in self.tunnels.close_failed_tunnels(&self.peers, &mut self.outbox) {
            self.remove_connection(now, tunnel);
        }
        self.tunnels.maintain_tunnels(now, &mut self.peers, &mut self.outbox);
        self.dial_peers(now);
    }

    /// Called when a headset or another site starts to use this relay.
    pub(super) fn activate_spare(&mut self, now: LocalTime) {
        if self.peers.is_idle_spare {
            self.timers.schedule(Timer::Maintenance, now);
            self.expedite_release(now);
        }
    }

    pub(super) fn update_peers_from_topology(&mut self, now: LocalTime) {
        let Some(snapshot) = &self.snapshot else { return };
        self.peers.rank_relays(&snapshot.topology, self.config.node);
        for node in self.peers.by_node.keys().copied().collect::<Vec<_>>() {
            let had_scope = self.peers.by_node[&node].scope.is_some();
            if self.register_peer(now, node).is_none() {
                self.remove_peer(now, node);
            } else if had_scope {
                let rank = self.peers.get_ingress_rank(node);
                self.outbox.instruct_worker(TRUNK_WORKER, Instruction::SetIngressRank(node, rank));
            } else {
                self.install_trunk(node);
                self.send_complete_presence(now, node);
                // Presence that arrived before the topology could not be applied to channels.
                self.send_to_peer(
                    node,
                    TrunkMessage::NeedsPresence(self.peers.by_node[&node].is_needed),
                );
            }
        }
    }

    /// Adds or updates a peer from the topology. Returns `None` if `node` must not be a peer.
    fn register_peer(&mut self, now: LocalTime, node: NodeId) -> Option<&mut Peer> {
        let listed = self.snapshot.as_ref().and_then(|snapshot| snapshot.topology.nodes.get(&node));
        let listed = listed.filter(|listed| listed.role == Role::Relay);
        if node == self.config.node || (listed.is_none() && self.snapshot.is_some()) {
            return None;
        }
        let create_peer = || Peer { state_since: now, last_used_at: now, ..Peer::default() };
        let rank = self.peers.get_ingress_rank(node).index;
        let peer = self.peers.by_node.entry(node).or_insert_with(create_peer);
        peer.rank = rank;
        let seed = self.config.seed_relays.iter().find(|(seed, _)| *seed == node);
        peer.address = listed.map(|listed| listed.address).or(seed.map(|(_, address)| *address));
        if let Some((listed, own_site)) = listed.zip(self.peers.own_site) {
            peer.site = listed.site;
            peer.scope = Some(if listed.site == own_site { Scope::Mesh } else { Scope::Remote });
        }
        Some(peer)
    }

    /// Both ends send this as soon as a connection is established.
    pub(super) fn create_hello(&self, node: NodeId, handshake: &Handshake) -> Hello {
        let index = TrunkId { node, generation: handshake.trunk_generation }.to_session_index();
        Hello {
            session: SessionAddress { worker: TRUNK_WORKER as u8, index }.to_bits(),
            incarnation: self.incarnation,
            nonce: compute_rendezvous_score(self.incarnation ^ handshake.connection.0, node),
            revision: self.replica.get_revision().map(Into::into),
            is_current: self.lifecycle.is_current(),
        }
    }

    /// Handles the first message of a relay's connection.
    pub(super) fn accept_peer(
        &mut self,
        now: LocalTime,
        handshake: Handshake,
        node: NodeId,
        message: &[u8],
    ) {
        let connection = handshake.connection;
        let hello = match TrunkMessage::decode(message) {
            Ok(TrunkMessage::Hello(hello)) => hello,
            Ok(_) => return self.outbox.close_connection(connection),
            Err(error) => {
                tracing::error!(%node, %error, "refusing a relay");
                return self.outbox.close_connection(connection);
            }
        };
        if self.register_peer(now, node).is_none() {
            tracing::warn!(%node, "refusing a relay that is not in the topology");
            return self.outbox.close_connection(connection);
        }
        if let Some(existing) = &self.peers.by_node[&node].connection {
            let listed =
                self.snapshot.as_ref().and_then(|snapshot| snapshot.topology.nodes.get(&node));
            if existing.hello.incarnation != hello.incarnation
                && self.peers.by_node[&node].state.is_up
                && listed.is_some_and(|listed| {
                    listed.is_duplicate_source(existing.handshake.address, handshake.address)
                })
            {
                tracing::debug!(%node, address = %handshake.address, "refusing a copy of a running relay");
                return self.outbox.close_connection(connection);
            }
            // Of two duplicates, both ends keep the one with the greater combined nonce.
            let combine_nonces =
                |handshake, hello: &Hello| self.create_hello(node, handshake).nonce ^ hello.nonce;
            let existing_connection = existing.handshake.connection;
            if existing.hello.incarnation == hello.incarnation
                && now - existing.established_at < DUPLICATE_WINDOW
                && combine_nonces(&existing.handshake, &existing.hello)
                    > combine_nonces(&handshake, &hello)
            {
                return self.outbox.close_connection(connection);
            }
            self.close_connection(now, existing_connection);
        }
        let Some(peer) = self.peers.by_node.get_mut(&node) else { return };
        peer.connection = Some(Box::new(PeerConnection {
            handshake,
            hello,
            established_at: now,
            is_installed: false,
            is_stale: false,
        }));
        peer.state.revision = hello.revision.map(Into::into);
        peer.state.readiness.is_current = hello.is_current;
        let (state, is_needed) = (peer.state, peer.is_needed);
        self.peers.by_connection.insert(connection, node);
        self.install_trunk(node);
        self.send_to_peer(node, TrunkMessage::NeedsPresence(is_needed));
        for signed in
            self.stated_rights.iter_for_peer(self.peers.by_node[&node].scope, state.revision)
        {
            self.peers.send_message(node, TrunkMessage::Rights(signed.clone()), &mut self.outbox);
        }
        self.send_all_alerts(now, node);
        self.send_evacuations_to_peer(node);
        self.observe_peer_revision(now, state);
    }

    fn install_trunk(&mut self, node: NodeId) {
        let ingress_rank = self.peers.get_ingress_rank(node);
        if let Some(Peer { scope: Some(scope), connection: Some(connection), site, .. }) =
            self.peers.by_node.get_mut(&node)
            && !std::mem::replace(&mut connection.is_installed, true)
        {
            let PeerConnection { handshake, hello, .. } = &**connection;
            self.peers.trunk_generations.entry(node).or_default().installed =
                handshake.trunk_generation;
            let setup = TrunkSetup {
                id: TrunkId { node, generation: handshake.trunk_generation },
                remote_site: (*scope == Scope::Remote).then_some(*site),
                ingress_rank,
                incarnation: hello.incarnation,
                address: handshake.address,
                link: Link::new(&handshake.keys, SessionAddress::from_bits(hello.session)),
            };
            self.outbox.instruct_worker(TRUNK_WORKER, Instruction::SetTrunk(Box::new(setup)));
        }
    }

    pub(super) fn redirect_peer(&mut self, node: NodeId, address: SocketAddr) {
        if let Some(peer) = self.peers.by_node.get(&node).and_then(|peer| peer.connection.as_ref())
        {
            let connection = peer.handshake.connection;
            self.outbox.events.push_back(RelayEvent::PeerRoamed { connection, address });
        }
    }

    fn remove_peer(&mut self, now: LocalTime, node: NodeId) {
        self.clear_peer_presence(now, node);
        if let Some(connection) = self.peers.by_node.remove(&node).and_then(|peer| peer.connection)
        {
            self.close_connection(now, connection.handshake.connection);
        }
        self.outbox.instruct_worker(TRUNK_WORKER, Instruction::RemoveTrunk(node));
    }

    pub(super) fn remove_peer_connection(&mut self, connection: ConnectionId) {
        let Some(node) = self.peers.by_connection.remove(&connection) else { return };
        self.catch_up.remove_peer(node);
        if let Some(peer) = self.peers.by_node.get_mut(&node) {
            peer.connection = None;
        }
    }

    pub(super) fn update_trunk_state(&mut self, now: LocalTime, node: NodeId, state: TrunkState) {
        let reconnect_threshold = self.peers.get_reconnect_threshold();
        let Some(peer) = self.peers.by_node.get_mut(&node) else { return };
        if std::mem::replace(&mut peer.state, state).is_up != state.is_up {
            tracing::debug!(%node, is_up = state.is_up, "trunk state changed");
            let previous_change = std::mem::replace(&mut peer.state_since, now);
            let silent_since = state.silent_since.filter(|_| peer.scope == Some(Scope::Mesh));
            self.presence.record_silence(now, node, silent_since);
            let has_healed = state.is_up
                && now
                    - peer.connection.as_ref().map_or(previous_change, |connection| {
                        connection.established_at.max(previous_change)
                    })
                    > reconnect_threshold
                        .max(MAX_CONGESTION_OUTAGE * (peer.scope == Some(Scope::Remote)).into());
            if has_healed {
                if let Some(connection) = &mut peer.connection {
                    connection.is_stale = true;
                }
                // A pending handshake has backed off too.
                (peer.is_dialing, peer.has_dial_failed) = (false, false);
                peer.backoff = Backoff::default();
                self.controls.expedite_reconnection();
            }
            if has_healed || !state.is_up {
                self.timers.schedule(Timer::Maintenance, now + Duration::from_millis(5));
            }
            self.invalidate_presence(now);
        }
        self.observe_peer_revision(now, state);
    }

    pub(super) fn handle_peer_message(&mut self, now: LocalTime, node: NodeId, message: &[u8]) {
        let Some(peer) = self.peers.by_node.get_mut(&node) else { return };
        match TrunkMessage::decode(message) {
            Ok(TrunkMessage::NeedsPresence(is_subscriber)) => {
                peer.is_subscriber = is_subscriber;
                if is_subscriber && peer.scope == Some(Scope::Remote) {
                    self.activate_spare(now);
                }
                self.send_complete_presence(now, node);
            }
            Ok(TrunkMessage::Presence(presence)) => self.apply_peer_presence(now, node, &presence),
            Ok(TrunkMessage::CatchUp(request)) => self.serve_catch_up(now, node, request, false),
            Ok(TrunkMessage::BatchedCatchUp(request)) => {
                self.serve_catch_up(now, node, request, true)
            }
            Ok(TrunkMessage::Update(update)) => {
                self.queue_update(now, UpdateSource::Peer(node), update)
            }
            Ok(TrunkMessage::Alert(alert)) => self.merge_node_alert(now, Some(node), alert),
            Ok(TrunkMessage::AlertRecipients(recipients)) => {
                self.alerts.merge_recipients(&recipients);
                self.send_pending_alerts(now);
            }
            Ok(TrunkMessage::Rights(signed)) => {
                let source = peer.scope.or(Some(Scope::Mesh));
                self.accept_rights(now, &signed, source);
            }
            Ok(TrunkMessage::Tunnel(message)) => {
                let Some(snapshot) = &self.snapshot else { return };
                let context = (&self.peers, &*snapshot.topology);
                for event in
                    self.tunnels.handle_message(now, node, message, context, &mut self.outbox)
                {
                    self.handle_transport(now, event);
                }
            }
            Ok(TrunkMessage::Evacuations(copies)) => {
                self.merge_node_evacuations(now, EvacuationSource::Peer(node), copies)
            }
            Ok(TrunkMessage::Hello(_)) | Err(DecodeEnvelopeError::UnknownKind) => {}
            Err(error) => tracing::error!(%node, %error, "ignoring a relay's message"),
        }
    }

    pub(super) fn send_to_peer(&mut self, node: NodeId, message: TrunkMessage) {
        self.peers.send_message(node, message, &mut self.outbox);
    }

    pub(super) fn send_to_peers(
        &mut self,
        message: TrunkMessage,
        is_recipient: impl Fn(&Peer) -> bool,
    ) {
        let message = message.into_bytes();
        let recipients = self.peers.by_node.values().filter(|peer| is_recipient(peer));
        for connection in recipients.filter_map(|peer| peer.connection.as_ref()) {
            self.outbox.send_message(connection.handshake.connection, message.clone());
        }
    }
}
