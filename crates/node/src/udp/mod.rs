//! Non-blocking UDP sockets, marked DSCP EF, with batched system calls.

mod address;
mod metadata;
mod multi_address;
mod receive;
mod reply_address;
mod send;

use std::io::{self, IoSlice};
use std::net::{SocketAddr, UdpSocket};
use std::num::NonZeroU32;
use std::os::fd::AsRawFd;

pub use metadata::Metadata;
pub use multi_address::{Arrival, MultiAddressSocket};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg, setsockopt, sockopt};
pub use receive::ReceiveBatch;
pub use reply_address::enable_reply_addresses;
use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};
pub use send::SendBatch;
use socket2::{Domain, Socket, Type};

/// The IP traffic class of DSCP EF (46).
pub const VOICE_TRAFFIC_CLASS: u8 = 46 << 2;
/// Holds the first flight of several thousand simultaneous handshakes.
const SERVER_BUFFER_SIZE: usize = 8 << 20;

/// Binds a headset's socket, with the system's default buffer sizes.
pub fn bind_client_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    bind_interface_socket(address, None)
}

/// Like `bind_client_socket`. With `interface_index`, the socket uses only that interface.
pub fn bind_interface_socket(
    address: SocketAddr,
    interface_index: Option<NonZeroU32>,
) -> io::Result<UdpSocket> {
    let socket = create_socket(address)?;
    if interface_index.is_some() {
        // On Linux, this sets `SO_BINDTOIFINDEX`, which applies to both IP versions.
        socket.bind_device_by_index_v4(interface_index)?;
    }
    let socket = bind_socket(socket, address)?;
    allow_fragmentation(&socket)?;
    Ok(socket)
}

/// Lets IPv4 routers fragment what `socket` sends. QUIC cannot use datagrams below 1,200 bytes, and
/// a headset's link may have a smaller MTU. IPv6 guarantees a sufficient one.
pub fn allow_fragmentation(socket: &UdpSocket) -> io::Result<()> {
    Ok(set_ip_mtu_discover(socket, Ipv4PathMtuDiscovery::DONT)?)
}

/// Binds a node's socket, with large buffers.
pub fn bind_server_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    bind_socket(create_server_socket(address)?, address)
}

/// Creates an unbound socket of the family of `address`, with large buffers.
pub fn create_server_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = create_socket(address)?;
    // Without CAP_NET_ADMIN, net.core.rmem_max and net.core.wmem_max limit the sizes.
    setsockopt(&socket, sockopt::RcvBufForce, &SERVER_BUFFER_SIZE)
        .or_else(|_| socket.set_recv_buffer_size(SERVER_BUFFER_SIZE))?;
    enlarge_send_buffer(&socket)?;
    // Never fragments, and so spares the kernel generating IP identifiers.
    set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::PROBE)?;
    Ok(socket)
}

pub fn enlarge_send_buffer(socket: &Socket) -> io::Result<()> {
    setsockopt(socket, sockopt::SndBufForce, &SERVER_BUFFER_SIZE)
        .or_else(|_| socket.set_send_buffer_size(SERVER_BUFFER_SIZE))
}

/// Binds `socket`; an error names `address`.
pub fn bind_socket(socket: Socket, address: SocketAddr) -> io::Result<UdpSocket> {
    socket.bind(&address.into()).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot bind UDP address {address}: {error}"))
    })?;
    Ok(socket.into())
}

/// Makes the kernel record arrival times, for [`ReceiveBatch::receive_timestamped`].
pub fn enable_timestamps(socket: &UdpSocket) -> io::Result<()> {
    Ok(setsockopt(socket, sockopt::ReceiveTimestampns, &true)?)
}

/// Makes the kernel report each datagram's traffic class, for [`ReceiveBatch::receive_with_metadata`].
pub fn enable_traffic_classes(socket: &UdpSocket) -> io::Result<()> {
    if socket.local_addr()?.is_ipv6() {
        setsockopt(socket, sockopt::Ipv6RecvTClass, &true)?;
    }
    Ok(setsockopt(socket, sockopt::IpRecvTos, &true)?)
}

/// Sends one datagram. Unless `is_best_effort`, it has the traffic class of `socket`.
pub fn send_datagram(
    socket: &UdpSocket,
    destination: SocketAddr,
    payload: &[u8],
    is_best_effort: bool,
) -> io::Result<()> {
    let message = match destination {
        SocketAddr::V4(_) => ControlMessage::Ipv4Tos(&0),
        SocketAddr::V6(_) => ControlMessage::Ipv6TClass(&0),
    };
    let (message, address) =
        (is_best_effort.then_some(message), SockaddrStorage::from(destination));
    sendmsg(
        socket.as_raw_fd(),
        &[IoSlice::new(payload)],
        message.as_slice(),
        MsgFlags::empty(),
        Some(&address),
    )?;
    Ok(())
}

fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    socket.set_tos_v4(VOICE_TRAFFIC_CLASS.into())?;
    if address.is_ipv6() {
        socket.set_tclass_v6(VOICE_TRAFFIC_CLASS.into())?;
    }
    Ok(socket)
}
