//! Finds free ports for nodes.

use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;

use anyhow::Context;
use rand::seq::SliceRandom;

/// Below Linux's ephemeral range, so that no client socket takes the port of a stopped node.
pub const DEFAULT_PORT_RANGE: RangeInclusive<u16> = 10_000..=32_767;

/// Hands out distinct addresses whose port is free for both UDP and TCP.
pub struct PortAllocator {
    ip: IpAddr,
    range: RangeInclusive<u16>,
    candidates: Vec<u16>,
}

impl PortAllocator {
    pub fn new(ip: IpAddr, range: RangeInclusive<u16>) -> Self {
        // Random order makes a collision between clusters that start together unlikely.
        let mut candidates: Vec<u16> = range.clone().collect();
        candidates.shuffle(&mut rand::rng());
        Self { ip, range, candidates }
    }

    pub fn allocate_address(&mut self) -> anyhow::Result<SocketAddr> {
        std::iter::from_fn(|| self.candidates.pop())
            .map(|port| SocketAddr::new(self.ip, port))
            .find(|address| UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok())
            .with_context(|| format!("cannot bind any port in {:?} on {}", self.range, self.ip))
    }
}
