//! Decides whether each relay is usable, from its session, its probes and its attempts to attach. No
//! handshake starts before a probe has shown that its relay runs and that its path has no queue.
//! Probes leave in *rounds*, while the headset lacks a session. See `journal/dormant-sessions.md`.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::{LineProbe, LinkIndex, SessionMode};
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{CONNECT_TIMEOUT, ConnectionId, VoiceKeys};
use quayvox_routing::{Node, NodeId};

use super::RelaySession;

pub(super) const MAX_ATTEMPT_COUNT: usize = 4;
/// The interval between the first `FAST_ROUND_COUNT` rounds.
pub(super) const ROUND_INTERVAL: Duration = Duration::from_millis(50);
const FAST_ROUND_COUNT: u32 = MAX_UNANSWERED_COUNT + 2;
/// Later rounds are half of the first value apart for each relay, within these limits.
const SLOW_ROUND_INTERVALS: [Duration; 2] =
    [Duration::from_millis(200), Duration::from_millis(500)];
/// The most relays in one round. The others follow in later rounds.
const MAX_ROUND_SIZE: usize = 16;
/// A relay is down after this many unanswered probes in a row.
const MAX_UNANSWERED_COUNT: u32 = 3;
/// How long a reply shows that its relay and its link work.
const REPLY_LIFETIME: Duration = Duration::from_millis(1600);
/// A round trip this far above the relay's usual one shows a queue.
const MAX_EXCESS_DELAY: Duration = Duration::from_millis(20);
const MAX_TIMELY_ROUND_TRIP: Duration = Duration::from_millis(100);
/// This many timely replies in a row end the backoff: the relay failed the handshake, not the link.
const CLEAR_REPLY_COUNT: u32 = 8;
/// The backoff grows in steps of `CONNECT_TIMEOUT`, up to this many.
const MAX_BACKOFF_STEP_COUNT: u32 = 6;
/// After this long with no connection, on a timely path and on any other, the next relay is tried too.
const STALL_TIMEOUTS: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(1500)];
/// Once probes are answered, silent sessions have this long to answer too: if the relays have
/// probably failed, and if the link may have, from which a whole cell may return together.
const SESSION_GRACES: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(300)];
/// A silent session that its relay has not reset is replaced after this long.
const RECONNECT_DELAY: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Usability {
    /// Its attempt has stalled, it is in its retry delay, or its session has only just fallen silent.
    Unavailable,
    /// It does not answer, or its silent session may still be valid.
    Down,
    /// It has had too few probes to tell.
    Unknown,
    Pending,
    /// It answers, but its path has a queue, or silent sessions may still answer.
    Deferred,
    /// It needs a handshake, unless it has a dormant session and the rounds are urgent.
    Usable,
}

pub(super) struct Handshake {
    pub connection: ConnectionId,
    pub address: SocketAddr,
    pub keys: VoiceKeys,
    pub local_index: u32,
    pub connected_at: LocalTime,
}

pub(super) struct Attempt {
    pub started_at: LocalTime,
    pub mode: SessionMode,
    /// Set once connected, while the reply to `Attach` is outstanding.
    pub handshake: Option<Handshake>,
}

#[derive(Default)]
pub(super) struct Relay {
    pub attempt: Option<Box<Attempt>>,
    pub retry_at: LocalTime,
    /// It is asked for no dormant session until this time.
    pub dormant_retry_at: LocalTime,
    /// The first refusal since the headset last had a relay that answered.
    pub refused_at: Option<LocalTime>,
    /// Its latest attempt has not attached, so the other relays take their turns first.
    pub has_failed: bool,
    pub probed_at: LocalTime,
    unanswered_count: u32,
    /// When the latest answered probe was sent, and its round trip.
    answered_probe_at: LocalTime,
    round_trip: Duration,
    /// The least round trip, which rises slowly so that a longer route ends no service.
    usual_round_trip: Option<Duration>,
    /// The first reply since its session fell silent.
    replying_since: Option<LocalTime>,
}

impl Relay {
    /// Returns whether its latest probes went unanswered.
    pub fn is_down(&self) -> bool {
        self.unanswered_count >= MAX_UNANSWERED_COUNT
    }

    /// Returns whether it has its `session`, or can be expected to give one. Behind an MTU black hole,
    /// a relay answers probes but no handshake.
    pub fn can_serve(&self, now: LocalTime, session: Option<&RelaySession>) -> bool {
        let is_unreachable = self.is_down() || self.has_failed && self.attempt.is_none();
        session.map_or(!is_unreachable, |session| {
            !(session.is_draining || session.is_lost(now) && is_unreachable)
        })
    }

    fn has_queue(&self) -> bool {
        self.usual_round_trip.is_some_and(|usual| self.round_trip > usual + MAX_EXCESS_DELAY)
    }

    fn is_timely(&self) -> bool {
        self.round_trip <= MAX_TIMELY_ROUND_TRIP && !self.has_queue()
    }

    /// Returns when its attempt stops holding back those to other relays.
    fn get_stall_time(&self) -> Option<LocalTime> {
        let attempt = self.attempt.as_ref()?;
        let is_slow = attempt.handshake.is_some() || !self.is_timely();
        Some(attempt.started_at + STALL_TIMEOUTS[usize::from(is_slow)])
    }

    pub fn is_pending(&self, now: LocalTime) -> bool {
        self.get_stall_time().is_some_and(|time| now < time)
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Rounds {
    /// The headset has no working session.
    pub is_urgent: bool,
    pub started_at: LocalTime,
    pub count: u32,
    next_at: LocalTime,
    /// The end of the grace that sessions got at the first reply since the link fell silent.
    grace_end: Option<LocalTime>,
    replied_at: LocalTime,
}

#[derive(Default)]
pub(super) struct RelayTable {
    relays: BTreeMap<NodeId, Relay>,
    pub rounds: Option<Rounds>,
    /// When the next rounds of probes may start that are not urgent.
    pub turn_at: Option<LocalTime>,
    /// No such rounds start earlier, because the latest attachment was slow.
    pub rests_until: LocalTime,
    /// Set by the first refusal, if the headset has never had a primary.
    pub enrolment_deadline: Option<LocalTime>,
    /// An active relay that refuses is starting, as its spares are, so those wait until this time.
    pub spares_allowed_at: LocalTime,
    /// Until then, the line to the other site is left to headsets that it can carry.
    pub fallback_allowed_at: LocalTime,
    pending_probes: VecDeque<(SocketAddr, LinkIndex)>,
    /// The latest reply on each link.
    reply_times: [LocalTime; 2],
    timely_reply_count: u32,
    /// The handshakes that have timed out since the latest one that attached.
    timeout_count: u32,
    backoff_until: LocalTime,
}

static UNKNOWN_RELAY: std::sync::LazyLock<Relay> = std::sync::LazyLock::new(Relay::default);

impl RelayTable {
    pub fn get_relay(&self, node: NodeId) -> &Relay {
        self.relays.get(&node).unwrap_or(&UNKNOWN_RELAY)
    }

    pub fn edit_relay(&mut self, node: NodeId) -> &mut Relay {
        self.relays.entry(node).or_default()
    }

    pub fn iter_attempts(&self) -> impl Iterator<Item = (NodeId, &Relay, &Attempt)> {
        let relays = self.relays.iter();
        relays.filter_map(|(node, relay)| Some((*node, relay, relay.attempt.as_deref()?)))
    }

    /// Returns the relay whose attempt uses `connection`.
    pub fn find_attempt(&self, connection: ConnectionId) -> Option<NodeId> {
        self.iter_attempts().find_map(|(node, _, attempt)| {
            (attempt.handshake.as_ref()?.connection == connection).then_some(node)
        })
    }

    pub fn iter_deadlines(&self) -> impl Iterator<Item = LocalTime> {
        let stall_times = self.relays.values().filter_map(Relay::get_stall_time);
        stall_times.chain(self.rounds.map(|rounds| rounds.next_at))
    }

    pub fn is_urgent(&self) -> bool {
        self.rounds.is_some_and(|rounds| rounds.is_urgent)
    }

    pub fn start_rounds(&mut self, now: LocalTime, is_urgent: bool, delay: Duration) {
        let (started_at, next_at, replied_at) = (now, now + delay, now);
        self.rounds =
            Some(Rounds { is_urgent, started_at, next_at, replied_at, ..Rounds::default() });
    }

    /// `ignores_queue` applies to a dormant session. While `awaits_sessions`, silent ones get their grace.
    pub fn classify_relay(
        &self,
        now: LocalTime,
        (node, session): (NodeId, Option<&RelaySession>),
        ignores_queue: bool,
        awaits_sessions: bool,
    ) -> Usability {
        let (relay, rounds) = (self.get_relay(node), self.rounds.unwrap_or_default());
        let can_activate = rounds.is_urgent && session.is_some_and(RelaySession::can_activate);
        let active = session.filter(|session| !session.is_dormant);
        let is_reset = active.is_some_and(|session| session.is_reset);
        let get_silence = |session: &RelaySession| now - session.path.datagram_at;
        // Pings already test such a relay, and probes would add to the collisions that may silence it.
        let is_pinged = active.is_some_and(|s| s.may_answer() && get_silence(s) < RECONNECT_DELAY);
        let has_replied = relay.answered_probe_at >= rounds.started_at && !relay.is_down();
        if relay.is_pending(now) {
            return Usability::Pending;
        } else if !can_activate && (relay.attempt.is_some() || now < relay.retry_at) || is_pinged {
            return Usability::Unavailable;
        } else if !(has_replied || is_reset && rounds.count == 0) {
            // Pings have already shown that a relay with an active session is silent.
            let is_down = active.is_some()
                || relay.is_down() && (rounds.is_urgent || now - relay.probed_at >= ROUND_INTERVAL);
            return if is_down { Usability::Down } else { Usability::Unknown };
        }
        let has_ignored_pings = |session: &RelaySession| {
            let since = relay.replying_since.filter(|since| *since > session.path.datagram_at);
            get_silence(session) > RECONNECT_DELAY
                && since.is_some_and(|since| now - since >= SESSION_GRACES[1])
        };
        if !can_activate && session.is_some_and(|old| !old.is_reset && !has_ignored_pings(old)) {
            return Usability::Down;
        }
        let may_dial = !self.is_in_backoff(now) && self.iter_attempts().count() < MAX_ATTEMPT_COUNT;
        let is_path_clear =
            can_activate && ignores_queue || !relay.has_queue() && (can_activate || may_dial);
        let is_in_grace = rounds.is_urgent
            && awaits_sessions
            && !is_reset
            && rounds.grace_end.is_none_or(|time| rounds.replied_at < time);
        if is_path_clear && !is_in_grace { Usability::Usable } else { Usability::Deferred }
    }

    /// Probes `targets` if a round is due. Rounds that are not urgent continue only while `is_undecided`.
    pub fn send_round(
        &mut self,
        now: LocalTime,
        (targets, is_undecided): (&mut [&Node], bool),
        links: &[LinkIndex],
        was_congested: bool,
    ) {
        let Some(mut rounds) = self.rounds.take_if(|rounds| rounds.next_at <= now) else { return };
        if !(rounds.is_urgent
            || rounds.count == 0
            || is_undecided && rounds.count < FAST_ROUND_COUNT)
        {
            return;
        }
        let has_timely_reply = self.timely_reply_count > 0
            && self.reply_times.iter().any(|time| now - *time < REPLY_LIFETIME);
        // Probes would prolong a collapse.
        let count =
            targets.len().min(if was_congested && !has_timely_reply { 1 } else { MAX_ROUND_SIZE });
        targets.sort_by_key(|node| self.get_relay(node.id).probed_at);
        for node in &targets[..count] {
            let relay = self.edit_relay(node.id);
            (relay.probed_at, relay.unanswered_count) =
                (now, relay.unanswered_count.saturating_add(1));
            self.pending_probes.extend(links.iter().map(|link| (node.address, *link)));
        }
        rounds.count += 1;
        let [min_interval, max_interval] = SLOW_ROUND_INTERVALS;
        let is_fast =
            rounds.count < FAST_ROUND_COUNT || has_timely_reply && rounds.grace_end >= Some(now);
        let slow_interval = (min_interval / 2 * count as u32).clamp(min_interval, max_interval);
        rounds.next_at = now + if is_fast { ROUND_INTERVAL } else { slow_interval };
        self.rounds = Some(rounds);
    }

    /// The token is the send time, with the link in its lowest bit.
    pub fn write_probe(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        let (destination, link) = self.pending_probes.pop_front()?;
        let token = now.as_micros() as u32 & !1 | link as u32;
        let datagram = LineProbe { is_reply: false, token }.encode_for_link(link);
        buffer[..datagram.len()].copy_from_slice(&datagram);
        Some(Transmit { destination, length: datagram.len() })
    }

    /// Returns whether silent sessions are in their grace. Returns `None` for a reply to no probe, a
    /// copy, or one that a later probe's has overtaken.
    pub fn record_reply(
        &mut self,
        now: LocalTime,
        (node, session): (NodeId, Option<&RelaySession>),
        token: u32,
        is_link_suspect: bool,
    ) -> Option<bool> {
        let micros = (now.as_micros() as u32 | 1).wrapping_sub(token | 1);
        let round_trip = Duration::from_micros(micros.into());
        let relay = self.relays.get_mut(&node).filter(|_| round_trip < CONNECT_TIMEOUT)?;
        self.reply_times[token as usize & 1] = now;
        let sent_at = now - round_trip + Duration::from_micros(1);
        if sent_at < relay.answered_probe_at + ROUND_INTERVAL / 2 {
            return None;
        }
        let usual = relay.usual_round_trip.map_or(round_trip, |usual| (usual * 7 + round_trip) / 8);
        relay.usual_round_trip = Some(usual.min(round_trip));
        (relay.answered_probe_at, relay.round_trip) = (sent_at, round_trip);
        relay.unanswered_count = 0;
        if let Some(RelaySession { path, .. }) = session.filter(|s| s.path.is_silent(now)) {
            let since = relay.replying_since.filter(|since| *since >= path.datagram_at);
            relay.replying_since = since.or(Some(now));
        }
        self.timely_reply_count = if relay.is_timely() { self.timely_reply_count + 1 } else { 0 };
        let Some(rounds) = self.rounds.as_mut().filter(|rounds| rounds.is_urgent) else {
            return Some(false);
        };
        let pause = now - std::mem::replace(&mut rounds.replied_at, now);
        if pause > SLOW_ROUND_INTERVALS[1] + ROUND_INTERVAL * 2
            || rounds.grace_end.is_none() && rounds.count > MAX_UNANSWERED_COUNT
        {
            // The link has returned from an outage.
            (rounds.count, rounds.next_at) = (1, now + ROUND_INTERVAL);
            rounds.grace_end = Some(now + SESSION_GRACES[1]);
            self.forget_unanswered_probes();
            return Some(true);
        }
        Some(
            now < *rounds
                .grace_end
                .get_or_insert(now + SESSION_GRACES[usize::from(is_link_suspect)]),
        )
    }

    /// A reset shows that the relay runs, as a reply does.
    pub fn record_reset(&mut self, now: LocalTime, node: NodeId) {
        let relay = self.edit_relay(node);
        (relay.answered_probe_at, relay.unanswered_count) = (now, 0);
        relay.round_trip = Duration::ZERO;
    }

    /// Forgets the probes that were unanswered while the link may have been down.
    pub fn forget_unanswered_probes(&mut self) {
        for relay in self.relays.values_mut() {
            relay.unanswered_count = relay.unanswered_count.min(1);
        }
    }

    /// Call it when the headset has lost its last relay. One that refused may have restarted since.
    pub fn forget_refusals(&mut self) {
        for relay in self.relays.values_mut() {
            (relay.retry_at, relay.refused_at) = Default::default();
        }
    }

    /// Returns the link on which the latest urgent probes were answered, if only one was.
    pub fn find_only_working_link(&self) -> Option<LinkIndex> {
        let probed_at = self.relays.values().map(|relay| relay.probed_at).max()?;
        let [first, second] = self.reply_times.map(|time| probed_at - time < REPLY_LIFETIME);
        (first != second && self.is_urgent()).then(|| LinkIndex::ALL[usize::from(second)])
    }

    /// A handshake that times out although its relay answers shows a collapsed cell or a full line.
    /// `jitter` is in `0.0..1.0`.
    pub fn record_timeout(&mut self, now: LocalTime, jitter: f32) {
        self.timeout_count = (self.timeout_count + 1).min(MAX_BACKOFF_STEP_COUNT);
        self.backoff_until = now + (CONNECT_TIMEOUT * self.timeout_count).mul_f32(jitter);
        self.timely_reply_count = 0;
    }

    pub fn record_attachment(&mut self, node: NodeId) {
        self.edit_relay(node).has_failed = false;
        (self.timeout_count, self.backoff_until) = Default::default();
    }

    pub fn is_in_backoff(&self, now: LocalTime) -> bool {
        now < self.backoff_until && self.timely_reply_count < CLEAR_REPLY_COUNT
    }
}
