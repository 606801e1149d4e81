//! The files of a cluster directory.

use std::path::{Path, PathBuf};

use anyhow::Context;
use quayvox_api::ClusterFile;
use quayvox_node::NodeConfig;
use quayvox_node::files::write_private_file;
use quayvox_routing::Role;

use crate::process::NodeProcess;

pub const CLUSTER_FILE_NAME: &str = "cluster.json";

/// Holds everything that one node needs. Its configuration uses relative paths, so the directory
/// can be copied to any path on any host.
#[derive(Clone, Debug)]
pub struct NodeDirectory {
    pub path: PathBuf,
    pub role: Role,
}

impl NodeDirectory {
    pub const CONFIG: &str = "node.toml";
    pub const CREDENTIALS: &str = "credentials.json";
    pub const CA_KEY: &str = "ca-key.pem";
    pub const DATA: &str = "data";
    /// Only in a local cluster, as is `LOG`.
    pub const RUNTIME: &str = "run";
    pub const LOG: &str = "node.log";

    pub fn new(cluster_directory: &Path, node_name: &str, role: Role) -> Self {
        Self { path: cluster_directory.join(node_name), role }
    }

    pub fn load_config(&self) -> anyhow::Result<NodeConfig> {
        Ok(NodeConfig::load(&self.path.join(Self::CONFIG))?)
    }

    /// Returns the argument list that runs the node with the `quayvox` binary at `program`.
    pub fn build_command(&self, program: &Path) -> anyhow::Result<Vec<String>> {
        let to_text = |path: &Path| {
            let text = path.to_str().with_context(|| format!("path {path:?} must be UTF-8"))?;
            anyhow::Ok(text.to_owned())
        };
        let config = to_text(&self.path.join(Self::CONFIG))?;
        Ok(vec![to_text(program)?, self.role.to_string(), "--config".into(), config])
    }

    pub fn spawn_process(&self, program: &Path) -> anyhow::Result<NodeProcess> {
        NodeProcess::spawn(&self.build_command(program)?, &self.path.join(Self::LOG))
    }
}

/// Replaces the file atomically. Only its owner can read it, because it holds an admin token.
pub fn write_cluster_file(file: &ClusterFile, path: &Path) -> anyhow::Result<()> {
    Ok(write_private_file(path, &serde_json::to_vec_pretty(file)?)?)
}
