//! Ethernet, IP and UDP headers.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};

use etherparse::{
    Ethernet2Header, IpDscp, IpHeaders, IpNumber, IpSlice, Ipv4Header, Ipv6Header, PacketBuilder,
    UdpSlice,
};
use quayvox_node::udp::VOICE_TRAFFIC_CLASS;

const HOP_LIMIT: u8 = 64;
/// Fits the IPv4 packet of 576 bytes that any link must carry. Routers may fragment a longer one.
pub(super) const MAX_UNFRAGMENTED_SIZE: usize = 548;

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
                if payload.len() > MAX_UNFRAGMENTED_SIZE {
                    // The authentication tag at the end is as good as a random identifier.
                    header.identification = u16::from_be_bytes(*payload.last_chunk()?);
                    header.dont_fragment = false;
                }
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

/// Returns the source and the payload of the UDP datagram in an untagged `frame`. It verifies no
/// checksum, because voice is authenticated.
#[inline]
pub(super) fn parse_frame(
    frame: &mut [u8],
    interface_index: u32,
) -> Option<(SocketAddr, &mut [u8])> {
    let packet = IpSlice::from_slice(frame.get(Ethernet2Header::LEN..)?).ok()?;
    let datagram = UdpSlice::from_slice(packet.payload().payload).ok()?;
    let source = match packet.source_addr() {
        IpAddr::V6(ip) if ip.is_unicast_link_local() => {
            SocketAddrV6::new(ip, datagram.source_port(), 0, interface_index).into()
        }
        ip => (ip, datagram.source_port()).into(),
    };
    let payload = datagram.payload();
    let (offset, length) = (payload.as_ptr().addr() - frame.as_ptr().addr(), payload.len());
    Some((source, &mut frame[offset..][..length]))
}

#[cfg(test)]
mod tests {
    use etherparse::Ipv4HeaderSlice;

    use super::*;

    #[test]
    fn routers_may_fragment_a_frame_that_exceeds_the_smallest_mtu() {
        let destination = SocketAddr::from(([192, 0, 2, 2], 7400));
        let (source_mac, destination_mac, source_ip) = ([2; 6], [4; 6], destination.ip());
        let next_hop = NextHop { source_mac, destination_mac, source_ip, source_port: 7400 };
        let headers = [548, 549].map(|length| {
            let mut frame = [0; 1500];
            next_hop.write_frame(destination, &vec![1; length], &mut frame).unwrap();
            let header = Ipv4HeaderSlice::from_slice(&frame[Ethernet2Header::LEN..]).unwrap();
            (header.total_len(), header.dont_fragment(), header.identification())
        });
        assert_eq!(headers, [(576, true, 0), (577, false, 0x0101)]);
    }
}
