//! Starting, recovering and draining: what the relay advertises that it can do.

use std::time::Duration;

use quayvox_protocol::access::{RefusalReason, RelayMessage};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::Revision;

use super::Coordinator;
use super::peers::{Peer, Scope};
use crate::RelayEvent;
use crate::worker::{Instruction, Readiness};

/// A starting relay waits this long for the presence of its mesh before it serves as an ingress.
const MESH_PRESENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Gives remote relays the time to select another ingress.
const MIN_DRAIN_DURATION: Duration = Duration::from_millis(250);
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(9);

#[derive(Default)]
pub(super) struct Lifecycle {
    joined_at: Option<LocalTime>,
    is_stopping: bool,
    /// The revision at which a control node has reported this relay as removed.
    pub removed_at: Option<Revision>,
    /// `None` again once `RelayEvent::Drained` is emitted.
    drain_started_at: Option<LocalTime>,
}

impl Coordinator {
    /// The next health report carries `hashes` to the control nodes, which pass them to browsers.
    pub fn set_gateway_certificate_hashes(&mut self, hashes: Vec<bytes::Bytes>) {
        self.reports.gateway_certificate_hashes = hashes;
    }

    /// Asks headsets and peers to leave; `RelayEvent::Drained` follows within 10 s.
    pub fn start_drain(&mut self, now: LocalTime) {
        if !std::mem::replace(&mut self.lifecycle.is_stopping, true) {
            self.lifecycle.drain_started_at = Some(now);
            self.update_readiness(now);
        }
    }

    pub(super) fn update_readiness(&mut self, now: LocalTime) {
        let own_node = self
            .snapshot
            .as_ref()
            .and_then(|snapshot| snapshot.topology.nodes.get(&self.config.node));
        let has_mesh_presence = own_node.is_some() && {
            let mut mesh = self
                .peers
                .by_node
                .values()
                .filter(|peer| peer.scope == Some(Scope::Mesh) && peer.is_needed);
            now - *self.lifecycle.joined_at.get_or_insert(now) >= MESH_PRESENCE_TIMEOUT
                || mesh.all(|peer| peer.has_presence)
        };
        let is_removed = self.lifecycle.removed_at.is_some();
        let is_draining =
            self.lifecycle.is_stopping || is_removed || own_node.is_some_and(|node| node.draining);
        if !std::mem::replace(&mut self.is_draining, is_draining) && is_draining {
            for connection in self.sessions.collect_connections() {
                self.send_to_headset(connection, RelayMessage::Drain(()));
            }
        }
        if is_removed {
            // Its peers have dropped its trunks, so it cannot forward while its headsets leave.
            for connection in self.sessions.collect_connections() {
                self.refuse_headset(now, connection, RefusalReason::Draining);
            }
        }

        let readiness = Readiness {
            is_current: self.replica.is_current(),
            accepts_ingress: has_mesh_presence && !is_draining,
        };
        let previous = std::mem::replace(&mut self.readiness, readiness);
        if readiness != previous {
            self.outbox.instruct_all_workers(|| Instruction::SetReadiness(readiness));
        }
        if readiness.is_current && !previous.is_current {
            self.outbox.events.push_back(RelayEvent::BecameCurrent);
            self.update_control_addresses();
            self.send_status();
            self.synchronize_all_sessions(now);
        }
        if self
            .lifecycle
            .drain_started_at
            .is_some_and(|started_at| self.is_drained(now - started_at))
        {
            self.lifecycle.drain_started_at = None;
            self.outbox.events.push_back(RelayEvent::Drained);
        }
    }

    fn is_drained(&self, elapsed: Duration) -> bool {
        let has_headsets =
            self.sessions.by_connection.values().any(|session| session.state.is_reachable);
        let has_replacement = self.peers.by_node.values().any(Peer::is_healthy);
        elapsed
            >= if has_headsets && has_replacement { MAX_DRAIN_DURATION } else { MIN_DRAIN_DURATION }
    }
}
