//! Ethernet, IP and UDP headers.

use std::net::{IpAddr, SocketAddr};

use etherparse::{IpDscp, IpHeaders, IpNumber, Ipv4Header, Ipv6Header, PacketBuilder};
use quayvox_node::udp::VOICE_TRAFFIC_CLASS;

const HOP_LIMIT: u8 = 64;

pub(super) type MacAddress = [u8; 6];

/// What the kernel's routing and neighbour tables say about one destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct NextHop {
    pub source_mac: MacAddress,
    pub destination_mac: MacAddress,
    pub source_ip: IpAddr,
    pub source_port: u16,
}

impl NextHop {
    /// Writes `payload` to `frame` with headers and checksums, and returns the frame's length.
    pub fn write_frame(
        &self,
        destination: SocketAddr,
        payload: &[u8],
        frame: &mut [u8],
    ) -> Option<usize> {
        let ip_headers = match (self.source_ip, destination.ip()) {
            (IpAddr::V4(source), IpAddr::V4(destination)) => {
                let (source, destination) = (source.octets(), destination.octets());
                let mut header =
                    Ipv4Header::new(0, HOP_LIMIT, IpNumber::UDP, source, destination).ok()?;
                header.dscp = IpDscp::try_new(VOICE_TRAFFIC_CLASS >> 2).ok()?;
                IpHeaders::Ipv4(header, Default::default())
            }
            (IpAddr::V6(source), IpAddr::V6(destination)) => {
                let header = Ipv6Header {
                    traffic_class: VOICE_TRAFFIC_CLASS,
                    hop_limit: HOP_LIMIT,
                    source: source.octets(),
                    destination: destination.octets(),
                    ..Ipv6Header::default()
                };
                IpHeaders::Ipv6(header, Default::default())
            }
            _ => return None,
        };
        PacketBuilder::ethernet2(self.source_mac, self.destination_mac)
            .ip(ip_headers)
            .udp(self.source_port, destination.port())
            .write_to_slice(frame, payload)
            .ok()
    }
}
