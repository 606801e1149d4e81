//! Routes transport events, and announces this node's state to peers, relays and the shell.

use std::time::Duration;

use quayvox_protocol::distribution::{
    ControlStatus, ControlToRelay, RelayToControl, STATUS_INTERVAL,
};
use quayvox_protocol::machine::MessageEndpoint;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_routing::{NodeId, Revision, Role, Topology};

use crate::peers::Received;
use crate::wire::{Heartbeat, PeerEnvelope, PeerMessage};
use crate::{Control, Event, State};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Announced {
    revision: Revision,
    topology: Revision,
    leader: Option<(NodeId, u64)>,
    is_serving_relays: bool,
    next_heartbeat_at: LocalTime,
    next_status_at: LocalTime,
}

impl MessageEndpoint for Control {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        self.now = now;
        match event {
            TransportEvent::Connected { connection, peer, is_initiator, .. } => match peer {
                Identity::Control(node) if node != self.config.node && !self.is_removed(node) => {
                    if self.peers.add_connection(now, node, connection, is_initiator) {
                        self.peers.send_envelope(connection, self.build_heartbeat());
                    }
                }
                Identity::Relay(node) if !self.is_removed(node) => {
                    self.relays.add_connection(node, connection, self.build_relay_status());
                }
                Identity::Relay(_) => {
                    self.relays.report_removal(now, connection, self.get_state().snapshot.revision)
                }
                _ => self.peers.close_connection(connection),
            },
            TransportEvent::Message { connection, message }
                if self.relays.has_connection(connection) =>
            {
                match self.relays.receive_bytes(now, connection, &message) {
                    Some((relay, RelayToControl::Update(update))) => {
                        self.handle_relay_update(relay, update)
                    }
                    Some((relay, RelayToControl::Rejections(rejections))) => {
                        self.handle_relay_rejections(relay, rejections)
                    }
                    None
                    | Some((_, RelayToControl::Subscribe(_) | RelayToControl::Unsubscribe(()))) => {
                    }
                    Some((relay, message)) => {
                        self.events.push_back(Event::RelayMessage { relay, message })
                    }
                }
            }
            TransportEvent::Message { connection, message } => {
                if let Some(received) = self.peers.receive_bytes(now, connection, &message) {
                    self.handle_peer_message(connection, received);
                }
            }
            TransportEvent::Closed { connection } => self.remove_connection(connection),
            TransportEvent::ConnectFailed { peer, reason } => {
                tracing::debug!(?peer, reason, "connection failed")
            }
        }
        self.process_pending_work();
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        self.peers.commands.pop_front().or_else(|| self.relays.commands.pop_front())
    }
}

impl Control {
    fn handle_peer_message(&mut self, connection: ConnectionId, received: Received) {
        let Received { node, envelope, is_first } = received;
        let metadata = &mut self.raft.mut_store().metadata;
        metadata.rollback_epoch = metadata.rollback_epoch.max(envelope.rollback_epoch);
        if !self.check_fence(node, envelope.fence) && !is_first {
            return;
        }
        match envelope.message {
            Some(PeerMessage::Heartbeat(heartbeat)) => {
                if is_first {
                    self.peers.send_envelope(connection, self.build_heartbeat());
                    self.handle_reconnection(node);
                }
                self.observe_follower(node, heartbeat);
                self.consider_admission(node);
            }
            Some(PeerMessage::Raft(message)) => self.step_raft(node, message),
            Some(PeerMessage::Forward(forward)) => self.handle_forward(node, forward),
            Some(PeerMessage::ForwardReply(reply)) => self.handle_forward_reply(reply),
            Some(PeerMessage::Poll(nonce)) => {
                self.send_after_sync(node, PeerMessage::PollReply(self.build_poll_reply(nonce)));
            }
            Some(PeerMessage::PollReply(reply)) => self.handle_poll_reply(node, reply),
            Some(PeerMessage::Admission(admission)) => self.install_admission(admission),
            Some(PeerMessage::Hashes(report)) => self.agreement.record_report(node, report),
            Some(PeerMessage::Fragment(_)) | None => {}
        }
    }

    /// Repeats whatever the previous connection to `node` may have lost.
    fn handle_reconnection(&mut self, node: NodeId) {
        self.send_message(node, PeerMessage::Hashes(self.agreement.build_complete_report()));
        if let Some(leadership) = &mut self.leadership {
            leadership.admissions.remove(&node);
            self.raft.report_snapshot(node.0.into(), raft::SnapshotStatus::Failure);
            self.raft.report_unreachable(node.0.into());
        }
        if self.get_leader() == Some(node) {
            self.requests.repeat_attempts();
        }
        self.tick_recovery();
    }

    fn remove_connection(&mut self, connection: ConnectionId) {
        self.peers.remove_connection(connection);
        if let Some(relay) = self.relays.remove_connection(connection) {
            self.events.push_back(Event::RelayLost { relay });
        }
    }

    pub(super) fn get_topology(&self) -> &Topology {
        let stored = &self.get_state().snapshot.topology;
        if self.config.topology.revision > stored.revision { &self.config.topology } else { stored }
    }

    /// An unknown node with a valid certificate was added after this node's state.
    fn is_removed(&self, node: NodeId) -> bool {
        self.get_state().removed_nodes.contains(&node) && !self.raft.store().voters.contains(&node)
    }

    pub(super) fn build_envelope(&self, message: PeerMessage) -> PeerEnvelope {
        PeerEnvelope {
            rollback_epoch: self.raft.store().metadata.rollback_epoch,
            fence: self.raft.store().metadata.fence.clone(),
            message: Some(message),
        }
    }

    /// For a message that promises nothing about this node's disk.
    pub(super) fn send_message(&mut self, node: NodeId, message: PeerMessage) {
        if let Some(connection) = self.peers.get_connection(node) {
            self.peers.send_envelope(connection, self.build_envelope(message));
        }
    }

    pub(super) fn build_heartbeat(&self) -> PeerEnvelope {
        let snapshot = &self.get_state().snapshot;
        self.build_envelope(PeerMessage::Heartbeat(Heartbeat {
            requests_per_s: self.requests.rate_per_s,
            admission_nonce: (!self.is_raft_started()).then_some(self.incarnation),
            is_recovering: self.is_recovering(),
            leader_term: self.get_leader().map(|_| self.raft.raft.term),
            revision: snapshot.revision.into(),
            disk_health: self.get_disk_health().into(),
            is_receiver_silent: false,
        }))
    }

    /// A node that is not a voter gets no entries, so its state would grow old.
    fn is_serving_relays(&self) -> bool {
        let store = self.raft.store();
        !self.is_recovering()
            && !self.agreement.is_disputed()
            && !store.is_unverified()
            && store.voters.contains(&self.config.node)
    }

    fn build_relay_status(&self) -> ControlStatus {
        let snapshot = &self.get_state().snapshot;
        ControlStatus {
            revision: snapshot.revision.into(),
            hash_prefix: snapshot.hash.get_prefix(),
            is_current: self.is_serving_relays(),
            has_majority: self.is_ready(),
        }
    }

    pub(super) fn tick_connections(&mut self) {
        let removed: Vec<_> =
            self.peers.iter_nodes().filter(|node| self.is_removed(*node)).collect();
        removed.into_iter().for_each(|node| self.peers.remove_peer(node));
        self.peers.connect_silent_peers(self.now);
        self.relays.replenish_budget();
        self.relays.close_removed_connections(self.now);
        if self.now >= self.announced.next_heartbeat_at {
            self.announced.next_heartbeat_at = self.now + HEARTBEAT_INTERVAL;
            self.peers.broadcast_heartbeat(self.now, self.build_heartbeat());
        }
    }

    fn apply_topology(&mut self) {
        let nodes = self.get_topology().iter_nodes(Role::Control);
        for (node, address) in nodes.map(|node| (node.id, node.address)).collect::<Vec<_>>() {
            self.peers.set_address(node, address);
        }
        let removed = self.relays.iter_connections().filter(|(_, relay)| self.is_removed(*relay));
        for (connection, _) in removed.collect::<Vec<_>>() {
            self.remove_connection(connection);
            self.relays.report_removal(self.now, connection, self.get_state().snapshot.revision);
        }
    }

    pub(super) fn announce_changes(&mut self) {
        if self.announced.topology != self.get_topology().revision {
            self.announced.topology = self.get_topology().revision;
            self.apply_topology();
        }
        let (leader, term) = (self.get_leader(), self.raft.raft.term);
        if self.announced.leader != leader.zip(Some(term)) {
            self.announced.leader = leader.zip(Some(term));
            tracing::info!(node = %self.config.node, ?leader, term, "leader changed");
            self.events.push_back(Event::LeaderChanged { leader, term });
        }
        let is_serving = self.is_serving_relays();
        let State { snapshot, results, .. } = &self.raft.store().state;
        // The routes before a new lineage may contradict those that relays hold at the same version.
        let signed = self
            .agreement
            .get_signed()
            .filter(|signed| signed.revision.lineage == snapshot.revision.lineage);
        if let Some(snapshot) = signed.filter(|_| is_serving) {
            self.relays.distribute_snapshot(snapshot);
            self.relays.distribute_rejections(&results.rejection_digests);
            if self.announced.revision != snapshot.revision {
                self.announced.revision = snapshot.revision;
                self.events
                    .push_back(Event::Applied { revision: snapshot.revision, hash: snapshot.hash });
            }
        }
        if self.announced.is_serving_relays != is_serving
            || self.now >= self.announced.next_status_at
        {
            self.announced.is_serving_relays = is_serving;
            self.announced.next_status_at = self.now + STATUS_INTERVAL;
            self.relays.broadcast_message(ControlToRelay::Status(self.build_relay_status()));
        }
    }
}
