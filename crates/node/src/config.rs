//! The TOML configuration file of a node.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::files::{FileError, get_parent_directory, parse_file, write_private_file};
use crate::logging::LogConfig;
pub use crate::openid_config::{OpenIdGroup, OpenIdRole, OpenIdSection};

const LOOKUP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
/// In `data_dir`: the addresses that peers reach with no NAT, one on each line.
const DIRECT_ADDRESSES_FILE_NAME: &str = "direct-addresses";

/// The node's id, role, site and peers come from its credentials file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The credentials file, which the node replaces when it renews its certificate.
    pub credentials: PathBuf,
    pub data_dir: PathBuf,
    /// A memory-backed directory that survives a process restart but not a reboot.
    pub runtime_dir: PathBuf,
    /// The UDP address to bind; the default is the node's address in the topology.
    pub listen: Option<SocketAddr>,
    /// The TCP address of the metrics, health and status endpoints; the default is none.
    pub monitoring_listen: Option<SocketAddr>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub log: LogConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub control: ControlSection,
    #[serde(default, skip_serializing_if = "is_default")]
    pub relay: RelaySection,
    #[serde(default, skip_serializing_if = "is_default")]
    pub recorder: RecorderSection,
    #[serde(default, skip_serializing_if = "is_default")]
    pub bridge: BridgeSection,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct BridgeSection {
    /// The bridge parses it. Without it, the bridge runs only radio lines.
    pub sip: Option<toml::Table>,
    /// Paths in `sip` are relative to it.
    #[serde(skip)]
    pub base_directory: PathBuf,
    /// The address of the interface for radios' IPv4 multicast; the default is the node's own.
    pub multicast_interface: Option<std::net::Ipv4Addr>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RecorderSection {
    /// Older records are deleted; the default is 30.
    pub retention_days: Option<u32>,
    /// With less free space in `data_dir`, the disk counts as full; the default is 100.
    pub min_free_mb: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ControlSection {
    /// The TCP address of the HTTPS API; the default is the node's API address in the topology.
    pub api_listen: Option<SocketAddr>,
    /// The private key of the cluster's certificate authority.
    pub ca_key: Option<PathBuf>,
    /// The operator's own HTTPS certificate chain, in PEM, for the hosts that it covers.
    pub api_certificate: Option<PathBuf>,
    /// The private key of `api_certificate`, in PEM.
    pub api_key: Option<PathBuf>,
    pub openid: Option<OpenIdSection>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RelaySection {
    /// The greatest number of forwarding threads; the default is 1.
    pub workers: Option<usize>,
    /// The least time in microseconds between two wake-ups of a busy worker; 0 wakes on arrival.
    pub batch_interval_us: Option<u64>,
    /// Whether to pin threads if the CPUs fit the workers. The default is true, except in a local
    /// cluster, whose relays would all choose the same CPUs.
    pub pin_threads: Option<bool>,
    /// Whether workers have bounded real-time priority. The default is true if the service manager
    /// grants it, as the package's unit does.
    pub realtime: Option<bool>,
    /// The default is `auto`, except in a local cluster, whose relays would compete for queues.
    pub backend: Option<Backend>,
    /// The Ethernet interface of a bypass; the default is the one that has the relay's address.
    pub interface: Option<String>,
    /// Receives voice with `AF_XDP` too, which saves about a tenth of a busy relay's CPU time. It is
    /// off because voice then skips the inbound firewall; turn it on when a relay is short of CPU.
    /// See journal/relay-fast-path.md.
    #[serde(skip_serializing_if = "is_default")]
    pub xdp_receive: bool,
    /// A file to which the relay appends one JSON line for each revision that it applies.
    pub revision_log: Option<PathBuf>,
    /// Whether to serve the worker's page on the TCP port of the relay's address; the default is true.
    pub serves_page: Option<bool>,
    /// The operator's own HTTPS certificate chain for the page, in PEM.
    pub page_certificate: Option<PathBuf>,
    /// The private key of `page_certificate`, in PEM.
    pub page_key: Option<PathBuf>,
}

/// How a relay sends voice. See journal/relay-fast-path.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Backend {
    /// `AF_XDP` while that skips no firewall rule, NAT, IPsec or traffic shaping; otherwise sockets.
    Auto,
    Socket,
    /// Always skips the firewall, NAT and IPsec, but keeps traffic shaping and packet capture.
    AfPacket,
    /// Always skips all of those.
    AfXdp,
}

impl std::fmt::Display for Backend {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for Backend {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Returns the address of `node`, or that of its DNS name if only that is on this host. A hosts file
/// often maps the host's own name to loopback, which no other host reaches.
pub fn find_local_address(node: &quayvox_routing::Node) -> SocketAddr {
    let resolved = std::iter::once_with(|| crate::renewal::resolve_host(node)).flatten();
    let resolved = resolved.filter(|address| !address.ip().is_loopback());
    std::iter::once(node.address).chain(resolved).find(is_local_address).unwrap_or(node.address)
}

/// A successful `bind` alone proves nothing under `ip_nonlocal_bind`.
pub fn is_local_address(address: &SocketAddr) -> bool {
    let has_address = |interface: nix::ifaddrs::InterfaceAddress| {
        interface.address.is_some_and(|own| match address {
            SocketAddr::V4(address) => {
                own.as_sockaddr_in().is_some_and(|own| own.ip() == *address.ip())
            }
            SocketAddr::V6(address) => {
                own.as_sockaddr_in6().is_some_and(|own| own.ip() == *address.ip())
            }
        })
    };
    // A service that may not use netlink cannot list the interfaces.
    std::net::UdpSocket::bind((address.ip(), 0)).is_ok()
        && (address.ip().is_loopback()
            || nix::ifaddrs::getifaddrs()
                .map_or(true, |mut interfaces| interfaces.any(has_address)))
}

impl NodeConfig {
    /// Like [`find_local_address`]. With `listen`, the node can start without an answer from DNS.
    pub fn find_node_address(&self, node: &quayvox_routing::Node) -> SocketAddr {
        if self.listen.is_none() || node.host.is_none() {
            return find_local_address(node);
        }
        let ((sender, receiver), own_node) = (std::sync::mpsc::channel(), node.clone());
        std::thread::spawn(move || sender.send(find_local_address(&own_node)));
        receiver.recv_timeout(LOOKUP_TIMEOUT).unwrap_or(node.address)
    }

    /// Returns the UDP address to bind. A wildcard socket may reply from any of the host's addresses,
    /// which peers ignore, so it is replaced by `advertised`'s IP address if the host has that.
    pub fn resolve_listen_address(&self, advertised: SocketAddr) -> SocketAddr {
        match self.listen {
            Some(listen) if listen.ip().is_unspecified() && is_local_address(&advertised) => {
                (advertised.ip(), listen.port()).into()
            }
            listen => listen.unwrap_or(advertised),
        }
    }

    /// Returns whether `bound` may replace the listed address of `node` after a move by DNS. With
    /// `listen`, the node must once have bound the listed one, which may otherwise be a NAT's.
    pub fn record_bound_address(&self, node: &quayvox_routing::Node, bound: SocketAddr) -> bool {
        let path = self.data_dir.join(DIRECT_ADDRESSES_FILE_NAME);
        let stored = std::fs::read_to_string(&path).unwrap_or_default();
        let is_direct = self.listen.is_none()
            || bound == node.address
            || !bound.ip().is_unspecified()
                && stored.lines().any(|line| line.parse() == Ok(node.address));
        let text = format!("{}\n{bound}\n", node.address);
        if is_direct
            && node.host.is_some()
            && text != stored
            && let Err(error) = write_private_file(&path, text.as_bytes())
        {
            tracing::warn!(%error, "cannot store the bound address");
        }
        is_direct
    }

    pub fn new(credentials: PathBuf, data_dir: PathBuf, runtime_dir: PathBuf) -> Self {
        Self { credentials, data_dir, runtime_dir, ..Self::default() }
    }

    /// Parses `text`, and resolves relative paths against `base_directory`.
    pub fn from_toml(text: &str, base_directory: &Path) -> Result<Self, toml::de::Error> {
        let mut config: Self = toml::from_str(text)?;
        let required = [&mut config.credentials, &mut config.data_dir, &mut config.runtime_dir];
        let optional = [
            &mut config.control.ca_key,
            &mut config.control.api_certificate,
            &mut config.control.api_key,
            &mut config.relay.revision_log,
            &mut config.relay.page_certificate,
            &mut config.relay.page_key,
        ];
        let openid = config.control.openid.iter_mut().flat_map(OpenIdSection::iter_paths);
        for path in required.into_iter().chain(optional.into_iter().flatten()).chain(openid) {
            *path = base_directory.join(&path);
        }
        if config.bridge.sip.is_some() {
            config.bridge.base_directory = base_directory.into();
        }
        Ok(config)
    }

    /// Reads `path`. Relative paths in the file are relative to its directory.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        parse_file(path, "node configuration", |text| {
            Self::from_toml(text, get_parent_directory(path))
        })
    }

    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let text = toml::to_string(self).map_err(|error| FileError::Write {
            path: path.into(),
            cause: std::io::Error::other(error),
        })?;
        write_private_file(path, text.as_bytes())
    }
}

#[test]
fn only_a_node_that_bound_its_listed_address_reports_a_move() {
    use quayvox_routing::{Node, NodeId, Role, SiteId};
    let [first, second, third] = [1, 2, 3].map(|host| SocketAddr::from(([192, 0, 2, host], 7400)));
    let directory = tempfile::tempdir().unwrap();
    let record_address = |address, bound| {
        let (listen, data_dir) = (Some(bound), directory.path().into());
        let node = Node {
            id: NodeId(1),
            name: "relay".into(),
            role: Role::Relay,
            site: SiteId(1),
            address,
            api_address: None,
            draining: false,
            host: Some("relay.example".into()),
            room: None,
        };
        NodeConfig { listen, data_dir, ..NodeConfig::default() }.record_bound_address(&node, bound)
    };
    assert!(!record_address(first, second));
    assert!(record_address(first, first));
    assert!(record_address(first, second));
    assert!(record_address(second, third));
    assert!(!record_address(first, third));
}
