//! Parameters of one control node.

use std::sync::Arc;

use quayvox_routing::{NodeId, Topology};

/// A deliberate defect, which shows that a checker can fail. Only tests and the simulator set it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeededBug {
    /// Treats each write as synced as soon as it is queued.
    AcknowledgeBeforeSync,
    /// Treats an old disk as current.
    VoteWhileRecovering,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub node: NodeId,
    /// Locates the other control nodes until the disk holds a newer topology.
    pub topology: Arc<Topology>,
    /// The log is compacted after this many entries.
    pub compaction_entry_count: u64,
    pub seeded_bug: Option<SeededBug>,
}

impl Config {
    pub fn new(node: NodeId, topology: Arc<Topology>) -> Self {
        Self { node, topology, compaction_entry_count: 10_000, seeded_bug: None }
    }
}
