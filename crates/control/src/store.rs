//! The Raft log and the applied state in memory, and their layout on disk.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use quayvox_protocol::storage::{DiskState, Entries, WriteBatch, WriteOperation};
use quayvox_routing::{NodeId, Role, Snapshot, Topology};
use raft::eraftpb::{self, ConfState, Entry, HardState};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::checkpoint::{CheckpointSource, DiskCheckpoint};
use crate::wire::{BackupId, Checkpoint, EntryRecord, Fence, LogCommand, LogPosition, NodeAddress};
use crate::{AuditSegment, FORMAT_VERSION, State, StoredDataError};

const GENESIS_TERM: u64 = 2;
/// The term of a log that holds only a restored backup.
pub(crate) const RESTORED_TERM: u64 = GENESIS_TERM - 1;
const METADATA_KEY: &[u8] = b"control/metadata";
const CHECKPOINT_KEY: &[u8] = b"control/checkpoint";
/// In bytes. The log is compacted past it.
const MAX_LOG_SIZE: usize = 8 << 20;
/// Entries kept in memory after compaction, so that a slightly late follower needs no checkpoint.
const RETAINED_FRACTION: usize = 10;

fn build_entry_key(index: u64) -> Vec<u8> {
    [b"control/log/".as_slice(), &index.to_be_bytes()].concat()
}

fn build_segment_key(digest: u64) -> Vec<u8> {
    [b"control/audit/".as_slice(), &digest.to_be_bytes()].concat()
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Metadata {
    #[prost(uint32, tag = 1)]
    format_version: u32,
    #[prost(uint64, tag = 2)]
    pub term: u64,
    #[prost(uint64, tag = 3)]
    pub vote: u64,
    #[prost(uint64, tag = 4)]
    pub commit: u64,
    /// Raised whenever a majority was recovering at once, so that the log may have lost commits.
    #[prost(uint64, tag = 5)]
    pub rollback_epoch: u64,
    #[prost(message, optional, tag = 6)]
    pub fence: Option<Fence>,
    /// The disk was empty or damaged, and the node has not been current since.
    #[prost(bool, tag = 7)]
    pub has_lost_data: bool,
    /// Audit segments that the state lacks, until the node is current.
    #[prost(uint32, tag = 8)]
    pub lost_segment_count: u32,
    /// Of control nodes that were restored elsewhere, until the topology has them.
    #[prost(message, repeated, tag = 9)]
    pub new_addresses: Vec<NodeAddress>,
    /// Something has shown a disk to be old, and the group has not resumed since.
    #[prost(bool, tag = 420)]
    pub has_rollback_sign: bool,
}

impl Metadata {
    pub fn get_expelled_voters(&self) -> &[NodeAddress] {
        self.fence.as_ref().map_or(&[], |fence| &fence.expelled)
    }

    pub fn is_expelled(&self, node: NodeId) -> bool {
        self.get_expelled_voters().iter().any(|voter| voter.get_node() == node)
    }

    pub fn find_new_address(&self, node: NodeId) -> Option<SocketAddr> {
        self.new_addresses.iter().find(|moved| moved.get_node() == node)?.get_address()
    }
}

/// Returns the first disk contents of each control node in `snapshot`. The disk is not current, so
/// the first start goes through recovery, and a stray copy cannot start a second cluster.
pub fn create_genesis(snapshot: &Snapshot, admin_token: &str) -> WriteBatch {
    create_first_disk(State::new(snapshot, admin_token), GENESIS_TERM, Vec::new())
}

/// Like [`create_genesis`], for a group that has lost every disk. Each node needs the same backup.
/// Its term precedes that of any real log, so a disk that survives after all replaces it.
pub fn create_genesis_from_backup(
    backup: State,
    new_addresses: &[(NodeId, SocketAddr)],
) -> WriteBatch {
    let addresses =
        new_addresses.iter().map(|(node, address)| NodeAddress::new(*node, Some(*address)));
    create_first_disk(backup, RESTORED_TERM, addresses.collect())
}

fn create_first_disk(state: State, term: u64, new_addresses: Vec<NodeAddress>) -> WriteBatch {
    let mut store = Store {
        applied: LogPosition { term, index: 1 },
        base: LogPosition { term, index: 1 },
        voters: state.snapshot.topology.iter_nodes(Role::Control).map(|node| node.id).collect(),
        state,
        metadata: Metadata { term, commit: 1, new_addresses, ..Metadata::default() },
        ..Store::default()
    };
    store.rewrite_disk();
    WriteBatch {
        operations: store.take_operations(),
        is_current: false,
        is_failure_tolerated: false,
    }
}

/// Returns the topology in the checkpoint of a control node's disk, if that is intact.
pub fn read_stored_topology(disk: &Entries) -> Option<Arc<Topology>> {
    let checkpoint = Checkpoint::decode(disk.get(CHECKPOINT_KEY)?.clone()).ok()?;
    Some(State::decode(&checkpoint.state).ok()?.snapshot.topology)
}

#[derive(Default)]
pub(crate) struct Store {
    pub metadata: Metadata,
    pub state: State,
    pub voters: BTreeSet<NodeId>,
    /// The last rollback epoch in which relays confirmed that none is ahead of the log.
    pub verified_epoch: u64,
    pub applied: LogPosition,
    /// The position before the first of `entries`.
    base: LogPosition,
    entries: VecDeque<Entry>,
    checkpoint_index: u64,
    /// In bytes.
    checkpoint_size: usize,
    /// Bytes appended since the last checkpoint.
    appended_size: usize,
    /// The digests of the audit segments on the disk.
    written_segments: BTreeSet<u64>,
    operations: Vec<WriteOperation>,
    written_metadata: Metadata,
    /// The store holds what precedes the first damaged record. The disk may hold later ones.
    pub is_damaged: bool,
}

impl Store {
    /// Fails only for a newer format. Of a damaged disk, it keeps the checkpoint, the intact audit
    /// segments, and the log up to its first gap.
    pub fn load(disk: &DiskState) -> Result<Self, StoredDataError> {
        let mut store = Self { is_damaged: disk.is_damaged, ..Self::default() };
        let parts = [Self::load_metadata, Self::load_checkpoint, Self::load_entries];
        for load_part in parts {
            match load_part(&mut store, &disk.entries) {
                Ok(()) => {}
                Err(error @ StoredDataError::FormatVersion(_)) => return Err(error),
                Err(error) => {
                    tracing::error!(%error, "ignoring part of the stored state");
                    store.is_damaged = true;
                }
            }
        }
        let (last, metadata) = (store.get_last_position(), &mut store.metadata);
        (metadata.term, metadata.commit) =
            (metadata.term.max(last.term), metadata.commit.min(last.index));
        store.is_damaged |= metadata.lost_segment_count > 0;
        metadata.has_lost_data |= store.is_damaged || store.voters.is_empty();
        store.take_operations();
        Ok(store)
    }

    fn load_metadata(&mut self, disk: &Entries) -> Result<(), StoredDataError> {
        let Some(bytes) = disk.get(METADATA_KEY) else { return Ok(()) };
        self.metadata = Metadata::decode(bytes.as_ref())?;
        if self.metadata.format_version > FORMAT_VERSION.into() {
            return Err(StoredDataError::FormatVersion(self.metadata.format_version as u8));
        }
        Ok(())
    }

    fn load_checkpoint(&mut self, disk: &Entries) -> Result<(), StoredDataError> {
        disk.get(CHECKPOINT_KEY).map_or(Ok(()), |bytes| self.read_checkpoint(bytes.clone(), disk))
    }

    fn load_entries(&mut self, disk: &Entries) -> Result<(), StoredDataError> {
        for (_, bytes) in disk.range(build_entry_key(0)..build_entry_key(u64::MAX)) {
            let (record, last) = (EntryRecord::decode(bytes.clone())?, self.get_last_position());
            if record.index != last.index + 1
                || record.previous_term.is_some_and(|term| term != last.term)
            {
                return Err(StoredDataError::Corrupt("the log has a gap"));
            }
            self.appended_size += record.command.len();
            self.entries.push_back(record.into());
        }
        if self.metadata.commit > self.get_last_position().index {
            return Err(StoredDataError::Corrupt("the log ends before its commit index"));
        }
        Ok(())
    }

    /// Makes the disk hold exactly the state and the log.
    pub fn rewrite_disk(&mut self) {
        self.clear_disk();
        self.compact_log(self.capture_checkpoint().encode_for_disk());
        let unapplied = self.entries.split_off(self.get_offset(self.applied.index + 1));
        self.append_entries(unapplied.into());
    }

    fn clear_disk(&mut self) {
        (self.is_damaged, self.written_segments) = Default::default();
        self.operations.push(WriteOperation::DeleteRange(b"control/".into()..b"control0".into()));
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.entries
            .back()
            .map_or(self.base, |entry| LogPosition { term: entry.term, index: entry.index })
    }

    /// Returns whether relays may hold acknowledged changes that the log has lost.
    pub fn is_unverified(&self) -> bool {
        self.metadata.rollback_epoch > self.verified_epoch
    }

    /// Returns whether the state is the cluster's first, and no relay has had a newer one.
    pub fn is_first_start(&self) -> bool {
        self.verified_epoch == 0
            && self.state.audit.last().is_none()
            && self.state.administration_log.iter().next().is_none()
    }

    pub fn has_applied_commits(&self) -> bool {
        self.applied.index >= self.metadata.commit
    }

    /// Returns `None` unless the log holds only a restored backup.
    pub fn compute_backup_id(&self) -> Option<BackupId> {
        let revision = self.state.snapshot.revision;
        (self.get_last_position().term == RESTORED_TERM).then(|| BackupId {
            lineage: revision.lineage.0,
            version: revision.version.0,
            administration_record_count: self.state.administration_log.iter().count() as u64,
            digest: ring::digest::digest(&ring::digest::SHA256, &self.state.encode())
                .as_ref()
                .into(),
        })
    }

    /// Returns the topology's control nodes, except expelled ones.
    pub fn iter_listed_nodes(&self) -> impl Iterator<Item = NodeId> {
        let nodes = self.state.snapshot.topology.iter_nodes(Role::Control).map(|node| node.id);
        nodes.filter(|node| !self.metadata.is_expelled(*node))
    }

    /// Returns whether `node` was added to the cluster after the applied state.
    pub fn predates_node(&self, node: NodeId) -> bool {
        let snapshot = &self.state.snapshot;
        !snapshot.topology.nodes.contains_key(&node) && !snapshot.has_removed_node(node)
    }

    /// Returns the applied voters, and those that unapplied entries add.
    pub fn collect_possible_voters(&self) -> Vec<u32> {
        let unapplied =
            self.entries.iter().rev().take_while(|entry| entry.index > self.applied.index);
        let changes = unapplied.filter(|entry| entry.entry_type != eraftpb::EntryType::EntryNormal);
        let added = changes.filter_map(|entry| match LogCommand::from_bytes(&entry.context) {
            Ok(Some(LogCommand::AddVoter(node))) => Some(node),
            _ => None,
        });
        let added = added.filter(|node| !self.metadata.is_expelled(NodeId(*node)));
        self.voters.iter().map(|node| node.0).chain(added).collect()
    }

    /// Returns whether to refuse connections of `node`. An unknown node with a valid certificate was
    /// added after this node's state. An expelled voter must receive the fence.
    pub fn is_removed(&self, node: NodeId) -> bool {
        self.state.removed_nodes.contains(&node)
            && !self.voters.contains(&node)
            && !self.metadata.is_expelled(node)
    }

    /// The Raft node must restart if this changes the voters.
    pub fn set_fence(&mut self, fence: Fence) {
        self.metadata.fence = Some(fence);
        self.voters.retain(|node| !self.metadata.is_expelled(*node));
    }

    /// Replaces any entries from the first one's index on.
    pub fn append_entries(&mut self, entries: Vec<Entry>) {
        let Some(first_index) = entries.first().map(|entry| entry.index) else { return };
        if first_index <= self.get_last_position().index {
            self.entries.truncate(self.get_offset(first_index));
            self.delete_entries(first_index, u64::MAX);
        }
        for entry in entries {
            let previous_term = Some(self.get_last_position().term);
            let value = EntryRecord { previous_term, ..(&entry).into() }.encode_to_vec().into();
            self.operations.push(WriteOperation::Put { key: build_entry_key(entry.index), value });
            self.appended_size += entry.context.len();
            self.entries.push_back(entry);
        }
    }

    /// Replaces the state and the whole log.
    pub fn install_checkpoint(&mut self, bytes: Bytes) -> Result<(), StoredDataError> {
        self.read_checkpoint(bytes, &Entries::new())?;
        self.entries.clear();
        self.metadata.lost_segment_count = 0;
        if self.is_damaged {
            self.clear_disk();
        }
        self.delete_entries(0, u64::MAX);
        self.compact_log(self.capture_checkpoint().encode_for_disk());
        Ok(())
    }

    fn read_checkpoint(&mut self, bytes: Bytes, disk: &Entries) -> Result<(), StoredDataError> {
        let checkpoint = Checkpoint::decode(bytes.clone())?;
        let segments = Vec::from_iter(checkpoint.segment_digests.iter().filter_map(|digest| {
            let segment = AuditSegment::decode(disk.get(&build_segment_key(*digest))?.as_ref());
            segment.ok().filter(|segment| segment.digest == *digest && segment.is_intact())
        }));
        let lost_count = checkpoint.segment_digests.len() - segments.len();
        self.written_segments.extend(segments.iter().map(|segment| segment.digest));
        self.state = State::decode_with_segments(&checkpoint.state, segments)?;
        if lost_count > 0 {
            self.metadata.lost_segment_count = lost_count as u32;
            self.state.record_audit_loss(&format!("{lost_count} segments"));
        }
        (self.checkpoint_index, self.checkpoint_size) = (checkpoint.position.index, bytes.len());
        self.voters = checkpoint.voters.into_iter().map(NodeId).collect();
        self.voters.retain(|node| !self.metadata.is_expelled(*node));
        self.verified_epoch = checkpoint.verified_epoch;
        (self.applied, self.base) = (checkpoint.position, checkpoint.position);
        self.metadata.commit = self.metadata.commit.max(self.applied.index);
        Ok(())
    }

    /// Leaves an empty disk, except for the term and the epochs.
    pub fn discard_log(&mut self) {
        let metadata = Metadata {
            commit: 0,
            has_lost_data: true,
            lost_segment_count: 0,
            ..self.metadata.clone()
        };
        *self = Self { metadata, ..Self::default() };
        self.clear_disk();
    }

    /// Like `discard_log`, but the disk still counts as old instead of empty.
    pub fn discard_superseded_log(&mut self) {
        let has_lost_data = self.metadata.has_lost_data;
        self.discard_log();
        self.metadata.has_lost_data = has_lost_data;
    }

    /// Takes constant time.
    pub fn capture_checkpoint(&self) -> CheckpointSource {
        let header = Checkpoint {
            position: self.applied,
            voters: self.voters.iter().map(|node| node.0).collect(),
            verified_epoch: self.verified_epoch,
            ..Checkpoint::default()
        };
        CheckpointSource { header, state: self.state.clone() }
    }

    /// The log must also reach an eighth of the checkpoint, which bounds write amplification.
    pub fn needs_compaction(&self, max_entry_count: u64) -> bool {
        let entry_count = self.applied.index - self.checkpoint_index;
        (entry_count >= max_entry_count && self.appended_size >= self.checkpoint_size / 8)
            || (entry_count > 0 && self.appended_size >= MAX_LOG_SIZE)
    }

    pub fn compact_log(&mut self, checkpoint: DiskCheckpoint) {
        let index = checkpoint.position.index;
        let covered_count = self.entries.partition_point(|entry| entry.index <= index);
        self.appended_size =
            self.entries.range(covered_count..).map(|entry| entry.context.len()).sum();
        let removed_count = covered_count - covered_count / RETAINED_FRACTION;
        if let Some(last) = self.entries.drain(..removed_count).next_back() {
            self.base = LogPosition { term: last.term, index: last.index };
        }
        self.delete_entries(0, index + 1);
        self.write_checkpoint(checkpoint);
    }

    fn write_checkpoint(&mut self, DiskCheckpoint { position, value, segments }: DiskCheckpoint) {
        let digests = segments.iter().map(|segment| segment.digest).collect();
        let mut unused = std::mem::replace(&mut self.written_segments, digests);
        for segment in segments.iter().filter(|segment| !unused.remove(&segment.digest)) {
            let (key, value) = (build_segment_key(segment.digest), segment.encode_to_vec().into());
            self.operations.push(WriteOperation::Put { key, value });
        }
        unused.into_iter().for_each(|digest| self.delete_key(build_segment_key(digest)));
        (self.checkpoint_index, self.checkpoint_size) = (position.index, value.len());
        self.operations.push(WriteOperation::Put { key: CHECKPOINT_KEY.to_vec(), value });
    }

    fn delete_key(&mut self, key: Vec<u8>) {
        let end = [&key[..], &[0]].concat();
        self.operations.push(WriteOperation::DeleteRange(key..end));
    }

    fn delete_entries(&mut self, start_index: u64, end_index: u64) {
        let range = build_entry_key(start_index)..build_entry_key(end_index);
        self.operations.push(WriteOperation::DeleteRange(range));
    }

    /// Returns whether anything but the commit index, which Raft can relearn, is unwritten.
    pub fn needs_sync(&self) -> bool {
        let commit = self.written_metadata.commit;
        !self.operations.is_empty()
            || self.written_metadata != Metadata { commit, ..self.metadata.clone() }
    }

    pub fn has_unwritten_commit(&self) -> bool {
        self.written_metadata.commit != self.metadata.commit
    }

    /// Returns the operations that bring the disk up to date, the metadata last.
    pub fn take_operations(&mut self) -> Vec<WriteOperation> {
        self.metadata.format_version = FORMAT_VERSION.into();
        self.written_metadata = self.metadata.clone();
        let value = self.metadata.encode_to_vec().into();
        self.operations.push(WriteOperation::Put { key: METADATA_KEY.to_vec(), value });
        std::mem::take(&mut self.operations)
    }

    fn get_offset(&self, index: u64) -> usize {
        (index - self.base.index - 1) as usize
    }
}

impl raft::Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Metadata { term, vote, commit, .. } = self.metadata;
        let voters = self.voters.iter().map(|node| node.0.into()).collect();
        Ok(RaftState::new(
            HardState { term, vote, commit, ..Default::default() },
            ConfState { voters, ..Default::default() },
        ))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let (max_size, mut size) = (max_size.into().unwrap_or(u64::MAX), 0);
        let entries = self.entries.range(self.get_offset(low)..self.get_offset(high));
        let entries = entries.take_while(|entry| {
            let has_capacity = size <= max_size;
            size += entry.context.len() as u64;
            has_capacity
        });
        Ok(entries.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index <= self.base.index {
            return if index == self.base.index {
                Ok(self.base.term)
            } else {
                Err(StorageError::Compacted.into())
            };
        }
        Ok(self.entries.get(self.get_offset(index)).ok_or(StorageError::Unavailable)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_position().index)
    }

    /// Returns no data: a job encodes it when the message is sent.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        let mut snapshot = eraftpb::Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.applied.term, self.applied.index);
        Ok(snapshot)
    }
}
