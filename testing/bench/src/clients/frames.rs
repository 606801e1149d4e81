//! Sends clients' datagrams to a host as whole frames, which costs a third of a UDP socket.

use std::net::SocketAddrV4;
use std::os::fd::{AsRawFd, OwnedFd};

use anyhow::Context;
use etherparse::{EtherType, Ethernet2Header, IpNumber, Ipv4Header, UdpHeader};
use nix::sys::socket::{AddressFamily, SockFlag, SockType, bind, setsockopt, socket, sockopt};
use quayvox_node::udp::SendBatch;

use crate::network::{HOST_MAC, ROUTER_MAC, format_router_interface};

const HEADER_SIZE: usize = Ethernet2Header::LEN + Ipv4Header::MIN_LEN + UdpHeader::LEN;
const BATCH_SIZE: usize = 64;

pub struct FrameSender {
    socket: OwnedFd,
    batch: SendBatch,
}

impl FrameSender {
    /// The calling thread must be in the router's namespace.
    pub fn open(host_index: usize) -> anyhow::Result<Self> {
        let name = format_router_interface(host_index);
        let address = nix::ifaddrs::getifaddrs()?
            .filter(|interface| interface.interface_name == name)
            .find_map(|interface| interface.address?.as_link_addr().copied());
        // Both have protocol 0, which receives nothing.
        let socket = socket(AddressFamily::Packet, SockType::Raw, SockFlag::SOCK_NONBLOCK, None)?;
        bind(socket.as_raw_fd(), &address.with_context(|| format!("{name} does not exist"))?)?;
        setsockopt(&socket, sockopt::SndBufForce, &(32 << 20))?;
        Ok(Self { socket, batch: SendBatch::new(BATCH_SIZE) })
    }

    /// Sends each payload that `write_payload` writes, until it returns no source, destination and length.
    pub fn send_all(
        &mut self,
        mut write_payload: impl FnMut(&mut [u8]) -> Option<(SocketAddrV4, SocketAddrV4, usize)>,
    ) {
        let mut write_frame = |frame: &mut [u8]| {
            let (mut headers, payload) = frame.split_at_mut(HEADER_SIZE);
            let (source, destination, length) = write_payload(payload)?;
            // A checksum of 0 spares the host the verification, as a network card does.
            let udp =
                UdpHeader::without_ipv4_checksum(source.port(), destination.port(), length).ok()?;
            let [source, destination] = [source, destination].map(|address| address.ip().octets());
            let ip = Ipv4Header::new(udp.length, 64, IpNumber::UDP, source, destination).ok()?;
            let ethernet = Ethernet2Header {
                source: ROUTER_MAC,
                destination: HOST_MAC,
                ether_type: EtherType::IPV4,
            };
            (ethernet.write(&mut headers).and(ip.write(&mut headers)).and(udp.write(&mut headers)))
                .ok()?;
            Some(HEADER_SIZE + length)
        };
        while self.batch.send_frames(&self.socket, &mut write_frame) == BATCH_SIZE {}
    }
}
