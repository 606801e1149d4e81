//! The routes that recent roster previews showed. Without them, applying a roster that a dispatcher
//! has reviewed for minutes would replay the audit log.

use std::collections::VecDeque;
use std::sync::Mutex;

use quayvox_control::State;
use quayvox_routing::{Snapshot, Version};

const MAX_SNAPSHOT_COUNT: usize = 4;

#[derive(Default)]
pub struct PreviewSnapshots(Mutex<VecDeque<Snapshot>>);

impl PreviewSnapshots {
    pub fn record_snapshot(&self, snapshot: &Snapshot) {
        let mut snapshots = self.0.lock().expect("no panic while locked");
        snapshots.push_front(snapshot.clone());
        snapshots.truncate(MAX_SNAPSHOT_COUNT);
    }

    /// The hash excludes a snapshot from before a restore or a forced recovery.
    pub fn find_snapshot(&self, state: &State, version: Version) -> Option<Snapshot> {
        let record = state.find_audit_record(version)?;
        let snapshots = self.0.lock().expect("no panic while locked");
        snapshots.iter().find(|snapshot| record.hash == snapshot.hash.0[..]).cloned()
    }
}
