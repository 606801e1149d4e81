//! Decides which sessions the headset lacks, and takes the first usable relay for one. With no working
//! session, it probes at once and until it succeeds. Otherwise it waits for the headset's *turn*, so
//! that the handshakes of a cell and of a site are spread out.

use std::time::Duration;

use quayvox_protocol::datagram::{LinkIndex, SessionMode};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{MIN_ACTIVE_RELAY_COUNT, Node, NodeId};
use smallvec::SmallVec;

use super::path::PING_INTERVAL;
use super::relay_table::{Attempt, MAX_ATTEMPT_COUNT, ROUND_INTERVAL, Relay, Usability};
use super::session::SUSPICION_TIMEOUT;
use super::{Connections, RelaySession};
use crate::outputs::Outputs;
use crate::repair::{CongestionLevel, LineUse};

/// A primary and a standby.
const ACTIVE_SESSION_COUNT: usize = 2;
/// With the dormant ones, at the headset's site. The fourth relay is the first spare, if any.
const LOCAL_SESSION_COUNT: usize = MIN_ACTIVE_RELAY_COUNT + 1;
/// After a fallback, the relay has found a limited line within this time.
const LINE_TEST_DURATION: Duration = Duration::from_secs(2);
/// Spreads the standbys' handshakes on a full line over about 10 s.
const FULL_LINE_SPREAD_FACTOR: u32 = 8;
/// One cell carries a handshake this often beside its speech, and has up to 40 headsets.
const CELL_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(100);
const CELL_HEADSET_COUNTS: [u32; 2] = [5, 40];
/// A relay has time for a handshake this often.
const RELAY_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(2);
/// On a congested link, only a missing active session is dialled, in one of this many turns.
const CONGESTED_TURN_COUNT: u64 = 4;
/// On a contended link, a short silence is more likely collisions, which probes would add to.
const CONTENDED_PROBE_DELAY: Duration = Duration::from_millis(250);
/// A starting headset waits this long for its first relay before it dials the second, and as long
/// again before it takes that as its primary.
pub(super) const RACE_DELAY: Duration = Duration::from_millis(30);

/// In order of preference.
type Candidates = SmallVec<[(NodeId, SessionMode); 8]>;

impl Connections {
    pub(super) fn has_live_session(&self, now: LocalTime) -> bool {
        self.iter_active().any(|session| session.path.is_live(now))
    }

    /// Returns whether some session answers, or has not had the time to.
    pub(super) fn has_service(&self, now: LocalTime) -> bool {
        self.iter_active().any(|session| {
            let round_trip = session.attach_round_trip.min(PING_INTERVAL / 2);
            let timeout = SUSPICION_TIMEOUT + round_trip.max(session.path.get_recent_round_trip());
            session.may_answer() && session.path.get_unanswered_duration(now) < timeout
        })
    }

    /// Activates or dials the relays that are missing, and returns when to call it again.
    pub(super) fn start_connections(&mut self, now: LocalTime, outputs: &mut Outputs) -> LocalTime {
        self.close_expired_handshakes(now, outputs);
        let is_urgent = !self.has_service(now);
        if self.relays.is_urgent() != is_urgent {
            self.relays.rounds = None;
            self.relays.forget_unanswered_probes();
        }
        let candidates = if is_urgent {
            if self.relays.rounds.is_none() {
                self.relays.forget_refusals();
                let is_contended =
                    self.link.was_contended && self.iter_active().any(RelaySession::may_answer);
                self.relays.start_rounds(now, true, CONTENDED_PROBE_DELAY * is_contended.into());
            }
            self.list_replacements(now)
        } else {
            self.start_discovery(now, outputs);
            let candidates = self.list_missing_sessions(now, outputs);
            if candidates.is_empty() {
                (self.relays.rounds, self.relays.turn_at) = (None, None);
            } else if self.relays.rounds.is_none() {
                self.start_turn(now, &candidates);
            }
            candidates
        };
        self.take_first_usable(now, &candidates, outputs);
        let has_suspect = self
            .iter_active()
            .any(|session| session.path.is_probing() && !session.path.is_silent(now));
        let race_at = self.relays.rounds.map(|rounds| rounds.started_at + RACE_DELAY);
        let suspect_at = has_suspect.then(|| now + ROUND_INTERVAL);
        let times =
            [race_at, suspect_at, self.relays.turn_at, Some(self.relays.fallback_allowed_at)];
        let times = self.relays.iter_deadlines().chain(times.into_iter().flatten());
        times.filter(|time| *time > now).fold(now + PING_INTERVAL, Ord::min)
    }

    /// Takes the first candidate that is usable, once those before it are down, or else sends due probes.
    fn take_first_usable(
        &mut self,
        now: LocalTime,
        candidates: &Candidates,
        outputs: &mut Outputs,
    ) {
        let Some(rounds) = self.relays.rounds else { return };
        // A starting headset needs its second relay anyway, so a lost datagram need not delay it.
        let racer =
            self.sites.ranked_relays.get(1).filter(|_| rounds.is_urgent && self.primary.is_none());
        let may_race = now - rounds.started_at >= RACE_DELAY;
        let may_answer = self.iter_active().any(RelaySession::may_answer);
        let (mut targets, mut is_undecided) = (SmallVec::<[&Node; 8]>::new(), false);
        for (index, &(node, mode)) in candidates.iter().enumerate() {
            let (session, rank) = (self.find_session(node), self.sites.get_rank(node));
            let is_needed =
                !self.has_been_balanced && session.is_none() && rank < ACTIVE_SESSION_COUNT;
            let ignores_queue = self.link.is_supervised || self.sites.ranked_relays.contains(&node);
            let usability = self.relays.classify_relay(
                now,
                (node, session),
                ignores_queue,
                may_answer && !is_needed,
            );
            if usability == Usability::Usable && (!is_undecided || Some(&node) == racer && may_race)
            {
                let can_activate =
                    rounds.is_urgent && session.is_some_and(RelaySession::can_activate);
                drop(targets);
                self.relays.rounds.take_if(|rounds| !rounds.is_urgent);
                return match can_activate {
                    true => self.activate_session(now, node, mode, outputs),
                    false => self.start_attempt(now, node, mode, outputs),
                };
            } else if !matches!(usability, Usability::Pending | Usability::Unavailable) {
                targets.push(&self.sites.topology.nodes[&node]);
            }
            if matches!(usability, Usability::Unavailable | Usability::Down) {
                continue;
            }
            is_undecided |= rounds.is_urgent || usability != Usability::Deferred;
            // The first round expects the preferred relay to answer, unless a relay has failed.
            let probes_next = usability == Usability::Unknown
                && (rounds.count > 0 || rounds.is_urgent && self.primary.is_some());
            if !probes_next && candidates.get(index + 1).is_none_or(|next| Some(&next.0) != racer) {
                break;
            }
        }
        let links =
            if self.backup.is_some() { &LinkIndex::ALL } else { LinkIndex::First.as_slice() };
        self.relays.send_round(now, (&mut targets, is_undecided), links, self.link.was_congested);
    }

    /// Returns the relays that could serve a headset with no service, in order of preference.
    fn list_replacements(&self, now: LocalTime) -> Candidates {
        let local_relays = &self.sites.ranked_relays;
        let is_starting = self.primary.is_none();
        // At a cold start all relays refuse at first, and the spares and other sites are no better.
        let nodes = self.sites.all_relays.iter().copied().filter(|node| {
            match local_relays.iter().position(|local| local == node) {
                Some(rank) => rank < MIN_ACTIVE_RELAY_COUNT || now >= self.relays.spares_allowed_at,
                None if is_starting => {
                    self.relays.enrolment_deadline.is_none_or(|time| now >= time)
                }
                None => now >= self.relays.fallback_allowed_at,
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
            let can_activate = self.find_session(*node).is_some_and(RelaySession::can_activate);
            let relay = &self.sites.topology.nodes[node];
            (relay.draining, relay.site != self.sites.site, !can_activate)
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
            if preferred.iter().all(|node| self.relays.get_relay(*node).retry_at <= now) {
                self.fill_roles(now, preferred, &mut candidates, outputs);
            }
        }
        // A standby doubles a talker's load on the line, and a full line carries few handshakes.
        let spread = Duration::from_micros(self.ping_phase_micros) * FULL_LINE_SPREAD_FACTOR;
        let delay = LINE_TEST_DURATION + spread * is_line_full.into();
        let is_line_tested =
            self.get_primary().is_some_and(|primary| now - primary.attached_at > delay);
        if working_count == 0
            && self.get_local_site().is_none()
            && is_line_tested
            && (self.link.is_supervised || !is_line_full)
        {
            let relays = self.sites.rank_relays(self.sites.serving_site);
            self.fill_roles(now, &relays, &mut candidates, outputs);
        }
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
                free_count -= usize::from(relay.can_serve(now, session));
            }
        };
        add_dormant(&mut local_relays.iter().copied(), LOCAL_SESSION_COUNT);
        let remote_count = if working_count == 0 { MIN_ACTIVE_RELAY_COUNT } else { 1 };
        add_dormant(&mut self.sites.iter_fallback_relays(), remote_count);
        let is_ready = |primary: &RelaySession| {
            primary.accepts_dormant && (primary.path.is_synchronized() || self.has_been_balanced)
        };
        if is_line_full || !self.get_primary().is_some_and(is_ready) {
            candidates.retain(|(_, mode)| *mode != SessionMode::Dormant);
        }
        // A slow attachment at another site must not delay the return to this one.
        if working_count == 0 && now < self.relays.rests_until {
            candidates.retain(|(node, _)| local_relays.contains(node));
        }
        // A drained relay of the site is the last resort.
        let site = self.sites.site;
        self.close_sessions(outputs, |session| {
            session.is_dormant
                && !kept_relays.contains(&session.node)
                && !(session.is_draining && session.site == site)
        });
        self.is_settled = self.is_ready()
            && self.relays.iter_attempts().next().is_none()
            && candidates.iter().all(|(node, _)| self.relays.get_relay(*node).is_down());
        // A relay that keeps refusing must not take each turn.
        candidates.sort_by_key(|(node, _)| self.relays.get_relay(*node).has_failed);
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
            let is_spare = self.sites.get_rank(node) >= MIN_ACTIVE_RELAY_COUNT;
            match self.find_session(node).filter(|session| !session.is_lost(now)) {
                Some(session) if session.is_dormant && !session.is_draining => {
                    self.activate_session(now, node, SessionMode::Active, outputs);
                    working_count += 1;
                }
                None if !is_spare || now >= self.relays.spares_allowed_at => {
                    missing.push((node, SessionMode::Active))
                }
                _ => {}
            }
            if working_count >= ACTIVE_SESSION_COUNT {
                return working_count;
            }
        }
        candidates.extend(missing);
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

    /// Starts rounds of probes if the headset's turn has come.
    fn start_turn(&mut self, now: LocalTime, candidates: &Candidates) {
        let Some(primary) = self.get_primary() else { return };
        // Speech from another site is late.
        let is_fallback = primary.site != self.sites.site;
        let needs_first_standby = !self.has_been_balanced && !self.link.was_contended;
        if !(is_fallback || needs_first_standby || primary.path.is_synchronized()) {
            return;
        }
        let is_clear = self.get_plan().level == CongestionLevel::Clear;
        let period = self.compute_turn_period();
        let period = if is_fallback { period / 3 } else { period * (2 - u32::from(is_clear)) };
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
        let turn_at = self.relays.turn_at.map_or(next_turn, |time| time.min(next_turn));
        if (turn_at <= now || is_starting) && (is_fallback || now >= self.relays.rests_until) {
            let is_busy = self.relays.iter_attempts().any(|(_, relay, _)| relay.is_pending(now));
            let turn_index = (now.as_micros() + phase) / period + self.ping_phase_micros;
            let ignores_congestion = turn_index.is_multiple_of(CONGESTED_TURN_COUNT)
                && candidates.iter().any(|(_, mode)| *mode == SessionMode::Active);
            if !is_busy && (is_starting || ignores_congestion || !self.link.is_congested()) {
                // The replies to a starting headset's first probes still count.
                let started_at = now - ROUND_INTERVAL * 2 * is_starting.into();
                self.relays.start_rounds(started_at, false, Duration::ZERO);
            }
        }
        self.relays.turn_at = Some(if turn_at <= now { next_turn } else { turn_at });
    }

    /// Measures another site, or exchanges alerts with it.
    fn start_discovery(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let is_pending = |(_, relay, attempt): (_, &Relay, &Attempt)| {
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
        let attempt_mode = self.relays.get_relay(node).attempt.as_ref().map(|attempt| attempt.mode);
        let session = self.find_session(node);
        if session.is_some_and(RelaySession::can_activate) {
            self.activate_session(now, node, SessionMode::Discovery, outputs);
        } else if attempt_mode == Some(SessionMode::Dormant) {
            self.sites.discovery_queue.insert(0, node);
        } else if attempt_mode.is_none() && session.is_none_or(|session| session.is_dormant) {
            self.start_attempt(now, node, SessionMode::Discovery, outputs);
        }
    }
}
