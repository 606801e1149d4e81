//! The operator's description of a new cluster.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use quayvox_node::NodeConfig;
use quayvox_node::files::{FileError, parse_file};
use quayvox_routing::operation::{AddNode, SetNodeHost, SetNodeRoom};
use quayvox_routing::{Change, Operation, Role};
use serde::Deserialize;

use crate::{NodeAddress, NodeDirectory};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterDescription {
    pub sites: Vec<String>,
    pub nodes: Vec<NodeDescription>,
}

/// The fields after `api_address` are copied to the node's configuration file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeDescription {
    /// Also the name of the node's directory.
    pub name: String,
    pub role: Role,
    pub site: String,
    /// The relays of one site and room can fail together.
    pub room: Option<String>,
    /// The UDP address at which peers and headsets reach the node.
    pub address: NodeAddress,
    /// A control node's HTTPS address; the default is `address`, over TCP.
    pub api_address: Option<SocketAddr>,
    pub listen: Option<SocketAddr>,
    pub api_listen: Option<SocketAddr>,
    pub monitoring_listen: Option<SocketAddr>,
    /// The default is `/run/quayvox/NAME`.
    pub runtime_dir: Option<PathBuf>,
    pub workers: Option<usize>,
    pub revision_log: Option<PathBuf>,
    /// A bridge's `bridge.sip` section.
    pub sip: Option<toml::Table>,
}

impl NodeDescription {
    pub fn new(name: &str, role: Role, site: &str, address: impl Into<NodeAddress>) -> Self {
        Self {
            name: name.into(),
            role,
            site: site.into(),
            room: None,
            address: address.into(),
            api_address: None,
            listen: None,
            api_listen: None,
            monitoring_listen: None,
            runtime_dir: None,
            workers: None,
            revision_log: None,
            sip: None,
        }
    }

    pub fn build_config(&self) -> NodeConfig {
        let runtime_dir =
            self.runtime_dir.clone().unwrap_or_else(|| Path::new("/run/quayvox").join(&self.name));
        let mut config = NodeConfig::new(
            NodeDirectory::CREDENTIALS.into(),
            NodeDirectory::DATA.into(),
            runtime_dir,
        );
        config.listen = self.listen;
        config.monitoring_listen = self.monitoring_listen;
        config.control.api_listen = self.api_listen;
        config.control.ca_key = (self.role == Role::Control).then(|| NodeDirectory::CA_KEY.into());
        config.relay.workers = self.workers;
        config.relay.revision_log = self.revision_log.clone();
        config.bridge.sip = self.sip.clone();
        config
    }

    /// Returns the operations that add the node.
    pub fn to_operations(&self) -> anyhow::Result<Vec<Operation>> {
        let Self { name, role, .. } = self;
        let is_portable = |character: char| character.is_alphanumeric() || "-_".contains(character);
        ensure!(
            name.chars().all(is_portable),
            "a node's name must consist of letters, digits, '-' and '_', got {name:?}"
        );
        let api_address =
            self.api_address.or((*role == Role::Control).then_some(self.address.socket));
        for address in api_address.into_iter().chain([self.address.socket]) {
            ensure!(
                !address.ip().is_unspecified() && address.port() != 0,
                "the address of node {name:?} must be one that its peers can reach, got {address}; \
                 set listen to bind another address"
            );
        }
        let addition = Operation::from(AddNode {
            name: name.clone(),
            role: (*role).into(),
            site: self.site.clone(),
            address: self.address.socket.to_string(),
            api_address: api_address.map(|address| address.to_string()),
        });
        let naming =
            self.address.host.clone().map(|host| SetNodeHost { node: name.clone(), host }.into());
        let room = self.room.clone().map(|room| SetNodeRoom { node: name.clone(), room }.into());
        Ok([addition].into_iter().chain(naming).chain(room).collect())
    }
}

impl ClusterDescription {
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        parse_file(path, "cluster description", |text| toml::from_str(text))
    }

    /// Returns the change that adds the sites and nodes to an empty snapshot.
    pub(crate) fn to_change(&self) -> anyhow::Result<Change> {
        ensure!(
            self.nodes.iter().any(|node| node.role == Role::Control),
            "nodes must include one with role = \"control\"; use 3 or 5 in production"
        );
        let mut change = Change::from_iter(self.sites.iter().map(|site| Operation::add_site(site)));
        for node in &self.nodes {
            change.operations.extend(node.to_operations()?);
        }
        Ok(change)
    }
}
