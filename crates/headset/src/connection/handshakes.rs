//! The attempts to connect and attach to a relay, from the dial to the session or the retry delay.

use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::access::{Attach, Attached, HeadsetMessage, RefusalReason};
use quayvox_protocol::datagram::{Link, SessionAddress, SessionMode};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{
    CONNECT_TIMEOUT, ConnectionId, Identity, TransportCommand, VoiceKeys,
};
use quayvox_routing::{MIN_ACTIVE_RELAY_COUNT, NodeId, Revision};
use rand::RngExt;

use super::relay_table::{Attempt, Handshake};
use super::session::SUSPICION_TIMEOUT;
use super::{Connections, RelaySession, send_message};
use crate::Event;
use crate::outputs::Outputs;

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A draining relay refuses a headset only after a handshake, and all of its headsets leave at once.
const DRAINING_RETRY_DELAY: Duration = Duration::from_secs(3);
const NOT_ENROLLED_RETRY_DELAY: Duration = Duration::from_secs(2);
/// For a relay that has too many sessions, or runs release 0.2.1.
const DORMANT_RETRY_DELAY: Duration = Duration::from_secs(120);
/// Between two attempts at a dormant session with one relay.
const MIN_DORMANT_INTERVAL: Duration = Duration::from_secs(10);
/// After a relay's refusal, a failover or a fallback has this long to find another.
const ALTERNATIVE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A relay that refuses a starting headset may not have its enrolment yet. For this long after the
/// first refusal, the headset retries at `RETRY_DELAY` and does not fall back to another site.
const ENROLMENT_TIMEOUT: Duration = Duration::from_millis(1500);
/// An attachment that takes longer has shared its cell, line or relay with many others. The next one
/// that can wait then does so for up to `REST_FACTOR` times the excess.
const ATTACH_DURATION: Duration = Duration::from_millis(300);
const REST_FACTOR: f32 = 10.0;

impl Connections {
    pub(super) fn start_attempt(
        &mut self,
        now: LocalTime,
        node: NodeId,
        mode: SessionMode,
        outputs: &mut Outputs,
    ) {
        let Some(relay) = self.sites.topology.nodes.get(&node) else { return };
        let (peer, address) = (Identity::Relay(node), relay.address);
        let attempt = Attempt { started_at: now, mode, handshake: None };
        let relay = self.relays.edit_relay(node);
        (relay.attempt, relay.has_failed) = (Some(attempt.into()), true);
        if mode == SessionMode::Dormant {
            relay.dormant_retry_at = now + MIN_DORMANT_INTERVAL;
        }
        outputs.commands.push_back(TransportCommand::Connect { peer, address });
    }

    pub(super) fn close_expired_handshakes(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let handshakes = self.relays.iter_attempts().flat_map(|(.., attempt)| &attempt.handshake);
        let expired =
            handshakes.filter(|handshake| now - handshake.connected_at >= CONNECT_TIMEOUT);
        for connection in Vec::from_iter(expired.map(|handshake| handshake.connection)) {
            outputs.commands.push_back(TransportCommand::Close { connection });
            self.relays.record_timeout(now, self.rng.random());
            self.handle_closed(now, connection);
        }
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
        let node = peer.get_node().unwrap_or_default();
        let attempt = self.relays.edit_relay(node).attempt.take_if(|old| old.handshake.is_none());
        // Attaching would replace a session that has come back.
        let attempt = attempt.filter(|attempt| {
            self.find_session(node)
                .is_none_or(|session| session.path.datagram_at < attempt.started_at)
        });
        let Some(mut attempt) = attempt else {
            return outputs.commands.push_back(TransportCommand::Close { connection });
        };
        let has_service = self.has_service(now);
        let is_remote = !self.sites.ranked_relays.contains(&node);
        match attempt.mode {
            SessionMode::Dormant if !has_service => attempt.mode = SessionMode::Active,
            SessionMode::Active if has_service && is_remote && self.get_local_site().is_some() => {
                attempt.mode = SessionMode::Dormant
            }
            _ => {}
        }
        let local_index = self.next_local_index;
        self.next_local_index = local_index.wrapping_add(1);
        let refused_at = self.relays.get_relay(node).refused_at;
        let attach = Attach {
            session: SessionAddress { worker: 0, index: local_index }.to_bits(),
            applied: applied.map(Into::into),
            site: self.sites.site.0,
            topology: self.sites.topology.revision.into(),
            needs_current_relay,
            is_discovery: attempt.mode != SessionMode::Active,
            is_dormant: attempt.mode == SessionMode::Dormant,
            accepts_dormant: true,
            accepts_view_records: true,
            accepts_member_list: true,
            has_no_alternative: !self.has_live_session(now)
                && refused_at.is_some_and(|time| now - time >= ALTERNATIVE_TIMEOUT),
        };
        send_message(connection, HeadsetMessage::Attach(attach), outputs);
        attempt.handshake =
            Some(Handshake { connection, address, keys, local_index, connected_at: now });
        self.relays.edit_relay(node).attempt = Some(attempt);
    }

    pub fn handle_connect_failed(
        &mut self,
        now: LocalTime,
        relay: NodeId,
        reason: String,
        outputs: &mut Outputs,
    ) {
        let attempt = self.relays.edit_relay(relay).attempt.take();
        match attempt.map(|attempt| (attempt.mode, now - attempt.started_at)) {
            Some((SessionMode::Discovery, _)) => self.sites.queue_next_discovery(relay),
            Some((_, duration)) if duration >= CONNECT_TIMEOUT => {
                self.relays.record_timeout(now, self.rng.random())
            }
            _ => {}
        }
        self.delay_retry(now, relay, RETRY_DELAY);
        outputs.emit_event(Event::ConnectFailed { relay, reason });
    }

    pub fn handle_attached(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        attached: Attached,
        outputs: &mut Outputs,
    ) {
        let Some(node) = self.relays.find_attempt(connection) else { return };
        let Some(attempt) = self.relays.edit_relay(node).attempt.take() else { return };
        let Attempt { started_at, mode, handshake: Some(handshake) } = *attempt else { return };
        self.close_sessions(outputs, |session| session.node == node);
        self.relays.record_attachment(node);
        let excess = (now - started_at).saturating_sub(ATTACH_DURATION);
        self.relays.rests_until =
            now + excess.mul_f32(REST_FACTOR * self.rng.random_range(0.2..1.0));
        self.next_timeout = now;
        let site = self.sites.topology.nodes.get(&node).map(|relay| relay.site);
        let Some(site) = site.filter(|_| mode != SessionMode::Dormant || attached.accepts_dormant)
        else {
            self.relays.edit_relay(node).dormant_retry_at = now + DORMANT_RETRY_DELAY;
            return outputs.commands.push_back(TransportCommand::Close { connection });
        };
        let attach_round_trip = now - handshake.connected_at;
        if site == self.sites.site && mode == SessionMode::Active {
            self.link.latest_round_trip = attach_round_trip;
        }
        // The handshake and the attachment were three round trips.
        (0..3).for_each(|_| self.link.controller.record_answer());
        self.sessions.push(RelaySession {
            node,
            site,
            address: handshake.address,
            connection,
            local_index: handshake.local_index,
            link: Link::new(&handshake.keys, SessionAddress::from_bits(attached.session)),
            path: Default::default(),
            is_draining: false,
            is_discovery: mode == SessionMode::Discovery,
            is_dormant: mode == SessionMode::Dormant,
            accepts_dormant: attached.accepts_dormant,
            deferred_messages: Vec::new(),
            line_test: None,
            is_reset: false,
            is_isolated: false,
            session_count: 0,
            expects_slow_pings: false,
            connected_at: now,
            attached_at: now,
            attach_round_trip,
            warning: Default::default(),
            warned_at: now,
            overloaded_until: LocalTime::default(),
            closes_at: None,
            routed_frame_count: 0,
        });
        self.sessions.sort_by_key(|session| session.is_dormant);
    }

    pub fn handle_refused(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        reason: RefusalReason,
        outputs: &mut Outputs,
    ) {
        let Some(relay) = self.handle_closed(now, connection) else { return };
        self.relays.edit_relay(relay).refused_at.get_or_insert(now);
        if self.primary.is_none()
            && matches!(reason, RefusalReason::NotEnrolled | RefusalReason::Unavailable)
        {
            self.relays.enrolment_deadline.get_or_insert(now + ENROLMENT_TIMEOUT);
            if self.sites.get_rank(relay) < MIN_ACTIVE_RELAY_COUNT {
                self.relays.spares_allowed_at = now + NOT_ENROLLED_RETRY_DELAY * 2;
            }
        }
        let delay = match reason {
            RefusalReason::NotEnrolled
                if self.relays.enrolment_deadline.is_none_or(|time| time <= now) =>
            {
                NOT_ENROLLED_RETRY_DELAY
            }
            RefusalReason::Draining if self.has_live_session(now) => DRAINING_RETRY_DELAY,
            // It accepts soon after it has lost its replacement.
            RefusalReason::Draining => RETRY_DELAY / 2,
            RefusalReason::Overloaded => {
                self.relays.edit_relay(relay).dormant_retry_at = now + DORMANT_RETRY_DELAY;
                RETRY_DELAY
            }
            _ => RETRY_DELAY,
        };
        self.delay_retry(now, relay, delay);
        outputs.commands.push_back(TransportCommand::Close { connection });
        outputs.emit_event(Event::AttachRefused { relay, reason });
    }

    pub fn handle_reset(&mut self, now: LocalTime, source: SocketAddr) {
        for session in self.sessions.iter_mut().filter(|session| session.address == source) {
            // So soon, it may answer a ping of the session that this one has replaced.
            if now - session.connected_at >= SUSPICION_TIMEOUT
                && !std::mem::replace(&mut session.is_reset, true)
            {
                session.path.request_ping(now);
                self.relays.record_reset(now, session.node);
                self.next_timeout = now;
            }
        }
    }

    pub fn handle_drain(&mut self, now: LocalTime, connection: ConnectionId) {
        let Some(index) = self.find_session_index(connection) else { return };
        let RelaySession { node, is_draining, is_dormant, path, .. } = &mut self.sessions[index];
        *is_draining = true;
        if *is_dormant {
            path.request_ping(now + self.rng.random_range(RETRY_DELAY..RETRY_DELAY * 4));
        }
        let node = *node;
        self.delay_retry(now, node, DRAINING_RETRY_DELAY);
    }

    /// Removes the session or attempt on `connection`, and returns its relay.
    pub fn handle_closed(&mut self, now: LocalTime, connection: ConnectionId) -> Option<NodeId> {
        self.next_timeout = now;
        if let Some(index) = self.find_session_index(connection) {
            let RelaySession { node, connected_at, .. } = self.sessions.remove(index);
            // A relay that ends each session at once must not be dialled in a loop.
            let retry_at = &mut self.relays.edit_relay(node).retry_at;
            *retry_at = (*retry_at).max(connected_at + RETRY_DELAY);
            return Some(node);
        }
        let node = self.relays.find_attempt(connection)?;
        self.relays.edit_relay(node).attempt = None;
        self.delay_retry(now, node, RETRY_DELAY);
        Some(node)
    }

    pub(super) fn close_sessions(
        &mut self,
        outputs: &mut Outputs,
        is_closed: impl Fn(&RelaySession) -> bool,
    ) {
        let closed = self.sessions.extract_if(.., |session| is_closed(session));
        outputs
            .commands
            .extend(closed.map(|s| TransportCommand::Close { connection: s.connection }));
    }

    pub fn is_open(&self, connection: ConnectionId) -> bool {
        self.find_session_index(connection).is_some()
            || self.relays.find_attempt(connection).is_some()
    }

    fn delay_retry(&mut self, now: LocalTime, node: NodeId, mean_delay: Duration) {
        let delay = self.rng.random_range(mean_delay / 2..mean_delay * 3 / 2);
        self.relays.edit_relay(node).retry_at = now + delay;
        self.next_timeout = now;
    }
}
