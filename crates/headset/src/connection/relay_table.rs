//! What a headset knows of each relay apart from its session: whether it answers probes, and the
//! state of the attempt to attach. No handshake starts before a probe has shown that its relay runs
//! and that its path has no queue. See `journal/dormant-sessions.md`.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::{LineProbe, LinkIndex, SessionMode};
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{CONNECT_TIMEOUT, ConnectionId, VoiceKeys};
use quayvox_routing::{Node, NodeId};

/// The interval between the first rounds of probes.
pub(super) const ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// A relay is down after this many unanswered probes in a row.
pub(super) const MAX_UNANSWERED_COUNT: u32 = 3;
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
    pub answered_probe_at: LocalTime,
    round_trip: Duration,
    /// The least round trip, which rises slowly so that a longer route ends no service.
    usual_round_trip: Option<Duration>,
    /// The first reply since its session fell silent.
    pub replying_since: Option<LocalTime>,
}

impl Relay {
    /// Returns whether its latest probes went unanswered.
    pub fn is_down(&self) -> bool {
        self.unanswered_count >= MAX_UNANSWERED_COUNT
    }

    pub fn has_queue(&self) -> bool {
        self.usual_round_trip.is_some_and(|usual| self.round_trip > usual + MAX_EXCESS_DELAY)
    }

    fn is_timely(&self) -> bool {
        self.round_trip <= MAX_TIMELY_ROUND_TRIP && !self.has_queue()
    }

    /// Returns when its attempt stops holding back those to other relays.
    pub fn get_stall_time(&self) -> Option<LocalTime> {
        let attempt = self.attempt.as_ref()?;
        let is_slow = attempt.handshake.is_some() || !self.is_timely();
        Some(attempt.started_at + STALL_TIMEOUTS[usize::from(is_slow)])
    }

    pub fn is_pending(&self, now: LocalTime) -> bool {
        self.get_stall_time().is_some_and(|time| now < time)
    }
}

#[derive(Default)]
pub(super) struct RelayTable {
    relays: BTreeMap<NodeId, Relay>,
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
        let uses_connection = |handshake: &Handshake| handshake.connection == connection;
        let mut attempts = self.iter_attempts();
        Some(
            attempts
                .find(|(.., attempt)| attempt.handshake.as_ref().is_some_and(uses_connection))?
                .0,
        )
    }

    pub fn queue_probe(&mut self, now: LocalTime, node: &Node, links: &[LinkIndex]) {
        let relay = self.edit_relay(node.id);
        (relay.probed_at, relay.unanswered_count) = (now, relay.unanswered_count.saturating_add(1));
        self.pending_probes.extend(links.iter().map(|link| (node.address, *link)));
    }

    /// The token is the send time, with the link in its lowest bit.
    pub fn write_probe(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        let (destination, link) = self.pending_probes.pop_front()?;
        let token = now.as_micros() as u32 & !1 | link as u32;
        let datagram = LineProbe { is_reply: false, token }.encode_for_link(link);
        buffer[..datagram.len()].copy_from_slice(&datagram);
        Some(Transmit { destination, length: datagram.len() })
    }

    /// Returns false for a reply to no probe, a copy, or one that a later probe's has overtaken.
    pub fn record_reply(&mut self, now: LocalTime, node: NodeId, token: u32) -> bool {
        let micros = (now.as_micros() as u32 | 1).wrapping_sub(token | 1);
        let round_trip = Duration::from_micros(micros.into());
        let Some(relay) = self.relays.get_mut(&node).filter(|_| round_trip < CONNECT_TIMEOUT)
        else {
            return false;
        };
        self.reply_times[token as usize & 1] = now;
        let sent_at = now - round_trip + Duration::from_micros(1);
        if sent_at < relay.answered_probe_at + ROUND_INTERVAL / 2 {
            return false;
        }
        let usual = relay.usual_round_trip.map_or(round_trip, |usual| (usual * 7 + round_trip) / 8);
        relay.usual_round_trip = Some(usual.min(round_trip));
        (relay.answered_probe_at, relay.round_trip) = (sent_at, round_trip);
        relay.unanswered_count = 0;
        self.timely_reply_count = if relay.is_timely() { self.timely_reply_count + 1 } else { 0 };
        true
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

    /// Returns the link on which the latest probes were answered, if only one was.
    pub fn find_only_working_link(&self) -> Option<LinkIndex> {
        let probed_at = self.relays.values().map(|relay| relay.probed_at).max()?;
        let [first, second] = self.reply_times.map(|time| probed_at - time < REPLY_LIFETIME);
        (first != second).then(|| LinkIndex::ALL[usize::from(second)])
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

    pub fn has_timely_reply(&self, now: LocalTime) -> bool {
        self.timely_reply_count > 0 && self.reply_times.iter().any(|at| now - *at < REPLY_LIFETIME)
    }
}
