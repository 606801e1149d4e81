//! Injects loss, delay and partitions from outside the product, with no privileges.

mod addresses;
mod poller;
mod tcp_proxy;
mod tunnel;
mod udp_proxy;

pub use addresses::{AddressTable, NodeAddresses};
pub use poller::SocketPoller;
pub use tcp_proxy::TcpProxy;
pub use tunnel::{TUNNEL_ADDRESS_COUNT, Tunnel, TunnelLayout};
pub use udp_proxy::{PeerTraffic, UdpProxy};
