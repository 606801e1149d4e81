//! A *search* probes the candidates for a session in rounds, and takes the first that answers.

use std::time::Duration;

use quayvox_protocol::datagram::{LineProbe, LinkIndex, SessionMode};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;
use smallvec::SmallVec;

use super::dialer::ACTIVE_SESSION_COUNT;
use super::relay_table::{MAX_UNANSWERED_COUNT, ROUND_INTERVAL};
use super::session::SUSPICION_TIMEOUT;
use super::{Connections, RelaySession};
use crate::outputs::Outputs;
use crate::repair::CongestionLevel;

pub(super) const MAX_ATTEMPT_COUNT: usize = 4;
/// The most relays in one round. The others follow in later rounds.
const MAX_ROUND_SIZE: usize = 16;
/// Later rounds are this far apart for each candidate, within `SLOW_ROUND_INTERVALS`.
const FAST_ROUND_COUNT: u32 = MAX_UNANSWERED_COUNT + 2;
const SLOW_ROUND_INTERVAL_PER_RELAY: Duration = Duration::from_millis(100);
const SLOW_ROUND_INTERVALS: [Duration; 2] =
    [Duration::from_millis(200), Duration::from_millis(500)];
/// Once probes are answered, silent sessions have this long to answer too: if the relays have
/// probably failed, and if the link may have, from which a whole cell may return together.
const SESSION_GRACES: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(300)];
/// On a contended link, a short silence is more likely collisions, which probes would add to.
const CONTENDED_SEARCH_DELAY: Duration = Duration::from_millis(250);
/// A silent session that its relay has not reset is replaced after this long.
const RECONNECT_DELAY: Duration = Duration::from_millis(1500);
/// A starting headset waits this long for its first relay before it dials the second, and as long
/// again before it takes that as its primary.
const RACE_DELAY: Duration = Duration::from_millis(30);

/// In order of preference.
pub(super) type Candidates = SmallVec<[(NodeId, SessionMode); 8]>;

/// What a search knows of one candidate.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    /// Its attempt has stalled, it is in its retry delay, or its session has only just fallen silent.
    Unavailable,
    /// It does not answer, or its silent session may still be valid.
    Down,
    /// It has had too few probes to tell.
    Unknown,
    Pending,
    /// It answers, but its path has a queue, or silent sessions may still answer.
    Deferred,
    Activate,
    Dial,
}

pub(super) struct Search {
    /// The headset has no working session.
    is_urgent: bool,
    started_at: LocalTime,
    round_count: u32,
    next_round_at: LocalTime,
    /// The first reply since the link fell silent, and the grace that sessions then got.
    first_reply: Option<(LocalTime, Duration)>,
    replied_at: LocalTime,
}

impl Search {
    pub fn get_deadlines(&self) -> [LocalTime; 2] {
        [self.next_round_at, self.started_at + RACE_DELAY]
    }

    pub fn new(now: LocalTime, is_urgent: bool) -> Self {
        let (started_at, next_round_at, replied_at) = (now, now, now);
        Self { is_urgent, started_at, round_count: 0, next_round_at, first_reply: None, replied_at }
    }
}

impl Connections {
    pub(super) fn is_searching(&self) -> bool {
        self.search.as_ref().is_some_and(|search| search.is_urgent)
    }

    pub(super) fn start_urgent_search(&mut self, now: LocalTime) {
        self.relays.forget_refusals();
        let is_contended =
            self.link.was_contended && self.iter_active().any(RelaySession::may_answer);
        let next_round_at = now + CONTENDED_SEARCH_DELAY * is_contended.into();
        self.search = Some(Search { next_round_at, ..Search::new(now, true) });
    }

    /// Returns whether the first relay in rendezvous order is about to become live.
    pub(super) fn is_first_choice_pending(&self, now: LocalTime) -> bool {
        let first_choice = self.sites.ranked_relays.first();
        let is_overdue = self.iter_active().any(|session| now - session.attached_at > RACE_DELAY);
        first_choice.filter(|_| !is_overdue).is_some_and(|&node| match self.find_session(node) {
            Some(session) => session.is_working(now) && !session.path.is_live(now),
            None => self.relays.get_relay(node).is_pending(now),
        })
    }

    fn classify_candidate(&self, now: LocalTime, search: &Search, node: NodeId) -> Verdict {
        let (relay, session) = (self.relays.get_relay(node), self.find_session(node));
        let can_activate = search.is_urgent && session.is_some_and(RelaySession::can_activate);
        let is_reset = session.is_some_and(|session| session.is_reset && !session.is_dormant);
        // Pings already test such a relay, and probes would add to the collisions that may silence it.
        let is_pinged = |session: &RelaySession| {
            !session.is_dormant
                && session.may_answer()
                && now - session.path.datagram_at < RECONNECT_DELAY
        };
        let has_replied = relay.answered_probe_at >= search.started_at && !relay.is_down();
        if relay.is_pending(now) {
            return Verdict::Pending;
        } else if !can_activate && (relay.attempt.is_some() || now < relay.retry_at)
            || session.is_some_and(is_pinged)
        {
            return Verdict::Unavailable;
        } else if !(has_replied || is_reset && search.round_count == 0) {
            // Pings have already shown that a relay with an active session is silent.
            let is_down = session.is_some_and(|session| !session.is_dormant)
                || relay.is_down() && (search.is_urgent || now - relay.probed_at >= ROUND_INTERVAL);
            return if is_down { Verdict::Down } else { Verdict::Unknown };
        }
        let has_ignored_pings = |session: &RelaySession| {
            let since = relay.replying_since.filter(|since| *since > session.path.datagram_at);
            now - session.path.datagram_at > RECONNECT_DELAY
                && since.is_some_and(|since| now - since >= SESSION_GRACES[1])
        };
        if !can_activate && session.is_some_and(|old| !old.is_reset && !has_ignored_pings(old)) {
            return Verdict::Down;
        }
        let is_path_clear = if can_activate {
            !relay.has_queue()
                || self.link.is_supervised
                || self.sites.ranked_relays.contains(&node)
        } else {
            !relay.has_queue()
                && !self.relays.is_in_backoff(now)
                && self.relays.iter_attempts().count() < MAX_ATTEMPT_COUNT
        };
        // A starting headset needs each of its first relays anyway.
        let is_needed = !self.has_been_balanced
            && session.is_none()
            && self.sites.get_rank(node) < ACTIVE_SESSION_COUNT;
        match is_path_clear
            && (is_reset || is_needed || !search.is_urgent || !self.awaits_sessions(search))
        {
            false => Verdict::Deferred,
            true if can_activate => Verdict::Activate,
            true => Verdict::Dial,
        }
    }

    /// Takes the first candidate that answers, once those before it are down, and sends due probes.
    pub(super) fn continue_search(
        &mut self,
        now: LocalTime,
        candidates: &Candidates,
        outputs: &mut Outputs,
    ) {
        let Some(search) = &self.search else { return };
        let (is_urgent, round_count) = (search.is_urgent, search.round_count);
        // A starting headset needs its second relay anyway, so a lost datagram need not delay it.
        let racer = self.sites.ranked_relays.get(1).filter(|_| is_urgent && self.primary.is_none());
        let may_race = now - search.started_at >= RACE_DELAY;
        let (mut targets, mut is_undecided) = (SmallVec::new(), false);
        for (index, &(node, mode)) in candidates.iter().enumerate() {
            let verdict = self.classify_candidate(now, search, node);
            let precedes_racer =
                candidates.get(index + 1).is_some_and(|next| Some(&next.0) == racer);
            let is_next = !is_undecided || Some(&node) == racer && may_race;
            if !matches!(verdict, Verdict::Pending | Verdict::Unavailable) {
                targets.push(node);
            }
            match verdict {
                Verdict::Unavailable | Verdict::Down => continue,
                Verdict::Activate if is_next => self.activate_session(now, node, mode, outputs),
                Verdict::Dial if is_next => self.start_attempt(now, node, mode, outputs),
                _ => {
                    is_undecided |= is_urgent || verdict != Verdict::Deferred;
                    // The first round expects the preferred relay to answer, unless a relay has failed.
                    let probes_next = verdict == Verdict::Unknown
                        && (round_count > 0 || is_urgent && self.primary.is_some());
                    if probes_next || precedes_racer {
                        continue;
                    }
                    break;
                }
            }
            self.search.take_if(|_| !is_urgent);
            return;
        }
        if now < search.next_round_at {
            return;
        }
        if is_urgent || round_count == 0 || is_undecided && round_count < FAST_ROUND_COUNT {
            self.send_round(now, targets);
        } else {
            self.search = None;
        }
    }

    /// Returns whether silent sessions may still answer, because the cause was the link.
    fn awaits_sessions(&self, search: &Search) -> bool {
        self.iter_active().any(RelaySession::may_answer)
            && search.first_reply.is_none_or(|(time, grace)| search.replied_at - time < grace)
    }

    fn send_round(&mut self, now: LocalTime, mut targets: SmallVec<[NodeId; 8]>) {
        let has_timely_reply = self.relays.has_timely_reply(now);
        // Probes would prolong a collapse.
        let max_count =
            if self.link.was_congested && !has_timely_reply { 1 } else { MAX_ROUND_SIZE };
        targets.sort_by_key(|node| self.relays.get_relay(*node).probed_at);
        targets.truncate(max_count);
        let links =
            if self.backup.is_some() { &LinkIndex::ALL } else { LinkIndex::First.as_slice() };
        for node in &targets {
            self.relays.queue_probe(now, &self.sites.topology.nodes[node], links);
        }
        let Some(search) = &mut self.search else { return };
        let is_in_grace = search.first_reply.is_some_and(|(time, grace)| now - time <= grace);
        search.round_count += 1;
        let [min_interval, max_interval] = SLOW_ROUND_INTERVALS;
        search.next_round_at = now
            + if search.round_count < FAST_ROUND_COUNT || is_in_grace && has_timely_reply {
                ROUND_INTERVAL
            } else {
                (SLOW_ROUND_INTERVAL_PER_RELAY * targets.len() as u32)
                    .clamp(min_interval, max_interval)
            };
    }

    pub fn handle_line_probe(
        &mut self,
        now: LocalTime,
        source: std::net::SocketAddr,
        reply: LineProbe,
    ) {
        let Some(node) = self.sites.find_relay(source).map(|relay| relay.id) else { return };
        if !self.relays.record_reply(now, node, reply.token) {
            return;
        }
        self.next_timeout = now;
        let mut is_in_grace = false;
        // Had the relays failed, a dormant session would probably have brought a notice.
        let is_link_suspect = self.get_plan().level > CongestionLevel::Clear
            || self.sessions.iter().any(RelaySession::can_activate);
        if let Some(search) = self.search.as_mut().filter(|search| search.is_urgent) {
            let previous_at = std::mem::replace(&mut search.replied_at, now);
            let is_after_outage = now - previous_at > SLOW_ROUND_INTERVALS[1] + ROUND_INTERVAL * 2
                || search.first_reply.is_none() && search.round_count > MAX_UNANSWERED_COUNT;
            if is_after_outage || search.first_reply.is_none() {
                let grace = SESSION_GRACES[usize::from(is_after_outage || is_link_suspect)];
                search.first_reply = Some((now, grace));
            }
            is_in_grace = search.first_reply.is_some_and(|(time, grace)| now - time < grace);
            if is_after_outage {
                (search.round_count, search.next_round_at) = (1, now + ROUND_INTERVAL);
                self.relays.forget_unanswered_probes();
            }
        }
        let is_searching = self.is_searching();
        for session in &mut self.sessions {
            let since = &mut self.relays.edit_relay(session.node).replying_since;
            since.take_if(|since| *since < session.path.datagram_at);
            let is_silent = session.node == node && session.path.is_silent(now);
            if is_silent {
                since.get_or_insert(now);
            }
            // A slow line may have dropped the notices, which the pong repeats.
            let may_have_notice = self.link.is_supervised && is_searching && session.node == node;
            if (is_silent || if session.is_dormant { may_have_notice } else { is_in_grace })
                && now - session.path.last_ping_at >= SUSPICION_TIMEOUT
            {
                session.path.verify(now, Duration::ZERO);
            }
        }
    }
}
