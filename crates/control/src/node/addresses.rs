//! Where the other nodes are. The topology says so, unless an operator has moved a control node
//! while the group could not commit.

use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{Identity, TransportCommand};
use quayvox_routing::{Role, Topology};

use super::consensus::Consensus;
use crate::peers::Peers;
use crate::relays::Relays;
use crate::store::Store;

const RELAY_CONNECT_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Addresses {
    /// The newest one that the credentials or the state have held.
    topology: Arc<Topology>,
    next_relay_connect_at: LocalTime,
}

impl Addresses {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self { topology, next_relay_connect_at: LocalTime::default() }
    }

    pub fn get_topology(&self) -> &Topology {
        &self.topology
    }

    pub fn update_peers(&mut self, store: &Store, peers: &mut Peers) {
        let stored = &store.state.snapshot.topology;
        if stored.revision >= self.topology.revision {
            self.topology = stored.clone();
        }
        for node in self.topology.iter_nodes(Role::Control) {
            peers.set_address(
                node.id,
                store.metadata.find_new_address(node.id).unwrap_or(node.address),
            );
        }
        // An expelled voter that returns must learn of the fence, unless its address was reused.
        for voter in store.metadata.get_expelled_voters() {
            let address = voter.get_address().filter(|address| {
                let mut nodes = self.topology.nodes.values();
                nodes.all(|node| node.id == voter.get_node() || node.address != *address)
            });
            peers.set_expelled(voter.get_node(), address);
        }
    }

    /// Relays know a moved node only by its old address, so it dials them until one has the new.
    pub fn connect_relays(
        &mut self,
        now: LocalTime,
        consensus: &mut Consensus,
        relays: &mut Relays,
    ) {
        let (local, metadata) = (consensus.get_node(), &mut consensus.get_store_mut().metadata);
        if metadata.new_addresses.is_empty() || now < self.next_relay_connect_at {
            return;
        }
        self.next_relay_connect_at = now + RELAY_CONNECT_INTERVAL;
        let is_topology_distributed = relays
            .iter_reports(now)
            .any(|(_, report)| report.revision.map(Into::into) >= Some(self.topology.revision));
        metadata.new_addresses.retain(|moved| {
            let listed = self.topology.nodes.get(&moved.get_node());
            !is_topology_distributed
                || listed.is_some_and(|node| Some(node.address) != moved.get_address())
        });
        if metadata.find_new_address(local).is_none() {
            return;
        }
        for relay in self.topology.iter_nodes(Role::Relay) {
            if !relays.has_link(relay.id) {
                let (peer, address) = (Identity::Relay(relay.id), relay.address);
                relays.commands.push_back(TransportCommand::Connect { peer, address });
            }
        }
    }
}
