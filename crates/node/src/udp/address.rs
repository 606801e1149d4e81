//! Socket addresses and message headers in the kernel's layout.

use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6};

use super::reply_address::AddressMessage;

/// 28 bytes, where `sockaddr_storage` takes 128.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) union RawAddress {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

impl RawAddress {
    // SAFETY: both variants consist of integers, for which zero is valid.
    pub const UNSPECIFIED: Self = unsafe { std::mem::zeroed() };

    /// Converts an IPv4-mapped address to IPv4, so that a peer has one address on any socket.
    pub fn to_socket_address(self) -> SocketAddr {
        // SAFETY: each value starts as `UNSPECIFIED`, and any bytes are valid for both variants.
        let (v4, v6) = unsafe { (self.v4, self.v6) };
        let port = u16::from_be(v4.sin_port);
        if i32::from(v4.sin_family) == libc::AF_INET {
            return (v4.sin_addr.s_addr.to_ne_bytes(), port).into();
        }
        let ip = Ipv6Addr::from(v6.sin6_addr.s6_addr);
        match ip.to_ipv4_mapped() {
            Some(ip) => (ip, port).into(),
            None => SocketAddrV6::new(ip, port, 0, v6.sin6_scope_id).into(),
        }
    }
}

impl From<SocketAddr> for RawAddress {
    fn from(address: SocketAddr) -> Self {
        let mut raw = Self::UNSPECIFIED;
        match address {
            SocketAddr::V4(address) => {
                raw.v4.sin_family = libc::AF_INET as _;
                raw.v4.sin_port = address.port().to_be();
                raw.v4.sin_addr.s_addr = u32::from_ne_bytes(address.ip().octets());
            }
            SocketAddr::V6(address) => {
                raw.v6.sin6_family = libc::AF_INET6 as _;
                raw.v6.sin6_port = address.port().to_be();
                raw.v6.sin6_addr.s6_addr = address.ip().octets();
                raw.v6.sin6_scope_id = address.scope_id();
            }
        }
        raw
    }
}

/// A control message that overrides the socket's traffic class.
#[repr(C)]
struct TrafficClassMessage {
    header: libc::cmsghdr,
    traffic_class: libc::c_int,
}

impl TrafficClassMessage {
    const fn create_best_effort(level: libc::c_int, kind: libc::c_int) -> Self {
        // SAFETY: the header consists of integers, for which zero is valid.
        let mut header: libc::cmsghdr = unsafe { std::mem::zeroed() };
        header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<libc::c_int>()) as _;
        (header.cmsg_level, header.cmsg_type) = (level, kind);
        Self { header, traffic_class: 0 }
    }
}

/// For an IPv4 and an IPv6 destination.
static BEST_EFFORT_MESSAGES: [TrafficClassMessage; 2] = [
    TrafficClassMessage::create_best_effort(libc::IPPROTO_IP, libc::IP_TOS),
    TrafficClassMessage::create_best_effort(libc::IPPROTO_IPV6, libc::IPV6_TCLASS),
];

/// The argument of `recvmmsg` or `sendmmsg`: header `i` points to address `i` and vector `i`.
pub(super) struct MessageHeaders {
    pub headers: Vec<libc::mmsghdr>,
    pub addresses: Vec<RawAddress>,
    pub local_addresses: Vec<AddressMessage>,
    vectors: Vec<libc::iovec>,
}

// SAFETY: the pointers refer to heap buffers that move with the batch that owns this value.
unsafe impl Send for MessageHeaders {}

impl MessageHeaders {
    pub fn new(capacity: usize) -> Self {
        // SAFETY: both types consist of integers and raw pointers, for which zero is valid.
        let (header, vector) = unsafe { std::mem::zeroed() };
        Self {
            headers: vec![header; capacity],
            addresses: vec![RawAddress::UNSPECIFIED; capacity],
            local_addresses: vec![AddressMessage::EMPTY; capacity],
            vectors: vec![vector; capacity],
        }
    }

    /// Points header `index` to its address, and to `length` bytes at `payload`.
    pub fn set_payload(&mut self, index: usize, payload: *mut u8, length: usize) {
        self.vectors[index] = libc::iovec { iov_base: payload.cast(), iov_len: length };
        let header = &mut self.headers[index].msg_hdr;
        header.msg_name = self.addresses.as_mut_ptr().wrapping_add(index).cast();
        header.msg_namelen = size_of::<RawAddress>() as _;
        header.msg_iov = self.vectors.as_mut_ptr().wrapping_add(index);
        header.msg_iovlen = 1;
    }

    /// Sets where message `index` is sent. Unless `is_best_effort`, it has the socket's traffic class.
    pub fn set_destination(&mut self, index: usize, destination: SocketAddr, is_best_effort: bool) {
        self.addresses[index] = destination.into();
        let message = &BEST_EFFORT_MESSAGES[usize::from(destination.is_ipv6())];
        let header = &mut self.headers[index].msg_hdr;
        header.msg_control = std::ptr::from_ref(message).cast_mut().cast();
        header.msg_controllen = (size_of_val(message) * usize::from(is_best_effort)) as _;
        self.local_addresses[index].prepare_send(destination, header);
    }
}
