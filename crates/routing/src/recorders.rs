//! Which recorders store a relay's frames.

use crate::{Node, NodeId, Role, Topology, compute_rendezvous_score};

const COPY_COUNT: usize = 2;

impl Topology {
    /// Returns at most two recorders: those of `relay`'s site, and others only if it has too few.
    pub fn select_recorders(&self, relay: NodeId) -> Vec<&Node> {
        let site = self.nodes.get(&relay).map(|relay| relay.site);
        let mut recorders = Vec::from_iter(self.iter_nodes(Role::Recorder));
        recorders.sort_by_key(|recorder| {
            let score = compute_rendezvous_score(relay.0.into(), recorder.id);
            (recorder.draining, Some(recorder.site) != site, score)
        });
        recorders.truncate(COPY_COUNT);
        recorders
    }

    /// Returns a copy for a recorder, which needs no bridge and may not know that role.
    pub fn omit_bridges(&self) -> Self {
        let mut topology = self.clone();
        topology.nodes.retain(|_, node| node.role != Role::Bridge);
        topology
    }

    /// Returns a copy for a headset, which needs neither and may not know those roles.
    pub fn omit_recorders_and_bridges(&self) -> Self {
        let mut topology = self.clone();
        topology.nodes.retain(|_, node| matches!(node.role, Role::Relay | Role::Control));
        topology
    }
}
