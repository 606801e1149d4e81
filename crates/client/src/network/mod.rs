//! The client's network interfaces: their sockets, and their Wi-Fi radios.

pub mod links;
pub mod radio;
