//! Messages between control nodes, and the payload of log entries. Raft's own types are mirrored,
//! so that the `protobuf` 2 parser (RUSTSEC-2024-0437) never reads network or disk bytes.

use std::net::SocketAddr;

use bytes::Bytes;
use prost::{Message, Oneof};
use quayvox_protocol::access::WireRevision;
use quayvox_protocol::distribution::{RejectionDigests, Update};
use quayvox_protocol::storage::DiskHealth;
use quayvox_protocol::trunk::envelope::{DecodeEnvelopeError, decode_envelope, encode_envelope};
use quayvox_routing::NodeId;
use raft::eraftpb::{self, EntryType, MessageType};

use crate::agreement::HashReport;
use crate::{Refusal, Request};

pub(crate) const PEER_PROTOCOL_VERSION: u8 = 2;

/// One message between two control nodes.
#[derive(Clone, PartialEq, Message)]
pub struct PeerEnvelope {
    /// The sender's `Metadata::rollback_epoch`. Votes carry it too, so a new leader knows it.
    #[prost(uint64, tag = 1)]
    pub(crate) rollback_epoch: u64,
    #[prost(oneof = "PeerMessage", tags = "2, 3, 4, 5, 6, 7, 8, 15, 40, 41")]
    pub(crate) message: Option<PeerMessage>,
    #[prost(message, optional, tag = 10)]
    pub(crate) fence: Option<Fence>,
}

/// The newest forced recovery. Each of `excluded` discards its log when it learns of it, because
/// the group may have reused the indexes of its committed entries.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Message)]
pub(crate) struct Fence {
    #[prost(uint64, tag = 1)]
    pub rollback_epoch: u64,
    #[prost(uint32, repeated, tag = 2)]
    pub excluded: Vec<u32>,
    /// A lower bound for the lineage that follows the recovery.
    #[prost(uint32, tag = 3)]
    pub min_lineage: u32,
    /// The voters that this or an earlier rebuild has left out. They never take part again.
    #[prost(message, repeated, tag = 4)]
    pub expelled: Vec<NodeAddress>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Message)]
pub(crate) struct NodeAddress {
    #[prost(uint32, tag = 1)]
    node: u32,
    #[prost(string, optional, tag = 2)]
    address: Option<String>,
}

impl NodeAddress {
    pub fn new(node: NodeId, address: Option<SocketAddr>) -> Self {
        Self { node: node.0, address: address.map(|address| address.to_string()) }
    }

    pub fn get_node(&self) -> NodeId {
        NodeId(self.node)
    }

    pub fn get_address(&self) -> Option<SocketAddr> {
        self.address.as_ref()?.parse().ok()
    }
}

impl PeerEnvelope {
    pub fn into_bytes(self) -> Bytes {
        encode_envelope(PEER_PROTOCOL_VERSION, self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeEnvelopeError> {
        decode_envelope(PEER_PROTOCOL_VERSION, bytes)
    }
}

#[derive(Clone, PartialEq, Oneof)]
pub(crate) enum PeerMessage {
    #[prost(message, tag = 2)]
    Heartbeat(Heartbeat),
    #[prost(message, tag = 3)]
    Raft(RaftMessage),
    #[prost(message, tag = 4)]
    Forward(Forward),
    #[prost(message, tag = 5)]
    ForwardReply(ForwardReply),
    /// Carries the poll's nonce.
    #[prost(fixed64, tag = 6)]
    Poll(u64),
    #[prost(message, tag = 7)]
    PollReply(PollReply),
    #[prost(message, tag = 8)]
    Admission(Admission),
    #[prost(message, tag = 15)]
    Hashes(HashReport),
    /// Answered at once by a `ProbeReply` with the same number.
    #[prost(uint64, tag = 40)]
    Probe(u64),
    #[prost(uint64, tag = 41)]
    ProbeReply(u64),
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Heartbeat {
    /// The sender's incarnation id, while it runs no Raft and asks to be admitted.
    #[prost(fixed64, optional, tag = 1)]
    pub admission_nonce: Option<u64>,
    #[prost(bool, tag = 2)]
    pub is_recovering: bool,
    #[prost(message, required, tag = 3)]
    pub revision: WireRevision,
    /// The sender's term, if it knows that term's leader.
    #[prost(uint64, optional, tag = 5)]
    pub leader_term: Option<u64>,
    #[prost(uint32, tag = 10)]
    pub requests_per_s: u32,
    #[prost(enumeration = "DiskHealth", tag = 15)]
    pub disk_health: i32,
    /// The sender has lately received nothing from the receiver.
    #[prost(bool, tag = 16)]
    pub is_receiver_silent: bool,
    /// Unix time.
    #[prost(int64, optional, tag = 30)]
    pub wall_clock_ms: Option<i64>,
    /// The sender itself has present evidence that no rebuild has expelled it.
    #[prost(bool, tag = 20)]
    pub has_witness: bool,
    #[prost(uint64, tag = 21)]
    pub applied_index: u64,
    /// Present while the sender is unverified.
    #[prost(message, optional, tag = 22)]
    pub relay_contact: Option<RelayContact>,
    /// The newest `Request::rules_version` that the sender implements. During a rolling upgrade, no node may propose newer rules than this.
    #[prost(uint32, tag = 23)]
    pub rules_version: u32,
    #[prost(bool, tag = 24)]
    pub is_archive_failing: bool,
    /// The last ended term that the sender's process led, and its commit index at that end.
    #[prost(message, optional, tag = 25)]
    pub final_commit: Option<LogPosition>,
    /// See `Metadata::has_rollback_sign`.
    #[prost(bool, tag = 45)]
    pub has_rollback_sign: bool,
    #[prost(message, optional, tag = 60)]
    pub software_version: Option<quayvox_protocol::access::SoftwareVersion>,
}

/// What one node hears from the relays. The node with the greatest should lead a verification.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct RelayContact {
    /// The newest that a reachable relay reports.
    #[prost(message, required, tag = 1)]
    pub revision: WireRevision,
    #[prost(uint32, tag = 2)]
    pub relay_count: u32,
    /// The revision of a relay that refuses the node, because its topology has removed it.
    #[prost(message, optional, tag = 3)]
    pub removed_at: Option<WireRevision>,
}

/// Distinguishes restored backups, which all have one log position. A newer one is greater.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Message)]
pub(crate) struct BackupId {
    #[prost(uint32, tag = 1)]
    pub lineage: u32,
    #[prost(uint64, tag = 2)]
    pub version: u64,
    #[prost(uint64, tag = 3)]
    pub administration_record_count: u64,
    #[prost(bytes, tag = 4)]
    pub digest: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Forward {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    /// `None` for a read barrier.
    #[prost(message, optional, boxed, tag = 2)]
    pub request: Option<Box<Request>>,
    /// Only the leader of this term may serve it.
    #[prost(uint64, tag = 3)]
    pub term: u64,
}

/// A proposed request gets no reply: its origin sees the result when it applies the entry.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct ForwardReply {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    #[prost(enumeration = "Refusal", optional, tag = 2)]
    pub refusal: Option<i32>,
    #[prost(uint64, tag = 3)]
    pub read_index: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub(crate) struct LogPosition {
    #[prost(uint64, tag = 1)]
    pub term: u64,
    #[prost(uint64, tag = 2)]
    pub index: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct PollReply {
    #[prost(fixed64, tag = 1)]
    pub nonce: u64,
    #[prost(fixed64, tag = 2)]
    pub incarnation: u64,
    #[prost(uint64, tag = 3)]
    pub term: u64,
    #[prost(message, required, tag = 4)]
    pub position: LogPosition,
    /// The applied voters, and any that an unapplied entry adds.
    #[prost(uint32, repeated, tag = 5)]
    pub voters: Vec<u32>,
    #[prost(bool, tag = 6)]
    pub is_recovering: bool,
    #[prost(bool, tag = 7)]
    pub is_leader: bool,
    /// See `Metadata::has_lost_data`.
    #[prost(bool, tag = 8)]
    pub has_lost_data: bool,
    /// `position` ends at a damaged record, and counts only in a forced recovery.
    #[prost(bool, tag = 9)]
    pub is_damaged: bool,
    #[prost(uint32, tag = 10)]
    pub lost_segment_count: u32,
    /// The topology's control nodes. Those that are no voters may have become voters since.
    #[prost(uint32, repeated, tag = 11)]
    pub listed_nodes: Vec<u32>,
    /// Present from a restore of the disk until the node has a longer log.
    #[prost(message, optional, tag = 12)]
    pub backup: Option<BackupId>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Admission {
    #[prost(fixed64, tag = 1)]
    pub nonce: u64,
    #[prost(uint64, tag = 2)]
    pub term: u64,
    /// An encoded [`Checkpoint`] that includes the entry with `nonce`.
    #[prost(bytes = "bytes", tag = 3)]
    pub checkpoint: Bytes,
}

/// Everything that the log up to `position` produced. Raft calls it a snapshot.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Checkpoint {
    #[prost(message, required, tag = 1)]
    pub position: LogPosition,
    #[prost(uint32, repeated, tag = 2)]
    pub voters: Vec<u32>,
    #[prost(uint64, tag = 3)]
    pub verified_epoch: u64,
    /// From `State::encode`.
    #[prost(bytes = "bytes", tag = 4)]
    pub state: Bytes,
    /// The audit segments that `state` omits, because the disk holds them under their own keys.
    #[prost(fixed64, repeated, tag = 5)]
    pub segment_digests: Vec<u64>,
}

#[derive(Clone, PartialEq, Oneof)]
pub(crate) enum LogCommand {
    #[prost(message, tag = 1)]
    Request(Box<Request>),
    /// A recovering node's nonce.
    #[prost(fixed64, tag = 2)]
    Admit(u64),
    #[prost(uint32, tag = 3)]
    AddVoter(u32),
    #[prost(uint32, tag = 4)]
    RemoveVoter(u32),
    /// What a relay holds beyond the log.
    #[prost(message, tag = 5)]
    Adopt(Update),
    /// No relay was ahead of the log in this rollback epoch.
    #[prost(uint64, tag = 6)]
    Verify(u64),
    /// Rejections that only relays hold.
    #[prost(message, tag = 7)]
    AdoptRejections(RejectionDigests),
    /// Ends a forced recovery. It carries a lower bound for the lineage.
    #[prost(uint32, tag = 15)]
    StartLineage(u32),
    /// Replaces `StartLineage` from rules version 3.
    #[prost(uint32, tag = 16)]
    StartLineageWithNewCallIds(u32),
    /// From rules version 3.
    #[prost(message, tag = 17)]
    RecordCommitTime(CommitTime),
    /// Like `StartLineageWithNewCallIds`, but no operator asked for it. From rules version 3.
    #[prost(uint32, tag = 18)]
    EndFork(u32),
    /// Like `EndFork`, when a verification ends without some relays. From rules version 4.
    #[prost(uint32, tag = 25)]
    ResumeWithoutRelays(u32),
    /// The key of the relays' encrypted copy. From rules version 4.
    #[prost(bytes, tag = 420)]
    SetCopyKey(Vec<u8>),
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct CommitTime {
    #[prost(message, required, tag = 1)]
    pub revision: WireRevision,
    /// Unix time.
    #[prost(int64, tag = 2)]
    pub time_ms: i64,
}

#[derive(Message)]
struct LogPayload {
    #[prost(oneof = "LogCommand", tags = "1, 2, 3, 4, 5, 6, 7, 15, 16, 17, 18, 25, 420")]
    command: Option<LogCommand>,
}

impl LogCommand {
    pub fn into_bytes(self) -> Vec<u8> {
        LogPayload { command: Some(self) }.encode_to_vec()
    }

    /// Returns `None` for the empty entry that starts a term.
    pub fn from_bytes(bytes: &[u8]) -> Result<Option<Self>, prost::DecodeError> {
        Ok(LogPayload::decode(bytes)?.command)
    }

    /// Returns the key of a request, without copying its change.
    pub fn read_request_key(bytes: Bytes) -> Option<String> {
        match LogPayload::decode(bytes).ok()?.command? {
            Self::Request(request) => Some(request.key),
            _ => None,
        }
    }
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct EntryRecord {
    #[prost(uint64, tag = 1)]
    pub term: u64,
    #[prost(uint64, tag = 2)]
    pub index: u64,
    /// An encoded [`LogCommand`]. It is a Raft entry's `context`, which both entry types have.
    #[prost(bytes = "bytes", tag = 3)]
    pub command: Bytes,
    #[prost(bool, tag = 4)]
    pub changes_voters: bool,
    /// Only on disk, from format 3. A damaged database can yield an entry that was overwritten.
    #[prost(uint64, optional, tag = 5)]
    pub previous_term: Option<u64>,
}

impl From<&eraftpb::Entry> for EntryRecord {
    fn from(entry: &eraftpb::Entry) -> Self {
        let changes_voters = entry.entry_type != EntryType::EntryNormal;
        Self {
            term: entry.term,
            index: entry.index,
            command: entry.context.clone(),
            changes_voters,
            previous_term: None,
        }
    }
}

impl From<EntryRecord> for eraftpb::Entry {
    fn from(EntryRecord { term, index, command, changes_voters, .. }: EntryRecord) -> Self {
        let entry_type =
            if changes_voters { EntryType::EntryConfChange } else { EntryType::EntryNormal };
        Self { term, index, context: command, entry_type, ..Self::default() }
    }
}

/// The sender and the receiver are the two ends of the connection.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct RaftMessage {
    #[prost(int32, tag = 1)]
    pub kind: i32,
    #[prost(uint64, tag = 2)]
    pub term: u64,
    #[prost(message, required, tag = 3)]
    pub position: LogPosition,
    #[prost(message, required, tag = 4)]
    pub commit: LogPosition,
    #[prost(message, repeated, tag = 5)]
    pub entries: Vec<EntryRecord>,
    /// An encoded [`Checkpoint`].
    #[prost(bytes = "bytes", optional, tag = 6)]
    pub checkpoint: Option<Bytes>,
    #[prost(uint64, optional, tag = 7)]
    pub reject_hint: Option<u64>,
    #[prost(bytes = "bytes", tag = 8)]
    pub context: Bytes,
}

impl From<eraftpb::Message> for RaftMessage {
    fn from(message: eraftpb::Message) -> Self {
        Self {
            kind: message.msg_type as i32,
            term: message.term,
            position: LogPosition { term: message.log_term, index: message.index },
            commit: LogPosition { term: message.commit_term, index: message.commit },
            entries: message.entries.iter().map(Into::into).collect(),
            checkpoint: message.snapshot.into_option().map(|snapshot| snapshot.data),
            reject_hint: message.reject.then_some(message.reject_hint),
            context: message.context,
        }
    }
}

impl RaftMessage {
    /// Returns `None` for a kind that peers never exchange, or a malformed checkpoint.
    pub fn into_raft(self, from: u64, to: u64) -> Option<eraftpb::Message> {
        use MessageType::*;
        let kinds = [
            MsgAppend,
            MsgAppendResponse,
            MsgHeartbeat,
            MsgHeartbeatResponse,
            MsgRequestPreVote,
            MsgRequestPreVoteResponse,
            MsgRequestVote,
            MsgRequestVoteResponse,
            MsgSnapshot,
            MsgTimeoutNow,
        ];
        Some(eraftpb::Message {
            msg_type: kinds.into_iter().find(|kind| *kind as i32 == self.kind)?,
            from,
            to,
            term: self.term,
            log_term: self.position.term,
            index: self.position.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            entries: self.entries.into_iter().map(Into::into).collect(),
            snapshot: self.checkpoint.map(build_raft_snapshot).transpose().ok()?.into(),
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            context: self.context,
            ..Default::default()
        })
    }
}

fn build_raft_snapshot(data: Bytes) -> Result<eraftpb::Snapshot, prost::DecodeError> {
    let checkpoint = Checkpoint::decode(data.clone())?;
    let mut snapshot = eraftpb::Snapshot { data, ..Default::default() };
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (checkpoint.position.term, checkpoint.position.index);
    metadata.mut_conf_state().voters = checkpoint.voters.into_iter().map(u64::from).collect();
    Ok(snapshot)
}

impl PeerMessage {
    /// Returns whether it carries, or is ordered with, log entries or a checkpoint.
    pub fn is_replication(&self) -> bool {
        use eraftpb::MessageType::{MsgAppend, MsgSnapshot};
        match self {
            Self::Raft(message) => [MsgAppend as i32, MsgSnapshot as i32].contains(&message.kind),
            _ => matches!(self, Self::Admission(_)),
        }
    }
}
