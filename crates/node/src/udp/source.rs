//! Sends from a chosen local address, so that one socket can represent many clients.

use std::io::{self, IoSlice};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::libc::{in_addr, in_pktinfo};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};

/// `socket` must be bound to the IPv4 wildcard address.
pub fn send_from_address(
    socket: &UdpSocket,
    source: Ipv4Addr,
    destination: SocketAddr,
    payload: &[u8],
) -> io::Result<usize> {
    let source = in_addr { s_addr: source.to_bits().to_be() };
    let information = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: source, ipi_addr: source };
    Ok(sendmsg(
        socket.as_raw_fd(),
        &[IoSlice::new(payload)],
        &[ControlMessage::Ipv4PacketInfo(&information)],
        MsgFlags::empty(),
        Some(&SockaddrStorage::from(destination)),
    )?)
}
