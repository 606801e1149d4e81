//! Health of the cluster and its nodes.

use quayvox_routing::{Lineage, NodeId, Role, Version};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// The node is current, knows a leader, is not shutting down, and accepts changes.
    pub ready: bool,
    /// The node serves reads, but refuses changes because it cannot archive their audit records.
    #[serde(default)]
    pub read_only: bool,
    pub recovering: bool,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeHealth {
    Healthy,
    /// Its disk may be old, and it has not caught up.
    Recovering,
    Draining,
    /// It answers, but has a slow, damaged or failing disk, or lacks a trunk to a running relay.
    Degraded,
    /// The relay was offered a history that differs from its own.
    Forked,
    Unreachable,
}

impl NodeHealth {
    /// Returns whether the node is reachable, current and not degraded.
    pub fn is_operational(self) -> bool {
        matches!(self, Self::Healthy | Self::Draining)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeLoad {
    /// Headsets that use this relay as primary or standby.
    pub headset_count: u32,
    /// Headsets that use this relay as primary.
    pub listener_count: u32,
    pub sent_datagrams_per_s: f64,
    /// Writes and linearizable reads at a control node, whose other fields are 0.
    pub requests_per_s: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub id: NodeId,
    pub name: String,
    pub role: Role,
    pub site: String,
    pub address: String,
    pub api_address: Option<String>,
    /// The node's DNS name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    /// The relays of one site and room can fail together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub room: Option<String>,
    pub health: NodeHealth,
    pub leader: bool,
    /// A relay that takes headsets only when active relays of its site have failed.
    #[serde(default)]
    pub spare: bool,
    /// Null for an unreachable node, and for one that runs a release before 0.3.0.
    #[serde(default)]
    pub software_version: Option<String>,
    pub applied_version: Option<Version>,
    /// How many versions the node is behind the answering node.
    pub version_lag: Option<u64>,
    /// Only for a reachable node.
    pub load: Option<NodeLoad>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Speech or data is being lost.
    Critical,
    Warning,
}

/// In the order in which problems of one severity are listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// An emergency is open, and no headset of its dispatchers or its crew is online.
    EmergencyUnheard,
    /// An emergency has been open for its site's escalation timeout.
    EmergencyUnacknowledged,
    /// No relay of the site is reachable.
    SiteUnreachable,
    /// Most of the site's headsets went silent together, and have not returned.
    HeadsetsUnreachable,
    /// No relay of the site has a trunk to another site.
    SitesDisconnected,
    /// One relay has no trunk to another site, or to a relay of its own.
    TrunkDown,
    /// A line from the site is so slow that bursts are shed.
    LineFull,
    DiskFailing,
    DiskDamaged,
    /// A control node cannot write its audit archive.
    ArchiveFailing,
    /// The control disks rolled back, and lost data that no relay holds.
    DataLost,
    /// A recorder stores nothing.
    RecorderDiskFull,
    Forked,
    /// A reachable relay or control node has stopped applying changes.
    NodeStalled,
    /// The answering node refuses changes.
    ChangesRefused,
    /// A safety-critical channel has too many headsets online for each pair to be supervised.
    Unsupervised,
    /// A second process runs with a relay's credentials, and is refused.
    DuplicateRelay,
    NodeUnreachable,
    /// A line from the site, or its own network, is cut, and speech takes a detour.
    LineBypassed,
    /// A line from the site carries all speech, but no second copies.
    LineLimited,
    LateSpeech,
    /// A relay has more load than its CPU can carry.
    RelayOverloaded,
    /// A relay's host repeatedly runs it too late for speech.
    RelayWakesLate,
    /// A relay has met a limit of its host's kernel.
    KernelLimit,
    NodeRecovering,
    DiskSlow,
    /// A recorder has space for less than 6 hours.
    RecorderDiskLow,
    /// A running relay does not reach its recorder.
    RecorderDisconnected,
    /// A channel is set to be recorded, and the cluster has no recorder.
    NoRecorder,
    /// A telephone or radio line carries nothing.
    BridgeLineDead,
    /// Until the node restarts.
    DiskRepaired,
    /// Most of one relay's headsets went silent, while another relay of its site has headsets.
    RelayLostHeadsets,
    /// The site has fewer than two reachable relays that are not draining.
    NoRedundancy,
    /// The site's relays have rooms, and all that can take headsets are in one.
    SingleRoom,
    /// Without one of its rooms, the site's relays could not carry its online headsets.
    RoomCapacity,
    NoHeadsets,
    /// A control node's clock differs from the majority's.
    ClockSkew,
    /// The answering node cannot check sessions with the OpenID provider.
    IdentityProviderFailing,
    /// A webhook's receiver does not accept its events.
    WebhookFailing,
    /// A scheduled change will not run until someone keeps it.
    ScheduleSuspended,
    /// Less than 90 days remain of a node's certificate, or of some headsets'.
    CertificateExpiring,
    /// Two CAs are trusted.
    RotationUnfinished,
    /// A kind that this client does not know.
    #[serde(other)]
    Other,
}

impl ProblemKind {
    fn get_severity(self) -> Severity {
        match self {
            Self::EmergencyUnheard
            | Self::EmergencyUnacknowledged
            | Self::SiteUnreachable
            | Self::HeadsetsUnreachable
            | Self::SitesDisconnected
            | Self::TrunkDown
            | Self::LineFull
            | Self::DiskFailing
            | Self::DiskDamaged
            | Self::ArchiveFailing
            | Self::RecorderDiskFull
            | Self::NodeStalled
            | Self::Forked => Severity::Critical,
            _ => Severity::Warning,
        }
    }
}

impl std::fmt::Display for Severity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl std::fmt::Display for ProblemKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Something that needs an operator. `kind` and `subject` identify it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    pub kind: ProblemKind,
    pub severity: Severity,
    /// The name of a site, node or channel, or `cluster`.
    pub subject: String,
    /// Whole sentences, which name the subject.
    pub message: String,
}

impl Problem {
    pub fn new(kind: ProblemKind, subject: &str, message: String) -> Self {
        Self { kind, severity: kind.get_severity(), subject: subject.into(), message }
    }
}

/// The cluster as one control node sees it. It needs no majority.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The control node that answered.
    pub node: String,
    pub leader: Option<String>,
    /// The Raft term, which each election raises.
    #[serde(default)]
    pub term: u64,
    /// If false, changes are refused, and voice continues.
    pub has_majority: bool,
    /// Why changes are refused, or `ready`.
    pub message: String,
    pub lineage: Lineage,
    pub version: Version,
    pub user_count: usize,
    pub online_user_count: usize,
    pub channel_count: usize,
    pub nodes: Vec<NodeStatus>,
    /// The critical ones first; empty if speech passes everywhere, with redundancy.
    #[serde(default)]
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct QualityQuery {
    /// How far back to go: 1 to 7,776,000; default 3,600. Over 43,200, it is rounded to whole hours.
    pub window_s: Option<i64>,
}

/// What listeners have reported to the answering node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Quality {
    pub interval_s: i64,
    pub sites: Vec<SiteQuality>,
    /// When the answering node was not running, so that it has no reports. Oldest first.
    #[serde(default)]
    pub gaps: Vec<QualityGap>,
    /// The 20 worst, the worst first, since the answering node started. The window is rounded up to
    /// a multiple of 5 minutes on the clock.
    #[serde(default)]
    pub access_points: Vec<AccessPointQuality>,
    #[serde(default)]
    pub sound_devices: SoundDeviceQuality,
}

/// The delay of microphone plus earpiece, as the headsets that are online have measured it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SoundDeviceQuality {
    /// Headsets that report it. Browsers and those of 0.2.1 do not.
    pub headset_count: usize,
    /// Those that cannot meet 60 ms.
    pub too_slow_count: usize,
    /// The 100 slowest with over 10 ms, the slowest first. They meet 60 ms only while their access
    /// point has airtime to spare.
    pub slowest: Vec<SlowHeadset>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SlowHeadset {
    /// The user, or the label of a pooled device.
    pub name: String,
    pub headset: u32,
    pub site: String,
    pub device_delay_ms: u32,
    /// It has over 27 ms, which leaves the network too little of the 60.
    pub too_slow: bool,
}

/// Means over the reports of one access point's headsets.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AccessPointQuality {
    pub bssid: String,
    /// Its imported name. In a window over 12 hours, the row has all BSSIDs of that name.
    #[serde(default)]
    pub place: Option<String>,
    pub site: String,
    /// While it had any.
    pub headset_count: f64,
    pub frame_count: u64,
    /// Absent if nobody listened.
    pub on_time_percent: Option<f64>,
    /// The share of the time with a queue or collisions.
    pub contended_percent: f64,
    /// The share of the time in which that made frames late.
    pub congested_percent: f64,
    /// Datagram loss apart from congestion, in each headset's worse direction.
    pub loss_percent: f64,
    pub signal_dbm: Option<i64>,
    /// The share of headsets whose radio dozes.
    pub power_save_percent: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct QualityGap {
    #[schema(value_type = String, format = DateTime)]
    pub from: jiff::Timestamp,
    #[schema(value_type = String, format = DateTime)]
    pub until: jiff::Timestamp,
}

/// Consecutive samples in which under 99% of speech was on time.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LatePeriod {
    #[schema(value_type = String, format = DateTime)]
    pub from: jiff::Timestamp,
    #[schema(value_type = String, format = DateTime)]
    pub until: jiff::Timestamp,
    pub on_time_percent: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SiteQuality {
    pub site: String,
    /// Oldest first; intervals in which nobody listened are omitted.
    pub samples: Vec<QualitySample>,
    /// Oldest first.
    #[serde(default)]
    pub late_periods: Vec<LatePeriod>,
    /// When this node reached no relay of the site, and no other relay heard a headset there. Nobody
    /// reports the speech that is lost then, so `samples` omit it. Oldest first.
    #[serde(default)]
    pub outages: Vec<QualityGap>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QualitySample {
    /// The start of the interval.
    #[schema(value_type = String, format = DateTime)]
    pub time: jiff::Timestamp,
    pub frame_count: u64,
    pub on_time_percent: f64,
}
