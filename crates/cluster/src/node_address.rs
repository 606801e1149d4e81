//! A node's address as an operator writes it.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::Context;
use serde::Deserialize;

/// An IP address or a DNS name, with a port. Parsing resolves a name, so that nodes and headsets
/// also have an address that needs no DNS.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct NodeAddress {
    pub socket: SocketAddr,
    pub host: Option<String>,
}

impl From<SocketAddr> for NodeAddress {
    fn from(socket: SocketAddr) -> Self {
        Self { socket, host: None }
    }
}

impl std::str::FromStr for NodeAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        if let Ok(socket) = text.parse::<SocketAddr>() {
            return Ok(socket.into());
        }
        let resolve_name = || {
            let socket = text.to_socket_addrs().ok()?.min_by_key(SocketAddr::is_ipv6)?;
            Some(Self { socket, host: Some(text.rsplit_once(':')?.0.into()) })
        };
        resolve_name().with_context(|| {
            format!("address must be an IP address or a DNS name that resolves, with a port, got {text:?}")
        })
    }
}

impl TryFrom<String> for NodeAddress {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}
