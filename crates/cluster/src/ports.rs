//! Finds free ports for nodes.

use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

use rand::seq::SliceRandom;

/// Below Linux's ephemeral range, so that no client socket takes the port of a stopped node.
/// Browsers refuse port 10,080.
pub const DEFAULT_PORT_RANGE: RangeInclusive<u16> = 10_081..=32_767;

/// Allocates distinct addresses whose port is free for both UDP and TCP. Until it is dropped, no
/// allocator of any process returns them again, even while their node is down.
pub struct PortAllocator {
    ip: IpAddr,
    range: RangeInclusive<u16>,
    candidates: Vec<u16>,
    /// Each holds an abstract socket name, which the kernel releases when the process ends.
    reservations: Vec<UnixDatagram>,
}

impl PortAllocator {
    pub fn new(ip: IpAddr, range: RangeInclusive<u16>) -> Self {
        // Random order makes it unlikely to take the ports of a stopped cluster.
        let mut candidates: Vec<u16> = range.clone().collect();
        candidates.shuffle(&mut rand::rng());
        Self { ip, range, candidates, reservations: Vec::new() }
    }

    pub fn allocate_address(&mut self) -> anyhow::Result<SocketAddr> {
        while let Some(port) = self.candidates.pop() {
            let address = SocketAddr::new(self.ip, port);
            let name = net::SocketAddr::from_abstract_name(format!("quayvox-port-{port}"))?;
            if let Ok(reservation) = UnixDatagram::bind_addr(&name)
                && UdpSocket::bind(address).is_ok()
                && TcpListener::bind(address).is_ok()
            {
                self.reservations.push(reservation);
                return Ok(address);
            }
        }
        anyhow::bail!("cannot bind any port in {:?} on {}", self.range, self.ip)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_an_unbound_port_that_another_allocator_reserved() {
        let mut first = PortAllocator::new([127, 0, 0, 1].into(), DEFAULT_PORT_RANGE);
        let address = first.allocate_address().unwrap();
        let mut second = PortAllocator::new(address.ip(), address.port()..=address.port());
        assert!(second.allocate_address().is_err());
    }
}
