//! Where each server is, and what the wired network does to a packet.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use quayvox_harness::HarnessTime;
use quayvox_harness::network::{Endpoint, Link, NetworkConditions};
use quayvox_harness::random::create_rng;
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

/// The WAN links, partitions and isolations, as one thread applies them.
pub struct WiredPaths {
    pub conditions: Arc<NetworkConditions>,
    seed: u64,
    /// Keyed by source and destination site.
    links: FxHashMap<(usize, usize), Link>,
}

impl WiredPaths {
    pub fn new(conditions: Arc<NetworkConditions>, seed: u64) -> Self {
        Self { conditions, seed, links: FxHashMap::default() }
    }

    /// Returns the arrival times of a packet that is sent at `now`: none, one or two.
    pub fn transmit_packet(
        &mut self,
        now: HarnessTime,
        source: Endpoint,
        destination: Endpoint,
        byte_count: usize,
    ) -> impl Iterator<Item = HarnessTime> + use<> {
        let arrivals = match self.conditions.get_wan_profile(source.site, destination.site) {
            _ if self.conditions.is_blocked(source, destination) => [None, None],
            None => [Some(now), None],
            Some(profile) => {
                let link = self.links.entry((source.site, destination.site)).or_insert_with(|| {
                    let link_index = (source.site as u64) << 32 | destination.site as u64;
                    Link::new(create_rng(self.seed, "wan", link_index))
                });
                let mut arrivals = link.transmit_packet(now, profile, byte_count);
                [arrivals.next(), arrivals.next()]
            }
        };
        arrivals.into_iter().flatten()
    }
}
