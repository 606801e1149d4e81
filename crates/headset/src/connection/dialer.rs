//! Chooses the next relay to attach to. A *search* probes the candidates in rounds, and takes the
//! first that answers. With no working session it runs at once and until it succeeds. Any other
//! search waits for the headset's *turn*, so that a cell's or a site's handshakes are spread out.

use std::time::Duration;

use quayvox_protocol::datagram::{LineProbe, LinkIndex, SessionMode};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{MIN_ACTIVE_RELAY_COUNT, NodeId};
use smallvec::SmallVec;

use super::path::PING_INTERVAL;
use super::relay_table::{MAX_UNANSWERED_COUNT, ROUND_INTERVAL};
use super::session::SUSPICION_TIMEOUT;
use super::{Connections, RelaySession};
use crate::outputs::Outputs;
use crate::repair::{CongestionLevel, LineUse};

/// A primary and a standby.
const ACTIVE_SESSION_COUNT: usize = 2;
/// With the dormant ones, at the headset's site. The fourth relay is the first spare, if any.
const LOCAL_SESSION_COUNT: usize = MIN_ACTIVE_RELAY_COUNT + 1;
const MAX_ATTEMPT_COUNT: usize = 4;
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
const CONTENDED_SEARCH_DELAY: Duration = Duration::from_millis(250);
/// A silent session that its relay has not reset is replaced after this long.
const RECONNECT_DELAY: Duration = Duration::from_millis(1500);
/// A starting headset waits this long for its first relay before it dials the second, and as long
/// again before it takes that as its primary.
const RACE_DELAY: Duration = Duration::from_millis(30);
/// After a fallback, the relay has found a limited line within this time.
const LINE_TEST_DURATION: Duration = Duration::from_secs(2);
/// One cell carries a handshake this often beside its speech, and has up to 40 headsets.
const CELL_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(100);
const CELL_HEADSET_COUNTS: [u32; 2] = [5, 40];
/// A relay has time for a handshake this often.
const RELAY_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(2);

type Candidates = SmallVec<[(NodeId, SessionMode); 8]>;

/// What a search knows of one candidate.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    /// Its attempt has stalled, or it is in its retry delay.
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
    is_urgent: bool,
    started_at: LocalTime,
    round_count: u32,
    next_round_at: LocalTime,
    /// The first reply since the link fell silent, and the grace that sessions then got.
    first_reply: Option<(LocalTime, Duration)>,
    replied_at: LocalTime,
}

impl Search {
    fn new(now: LocalTime, is_urgent: bool) -> Self {
        let (started_at, next_round_at, replied_at) = (now, now, now);
        Self { is_urgent, started_at, round_count: 0, next_round_at, first_reply: None, replied_at }
    }
}

impl Connections {
    pub(super) fn is_searching(&self) -> bool {
        self.search.as_ref().is_some_and(|search| search.is_urgent)
    }

    pub(super) fn has_live_session(&self, now: LocalTime) -> bool {
        self.iter_active().any(|session| session.path.is_live(now))
    }

    /// Returns whether some session answers, or has not had the time to.
    pub(super) fn has_service(&self, now: LocalTime) -> bool {
        self.iter_active().any(|session| {
            let round_trip = session.attach_round_trip.min(PING_INTERVAL / 2);
            let timeout = SUSPICION_TIMEOUT + round_trip.max(session.path.get_latest_round_trip());
            session.may_answer() && session.path.get_unanswered_duration(now) < timeout
        })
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

    /// Activates or dials the relays that are missing, and returns when to call it again.
    pub(super) fn start_connections(&mut self, now: LocalTime, outputs: &mut Outputs) -> LocalTime {
        self.close_expired_handshakes(now, outputs);
        let is_urgent = !self.has_service(now);
        if self.search.take_if(|search| search.is_urgent != is_urgent).is_some() && !is_urgent {
            self.relays.forget_unanswered_probes();
        }
        let candidates = if is_urgent {
            if self.search.is_none() {
                self.relays.forget_refusals();
                self.relays.forget_unanswered_probes();
                // On a contended link, a short silence is more likely collisions, which probes would add to.
                let is_contended =
                    self.link.was_contended && self.iter_active().any(RelaySession::may_answer);
                let next_round_at = now + CONTENDED_SEARCH_DELAY * is_contended.into();
                self.search = Some(Search { next_round_at, ..Search::new(now, true) });
            }
            self.list_replacements(now)
        } else {
            self.start_discovery(now, outputs);
            let candidates = self.list_missing_sessions(now, outputs);
            if candidates.is_empty() {
                (self.search, self.turn_at) = (None, None);
            } else if self.search.is_none() {
                self.start_turn(now, &candidates);
            }
            candidates
        };
        self.continue_search(now, &candidates, outputs);
        let stall_times =
            self.relays.iter_attempts().filter_map(|(_, relay, _)| relay.get_stall_time());
        let round_at = self.search.as_ref().map(|search| search.next_round_at);
        let suspect = self
            .iter_active()
            .find(|session| session.path.is_probing() && !session.path.is_silent(now));
        let race_at = self.search.as_ref().map(|search| search.started_at + RACE_DELAY);
        let times = stall_times.chain(round_at).chain(race_at).chain(self.turn_at);
        let times = times.chain(suspect.map(|_| now + ROUND_INTERVAL));
        times.filter(|time| *time > now).fold(now + PING_INTERVAL, Ord::min)
    }

    /// Returns the relays that could serve a headset with no service, in order of preference.
    fn list_replacements(&self, now: LocalTime) -> Candidates {
        let local_relays = &self.sites.ranked_relays;
        let is_starting = self.primary.is_none();
        // At a cold start all relays refuse at first, and the spares and other sites are no better.
        let nodes = self.sites.all_relays.iter().copied().filter(|node| {
            match local_relays.iter().position(|local| local == node) {
                Some(rank) => rank < MIN_ACTIVE_RELAY_COUNT || now >= self.spares_allowed_at,
                None if is_starting => self.enrolment_deadline.is_none_or(|time| now >= time),
                None => now >= self.fallback_allowed_at,
            }
        });
        let is_answering_drain = |node: &NodeId| {
            self.find_session(*node).is_some_and(|session| {
                session.is_draining && !session.is_dormant && !session.path.is_silent(now)
            })
        };
        let nodes = nodes.filter(|node| !is_answering_drain(node));
        let mut candidates = Candidates::from_iter(nodes.map(|node| (node, SessionMode::Active)));
        candidates.sort_by_key(|(node, _)| {
            let session = self.find_session(*node);
            let relay = &self.sites.topology.nodes[node];
            (
                relay.draining,
                relay.site != self.sites.site,
                !session.is_some_and(RelaySession::can_activate),
            )
        });
        candidates
    }

    /// Activates the dormant sessions that a role needs, and closes those that are in excess. Returns
    /// the relays that lack a session, in order of need.
    fn list_missing_sessions(&mut self, now: LocalTime, outputs: &mut Outputs) -> Candidates {
        let mut candidates = Candidates::new();
        let is_line_full = self.link.controller.line == LineUse::Full;
        let local_relays = SmallVec::<[_; 8]>::from_slice(&self.sites.ranked_relays);
        let working_count = self.fill_roles(now, &local_relays, &mut candidates, outputs);
        if working_count < ACTIVE_SESSION_COUNT.min(local_relays.len()) {
            self.postpone_rebalance(now);
        } else if self.is_rebalancing(now) {
            let preferred = &local_relays[..ACTIVE_SESSION_COUNT.min(local_relays.len())];
            self.fill_roles(now, preferred, &mut candidates, outputs);
        }
        // A standby doubles a talker's load on the line.
        let is_line_tested = self
            .get_primary()
            .is_some_and(|primary| now - primary.attached_at > LINE_TEST_DURATION);
        if working_count == 0
            && self.get_local_site().is_none()
            && is_line_tested
            && (self.link.is_supervised || !is_line_full)
        {
            self.fill_roles(now, &self.sites.rank_serving_relays(), &mut candidates, outputs);
        }
        let remote_relays = self.sites.iter_fallback_relays();
        let mut kept_relays = SmallVec::<[NodeId; 8]>::new();
        let mut add_dormant = |relays: &mut dyn Iterator<Item = NodeId>, mut free_count: usize| {
            while free_count > 0
                && let Some(node) = relays.next()
            {
                let (relay, session) = (self.relays.get_relay(node), self.find_session(node));
                kept_relays.push(node);
                let is_lost = session.is_none_or(|session| session.is_lost(now));
                let is_declined = now < relay.dormant_retry_at;
                if is_lost && !is_declined && candidates.iter().all(|(other, _)| *other != node) {
                    candidates.push((node, SessionMode::Dormant));
                }
                let is_unavailable = session.is_some_and(|session| session.is_draining);
                free_count -= usize::from(!(is_unavailable || is_lost && relay.is_down()));
            }
        };
        add_dormant(&mut local_relays.iter().copied(), LOCAL_SESSION_COUNT);
        let remote_count = if working_count == 0 { MIN_ACTIVE_RELAY_COUNT } else { 1 };
        add_dormant(&mut { remote_relays }, remote_count);
        if is_line_full || self.get_primary().is_none_or(|primary| !primary.accepts_dormant) {
            candidates.retain(|(_, mode)| *mode != SessionMode::Dormant);
        }
        // A drained relay of the site is the last resort.
        let site = self.sites.site;
        self.close_sessions(outputs, |session| {
            session.is_dormant
                && !kept_relays.contains(&session.node)
                && !(session.is_draining && session.site == site)
        });
        self.is_settled = self.is_ready()
            && candidates.iter().all(|(node, _)| self.relays.get_relay(*node).is_down());
        candidates
    }

    /// Activates dormant sessions until two of `relays` work, or else adds to `candidates`. Returns
    /// how many work.
    fn fill_roles(
        &mut self,
        now: LocalTime,
        relays: &[NodeId],
        candidates: &mut Candidates,
        outputs: &mut Outputs,
    ) -> usize {
        let is_working =
            |node: &&NodeId| self.find_session(**node).is_some_and(|s| s.is_working(now));
        let mut working_count = relays.iter().filter(is_working).count();
        if working_count >= ACTIVE_SESSION_COUNT {
            return working_count;
        }
        let (mut relays, mut missing) = (relays.to_vec(), Candidates::new());
        relays.sort_by_key(|node| self.sites.share_room(self.primary, *node));
        for node in relays {
            match self.find_session(node) {
                _ if working_count >= ACTIVE_SESSION_COUNT => return working_count,
                Some(session) if session.is_draining && !session.is_lost(now) => {}
                Some(session) if session.is_dormant && !session.is_lost(now) => {
                    self.activate_session(now, node, SessionMode::Active, outputs);
                    working_count += 1;
                }
                Some(session) if !session.is_lost(now) => {}
                _ if self.sites.get_rank(node) >= MIN_ACTIVE_RELAY_COUNT
                    && now < self.spares_allowed_at => {}
                _ => missing.push((node, SessionMode::Active)),
            }
        }
        if working_count < ACTIVE_SESSION_COUNT {
            candidates.extend(missing);
        }
        working_count
    }

    /// Returns the time over which the site's headsets spread one handshake each.
    fn compute_turn_period(&self) -> Duration {
        let [min_count, max_count] = CELL_HEADSET_COUNTS;
        let session_count = self.get_primary().map_or(0, |primary| primary.session_count);
        let cell_count = if session_count == 0 { max_count } else { session_count };
        let site_count = session_count.saturating_mul(self.sites.active_relay_count) / 2;
        // All of them choose the same spare, or else one of at least two relays.
        let has_spare = self.sites.ranked_relays.len() as u32 > self.sites.active_relay_count;
        let site_count = site_count / (2 - u32::from(has_spare));
        (CELL_HANDSHAKE_INTERVAL * cell_count.clamp(min_count, max_count))
            .max(RELAY_HANDSHAKE_INTERVAL * site_count.min(30_000))
    }

    /// Starts a search if the headset's turn has come.
    fn start_turn(&mut self, now: LocalTime, candidates: &Candidates) {
        let Some(primary) = self.get_primary() else { return };
        // Speech from another site is late.
        let is_fallback = primary.site != self.sites.site;
        if !(is_fallback || primary.path.is_synchronized()) {
            return;
        }
        let period = match (is_fallback, self.get_plan().level) {
            (true, _) => self.compute_turn_period() / 3,
            (false, CongestionLevel::Clear) => self.compute_turn_period(),
            (false, _) => self.compute_turn_period() * 2,
        };
        let period = period.as_micros() as u64;
        let phase = self.ping_phase_micros * period / (2 * PING_INTERVAL.as_micros() as u64);
        let next_turn = now + Duration::from_micros(period - (now.as_micros() + phase) % period);
        // A starting headset needs its standby at once.
        let is_starting = !self.has_been_balanced
            && candidates.iter().any(|&(node, mode)| {
                let relay = self.relays.get_relay(node);
                mode == SessionMode::Active
                    && relay.probed_at < primary.attached_at
                    && relay.attempt.is_none()
            });
        let turn_at = self.turn_at.map_or(next_turn, |time| time.min(next_turn));
        if (turn_at <= now || is_starting) && now >= self.rests_until {
            let is_busy = self.relays.iter_attempts().any(|(_, relay, _)| relay.is_pending(now));
            if !is_busy && (is_starting || !self.link.is_congested()) {
                self.search = Some(Search::new(now, false));
            }
        }
        self.turn_at = Some(if turn_at <= now { next_turn } else { turn_at });
    }

    fn classify_candidate(&self, now: LocalTime, search: &Search, node: NodeId) -> Verdict {
        let (relay, session) = (self.relays.get_relay(node), self.find_session(node));
        let can_activate = search.is_urgent && session.is_some_and(RelaySession::can_activate);
        let is_reset = session.is_some_and(|session| session.is_reset && !session.is_dormant);
        let has_replied = relay.answered_probe_at >= search.started_at && !relay.is_down();
        if relay.is_pending(now) {
            return Verdict::Pending;
        } else if !can_activate && (relay.attempt.is_some() || now < relay.retry_at) {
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
        match is_path_clear && (is_reset || !search.is_urgent || !self.awaits_sessions(search)) {
            false => Verdict::Deferred,
            true if can_activate => Verdict::Activate,
            true => Verdict::Dial,
        }
    }

    /// Takes the first candidate that answers, once those before it are down, and sends due probes.
    fn continue_search(&mut self, now: LocalTime, candidates: &Candidates, outputs: &mut Outputs) {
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
        for session in &mut self.sessions {
            let since = &mut self.relays.edit_relay(session.node).replying_since;
            since.take_if(|since| *since < session.path.datagram_at);
            let is_silent = session.node == node && session.path.is_silent(now);
            if is_silent {
                since.get_or_insert(now);
            }
            if (is_silent || is_in_grace && !session.is_dormant)
                && now - session.path.last_ping_at >= SUSPICION_TIMEOUT
            {
                session.path.verify(now, Duration::ZERO);
            }
        }
    }

    /// Measures another site, or exchanges alerts with it.
    fn start_discovery(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let is_pending =
            |(_, relay, attempt): (_, &super::relay_table::Relay, &super::relay_table::Attempt)| {
                relay.is_pending(now) && attempt.mode != SessionMode::Dormant
            };
        if self.sites.discovery_queue.is_empty()
            || self.relays.iter_attempts().any(is_pending)
            || self.relays.iter_attempts().count() >= MAX_ATTEMPT_COUNT - 1
            || !self.is_primary_isolated() && self.relays.is_in_backoff(now)
        {
            return;
        }
        let Some(node) = self.sites.discovery_queue.pop() else { return };
        match (self.find_session(node), &self.relays.get_relay(node).attempt) {
            (Some(session), _) if session.can_activate() => {
                self.activate_session(now, node, SessionMode::Discovery, outputs)
            }
            (_, Some(attempt)) if attempt.mode == SessionMode::Dormant => {
                self.sites.discovery_queue.insert(0, node)
            }
            (Some(session), _) if !session.is_dormant => {}
            (_, None) => self.start_attempt(now, node, SessionMode::Discovery, outputs),
            (_, Some(_)) => {}
        }
    }
}
