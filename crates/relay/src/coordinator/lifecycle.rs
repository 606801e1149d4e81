//! Starting, recovering and draining: what the relay advertises that it can do.

use std::time::Duration;

use quayvox_protocol::access::RefusalReason;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Node, Revision};

use super::Coordinator;
use super::peers::{Peer, Peers, Scope};
use super::sessions::Sessions;
use crate::RelayEvent;
use crate::worker::{Instruction, Readiness};

/// A starting relay waits this long for the presence of its mesh before it serves as an ingress.
const MESH_PRESENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Gives remote relays the time to select another ingress.
const MIN_DRAIN_DURATION: Duration = Duration::from_millis(250);
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(9);

#[derive(Default)]
pub(super) struct Lifecycle {
    readiness: Readiness,
    is_draining: bool,
    joined_at: Option<LocalTime>,
    is_stopping: bool,
    /// The revision at which a control node has reported this relay as removed.
    removed_at: Option<Revision>,
    /// `None` again once `RelayEvent::Drained` is emitted.
    drain_started_at: Option<LocalTime>,
}

impl Lifecycle {
    pub fn new(removed_at: Option<Revision>) -> Self {
        Self { removed_at, ..Self::default() }
    }

    pub fn is_current(&self) -> bool {
        self.readiness.is_current
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn is_removed(&self) -> bool {
        self.removed_at.is_some()
    }

    pub fn record_removal(&mut self, revision: Revision) {
        if self.removed_at.replace(revision).is_none() {
            tracing::error!("this relay was removed from the cluster, and serves no headsets");
        }
    }

    /// A restore from backup may bring a removed relay back.
    pub fn observe_control_revision(&mut self, revision: Revision) {
        self.removed_at.take_if(|removed_at| *removed_at < revision);
    }

    fn begin_shutdown(&mut self, now: LocalTime) {
        if !std::mem::replace(&mut self.is_stopping, true) {
            self.drain_started_at = Some(now);
        }
    }

    fn update_state(
        &mut self,
        now: LocalTime,
        own_node: Option<&Node>,
        peers: &Peers,
        is_current: bool,
    ) {
        let mut mesh =
            peers.by_node.values().filter(|peer| peer.scope == Some(Scope::Mesh) && peer.is_needed);
        let has_mesh_presence = own_node.is_some()
            && (now - *self.joined_at.get_or_insert(now) >= MESH_PRESENCE_TIMEOUT
                || mesh.all(|peer| peer.has_presence));
        self.is_draining =
            self.is_stopping || self.is_removed() || own_node.is_some_and(|node| node.draining);
        self.readiness =
            Readiness { is_current, accepts_ingress: has_mesh_presence && !self.is_draining };
    }

    /// Returns true once, when the process may exit.
    fn poll_drained(&mut self, now: LocalTime, sessions: &Sessions, peers: &Peers) -> bool {
        let is_drained = |started_at: &mut LocalTime| {
            let has_headsets =
                sessions.by_connection.values().any(|session| session.state.is_reachable);
            let has_replacement = peers.by_node.values().any(Peer::is_healthy);
            now - *started_at
                >= if has_headsets && has_replacement {
                    MAX_DRAIN_DURATION
                } else {
                    MIN_DRAIN_DURATION
                }
        };
        self.drain_started_at.take_if(is_drained).is_some()
    }
}

impl Coordinator {
    /// A drained relay serves a headset while either reaches no replacement, since an undrain needs a majority.
    pub(super) fn refuses_headsets(&self, has_no_alternative: bool) -> bool {
        let lifecycle = &self.lifecycle;
        lifecycle.is_draining
            && (lifecycle.is_stopping
                || lifecycle.is_removed()
                || !has_no_alternative && self.peers.by_node.values().any(Peer::is_healthy))
    }

    /// The next health report carries `hashes` to the control nodes, which pass them to browsers.
    pub fn set_gateway_certificate_hashes(&mut self, hashes: Vec<bytes::Bytes>) {
        self.reports.gateway_certificate_hashes = hashes;
    }

    /// Asks headsets and peers to leave; `RelayEvent::Drained` follows within 10 s.
    pub fn start_drain(&mut self, now: LocalTime) {
        self.lifecycle.begin_shutdown(now);
        self.update_readiness(now);
    }

    /// Announces each change of the lifecycle's state.
    pub(super) fn update_readiness(&mut self, now: LocalTime) {
        let Lifecycle { readiness: previous, is_draining: was_draining, .. } = self.lifecycle;
        let own_node = self
            .snapshot
            .as_ref()
            .and_then(|snapshot| snapshot.topology.nodes.get(&self.config.node));
        self.lifecycle.update_state(now, own_node, &self.peers, self.replica.is_current());
        if self.lifecycle.is_draining && !was_draining {
            for connection in self.sessions.collect_all_connections() {
                self.request_announcement(now, connection);
            }
        }
        self.replica.store.set_removal(self.lifecycle.removed_at);
        if self.lifecycle.is_removed() {
            // Its peers have dropped its trunks, so it cannot forward while its headsets leave.
            for connection in self.sessions.collect_all_connections() {
                self.refuse_headset(now, connection, RefusalReason::Draining);
            }
        }
        let readiness = self.lifecycle.readiness;
        if readiness != previous {
            self.outbox.instruct_all_workers(|| Instruction::SetReadiness(readiness));
        }
        if readiness.is_current && !previous.is_current {
            self.outbox.events.push_back(RelayEvent::BecameCurrent);
            self.update_control_addresses();
            self.send_status();
            self.synchronize_all_sessions(now);
        }
        if self.lifecycle.poll_drained(now, &self.sessions, &self.peers) {
            self.outbox.events.push_back(RelayEvent::Drained);
        }
    }
}
