//! Messages from a control node to a relay.

use bytes::Bytes;

use super::{CatchUpRequest, DISTRIBUTION_VERSION, RejectionDigests, Update};
use crate::access::{Alert, WireRevision};
use crate::trunk::envelope::{DecodeEnvelopeError, decode_envelope, encode_envelope};

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum ControlToRelay {
    /// Also sent at once when `is_current` changes.
    #[prost(message, tag = "1")]
    Status(ControlStatus),
    /// Committed revisions, for a subscriber.
    #[prost(message, tag = "2")]
    Update(Update),
    /// Asks for one `Update`, which is empty if the relay holds nothing newer. A control group uses
    /// it when all of its disks may be old.
    #[prost(message, tag = "3")]
    Fetch(CatchUpRequest),
    /// An alert that was acknowledged through the API. One relay suffices to spread it.
    #[prost(message, tag = "4")]
    Alert(Alert),
    /// Committed rejections, for a subscriber to store.
    #[prost(message, tag = "5")]
    Rejections(RejectionDigests),
    /// Like `Fetch`, but asks for the stored `ClosedAlerts` and `Rejections`.
    #[prost(message, tag = "6")]
    FetchRejections(()),
    /// The relay is removed from the topology as of this revision, and must stop serving.
    #[prost(message, tag = "14")]
    Removed(WireRevision),
    /// The answer to `RelayToControl::Request`.
    #[prost(message, tag = "22")]
    Reply(crate::access::ForwardedReply),
    /// The administration log has the loss of the `DiscardedRoutes` with this revision.
    #[prost(message, tag = "45")]
    LossRecorded(WireRevision),
    /// A start, an end, or `Evacuation::is_logged`. One relay suffices to spread a start or an end.
    #[prost(message, tag = "204")]
    Evacuations(crate::evacuation::Evacuations),
    /// Dispatchers' marks and their withdrawals, which the relay stores and sends to each control node.
    #[prost(message, tag = "201")]
    RollCall(crate::evacuation::RollCall),
    /// That of the relay's site, if `RelayReport::evacuation_message_version` is lower.
    #[prost(message, tag = "203")]
    EvacuationMessage(crate::evacuation::EvacuationMessage),
    /// The answer to `RelayToControl::FetchDuties`.
    #[prost(message, tag = "440")]
    Duties(crate::trunk::DutyRecords),
}

#[derive(Clone, PartialEq, prost::Message)]
struct Envelope {
    #[prost(oneof = "ControlToRelay", tags = "1, 2, 3, 4, 5, 6, 14, 22, 45, 204, 201, 203, 440")]
    message: Option<ControlToRelay>,
}

impl ControlToRelay {
    pub fn into_bytes(self) -> Bytes {
        encode_envelope(DISTRIBUTION_VERSION, Envelope { message: Some(self) })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeEnvelopeError> {
        decode_envelope::<Envelope>(DISTRIBUTION_VERSION, bytes)?
            .message
            .ok_or(DecodeEnvelopeError::UnknownKind)
    }
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct ControlStatus {
    /// The newest revision that the node can supply.
    #[prost(message, required, tag = "1")]
    pub revision: WireRevision,
    /// `ChainHash::get_prefix` of `revision`.
    #[prost(fixed64, tag = "2")]
    pub hash_prefix: u64,
    /// False while the node is recovering, so that `revision` may be older than a relay's disk was.
    #[prost(bool, tag = "3")]
    pub is_current: bool,
    /// The node follows a leader, so its routes are not stale.
    #[prost(bool, tag = "4")]
    pub has_majority: bool,
}
