//! Lookups in the kernel's link, routing and neighbour tables.

use std::io;
use std::net::IpAddr;

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::link::{LinkAttribute, LinkLayerType, LinkMessage};
use netlink_packet_route::neighbour::{NeighbourAddress, NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;
use quayvox_node::udp::VOICE_TRAFFIC_CLASS;

use super::frame::MacAddress;

pub(super) struct Route {
    pub interface_index: u32,
    pub source: IpAddr,
    /// The gateway, or the destination if it is on the link.
    pub neighbour: IpAddr,
}

pub(super) struct RouteSocket {
    pub socket: Socket,
    buffer: Vec<u8>,
}

impl RouteSocket {
    /// Opens a non-blocking socket that receives the notifications of `groups`.
    pub fn open(groups: &[u32]) -> io::Result<Self> {
        let socket = Socket::new(libc::NETLINK_ROUTE)?;
        socket.bind_auto()?;
        socket.set_nonblocking(true)?;
        groups.iter().try_for_each(|&group| socket.add_membership(group))?;
        Ok(Self { socket, buffer: vec![0; 32 << 10] })
    }

    pub fn receive_message(&mut self) -> io::Result<RouteNetlinkMessage> {
        let length = self.socket.recv(&mut self.buffer, 0)?;
        let message = NetlinkMessage::deserialize(&self.buffer[..length]);
        match message.map_err(io::Error::other)?.payload {
            NetlinkPayload::InnerMessage(message) => Ok(message),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }

    /// The kernel queues its reply before `send` returns.
    fn send_request(&mut self, request: RouteNetlinkMessage) -> Option<RouteNetlinkMessage> {
        let (mut message, mut bytes) = (NetlinkMessage::from(request), Vec::new());
        message.header.flags = NLM_F_REQUEST;
        message.emit(&mut bytes).ok()?;
        self.socket.send(&bytes, 0).ok()?;
        self.receive_message().ok()
    }

    /// Returns `None` unless `interface_index` is an Ethernet interface.
    pub fn find_interface_mac(&mut self, interface_index: u32) -> Option<MacAddress> {
        let mut request = LinkMessage::default();
        request.header.index = interface_index;
        let reply = self.send_request(RouteNetlinkMessage::GetLink(request))?;
        let RouteNetlinkMessage::NewLink(link) = reply else { return None };
        let mac = link.attributes.into_iter().find_map(|attribute| match attribute {
            LinkAttribute::Address(mac) => mac.try_into().ok(),
            _ => None,
        });
        mac.filter(|_| link.header.link_layer_type == LinkLayerType::Ether)
    }

    /// Returns `None` unless the route is plain unicast. The kernel picks an unspecified `source`.
    pub fn find_route(&mut self, source: IpAddr, destination: IpAddr) -> Option<Route> {
        let mut request = RouteMessage::default();
        let prefix_length = if destination.is_ipv4() { 32 } else { 128 };
        request.header.address_family = get_family(destination);
        request.header.tos = VOICE_TRAFFIC_CLASS;
        request.header.destination_prefix_length = prefix_length;
        request.attributes.push(RouteAttribute::Destination(destination.into()));
        if !source.is_unspecified() {
            request.header.source_prefix_length = prefix_length;
            request.attributes.push(RouteAttribute::Source(source.into()));
        }
        let reply = self.send_request(RouteNetlinkMessage::GetRoute(request))?;
        let RouteNetlinkMessage::NewRoute(reply) = reply else { return None };
        let mut route = Route { interface_index: 0, source, neighbour: destination };
        for attribute in reply.attributes {
            match attribute {
                RouteAttribute::Oif(index) => route.interface_index = index,
                RouteAttribute::Gateway(gateway) => route.neighbour = convert_address(gateway)?,
                RouteAttribute::PrefSource(address) if source.is_unspecified() => {
                    route.source = convert_address(address)?;
                }
                RouteAttribute::Via(_) | RouteAttribute::Encap(_) => return None,
                _ => {}
            }
        }
        (reply.header.kind == RouteType::Unicast && !route.source.is_unspecified()).then_some(route)
    }

    pub fn find_neighbour_mac(
        &mut self,
        interface_index: u32,
        neighbour: IpAddr,
    ) -> Option<MacAddress> {
        let mut request = NeighbourMessage::default();
        request.header.family = get_family(neighbour);
        request.header.ifindex = interface_index;
        request.attributes.push(NeighbourAttribute::Destination(neighbour.into()));
        match self.send_request(RouteNetlinkMessage::GetNeighbour(request))? {
            RouteNetlinkMessage::NewNeighbour(reply) => Some(parse_neighbour(reply)?.1),
            _ => None,
        }
    }
}

/// Returns `None` for an unresolved entry, from which the kernel omits the link-layer address.
pub(super) fn parse_neighbour(message: NeighbourMessage) -> Option<(IpAddr, MacAddress)> {
    let (mut ip, mut mac) = (None, None);
    for attribute in message.attributes {
        match attribute {
            NeighbourAttribute::Destination(NeighbourAddress::Inet(v4)) => ip = Some(v4.into()),
            NeighbourAttribute::Destination(NeighbourAddress::Inet6(v6)) => ip = Some(v6.into()),
            NeighbourAttribute::LinkLayerAddress(bytes) => mac = bytes.try_into().ok(),
            _ => {}
        }
    }
    ip.zip(mac)
}

fn get_family(address: IpAddr) -> AddressFamily {
    if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 }
}

fn convert_address(address: RouteAddress) -> Option<IpAddr> {
    match address {
        RouteAddress::Inet(address) => Some(address.into()),
        RouteAddress::Inet6(address) => Some(address.into()),
        _ => None,
    }
}
