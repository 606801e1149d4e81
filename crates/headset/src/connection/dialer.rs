//! Chooses the relays and sites to dial. A silent session stays open meanwhile, because its link
//! may come back sooner than a handshake completes.

use std::time::Duration;

use quayvox_protocol::access::SESSION_TIMEOUT;
use quayvox_protocol::datagram::LinkIndex;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{MIN_ACTIVE_RELAY_COUNT, Node, NodeId, SiteId};

use super::cell_sensor::MIN_PROBE_SILENCE;
use super::dial_probe::DialProbe;
use super::handshake_pacer::Service;
use super::path::PING_INTERVAL;
use super::session::SUSPICION_TIMEOUT;
use super::{Connections, RelaySession};
use crate::outputs::Outputs;
use crate::repair::{CongestionLevel, LineUse};

const SESSION_COUNT: usize = 2;
/// How long a new session at another site may take to become live.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_millis(700);
/// After this long with no result, the next relay is tried in parallel.
const ATTEMPT_DELAY: Duration = Duration::from_millis(1500);
/// Replaces `ATTEMPT_DELAY` once an attached headset has lost all of its relays.
const URGENT_ATTEMPT_DELAY: Duration = Duration::from_millis(200);
/// A silent relay that has sent no reset is dialled again after this long. A collapsed cell recovers
/// sooner, unless its headsets start handshakes.
const RECONNECT_DELAY: Duration = Duration::from_millis(1500);
/// While relays are tried one at a time, one turn in this many also tries another site.
const REMOTE_TURN_PERIOD: usize = 3;
/// After this long with no datagram from any relay, another site is tried. A supervised headset
/// waits half as long, and so dials before the others. So does one whose probe was answered.
const SITE_SILENCE: Duration = Duration::from_millis(450);
/// A starting headset probes relays after this long with no connection.
const INITIAL_SEARCH_DELAY: Duration = Duration::from_millis(250);
/// How often the choice is reconsidered while a relay is missing.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Dialer {
    /// A session was live at the previous update.
    was_live: bool,
    /// The calls of `connect_next_relay` that started attempts.
    turn_count: usize,
}

/// The state of some relays of one site.
struct Candidates {
    /// The relays that are live or pending.
    available_count: usize,
    untried_relays: Vec<NodeId>,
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
        if self.search.is_dead(now, node) || self.handshakes.is_relay_dead(node) {
            return Availability::Unavailable;
        }
        let is_urgent = self.primary.is_some() && !self.has_live_session(now);
        let delay = if is_urgent { URGENT_ATTEMPT_DELAY } else { ATTEMPT_DELAY };
        match self.handshakes.get_start_time(node) {
            Some(started_at) if now - started_at < delay => Availability::Pending,
            None if !self.handshakes.is_retry_delayed(node) => Availability::Untried,
            _ => Availability::Unavailable,
        }
    }

    /// Returns whether the primary works, so that a further session is not urgent.
    pub(super) fn is_served(&self, now: LocalTime) -> bool {
        self.get_primary()
            .is_some_and(|primary| primary.site == self.sites.site && primary.is_usable(now))
    }

    pub(super) fn has_live_session(&self, now: LocalTime) -> bool {
        self.sessions.iter().any(|session| session.path.is_live(now))
    }

    pub(super) fn count_usable_sessions(&self, now: LocalTime, site: SiteId) -> usize {
        let sessions = self.sessions.iter().filter(|session| session.site == site);
        sessions.filter(|session| session.is_usable(now)).count()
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
            self.pacer.record_synchronized(now, first.attached_at);
        }
        // A relay that refused a moment ago may have restarted, and is nearer than another site.
        let is_live = self.has_live_session(now);
        let has_lost_last_session =
            std::mem::replace(&mut self.dialer.was_live, is_live) && !is_live;
        self.handshakes.end_retry_delays(now, has_lost_last_session);
        self.close_expired_handshake(now, outputs);
        self.update_search(now);
        if (self.handshakes.is_empty() || is_live && self.handshakes.allows_discovery(now))
            && let Some(node) = self.sites.discovery_queue.pop()
            && self.get_availability(now, node) == Availability::Untried
        {
            self.connect_relay(now, node, true, outputs);
        }

        let usable_count = self.count_usable_sessions(now, self.sites.site);
        let is_complete = usable_count >= self.sites.ranked_relays.len().clamp(1, SESSION_COUNT)
            && (self.is_link_congested(now) && !self.search.is_link_clear(now)
                || !self.is_site_silent(now));
        if !is_complete {
            if !self.defers_standby_replacement(now) {
                self.connect_draining_relay(now, outputs);
                self.replace_missing_relays(now, outputs);
            }
            self.postpone_rebalance(now);
        } else if self.is_rebalancing(now) {
            let preferred = self.sites.ranked_relays.iter().take(SESSION_COUNT);
            if preferred.len()
                > self.connect_site(now, self.find_candidates(now, preferred), outputs)
            {
                self.postpone_rebalance(now);
            }
        }
        if is_complete {
            self.pacer.reset_backoff();
            self.line_sensor.measure_baseline(now, |index| {
                let relays = Vec::from_iter(self.sites.iter_other_sites().flatten());
                let relay = relays.get(index.checked_rem(relays.len())?)?;
                Some(self.sites.topology.nodes.get(relay)?.address)
            });
        }
        self.update_dial_probes(now, outputs);
        let is_settled = is_complete && self.handshakes.is_empty();
        let poll_time = now + if is_settled { PING_INTERVAL } else { POLL_INTERVAL };
        self.handshakes
            .iter_deadlines()
            .chain(self.line_sensor.poll_timeout(now))
            .chain(self.search.poll_timeout(now))
            .fold(poll_time, Ord::min)
    }

    /// Probes the relays while no session answers, unless the cell needs the airtime.
    fn update_search(&mut self, now: LocalTime) {
        let is_answering = |session: &RelaySession| {
            !session.is_draining && session.path.get_unanswered_duration(now) < SUSPICION_TIMEOUT
        };
        let is_starting = self.primary.is_none();
        if self.sessions.iter().any(is_answering) {
            self.search.end_search();
        } else if self.search.schedule_round(now, INITIAL_SEARCH_DELAY * is_starting.into())
            && (self.is_handshake_due(now) && !self.link.is_collapsed()
                || self.cell_sensor.is_clear(now)
                || now - self.link.datagram_at >= SITE_SILENCE / 2
                    && !self.search.has_found_congestion(now))
            && !(is_starting && self.handshakes.has_connection())
        {
            let mut relays = self.sites.rank_all_relays();
            // Pings already test a relay with a session.
            relays
                .retain(|relay| self.find_session(relay.id).is_none_or(|session| session.is_reset));
            let links =
                if self.backup.is_some() { &LinkIndex::ALL } else { LinkIndex::First.as_slice() };
            self.search.start_round(now, &relays, links, self.link.is_congested());
        }
        self.handshakes.mark_dead_relays(|node| self.search.is_dead(now, node));
        // A path may pass probes, and drop the larger datagrams of a handshake.
        for node in Vec::from_iter(self.handshakes.iter_stalled_relays(now)) {
            if self.search.has_replied(now, node) && self.search.is_link_clear(now) {
                self.search.record_refusal(now, node);
                self.handshakes.mark_dead_relays(|other| other == node);
            }
        }
        // On a full line, a silence is more likely loss than a failed relay.
        let is_line_full = self.link.controller.line == LineUse::Full;
        self.pacer.refund_fallback(|node| {
            let has_failed = |session: &RelaySession| {
                session.node == node
                    && session.path.is_synchronized()
                    && session.path.is_silent(now)
            };
            self.search.is_dead(now, node)
                || self.handshakes.is_relay_dead(node)
                || !is_line_full && self.sessions.iter().any(has_failed)
        });
    }

    /// Returns the preferred relay among those that the search has found.
    fn find_available_relay(&self, now: LocalTime) -> Option<&Node> {
        self.search.poll_timeout(now)?;
        self.sites
            .rank_all_relays()
            .into_iter()
            .find(|relay| self.search.is_available(now, relay.id))
    }

    /// Tries a relay whose drain may have ended while the headset had no session. While nothing else
    /// answers, it is tried again after a refusal, because it serves once it has no replacement.
    fn connect_draining_relay(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let relay = self.find_available_relay(now).or_else(|| {
            self.search.poll_timeout(now).filter(|_| !self.has_live_session(now))?;
            let mut relays = self.sites.rank_all_relays().into_iter();
            relays.find(|relay| relay.draining && self.search.has_replied(now, relay.id))
        });
        if let Some(relay) = relay.filter(|relay| relay.draining) {
            self.connect_relay(now, relay.id, false, outputs);
        }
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

    /// The pings that failed relays leave unanswered raise the congestion level too. A timely reply
    /// from another relay shows that they were its only cause.
    fn is_link_congested(&self, now: LocalTime) -> bool {
        self.link.is_congested()
            && (self.link.was_congested
                || !self.search.has_timely_reply()
                || self.search.has_found_congestion(now))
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
            is_cell_clear: self.cell_sensor.is_clear(now) || self.search.is_link_clear(now),
            link_silence: now - self.link.datagram_at,
            is_contended: self.get_plan().level > CongestionLevel::Clear,
            is_congested: self.is_link_congested(now),
            silence: silent_paths.map(|path| path.get_unanswered_duration(now)).max(),
            last_pong_at: self.last_pong_at,
        }
    }

    fn replace_missing_relays(&mut self, now: LocalTime, outputs: &mut Outputs) {
        if self.sessions.iter().all(|session| session.path.is_silent(now))
            && self.pacer.needs_single_attempts(now, self.get_service(now))
        {
            if let Some(relay) = self.find_available_relay(now) {
                self.connect_relay(now, relay.id, false, outputs);
            } else if self.line_sensor.is_searching() || self.needs_initial_fallback() {
                self.connect_other_site(now, outputs);
            }
            return self.connect_next_relay(now, outputs);
        }
        let max_count =
            if self.handshakes.allows_spares(now) { usize::MAX } else { MIN_ACTIVE_RELAY_COUNT };
        let relays = self.sites.ranked_relays.iter().take(max_count);
        // Speech from another site is late, so a spare gets the time for one attachment first.
        let prefers_spare = relays.len() > MIN_ACTIVE_RELAY_COUNT
            && self.is_site_silent(now)
            && now - self.link.datagram_at < SITE_SILENCE + URGENT_ATTEMPT_DELAY * 2;
        let relays = relays.filter(|node| !prefers_spare || self.find_session(**node).is_none());
        let available_count = self.connect_site(now, self.find_candidates(now, relays), outputs);
        let has_lasting_session =
            self.sessions.iter().any(|session| session.is_usable(now)) && !self.is_site_silent(now);
        if self.get_local_site().is_none() && has_lasting_session {
            let relays = self.sites.rank_serving_relays();
            self.connect_site(now, self.find_candidates(now, relays.iter()), outputs);
        } else if (available_count == 0
            || (self.is_site_silent(now) && !prefers_spare)
            || self.sessions.iter().any(|session| session.path.is_last_of_site))
            && !has_lasting_session
            && !self.handshakes.awaits_enrolment(now)
        {
            self.connect_other_site(now, outputs);
        }
        for index in 0..self.sessions.len() {
            let RelaySession { path, is_reset, .. } = &self.sessions[index];
            let delay = if *is_reset { SUSPICION_TIMEOUT } else { RECONNECT_DELAY };
            if path.get_unanswered_duration(now).min(now - path.datagram_at) > delay {
                self.connect_relay(now, self.sessions[index].node, false, outputs);
            }
        }
    }

    /// An idle headset's first ping after a failure is late, so it does not wait for the whole timeout.
    pub(super) fn is_site_silent(&self, now: LocalTime) -> bool {
        let is_unanswered =
            |session: &RelaySession| session.path.get_unanswered_duration(now) >= SITE_SILENCE / 3;
        self.get_primary().is_some()
            && now - self.link.datagram_at
                >= SITE_SILENCE
                    / (1 + u32::from(self.link.is_supervised || self.search.has_timely_reply()))
            && self.sessions.iter().all(is_unanswered)
    }

    fn connect_other_site(&mut self, now: LocalTime, outputs: &mut Outputs) {
        for relays in self.sites.iter_other_sites().collect::<Vec<_>>() {
            let is_running = |node: &&NodeId| match self.find_session(**node) {
                Some(session) => !session.path.is_silent(now),
                None => !self.search.is_dead(now, **node) && !self.handshakes.is_relay_dead(**node),
            };
            let candidates =
                self.find_candidates(now, relays.iter().filter(is_running).take(SESSION_COUNT));
            // A crew falls back together, so a queue on the line is no reason to try the next site.
            let has_untried_relay = !candidates.untried_relays.is_empty();
            if self.connect_site(now, candidates, outputs) > 0 || has_untried_relay {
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
        if self.handshakes.count_attempts(self.sites.site) > 0 || self.handshakes.has_connection() {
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
            && !self.handshakes.has_connection()
            && self.pacer.has_initial_fallback()
    }

    fn is_handshake_due(&self, now: LocalTime) -> bool {
        self.pacer.is_handshake_due(now, self.get_service(now))
    }

    fn find_candidates<'a>(
        &self,
        now: LocalTime,
        relays: impl Iterator<Item = &'a NodeId>,
    ) -> Candidates {
        let mut candidates = Candidates { available_count: 0, untried_relays: Vec::new() };
        for &node in relays {
            match self.get_availability(now, node) {
                Availability::Live | Availability::Pending => candidates.available_count += 1,
                Availability::Untried => candidates.untried_relays.push(node),
                Availability::Unavailable => {}
            }
        }
        candidates
    }

    /// Dials `candidates` in order until two are live or pending, and returns how many are.
    fn connect_site(
        &mut self,
        now: LocalTime,
        candidates: Candidates,
        outputs: &mut Outputs,
    ) -> usize {
        let Candidates { mut available_count, untried_relays } = candidates;
        let required_count = if self.pacer.allows_second_session(now) { SESSION_COUNT } else { 1 };
        for node in untried_relays {
            if available_count < required_count {
                let is_started = self.connect_relay(now, node, false, outputs);
                available_count += usize::from(is_started);
                // The `LineSensor` probes one relay of another site at a time.
                if !is_started && !self.sites.ranked_relays.contains(&node) {
                    break;
                }
            }
        }
        available_count
    }

    /// Returns whether an attempt started.
    fn connect_relay(
        &mut self,
        now: LocalTime,
        node: NodeId,
        is_discovery: bool,
        outputs: &mut Outputs,
    ) -> bool {
        let Some(relay) = self.sites.topology.nodes.get(&node) else { return false };
        let is_alternative = |session: &RelaySession| session.can_serve_site(now, relay.site);
        if self.handshakes.is_draining(now, node) && self.sessions.iter().any(is_alternative) {
            return false;
        }
        let (service, is_fallback) =
            (self.get_service(now), !is_discovery && relay.site != self.sites.site);
        // Behind an isolated primary, a discovery carries an alert.
        let is_urgent = is_discovery && self.is_primary_isolated();
        if !(is_urgent
            || self.is_handshake_due(now)
            || is_fallback && self.needs_initial_fallback())
        {
            return false;
        }
        if !self.handshakes.allows_attempt(node, relay.site)
            || is_fallback && !self.pacer.is_fallback_due(now, service)
        {
            return false;
        }
        if is_fallback {
            // A further handshake would only delay a session that is about to become live.
            let is_new = |session: &RelaySession| now - session.attached_at < FIRST_ANSWER_TIMEOUT;
            if self.sessions.iter().any(|session| session.site == relay.site && is_new(session)) {
                return false;
            }
            // After a drain or another relay's failure, silence is unlikely to be a Wi-Fi outage.
            let is_site_failing = (self.sessions.iter())
                .any(|session| session.is_draining || session.path.is_last_of_site);
            // Safety-critical crews get the line first. The sensor measures only the first link.
            if (!service.is_supervised || service.has_live_session)
                && self.get_active_link() == LinkIndex::First
                && !self.line_sensor.check_line(
                    now,
                    relay,
                    service.link_silence + SITE_SILENCE * is_site_failing.into(),
                    &mut self.rng,
                )
            {
                return false;
            }
            self.pacer.record_fallback(now, node);
        }
        let is_link_silent = self.is_site_silent(now);
        // A safety-critical crew has no time for a further round trip.
        let is_first_fallback = service.is_supervised && service.link_silence < SITE_SILENCE * 2;
        let is_in_doubt = match self.find_session(node) {
            Some(session) => !session.is_reset,
            None => is_link_silent && !is_first_fallback || self.handshakes.has_timed_out(node),
        };
        // Once all sessions have expired, attempts go one at a time, and each is needed.
        let has_recent_contact = now - self.link.datagram_at < SESSION_TIMEOUT;
        let probe = (is_in_doubt && has_recent_contact && !self.search.has_replied(now, node))
            .then(|| DialProbe::new(now, relay, is_link_silent));
        self.handshakes.start_attempt(now, relay, is_discovery, probe, outputs);
        true
    }
}
