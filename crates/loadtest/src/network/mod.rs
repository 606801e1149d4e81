//! Injects loss, delay and partitions from outside the product, with no privileges.

mod paths;
mod poller;
mod tcp_proxy;
mod tunnel;
mod udp_proxy;

pub use paths::{AddressTable, NodeAddresses, WiredPaths};
pub use poller::SocketPoller;
pub use tcp_proxy::TcpProxy;
pub use tunnel::{TUNNEL_ADDRESS_COUNT, Tunnel, TunnelLayout};
pub use udp_proxy::{PeerTraffic, UdpProxy};
