//! The structs of `include/quayvox.h`.

use std::ffi::c_char;
use std::net::{IpAddr, SocketAddr};

use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;

pub const ABI_VERSION: u32 = 1;
pub const MAX_SAMPLE_COUNT: usize = 48_000;

#[repr(C)]
pub struct Options {
    pub abi_version: u32,
    pub credentials_path: *const c_char,
    pub state_path: *const c_char,
    pub site: *const c_char,
    pub channel: *const c_char,
    pub input_latency_us: u32,
    pub output_latency_us: u32,
    pub is_listen_only: bool,
    pub has_second_link: bool,
}

#[derive(Clone, Copy)]
#[repr(C)]
pub struct Address {
    ip: [u8; 16],
    port: u16,
    is_ipv6: bool,
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        let bits = match address.ip() {
            IpAddr::V4(ip) => u128::from(ip.to_bits()) << 96,
            IpAddr::V6(ip) => ip.to_bits(),
        };
        Self { ip: bits.to_be_bytes(), port: address.port(), is_ipv6: address.is_ipv6() }
    }
}

impl From<Address> for SocketAddr {
    fn from(Address { ip, port, is_ipv6 }: Address) -> Self {
        let ip: IpAddr = if is_ipv6 { ip.into() } else { [ip[0], ip[1], ip[2], ip[3]].into() };
        // A dual-stack socket reports an IPv4 source as a mapped IPv6 address.
        Self::new(ip.to_canonical(), port)
    }
}

#[repr(C)]
pub struct Datagram {
    pub destination: Address,
    pub uses_link: [bool; 2],
    pub is_best_effort: bool,
    pub length: usize,
    pub bytes: [u8; MAX_DATAGRAM_SIZE],
}
