//! Opens connections and attaches. A silent session stays open meanwhile, because its link may
//! come back sooner than a handshake completes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::access::{Attach, Attached, HeadsetMessage, RefusalReason};
use quayvox_protocol::datagram::{Link, SessionAddress};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{
    CONNECT_TIMEOUT, ConnectionId, Identity, TransportCommand, VoiceKeys,
};
use quayvox_routing::{MIN_ACTIVE_RELAY_COUNT, NodeId, Revision, SiteId};
use rand::RngExt;

use super::cell_sensor::MIN_PROBE_SILENCE;
use super::handshake_pacer::{HandshakePacer, Service};
use super::path::{PING_INTERVAL, Path};
use super::{Connections, RelaySession, send_message};
use crate::Event;
use crate::outputs::Outputs;
use crate::repair::{CongestionLevel, LineUse};

const SESSION_COUNT: usize = 2;
const MAX_ATTEMPT_COUNT: usize = 8;
/// After this long with no result, the next relay is tried in parallel.
const ATTEMPT_DELAY: Duration = Duration::from_millis(1500);
/// Replaces `ATTEMPT_DELAY` once an attached headset has lost all of its relays.
const URGENT_ATTEMPT_DELAY: Duration = Duration::from_millis(200);
/// A relay that is silent for this long may have restarted, and needs a new handshake.
const RECONNECT_DELAY: Duration = Duration::from_millis(700);
/// Replaces `RECONNECT_DELAY` while no relay of the site is live.
const URGENT_RECONNECT_DELAY: Duration = Duration::from_millis(300);
/// A completed handshake shows that the link is back. A silent session then has this long to answer
/// before it is replaced.
const REPLACEMENT_DELAY: Duration = Duration::from_millis(60);
/// While relays are tried one at a time, one turn in this many also tries another site.
const REMOTE_TURN_PERIOD: usize = 3;
/// After this long with no datagram from any relay, another site is tried. A supervised headset
/// waits half as long, and so dials before the others.
const SITE_SILENCE: Duration = Duration::from_millis(450);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Replaces `RETRY_DELAY` while no session is live, after a timeout or the end of a session.
const URGENT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A draining relay refuses a headset only after a handshake, and all of its headsets leave at once.
const DRAINING_RETRY_DELAY: Duration = Duration::from_secs(3);
const NOT_ENROLLED_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A relay that refuses a starting headset may not have its enrolment yet. For this long after the
/// first refusal, the headset retries at `RETRY_DELAY` and does not fall back to another site.
const ENROLMENT_TIMEOUT: Duration = Duration::from_millis(1500);
/// How often the choice is reconsidered while a relay is missing.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

struct Attempt {
    node: NodeId,
    site: SiteId,
    started_at: LocalTime,
    is_discovery: bool,
    /// Set once connected, while the reply to `Attach` is outstanding.
    handshake: Option<Handshake>,
}

impl Attempt {
    fn uses_connection(&self, connection: ConnectionId) -> bool {
        self.handshake.as_ref().is_some_and(|handshake| handshake.connection == connection)
    }
}

struct Handshake {
    connection: ConnectionId,
    address: SocketAddr,
    keys: VoiceKeys,
    local_index: u32,
    expires_at: LocalTime,
    attach_at: LocalTime,
    /// The message, until it is sent at `attach_at`.
    pending_attach: Option<Attach>,
}

#[derive(Default)]
pub(super) struct Dialer {
    /// At most one for each relay.
    attempts: Vec<Attempt>,
    retry_times: BTreeMap<NodeId, LocalTime>,
    /// A relay that is draining, and until when it is not dialled while the site has another.
    draining_relay: Option<(NodeId, LocalTime)>,
    next_local_index: u32,
    /// A session was live at the previous update.
    was_live: bool,
    /// The calls of `connect_next_relay` that started attempts.
    turn_count: usize,
    pacer: HandshakePacer,
    /// Set by the first refusal, if the headset has never had a primary.
    enrolment_deadline: Option<LocalTime>,
    /// An active relay that refuses is starting, as its spares are, so those wait until this time.
    spares_allowed_at: LocalTime,
}

impl Dialer {
    fn awaits_enrolment(&self, now: LocalTime) -> bool {
        self.enrolment_deadline.is_some_and(|deadline| now < deadline)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Availability {
    Live,
    /// A recent attempt is expected to succeed.
    Pending,
    /// Not attached, and may be tried now.
    Untried,
    /// Silent, slow to connect, or in its retry delay.
    Unavailable,
}

impl Connections {
    fn get_availability(&self, now: LocalTime, node: NodeId) -> Availability {
        if let Some(session) = self.find_session(node) {
            return match (
                session.path.is_silent(now) || session.is_draining,
                session.path.is_live(now),
            ) {
                (true, _) => Availability::Unavailable,
                (false, true) => Availability::Live,
                (false, false) => Availability::Pending,
            };
        }
        let is_urgent = self.primary.is_some() && !self.has_live_session(now);
        let delay = if is_urgent { URGENT_ATTEMPT_DELAY } else { ATTEMPT_DELAY };
        match self.dialer.attempts.iter().find(|attempt| attempt.node == node) {
            Some(attempt) if now - attempt.started_at < delay => Availability::Pending,
            None if !self.dialer.retry_times.contains_key(&node) => Availability::Untried,
            _ => Availability::Unavailable,
        }
    }

    /// Returns whether the primary works, so that a further session is not urgent.
    fn is_served(&self, now: LocalTime) -> bool {
        self.get_primary().is_some_and(|primary| {
            primary.site == self.sites.site && !primary.is_draining && primary.path.is_live(now)
        })
    }

    fn has_live_session(&self, now: LocalTime) -> bool {
        self.sessions.iter().any(|session| session.path.is_live(now))
    }

    fn count_live_sessions(&self, now: LocalTime, site: SiteId) -> usize {
        let sessions = self.sessions.iter().filter(|session| session.site == site);
        sessions.filter(|session| session.path.is_live(now) && !session.is_draining).count()
    }

    /// Returns whether the first relay in rendezvous order is about to become live.
    pub(super) fn is_first_choice_pending(&self, now: LocalTime) -> bool {
        let first_choice = self.sites.ranked_relays.first();
        first_choice.is_some_and(|node| self.get_availability(now, *node) == Availability::Pending)
    }

    /// Starts the connections that are missing, and returns when to call it again.
    pub(super) fn start_connections(&mut self, now: LocalTime, outputs: &mut Outputs) -> LocalTime {
        self.send_due_attaches(now, outputs);
        if let Some(first) = self.sessions.iter().find(|session| session.path.is_synchronized()) {
            self.dialer.pacer.record_synchronized(now, first.attached_at);
        }
        // A relay that refused a moment ago may have restarted, and is nearer than another site.
        let is_live = self.has_live_session(now);
        let has_lost_last_session =
            std::mem::replace(&mut self.dialer.was_live, is_live) && !is_live;
        self.dialer.retry_times.retain(|_, time| *time > now && !has_lost_last_session);
        let handshakes =
            self.dialer.attempts.iter().filter_map(|attempt| attempt.handshake.as_ref());
        if let Some(expired) = handshakes.into_iter().find(|handshake| handshake.expires_at <= now)
        {
            let connection = expired.connection;
            outputs.commands.push_back(TransportCommand::Close { connection });
            self.dialer.pacer.record_timeout();
            self.handle_closed(now, connection);
        }
        if self.dialer.attempts.is_empty()
            && let Some(node) = self.sites.discovery_queue.pop()
            && self.get_availability(now, node) == Availability::Untried
        {
            self.connect_relay(now, node, true, outputs);
        }

        let live_count = self.count_live_sessions(now, self.sites.site);
        let is_complete = live_count >= self.sites.ranked_relays.len().clamp(1, SESSION_COUNT);
        if !is_complete {
            if !self.defers_standby_replacement(now) {
                self.replace_missing_relays(now, outputs);
            }
            self.postpone_rebalance(now);
        } else if self.is_rebalancing(now) {
            let preferred: Vec<_> =
                self.sites.ranked_relays.iter().copied().take(SESSION_COUNT).collect();
            if self.connect_site(now, &preferred, outputs) < preferred.len() {
                self.postpone_rebalance(now);
            }
        }
        if is_complete {
            self.dialer.pacer.reset_backoff();
            self.line_sensor.measure_baseline(now, || {
                let relay = self.sites.iter_other_sites().flatten().next()?;
                Some(self.sites.topology.nodes.get(&relay)?.address)
            });
        }
        let is_settled = is_complete && self.dialer.attempts.is_empty();
        let get_attach_time = |attempt: &Attempt| {
            let handshake = attempt.handshake.as_ref()?;
            handshake.pending_attach.map(|_| handshake.attach_at)
        };
        let poll_time = now + if is_settled { PING_INTERVAL } else { POLL_INTERVAL };
        self.dialer
            .attempts
            .iter()
            .filter_map(get_attach_time)
            .chain(self.line_sensor.poll_timeout(now))
            .fold(poll_time, Ord::min)
    }

    /// Returns whether a relay has failed, another one serves the headset, and it is too early to
    /// load a third, which has just taken over other headsets.
    fn defers_standby_replacement(&self, now: LocalTime) -> bool {
        let is_serving = |session: &RelaySession| {
            session.can_serve_site(now, self.sites.site) && !session.is_isolated
        };
        let has_just_failed = |session: &RelaySession| {
            session.path.is_silent(now)
                && session.path.get_unanswered_duration(now) < session.standby_delay
        };
        self.sites.ranked_relays.len() > SESSION_COUNT
            && self.sessions.iter().any(is_serving)
            && self.sessions.iter().any(has_just_failed)
    }

    fn get_service(&self, now: LocalTime) -> Service {
        let paths = self.sessions.iter().map(|session| &session.path);
        let silent_paths = paths.filter(|path| path.is_silent(now));
        Service {
            is_served: self.is_served(now),
            has_live_session: self.has_live_session(now) && !self.is_site_silent(now),
            is_supervised: self.link.is_supervised,
            is_line_full: self.link.controller.line == LineUse::Full,
            is_standby_deferred: self.has_been_balanced
                && self.get_primary().is_some_and(|primary| primary.defers_standby),
            is_collapsed: self.link.is_collapsed(),
            is_cell_clear: self.cell_sensor.is_clear(now),
            link_silence: now - self.link.datagram_at,
            is_contended: self.get_plan().level > CongestionLevel::Clear,
            is_congested: self.link.is_congested(),
            silence: silent_paths.map(|path| path.get_unanswered_duration(now)).max(),
            last_pong_at: self.last_pong_at,
        }
    }

    fn replace_missing_relays(&mut self, now: LocalTime, outputs: &mut Outputs) {
        if self.sessions.iter().all(|session| session.path.is_silent(now))
            && self.dialer.pacer.needs_single_attempts(now, self.get_service(now))
        {
            if self.line_sensor.is_searching() || self.needs_initial_fallback() {
                self.connect_other_site(now, outputs);
            }
            return self.connect_next_relay(now, outputs);
        }
        let mut relays = self.sites.ranked_relays.clone();
        if now < self.dialer.spares_allowed_at {
            relays.truncate(MIN_ACTIVE_RELAY_COUNT);
        }
        // Speech from another site is late, so a spare gets the time for one attachment first.
        let prefers_spare = relays.len() > MIN_ACTIVE_RELAY_COUNT
            && self.is_site_silent(now)
            && now - self.link.datagram_at < SITE_SILENCE + URGENT_ATTEMPT_DELAY * 2;
        relays.retain(|node| !prefers_spare || self.find_session(*node).is_none());
        let available_count = self.connect_site(now, &relays, outputs);
        let has_lasting_session =
            self.sessions.iter().any(|session| session.path.is_live(now) && !session.is_draining)
                && !self.is_site_silent(now);
        if self.get_local_site().is_none() && has_lasting_session {
            self.connect_site(now, &self.sites.rank_serving_relays(), outputs);
        } else if (available_count == 0
            || (self.is_site_silent(now) && !prefers_spare)
            || self.sessions.iter().any(|session| session.path.is_last_of_site))
            && !has_lasting_session
            && !self.dialer.awaits_enrolment(now)
        {
            self.connect_other_site(now, outputs);
        }
        let is_urgent = self.count_live_sessions(now, self.sites.site) == 0;
        let min_delay = if is_urgent { URGENT_RECONNECT_DELAY } else { RECONNECT_DELAY };
        // On a slow link, one lost ping leaves a session unanswered for several round trips.
        let reconnect_delay = min_delay.max(self.get_plan().round_trip.p50 * 6);
        for index in 0..self.sessions.len() {
            let path = &self.sessions[index].path;
            if path.get_unanswered_duration(now).min(now - path.datagram_at) > reconnect_delay {
                self.connect_relay(now, self.sessions[index].node, false, outputs);
            }
        }
    }

    /// An idle headset's first ping after a failure is late, so it does not wait for the whole timeout.
    fn is_site_silent(&self, now: LocalTime) -> bool {
        let is_unanswered =
            |session: &RelaySession| session.path.get_unanswered_duration(now) >= SITE_SILENCE / 3;
        self.get_primary().is_some()
            && now - self.link.datagram_at
                >= SITE_SILENCE / (1 + u32::from(self.link.is_supervised))
            && self.sessions.iter().all(is_unanswered)
    }

    fn connect_other_site(&mut self, now: LocalTime, outputs: &mut Outputs) {
        for relays in self.sites.iter_other_sites().collect::<Vec<_>>() {
            if self.connect_site(now, &relays[..relays.len().min(SESSION_COUNT)], outputs) > 0 {
                break;
            }
        }
    }

    /// Tries the site's relays one at a time, and at times one of another site. If a whole cell dialled
    /// all of them at once, the handshakes alone would keep it collapsed.
    fn connect_next_relay(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let turn = self.dialer.turn_count;
        let select_relay =
            |relays: &[NodeId], index: usize| relays.get(index % relays.len().max(1)).copied();
        // An attempt across a failed line must not delay the local ones.
        let is_blocking =
            |attempt: &Attempt| attempt.site == self.sites.site || attempt.handshake.is_some();
        if self.dialer.attempts.iter().any(is_blocking) {
            return;
        }
        if !self.is_handshake_due(now) {
            if now - self.link.datagram_at < MIN_PROBE_SILENCE {
                return;
            }
            return self.cell_sensor.schedule_probe(now, &mut self.rng, |index| {
                let relay = select_relay(&self.sites.ranked_relays, index)?;
                Some(self.sites.topology.nodes.get(&relay)?.address)
            });
        }
        let local = select_relay(&self.sites.ranked_relays, turn);
        let remote = select_relay(
            &self.sites.iter_other_sites().flatten().collect::<Vec<_>>(),
            turn / REMOTE_TURN_PERIOD,
        )
        .filter(|_| turn.is_multiple_of(REMOTE_TURN_PERIOD));
        for node in local.into_iter().chain(remote) {
            self.connect_relay(now, node, false, outputs);
        }
        self.dialer.turn_count += 1;
    }

    fn needs_initial_fallback(&self) -> bool {
        self.sessions.is_empty()
            && self.dialer.attempts.iter().all(|attempt| attempt.handshake.is_none())
            && self.dialer.pacer.has_initial_fallback()
    }

    fn is_handshake_due(&self, now: LocalTime) -> bool {
        self.dialer.pacer.is_handshake_due(now, self.get_service(now))
    }

    /// Connects to the first of `relays` until two are live or pending, and returns how many are.
    fn connect_site(&mut self, now: LocalTime, relays: &[NodeId], outputs: &mut Outputs) -> usize {
        let is_available = |node: &&NodeId| {
            matches!(self.get_availability(now, **node), Availability::Live | Availability::Pending)
        };
        let required_count =
            if self.dialer.pacer.allows_second_session(now) { SESSION_COUNT } else { 1 };
        let mut available_count = relays.iter().filter(is_available).count();
        for node in relays {
            if available_count < required_count
                && self.get_availability(now, *node) == Availability::Untried
            {
                available_count += usize::from(self.connect_relay(now, *node, false, outputs));
            }
        }
        available_count
    }

    /// Returns whether an attempt started. One site gets at most half of the attempts.
    fn connect_relay(
        &mut self,
        now: LocalTime,
        node: NodeId,
        is_discovery: bool,
        outputs: &mut Outputs,
    ) -> bool {
        let Some(relay) = self.sites.topology.nodes.get(&node) else { return false };
        let is_draining =
            self.dialer.draining_relay.is_some_and(|(other, until)| other == node && now < until);
        let is_alternative = |session: &RelaySession| session.can_serve_site(now, relay.site);
        if is_draining && self.sessions.iter().any(is_alternative) {
            return false;
        }
        let (service, is_fallback) =
            (self.get_service(now), !is_discovery && relay.site != self.sites.site);
        if !(self.is_handshake_due(now) || is_fallback && self.needs_initial_fallback()) {
            return false;
        }
        let attempts = &mut self.dialer.attempts;
        let site_attempt_count =
            attempts.iter().filter(|attempt| attempt.site == relay.site).count();
        if attempts.len() >= MAX_ATTEMPT_COUNT
            || site_attempt_count >= MAX_ATTEMPT_COUNT / 2
            || attempts.iter().any(|attempt| attempt.node == node)
            || self.dialer.retry_times.contains_key(&node)
            || is_fallback && !self.dialer.pacer.is_fallback_due(now, service)
        {
            return false;
        }
        if is_fallback {
            // After a drain or another relay's failure, silence is unlikely to be a Wi-Fi outage.
            let is_site_failing = (self.sessions.iter())
                .any(|session| session.is_draining || session.path.is_last_of_site);
            // Safety-critical crews get the line first.
            if (!service.is_supervised || service.has_live_session)
                && !self.line_sensor.check_line(
                    now,
                    relay.address,
                    service.link_silence + SITE_SILENCE * is_site_failing.into(),
                    &mut self.rng,
                )
            {
                return false;
            }
            self.dialer.pacer.record_fallback(now);
        }
        attempts.push(Attempt {
            node,
            site: relay.site,
            started_at: now,
            is_discovery,
            handshake: None,
        });
        let command =
            TransportCommand::Connect { peer: Identity::Relay(node), address: relay.address };
        outputs.commands.push_back(command);
        true
    }

    /// Sends each `Attach` that is due, or closes its connection if that is no longer needed:
    /// attaching would replace a session that has come back.
    fn send_due_attaches(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let mut attempts = std::mem::take(&mut self.dialer.attempts);
        attempts.retain_mut(|attempt| {
            let Some(Handshake { connection, attach_at, pending_attach, .. }) =
                &mut attempt.handshake
            else {
                return true;
            };
            let Some(attach) = pending_attach.take_if(|_| *attach_at <= now) else {
                return true;
            };
            let is_site_needed = attempt.is_discovery
                || attempt.site == self.sites.site
                || self.count_live_sessions(now, self.sites.site) == 0;
            let is_needed = is_site_needed
                && self.find_session(attempt.node).is_none_or(|session| {
                    session.path.is_silent(now) && session.path.datagram_at < attempt.started_at
                });
            if is_needed {
                send_message(*connection, HeadsetMessage::Attach(attach), outputs);
            } else {
                outputs.commands.push_back(TransportCommand::Close { connection: *connection });
            }
            is_needed
        });
        self.dialer.attempts = attempts;
    }

    pub fn handle_connected(
        &mut self,
        now: LocalTime,
        peer: Identity,
        (connection, address, keys): (ConnectionId, SocketAddr, VoiceKeys),
        applied: Option<Revision>,
        outputs: &mut Outputs,
    ) {
        self.next_timeout = now;
        let is_peer = |attempt: &mut Attempt| {
            Identity::Relay(attempt.node) == peer && attempt.handshake.is_none()
        };
        let attempt = self.dialer.attempts.extract_if(.., is_peer).next();
        let Some(mut attempt) = attempt else {
            return outputs.commands.push_back(TransportCommand::Close { connection });
        };
        let local_index = self.dialer.next_local_index;
        self.dialer.next_local_index = local_index.wrapping_add(1);
        let attach = Attach {
            session: SessionAddress { worker: 0, index: local_index }.to_bits(),
            applied: applied.map(Into::into),
            site: self.sites.site.0,
            topology: self.sites.topology.revision.into(),
        };
        self.dialer.pacer.record_progress(now, &mut self.rng);
        let delay = self.choose_attach_delay(now);
        let (attach_at, pending_attach) = (now + delay, Some(attach));
        let expires_at = attach_at + CONNECT_TIMEOUT;
        attempt.handshake = Some(Handshake {
            connection,
            address,
            keys,
            local_index,
            expires_at,
            attach_at,
            pending_attach,
        });
        self.dialer.attempts.push(attempt);
        self.send_due_attaches(now, outputs);
    }

    /// Returns how long an attempt waits after its handshake, and probes silent sessions meanwhile.
    fn choose_attach_delay(&mut self, now: LocalTime) -> Duration {
        let mut delay = Duration::ZERO;
        if !self.is_served(now) {
            let is_congested = self.link.is_congested();
            for RelaySession { path, .. } in &mut self.sessions {
                if path.is_silent(now) && !path.has_failed() {
                    delay = REPLACEMENT_DELAY;
                    if !is_congested && path.is_synchronized() {
                        (path.next_ping_at, path.verified_until) = (now, now + delay);
                    }
                }
            }
        }
        delay
    }

    pub fn handle_connect_failed(
        &mut self,
        now: LocalTime,
        relay: NodeId,
        reason: String,
        outputs: &mut Outputs,
    ) {
        let attempt = self.dialer.attempts.extract_if(.., |attempt| attempt.node == relay).next();
        // These run beside the site's own attempts, whose timeouts already raise the backoff.
        let is_starting_fallback = self.primary.is_none()
            && self.get_local_site().is_some()
            && attempt.as_ref().is_some_and(|attempt| attempt.site != self.sites.site);
        let has_timed_out =
            attempt.is_some_and(|attempt| now - attempt.started_at >= CONNECT_TIMEOUT);
        if has_timed_out && !is_starting_fallback {
            self.dialer.pacer.record_timeout();
        }
        self.delay_retry(now, relay, self.choose_retry_delay(now, has_timed_out));
        outputs.emit_event(Event::ConnectFailed { relay, reason });
    }

    pub fn handle_attached(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        attached: Attached,
        outputs: &mut Outputs,
    ) {
        let Some(Attempt { node, site, handshake: Some(handshake), .. }) =
            self.take_attempt(connection)
        else {
            return;
        };
        if site == self.sites.site {
            self.link.latest_round_trip = now - handshake.attach_at;
        }
        self.dialer.pacer.record_progress(now, &mut self.rng);
        // The handshake and the attachment were three round trips.
        (0..3).for_each(|_| self.link.controller.record_answer());
        for replaced in self.sessions.extract_if(.., |session| session.node == node) {
            outputs.commands.push_back(TransportCommand::Close { connection: replaced.connection });
        }
        self.sessions.push(RelaySession {
            node,
            site,
            address: handshake.address,
            connection,
            local_index: handshake.local_index,
            link: Link::new(&handshake.keys, SessionAddress::from_bits(attached.session)),
            path: Path::default(),
            is_draining: false,
            is_isolated: false,
            defers_standby: false,
            expects_slow_pings: false,
            attached_at: now,
            standby_delay: Duration::from_millis(attached.standby_delay_ms.into()),
            warning: Default::default(),
            warned_at: now,
            overloaded_until: LocalTime::default(),
            closes_at: None,
            routed_frame_count: 0,
        });
        self.next_timeout = now;
    }

    pub fn handle_refused(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        reason: RefusalReason,
        outputs: &mut Outputs,
    ) {
        let Some(relay) = self.handle_closed(now, connection) else { return };
        if self.primary.is_none()
            && matches!(reason, RefusalReason::NotEnrolled | RefusalReason::Unavailable)
        {
            self.dialer.enrolment_deadline.get_or_insert(now + ENROLMENT_TIMEOUT);
            if self.sites.get_rank(relay) < MIN_ACTIVE_RELAY_COUNT {
                self.dialer.spares_allowed_at = now + NOT_ENROLLED_RETRY_DELAY * 2;
            }
        }
        if reason == RefusalReason::NotEnrolled && !self.dialer.awaits_enrolment(now) {
            self.delay_retry(now, relay, NOT_ENROLLED_RETRY_DELAY);
        }
        outputs.commands.push_back(TransportCommand::Close { connection });
        outputs.emit_event(Event::AttachRefused { relay, reason });
    }

    pub fn handle_drain(&mut self, now: LocalTime, connection: ConnectionId) {
        let retry_time = self.draw_retry_time(now, DRAINING_RETRY_DELAY);
        for session in self.sessions.iter_mut().filter(|session| session.connection == connection) {
            session.is_draining = true;
            self.dialer.draining_relay = Some((session.node, retry_time));
        }
        self.next_timeout = now;
    }

    /// Removes the session or attempt on `connection`, and returns its relay.
    pub fn handle_closed(&mut self, now: LocalTime, connection: ConnectionId) -> Option<NodeId> {
        let session =
            self.sessions.extract_if(.., |session| session.connection == connection).next();
        let mean_delay = self.choose_retry_delay(now, session.is_some());
        let node = session
            .map(|session| session.node)
            .or_else(|| Some(self.take_attempt(connection)?.node))?;
        self.delay_retry(now, node, mean_delay);
        Some(node)
    }

    pub fn is_open(&self, connection: ConnectionId) -> bool {
        self.sessions.iter().any(|session| session.connection == connection)
            || self.dialer.attempts.iter().any(|attempt| attempt.uses_connection(connection))
    }

    fn take_attempt(&mut self, connection: ConnectionId) -> Option<Attempt> {
        self.dialer.attempts.extract_if(.., |attempt| attempt.uses_connection(connection)).next()
    }

    /// `was_long_lived` is false for an attempt that failed at once, and so could repeat rapidly.
    fn choose_retry_delay(&self, now: LocalTime, was_long_lived: bool) -> Duration {
        if was_long_lived && !self.has_live_session(now) { URGENT_RETRY_DELAY } else { RETRY_DELAY }
    }

    fn delay_retry(&mut self, now: LocalTime, node: NodeId, mean_delay: Duration) {
        let retry_time = self.draw_retry_time(now, mean_delay);
        self.dialer.retry_times.insert(node, retry_time);
        self.dialer.pacer.record_progress(now, &mut self.rng);
        self.next_timeout = now;
    }

    fn draw_retry_time(&mut self, now: LocalTime, mean_delay: Duration) -> LocalTime {
        now + self.rng.random_range(mean_delay / 2..mean_delay * 3 / 2)
    }
}
