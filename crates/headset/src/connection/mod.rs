//! The connections to relays: a primary and a standby, their liveness, and their replacement.

mod dialer;
mod estimator;
mod heartbeat;
mod roles;
mod session;
mod site;

use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::datagram::Pong;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, TransportCommand};
use quayvox_routing::{NodeId, SiteId, Topology};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

pub(crate) use estimator::LinkEstimator;
pub(crate) use session::{Outgoing, Session};

use crate::HeadsetConfig;
use crate::outputs::Outputs;
use dialer::Dialer;
use heartbeat::{Activity, MAX_PING_ADVANCE, PING_INTERVAL, PROBE_INTERVAL};
use site::SiteSelector;

/// The primary is probed when speech is expected and it has sent nothing for this long.
const PRIMARY_SILENCE_THRESHOLD: Duration = Duration::from_millis(50);

pub(crate) struct Connections {
    /// At most one for each relay.
    pub sessions: Vec<Session>,
    pub estimator: LinkEstimator,
    dialer: Dialer,
    sites: SiteSelector,
    /// Stays set after its session closes, until another relay is promoted.
    primary: Option<NodeId>,
    standby: Option<NodeId>,
    /// When to return to the rendezvous order, after a failover has left it.
    rebalance_at: Option<LocalTime>,
    /// Until the roles have matched the rendezvous order once, that order applies with no delay.
    has_been_balanced: bool,
    last_pong_at: Option<LocalTime>,
    /// The offset of this headset's regular pings within `PING_INTERVAL`.
    ping_phase_micros: u64,
    next_timeout: LocalTime,
    rng: SmallRng,
}

impl Connections {
    pub fn new(config: &HeadsetConfig, seed: u64, now: LocalTime) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            sessions: Vec::with_capacity(2),
            estimator: LinkEstimator::default(),
            dialer: Dialer::default(),
            sites: SiteSelector::new(config),
            primary: None,
            standby: None,
            rebalance_at: None,
            has_been_balanced: false,
            last_pong_at: None,
            ping_phase_micros: rng.random_range(0..PING_INTERVAL.as_micros() as u64),
            next_timeout: now,
            rng,
        }
    }

    pub fn get_primary(&self) -> Option<&Session> {
        self.find_session(self.primary?)
    }

    pub fn get_standby(&self) -> Option<&Session> {
        self.find_session(self.standby?)
    }

    fn find_session(&self, node: NodeId) -> Option<&Session> {
        self.sessions.iter().find(|session| session.node == node)
    }

    fn find_session_mut(&mut self, node: Option<NodeId>) -> Option<&mut Session> {
        self.sessions.iter_mut().find(|session| Some(session.node) == node)
    }

    /// Returns the site where the headset is.
    pub fn get_site(&self) -> SiteId {
        self.sites.site
    }

    /// Returns the site where the headset is, or `None` while it uses another site's relays.
    pub fn get_local_site(&self) -> Option<SiteId> {
        Some(self.sites.site).filter(|site| *site == self.sites.serving_site)
    }

    pub fn get_last_pong_time(&self) -> Option<LocalTime> {
        self.last_pong_at
    }

    pub fn is_ready(&self) -> bool {
        let is_synchronized = |session: &Session| session.heartbeat.is_synchronized();
        let Some(primary) = self.get_primary().filter(|primary| is_synchronized(primary)) else {
            return false;
        };
        self.get_standby().map_or(self.sites.ranked_relays.len() < 2, |standby| {
            is_synchronized(standby) && standby.is_isolated == primary.is_isolated
        })
    }

    /// Returns whether there is no standby, and the median round trip is far above the best one.
    /// Further copies would then wait in the same queue.
    pub fn is_lone_relay_queueing(&self) -> bool {
        let best = self.get_primary().and_then(|primary| primary.link.clock.get_best_round_trip());
        self.standby.is_none()
            && best.is_some_and(|best| self.estimator.get_round_trip().p50 >= best * 4)
    }

    /// Queues `record` for the primary, or if `prefers_standby` for the standby if there is one.
    pub fn enqueue(&mut self, prefers_standby: bool, record: Outgoing) {
        let node = self.standby.filter(|_| prefers_standby).or(self.primary);
        if let Some(session) = self.find_session_mut(node) {
            session.enqueue(record);
        }
    }

    pub fn broadcast_message(&self, message: HeadsetMessage, outputs: &mut Outputs) {
        for session in &self.sessions {
            send_message(session.connection, message.clone(), outputs);
        }
    }

    /// Returns false if `topology` is not newer than the current one.
    pub fn update_topology(&mut self, now: LocalTime, topology: &Arc<Topology>) -> bool {
        let is_newer = topology.revision > self.sites.topology.revision;
        if is_newer {
            for session in &mut self.sessions {
                session.is_draining =
                    topology.nodes.get(&session.node).is_none_or(|node| node.draining);
            }
            self.sites.set_topology(topology.clone());
            self.next_timeout = now;
        }
        is_newer
    }

    pub fn record_datagram(&mut self, now: LocalTime, session_index: usize) {
        self.sessions[session_index].heartbeat.activity.datagram_at = now;
    }

    /// `is_newest` is false for a reordered datagram, whose counts are stale.
    pub fn handle_pong(
        &mut self,
        now: LocalTime,
        session_index: usize,
        pong: &Pong,
        is_newest: bool,
    ) {
        let next_regular_ping = self
            .compute_next_regular_ping(now + MAX_PING_ADVANCE, self.sessions[session_index].node);
        let session = &mut self.sessions[session_index];
        if is_newest {
            session.record_loss(now, pong, &mut self.estimator);
            session.is_isolated = pong.is_isolated;
        }
        let ping_sent_at = LocalTime::from_micros(pong.ping_sent_at_micros);
        // After a stall, both relays answer a run of probes at once; only the first reply is a sample.
        if session.site == self.sites.serving_site
            && self.last_pong_at.is_none_or(|pong_at| ping_sent_at >= pong_at)
        {
            self.estimator.round_trips.record_sample(now - ping_sent_at);
        }
        session.heartbeat.record_pong(now, ping_sent_at, next_regular_ping);
        self.last_pong_at = Some(now);
        self.next_timeout = now;
    }

    /// Alternates between the two relays. A lone relay gets both series of pings.
    fn compute_next_regular_ping(&self, now: LocalTime, node: NodeId) -> LocalTime {
        let half_interval = PING_INTERVAL.as_micros() as u64 / 2;
        let period = if self.standby.is_some() { 2 * half_interval } else { half_interval };
        let phase =
            self.ping_phase_micros + if self.primary == Some(node) { 0 } else { half_interval };
        now + Duration::from_micros(period - (now.as_micros() + phase) % period)
    }

    /// Probes the primary if it is silent, given that speech is missing or came from the standby.
    pub fn check_primary(&mut self, now: LocalTime) {
        if let Some(session) = self.find_session_mut(self.primary)
            && now - session.heartbeat.activity.datagram_at > PRIMARY_SILENCE_THRESHOLD
        {
            session.heartbeat.request_probe(now);
            self.next_timeout = session.heartbeat.get_next_ping_time().min(self.next_timeout);
        }
    }

    /// Sends imminent pings now, while speech keeps the radio and the relays awake.
    pub fn advance_regular_pings(&mut self, now: LocalTime) {
        for Session { heartbeat, .. } in &mut self.sessions {
            heartbeat.advance_regular_ping(now);
            self.next_timeout = heartbeat.get_next_ping_time().min(self.next_timeout);
        }
    }

    /// Pings each relay at once, so that it learns the current address and roles.
    pub fn announce_change(&mut self, now: LocalTime) {
        self.sessions.iter_mut().for_each(|session| session.heartbeat.announce_change(now));
        self.next_timeout = now;
    }

    pub fn poll_timeout(&self) -> LocalTime {
        self.next_timeout
    }

    /// Updates roles, opens and closes connections, and queues the pings that are due.
    pub fn update(&mut self, now: LocalTime, outputs: &mut Outputs) {
        self.discover_site(now);
        self.assign_roles(now, outputs);

        self.close_unused_sessions(now, outputs);
        let mut next_timeout = self.start_connections(now, outputs);
        self.send_due_pings(now);
        for session in &self.sessions {
            next_timeout = next_timeout.min(session.heartbeat.get_next_ping_time());
        }
        self.next_timeout = next_timeout;
    }

    fn send_due_pings(&mut self, now: LocalTime) {
        // Probing the other relay too distinguishes a relay failure from a link outage.
        let needs_comparison = self.sessions.iter().any(|session| {
            let heartbeat = &session.heartbeat;
            !heartbeat.has_failed() && heartbeat.get_unanswered_duration(now) >= 2 * PROBE_INTERVAL
        });
        let reply_timeout = self.estimator.get_round_trip().p98;
        for index in 0..self.sessions.len() {
            let mut others = Activity::default();
            for session in
                self.sessions.iter().filter(|other| other.node != self.sessions[index].node)
            {
                others.datagram_at = others.datagram_at.max(session.heartbeat.activity.datagram_at);
                others.pong_at = others.pong_at.max(session.heartbeat.activity.pong_at);
            }
            let session = &mut self.sessions[index];
            if needs_comparison
                && now - session.heartbeat.activity.datagram_at >= PROBE_INTERVAL / 2
            {
                session.heartbeat.request_probe(now);
            }
            if session.heartbeat.get_next_ping_time() <= now {
                session.heartbeat.record_ping(
                    now,
                    reply_timeout,
                    others,
                    self.primary == Some(session.node),
                );
                session.enqueue(Outgoing::Ping);
            }
        }
    }
}

pub(crate) fn send_message(
    connection: ConnectionId,
    message: HeadsetMessage,
    outputs: &mut Outputs,
) {
    outputs
        .commands
        .push_back(TransportCommand::Send { connection, message: message.into_bytes() });
}
