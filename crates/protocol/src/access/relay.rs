//! Messages from a relay to a headset.

use std::collections::BTreeMap;

use bytes::Bytes;
use quayvox_routing::{AlertChannelUpdate, HeadsetId, User, UserId, ViewUpdate};

use super::{
    ACCESS_VERSION, Alert, DecodeMessageError, Duty, Instance, MemberList, RequestReply,
    WireRevision, decode_envelope, encode_envelope,
};
use crate::datagram::StreamId;
use crate::signing::SignedRights;

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum RelayMessage {
    #[prost(message, tag = "1")]
    Attached(Attached),
    /// May also follow `Attached`. The headset closes the connection.
    #[prost(message, tag = "2")]
    Refused(Refused),
    /// A delta's base is the last view that this relay sent on this connection, or a later one that
    /// the headset has confirmed.
    #[prost(message, tag = "3")]
    View(ViewUpdate),
    /// `Topology::encode`. Sent whenever the relay's is newer than `Attach::topology` and than the
    /// last one sent.
    #[prost(bytes = "bytes", tag = "4")]
    Topology(Bytes),
    /// The relay will stop. It keeps forwarding while the headset promotes its standby and
    /// attaches to a replacement; the headset then closes the connection.
    #[prost(message, tag = "5")]
    Drain(()),
    /// Sent to the alert's recipients and its sender, when raised and when acknowledged.
    #[prost(message, tag = "6")]
    Alert(Alert),
    #[prost(message, tag = "7")]
    Reachability(Box<Reachability>),
    #[prost(message, tag = "15")]
    ProbeReply(()),
    #[prost(message, tag = "40")]
    ReceiptStatus(crate::recording::ReceiptStatus),
    /// This instance has attached with the same credentials, which has ended the session.
    #[prost(message, tag = "13")]
    Replaced(Instance),
    /// Precedes each view in which the user's own rights have changed.
    #[prost(message, tag = "14")]
    Rights(SignedRights),
    /// The relay is behind `Attach::applied`. It may precede `Attached`.
    #[prost(message, tag = "21")]
    RequestRights(()),
    /// Sent when the user's alert channels change and, while there are any, before each view.
    #[prost(message, tag = "22")]
    AlertChannels(AlertChannelUpdate),
    #[prost(message, tag = "23")]
    Reply(RequestReply),
    /// The headset's register, if it is off or ahead of `DeviceDetails::duty`.
    #[prost(message, tag = "24")]
    Duty(Duty),
    /// The session has become dormant, so its `Reachability` and `AlertChannels` are void.
    #[prost(message, tag = "8")]
    Dormant(()),
    /// Those of the headset's sites, and of the sites that its user may evacuate, at their start and end.
    #[prost(message, tag = "200")]
    Evacuations(crate::evacuation::Evacuations),
    #[prost(message, tag = "202")]
    EvacuationRefusal(crate::evacuation::EvacuationRefusal),
    #[prost(message, tag = "203")]
    MessageChunk(crate::evacuation::MessageChunk),
}

#[derive(Clone, PartialEq, prost::Message)]
struct Envelope {
    #[prost(
        oneof = "RelayMessage",
        tags = "1, 2, 3, 4, 5, 6, 7, 8, 13, 14, 15, 21, 22, 23, 24, 40, 200, 202, 203"
    )]
    message: Option<RelayMessage>,
}

impl RelayMessage {
    pub fn into_bytes(self) -> Bytes {
        encode_envelope(ACCESS_VERSION, Envelope { message: Some(self) })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeMessageError> {
        decode_envelope::<Envelope>(ACCESS_VERSION, bytes)?
            .message
            .ok_or(DecodeMessageError::UnknownKind)
    }
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Attached {
    /// `SessionAddress::to_bits` of the relay's end of the link.
    #[prost(uint64, tag = "1")]
    pub session: u64,
    /// If this relay fails while the headset's other one works, the headset waits this long before
    /// it attaches to a third. It differs between sessions, so that their handshakes are paced.
    /// Only a headset of 0.2.1 reads it.
    #[prost(uint32, tag = "2")]
    pub standby_delay_ms: u32,
    /// The latest non-zero `DeviceDetails::selection_serial` of this headset's earlier sessions.
    #[prost(uint32, tag = "14")]
    pub selection_serial: u32,
    /// Always true. Without it, a headset of 0.2.1 sends no `HeadsetMessage::Probe`.
    #[prost(bool, tag = "15")]
    pub answers_probes: bool,
    /// The relay knows `SessionMode`.
    #[prost(bool, tag = "3")]
    pub accepts_dormant: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// The relay cannot serve the headset yet; for example, it is recovering.
    Unavailable = 0,
    /// The headset is revoked, or is not in the relay's snapshot.
    NotEnrolled = 1,
    Draining = 2,
    Overloaded = 3,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Refused {
    #[prost(enumeration = "RefusalReason", tag = "1")]
    pub reason: i32,
}

/// Who can be reached on one of the headset's channels. The primary sends it for each channel, and
/// then whenever a field changes. Without `Attach::accepts_member_list`, both relays do, with flat
/// lists of ids in place of `member_list`.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Reachability {
    #[prost(uint32, tag = "1")]
    pub channel: u32,
    /// At least one other user who hears the channel is reachable, with a working earpiece. For the
    /// recipients of an emergency, that user must be its sender.
    #[prost(bool, tag = "2")]
    pub has_listeners: bool,
    /// Members were online at a site that this relay can no longer reach.
    #[prost(bool, tag = "3")]
    pub is_partitioned: bool,
    /// On a safety-critical channel, the ids of the reachable members without `DeviceFaults`, in
    /// ascending order; otherwise empty.
    #[prost(uint32, repeated, tag = "4")]
    pub online_members: Vec<u32>,
    /// Like `online_members`, for the reachable members with `DeviceFaults`.
    #[prost(uint32, repeated, tag = "5")]
    pub faulty_members: Vec<u32>,
    /// Like `online_members`, for all members who have a headset. It tells a planned departure
    /// from a failure. Each list omits the browser users who have no speak right.
    #[prost(uint32, repeated, tag = "6")]
    pub members: Vec<u32>,
    /// The names of the present members who were not in the previous report on this connection.
    #[prost(btree_map = "uint32, string", tag = "7")]
    pub names: BTreeMap<u32, String>,
    /// On a safety-critical channel, the relay's revision. A relay that lags lacks recent joiners.
    #[prost(message, optional, tag = "8")]
    pub revision: Option<WireRevision>,
    /// The headset has left the channel, and this is the state after that change.
    #[prost(bool, tag = "9")]
    pub is_final: bool,
    /// The browser users among `members`. Each is supervised only while it has selected the channel.
    #[prost(uint32, repeated, tag = "10")]
    pub browser_members: Vec<u32>,
    /// Those of `members` who have more than one headset, whether running or not.
    #[prost(uint32, repeated, tag = "11")]
    pub multi_headset_members: Vec<u32>,
    /// Those of `faulty_members` whose earpiece works.
    #[prost(uint32, repeated, tag = "12")]
    pub hearing_faulty_members: Vec<u32>,
    /// The reachable headsets of `multi_headset_members` that have no `DeviceFaults`.
    #[prost(message, repeated, tag = "13")]
    pub online_headsets: Vec<MemberHeadset>,
    /// Their other enrolled headsets.
    #[prost(message, repeated, tag = "14")]
    pub offline_headsets: Vec<MemberHeadset>,
    /// Those of `offline_headsets` that are reachable, and whose earpiece works.
    #[prost(message, repeated, tag = "15")]
    pub hearing_faulty_headsets: Vec<MemberHeadset>,
    /// The unreachable `members` who fell silent at any relay in the last 5 minutes, with no power-off.
    #[prost(uint32, repeated, tag = "16")]
    pub lost_members: Vec<u32>,
    /// The sites of `is_partitioned`.
    #[prost(uint32, repeated, tag = "17")]
    pub partitioned_sites: Vec<u32>,
    /// The sites that may have unreachable members, and whose presence this relay has not received.
    #[prost(uint32, repeated, tag = "18")]
    pub unknown_sites: Vec<u32>,
    /// On a safety-critical channel: the relay lacks the headset's revision, and a control majority
    /// could not supply it. It then knows only those later joiners who have that revision too.
    #[prost(bool, tag = "19")]
    pub is_behind: bool,
    /// On a safety-critical channel.
    #[prost(message, optional, tag = "20")]
    pub member_list: Option<MemberList>,
    /// The relay is no longer the primary, and its previous report is outdated.
    #[prost(bool, tag = "21")]
    pub is_withdrawn: bool,
    /// A relay has failed while a member's loss was under way. A standby's report then counts until the
    /// primary's next one.
    #[prost(bool, tag = "440")]
    pub replaces_primary: bool,
}

/// One headset of a user, as its streams identify it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct MemberHeadset {
    #[prost(uint32, tag = "1")]
    pub user: u32,
    /// `StreamId::get_device_tag`.
    #[prost(uint32, tag = "2")]
    pub device_tag: u32,
}

/// Returns the device tag of the streams that `user` sends from a headset of `Snapshot::iter_headsets`.
pub fn get_device_tag(user: &User, (owner, headset): (UserId, HeadsetId)) -> u8 {
    let headset = if owner == user.id { headset } else { choose_pooled_headset_id(headset, user) };
    StreamId::new(headset, 0).get_device_tag()
}

/// Returns the id that a pooled device's streams have, whose tag none of `holder`'s own headsets has.
pub fn choose_pooled_headset_id(headset: HeadsetId, holder: &User) -> HeadsetId {
    let mut tags = (0..=u8::MAX).map(|bits| headset.0 as u8 ^ bits);
    let tag = tags.find(|tag| holder.headsets.iter().all(|id| id.0 as u8 != *tag));
    HeadsetId(tag.unwrap_or_default().into())
}
