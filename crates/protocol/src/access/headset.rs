//! Messages from a headset to a relay.

use bytes::Bytes;

use super::{
    ACCESS_VERSION, Alert, AlertId, DecodeMessageError, Duty, HeadsetRequest, WireRevision,
    decode_envelope, encode_envelope,
};
use crate::signing::SignedRights;

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum HeadsetMessage {
    #[prost(message, tag = "1")]
    Attach(Attach),
    /// The view is installed, and revoked talkers' audio is cleared. Only a headset of 0.2.1 sends it;
    /// each ping states the same.
    #[prost(message, tag = "2")]
    ViewApplied(WireRevision),
    /// Sent to the primary with `Statistics`, or in a pause of speech.
    #[prost(message, tag = "40")]
    Receipts(crate::recording::ReceiptBatch),
    /// An update's base was not a view that the headset holds. The relay sends a whole view.
    #[prost(message, tag = "3")]
    RequestView(()),
    /// Sent to the primary every 10 s.
    #[prost(message, tag = "4")]
    Statistics(ListenerStatistics),
    /// The emergency button, with a random `AlertId::nonce`. Sent to both relays, and again each
    /// second until an `Alert` reports it as acknowledged. The relay answers with the `Alert`.
    #[prost(uint64, tag = "5")]
    RaiseAlert(u64),
    /// Ignored unless the sender is a dispatcher.
    #[prost(message, tag = "6")]
    AcknowledgeAlert(AlertId),
    /// Sent to both relays at each change, and after `Attached` if there is a fault.
    #[prost(message, tag = "7")]
    DeviceFaults(DeviceFaults),
    /// Checks that reliable messages pass. The relay answers `ProbeReply`.
    #[prost(message, tag = "14")]
    Probe(()),
    /// Sent after `Attached`, so that a delayed `Attach` of a dead program replaces no one for good.
    #[prost(message, tag = "13")]
    Instance(Instance),
    /// An alert that the headset holds. The relay adopts it if it is unknown, answers with its
    /// current state, and sends each later change.
    #[prost(message, tag = "15")]
    OfferAlert(Alert),
    /// The user's own rights at this revision are on the headset's disk. Sent to both relays after
    /// each such write, and after `Attached`.
    #[prost(message, tag = "20")]
    RightsStored(WireRevision),
    /// The answer to `RequestRights`: the newest `RelayMessage::Rights`, or an empty one.
    #[prost(message, tag = "21")]
    Rights(SignedRights),
    /// Sent to both relays at each change, and after `Attached`.
    #[prost(message, tag = "22")]
    DeviceDetails(DeviceDetails),
    /// The relay answers with at most one `Reply`.
    #[prost(message, tag = "23")]
    Request(HeadsetRequest),
    /// The active evacuations that the headset holds, after `Attached`; or the end of one that a
    /// relay has sent as active. The relay verifies them, and answers with their current state.
    #[prost(message, tag = "200")]
    OfferEvacuations(crate::evacuation::Evacuations),
    /// Sent to the primary at each change, and to each new primary.
    #[prost(message, tag = "201")]
    EvacuationReport(crate::evacuation::EvacuationReport),
    /// The relay answers with `Evacuations` or `EvacuationRefusal`.
    #[prost(message, tag = "202")]
    EvacuationCommand(crate::evacuation::EvacuationCommand),
    #[prost(message, tag = "203")]
    RequestMessageChunk(crate::evacuation::MessageRequest),
}

#[derive(Clone, PartialEq, prost::Message)]
struct Envelope {
    #[prost(
        oneof = "HeadsetMessage",
        tags = "1, 2, 3, 4, 5, 6, 7, 13, 14, 15, 20, 21, 22, 23, 40, 200, 201, 202, 203"
    )]
    message: Option<HeadsetMessage>,
}

impl HeadsetMessage {
    pub fn into_bytes(self) -> Bytes {
        encode_envelope(ACCESS_VERSION, Envelope { message: Some(self) })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeMessageError> {
        decode_envelope::<Envelope>(ACCESS_VERSION, bytes)?
            .message
            .ok_or(DecodeMessageError::UnknownKind)
    }
}

/// One run of a headset's program. Two runs at once have a copy of the same credentials.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Instance {
    /// Drawn at random at each start.
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    #[prost(uint64, tag = "2")]
    pub uptime_ms: u64,
}

/// The first message. It replaces any older session of the same headset at this relay.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Attach {
    /// `SessionAddress::to_bits` of the headset's end of the link.
    #[prost(uint64, tag = "1")]
    pub session: u64,
    /// The revision of the view that the headset holds.
    #[prost(message, optional, tag = "2")]
    pub applied: Option<WireRevision>,
    /// The site where the headset is, which differs from the relay's during a fallback.
    #[prost(uint32, tag = "3")]
    pub site: u32,
    /// The revision of the topology that the headset holds.
    #[prost(message, required, tag = "4")]
    pub topology: WireRevision,
    /// The last answer to this headset was `RefusalReason::NotEnrolled`, so a relay whose disk may be
    /// older than that refuses it.
    #[prost(bool, tag = "5")]
    pub needs_current_relay: bool,
    /// This relay has refused the headset, which has since found no other. A drained relay accepts it.
    #[prost(bool, tag = "6")]
    pub has_no_alternative: bool,
    /// The session only measures the site or exchanges alerts, until a ping names it as the primary.
    #[prost(bool, tag = "7")]
    pub is_discovery: bool,
    /// The session starts in `SessionMode::Dormant`. Set `is_discovery` too, for a relay of 0.2.1.
    #[prost(bool, tag = "8")]
    pub is_dormant: bool,
    /// The headset knows `SessionMode`, so `SESSION_TIMEOUT` makes the session dormant and does not end it.
    #[prost(bool, tag = "9")]
    pub accepts_dormant: bool,
    /// The headset reads `Record::View`, and summaries of large channels.
    #[prost(bool, tag = "30")]
    pub accepts_view_records: bool,
    /// The headset knows `Reachability::member_list` and `Reachability::is_withdrawn`.
    #[prost(bool, tag = "20")]
    pub accepts_member_list: bool,
}

/// The devices of a headset that are unplugged, stalled or muted.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message, serde::Serialize, serde::Deserialize)]
pub struct DeviceFaults {
    #[prost(bool, tag = "1")]
    pub is_microphone_lost: bool,
    #[prost(bool, tag = "2")]
    pub is_earpiece_lost: bool,
    /// No talk button works. The engine then also sends `is_microphone_lost`.
    #[prost(bool, tag = "3")]
    #[serde(default)]
    pub is_talk_control_lost: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct DeviceDetails {
    #[prost(message, required, tag = "1")]
    pub software_version: SoftwareVersion,
    #[prost(uint32, optional, tag = "2")]
    pub battery_percent: Option<u32>,
    /// The device has locked itself, and the control group has not changed its holder. The holder can
    /// neither hear nor speak on it.
    #[prost(bool, tag = "3")]
    pub is_locked: bool,
    /// Replaces `Attach::site`, once the headset has found that it is at another site.
    #[prost(uint32, optional, tag = "4")]
    pub site: Option<u32>,
    /// The one channel on which a browser is supervised, or 0 for none. Other headsets omit it.
    #[prost(uint32, optional, tag = "9")]
    pub selected_channel: Option<u32>,
    /// The serial of the latest talk selection whose write was slow or failed, or 0.
    #[prost(uint32, tag = "10")]
    pub selection_serial: u32,
    /// The sender whose emergency has the talk button, and so is heard before other emergencies.
    #[prost(uint32, optional, tag = "15")]
    pub answered_sender: Option<u32>,
    /// The relay files it under the session's user.
    #[prost(message, optional, tag = "20")]
    pub duty: Option<Duty>,
    /// The site whose relays were near last, if it is not the headset's `site`. The headset sounds the
    /// evacuations of both.
    #[prost(uint32, optional, tag = "200")]
    pub near_site: Option<u32>,
    /// The channel of the next burst, or 0 for none. A headset states it only once it has a speak right
    /// on a safety-critical channel over the headset limit, and would speak elsewhere.
    #[prost(uint32, optional, tag = "440")]
    pub talk_channel: Option<u32>,
    /// No sign-in will unlock this device.
    #[prost(bool, tag = "441")]
    pub is_powering_off: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct SoftwareVersion {
    #[prost(uint32, tag = "1")]
    major: u32,
    #[prost(uint32, tag = "2")]
    minor: u32,
    #[prost(uint32, tag = "3")]
    patch: u32,
}

impl SoftwareVersion {
    pub const CURRENT: Self = match [
        u32::from_str_radix(env!("CARGO_PKG_VERSION_MAJOR"), 10),
        u32::from_str_radix(env!("CARGO_PKG_VERSION_MINOR"), 10),
        u32::from_str_radix(env!("CARGO_PKG_VERSION_PATCH"), 10),
    ] {
        [Ok(major), Ok(minor), Ok(patch)] => Self { major, minor, patch },
        _ => panic!("a package version has three numbers"),
    };
}

impl std::fmt::Display for SoftwareVersion {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}.{}.{}", self.major, self.minor, self.patch)
    }
}

/// Counts cover the time since the previous report.
#[derive(Clone, Copy, PartialEq, prost::Message, serde::Serialize)]
pub struct ListenerStatistics {
    #[prost(uint32, tag = "1")]
    pub played_frame_count: u32,
    #[prost(uint32, tag = "2")]
    pub concealed_frame_count: u32,
    /// Frames that were played after their deadline; included in `played_frame_count`.
    #[prost(uint32, tag = "3")]
    pub overdue_frame_count: u32,
    /// Mean mouth-to-ear delay of the played frames.
    #[prost(uint32, tag = "4")]
    pub mean_delay_micros: u32,
    #[prost(uint32, tag = "5")]
    pub round_trip_micros: u32,
    #[prost(float, tag = "6")]
    pub uplink_loss_percent: f32,
    #[prost(float, tag = "7")]
    pub downlink_loss_percent: f32,
    /// Frames that were routed to the headset and not played. If absent, `concealed_frame_count`.
    #[prost(uint32, optional, tag = "8")]
    pub missed_frame_count: Option<u32>,
    /// The share of the time in which the headset's cell had a queue or collisions.
    #[prost(float, tag = "9")]
    pub contended_percent: f32,
    /// The share of the time in which that queue made frames late.
    #[prost(float, tag = "10")]
    pub congested_percent: f32,
    /// Absent unless the headset uses Wi-Fi, and knows it.
    #[prost(message, optional, tag = "11")]
    pub access_point: Option<AccessPoint>,
    /// The radio dozes when it is idle.
    #[prost(bool, tag = "12")]
    pub has_power_save: bool,
    /// The headset has two links, and works on the other one.
    #[prost(bool, tag = "13")]
    pub is_first_link_lost: bool,
    #[prost(bool, tag = "14")]
    pub is_second_link_lost: bool,
    /// The measured delay of microphone and earpiece, with the waits for their blocks. A browser,
    /// which has another deadline, omits it.
    #[prost(uint32, optional, tag = "30")]
    pub device_delay_micros: Option<u32>,
}

/// The access point that a headset is associated with.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message, serde::Serialize)]
pub struct AccessPoint {
    /// Its MAC address, big-endian in the low 48 bits.
    #[prost(uint64, tag = "1")]
    pub bssid: u64,
    #[prost(sint32, optional, tag = "2")]
    pub signal_dbm: Option<i32>,
}

/// Returns the form `02:00:5e:10:00:01`.
pub fn format_bssid(bssid: u64) -> String {
    bssid.to_be_bytes().map(|byte| format!("{byte:02x}"))[2..].join(":")
}
