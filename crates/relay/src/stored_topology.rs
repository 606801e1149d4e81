//! Identifies the cluster of a data directory that stores no cluster id.

use std::sync::Arc;

use quayvox_protocol::storage::Entries;
use quayvox_routing::{Snapshot, Topology};

pub(crate) const SNAPSHOT_KEY: &[u8] = b"snapshot";

/// Returns the topology in the snapshot on a relay's disk, if that is intact.
pub fn read_stored_topology(entries: &Entries) -> Option<Arc<Topology>> {
    Some(Snapshot::decode(entries.get(SNAPSHOT_KEY)?).ok()?.topology)
}
