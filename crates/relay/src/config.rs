//! Settings of one relay.

use std::net::SocketAddr;
use std::sync::Arc;

use quayvox_protocol::signing::Keyring;
use quayvox_routing::{Node, NodeId, Role, SiteId, Topology};

#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct RelayConfig {
    pub node: NodeId,
    /// Signs as `node`.
    pub keyring: Arc<dyn Keyring>,
    /// Control nodes to contact until a snapshot supplies the topology.
    pub seed_controls: Vec<(NodeId, SocketAddr)>,
    /// Relays of this site to contact until a snapshot supplies the topology. They let a relay with
    /// an empty disk start in a site that is cut off. They are in the order of activation.
    pub seed_relays: Vec<(NodeId, SocketAddr)>,
    /// The number of relays in the cluster, until a snapshot supplies the topology.
    pub seed_relay_count: usize,
    /// The number of forwarders, in 1..=64.
    pub worker_count: usize,
}

impl RelayConfig {
    pub const MAX_WORKER_COUNT: usize = 64;

    pub fn new(node: NodeId, keyring: Arc<dyn Keyring>) -> Self {
        Self {
            node,
            keyring,
            seed_controls: Vec::new(),
            seed_relays: Vec::new(),
            seed_relay_count: 0,
            worker_count: 1,
        }
    }

    /// Takes `seed_controls` and `seed_relays` from `topology`, for a relay at `site`.
    pub fn set_seeds(&mut self, topology: &Topology, site: SiteId) {
        let get_seed = |node: &Node| (node.id, node.address);
        self.seed_controls = topology.iter_nodes(Role::Control).map(get_seed).collect();
        self.seed_relay_count = topology.iter_nodes(Role::Relay).count();
        self.seed_relays = topology.rank_site_relays(site).into_iter().map(get_seed).collect();
    }
}
