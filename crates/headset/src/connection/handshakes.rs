//! The attempts to connect and attach to a relay, from the dial to the session or the retry delay.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::access::{Attach, Attached, HeadsetMessage, RefusalReason};
use quayvox_protocol::datagram::{Link, LinkIndex, SessionAddress};
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{
    CONNECT_TIMEOUT, ConnectionId, Identity, TransportCommand, VoiceKeys,
};
use quayvox_routing::{MIN_ACTIVE_RELAY_COUNT, Node, NodeId, Revision, SiteId};
use rand::RngExt;

use super::dial_probe::DialProbe;
use super::path::Path;
use super::{Connections, RelaySession, send_message};
use crate::Event;
use crate::outputs::Outputs;

const MAX_ATTEMPT_COUNT: usize = 8;
/// A completed handshake shows that the link is back. A silent session then has this long to answer
/// before it is replaced.
const REPLACEMENT_DELAY: Duration = Duration::from_millis(60);
/// On a link with no queue, a handshake takes longer only if it loses several flights.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Replaces `RETRY_DELAY` while no session is live, after a timeout or the end of a session.
const URGENT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A draining relay refuses a headset only after a handshake, and all of its headsets leave at once.
const DRAINING_RETRY_DELAY: Duration = Duration::from_secs(3);
/// After a relay's refusal, a failover or a fallback has this long to find another.
const ALTERNATIVE_TIMEOUT: Duration = Duration::from_millis(1500);
const NOT_ENROLLED_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A relay that refuses a starting headset may not have its enrolment yet. For this long after the
/// first refusal, the headset retries at `RETRY_DELAY` and does not fall back to another site.
const ENROLMENT_TIMEOUT: Duration = Duration::from_millis(1500);

struct Attempt {
    node: NodeId,
    site: SiteId,
    started_at: LocalTime,
    is_discovery: bool,
    /// See `RelaySearch::is_dead`. Such an attempt counts towards no limit.
    is_relay_dead: bool,
    /// Set while the handshake waits for the relay to answer a probe.
    probe: Option<DialProbe>,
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
pub(super) struct Handshakes {
    /// At most one for each relay.
    attempts: Vec<Attempt>,
    retry_times: BTreeMap<NodeId, LocalTime>,
    /// The relays whose latest attempt has timed out.
    timed_out_relays: BTreeSet<NodeId>,
    /// A relay that is draining, and until when it is not dialled while the site has another.
    draining_relay: Option<(NodeId, LocalTime)>,
    next_local_index: u32,
    /// Set by the first refusal, if the headset has never had a primary.
    enrolment_deadline: Option<LocalTime>,
    /// An active relay that refuses is starting, as its spares are, so those wait until this time.
    spares_allowed_at: LocalTime,
}

impl Handshakes {
    pub fn is_empty(&self) -> bool {
        self.attempts.is_empty()
    }

    /// Returns whether an attempt has connected, and has yet to attach.
    pub fn has_connection(&self) -> bool {
        self.iter_connected().next().is_some()
    }

    fn iter_connected(&self) -> impl Iterator<Item = &Handshake> {
        self.attempts.iter().filter_map(|attempt| attempt.handshake.as_ref())
    }

    pub fn iter_deadlines(&self) -> impl Iterator<Item = LocalTime> {
        let pending = self.iter_connected().filter(|handshake| handshake.pending_attach.is_some());
        let probes = self.attempts.iter().flat_map(|attempt| &attempt.probe);
        pending.map(|handshake| handshake.attach_at).chain(probes.map(|probe| probe.due_at))
    }

    pub fn has_timed_out(&self, node: NodeId) -> bool {
        self.timed_out_relays.contains(&node)
    }

    pub fn find_probe(&mut self, address: SocketAddr) -> Option<&mut DialProbe> {
        let mut probes = self.attempts.iter_mut().flat_map(|attempt| &mut attempt.probe);
        probes.find(|probe| probe.address == address)
    }

    pub fn write_probe(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        self.attempts.iter_mut().find_map(|attempt| attempt.probe.as_mut()?.write_probe(buffer))
    }

    pub fn count_attempts(&self, site: SiteId) -> usize {
        self.attempts
            .iter()
            .filter(|attempt| attempt.site == site && !attempt.is_relay_dead)
            .count()
    }

    /// The mark outlasts the search, which ends with the first attachment.
    pub fn mark_dead_relays(&mut self, is_dead: impl Fn(NodeId) -> bool) {
        for attempt in &mut self.attempts {
            attempt.is_relay_dead =
                attempt.handshake.is_none() && (attempt.is_relay_dead || is_dead(attempt.node));
        }
    }

    /// Yields the relays whose attempt has not connected within `STALL_TIMEOUT`.
    pub fn iter_stalled_relays(&self, now: LocalTime) -> impl Iterator<Item = NodeId> {
        let is_stalled = move |attempt: &&Attempt| {
            attempt.handshake.is_none() && now - attempt.started_at >= STALL_TIMEOUT
        };
        self.attempts.iter().filter(is_stalled).map(|attempt| attempt.node)
    }

    /// A discovery waits for no stalled attempt, but leaves half of the attempts to a failover.
    pub fn allows_discovery(&self, now: LocalTime) -> bool {
        self.iter_stalled_relays(now).count() == self.attempts.len()
            && self.attempts.iter().filter(|attempt| attempt.is_discovery).count()
                < MAX_ATTEMPT_COUNT / 2
    }

    pub fn is_relay_dead(&self, node: NodeId) -> bool {
        self.attempts.iter().any(|attempt| attempt.node == node && attempt.is_relay_dead)
    }

    pub fn get_start_time(&self, node: NodeId) -> Option<LocalTime> {
        Some(self.attempts.iter().find(|attempt| attempt.node == node)?.started_at)
    }

    pub fn is_retry_delayed(&self, node: NodeId) -> bool {
        self.retry_times.contains_key(&node)
    }

    /// Ends the delays that are over at `now`, or with `ends_all` every delay.
    pub fn end_retry_delays(&mut self, now: LocalTime, ends_all: bool) {
        self.retry_times.retain(|_, time| *time > now && !ends_all);
    }

    pub fn is_draining(&self, now: LocalTime, node: NodeId) -> bool {
        self.draining_relay.is_some_and(|(other, until)| other == node && now < until)
    }

    pub fn awaits_enrolment(&self, now: LocalTime) -> bool {
        self.enrolment_deadline.is_some_and(|deadline| now < deadline)
    }

    pub fn allows_spares(&self, now: LocalTime) -> bool {
        now >= self.spares_allowed_at
    }

    /// One site gets at most half of the attempts.
    pub fn allows_attempt(&self, node: NodeId, site: SiteId) -> bool {
        self.attempts.iter().filter(|attempt| !attempt.is_relay_dead).count() < MAX_ATTEMPT_COUNT
            && self.count_attempts(site) < MAX_ATTEMPT_COUNT / 2
            && self.get_start_time(node).is_none()
            && !self.is_retry_delayed(node)
    }

    pub fn start_attempt(
        &mut self,
        now: LocalTime,
        relay: &Node,
        is_discovery: bool,
        probe: Option<DialProbe>,
        outputs: &mut Outputs,
    ) {
        let &Node { id: node, site, address, .. } = relay;
        if probe.is_none() {
            start_handshake(node, address, outputs);
        }
        self.attempts.push(Attempt {
            node,
            site,
            started_at: now,
            is_discovery,
            is_relay_dead: false,
            probe,
            handshake: None,
        });
        self.timed_out_relays.remove(&node);
    }
}

fn start_handshake(node: NodeId, address: SocketAddr, outputs: &mut Outputs) {
    outputs.commands.push_back(TransportCommand::Connect { peer: Identity::Relay(node), address });
}

impl Connections {
    /// Queues the probes and starts the handshakes that are due. An attempt whose probes get no
    /// reply ends at `CONNECT_TIMEOUT`, as a handshake does.
    pub(super) fn update_dial_probes(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let links =
            if self.backup.is_some() { &LinkIndex::ALL } else { LinkIndex::First.as_slice() };
        let mut expired_relays = Vec::new();
        self.handshakes.attempts.retain_mut(|attempt| {
            let Some(probe) = &mut attempt.probe else { return true };
            if probe.is_obsolete(&self.sessions) {
                return false;
            } else if probe.is_answered {
                if let Some(probe) = attempt.probe.take_if(|probe| probe.due_at <= now) {
                    attempt.started_at = now;
                    start_handshake(attempt.node, probe.address, outputs);
                }
            } else if now - attempt.started_at >= CONNECT_TIMEOUT {
                expired_relays.push(attempt.node);
            } else {
                probe.queue_probe(now, links, &self.sessions, &mut self.rng);
            }
            true
        });
        for relay in expired_relays {
            let reason = format!("no handshake within {CONNECT_TIMEOUT:?}");
            self.handle_connect_failed(now, relay, reason, outputs);
        }
    }

    pub(super) fn close_expired_handshake(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let expired =
            self.handshakes.iter_connected().find(|handshake| handshake.expires_at <= now);
        if let Some(&Handshake { connection, .. }) = expired {
            outputs.commands.push_back(TransportCommand::Close { connection });
            self.pacer.record_timeout();
            if let Some(relay) = self.handle_closed(now, connection) {
                self.search.record_timeout(relay, LocalTime::default());
            }
        }
    }

    /// Sends each `Attach` that is due, or closes its connection if that is no longer needed:
    /// attaching would replace a session that has come back.
    pub(super) fn send_due_attaches(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let mut attempts = std::mem::take(&mut self.handshakes.attempts);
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
                || self.count_usable_sessions(now, self.sites.site) == 0
                || self.is_site_silent(now);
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
        self.handshakes.attempts = attempts;
    }

    pub fn handle_connected(
        &mut self,
        now: LocalTime,
        peer: Identity,
        (connection, address, keys): (ConnectionId, SocketAddr, VoiceKeys),
        (applied, needs_current_relay): (Option<Revision>, bool),
        outputs: &mut Outputs,
    ) {
        self.next_timeout = now;
        let is_peer = |attempt: &mut Attempt| {
            Identity::Relay(attempt.node) == peer && attempt.handshake.is_none()
        };
        let attempt = self.handshakes.attempts.extract_if(.., is_peer).next();
        let Some(mut attempt) = attempt else {
            return outputs.commands.push_back(TransportCommand::Close { connection });
        };
        let local_index = self.handshakes.next_local_index;
        self.handshakes.next_local_index = local_index.wrapping_add(1);
        let attach = Attach {
            session: SessionAddress { worker: 0, index: local_index }.to_bits(),
            applied: applied.map(Into::into),
            site: self.sites.site.0,
            topology: self.sites.topology.revision.into(),
            needs_current_relay,
            is_discovery: attempt.is_discovery,
            accepts_view_records: true,
            accepts_member_list: true,
            has_no_alternative: !self.has_live_session(now)
                && self.search.has_refused_for(now, attempt.node, ALTERNATIVE_TIMEOUT),
        };
        self.pacer.record_progress(now, &mut self.rng);
        // Attaching at another site takes longer than `REPLACEMENT_DELAY` by itself.
        let delay = self.choose_attach_delay(now)
            * (attempt.site == self.sites.serving_site || attempt.site == self.sites.site).into();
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
        self.handshakes.attempts.push(attempt);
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
        let attempt =
            self.handshakes.attempts.extract_if(.., |attempt| attempt.node == relay).next();
        if let Some(attempt) = attempt.as_ref().filter(|attempt| attempt.is_discovery) {
            self.sites.queue_next_discovery(attempt.site, relay);
        }
        // These run beside the site's own attempts, whose timeouts already raise the backoff.
        let is_starting_fallback = self.primary.is_none()
            && self.get_local_site().is_some()
            && attempt.as_ref().is_some_and(|attempt| attempt.site != self.sites.site);
        let has_timed_out =
            attempt.is_some_and(|attempt| now - attempt.started_at >= CONNECT_TIMEOUT);
        self.handshakes.timed_out_relays.extend(has_timed_out.then_some(relay));
        if has_timed_out && !is_starting_fallback {
            self.search.record_timeout(relay, now - CONNECT_TIMEOUT);
            self.pacer.record_timeout();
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
        let Some(Attempt { node, site, is_discovery, handshake: Some(handshake), .. }) =
            self.take_attempt(connection)
        else {
            return;
        };
        if site == self.sites.site {
            self.link.latest_round_trip = now - handshake.attach_at;
        }
        self.pacer.record_progress(now, &mut self.rng);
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
            is_discovery,
            is_reset: false,
            is_isolated: false,
            defers_standby: false,
            expects_slow_pings: false,
            attached_at: now,
            attach_round_trip: now - handshake.attach_at,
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
        self.search.record_refusal(now, relay);
        if self.primary.is_none()
            && matches!(reason, RefusalReason::NotEnrolled | RefusalReason::Unavailable)
        {
            self.handshakes.enrolment_deadline.get_or_insert(now + ENROLMENT_TIMEOUT);
            if self.sites.get_rank(relay) < MIN_ACTIVE_RELAY_COUNT {
                self.handshakes.spares_allowed_at = now + NOT_ENROLLED_RETRY_DELAY * 2;
            }
        }
        if reason == RefusalReason::NotEnrolled && !self.handshakes.awaits_enrolment(now) {
            self.delay_retry(now, relay, NOT_ENROLLED_RETRY_DELAY);
        } else if reason == RefusalReason::Draining && !self.has_live_session(now) {
            // It accepts soon after it has lost its replacement.
            self.delay_retry(now, relay, RETRY_DELAY / 2);
        }
        outputs.commands.push_back(TransportCommand::Close { connection });
        outputs.emit_event(Event::AttachRefused { relay, reason });
    }

    pub fn handle_reset(&mut self, now: LocalTime, source: SocketAddr) {
        for session in self.sessions.iter_mut().filter(|session| session.address == source) {
            if !std::mem::replace(&mut session.is_reset, true) {
                session.path.request_ping(now);
                self.next_timeout = now;
                if let Some(probe) = self.handshakes.find_probe(source) {
                    probe.handle_reset(now);
                }
            }
        }
    }

    pub fn handle_drain(&mut self, now: LocalTime, connection: ConnectionId) {
        let retry_time = self.draw_retry_time(now, DRAINING_RETRY_DELAY);
        for session in self.sessions.iter_mut().filter(|session| session.connection == connection) {
            session.is_draining = true;
            self.handshakes.draining_relay = Some((session.node, retry_time));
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
            || self.handshakes.attempts.iter().any(|attempt| attempt.uses_connection(connection))
    }

    fn take_attempt(&mut self, connection: ConnectionId) -> Option<Attempt> {
        self.handshakes
            .attempts
            .extract_if(.., |attempt| attempt.uses_connection(connection))
            .next()
    }

    /// `was_long_lived` is false for an attempt that failed at once, and so could repeat rapidly.
    fn choose_retry_delay(&self, now: LocalTime, was_long_lived: bool) -> Duration {
        if was_long_lived && !self.has_live_session(now) { URGENT_RETRY_DELAY } else { RETRY_DELAY }
    }

    fn delay_retry(&mut self, now: LocalTime, node: NodeId, mean_delay: Duration) {
        let retry_time = self.draw_retry_time(now, mean_delay);
        self.handshakes.retry_times.insert(node, retry_time);
        self.pacer.record_progress(now, &mut self.rng);
        self.next_timeout = now;
    }

    fn draw_retry_time(&mut self, now: LocalTime, mean_delay: Duration) -> LocalTime {
        now + self.rng.random_range(mean_delay / 2..mean_delay * 3 / 2)
    }
}
