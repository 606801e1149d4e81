//! Dormant sessions hold the keys for a failover. They carry only a rare ping, and their relay's
//! *notice* that the primary and the standby are both silent. One ping activates them.

use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::datagram::{ClockEcho, FRAME_DURATION, Opened, Record, SessionMode};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, SiteId};
use rand::RngExt;

use super::path::{Comparison, PING_INTERVAL, PROBE_INTERVAL};
use super::{Connections, RelaySession, send_message};
use crate::outputs::Outputs;

/// Under the 30 s for which a NAT, or a browser's tunnel, keeps an idle path.
const PING_INTERVALS: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(28);
/// For a relay that is about to exit, and may return at once. Its close can be lost.
const STOPPING_PING_INTERVALS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(2);
/// After a change of roles, dormant sessions learn of it within this time: with no standby, and with one.
const MAX_ANNOUNCEMENT_DELAYS: [Duration; 2] = [Duration::from_millis(300), Duration::from_secs(1)];
/// A notice may be wrong, as from a relay that is cut off. The primary and the standby therefore have
/// this much more than their round trip to answer.
const VERIFICATION_MARGIN: Duration = Duration::from_millis(20);
/// The second notices to a site are as large as 60 ms of its speech, so the line can carry the headsets
/// whose notices they delay by less than this. The others leave it to safety-critical crews at first.
const MAX_LINE_TEST_DELAY: Duration = Duration::from_millis(20);
const MAX_LINE_TEST_DURATION: Duration = Duration::from_secs(1);
const FALLBACK_DELAYS: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(3);
/// How long a notice, or any other datagram, shows that a dormant session works.
const NOTICE_LIFETIME: Duration = Duration::from_millis(200);

/// The series of notices from one relay of another site.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LineTest {
    started_at: LocalTime,
    /// On the relay's clock. It sends later notices only while it finds no slow line.
    late_from_micros: u64,
    /// The excess delay that the line does not cause.
    base_delay: Duration,
    /// Of the first notice, which tells the relay the same. The next ping takes it.
    pub echo: Option<ClockEcho>,
}

impl Connections {
    /// Only the next ping tells the relay.
    pub(super) fn activate_session(
        &mut self,
        now: LocalTime,
        node: NodeId,
        mode: SessionMode,
        outputs: &mut Outputs,
    ) {
        let Some(session) = self.find_session_mut(Some(node)) else { return };
        (session.is_dormant, session.is_discovery) = (false, mode == SessionMode::Discovery);
        (session.attached_at, session.closes_at) = (now, None);
        session.warning = Default::default();
        // A recent datagram gives the ping a clock echo, so the relay accepts frames at once.
        session.path.restart(now, now - session.path.datagram_at < NOTICE_LIFETIME);
        for message in std::mem::take(&mut session.deferred_messages) {
            send_message(session.connection, message, outputs);
        }
        self.sessions.sort_by_key(|session| session.is_dormant);
        (self.has_activated_session, self.next_timeout) = (true, now);
    }

    pub(super) fn record_dormant_datagram(
        &mut self,
        now: LocalTime,
        index: usize,
        opened: &Opened<'_>,
    ) {
        let session = &mut self.sessions[index];
        let is_stopping = session.is_draining && self.sites.ranked_relays.contains(&session.node);
        let intervals = if is_stopping { STOPPING_PING_INTERVALS } else { PING_INTERVALS };
        let next_ping_at = now + self.rng.random_range(intervals);
        (session.path.datagram_at, session.is_reset) = (now, false);
        let mut is_padded = false;
        for record in opened.records.clone().flatten() {
            match record {
                Record::Pong(pong) => {
                    let sent_at = LocalTime::from_micros(pong.ping_sent_at_micros);
                    session.path.record_pong(now, sent_at, next_ping_at, Comparison::default());
                }
                // The relay has missed the ping that made the session dormant.
                Record::Frame(_) => session.path.advance_ping(now + PING_INTERVAL / 4),
                Record::Padding(size) => is_padded |= size > 0,
                _ => {}
            }
        }
        if opened.get_warning().has_lost_partner {
            if session.site != self.sites.site {
                self.test_line(now, index, opened, is_padded);
            }
            self.record_notice(now, self.sessions[index].site);
        }
        self.next_timeout = now;
    }

    /// Sets `fallback_allowed_at` from a notice of another site. The first notice precedes the padded
    /// ones, so its delay is that of the Wi-Fi or of this host, and only a rise shows a slow line.
    fn test_line(&mut self, now: LocalTime, index: usize, opened: &Opened<'_>, is_padded: bool) {
        let RelaySession { link, line_test, .. } = &mut self.sessions[index];
        let delay = link.clock.estimate_excess_delay(now, opened.sent_at).unwrap_or_default();
        line_test.take_if(|test| now - test.started_at > MAX_LINE_TEST_DURATION);
        let (is_first, sent_at_micros) = (line_test.is_none(), opened.sent_at.0);
        let is_baseline = is_first && !is_padded;
        let local_delay = self.link.estimator.get_latest_excess_delay();
        let echo = ClockEcho { sent_at_micros, received_at_micros: now.as_micros() };
        let test = line_test.get_or_insert(LineTest {
            started_at: now,
            late_from_micros: sent_at_micros.saturating_add(NOTICE_LIFETIME.as_micros() as u64),
            base_delay: local_delay.max(delay * is_baseline.into()),
            echo: is_baseline.then_some(echo),
        });
        let is_line_free = !is_baseline && delay <= test.base_delay + MAX_LINE_TEST_DELAY
            || sent_at_micros > test.late_from_micros && !opened.get_warning().is_line_full;
        if is_line_free || self.link.is_supervised {
            self.relays.fallback_allowed_at = now;
        } else if is_first {
            self.relays.fallback_allowed_at = now + self.rng.random_range(FALLBACK_DELAYS);
        }
    }

    /// Starts the verification of a notice from a relay of `site`.
    fn record_notice(&mut self, now: LocalTime, site: SiteId) {
        let is_heard = |session: &RelaySession| {
            !session.is_draining && now - session.path.datagram_at < FRAME_DURATION
        };
        if self.iter_active().any(is_heard) {
            // The next notice shows whether that datagram was the last.
            return;
        }
        let is_first = now - std::mem::replace(&mut self.noticed_at, now) >= NOTICE_LIFETIME;
        // The headsets of a cell get their notices together, so only a lossy link repeats its pings.
        let duration = VERIFICATION_MARGIN * self.get_plan().has_measured_loss.into();
        for session in &mut self.sessions {
            if !session.is_dormant {
                // A late pong of a dead relay may have ended the previous verification.
                if is_first
                    || !session.path.is_probing() && session.attached_at + NOTICE_LIFETIME < now
                {
                    session.path.verify(now, duration);
                }
            } else if is_first && session.site == self.sites.site && site != session.site {
                // The notice of a nearer relay may have been lost.
                session.path.advance_ping(now);
            }
        }
    }

    /// After a notice, replaces the relays that have not answered. Returns when to call it again.
    pub(super) fn act_on_notice(
        &mut self,
        now: LocalTime,
        outputs: &mut Outputs,
    ) -> Option<LocalTime> {
        // The notice does not concern a session that has just taken over.
        let is_new = |session: &RelaySession| {
            session.path.is_live(now) && now - session.attached_at < NOTICE_LIFETIME
        };
        if now - self.noticed_at >= NOTICE_LIFETIME || self.iter_active().any(is_new) {
            return None;
        }
        let mut verified_at = self.noticed_at;
        for RelaySession { path, .. } in self.iter_active().filter(|session| !session.is_draining) {
            // Its ping may have collided while its frames arrive.
            let since = path.unanswered_since?.max(path.datagram_at);
            let round_trip = path.get_recent_round_trip().max(self.get_plan().round_trip.p90);
            let round_trip = round_trip.min(NOTICE_LIFETIME / 2);
            if !path.has_failed() {
                verified_at = verified_at.max(since + round_trip + VERIFICATION_MARGIN);
            }
        }
        if now < verified_at {
            return Some(verified_at);
        }
        let candidates = self.sessions.iter().filter(|session| {
            session.can_activate() && now - session.path.datagram_at < NOTICE_LIFETIME
        });
        let &RelaySession { node, site, line_test, .. } = candidates
            .min_by_key(|session| (self.get_penalty(session), self.sites.get_rank(session.node)))?;
        let is_allowed = site == self.sites.site || now >= self.relays.fallback_allowed_at;
        let tested_at = line_test.map_or(now, |test| test.started_at + NOTICE_LIFETIME / 2);
        if !is_allowed && now < tested_at {
            return Some(tested_at);
        }
        self.iter_active_mut()
            .filter(|session| session.path.is_probing() && !session.path.has_failed())
            .for_each(|session| session.path.record_failure(now));
        if !is_allowed {
            return None;
        }
        self.activate_session(now, node, SessionMode::Active, outputs);
        self.relays.forget_refusals();
        None
    }

    /// Their relays watch the relays that the latest ping named.
    pub(super) fn announce_roles_to_dormant(&mut self, now: LocalTime) {
        let max_delay = match self.standby {
            // A draining relay tells its headsets one after another, and is not silent yet.
            None if self.iter_active().any(|session| session.is_draining) => PROBE_INTERVAL,
            standby => MAX_ANNOUNCEMENT_DELAYS[usize::from(standby.is_some())],
        };
        for session in self.sessions.iter_mut().filter(|session| session.is_dormant) {
            session.path.request_ping(now + self.rng.random_range(max_delay / 8..max_delay));
        }
    }

    /// Queues the due ping of the dormant session at `index`. Its retries double their interval.
    pub(super) fn send_dormant_ping(&mut self, now: LocalTime, index: usize) {
        let RelaySession { path, attach_round_trip, .. } = &mut self.sessions[index];
        let min_timeout =
            PROBE_INTERVAL * 4 + (*attach_round_trip).max(path.get_recent_round_trip());
        let timeout = path.get_unanswered_duration(now).max(min_timeout).min(PING_INTERVALS.start);
        path.record_ping(now, timeout, Comparison::default());
        path.enqueue_ping();
    }
}
