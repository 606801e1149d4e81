//! What each kind of job returns to the node.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use quayvox_protocol::distribution::{Update, VerifyUpdateError};
use quayvox_protocol::signing::CopyKey;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{Delta, HashedSnapshot, NodeId, Revision, Topology};
use quayvox_staging::{Payload, PayloadId};
use raft::eraftpb::Entry;

use super::commit_times::AppliedChange;
use crate::agreement::RevisionHash;
use crate::checkpoint::DiskCheckpoint;
use crate::wire::{LogCommand, LogPosition, PeerMessage};
use crate::{Command, PreparedRequest, Request, RequestId, State};

pub(super) enum JobOutput {
    Hashed(Box<HashedSnapshot>),
    Applied(Box<AppliedBatch>),
    Compacted(DiskCheckpoint),
    Encoded(ConnectionId, PeerMessage),
    RelaySnapshot(Revision, Bytes),
    Checked(Box<CheckedUpdate>),
    /// With the log index of the copied state. `None` if the update failed verification.
    Fetched(u64, Option<Box<FetchedState>>),
    Staging(StagingOutput),
    Finished,
}

#[derive(Default)]
pub(super) struct AppliedBatch {
    pub state: State,
    pub hashed: HashedSnapshot,
    /// One for each new revision that may need a signature.
    pub hashes: Vec<RevisionHash>,
    pub position: LogPosition,
    pub keys: Vec<String>,
    pub changes: Vec<AppliedChange>,
    /// `None` where the snapshot was replaced.
    pub deltas: Vec<Option<Delta>>,
    /// The last entry's command, if it is for the node instead of the state.
    pub node_command: Option<LogCommand>,
    pub remaining: VecDeque<Entry>,
}

pub(super) struct CheckedUpdate {
    pub relay: NodeId,
    pub reported: Revision,
    /// Of the state that the update was checked against.
    pub position: LogPosition,
    pub result: Result<(Update, Arc<Topology>), VerifyUpdateError>,
    /// Of the update's copy.
    pub copy_key: Option<CopyKey>,
    /// The commands that follow the adoption of the update.
    pub repairs: Vec<Command>,
}

pub(super) struct FetchedState {
    pub state: State,
    pub hashed: HashedSnapshot,
}

pub(super) enum StagingOutput {
    /// A request of this node's client. `None` if it is too urgent to wait.
    Packed(RequestId, Option<Payload>),
    Unpacked(PayloadId, Option<(Payload, Box<Request>)>),
    /// The change of the request with this payload, for the relays.
    PackedChange(PayloadId, Payload),
    Prepared(PayloadId, Option<Box<PreparedRequest>>),
}
