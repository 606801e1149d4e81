//! Opens connections to other relays, a few at a time. Without that limit, the handshakes of a cold
//! start delay each other until all time out. See `journal/relay-scale.md`.

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{Identity, TransportCommand};
use quayvox_routing::NodeId;

use super::Coordinator;
use super::peers::{Peer, Scope};

/// Applies to the mesh and to remote sites separately, so that a partition does not delay the mesh.
const MAX_PENDING_DIAL_COUNT: usize = 8;

impl Coordinator {
    pub(super) fn dial_peers(&mut self, now: LocalTime) {
        for is_remote in [false, true] {
            let (mut pending_count, mut candidates) = (0, Vec::new());
            let is_in_scope = |peer: &Peer| (peer.scope == Some(Scope::Remote)) == is_remote;
            for (&node, peer) in self.peers.by_node.iter_mut().filter(|(_, peer)| is_in_scope(peer))
            {
                if peer.is_dialing {
                    pending_count += 1;
                } else if peer.needs_connection(now)
                    && let Some(address) = peer.address
                {
                    candidates.push((node, address, peer));
                }
            }
            candidates.sort_by_key(|(.., peer)| peer.backoff.get_next_attempt_time());
            for (node, address, peer) in
                candidates.into_iter().take(MAX_PENDING_DIAL_COUNT.saturating_sub(pending_count))
            {
                if peer.backoff.try_attempt(now) {
                    peer.is_dialing = true;
                    self.outbox.transport.push_back(TransportCommand::Connect {
                        peer: Identity::Relay(node),
                        address,
                    });
                }
            }
        }
    }

    pub(super) fn finish_dial(&mut self, now: LocalTime, node: NodeId, has_failed: bool) {
        if let Some(peer) = self.peers.by_node.get_mut(&node) {
            (peer.is_dialing, peer.has_dial_failed) = (false, has_failed);
        }
        self.dial_peers(now);
    }
}
