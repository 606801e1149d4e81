//! Keeps each link's socket bound to its interface, which may appear, vanish or change address.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::time::Duration;

use nix::ifaddrs::getifaddrs;
use nix::net::if_::{InterfaceFlags, if_nametoindex};
use quayvox_headset::LinkIndex;
use quayvox_node::udp::bind_interface_socket;

use super::link_sockets::{Binding, LinkSockets};
use crate::context::{Context, Input};
use crate::notice::Notice;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// How the command line names a link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkSource {
    Address(SocketAddr),
    Interface(String),
}

/// Yields the name and each address of each interface that is not a loopback.
fn iter_addresses() -> impl Iterator<Item = (String, IpAddr)> {
    getifaddrs().into_iter().flatten().filter_map(|entry| {
        let address =
            entry.address.filter(|_| !entry.flags.contains(InterfaceFlags::IFF_LOOPBACK))?;
        let ipv4 = address.as_sockaddr_in().map(|address| address.ip().into());
        Some((
            entry.interface_name,
            ipv4.or(address.as_sockaddr_in6().map(|address| address.ip().into()))?,
        ))
    })
}

impl LinkSource {
    /// Returns `None` while the interface is absent, and for a wildcard or loopback address.
    pub fn find_interface_index(&self) -> Option<NonZeroU32> {
        let name = match self {
            Self::Address(address) => &iter_addresses().find(|(_, ip)| *ip == address.ip())?.0,
            Self::Interface(name) => name,
        };
        NonZeroU32::new(if_nametoindex(name.as_str()).ok()?)
    }

    fn resolve_binding(&self, wildcard: SocketAddr, relay: Option<SocketAddr>) -> Option<Binding> {
        let interface_index = self.find_interface_index();
        let mut addresses = match self {
            Self::Address(address) => vec![*address],
            Self::Interface(name) => {
                interface_index?;
                // IPv4 policy routing matches a source address only if the socket is bound to it.
                let is_usable =
                    |ip| matches!(ip, IpAddr::V4(ip) if wildcard.is_ipv4() && !ip.is_link_local());
                let own = iter_addresses().filter(|(other, ip)| other == name && is_usable(*ip));
                own.map(|(_, ip)| (ip, 0).into()).collect()
            }
        };
        if addresses.is_empty() {
            addresses.push(wildcard);
        } else if addresses.len() > 1 {
            let routed =
                relay.and_then(|relay| find_source_address(wildcard, interface_index, relay).ok());
            addresses.sort_by_key(|address| Some(address.ip()) != routed);
        }
        Some(Binding { addresses, interface_index })
    }
}

/// Returns the source address that the kernel's routes give to `relay`. It sends nothing.
fn find_source_address(
    wildcard: SocketAddr,
    interface_index: Option<NonZeroU32>,
    relay: SocketAddr,
) -> io::Result<IpAddr> {
    let socket = bind_interface_socket(wildcard, interface_index)?;
    socket.connect(relay)?;
    Ok(socket.local_addr()?.ip())
}

impl std::fmt::Display for LinkSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Address(address) => write!(formatter, "--bind {address}"),
            Self::Interface(name) => write!(formatter, "--interface {name}"),
        }
    }
}

struct LinkWatcher {
    source: LinkSource,
    wildcard: SocketAddr,
    relay: Option<SocketAddr>,
    binding: Option<Binding>,
}

impl LinkWatcher {
    /// Returns a new socket if the link is present, and its interface or addresses have changed.
    fn try_rebind(&mut self) -> io::Result<Option<LinkSockets>> {
        let binding = self.source.resolve_binding(self.wildcard, self.relay);
        let Some(binding) = binding.filter(|binding| Some(binding) != self.binding.as_ref()) else {
            return Ok(None);
        };
        match LinkSockets::open(binding.clone()) {
            Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => Ok(None),
            result => result.inspect(|_| self.binding = Some(binding)).map(Some),
        }
    }
}

/// Returns the sockets of the links that are present, and sends later ones as `Input::LinkSocket`.
/// `wildcard` has the IP version of the relays, and the route to `relay` selects a source address.
pub fn open_links(
    sources: &[LinkSource],
    wildcard: SocketAddr,
    relay: Option<SocketAddr>,
    context: &Context,
) -> io::Result<[Option<LinkSockets>; 2]> {
    let open_single_link = |address| {
        Ok([
            Some(LinkSockets::open(Binding { addresses: vec![address], interface_index: None })?),
            None,
        ])
    };
    match sources {
        [] => return open_single_link(wildcard),
        [LinkSource::Address(address)] => return open_single_link(*address),
        _ => {}
    }
    let (mut sockets, mut watchers) = ([None, None], Vec::new());
    for (socket, source) in sockets.iter_mut().zip(sources) {
        let mut watcher = LinkWatcher { source: source.clone(), wildcard, relay, binding: None };
        *socket = watcher.try_rebind()?;
        if socket.is_none() {
            let message = format!("{source} is absent; the client uses it once it appears");
            context.publish_notice(Notice::Log { message });
        }
        watchers.push(watcher);
    }
    let context = context.clone();
    std::thread::Builder::new().name("links".into()).spawn(move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            for (link, watcher) in LinkIndex::ALL.into_iter().zip(&mut watchers) {
                // After an error, the engine reports the link as lost, and the next poll retries.
                if let Ok(Some(socket)) = watcher.try_rebind() {
                    context.send_input(Input::LinkSocket(link, socket));
                }
            }
        }
    })?;
    Ok(sockets)
}
