//! Which voters can serve, and the changes that keep them equal to the topology's control nodes.

use std::time::Duration;

use quayvox_protocol::storage::DiskHealth;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, Role};

use super::consensus::Consensus;
use crate::Availability;
use crate::peers::Peers;

/// Longer than a heartbeat interval, so that a slow node learns whether the others are slow too.
const SLOW_DISK_GRACE_PERIOD: Duration = Duration::from_millis(300);

pub(super) enum MembershipChange {
    AddVoter(NodeId),
    RemoveVoter(NodeId),
    /// To one of these nodes.
    TransferLeadership(Vec<NodeId>),
}

impl MembershipChange {
    pub fn start_change(self, consensus: &mut Consensus) {
        match self {
            Self::AddVoter(node) => consensus.propose_voter_change(node, true),
            Self::RemoveVoter(node) => consensus.propose_voter_change(node, false),
            Self::TransferLeadership(nodes) => consensus.transfer_leadership(nodes),
        }
    }
}

/// The group as this node sees it at one instant.
#[derive(Clone, Copy)]
pub(super) struct Membership<'a> {
    pub now: LocalTime,
    pub consensus: &'a Consensus,
    pub peers: &'a Peers,
}

impl Membership<'_> {
    pub fn iter_voters(self) -> impl Iterator<Item = NodeId> {
        self.consensus.get_store().voters.iter().copied()
    }

    pub fn is_reachable(self, node: NodeId) -> bool {
        node == self.consensus.get_node() || self.peers.get_heartbeat(self.now, node).is_some()
    }

    fn is_available(self, node: NodeId) -> bool {
        let heartbeat = self.peers.get_heartbeat(self.now, node);
        node == self.consensus.get_node()
            || heartbeat.is_some_and(|peer| {
                !peer.is_recovering && peer.disk_health() != DiskHealth::Failing
            })
    }

    /// Returns whether a peer that seems available has not answered probe `number`.
    pub fn awaits_probe_reply(self, number: u64) -> bool {
        let mut nodes = self.peers.iter_nodes();
        nodes.any(|node| self.is_available(node) && !self.peers.has_answered_probe(node, number))
    }

    /// Counts only the peers that have answered probe `number`; 0 needs no answer.
    pub fn get_availability(self, number: u64) -> Availability {
        let local = self.consensus.get_node();
        let is_available = |node: &NodeId| {
            *node == local
                || (self.is_available(*node) && self.peers.has_answered_probe(*node, number))
        };
        let available = self.peers.iter_nodes().chain([local]).filter(is_available);
        let unavailable = self.iter_voters().filter(|node| !is_available(node));
        Availability {
            available_nodes: available.map(|node| node.0).collect(),
            unavailable_voters: unavailable.map(|node| node.0).collect(),
        }
    }

    /// Returns the other voters that are available, hear this node, and have no slow disk.
    fn iter_healthy_peers(self) -> impl Iterator<Item = NodeId> {
        self.iter_voters().filter(move |node| {
            self.peers.get_heartbeat(self.now, *node).is_some_and(|peer| {
                !peer.is_recovering
                    && !peer.is_receiver_silent
                    && peer.disk_health() < DiskHealth::Slow
            })
        })
    }

    fn is_leaving(self, node: NodeId) -> bool {
        let topology = &self.consensus.get_store().state.snapshot.topology;
        topology.nodes.get(&node).is_none_or(|node| node.draining)
    }

    /// Returns whether this node's disk is slow, and a majority can serve without it.
    pub fn is_slower_than_majority(self) -> bool {
        let slow_since = self.consensus.get_slow_since(self.now);
        slow_since.is_some_and(|since| self.now - since >= SLOW_DISK_GRACE_PERIOD)
            && self.iter_healthy_peers().count() * 2 > self.iter_voters().count()
    }

    /// Returns whether the leader reports that this node's messages do not arrive.
    pub fn is_silent_to_leader(self) -> bool {
        let leader = self.consensus.get_leader();
        let heartbeat = leader.and_then(|leader| self.peers.get_heartbeat(self.now, leader));
        heartbeat.is_some_and(|leader| leader.is_receiver_silent)
    }

    /// Returns the voters that could take over leadership, healthy ones if there are any.
    pub fn collect_successors(self) -> Vec<NodeId> {
        let is_eligible = |node: &NodeId| {
            *node != self.consensus.get_node()
                && self.is_available(*node)
                && !self.is_leaving(*node)
        };
        let healthy = Vec::from_iter(self.iter_healthy_peers().filter(is_eligible));
        if healthy.is_empty() { self.iter_voters().filter(is_eligible).collect() } else { healthy }
    }

    /// A new node becomes a voter only once it is current, and a voter is removed only if a
    /// majority of the rest is available. So no membership change costs the majority.
    pub fn find_next_change(self) -> Option<MembershipChange> {
        if self.consensus.has_pending_voter_change() {
            return None;
        }
        let (local, store) = (self.consensus.get_node(), self.consensus.get_store());
        let topology = &store.state.snapshot.topology;
        let removed = self.iter_voters().find(|node| {
            let available =
                self.iter_voters().filter(|other| other != node && self.is_available(*other));
            *node != local
                && !topology.nodes.contains_key(node)
                && available.count() * 2 >= store.voters.len()
        });
        let added = topology
            .iter_nodes(Role::Control)
            .find(|node| !store.voters.contains(&node.id) && self.is_available(node.id));
        match (removed, added) {
            (Some(node), _) => Some(MembershipChange::RemoveVoter(node)),
            (_, Some(node)) => Some(MembershipChange::AddVoter(node.id)),
            _ => (self.is_leaving(local) || self.is_slower_than_majority())
                .then(|| MembershipChange::TransferLeadership(self.collect_successors())),
        }
    }
}
