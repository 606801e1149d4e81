//! The values that a shell moves between the coordinator and the forwarders.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::datagram::{
    CaptureTime, Delivery, Frame, FrameId, Link, MAX_PAYLOAD_SIZE, Stamp, SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{ChannelId, NodeId, Revision, SiteId, Snapshot, UserId};
use smallvec::SmallVec;

/// The index of the forwarder that carries the trunks.
pub(crate) const TRUNK_WORKER: usize = 0;
/// The number of relays of a remote site to which this relay sends.
pub(crate) const INGRESS_COUNT: usize = 2;

/// Yields the index of each bit that is set in `worker_mask`.
pub(crate) fn iter_worker_indices(mut worker_mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (worker_mask != 0).then(|| worker_mask.trailing_zeros() as usize);
        worker_mask &= worker_mask.wrapping_sub(1);
        index
    })
}

/// From the coordinator to one forwarder. The shell delivers each one, in order.
// No frame is forwarded between two instructions of one command.
pub struct WorkerCommand(pub(crate) Vec<Instruction>);

/// From a forwarder to the coordinator. The shell delivers each one, in order.
pub struct WorkerEvent(pub(crate) Observation);

impl WorkerEvent {
    /// Returns whether the shell must wake the coordinator for this event.
    pub fn is_urgent(&self) -> bool {
        !matches!(
            self.0,
            Observation::RetiredSnapshot(_)
                | Observation::TappedFrames(_)
                | Observation::Traffic { .. }
        )
    }
}

/// From one forwarder to another. It owns no heap memory. The shell may drop it if a ring is full.
#[derive(Clone, Copy)]
pub struct WorkerMessage(pub(crate) Transfer);

impl WorkerMessage {
    /// Returns whether a nearly full ring should drop this message, to keep capacity for others.
    pub fn is_sheddable(&self) -> bool {
        matches!(self.0, Transfer::Frame { is_priority: false, .. })
    }
}

pub(crate) type ChannelList = SmallVec<[ChannelId; 4]>;

pub(crate) enum Instruction {
    /// With the channels that differ from the previous snapshot.
    SetSnapshot(Box<Snapshot>, Arc<BTreeSet<ChannelId>>),
    SetReadiness(Readiness),
    /// Whether any worker has a line that is not clear.
    SetLimitedLine(bool),
    AddSession {
        index: u32,
        setup: Box<SessionSetup>,
    },
    RemoveSession {
        index: u32,
    },
    /// The session's pooled device has a new holder.
    SetSessionUser {
        index: u32,
        user: UserId,
    },
    SetSessionSite {
        index: u32,
        remote_site: Option<SiteId>,
    },
    SetSessionChannels {
        index: u32,
        channels: ChannelList,
    },
    SetSessionAlertChannel {
        index: u32,
        channel: ChannelId,
        is_listening: bool,
    },
    SetAnsweredSender {
        index: u32,
        sender: Option<UserId>,
    },
    /// `body` is that of a `Record::View`, and replaces the session's earlier one.
    QueueViewUpdate {
        index: u32,
        revision: Revision,
        body: bytes::Bytes,
        is_paced: bool,
    },
    SetDestinations(ChannelId, Destinations),
    SetTrunk(Box<TrunkSetup>),
    SetIngressRank(NodeId, IngressRank),
    RemoveTrunk(NodeId),
    /// For one lease, a short silence of the peer counts as its failure.
    MonitorTrunk(NodeId),
}

/// What this relay's heartbeats advertise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Readiness {
    pub is_current: bool,
    /// The relay knows the headsets of its site, and is not draining.
    pub accepts_ingress: bool,
}

pub(crate) struct SessionSetup {
    pub profile: quayvox_routing::Profile,
    pub connection: ConnectionId,
    pub user: UserId,
    /// The headset's site, unless it is this relay's.
    pub remote_site: Option<SiteId>,
    pub address: SocketAddr,
    pub link: Link,
    /// Unknown to the headset, so that it cannot predict a challenge.
    pub token_secret: u64,
    pub is_dormant: bool,
    /// See `Attach::accepts_dormant`.
    pub accepts_dormant: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct IngressRank {
    /// The peers with index 0 and 1 are the preferred ingresses of their site.
    pub index: usize,
    /// No other relay of this relay's site ranks the peer first.
    pub is_exclusive: bool,
}

pub(crate) struct TrunkSetup {
    pub id: TrunkId,
    /// `None` for a relay of this site.
    pub remote_site: Option<SiteId>,
    pub ingress_rank: IngressRank,
    pub incarnation: u64,
    pub address: SocketAddr,
    pub link: Link,
}

/// A trunk's session index. `generation` distinguishes successive connections to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TrunkId {
    pub node: NodeId,
    pub generation: u8,
}

impl TrunkId {
    const TRUNK_FLAG: u32 = 1 << 31;

    pub fn to_session_index(self) -> u32 {
        Self::TRUNK_FLAG | self.node.0 << 8 | u32::from(self.generation)
    }

    /// Returns `None` for the index of a headset's session.
    pub fn from_session_index(index: u32) -> Option<Self> {
        let bits = index.checked_sub(Self::TRUNK_FLAG)?;
        Some(Self { node: NodeId(bits >> 8), generation: bits as u8 })
    }
}

/// Where a channel has listeners.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Destinations {
    /// Bit `i` is set if forwarder `i` has a listener.
    pub worker_mask: u64,
    pub mesh_peers: SmallVec<[NodeId; 4]>,
    pub remote_sites: SmallVec<[SiteId; 4]>,
    pub class: SpeechClass,
}

impl Destinations {
    #[inline]
    pub fn is_priority(&self) -> bool {
        self.class > SpeechClass::Ordinary
    }
}

pub(crate) enum Observation {
    /// Returned so that the audio path does not free it.
    RetiredSnapshot(Box<Snapshot>),
    SessionChanged(ConnectionId, SessionState),
    SessionRoamed(ConnectionId, SocketAddr),
    SessionExpired(ConnectionId),
    /// It has been silent for `SESSION_TIMEOUT`, and becomes dormant next.
    SessionTimedOut(ConnectionId),
    /// The user's headset with this device tag has announced a power-off or a sign-out, with
    /// `SupervisionRecord::run`.
    HeadsetDeparted(UserId, u8, Option<u32>),
    TappedFrames(Vec<(StoredFrame, quayvox_protocol::recording::EvidenceLevel)>),
    TrunkChanged(NodeId, TrunkState),
    TrunkRoamed(NodeId, SocketAddr),
    Traffic {
        worker_index: usize,
        traffic: WorkerTraffic,
    },
}

/// What one forwarder sent in the last status interval.
pub(crate) struct WorkerTraffic {
    pub datagrams_per_s: u32,
    pub wakes_late: bool,
    pub is_overloaded: bool,
    /// The sites whose line was not clear.
    pub line_levels: Vec<(SiteId, LineLevel)>,
}

/// How much of its traffic the line to another site carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LineLevel {
    #[default]
    Clear,
    /// All speech, but no second copies, and in fewer datagrams.
    Limited,
    /// The bursts that fit, the most important first.
    Full,
}

/// In ascending importance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SpeechClass {
    #[default]
    Ordinary,
    Priority,
    SafetyCritical,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SessionState {
    pub is_reachable: bool,
    pub has_received_datagram: bool,
    pub is_primary: bool,
    pub mode: quayvox_protocol::datagram::SessionMode,
    pub applied: Option<Revision>,
    pub talk_channel: Option<ChannelId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TrunkState {
    /// Datagrams pass in both directions.
    pub is_up: bool,
    /// When the last datagram arrived, if none arrives any more.
    pub silent_since: Option<LocalTime>,
    /// They pass, but in at least one direction only through this relay.
    pub detour: Option<NodeId>,
    pub revision: Option<Revision>,
    pub readiness: Readiness,
}

#[derive(Clone, Copy)]
pub(crate) enum Transfer {
    Frame {
        frame: StoredFrame,
        origin: Origin,
        is_priority: bool,
    },
    Supervision(SupervisionRecord, Origin),
    /// A full line has shed this frame. The notice seeks the talker along the given paths.
    ShedNotice(FrameId, Paths),
    /// To the trunk worker: speech depends on this peer, so detect its failure quickly.
    MonitorPeer(NodeId),
    /// From the trunk worker, after each change and periodically.
    PeerHealth(NodeId, PeerHealth),
    /// To the trunk worker: see `Heartbeat::has_shed_cover`.
    CoverShed,
    /// From the trunk worker: this peer has covered a stall that began after the given time.
    StallCovered(NodeId, LocalTime),
    /// From the trunk worker, after each change and periodically: whether all trunks are down.
    Isolation(bool),
    /// To the trunk worker, periodically: dormant sessions name this relay.
    WatchRelay(NodeId),
    /// From the trunk worker, after each change of a watched relay.
    RelaySilence {
        node: NodeId,
        is_silent: bool,
    },
}

/// What the trunk worker knows about a relay of this site.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PeerHealth {
    pub condition: Condition,
    /// When the peer was last known to run.
    pub silent_since: LocalTime,
    /// See `Heartbeat::stall_cost_millis`.
    pub stall_cost: Duration,
}

/// In ascending severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    #[default]
    Running,
    /// Its next datagram is overdue. Its standbys serve the headsets for which that is cheap.
    Stalled,
    /// Its standbys serve all of its headsets.
    Silent,
    /// They also tell the headsets, which then choose another primary.
    Failed,
}

/// A set of trunk paths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Paths(u8);

bitflags::bitflags! {
    impl Paths: u8 {
        const MESH = 1;
        const FIRST_INGRESS = 2;
        const SECOND_INGRESS = 4;
    }
}

/// How a copy of a frame reached this relay.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Origin {
    /// Another relay sends the same frame the same way, so a limited line omits this copy.
    pub is_second_copy: bool,
    /// Where this copy continues.
    pub paths: Paths,
    /// The relay of this site that sent it, and therefore needs no copy.
    pub mesh_source: Option<NodeId>,
    /// The relay to which the talker sent its other copy at the same time.
    pub simultaneous_peer: Option<NodeId>,
}

/// A frame that owns its payload.
#[derive(Clone, Copy)]
#[repr(C)] // Keeps the used part of the payload next to the other fields.
pub(crate) struct StoredFrame {
    pub stamp: Stamp,
    pub capture: CaptureTime,
    pub is_recovered: bool,
    payload_size: u8,
    payload: [u8; MAX_PAYLOAD_SIZE],
}

impl StoredFrame {
    pub fn new(frame: &Frame<'_>, capture: CaptureTime) -> Self {
        let mut payload = [0; MAX_PAYLOAD_SIZE];
        payload[..frame.payload.len()].copy_from_slice(frame.payload);
        Self {
            stamp: frame.stamp,
            capture,
            is_recovered: frame.is_recovered
                || matches!(frame.delivery, Delivery::Redundant | Delivery::Repair),
            payload_size: frame.payload.len() as u8,
            payload,
        }
    }

    pub fn get_payload_size(&self) -> usize {
        self.payload_size.into()
    }

    pub fn as_frame(&self, now: LocalTime, delivery: Delivery) -> Frame<'_> {
        Frame {
            stamp: self.stamp,
            age: self.capture.get_age(now),
            delivery,
            is_recovered: self.is_recovered,
            payload: &self.payload[..usize::from(self.payload_size)],
        }
    }
}
