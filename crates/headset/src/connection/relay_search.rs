//! Finds a running relay while no session answers, so that dead relays delay no handshake. Probes
//! go to the preferred relay first, and to the others only if it is silent.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::{LineProbe, LinkIndex};
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Node, NodeId};

/// Set in this search's tokens, and clear in those of the `LineSensor`.
pub(super) const SEARCH_TOKEN_BIT: u32 = 2;
const SECOND_LINK_TOKEN_BIT: u32 = 4;
/// The other bits of a token hold its send time.
const TOKEN_FLAGS: u32 = 7;
/// The first `FAST_ROUND_COUNT` rounds follow each other at `FAST_INTERVAL`.
const FAST_ROUND_COUNT: u32 = 5;
const FAST_INTERVAL: Duration = Duration::from_millis(50);
/// The first reply may wait behind handshakes, and a whole site's second rounds would add to that queue.
const FIRST_INTERVAL: Duration = Duration::from_millis(130);
const SLOW_INTERVAL: Duration = Duration::from_millis(500);
/// A relay is dead after this many unanswered probes in a row, if another relay answers.
const MAX_UNANSWERED_COUNT: u32 = 3;
/// How long a reply shows that its relay and its link work.
const REPLY_LIFETIME: Duration = Duration::from_millis(1600);
/// The most relays in one round. The others follow in later rounds.
const MAX_ROUND_SIZE: usize = 16;
/// This many replies in a row, each within `MAX_TIMELY_ROUND_TRIP`, show that the link has no queue.
const MIN_TIMELY_REPLY_COUNT: u32 = 2;
const MAX_TIMELY_ROUND_TRIP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default)]
struct ProbeHistory {
    probed_at: LocalTime,
    replied_at: LocalTime,
    unanswered_count: u32,
    /// When probe number `MAX_UNANSWERED_COUNT` was sent.
    suspected_at: Option<LocalTime>,
    /// The first refusal in this search.
    refused_at: Option<LocalTime>,
}

#[derive(Default)]
pub(super) struct RelaySearch {
    relays: BTreeMap<NodeId, ProbeHistory>,
    /// `None` outside a search.
    next_round_at: Option<LocalTime>,
    round_count: u32,
    /// The send time of the latest probe that any relay answered.
    answered_probe_at: LocalTime,
    /// The latest reply on each link.
    link_reply_times: [LocalTime; 2],
    /// Since the latest late reply.
    timely_reply_count: u32,
    /// A handshake has timed out although its relay answered probes, as in a collapsed cell.
    has_timed_out: bool,
    pending_probes: VecDeque<(SocketAddr, LinkIndex)>,
}

impl RelaySearch {
    pub fn end_search(&mut self) {
        *self = Self { link_reply_times: self.link_reply_times, ..Self::default() };
    }

    /// Starts a search after `delay`, unless one is running. Returns whether a round is due.
    pub fn schedule_round(&mut self, now: LocalTime, delay: Duration) -> bool {
        *self.next_round_at.get_or_insert(now + delay) <= now
    }

    /// Probes `relays`, in order of preference, up to the first that is expected to attach.
    /// While the link `is_congested`, and no reply contradicts that, a round has only one probe.
    pub fn start_round(
        &mut self,
        now: LocalTime,
        relays: &[&Node],
        links: &[LinkIndex],
        is_congested: bool,
    ) {
        let mut targets: Vec<&Node> = Vec::new();
        for relay in relays {
            let history = self.get_history(relay.id);
            // Only this relay's reply can show that the preferred ones are dead.
            let has_undecided_relay = targets
                .iter()
                .any(|other| !self.is_dead(now, other.id) && !self.has_replied(now, other.id));
            if has_undecided_relay
                || is_congested && self.timely_reply_count == 1
                || now - history.replied_at >= SLOW_INTERVAL / 2
            {
                targets.push(relay);
            }
            let is_expected = self.round_count == 0
                || self.has_replied(now, relay.id) && history.unanswered_count == 0;
            if is_expected && !relay.draining && history.refused_at.is_none() {
                break;
            }
        }
        targets.sort_by_key(|relay| self.get_history(relay.id).probed_at);
        let max_count =
            if is_congested && self.timely_reply_count == 0 { 1 } else { MAX_ROUND_SIZE };
        for relay in targets.into_iter().take(max_count) {
            let history = self.relays.entry(relay.id).or_default();
            history.probed_at = now;
            history.unanswered_count = history.unanswered_count.saturating_add(1);
            if history.unanswered_count == MAX_UNANSWERED_COUNT {
                history.suspected_at = Some(now);
            }
            self.pending_probes.extend(links.iter().map(|link| (relay.address, *link)));
        }
        self.round_count = self.round_count.saturating_add(1);
        let interval = match self.round_count {
            1 => FIRST_INTERVAL,
            ..FAST_ROUND_COUNT => FAST_INTERVAL,
            _ => SLOW_INTERVAL,
        };
        self.next_round_at = Some(now + interval);
    }

    pub fn write_probe(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        let (destination, link) = self.pending_probes.pop_front()?;
        let flags = SEARCH_TOKEN_BIT | (SECOND_LINK_TOKEN_BIT * link as u32);
        let token = now.as_micros() as u32 & !TOKEN_FLAGS | flags;
        let datagram = LineProbe { is_reply: false, token }.encode_for_link(link);
        buffer[..datagram.len()].copy_from_slice(&datagram);
        Some(Transmit { destination, length: datagram.len() })
    }

    pub fn handle_reply(&mut self, now: LocalTime, relay: NodeId, reply: LineProbe) {
        let Some(history) = self.relays.get_mut(&relay) else { return };
        (history.replied_at, history.unanswered_count, history.suspected_at) = (now, 0, None);
        let micros = (now.as_micros() as u32).wrapping_sub(reply.token | TOKEN_FLAGS) as i32;
        let sent_at = now - Duration::from_micros(micros.max(0) as u64);
        let is_timely = now - sent_at <= MAX_TIMELY_ROUND_TRIP;
        self.timely_reply_count =
            if is_timely { self.timely_reply_count.saturating_add(1) } else { 0 };
        // The link has returned, so the fast rounds can now tell the dead relays from the others.
        if is_timely
            && self.round_count >= FAST_ROUND_COUNT
            && now - self.answered_probe_at >= REPLY_LIFETIME
        {
            (self.round_count, self.next_round_at) = (1, Some(now));
        }
        self.answered_probe_at = self.answered_probe_at.max(sent_at);
        self.link_reply_times[usize::from(reply.token & SECOND_LINK_TOKEN_BIT != 0)] = now;
    }

    pub fn record_refusal(&mut self, now: LocalTime, relay: NodeId) {
        self.relays.entry(relay).or_default().refused_at.get_or_insert(now);
    }

    pub fn has_refused_for(&self, now: LocalTime, relay: NodeId, duration: Duration) -> bool {
        self.get_history(relay).refused_at.is_some_and(|time| now - time >= duration)
    }

    pub fn record_timeout(&mut self, relay: NodeId, started_at: LocalTime) {
        self.has_timed_out |= self.get_history(relay).replied_at > started_at;
    }

    /// Returns whether replies have shown a queue or a collapse, which further probes would prolong.
    pub fn has_found_congestion(&self, now: LocalTime) -> bool {
        let has_recent_reply =
            self.link_reply_times.iter().any(|time| now - *time < REPLY_LIFETIME);
        self.has_timed_out || has_recent_reply && self.timely_reply_count == 0
    }

    pub fn has_timely_reply(&self) -> bool {
        self.timely_reply_count > 0
    }

    /// Returns whether replies show that no queue explains the silence of the sessions.
    pub fn is_link_clear(&self, now: LocalTime) -> bool {
        self.timely_reply_count >= MIN_TIMELY_REPLY_COUNT
            && !self.has_timed_out
            && now - self.answered_probe_at < REPLY_LIFETIME
    }

    fn get_history(&self, relay: NodeId) -> ProbeHistory {
        self.relays.get(&relay).copied().unwrap_or_default()
    }

    pub fn has_replied(&self, now: LocalTime, relay: NodeId) -> bool {
        now - self.get_history(relay).replied_at < REPLY_LIFETIME
    }

    /// Returns whether `relay` answers probes, and has refused no attachment in this search.
    pub fn is_available(&self, now: LocalTime, relay: NodeId) -> bool {
        self.has_replied(now, relay) && self.get_history(relay).refused_at.is_none()
    }

    /// Returns whether `relay` is silent while another relay answers.
    pub fn is_dead(&self, now: LocalTime, relay: NodeId) -> bool {
        now - self.answered_probe_at < REPLY_LIFETIME
            && self
                .get_history(relay)
                .suspected_at
                .is_some_and(|time| time <= self.answered_probe_at)
    }

    /// Returns the link with recent replies, if the other has none.
    pub fn find_only_working_link(&self, now: LocalTime) -> Option<LinkIndex> {
        let [first, second] = self.link_reply_times.map(|time| now - time < REPLY_LIFETIME);
        (first != second).then(|| LinkIndex::ALL[usize::from(second)])
    }

    /// Returns the time of the next round, or `None` while no probes are sent.
    pub fn poll_timeout(&self, now: LocalTime) -> Option<LocalTime> {
        self.next_round_at.filter(|time| *time > now)
    }
}
