//! The client's network interfaces: their sockets, and their Wi-Fi radios.

pub mod link_sockets;
pub mod links;
pub mod radio;
mod silent_flows;
