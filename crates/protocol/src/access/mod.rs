//! Reliable messages between a headset and a relay.
//!
//! The headset connects and sends [`Attach`]. The relay answers [`Attached`] or [`Refused`]. Both
//! then create their `datagram::Link`, and the headset starts to ping. The relay treats the headset
//! as a standby listener until a ping says otherwise.

mod alert;
mod headset;
mod location;
mod member_list;
mod relay;
mod request;
mod service;

use std::time::Duration;

use quayvox_routing::Revision;

pub use crate::trunk::envelope::DecodeEnvelopeError as DecodeMessageError;
use crate::trunk::envelope::{decode_envelope, encode_envelope};
pub use alert::{
    Alert, AlertId, AlertProgress, HeldAlert, OfferTimer, STALE_ALERT_AGE_MS, VOICE_RETENTION,
    compute_open_alert_limit,
};
pub use headset::{
    AccessPoint, Attach, DeviceDetails, DeviceFaults, HeadsetMessage, Instance, ListenerStatistics,
    SoftwareVersion, format_bssid,
};
pub use location::{InvalidPositionError, Location, Position};
pub use member_list::{Duty, ListedHeadset, ListedMember, MemberList, Recency};
pub use relay::{
    Attached, MemberHeadset, Reachability, RefusalReason, Refused, RelayMessage,
    choose_pooled_headset_id, get_device_tag,
};
pub use request::*;
pub use service::{decode_service_message, encode_service_message};

/// The first byte of each message.
pub const ACCESS_VERSION: u8 = 1;

/// A relay reports a headset as unreachable after this long with no datagram from it. A headset
/// pings each relay at least every 700 ms, and every 25 ms after a missed reply.
pub const PRESENCE_TIMEOUT: Duration = Duration::from_millis(1200);
/// After this long without contact, a user more likely has ended the shift without a power-off.
pub const LOST_CONTACT_LIFETIME: Duration = Duration::from_secs(300);
/// A relay closes a session after this long with no datagram. A shorter roam needs no handshake.
pub const SESSION_TIMEOUT: Duration = Duration::from_secs(15);
/// The same for a dormant session.
pub const DORMANT_SESSION_TIMEOUT: Duration = Duration::from_secs(90);

/// The wire form of `Revision`.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct WireRevision {
    #[prost(uint32, tag = "1")]
    lineage: u32,
    #[prost(uint64, tag = "2")]
    version: u64,
}

impl From<Revision> for WireRevision {
    fn from(revision: Revision) -> Self {
        Self { lineage: revision.lineage.0, version: revision.version.0 }
    }
}

impl From<WireRevision> for Revision {
    fn from(revision: WireRevision) -> Self {
        Self::new(revision.lineage, revision.version)
    }
}
