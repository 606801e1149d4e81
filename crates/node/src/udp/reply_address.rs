//! Makes a wildcard socket answer each IPv4 peer from the local address that the peer has used. The
//! kernel may choose another, which the peer ignores, or which NAT does not translate.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};

use nix::sys::socket::{setsockopt, sockopt};

const SLOT_COUNT: usize = 1 << 20;

/// By a hash of the peer's address, for all of a node's sockets. Zero leaves the choice to the kernel.
static LOCAL_ADDRESSES: OnceLock<Box<[AtomicU32]>> = OnceLock::new();

/// Has no effect, and no cost, unless `socket` is bound to a wildcard address.
pub fn enable_reply_addresses(socket: UdpSocket) -> io::Result<UdpSocket> {
    if socket.local_addr()?.ip().is_unspecified() {
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        LOCAL_ADDRESSES.get_or_init(|| (0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect());
    }
    Ok(socket)
}

/// No two peers of one /12 network share a slot.
#[inline]
fn find_slot(peer: SocketAddr) -> Option<&'static AtomicU32> {
    let (slots, SocketAddr::V4(peer)) = (LOCAL_ADDRESSES.get()?, peer) else { return None };
    let bits = peer.ip().to_bits();
    slots.get((bits ^ (bits >> 20).wrapping_mul(0x9e37_79b9)) as usize % SLOT_COUNT)
}

/// An `IP_PKTINFO` control message, and room for one more.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct AddressMessage {
    header: libc::cmsghdr,
    information: libc::in_pktinfo,
    next_message: [libc::cmsghdr; 2],
}

impl AddressMessage {
    // SAFETY: all fields consist of integers, for which zero is valid.
    pub const EMPTY: Self = unsafe { std::mem::zeroed() };

    #[inline]
    pub fn is_enabled() -> bool {
        LOCAL_ADDRESSES.get().is_some()
    }

    /// Makes `header` receive into this value.
    pub fn prepare_receive(&mut self, header: &mut libc::msghdr) {
        *self = Self::EMPTY;
        header.msg_control = std::ptr::from_mut(self).cast();
        header.msg_controllen = size_of::<Self>() as _;
    }

    /// Called after this value was received with a datagram of `peer`.
    pub fn record_address(&self, peer: SocketAddr) {
        let address = self.information.ipi_spec_dst.s_addr;
        if (self.header.cmsg_level, self.header.cmsg_type) == (libc::IPPROTO_IP, libc::IP_PKTINFO)
            && let Some(slot) = find_slot(peer)
            && slot.load(Ordering::Relaxed) != address
        {
            slot.store(address, Ordering::Relaxed);
        }
    }

    /// Makes `header` send from the address for `peer`, followed by its present control message.
    #[inline]
    pub fn prepare_send(&mut self, peer: SocketAddr, header: &mut libc::msghdr) {
        let Some(slot) = find_slot(peer) else { return };
        let next_size: usize = header.msg_controllen as _;
        assert!(next_size <= size_of_val(&self.next_message));
        // SAFETY: `msg_control` has `next_size` bytes, which fit, and any bytes are valid there.
        unsafe {
            self.next_message
                .as_mut_ptr()
                .cast::<u8>()
                .copy_from(header.msg_control.cast(), next_size)
        };
        self.header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<libc::in_pktinfo>()) as _;
        (self.header.cmsg_level, self.header.cmsg_type) = (libc::IPPROTO_IP, libc::IP_PKTINFO);
        self.information.ipi_spec_dst.s_addr = slot.load(Ordering::Relaxed);
        header.msg_control = std::ptr::from_mut(self).cast();
        header.msg_controllen = (std::mem::offset_of!(Self, next_message) + next_size) as _;
    }
}

#[test]
fn a_wildcard_socket_answers_each_peer_from_the_address_that_it_used() {
    use quayvox_protocol::machine::Transmit;

    use super::{ReceiveBatch, SendBatch};

    let server = enable_reply_addresses(UdpSocket::bind("0.0.0.0:0").unwrap()).unwrap();
    let port = server.local_addr().unwrap().port();
    let (mut receive_batch, mut send_batch) = (ReceiveBatch::new(1), SendBatch::new(2));
    let clients = [2, 3].map(|host| {
        let client = UdpSocket::bind(SocketAddr::from(([127, 0, 1, host], 0))).unwrap();
        let address = SocketAddr::from(([127, 0, 0, host], port));
        client.send_to(&[host], address).unwrap();
        server.peek(&mut [0]).unwrap();
        assert_eq!(receive_batch.receive(&server).unwrap().count(), 1);
        (client, address)
    });
    for ((client, expected), is_best_effort) in clients.into_iter().zip([false, true]) {
        let mut transmit = Some(Transmit { destination: client.local_addr().unwrap(), length: 1 });
        send_batch.send_all_classified(&server, |_| transmit.take().zip(Some(is_best_effort)));
        assert_eq!(send_batch.get_error_count(), 0);
        assert_eq!(client.recv_from(&mut [0]).unwrap().1, expected);
    }
}
