//! Netlink sockets, and lookups in the kernel's link, address, routing and neighbour tables.

use std::io;
use std::net::{IpAddr, SocketAddr};

use netlink_packet_core::{
    Emitable, NLM_F_DUMP, NLM_F_REQUEST, NetlinkDeserializable, NetlinkMessage,
    NetlinkMessagePayload, NetlinkPayload,
};
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_packet_route::link::{LinkAttribute, LinkLayerType, LinkMessage};
use netlink_packet_route::neighbour::{NeighbourAddress, NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteMessage, RouteMetric, RouteType,
};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage};
use netlink_sys::Socket;
use quayvox_node::udp::VOICE_TRAFFIC_CLASS;

use super::frame::MacAddress;

/// Holds the notifications of a firewall's reload with tens of thousands of rules.
const NOTIFICATION_BUFFER_SIZE: usize = 8 << 20;

pub(super) struct Route {
    pub interface_index: u32,
    pub source: IpAddr,
    /// The gateway, or the destination if it is on the link.
    pub neighbour: IpAddr,
    pub mtu: u32,
}

pub(super) struct Interface {
    pub index: u32,
    pub name: String,
    /// `None` unless it is an Ethernet interface.
    pub mac: Option<MacAddress>,
    pub mtu: u32,
    /// The device may use fewer.
    pub max_queue_count: u32,
}

pub(super) struct NetlinkSocket {
    pub socket: Socket,
    buffer: Vec<u8>,
}

impl NetlinkSocket {
    /// Opens a non-blocking socket that receives the notifications of `groups`.
    pub fn open(protocol: i32, groups: &[u32]) -> io::Result<Self> {
        let socket = Socket::new(protocol)?;
        socket.bind_auto()?;
        socket.set_nonblocking(true)?;
        socket.set_rx_buf_sz(NOTIFICATION_BUFFER_SIZE)?;
        groups.iter().try_for_each(|&group| socket.add_membership(group))?;
        Ok(Self { socket, buffer: vec![0; 64 << 10] })
    }

    /// Returns all entries of the table that `request` names.
    pub fn dump_table<Message: NetlinkMessagePayload + NetlinkDeserializable>(
        protocol: i32,
        request: Message,
    ) -> io::Result<Vec<Message>> {
        Self::open(protocol, &[])?.send_request(request, NLM_F_DUMP)
    }

    /// Returns the queued messages. Fails if the kernel has dropped one, or reports an error.
    pub fn receive_all<Message: NetlinkDeserializable>(&mut self) -> io::Result<Vec<Message>> {
        let mut messages = Vec::new();
        loop {
            let mut bytes = match self.socket.recv(&mut self.buffer, 0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(messages),
                result => &self.buffer[..result?],
            };
            while !bytes.is_empty() {
                let message = NetlinkMessage::deserialize(bytes).map_err(io::Error::other)?;
                let size = (message.header.length as usize).next_multiple_of(4);
                bytes = bytes.get(size..).unwrap_or_default();
                match message.payload {
                    NetlinkPayload::InnerMessage(message) => messages.push(message),
                    NetlinkPayload::Error(error) => return Err(error.into()),
                    NetlinkPayload::Done(done) if let Some(code @ ..0) = done.code => {
                        return Err(io::Error::from_raw_os_error(-code));
                    }
                    _ => {}
                }
            }
        }
    }

    /// The kernel queues its reply before `send` returns, and continues a dump during each `recv`.
    pub fn send_request<Message: NetlinkMessagePayload + NetlinkDeserializable>(
        &mut self,
        request: Message,
        flags: u16,
    ) -> io::Result<Vec<Message>> {
        let payload = NetlinkPayload::InnerMessage(request);
        let (mut message, mut bytes) =
            (NetlinkMessage::new(Default::default(), payload), Vec::new());
        message.header.flags = NLM_F_REQUEST | flags;
        message.emit(&mut bytes).map_err(io::Error::other)?;
        self.socket.send(&bytes, 0)?;
        self.receive_all()
    }

    fn find_entry(&mut self, request: RouteNetlinkMessage) -> Option<RouteNetlinkMessage> {
        self.send_request(request, 0).ok()?.pop()
    }

    pub fn find_interface(&mut self, index: u32) -> Option<Interface> {
        let mut request = LinkMessage::default();
        request.header.index = index;
        let reply = self.find_entry(RouteNetlinkMessage::GetLink(request))?;
        let RouteNetlinkMessage::NewLink(link) = reply else { return None };
        let mut interface =
            Interface { index, name: String::new(), mac: None, mtu: 0, max_queue_count: 1 };
        for attribute in link.attributes {
            match attribute {
                LinkAttribute::IfName(name) => interface.name = name,
                LinkAttribute::Mtu(mtu) => interface.mtu = mtu,
                LinkAttribute::NumTxQueues(count) => interface.max_queue_count = count,
                LinkAttribute::Address(mac)
                    if link.header.link_layer_type == LinkLayerType::Ether =>
                {
                    interface.mac = mac.try_into().ok()
                }
                _ => {}
            }
        }
        Some(interface)
    }

    /// Returns the index of the interface that has the address `ip`.
    pub fn find_address_owner(&mut self, ip: IpAddr) -> io::Result<Option<u32>> {
        let request = RouteNetlinkMessage::GetAddress(AddressMessage::default());
        let expected = AddressAttribute::Address(ip);
        Ok(self.send_request(request, NLM_F_DUMP)?.into_iter().find_map(|message| match message {
            RouteNetlinkMessage::NewAddress(entry) if entry.attributes.contains(&expected) => {
                Some(entry.header.index)
            }
            _ => None,
        }))
    }

    /// Returns `None` unless the route is plain unicast. The kernel picks an unspecified `source`.
    pub fn find_route(&mut self, source: SocketAddr, destination: IpAddr) -> Option<Route> {
        let (source, source_port) = (source.ip(), source.port());
        let mut request = RouteMessage::default();
        let prefix_length = if destination.is_ipv4() { 32 } else { 128 };
        request.header.address_family = get_family(destination);
        request.header.tos = VOICE_TRAFFIC_CLASS;
        request.header.destination_prefix_length = prefix_length;
        request.attributes.push(RouteAttribute::Destination(destination.into()));
        request.attributes.push(RouteAttribute::IpProtocol(IpProtocol::Udp));
        request.attributes.push(RouteAttribute::Sport(source_port));
        if !source.is_unspecified() {
            request.header.source_prefix_length = prefix_length;
            request.attributes.push(RouteAttribute::Source(source.into()));
        }
        let reply = self.find_entry(RouteNetlinkMessage::GetRoute(request))?;
        let RouteNetlinkMessage::NewRoute(reply) = reply else { return None };
        let mut route = Route { interface_index: 0, source, neighbour: destination, mtu: u32::MAX };
        for attribute in reply.attributes {
            match attribute {
                RouteAttribute::Oif(index) => route.interface_index = index,
                RouteAttribute::Gateway(gateway) => route.neighbour = convert_address(gateway)?,
                RouteAttribute::PrefSource(address) if source.is_unspecified() => {
                    route.source = convert_address(address)?;
                }
                RouteAttribute::Metrics(metrics) => {
                    for metric in metrics {
                        if let RouteMetric::Mtu(mtu @ 1..) = metric {
                            route.mtu = mtu;
                        }
                    }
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
        match self.find_entry(RouteNetlinkMessage::GetNeighbour(request))? {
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
