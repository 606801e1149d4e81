//! Injects loss, delay and partitions from outside the product, with no privileges.

mod addresses;
mod device_sockets;
mod environment;
mod poller;
mod stray_sender;
mod tcp_proxy;
mod tunnel;
mod udp_proxy;

pub use addresses::{AddressTable, NodeAddresses, TunnelLayout};
pub use device_sockets::DeviceSockets;
pub use environment::{Environment, RunEvent};
pub use poller::SocketPoller;
pub use stray_sender::start_stray_sender;
pub use tcp_proxy::TcpProxy;
pub use tunnel::{TUNNEL_ADDRESS_COUNT, Tunnel};
pub use udp_proxy::UdpProxy;
