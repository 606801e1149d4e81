//! Where each server is.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use quayvox_harness::network::Endpoint;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeAddresses {
    pub endpoint: Endpoint,
    /// The address in the topology: a proxy's, unless the cluster existed before the run.
    pub advertised: SocketAddr,
    /// The address that the node binds.
    pub bound: SocketAddr,
}

pub struct AddressTable {
    /// Indexed like `Population::nodes`.
    pub nodes: Vec<NodeAddresses>,
    indexes: FxHashMap<SocketAddr, usize>,
}

impl AddressTable {
    pub fn new(nodes: Vec<NodeAddresses>) -> Self {
        let indexes = (0..)
            .zip(&nodes)
            .flat_map(|(index, node)| [(node.advertised, index), (node.bound, index)])
            .collect();
        Self { nodes, indexes }
    }

    /// Returns the address that a client of these nodes binds.
    pub fn get_client_ip(&self) -> IpAddr {
        match self.nodes[0].bound.ip() {
            ip if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        }
    }

    /// Looks a node up by either of its addresses.
    pub fn find_index(&self, address: SocketAddr) -> Option<usize> {
        self.indexes.get(&address).copied()
    }
}

#[derive(Serialize, Deserialize)]
pub struct TunnelLayout {
    pub worker_index: usize,
    /// The gateways of each worker.
    pub addresses: Vec<Vec<SocketAddr>>,
    /// The worker index of each node.
    pub node_workers: Vec<usize>,
}
