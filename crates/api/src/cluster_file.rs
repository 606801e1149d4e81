//! `cluster.json`: how to reach a cluster and, for a local one, how to restart its nodes.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use quayvox_routing::{Node, Role, Topology};
use serde::{Deserialize, Serialize};

use crate::ClientConfig;

/// The longest that a DNS outage delays a client.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterFile {
    pub format_version: u32,
    /// The cluster CA's certificate, in PEM.
    pub ca_certificate: String,
    /// An API token. A file that holds one must be readable by its owner only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    pub nodes: Vec<ClusterNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterNode {
    pub name: String,
    pub role: Role,
    /// The site's name.
    pub site: String,
    /// The UDP address for QUIC and voice.
    pub address: SocketAddr,
    /// The HTTPS address of a control node.
    #[serde(default)]
    pub api_address: Option<SocketAddr>,
    /// The node's DNS name.
    #[serde(default)]
    pub host: Option<String>,
    /// The address at which a bridge of `quayvox dev` takes calls.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sip_address: Option<SocketAddr>,
    /// The process that `quayvox dev` started.
    #[serde(default)]
    pub pid: Option<u32>,
    #[serde(default)]
    pub data_dir: PathBuf,
    #[serde(default)]
    pub runtime_dir: PathBuf,
    /// The argument list that starts this node.
    #[serde(default)]
    pub command: Vec<String>,
}

impl ClusterNode {
    /// Describes `node` of `topology`, with no local process.
    pub fn new(node: &Node, topology: &Topology) -> Self {
        Self {
            name: node.name.to_string(),
            role: node.role,
            site: topology.sites[&node.site].name.to_string(),
            address: node.address,
            api_address: node.api_address,
            host: node.host.as_deref().map(Into::into),
            sip_address: None,
            pid: None,
            data_dir: PathBuf::new(),
            runtime_dir: PathBuf::new(),
            command: Vec::new(),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ClusterFileError {
    #[error("cannot read cluster file {0:?}: {1}; `quayvox dev` or `quayvox init` writes it")]
    Read(PathBuf, std::io::Error),
    #[error("{0:?} is not a valid cluster file: {1}")]
    Parse(PathBuf, serde_json::Error),
    #[error("format_version of cluster file {0:?} must be 1, got {1}; upgrade quayvox")]
    UnsupportedVersion(PathBuf, u32),
}

impl ClusterFile {
    pub const FORMAT_VERSION: u32 = 1;

    pub fn read_file(path: &Path) -> Result<Self, ClusterFileError> {
        let bytes =
            std::fs::read(path).map_err(|error| ClusterFileError::Read(path.into(), error))?;
        let file: Self = serde_json::from_slice(&bytes)
            .map_err(|error| ClusterFileError::Parse(path.into(), error))?;
        if file.format_version != Self::FORMAT_VERSION {
            return Err(ClusterFileError::UnsupportedVersion(path.into(), file.format_version));
        }
        Ok(file)
    }

    /// Lists each control node's address, and any other that its DNS name has now.
    pub fn to_client_config(&self) -> ClientConfig {
        let (mut addresses, (sender, answers)) = (Vec::new(), std::sync::mpsc::channel());
        for node in self.nodes.iter().filter(|node| node.role == Role::Control) {
            addresses.extend(node.api_address);
            if let Some((host, address)) = node.host.clone().zip(node.api_address) {
                let sender = sender.clone();
                std::thread::spawn(move || sender.send((host, address.port()).to_socket_addrs()));
            }
        }
        drop(sender);
        let deadline = Instant::now() + LOOKUP_TIMEOUT;
        let answers = std::iter::from_fn(|| answers.recv_timeout(deadline - Instant::now()).ok());
        for address in answers.flatten().flatten() {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        ClientConfig::new(addresses, self.ca_certificate.clone(), self.token.clone())
    }
}
