//! Finds the nodes that answer, but have stopped applying changes, whatever the cause.

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, Revision};

use super::membership::Membership;
use crate::relays::Relays;

/// Longer than an idle spare's batch interval and the timeout of its report together.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct StallDetector {
    /// The revision of each node that does not follow the group, and since when it has held it.
    lagging: BTreeMap<NodeId, (Revision, LocalTime)>,
}

impl StallDetector {
    pub fn collect_stalled_nodes(&self, now: LocalTime) -> Vec<NodeId> {
        let stalled = self.lagging.iter().filter(|(_, (_, since))| now - *since >= STALL_TIMEOUT);
        stalled.map(|(node, _)| *node).collect()
    }

    /// `is_ready` tells that this node has the group's revision, so that no relay should be ahead.
    pub fn handle_tick(&mut self, membership: Membership, relays: &Relays, is_ready: bool) {
        let Membership { now, consensus, peers } = membership;
        let own = consensus.get_store().state.snapshot.revision;
        let current_peers = peers.iter_heartbeats(now).filter(|(_, peer)| !peer.is_recovering);
        let newest = current_peers.map(|(_, peer)| peer.revision.into()).fold(own, Revision::max);
        let controls = peers.iter_heartbeats(now).filter_map(|(node, peer)| {
            let revision = Revision::from(peer.revision);
            (revision < newest || (is_ready && peer.leader_term.is_none()))
                .then_some((node, revision))
        });
        let relays = relays.iter_reports(now).filter_map(|(node, report)| {
            let revision = report.revision.map(Revision::from).unwrap_or_default();
            (revision < newest || (is_ready && revision > newest)).then_some((node, revision))
        });
        let local = (own < newest).then_some((consensus.get_node(), own));
        let lagging = controls.chain(relays).chain(local).map(|(node, revision)| {
            let previous = self.lagging.get(&node).filter(|(previous, _)| *previous == revision);
            (node, previous.copied().unwrap_or((revision, now)))
        });
        self.lagging = lagging.collect();
    }
}
