//! Reliable messages between two relays.

use bytes::Bytes;
use prost::Message;
use quayvox_routing::UserId;

use super::envelope::{DecodeEnvelopeError, decode_envelope, encode_envelope};
use crate::access::{Alert, AlertId, Duty, MemberHeadset, WireRevision};
use crate::distribution::{CatchUpRequest, Update};
use crate::signing::SignedRights;

/// The first byte of each message.
pub const TRUNK_VERSION: u8 = 1;

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum TrunkMessage {
    #[prost(message, tag = "1")]
    Hello(Hello),
    /// Starts or stops the recipient's `Presence` messages. The first is complete.
    #[prost(bool, tag = "2")]
    NeedsPresence(bool),
    #[prost(message, tag = "3")]
    Presence(Presence),
    #[prost(message, tag = "4")]
    CatchUp(CatchUpRequest),
    #[prost(message, tag = "5")]
    Update(Update),
    /// A recipient at another site copies it within its own site.
    #[prost(message, tag = "6")]
    Alert(Alert),
    #[prost(message, tag = "13")]
    Tunnel(super::TunnelMessage),
    /// Rights that are newer than the sender's routes. They spread as alerts do.
    #[prost(message, tag = "14")]
    Rights(SignedRights),
    /// Like `CatchUp`, from an idle spare. While routes keep changing, it gets one update a second.
    #[prost(message, tag = "15")]
    BatchedCatchUp(CatchUpRequest),
    /// Follows its `Alert` on a new connection.
    #[prost(message, tag = "16")]
    AlertRecipients(AlertRecipients),
    /// All that the sender holds on a new connection, and then each change.
    #[prost(message, tag = "204")]
    Evacuations(crate::evacuation::Evacuations),
}

/// The users who may hold an alert. A restarted relay cannot derive the former crew members.
#[derive(Clone, PartialEq, Message)]
pub struct AlertRecipients {
    #[prost(message, required, tag = "1")]
    pub id: AlertId,
    #[prost(uint32, repeated, tag = "2")]
    pub users: Vec<u32>,
}

#[derive(Clone, PartialEq, Message)]
struct Envelope {
    #[prost(oneof = "TrunkMessage", tags = "1, 2, 3, 4, 5, 6, 13, 14, 15, 16, 204")]
    message: Option<TrunkMessage>,
}

impl TrunkMessage {
    pub fn into_bytes(self) -> Bytes {
        encode_envelope(TRUNK_VERSION, Envelope { message: Some(self) })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeEnvelopeError> {
        decode_envelope::<Envelope>(TRUNK_VERSION, bytes)?
            .message
            .ok_or(DecodeEnvelopeError::UnknownKind)
    }
}

/// The first message in each direction.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Hello {
    /// `SessionAddress::to_bits` of the sender's end of the datagram link.
    #[prost(uint64, tag = "1")]
    pub session: u64,
    /// Drawn at random when the sender's process starts.
    #[prost(fixed64, tag = "2")]
    pub incarnation: u64,
    /// Of two simultaneous connections, the one with the greater XOR of both nonces survives.
    #[prost(fixed64, tag = "3")]
    pub nonce: u64,
    #[prost(message, optional, tag = "4")]
    pub revision: Option<WireRevision>,
    /// False while the sender is recovering.
    #[prost(bool, tag = "5")]
    pub is_current: bool,
}

/// What an attached user can do. A user with several sessions has the greatest of their values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
pub enum Availability {
    /// Silent for `access::PRESENCE_TIMEOUT`.
    Unreachable = 0,
    /// Without a working earpiece.
    EarpieceLost = 1,
    /// Without a working microphone.
    ListenOnly = 2,
    Reachable = 3,
}

impl Availability {
    pub fn can_hear(self) -> bool {
        self >= Self::ListenOnly
    }
}

/// The users attached to the sender or, between sites, to any relay of the sender's site.
#[derive(Clone, PartialEq, Message)]
pub struct Presence {
    /// Replaces all earlier presence from the sender.
    #[prost(bool, tag = "1")]
    pub is_complete: bool,
    #[prost(uint32, repeated, tag = "2")]
    reachable: Vec<u32>,
    #[prost(uint32, repeated, tag = "3")]
    unreachable: Vec<u32>,
    #[prost(uint32, repeated, tag = "4")]
    detached: Vec<u32>,
    /// Also listed in `unreachable`, for relays that predate this field.
    #[prost(uint32, repeated, tag = "5")]
    listen_only: Vec<u32>,
    /// Also listed in `unreachable`, like `listen_only`.
    #[prost(uint32, repeated, tag = "6")]
    earpiece_lost: Vec<u32>,
    /// The headsets that make the users in `reachable` so, in ascending order.
    #[prost(message, repeated, tag = "7")]
    pub headsets: Vec<MemberHeadset>,
    /// Like `headsets`, for those with `Availability::ListenOnly`.
    #[prost(message, repeated, tag = "8")]
    pub listen_only_headsets: Vec<MemberHeadset>,
    /// Those of `unreachable` who are on duty. A relay of release 0.2.1 needs them.
    #[prost(uint32, repeated, tag = "9")]
    pub lost: Vec<u32>,
    /// From a relay of release 0.2.1, in a complete presence: the ms since each user's loss.
    #[prost(btree_map = "uint32, uint32", tag = "10")]
    pub loss_ages_ms: std::collections::BTreeMap<u32, u32>,
    /// The changed registers, or the greater ones in answer to outdated ones. A complete presence has all that the sender knows or, between sites,
    /// those of its site.
    #[prost(message, repeated, tag = "11")]
    pub duties: Vec<DutyRecord>,
    /// False from a relay of release 0.2.1, which passes on no `duties`.
    #[prost(bool, tag = "12")]
    pub has_duties: bool,
    /// Of those in `headsets` that have stated one, in ascending order.
    #[prost(message, repeated, tag = "440")]
    pub talk_channels: Vec<TalkChannel>,
}

/// One headset's `DeviceDetails::talk_channel`.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct TalkChannel {
    #[prost(uint32, tag = "1")]
    pub user: u32,
    #[prost(uint32, tag = "2")]
    pub device_tag: u32,
    #[prost(uint32, tag = "3")]
    pub channel: u32,
}

/// A relay's register for one headset of one user.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct DutyRecord {
    #[prost(uint32, tag = "1")]
    pub user: u32,
    #[prost(uint32, tag = "2")]
    pub device_tag: u32,
    #[prost(message, required, tag = "3")]
    pub duty: Duty,
    /// The time since a relay last heard the headset, up to the end of `Recency::Recent`.
    #[prost(uint32, tag = "4")]
    pub silence_s: u32,
    /// See `Recency::Replaced`.
    #[prost(bool, tag = "5")]
    pub is_replaced: bool,
    /// The headset has stated `duty` at another site than the sender's.
    #[prost(bool, tag = "6")]
    pub is_remote: bool,
    /// `silence_s` is from a disk, and lacks the time since that write.
    #[prost(bool, tag = "7")]
    pub is_restored: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct DutyRecords {
    #[prost(message, repeated, tag = "1")]
    pub records: Vec<DutyRecord>,
}

impl Presence {
    /// `users` has, for each user, the availability, or `None` if detached.
    pub fn new(
        is_complete: bool,
        users: impl IntoIterator<Item = (UserId, Option<Availability>)>,
    ) -> Self {
        let mut presence = Self { is_complete, has_duties: true, ..Self::default() };
        for (user, availability) in users {
            match availability {
                Some(Availability::Reachable) => presence.reachable.push(user.0),
                Some(Availability::ListenOnly) => {
                    presence.unreachable.push(user.0);
                    presence.listen_only.push(user.0);
                }
                Some(Availability::EarpieceLost) => {
                    presence.unreachable.push(user.0);
                    presence.earpiece_lost.push(user.0);
                }
                Some(Availability::Unreachable) => presence.unreachable.push(user.0),
                None => presence.detached.push(user.0),
            }
        }
        presence
    }

    /// Yields the items that were passed to `new`. A later item overrides an earlier one.
    pub fn iter_users(&self) -> impl Iterator<Item = (UserId, Option<Availability>)> {
        [
            (&self.reachable, Some(Availability::Reachable)),
            (&self.unreachable, Some(Availability::Unreachable)),
            (&self.earpiece_lost, Some(Availability::EarpieceLost)),
            (&self.listen_only, Some(Availability::ListenOnly)),
            (&self.detached, None),
        ]
        .into_iter()
        .flat_map(|(users, availability)| {
            users.iter().map(move |user| (UserId(*user), availability))
        })
    }
}
