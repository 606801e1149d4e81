//! Messages from a relay to a control node.

use bytes::Bytes;

use super::{CatchUpRequest, DISTRIBUTION_VERSION, RejectionDigests, Update};
use crate::access::{Alert, DeviceFaults, ListenerStatistics, WireRevision};
use crate::trunk::envelope::{DecodeEnvelopeError, decode_envelope, encode_envelope};

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum RelayToControl {
    #[prost(message, tag = "1")]
    Status(RelayReport),
    /// Requests each revision after the given one, as the node applies it, until `Unsubscribe`.
    /// Two relays of each site subscribe, to followers too, and pass the deltas to the others.
    #[prost(message, tag = "2")]
    Subscribe(CatchUpRequest),
    #[prost(message, tag = "3")]
    Unsubscribe(()),
    /// The answer to `ControlToRelay::Fetch`.
    #[prost(message, tag = "4")]
    Update(Update),
    #[prost(message, tag = "5")]
    Sessions(SessionReports),
    /// Sent for each repetition and acknowledgement, and for each known alert after connecting.
    #[prost(message, tag = "6")]
    Alert(Alert),
    /// The answer to `ControlToRelay::FetchRejections`.
    #[prost(message, tag = "7")]
    Rejections(RejectionDigests),
    /// Precedes `Rejections`.
    #[prost(message, tag = "31")]
    ClosedAlerts(ClosedAlerts),
    /// Sent after connecting, and whenever it changes.
    #[prost(message, tag = "20")]
    Health(Box<RelayHealth>),
    /// A headset's request, for one control node.
    #[prost(message, tag = "22")]
    Request(crate::access::ForwardedRequest),
    /// The only message to a control node that the topology of this verified revision has removed.
    #[prost(message, tag = "30")]
    Removed(WireRevision),
    /// Sent with each status, until `ControlToRelay::LossRecorded`.
    #[prost(message, tag = "45")]
    Discarded(DiscardedRoutes),
    /// All that the relay holds after connecting; then each start and end, once it is on the disk or
    /// that write is overdue; and the end of one that a control node has sent as active.
    #[prost(message, tag = "204")]
    Evacuations(crate::evacuation::Evacuations),
    /// All of this relay's entries after connecting, and then the changed ones.
    #[prost(message, tag = "201")]
    RollCall(crate::evacuation::RollCall),
    /// Sent after connecting, by a relay that has recently started.
    #[prost(message, tag = "440")]
    FetchDuties(()),
}

#[derive(Clone, PartialEq, prost::Message)]
struct Envelope {
    #[prost(
        oneof = "RelayToControl",
        tags = "1, 2, 3, 4, 5, 6, 7, 20, 22, 30, 31, 45, 204, 201, 440"
    )]
    message: Option<RelayToControl>,
}

impl RelayToControl {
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
pub struct RelayReport {
    /// The newest revision that the relay holds.
    #[prost(message, optional, tag = "1")]
    pub revision: Option<WireRevision>,
    /// `ChainHash::get_prefix` of `revision`.
    #[prost(fixed64, tag = "2")]
    pub hash_prefix: u64,
    #[prost(bool, tag = "3")]
    pub is_current: bool,
    #[prost(bool, tag = "4")]
    pub is_draining: bool,
    #[prost(bool, tag = "5")]
    pub has_detected_fork: bool,
    #[prost(uint32, tag = "6")]
    pub session_count: u32,
    #[prost(uint32, tag = "7")]
    pub primary_listener_count: u32,
    #[prost(uint32, tag = "8")]
    pub sent_datagrams_per_s: u32,
    /// It has an answer to `ControlToRelay::FetchRejections`.
    #[prost(bool, tag = "9")]
    pub has_recovery_data: bool,
    /// The greatest `RejectionDigests::administration_time_ms` that it has received.
    #[prost(int64, optional, tag = "20")]
    pub administration_time_ms: Option<i64>,
    /// The host's Unix time.
    #[prost(int64, optional, tag = "21")]
    pub wall_clock_ms: Option<i64>,
    /// The relay's [`super::RULES_VERSION`]; 0 before version 4.
    #[prost(uint32, tag = "22")]
    pub rules_version: u32,
    /// Its forwarding threads; 0 if it states no load.
    #[prost(uint32, tag = "23")]
    pub worker_count: u32,
    /// The sum of their busy times in the last few seconds, as a percentage of one core.
    #[prost(uint32, tag = "360")]
    pub busy_percent: u32,
    /// `EvacuationMessage::version` of the relay's site; 0 if it has none.
    #[prost(uint64, tag = "200")]
    pub evacuation_message_version: u64,
}

/// Routes that a relay gave up for a later lineage which never included them.
#[derive(Clone, PartialEq, prost::Message)]
pub struct DiscardedRoutes {
    #[prost(message, required, tag = "1")]
    pub revision: WireRevision,
    /// Describes the lost operations, as far as the relay still had their deltas.
    #[prost(string, tag = "2")]
    pub summary: String,
}

impl DiscardedRoutes {
    /// In characters.
    pub const MAX_SUMMARY_LENGTH: usize = 2000;
}

/// Alerts whose acknowledgement is in the audit log, for a control group whose disks have rolled back.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ClosedAlerts {
    #[prost(message, repeated, tag = "1")]
    pub alerts: Vec<Alert>,
}

/// What keeps speech from passing through a relay that answers.
#[derive(Clone, PartialEq, prost::Message)]
pub struct RelayHealth {
    #[prost(bool, tag = "1")]
    pub is_disk_failing: bool,
    #[prost(bool, tag = "2")]
    pub has_reachable_headsets: bool,
    /// Not 0 from when most of the relay's headsets go silent together, until headsets return.
    #[prost(uint32, tag = "3")]
    pub lost_headset_count: u32,
    /// The relay's process has had a reachable headset, which ends an outage from before its start.
    #[prost(bool, tag = "9")]
    pub has_had_headsets: bool,
    /// The other sites to which the relay has no trunk.
    #[prost(uint32, repeated, tag = "4")]
    pub unreachable_sites: Vec<u32>,
    /// The relays of its own site to which it has no trunk.
    #[prost(uint32, repeated, tag = "5")]
    pub unreachable_site_relays: Vec<u32>,
    /// The other sites whose line has no capacity for second copies.
    #[prost(uint32, repeated, tag = "6")]
    pub limited_sites: Vec<u32>,
    /// The other sites whose line is so full that bursts are shed.
    #[prost(uint32, repeated, tag = "7")]
    pub full_sites: Vec<u32>,
    /// The relays that it reaches only through a third.
    #[prost(uint32, repeated, tag = "8")]
    pub bypassed_relays: Vec<u32>,
    /// Its timers repeatedly fire late enough to make frames late.
    #[prost(bool, tag = "26")]
    pub wakes_late: bool,
    /// It sheds load for over a tenth of the time.
    #[prost(bool, tag = "27")]
    pub is_overloaded: bool,
    /// The relay's process started on a damaged disk, or beside files that were set aside as damaged.
    #[prost(bool, tag = "14")]
    pub has_found_disk_damage: bool,
    /// The control nodes that it has received from within `STATUS_TIMEOUT`.
    #[prost(uint32, repeated, tag = "15")]
    pub heard_control_nodes: Vec<u32>,
    /// The SHA-256 hashes of the certificates that browsers may get from this relay.
    #[prost(bytes = "bytes", repeated, tag = "41")]
    pub gateway_certificate_hashes: Vec<bytes::Bytes>,
    #[prost(message, optional, tag = "60")]
    pub software_version: Option<crate::access::SoftwareVersion>,
    /// It has been in service for 45 s, in which `has_reachable_headsets` has not changed.
    #[prost(bool, tag = "71")]
    pub is_occupancy_stable: bool,
    /// Those that it has met in the last minute.
    #[prost(enumeration = "KernelLimit", repeated, tag = "70")]
    pub kernel_limits: Vec<i32>,
    /// The senders of the emergencies that another person's headset at this relay hears.
    #[prost(uint32, repeated, tag = "80")]
    pub heard_alert_senders: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
pub enum KernelLimit {
    NeighbourTable = 1,
    ConnectionTable = 2,
    SocketBufferSize = 3,
    ReceiveQueue = 4,
}

impl KernelLimit {
    /// Returns a predicate whose subject is the relay.
    pub fn describe(self) -> &'static str {
        match self {
            Self::NeighbourTable => {
                "cannot answer new headsets, because its host's neighbour table is full; raise \
                 gc_thresh2 and gc_thresh3 in net.ipv4.neigh.default and net.ipv6.neigh.default"
            }
            Self::ConnectionTable => {
                "loses new flows, because its host's connection tracking table is full; raise \
                 net.netfilter.nf_conntrack_max"
            }
            Self::SocketBufferSize => {
                "has socket buffers below 8 MiB; raise net.core.rmem_max and net.core.wmem_max to \
                 8388608, and restart it"
            }
            Self::ReceiveQueue => {
                "has lost datagrams in its kernel's receive queues; check its host's load"
            }
        }
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct SessionReports {
    /// Replaces all of this relay's earlier reports. True for the first on each connection.
    #[prost(bool, tag = "1")]
    pub is_complete: bool,
    #[prost(message, repeated, tag = "2")]
    pub sessions: Vec<SessionReport>,
    /// The verified revision that the relay has applied and synced. Unset by relays that predate
    /// this field.
    #[prost(message, optional, tag = "14")]
    pub stored: Option<WireRevision>,
}

/// Replaces this relay's earlier report for the same `user` and `headset`.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct SessionReport {
    #[prost(uint32, tag = "1")]
    pub user: u32,
    #[prost(uint32, tag = "2")]
    pub headset: u32,
    /// False once the session has ended; the fields below are then unset.
    #[prost(bool, tag = "3")]
    pub is_attached: bool,
    /// Heard within `access::PRESENCE_TIMEOUT`. A headset is online if either relay says so.
    #[prost(bool, tag = "4")]
    pub is_reachable: bool,
    #[prost(bool, tag = "5")]
    pub is_primary: bool,
    /// Where the headset is.
    #[prost(uint32, tag = "6")]
    pub site: u32,
    /// The revision of the applied view.
    #[prost(message, optional, tag = "7")]
    pub applied: Option<WireRevision>,
    #[prost(uint32, optional, tag = "8")]
    pub talk_channel: Option<u32>,
    /// Present once for each report of the headset, so that the counts can be summed.
    #[prost(message, optional, tag = "9")]
    pub statistics: Option<ListenerStatistics>,
    /// Unset by relays that predate this field.
    #[prost(message, optional, tag = "10")]
    pub device_faults: Option<DeviceFaults>,
    /// Unset until the headset has sent them.
    #[prost(message, optional, tag = "22")]
    pub device_details: Option<crate::access::DeviceDetails>,
    /// The last `HeadsetMessage::RightsStored`.
    #[prost(message, optional, tag = "14")]
    pub stored: Option<WireRevision>,
}
