//! A node's disk, as a state machine sees it: an ordered key-value map with atomic, synced writes.

mod records;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
pub use records::*;

pub type Entries = BTreeMap<Vec<u8>, Bytes>;

/// Drawn at random when a cluster is created. Its CA's certificate holds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClusterId(pub u64);

/// What the shell read at start.
#[derive(Clone, Debug, Default)]
pub struct DiskState {
    pub entries: Entries,
    /// False if the disk may have lost synced writes; see [`WriteCounter::is_current`].
    pub is_current: bool,
    /// Any records may be missing from `entries`. It stays set, across restarts, until the node
    /// writes a batch with `is_current`.
    pub is_damaged: bool,
    /// A damaged file was set aside, possibly by an earlier process, and is still there.
    pub has_damaged_files: bool,
    /// The files are new, or were copied since the node last wrote a batch with `is_current`.
    pub is_copy: bool,
}

/// The condition of a node's disk, from best to worst.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    prost::Enumeration,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[repr(i32)]
pub enum DiskHealth {
    Healthy = 0,
    /// This process found damaged data, and has replaced it.
    Repaired = 1,
    Slow = 2,
    /// The node found damaged data, and has not caught up.
    Damaged = 3,
    /// The last write failed.
    Failing = 4,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteOperation {
    Put { key: Vec<u8>, value: Bytes },
    DeleteRange(Range<Vec<u8>>),
}

/// Returns the operations that store `entries`.
pub fn build_puts(entries: &Entries) -> Vec<WriteOperation> {
    entries.clone().into_iter().map(|(key, value)| WriteOperation::Put { key, value }).collect()
}

/// Applied in order, atomically, and synced before the result is reported.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteBatch {
    pub operations: Vec<WriteOperation>,
    /// Copies the disk's write counter to the runtime directory after the sync. A recovering node
    /// passes false.
    pub is_current: bool,
    /// The node acts on the batch even if the write fails, so a failure deletes the runtime record.
    pub is_failure_tolerated: bool,
}

impl WriteBatch {
    /// Applies the operations to an in-memory disk.
    pub fn apply_to(&self, entries: &mut Entries) {
        for operation in &self.operations {
            match operation {
                WriteOperation::Put { key, value } => {
                    entries.insert(key.clone(), value.clone());
                }
                WriteOperation::DeleteRange(range) if range.is_empty() => {}
                WriteOperation::DeleteRange(range) => {
                    entries.extract_if(range.clone(), |_, _| true).for_each(drop);
                }
            }
        }
    }
}

/// The batch is on the disk whole or not at all; which one is unknown. It may be written again.
#[derive(Clone, Debug, thiserror::Error)]
#[error("disk write failed: {0}")]
pub struct WriteError(pub String);

/// Stored with each batch, and copied to the memory-backed runtime directory by a current node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteCounter {
    /// Drawn at random whenever the disk is opened and is not current, so that counts of two
    /// diverged copies are never compared.
    pub epoch: u64,
    pub count: u64,
}

impl WriteCounter {
    /// Returns whether `disk` holds every write that this node ever reported as synced. If not, the
    /// shell deletes the runtime record before it writes to the disk.
    pub fn is_current(disk: Option<Self>, runtime_record: Option<Self>) -> bool {
        disk.zip(runtime_record)
            .is_some_and(|(disk, record)| disk.epoch == record.epoch && disk.count >= record.count)
    }
}
