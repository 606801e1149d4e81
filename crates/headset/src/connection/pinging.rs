//! Sends the pings of all paths, and feeds their pongs and other datagrams to the estimates.

use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::{
    ClockEcho, Delivery, FRAME_DURATION, LineProbe, LinkIndex, Opened, Ping, Pong, Record,
    SessionMode,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::Revision;
use rand::RngExt;

use super::path::{Comparison, PING_INTERVAL, PROBE_INTERVAL};
use super::session::SUSPICION_TIMEOUT;
use super::{Connections, RelaySession};
use crate::repair::{CongestionLevel, LineUse, Observation, Request};

/// A new plan is announced at a random time within this, so that a cell's pings do not collide.
const MAX_ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(200);
/// While speech crosses the line to this headset, its pings tell the relay of the queue this often.
const LINE_FEEDBACK_INTERVAL: Duration = Duration::from_millis(450);
/// The longest that a queue on the line defers the retry of a new session's ping.
const MAX_LINE_RETRY_DELAY: Duration = Duration::from_millis(75);
/// For the few pings that speech waits for, whatever the link's earlier delay.
const MAX_RESTORING_RETRY_DELAY: Duration = Duration::from_millis(150);
/// During speech, the primary is pinged after this long with no datagram.
const MAX_SPEECH_SILENCE: Duration = Duration::from_millis(140);
/// Over a longer time, as between the pings of a dormant session, clock drift would distort the sample.
const MAX_ECHO_AGE: Duration = Duration::from_secs(5);

impl Connections {
    pub fn build_ping(&mut self, session_index: usize, applied: Option<Revision>) -> Ping {
        let session = &self.sessions[session_index];
        let primary = self.get_primary().unwrap_or(session).node;
        let standby = self.get_standby().map(|standby| standby.node);
        let policy = self.link.build_policy(primary == session.node);
        let has_role = [self.primary, standby].contains(&Some(session.node));
        let mode = match (session.is_dormant, session.is_discovery && !has_role) {
            (true, _) => SessionMode::Dormant,
            (false, true) => SessionMode::Discovery,
            (false, false) => SessionMode::Active,
        };
        self.sessions[session_index].expects_slow_pings = policy.has_slow_pings;
        Ping { primary, standby, applied, policy, mode }
    }

    /// Returns the clock echo for a ping of the session at `index`.
    pub fn take_echo(
        &mut self,
        now: LocalTime,
        index: usize,
        link: LinkIndex,
    ) -> Option<ClockEcho> {
        let line_test =
            self.sessions[index].line_test.as_mut().filter(|_| link == LinkIndex::First);
        let is_recent =
            |echo: &ClockEcho| now - LocalTime::from_micros(echo.received_at_micros) < MAX_ECHO_AGE;
        let first_notice = line_test.and_then(|test| test.echo.take()).filter(is_recent);
        first_notice.or_else(|| self.find_path(index, link)?.0.clock.take_echo().filter(is_recent))
    }

    pub fn record_datagram(&mut self, now: LocalTime, session_index: usize, opened: &Opened<'_>) {
        let session = &mut self.sessions[session_index];
        if session.is_dormant {
            return self.record_dormant_datagram(now, session_index, opened);
        }
        (session.path.datagram_at, session.is_reset) = (now, false);
        session.link.clock.crosses_line = session.site != self.sites.site;
        if session.path.is_synchronized()
            && let Some(delay) = session.link.clock.estimate_excess_delay(now, opened.sent_at)
        {
            if delay > FRAME_DURATION {
                self.link.controller.outages.record_late_datagram();
            } else {
                self.link.controller.outages.record_timely_datagram();
            }
            self.link.record_arrival(now, delay, opened);
        }
        let is_answer = |record| match record {
            Record::Frame(frame) => frame.delivery == Delivery::Repair,
            record => matches!(record, Record::Pong(_) | Record::End(_) | Record::Challenge),
        };
        if opened.records.clone().flatten().any(is_answer) {
            self.link.controller.record_answer();
        }
        let warning = opened.get_warning();
        if session.link.clock.crosses_line
            && now - session.path.last_ping_at >= LINE_FEEDBACK_INTERVAL
            && opened.records.clone().any(|record| matches!(record, Ok(Record::Frame(_))))
        {
            session.path.request_ping(now);
            self.next_timeout = self.next_timeout.min(session.path.next_ping_at);
        }
        if opened.is_newest
            && std::mem::replace(&mut session.warning, warning) != warning
            && warning != Default::default()
        {
            session.warned_at = now;
            let time = self.draw_announcement_time(now);
            self.ping_other_relays(time, session_index);
        }
        self.record_link_activity(now);
        self.update_plan(now, false);
        self.link.was_congested = self.link.is_congested();
        let plan = self.get_plan();
        self.link.was_contended = self.link.controller.line == LineUse::Unused
            && (plan.level > CongestionLevel::Clear || plan.has_hidden_peers);
    }

    /// Ends the probes' backoff if the link was silent.
    fn record_link_activity(&mut self, now: LocalTime) {
        let previous_at = std::mem::replace(&mut self.link.datagram_at, now);
        for RelaySession { path, .. } in self.sessions.iter_mut().take_while(|s| !s.is_dormant) {
            if path.get_unanswered_duration(now).min(now - previous_at) > PING_INTERVAL / 4
                && !path.has_failed()
                && self.link.estimator.get_latest_excess_delay() < FRAME_DURATION
            {
                path.advance_ping(now);
                self.next_timeout = now;
            }
        }
    }

    pub(super) fn update_plan(&mut self, now: LocalTime, has_new_estimates: bool) {
        self.link.controller.line = match self.get_primary() {
            Some(primary) if primary.warning.is_line_full => LineUse::Full,
            Some(primary) if primary.site != self.sites.site => LineUse::Shared,
            _ => LineUse::Unused,
        };
        self.link.controller.overloaded_until =
            self.get_primary().map(|primary| primary.overloaded_until).unwrap_or_default();
        let previous_count = self.get_plan().policy.frames_per_datagram;
        if self.link.controller.update_plan(now, &self.link.estimator, has_new_estimates) {
            self.next_timeout = now;
        }
        if self.get_plan().policy.frames_per_datagram != previous_count {
            let time = now + self.rng.random_range(Duration::ZERO..MAX_ANNOUNCEMENT_DELAY);
            self.request_ping(time);
        }
    }

    /// `is_newest` is false for a reordered datagram, whose counts are stale. Returns how many
    /// further frames the primary has routed to this headset, if the pong is its newest.
    pub fn handle_pong(
        &mut self,
        now: LocalTime,
        session_index: usize,
        pong: &Pong,
        is_newest: bool,
    ) -> Option<u32> {
        // Otherwise a relay would report the headset as unreachable between two pings.
        let is_announced = (self.iter_active())
            .all(|session| session.expects_slow_pings || session.path.has_failed());
        self.ping_interval =
            if is_announced { self.link.get_ping_interval() } else { PING_INTERVAL };
        let next_regular_ping = self.compute_next_regular_ping(now, session_index);
        let others = self.compare_paths(now, session_index);
        let (session, link) = (&mut self.sessions[session_index], &mut self.link);
        let becomes_isolated = is_newest && pong.is_isolated && !session.is_isolated;
        link.record_observation(now, Observation::PingAnswered);
        let mut routed_frame_count = None;
        if is_newest {
            (session.is_isolated, session.session_count) = (pong.is_isolated, pong.session_count);
            let previous_count =
                std::mem::replace(&mut session.routed_frame_count, pong.routed_frame_count);
            routed_frame_count = (self.primary == Some(session.node))
                .then(|| pong.routed_frame_count.wrapping_sub(previous_count));
            link.record_loss(now, session, pong);
        }
        let ping_sent_at = LocalTime::from_micros(pong.ping_sent_at_micros);
        // After a stall, both relays answer a run of probes at once; only the first reply is a sample.
        if session.site == self.sites.serving_site
            && !pong.follows_stall
            && (self.primary == Some(session.node) || !session.is_slow())
            && self.last_pong_at.is_none_or(|pong_at| ping_sent_at >= pong_at)
        {
            link.controller.record_round_trip(now, now - ping_sent_at, &mut link.estimator);
        }
        // A reply that a later ping's has overtaken shows a slow relay, not a slow link.
        if session.site == self.sites.site
            && !pong.follows_stall
            && self
                .last_pong_at
                .is_none_or(|pong_at| ping_sent_at + link.latest_round_trip >= pong_at)
        {
            link.latest_round_trip = now - ping_sent_at;
        }
        session.path.record_pong(now, ping_sent_at, next_regular_ping, others);
        if std::mem::take(&mut link.controller.delay_step.needs_sample) {
            session.path.request_ping(now);
        }
        if let Some(backup) = &mut self.backup {
            backup.compare_round_trips(now, session);
        }
        if becomes_isolated {
            let time = self.draw_announcement_time(now);
            self.ping_other_relays(time, session_index);
        }
        // The other path's next ping may date from a longer interval than the link timeout allows.
        for index in 0..self.iter_active().count() {
            let time = self.compute_next_regular_ping(now, index);
            self.sessions[index].path.request_ping(time);
        }
        self.update_plan(now, true);
        self.last_pong_at = Some(now);
        self.next_timeout = now;
        routed_frame_count
    }

    /// A reply shows that the link works, so the sessions that it concerns are pinged again.
    pub fn handle_line_probe(&mut self, now: LocalTime, source: SocketAddr, reply: LineProbe) {
        let Some(node) = self.sites.find_relay(source).map(|relay| relay.id) else { return };
        // Had the relays failed, a dormant session would probably have brought a notice.
        let is_link_suspect = self.get_plan().level > CongestionLevel::Clear
            || self.sessions.iter().any(RelaySession::can_activate);
        let relay = (node, self.sessions.iter().find(|session| session.node == node));
        let Some(is_in_grace) = self.relays.record_reply(now, relay, reply.token, is_link_suspect)
        else {
            return;
        };
        self.next_timeout = now;
        // A slow line may have dropped the notices, which a pong repeats.
        let needs_notice = self.link.is_supervised && self.relays.is_urgent();
        for RelaySession { node: other, is_dormant, path, .. } in &mut self.sessions {
            let is_due = *other == node && (path.is_silent(now) || *is_dormant && needs_notice);
            if (is_due || is_in_grace && !*is_dormant)
                && now - path.last_ping_at >= SUSPICION_TIMEOUT
            {
                path.verify(now, Duration::ZERO);
            }
        }
    }

    /// Alternates between the two relays. A lone relay gets both series of pings.
    fn compute_next_regular_ping(&self, now: LocalTime, session_index: usize) -> LocalTime {
        let half_interval = self.ping_interval.as_micros() as u64 / 2;
        let period = if self.standby.is_some() { 2 * half_interval } else { half_interval };
        let is_primary = self.primary == Some(self.sessions[session_index].node);
        let phase = self.ping_phase_micros + if is_primary { 0 } else { half_interval };
        // The ping that is due before this time may have been sent early.
        let earliest = now + self.link.get_max_ping_advance();
        earliest + Duration::from_micros(period - (earliest.as_micros() + phase) % period)
    }

    fn compare_paths(&self, now: LocalTime, session_index: usize) -> Comparison {
        let (session, mut result) = (&self.sessions[session_index], Comparison::default());
        let has_role = [self.primary, self.standby].contains(&Some(session.node));
        for other in self.iter_active().filter(|other| other.node != session.node) {
            result.pong_at = result.pong_at.max(other.path.pong_at);
            if other.warning.has_lost_partner && has_role {
                result.is_failure_reported |= other.path.datagram_at > session.path.datagram_at;
            }
            let since = other.path.unanswered_since.filter(|since| *since > self.link.datagram_at);
            result.link_silent_since = result.link_silent_since.or(since);
            if other.site == session.site {
                let round_trip = other.path.get_current_round_trip(now);
                result.round_trip = result.round_trip.into_iter().chain(round_trip).min();
            }
        }
        result
    }

    /// Returns when to react to an event that all headsets of the cell see at once.
    fn draw_announcement_time(&mut self, now: LocalTime) -> LocalTime {
        let has_airtime = self.get_plan().uplink_copy_count > 1;
        let max_delay = if has_airtime { MAX_ANNOUNCEMENT_DELAY } else { 2 * PING_INTERVAL };
        now + self.rng.random_range(Duration::ZERO..max_delay)
    }

    fn ping_other_relays(&mut self, time: LocalTime, session_index: usize) {
        for index in (0..self.iter_active().count()).filter(|index| *index != session_index) {
            self.sessions[index].path.request_ping(time);
        }
        self.next_timeout = self.next_timeout.min(time);
    }

    /// Pings the primary at `time`, unless a ping is unanswered or due earlier.
    pub fn request_ping(&mut self, time: LocalTime) {
        if let Some(RelaySession { path, .. }) = self.find_session_mut(self.primary) {
            path.request_ping(time);
            self.next_timeout = path.next_ping_at.min(self.next_timeout);
        }
    }

    /// Like `request_ping`, and also cuts a backoff short, because an alarm is imminent.
    pub fn poll_primary(&mut self, now: LocalTime) {
        if let Some(RelaySession { path, .. }) = self.find_session_mut(self.primary) {
            path.advance_ping(now);
        }
        self.request_ping(now);
    }

    /// Probes the primary, within the budget, after a frame has missed its deadline.
    pub fn check_primary(&mut self, now: LocalTime) {
        self.missed_frame_at = now;
        self.next_timeout =
            self.next_timeout.min(now.max(self.link.datagram_at + self.get_max_speech_silence()));
        let is_unchecked = |primary: &RelaySession| {
            !primary.path.is_probing() && now - primary.path.pong_at > 4 * PROBE_INTERVAL
        };
        if self.get_plan().level == CongestionLevel::Clear
            && self.get_primary().is_some_and(is_unchecked)
        {
            // All listeners of a crashed relay notice it together, and the standby serves them meanwhile.
            let is_urgent = self.get_plan().uplink_copy_count > 1
                || self.standby.is_none()
                || self.backup.is_some();
            let time = if is_urgent { now } else { self.draw_announcement_time(now) };
            self.request_ping(time);
        }
    }

    fn get_max_speech_silence(&self) -> Duration {
        match (self.link.controller.line, self.get_plan().level) {
            (LineUse::Full, _) => self.ping_interval,
            (_, CongestionLevel::Clear | CongestionLevel::Contended) => MAX_SPEECH_SILENCE,
            _ => MAX_SPEECH_SILENCE * 3 / 2,
        }
    }

    /// Returns when the link's silence, after a missed frame or a ping, makes a ping due at any
    /// congestion level: to the primary, and to all relays.
    pub(super) fn get_silence_deadlines(&self) -> [Option<LocalTime>; 2] {
        let datagram_at = self.link.datagram_at;
        let unanswered_since = self.get_primary().and_then(|primary| primary.path.unanswered_since);
        [
            (self.missed_frame_at > datagram_at)
                .then(|| datagram_at + self.get_max_speech_silence()),
            (unanswered_since.filter(|since| *since > datagram_at))
                .map(|since| since + SUSPICION_TIMEOUT * 3 / 2),
        ]
    }

    pub(super) fn check_link_silence(&mut self, now: LocalTime) {
        let [needs_primary, needs_all] =
            self.get_silence_deadlines().map(|time| time.is_some_and(|time| time <= now));
        let primary = self.primary;
        for RelaySession { node, path, .. } in self.iter_active_mut() {
            if needs_all || needs_primary && primary == Some(*node) {
                path.request_ping(now);
            }
        }
    }

    /// Sends the pings that are due before the next frame now, to share a datagram or a wake-up.
    pub fn advance_regular_pings(&mut self, now: LocalTime) {
        let has_airtime = self.get_plan().uplink_copy_count > 1;
        let is_line_shared = self.link.controller.line == LineUse::Shared;
        // Unless its link is clean, a talker's fallback needs the time until a regular ping.
        let needs_reply = (self.get_plan().is_lossy
            || self.get_plan().level > CongestionLevel::Clear)
            && now - self.link.datagram_at >= self.get_max_speech_silence();
        let active = self.sessions.iter_mut().take_while(|session| !session.is_dormant);
        for RelaySession { node, path, .. } in active {
            // Only its pings show a talker that the site's last relay has failed.
            let is_urgent = has_airtime
                && path.is_last_of_site
                && !path.outbox.is_empty()
                && now - path.last_ping_at >= SUSPICION_TIMEOUT;
            // Regular pings to another site are too rare to show a failure in time.
            let is_overdue = is_line_shared
                && !path.outbox.is_empty()
                && now - path.last_ping_at >= PING_INTERVAL / 2;
            if path.is_synchronized()
                && (is_urgent
                    || is_overdue
                    || needs_reply && self.primary == Some(*node) && !path.outbox.is_empty()
                    || path.next_ping_at <= now + FRAME_DURATION)
            {
                path.request_ping(now);
                self.next_timeout = path.next_ping_at.min(self.next_timeout);
            }
        }
    }

    /// Proves the new address to the relay that has challenged it, and shows it to the others.
    pub fn answer_challenge(&mut self, now: LocalTime, session_index: usize, link: LinkIndex) {
        for index in 0..self.sessions.len() {
            let is_active = link == self.get_active_link() && !self.sessions[index].is_dormant;
            if let Some((_, path)) = self.find_path(index, link)
                && (index == session_index
                    || is_active && now - path.datagram_at > FRAME_DURATION && !path.is_silent(now))
            {
                path.enqueue_ping();
            }
        }
        if !self.sessions[session_index].is_dormant {
            self.announce_roles_to_dormant(now);
        }
    }

    /// Pings each relay at once, so that it learns the current address and roles.
    pub fn announce_change(&mut self, now: LocalTime) {
        self.iter_active_mut().for_each(|session| session.path.announce_change(now));
        self.next_timeout = now;
    }

    pub(super) fn send_due_pings(&mut self, now: LocalTime) {
        while let Some(index) =
            self.sessions.iter().position(|session| session.path.next_ping_at <= now)
        {
            if self.sessions[index].is_dormant {
                self.send_dormant_ping(now, index);
                continue;
            }
            let others = self.compare_paths(now, index);
            let has_lost_relay = self.has_been_balanced
                && (self.primary == Some(self.sessions[index].node) || !self.has_live_session(now));
            let alarm_at = self.last_pong_at.map(|time| time + self.get_link_timeout());
            let session = &mut self.sessions[index];
            let is_primary = self.primary == Some(session.node);
            let regular_at =
                session.path.last_ping_at + self.link.get_free_ping_interval(&session.path);
            // Probes of the failed relays have used up the budget, and speech waits for this ping.
            let restores_speech =
                has_lost_relay && !session.path.is_synchronized() && session.path.has_urgent_ping();
            let is_over_budget = (session.path.verified_until..regular_at).contains(&now)
                && !restores_speech
                && !self.link.controller.try_spend(now, Request::Ping);
            let detects_return = is_primary && self.link.needs_outage_pings(now);
            if is_over_budget && !detects_return {
                session.path.next_ping_at = regular_at.min(now + 4 * PROBE_INTERVAL);
                continue;
            }
            if session.path.is_probing()
                && self.link.datagram_at < session.path.last_ping_at
                && now - session.path.last_ping_at >= FRAME_DURATION
            {
                self.link.controller.outages.record_losses(1);
            }
            session.path.record_timeout(others, self.link.controller.get_plan().is_lossy);
            let mut timeout = self.link.plan_probe(
                now,
                session,
                is_primary,
                others.is_failure_reported,
                &mut self.rng,
            );
            // An outage that ends just before the link timeout must raise no alarm.
            if let Some(alarm_at) = alarm_at.filter(|time| detects_return && now < *time) {
                timeout = timeout.min(((alarm_at - now) / 2).max(PROBE_INTERVAL / 2));
            }
            if restores_speech {
                timeout = timeout.min(MAX_RESTORING_RETRY_DELAY);
            }
            // A slow attachment shows a queue on the line, which quick retries would prolong.
            if session.site != self.sites.site && !session.path.is_synchronized() {
                timeout =
                    timeout.max((session.attach_round_trip * 2 / 3).min(MAX_LINE_RETRY_DELAY));
                timeout = timeout.max(session.path.get_recent_round_trip() * 3 / 2);
            }
            session.path.record_ping(now, timeout, others);
            session.path.enqueue_ping();
            if session.path.is_suspect() && !others.is_failure_reported {
                self.ping_other_relays(now, index);
            }
        }
    }
}
