//! Parameters of one control node.

use std::sync::Arc;

use quayvox_routing::{NodeId, Topology};

#[derive(Clone, Debug)]
pub struct Config {
    pub node: NodeId,
    /// Locates the other control nodes until the disk holds a newer topology.
    pub topology: Arc<Topology>,
    /// The log is compacted after this many entries.
    pub compaction_entry_count: u64,
}

impl Config {
    pub fn new(node: NodeId, topology: Arc<Topology>) -> Self {
        Self { node, topology, compaction_entry_count: 10_000 }
    }
}
