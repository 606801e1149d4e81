//! Ethernet, IP and UDP headers.

use std::io::Write;
use std::net::{IpAddr, SocketAddr, SocketAddrV6};

use etherparse::{
    EtherType, Ethernet2Header, IpDscp, IpNumber, IpSlice, Ipv4Header, Ipv6Header, UdpHeader,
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
    /// The lower of the interface's and the route's.
    pub mtu: u16,
}

impl NextHop {
    /// Writes `payload` to `frame` with headers and checksums, and returns the frame's length.
    /// Returns `None` for a datagram that the kernel must fragment.
    pub fn write_frame(
        &self,
        destination: SocketAddr,
        payload: &[u8],
        frame: &mut [u8],
    ) -> Option<usize> {
        // `PacketBuilder` would copy kilobytes of empty extension headers for each frame.
        let ports = (self.source_port, destination.port());
        let udp_length = u16::try_from(UdpHeader::LEN + payload.len()).ok()?;
        let (ethernet, mut rest) = frame.split_first_chunk_mut::<{ Ethernet2Header::LEN }>()?;
        let capacity = rest.len();
        let (ether_type, udp) = match (self.source_ip, destination.ip()) {
            (IpAddr::V4(source), IpAddr::V4(destination)) => {
                let (source, destination) = (source.octets(), destination.octets());
                let mut header =
                    Ipv4Header::new(udp_length, HOP_LIMIT, IpNumber::UDP, source, destination)
                        .ok()?;
                header.dscp = IpDscp::try_new(VOICE_TRAFFIC_CLASS >> 2).ok()?;
                if payload.len() > MAX_UNFRAGMENTED_SIZE {
                    // The authentication tag at the end is as good as a random identifier.
                    header.identification = u16::from_be_bytes(*payload.last_chunk()?);
                    header.dont_fragment = false;
                }
                header.write(&mut rest).ok()?;
                (EtherType::IPV4, UdpHeader::with_ipv4_checksum(ports.0, ports.1, &header, payload))
            }
            (IpAddr::V6(source), IpAddr::V6(destination)) => {
                let header = Ipv6Header {
                    traffic_class: VOICE_TRAFFIC_CLASS,
                    payload_length: udp_length,
                    next_header: IpNumber::UDP,
                    hop_limit: HOP_LIMIT,
                    source: source.octets(),
                    destination: destination.octets(),
                    ..Ipv6Header::default()
                };
                header.write(&mut rest).ok()?;
                (EtherType::IPV6, UdpHeader::with_ipv6_checksum(ports.0, ports.1, &header, payload))
            }
            _ => return None,
        };
        let (source, destination) = (self.source_mac, self.destination_mac);
        *ethernet = Ethernet2Header { source, destination, ether_type }.to_bytes();
        udp.ok()?.write(&mut rest).ok()?;
        rest.write_all(payload).ok()?;
        let packet_length = capacity - rest.len();
        (packet_length <= self.mtu.into()).then_some(Ethernet2Header::LEN + packet_length)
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
        let next_hop =
            NextHop { source_mac, destination_mac, source_ip, source_port: 7400, mtu: 1500 };
        let headers = [548, 549].map(|length| {
            let mut frame = [0; 1500];
            next_hop.write_frame(destination, &vec![1; length], &mut frame).unwrap();
            let header = Ipv4HeaderSlice::from_slice(&frame[Ethernet2Header::LEN..]).unwrap();
            (header.total_len(), header.dont_fragment(), header.identification())
        });
        assert_eq!(headers, [(576, true, 0), (577, false, 0x0101)]);
    }
}
