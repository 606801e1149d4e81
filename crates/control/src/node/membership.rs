//! Keeps Raft's voters equal to the topology's control nodes, one change at a time.

use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, Role};
use raft::eraftpb::{ConfChange, ConfChangeType};

use crate::Control;
use crate::wire::LogCommand;

fn build_conf_change(node: NodeId, is_added: bool) -> ConfChange {
    let change_type = if is_added { ConfChangeType::AddNode } else { ConfChangeType::RemoveNode };
    ConfChange { change_type, node_id: node.0.into(), ..ConfChange::default() }
}

impl Control {
    /// Hands leadership to the most up-to-date reachable voter, before a shutdown.
    pub fn transfer_leadership(&mut self, now: LocalTime) {
        self.now = now;
        self.start_transfer();
        self.process_pending_work();
    }

    fn start_transfer(&mut self) {
        let voters = self.raft.store().voters.iter().copied();
        let candidates = voters.filter(|node| {
            *node != self.config.node && self.is_available(*node) && !self.is_leaving(*node)
        });
        let best = candidates.max_by_key(|node| {
            self.raft.raft.prs().get(node.0.into()).map(|progress| progress.matched)
        });
        if let Some(node) = best.filter(|_| self.is_leader()) {
            self.raft.transfer_leader(node.0.into());
        }
    }

    fn is_available(&self, node: NodeId) -> bool {
        let heartbeat = self.peers.get_heartbeat(self.now, node);
        node == self.config.node || heartbeat.is_some_and(|heartbeat| !heartbeat.is_recovering)
    }

    fn is_leaving(&self, node: NodeId) -> bool {
        self.get_state().snapshot.topology.nodes.get(&node).is_none_or(|node| node.draining)
    }

    /// A new node becomes a voter only once it is current, and a voter is removed only if a
    /// majority of the rest is available. So no membership change costs the majority.
    pub(super) fn reconcile_voters(&mut self) {
        if self.raft.raft.has_pending_conf() {
            return;
        }
        let (voters, topology) = (&self.raft.store().voters, &self.get_state().snapshot.topology);
        let added = topology
            .iter_nodes(Role::Control)
            .map(|node| node.id)
            .find(|node| !voters.contains(node) && self.is_available(*node));
        let removed = voters.iter().copied().find(|node| {
            let available =
                voters.iter().filter(|other| *other != node && self.is_available(**other));
            *node != self.config.node
                && !topology.nodes.contains_key(node)
                && available.count() * 2 >= voters.len()
        });
        let (command, change) = match (added, removed) {
            (_, Some(node)) => (LogCommand::RemoveVoter(node.0), build_conf_change(node, false)),
            (Some(node), _) => (LogCommand::AddVoter(node.0), build_conf_change(node, true)),
            _ if self.is_leaving(self.config.node) => return self.start_transfer(),
            _ => return,
        };
        if let Err(error) = self.raft.propose_conf_change(command.into_bytes(), change) {
            tracing::warn!(%error, "a membership change was dropped");
        }
    }

    pub(super) fn apply_voter_change(&mut self, node: NodeId, is_added: bool) {
        match self.raft.apply_conf_change(&build_conf_change(node, is_added)) {
            Ok(state) => {
                tracing::info!(%node, is_added, "voters changed");
                self.raft.mut_store().voters =
                    state.voters.iter().map(|id| NodeId(*id as u32)).collect();
            }
            Err(error) => tracing::error!(%node, %error, "ignoring an invalid membership change"),
        }
    }
}
