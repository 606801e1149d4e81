//! The datagram link to one other relay.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::{HeaderCodec, Link, Record, SupervisionRecord};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::Heartbeat;
use quayvox_routing::{NodeId, SiteId};

use super::cache::FrameHandle;
use super::detour::{DetourSearch, InboundPath};
use super::failure_detector::{FailureDetector, MESH_FAST_INTERVAL, REMOTE_FAST_INTERVAL};
use super::line::{FeedbackExchange, LineId};
use crate::worker::{
    Condition, IngressRank, PeerHealth, Readiness, TrunkId, TrunkSetup, TrunkState,
};

/// After a reconnection, the previous keys send for this long, so that the peer has the new ones.
const KEY_OVERLAP: Duration = Duration::from_millis(300);
/// Two relays with two working paths would otherwise keep following each other.
const MIN_ROAM_INTERVAL: Duration = Duration::from_secs(2);

struct PreviousLink {
    generation: u8,
    link: Link,
    send_until: LocalTime,
}

pub(super) struct Trunk {
    pub id: TrunkId,
    pub remote_site: Option<SiteId>,
    pub ingress_rank: IngressRank,
    pub address: SocketAddr,
    /// The relay through which this one sends, while the direct path delivers nothing.
    pub via: Option<NodeId>,
    pub inbound_path: InboundPath,
    pub detour_search: DetourSearch,
    /// `None` if the sent datagrams stay within this site.
    pub line: Option<LineId>,
    pub feedback: FeedbackExchange,
    pub headers: HeaderCodec,
    pub detector: FailureDetector,
    /// The peer's newest heartbeat.
    pub heartbeat: Heartbeat,
    pub pending_frames: VecDeque<FrameHandle>,
    /// Second copies of `pending_frames`, which follow them in the next batch.
    pub pending_copies: VecDeque<FrameHandle>,
    /// See `Heartbeat::requests_copies`.
    pub needs_copies_until: LocalTime,
    /// NACKs, and notices of shed frames.
    pub pending_signals: VecDeque<Record<'static>>,
    pub pending_supervision: VecDeque<SupervisionRecord>,
    pub needs_heartbeat: bool,
    pub last_sent: LocalTime,
    /// `Heartbeat::get_max_silence` of the latest sent heartbeat.
    pub announced_max_silence: Option<Duration>,
    pub is_queued: bool,
    pub is_in_remote_batch: bool,
    pub timer_at: Option<LocalTime>,
    pub reported_state: TrunkState,
    pub reported_condition: Option<Condition>,
    next_roam_at: LocalTime,
    incarnation: u64,
    link: Box<Link>,
    previous: Option<Box<PreviousLink>>,
}

impl Trunk {
    pub fn new(now: LocalTime, setup: TrunkSetup) -> Self {
        let fast_interval =
            if setup.remote_site.is_some() { REMOTE_FAST_INTERVAL } else { MESH_FAST_INTERVAL };
        Self {
            id: setup.id,
            remote_site: setup.remote_site,
            ingress_rank: setup.ingress_rank,
            address: setup.address,
            via: None,
            inbound_path: InboundPath::default(),
            detour_search: DetourSearch::default(),
            line: setup.remote_site.map(Into::into),
            feedback: FeedbackExchange::default(),
            headers: HeaderCodec::new(now.as_micros() as u16),
            detector: FailureDetector::new(now, fast_interval),
            heartbeat: Heartbeat::default(),
            pending_frames: VecDeque::new(),
            pending_copies: VecDeque::new(),
            needs_copies_until: LocalTime::default(),
            pending_signals: VecDeque::new(),
            pending_supervision: VecDeque::new(),
            needs_heartbeat: false,
            last_sent: now,
            announced_max_silence: None,
            is_queued: false,
            is_in_remote_batch: false,
            timer_at: None,
            reported_state: TrunkState::default(),
            reported_condition: None,
            next_roam_at: now + MIN_ROAM_INTERVAL,
            incarnation: setup.incarnation,
            link: Box::new(setup.link),
            previous: None,
        }
    }

    /// Adopts a new connection. Speech is not interrupted if the peer is the same process.
    pub fn replace_link(&mut self, now: LocalTime, mut setup: TrunkSetup) {
        if setup.incarnation != self.incarnation || !self.link.clock.is_synchronized() {
            let Self { reported_state, reported_condition, .. } = *self;
            *self = Self { reported_state, reported_condition, ..Self::new(now, setup) };
            return;
        }
        setup.link.clock = self.link.clock.clone();
        let link = std::mem::replace(&mut *self.link, setup.link);
        // The peer may never have had the keys of a duplicate connection that is replaced at once.
        if self.previous.as_ref().is_none_or(|previous| now >= previous.send_until) {
            let (generation, send_until) = (self.id.generation, now + KEY_OVERLAP);
            self.previous = Some(Box::new(PreviousLink { generation, link, send_until }));
        }
        self.id = setup.id;
        self.address = setup.address;
        self.headers.reset_contexts();
    }

    /// Adopts the `source` of the peer's newest datagram, which a NAT may have changed, and returns
    /// whether it did. A copy from another host moves no trunk that works.
    #[inline]
    pub fn follow_source(&mut self, now: LocalTime, source: SocketAddr) -> bool {
        let has_roamed = source != self.address
            && (!self.is_directly_up()
                || source.ip() == self.address.ip() && now >= self.next_roam_at);
        if has_roamed {
            (self.address, self.next_roam_at) = (source, now + MIN_ROAM_INTERVAL);
        }
        has_roamed
    }

    pub fn get_receiving_link(&mut self, generation: u8) -> Option<&mut Link> {
        if generation == self.id.generation {
            return Some(&mut self.link);
        }
        let previous =
            self.previous.as_mut().filter(|previous| previous.generation == generation)?;
        Some(&mut previous.link)
    }

    pub fn get_sending_link(&mut self, now: LocalTime) -> &mut Link {
        match &mut self.previous {
            Some(previous) if now < previous.send_until => &mut previous.link,
            _ => &mut self.link,
        }
    }

    pub fn is_synchronized(&self) -> bool {
        self.link.clock.is_synchronized()
    }

    pub fn is_up(&self) -> bool {
        self.detector.is_receiving() && self.heartbeat.is_receiving
    }

    fn get_detour(&self) -> Option<NodeId> {
        self.via.or(self.inbound_path.via).filter(|_| self.is_up())
    }

    pub fn is_directly_up(&self) -> bool {
        self.is_up() && self.get_detour().is_none()
    }

    /// `via` is the carrying relay, with its site unless that is this relay's.
    pub fn set_detour(&mut self, via: Option<(NodeId, Option<SiteId>)>) {
        let (via, via_site) = (via.map(|(node, _)| node), via.and_then(|(_, site)| site));
        if std::mem::replace(&mut self.via, via) != via {
            let via = via_site.filter(|_| via_site != self.remote_site);
            self.feedback.set_detour_site(via);
            self.line = self.remote_site.or(via_site).map(|site| LineId { site, via });
        }
        let is_local = self.remote_site.is_none() && via.or(self.inbound_path.via).is_none();
        self.detector.fast_interval =
            if is_local { MESH_FAST_INTERVAL } else { REMOTE_FAST_INTERVAL };
        if self.is_up() {
            self.detour_search = DetourSearch::default();
        }
    }

    pub fn has_pending_records(&self) -> bool {
        !self.pending_frames.is_empty()
            || !self.pending_signals.is_empty()
            || !self.pending_supervision.is_empty()
            || self.heartbeat.requests_feedback && self.feedback.has_unreported_arrival()
    }

    pub fn is_healthy_ingress(&self) -> bool {
        self.is_up() && self.heartbeat.accepts_ingress
    }

    /// It is no failure that the peer has stopped receiving, which it also reports after a pause of
    /// this relay.
    pub fn get_peer_condition(&self) -> Condition {
        let has_failed = !self.detector.is_receiving()
            || self.heartbeat.has_lost_headsets
            || self.inbound_path.via.is_some();
        if has_failed { Condition::Failed } else { self.detector.silence_condition }
    }

    pub fn get_peer_health(&self) -> PeerHealth {
        PeerHealth {
            condition: self.get_peer_condition(),
            silent_since: self.detector.last_received,
            stall_cost: Duration::from_millis(self.heartbeat.stall_cost_millis.into()),
        }
    }

    pub fn get_state(&self) -> TrunkState {
        let Heartbeat { revision, is_current, accepts_ingress, .. } = self.heartbeat;
        TrunkState {
            is_up: self.is_up(),
            silent_since: (!self.detector.is_receiving()).then_some(self.detector.last_received),
            detour: self.get_detour(),
            revision: revision.map(Into::into),
            readiness: Readiness { is_current, accepts_ingress },
        }
    }
}
