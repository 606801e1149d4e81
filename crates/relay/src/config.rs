//! Settings of one relay.

use std::net::SocketAddr;
use std::sync::Arc;

use quayvox_protocol::signing::Keyring;
use quayvox_routing::NodeId;

#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct RelayConfig {
    pub node: NodeId,
    /// Signs as `node`.
    pub keyring: Arc<dyn Keyring>,
    /// Control nodes to contact until a snapshot supplies the topology.
    pub seed_controls: Vec<(NodeId, SocketAddr)>,
    /// Relays of this site to contact until a snapshot supplies the topology. They let a relay with
    /// an empty disk start in a site that is cut off. An entry for `node` is ignored.
    pub seed_relays: Vec<(NodeId, SocketAddr)>,
    /// The number of forwarders, in 1..=64.
    pub worker_count: usize,
}

impl RelayConfig {
    pub const MAX_WORKER_COUNT: usize = 64;

    pub fn new(node: NodeId, keyring: Arc<dyn Keyring>) -> Self {
        Self { node, keyring, seed_controls: Vec::new(), seed_relays: Vec::new(), worker_count: 1 }
    }
}
