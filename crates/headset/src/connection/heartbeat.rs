//! When to ping one relay, and whether it answers.

use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::datagram::FRAME_DURATION;
use quayvox_protocol::time::LocalTime;

/// Per relay, so a headset with two relays pings three times a second.
pub(super) const PING_INTERVAL: Duration = Duration::from_millis(660);
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(25);
/// A regular ping may be this early, to share a wake-up or a datagram with speech.
pub(super) const MAX_PING_ADVANCE: Duration = Duration::from_millis(20);
/// The standby is probed at the full rate until the link alarm has sounded.
const FAST_PROBE_DURATION: Duration = Duration::from_millis(1000);
/// For an overloaded relay, and for the standby in a long outage. Also the limit for a slow relay,
/// which is probed once per round trip.
const SLOW_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const FAILED_RELAY_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Pings follow each other at the probe rate until this many replies have synchronized the clocks.
const INITIAL_PONG_COUNT: u32 = 8;
/// A relay has failed once this many probes went unanswered while another relay was heard. An
/// outage of the Wi-Fi link silences both, so it never counts.
const FAILURE_PROBE_COUNT: u32 = 8;
const MIN_OVERLOAD_HOLD_TIME: Duration = Duration::from_millis(40);
const MAX_OVERLOAD_HOLD_TIME: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) struct Heartbeat {
    next_ping_at: LocalTime,
    last_ping_at: LocalTime,
    /// When the oldest unanswered ping was sent.
    unanswered_since: Option<LocalTime>,
    /// Only a reply to a ping sent at or after this time ends the probing.
    min_ping_time: LocalTime,
    missed_probe_count: u32,
    pong_count: u32,
    /// Of the two latest replies, so that one late datagram changes nothing.
    round_trips: [Duration; 2],
    pub activity: Activity,
    overload_period: Range<LocalTime>,
    last_nack_at: LocalTime,
}

/// When a relay was last heard.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Activity {
    pub datagram_at: LocalTime,
    pub pong_at: LocalTime,
}

impl Heartbeat {
    pub fn new(now: LocalTime) -> Self {
        Self {
            next_ping_at: now,
            last_ping_at: LocalTime::default(),
            unanswered_since: None,
            min_ping_time: now,
            missed_probe_count: 0,
            pong_count: 0,
            round_trips: [Duration::ZERO; 2],
            activity: Activity::default(),
            overload_period: Range::default(),
            last_nack_at: LocalTime::default(),
        }
    }

    pub fn get_next_ping_time(&self) -> LocalTime {
        self.next_ping_at
    }

    /// Pings at once, and probes until that ping or a later one is answered.
    pub fn announce_change(&mut self, now: LocalTime) {
        self.next_ping_at = now;
        self.min_ping_time = now;
    }

    /// Pings as soon as the probe rate allows, unless a ping is already unanswered.
    pub fn request_probe(&mut self, now: LocalTime) {
        if self.unanswered_since.is_none() {
            self.next_ping_at = self.next_ping_at.min(now.max(self.last_ping_at + PROBE_INTERVAL));
        }
    }

    /// Makes a regular ping due at `now` if it is due within `MAX_PING_ADVANCE`.
    pub fn advance_regular_ping(&mut self, now: LocalTime) {
        if self.is_synchronized() && self.next_ping_at <= now + MAX_PING_ADVANCE {
            self.request_probe(now);
        }
    }

    /// Records a ping. `others` is the latest activity of the other relays.
    pub fn record_ping(
        &mut self,
        now: LocalTime,
        reply_timeout: Duration,
        others: Activity,
        is_primary: bool,
    ) {
        let interval = if let Some(since) = self.unanswered_since {
            let is_only_other_heard = others.datagram_at > self.last_ping_at
                && self.activity.datagram_at <= self.last_ping_at;
            if is_only_other_heard || others.pong_at > self.last_ping_at {
                self.missed_probe_count = self.missed_probe_count.saturating_add(1);
            }
            if self.has_failed() && now - others.pong_at < PING_INTERVAL {
                FAILED_RELAY_PROBE_INTERVAL
            } else if now - since > FAST_PROBE_DURATION && !is_primary || self.is_overloaded(now) {
                SLOW_PROBE_INTERVAL
            } else {
                PROBE_INTERVAL
            }
        } else {
            self.unanswered_since = Some(now);
            reply_timeout.max(PROBE_INTERVAL)
        };
        self.last_ping_at = now;
        let round_trip = self.round_trips[0].min(self.round_trips[1]);
        self.next_ping_at = now + interval.max(round_trip.min(SLOW_PROBE_INTERVAL));
    }

    /// Records a reply. The next regular ping is sent at `next_regular_ping`.
    pub fn record_pong(
        &mut self,
        now: LocalTime,
        ping_sent_at: LocalTime,
        next_regular_ping: LocalTime,
    ) {
        self.activity.pong_at = now;
        self.round_trips = [now - ping_sent_at, self.round_trips[0]];
        self.missed_probe_count = 0;
        self.pong_count = self.pong_count.saturating_add(1);
        if ping_sent_at >= self.min_ping_time {
            self.unanswered_since = None;
            self.next_ping_at =
                if self.is_synchronized() { next_regular_ping } else { now + PROBE_INTERVAL / 2 };
        } else if self.unanswered_since.is_some() {
            self.unanswered_since = Some(self.min_ping_time);
        }
    }

    /// A longer overload is expected to last longer, so a brief one suppresses few NACKs.
    pub fn record_overload(&mut self, now: LocalTime) {
        let Range { start, end } = self.overload_period;
        let start = if now - end > MAX_OVERLOAD_HOLD_TIME { now } else { start };
        let hold_time = (now - start).clamp(MIN_OVERLOAD_HOLD_TIME, MAX_OVERLOAD_HOLD_TIME);
        self.overload_period = start..now + hold_time;
    }

    /// Returns whether a NACK may be sent at `now`. If `is_paced`, a silent relay gets one
    /// datagram of NACKs per frame.
    pub fn try_record_nack(&mut self, now: LocalTime, is_paced: bool) -> bool {
        let is_outstanding = self.activity.datagram_at <= self.last_nack_at
            && self.last_nack_at < now
            && now - self.last_nack_at < FRAME_DURATION;
        let is_allowed = !(self.is_overloaded(now) || is_paced && is_outstanding);
        if is_allowed {
            self.last_nack_at = now;
        }
        is_allowed
    }

    pub fn has_overload_since_pong(&self) -> bool {
        self.overload_period.end > self.activity.pong_at
    }

    fn is_overloaded(&self, now: LocalTime) -> bool {
        now < self.overload_period.end
    }

    /// After two replies, the relay has received a clock echo and accepts frames.
    pub fn is_usable(&self) -> bool {
        self.pong_count >= 2
    }

    pub fn is_synchronized(&self) -> bool {
        self.pong_count >= INITIAL_PONG_COUNT
    }

    pub fn has_failed(&self) -> bool {
        self.missed_probe_count >= FAILURE_PROBE_COUNT
    }

    pub fn get_unanswered_duration(&self, now: LocalTime) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now - since)
    }
}
