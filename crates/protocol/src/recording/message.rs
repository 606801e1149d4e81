//! Reliable messages between a recorder and the nodes that dial it.

use bytes::Bytes;

use super::Evidence;
use crate::access::WireRevision;
use crate::trunk::envelope::{DecodeEnvelopeError, decode_envelope, encode_envelope};

const RECORDING_VERSION: u8 = 1;

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum ToRecorder {
    /// From a relay, each second, with its monotonic time in microseconds.
    #[prost(uint64, tag = 1)]
    ClockRequest(u64),
    /// From a relay.
    #[prost(message, tag = 2)]
    Batch(Batch),
    /// From a control node, twice a second.
    #[prost(message, tag = 3)]
    StatusRequest(StatusRequest),
    /// From a control node.
    #[prost(message, tag = 4)]
    Query(Query),
    /// From another recorder, for the page before this time. It is repeated each second until the
    /// page arrives, and a repeat is answered with `Health`.
    #[prost(int64, tag = 5)]
    BackfillRequest(i64),
    /// From another recorder. It is repeated and answered like `BackfillRequest`.
    #[prost(message, tag = 6)]
    GapRequest(GapRequest),
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum FromRecorder {
    #[prost(message, tag = 1)]
    ClockReply(ClockReply),
    /// This connection's batches up to this number are synced to the disk.
    #[prost(uint64, tag = 2)]
    Stored(u64),
    #[prost(message, tag = 3)]
    Health(RecorderHealth),
    #[prost(message, tag = 4)]
    QueryResult(QueryResult),
    #[prost(message, tag = 5)]
    BackfillPage(BackfillPage),
}

#[derive(Clone, PartialEq, prost::Message)]
struct RequestEnvelope {
    #[prost(oneof = "ToRecorder", tags = "1, 2, 3, 4, 5, 6")]
    message: Option<ToRecorder>,
}

#[derive(Clone, PartialEq, prost::Message)]
struct ResponseEnvelope {
    #[prost(oneof = "FromRecorder", tags = "1, 2, 3, 4, 5")]
    message: Option<FromRecorder>,
}

impl ToRecorder {
    pub fn into_bytes(self) -> Bytes {
        encode_envelope(RECORDING_VERSION, RequestEnvelope { message: Some(self) })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeEnvelopeError> {
        let envelope: RequestEnvelope = decode_envelope(RECORDING_VERSION, bytes)?;
        envelope.message.ok_or(DecodeEnvelopeError::UnknownKind)
    }
}

impl FromRecorder {
    pub fn into_bytes(self) -> Bytes {
        encode_envelope(RECORDING_VERSION, ResponseEnvelope { message: Some(self) })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeEnvelopeError> {
        let envelope: ResponseEnvelope = decode_envelope(RECORDING_VERSION, bytes)?;
        envelope.message.ok_or(DecodeEnvelopeError::UnknownKind)
    }
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct ClockReply {
    /// The value of `ClockRequest`.
    #[prost(uint64, tag = 1)]
    pub requested_at_micros: u64,
    #[prost(int64, tag = 2)]
    pub time_ms: i64,
    /// `time_ms` is only the clock of the recorder's host.
    #[prost(bool, tag = 3)]
    pub is_unconfirmed: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Batch {
    #[prost(uint64, tag = 1)]
    pub number: u64,
    /// The relay's `ClockOffset`. Runs, coverage and presence are on its monotonic clock, because
    /// it may collect them before it reaches a recorder.
    #[prost(int64, tag = 2)]
    pub clock_offset_ms: i64,
    /// An encoded `Evidence`.
    #[prost(bytes = "bytes", tag = 3)]
    pub evidence: Bytes,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct StatusRequest {
    #[prost(int64, tag = 1)]
    pub time_ms: i64,
    /// `Topology::encode`, if it is newer than `RecorderHealth::topology`.
    #[prost(bytes = "bytes", optional, tag = 2)]
    pub topology: Option<Bytes>,
    /// The last `RecorderHealth::sent_at_micros`, plus the time since its arrival, so that the
    /// recorder knows the round trip. `None` unless a majority of control nodes confirms `time_ms`.
    #[prost(uint64, optional, tag = 3)]
    pub echoed_micros: Option<u64>,
    /// Set if `echoed_micros` is `None`. Without it, a recorder of 0.2.1 adopts `time_ms`.
    #[prost(bool, tag = 4)]
    pub is_unconfirmed: bool,
    /// The SHA-256 hashes of the keys with which removed recorders had enrolled.
    #[prost(bytes = "bytes", repeated, tag = 5)]
    pub removed_key_hashes: Vec<Bytes>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct RecorderHealth {
    #[prost(message, required, tag = 1)]
    pub topology: WireRevision,
    /// Why the last write failed.
    #[prost(string, optional, tag = 2)]
    pub write_error: Option<String>,
    /// The last write failed for lack of space.
    #[prost(bool, tag = 3)]
    pub is_full: bool,
    /// At the rate of the last minutes, the disk is full within 6 hours.
    #[prost(bool, tag = 4)]
    pub is_nearly_full: bool,
    #[prost(uint64, tag = 5)]
    pub free_bytes: u64,
    /// A query since the start has met altered or damaged data.
    #[prost(bool, tag = 6)]
    pub has_found_damage: bool,
    /// The relays that should send to this recorder, and have not for 15 s.
    #[prost(uint32, repeated, tag = 7)]
    pub silent_relays: Vec<u32>,
    /// On the recorder's monotonic clock.
    #[prost(uint64, tag = 8)]
    pub sent_at_micros: u64,
    /// The recorder is copying older records from its partner.
    #[prost(bool, tag = 9)]
    pub is_backfilling: bool,
    #[prost(message, optional, tag = 60)]
    pub software_version: Option<crate::access::SoftwareVersion>,
}

/// Asks for a page of the batches of `relay` that ended after `from_ms`, up to and including `until_ms`.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct GapRequest {
    #[prost(uint32, tag = 1)]
    pub relay: u32,
    #[prost(int64, tag = 2)]
    pub from_ms: i64,
    #[prost(int64, tag = 3)]
    pub until_ms: i64,
    /// The end of the page.
    #[prost(int64, tag = 4)]
    pub position_ms: i64,
}

impl GapRequest {
    /// As `relay`, it selects all receipts and alarms, and nothing else.
    pub const LATE_REPORTS: u32 = u32::MAX;
}

/// All records from `from_ms` until `until_ms`, of every channel and user.
#[derive(Clone, PartialEq, prost::Message)]
pub struct BackfillPage {
    /// `None` if the store has nothing before `until_ms`.
    #[prost(int64, optional, tag = 1)]
    pub from_ms: Option<i64>,
    /// The value of `BackfillRequest`, or `GapRequest::position_ms`.
    #[prost(int64, tag = 2)]
    pub until_ms: i64,
    #[prost(message, required, tag = 3)]
    pub evidence: Evidence,
    /// The request, if it was for a gap. `evidence` is then empty unless it can be from that gap.
    #[prost(message, optional, tag = 4)]
    pub gap: Option<GapRequest>,
    /// The sender's retention; 0 in the page of a gap.
    #[prost(uint32, tag = 5)]
    pub retention_days: u32,
    /// The sender has omitted records that fail verification.
    #[prost(bool, tag = 6)]
    pub has_damage: bool,
    /// The end of the last batch of each relay that no longer selects the sender.
    #[prost(btree_map = "uint32, int64", tag = 7)]
    pub former_relays: std::collections::BTreeMap<u32, i64>,
}

/// Selects the records of an interval.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Query {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    #[prost(int64, tag = 2)]
    pub from_ms: i64,
    #[prost(int64, tag = 3)]
    pub until_ms: i64,
    /// Selects runs and receipts.
    #[prost(uint32, repeated, tag = 4)]
    pub channels: Vec<u32>,
    /// Selects alarms and presence; in ascending order.
    #[prost(uint32, repeated, tag = 5)]
    pub users: Vec<u32>,
    #[prost(bool, tag = 6)]
    pub includes_payloads: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct QueryResult {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    /// Only records whose checksum and signature are valid.
    #[prost(message, required, tag = 2)]
    pub evidence: Evidence,
    #[prost(message, repeated, tag = 3)]
    pub damage: Vec<Damage>,
    /// Why the query has no records.
    #[prost(string, optional, tag = 4)]
    pub error: Option<String>,
    /// The interval has too many records, so none is returned.
    #[prost(bool, tag = 5)]
    pub is_too_large: bool,
}

/// Stored data that fails verification.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Damage {
    /// The path within the recorder's `data_dir`.
    #[prost(string, tag = 1)]
    pub file: String,
    #[prost(string, tag = 2)]
    pub cause: String,
}
