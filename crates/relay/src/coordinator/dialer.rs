//! Opens connections to other relays, a few at a time. Without that limit, the handshakes of a cold
//! start delay each other until all time out. See `journal/relay-scale.md`.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{CONNECT_TIMEOUT, Identity, TransportCommand};
use quayvox_routing::NodeId;

use super::Coordinator;
use super::backoff::MIN_DELAY;
use super::peers::{Peer, Scope};

/// Applies to the mesh and to remote sites separately, so that a partition does not delay the mesh.
const MAX_PENDING_DIAL_COUNT: usize = 8;
/// With this many failed peers the network is partitioned or congested, and one dial is pending.
const MAX_FAILED_PEER_COUNT: usize = 12;
/// An unanswered handshake takes 50 kbit/s of a limited line. A relay that returns dials by itself.
const LIMITED_LINE_DELAY: Duration = Duration::from_secs(30);

impl Coordinator {
    pub(super) fn dial_peers(&mut self, now: LocalTime) {
        let reconnect_threshold = self.peers.get_reconnect_threshold();
        let max_delay = CONNECT_TIMEOUT.max(reconnect_threshold * 2);
        let (local, is_spare) = (self.config.node, self.peers.is_spare);
        for is_remote in [false, true] {
            let (mut pending_count, mut failed_count, mut candidates) = (0, 0, Vec::new());
            let is_in_scope = |peer: &Peer| (peer.scope == Some(Scope::Remote)) == is_remote;
            for (&node, peer) in self.peers.by_node.iter_mut().filter(|(_, peer)| is_in_scope(peer))
            {
                let needs_connection = peer.needs_connection(now, reconnect_threshold);
                failed_count += usize::from(needs_connection && peer.has_dial_failed);
                if peer.is_dialing {
                    pending_count += 1;
                } else if needs_connection && let Some(address) = peer.address {
                    candidates.push((node, address, peer));
                }
            }
            let max_pending_count =
                if failed_count < MAX_FAILED_PEER_COUNT { MAX_PENDING_DIAL_COUNT } else { 1 };
            // Two active relays would dial each other at once, so each starts with a different half.
            let is_deferred =
                |node: NodeId| !is_spare && (local < node) == (local.0 + node.0).is_multiple_of(2);
            candidates.sort_by_key(|(node, _, peer)| {
                (peer.backoff.get_next_attempt_time(), is_deferred(*node), peer.rank)
            });
            for (node, address, peer) in
                candidates.into_iter().take(max_pending_count.saturating_sub(pending_count))
            {
                let min_delay = if peer.has_dial_failed && peer.is_line_limited {
                    LIMITED_LINE_DELAY
                } else {
                    MIN_DELAY
                };
                if peer.backoff.try_attempt(now, node, min_delay..=max_delay.max(min_delay)) {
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
