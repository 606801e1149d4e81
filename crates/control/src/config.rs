//! Parameters of one control node.

use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::signing::Keyring;
use quayvox_routing::{NodeId, Topology};

#[derive(Clone, Debug)]
pub struct Config {
    pub node: NodeId,
    /// Locates the other control nodes until the disk holds a newer topology.
    pub topology: Arc<Topology>,
    /// Signs as the cluster's authority.
    pub keyring: Arc<dyn Keyring>,
    /// The log is compacted after this many entries.
    pub compaction_entry_count: u64,
    /// Limits the share of a busy node's time that goes to checkpoints.
    pub min_compaction_interval: Duration,
}

impl Config {
    pub fn new(node: NodeId, topology: Arc<Topology>, keyring: Arc<dyn Keyring>) -> Self {
        Self {
            node,
            topology,
            keyring,
            compaction_entry_count: 1000,
            min_compaction_interval: Duration::from_secs(5),
        }
    }
}
