//! Heartbeat timing and failure detection for one trunk.
//!
//! An idle trunk carries one heartbeat per second. A relay *monitors* a trunk while speech depends
//! on the peer: its heartbeats then request the fast rate, and a short silence counts as a failure.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

use crate::worker::Condition;

pub(super) const MESH_FAST_INTERVAL: Duration = Duration::from_millis(10);
/// The second ingress already carries each frame, so no gap waits for this detection.
pub(super) const REMOTE_FAST_INTERVAL: Duration = Duration::from_millis(100);
/// See `Heartbeat::requests_keep_alives`.
pub(super) const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(20);
/// The silence that counts as a failure, in fast intervals.
const MISSED_HEARTBEAT_COUNT: u32 = 3;
/// Standbys cover a shorter silence, and a failure makes the peer's headsets leave it.
pub(super) const MIN_FAILURE_SILENCE: Duration = Duration::from_millis(120);
/// The heartbeat interval of a monitoring relay, and the shortest of a trunk that is down.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long monitoring, and a request for the fast rate, last without renewal.
const LEASE_DURATION: Duration = Duration::from_millis(350);
/// An idle trunk is probed once a heartbeat is overdue, and is down after this much silence.
const IDLE_TIMEOUT: Duration = Duration::from_millis(1450);
/// Shared by all trunks that are down, so that congestion does not sustain itself.
const MAX_PROBES_PER_SECOND: u32 = 200;
/// Deadlines are multiples of this, so that many trunks share one wake-up.
const TIMER_GRANULARITY_MICROS: u64 = 10_000;

pub(super) struct FailureDetector {
    pub fast_interval: Duration,
    pub trunk_count: u32,
    /// The peer's headsets have fallen back to this site, and need the line themselves.
    pub is_peer_stopped: bool,
    pub round_trip: Duration,
    /// Until this time, heartbeats request keep-alives.
    pub watched_until: LocalTime,
    /// When the peer expects the next datagram, if it requests keep-alives.
    keep_alive_at: Option<LocalTime>,
    is_receiving: bool,
    /// What the stall detector has concluded from the current silence.
    pub silence_condition: Condition,
    pub last_received: LocalTime,
    last_heartbeat_sent: LocalTime,
    monitored_since: LocalTime,
    restarted_at: LocalTime,
    monitored_until: LocalTime,
    fast_rate_until: LocalTime,
}

impl FailureDetector {
    pub fn new(now: LocalTime, fast_interval: Duration) -> Self {
        Self {
            fast_interval,
            trunk_count: 1,
            is_peer_stopped: false,
            round_trip: Duration::ZERO,
            watched_until: now,
            keep_alive_at: None,
            is_receiving: false,
            silence_condition: Condition::Running,
            last_received: now,
            last_heartbeat_sent: now,
            monitored_since: now,
            restarted_at: now,
            monitored_until: now,
            // Gives the link's clock its first samples.
            fast_rate_until: now + PROBE_INTERVAL,
        }
    }

    pub fn is_receiving(&self) -> bool {
        self.is_receiving
    }

    pub fn get_silence(&self, now: LocalTime) -> Duration {
        now - self.last_received
    }

    pub fn is_monitoring(&self, now: LocalTime) -> bool {
        now < self.monitored_until
    }

    pub fn has_fast_rate(&self, now: LocalTime) -> bool {
        now < self.fast_rate_until
    }

    /// Returns the time from which the silence of a monitored peer counts.
    pub fn get_silence_start(&self) -> LocalTime {
        self.last_received.max(self.monitored_since + self.round_trip)
    }

    pub fn record_datagram(&mut self, now: LocalTime, round_trip: Duration) {
        (self.is_receiving, self.silence_condition) = (true, Condition::Running);
        self.last_received = now;
        self.round_trip = round_trip;
    }

    pub fn record_heartbeat_sent(&mut self, now: LocalTime) {
        self.last_heartbeat_sent = now;
    }

    /// Call it for each datagram that is sent, or queued as a heartbeat.
    pub fn schedule_keep_alive(&mut self, now: LocalTime, is_requested: bool) {
        let time = round_down(now + KEEP_ALIVE_INTERVAL, KEEP_ALIVE_INTERVAL / 2);
        self.keep_alive_at = (is_requested && self.is_receiving).then_some(time);
    }

    /// Returns whether the fast rate was off.
    pub fn grant_fast_rate(&mut self, now: LocalTime) -> bool {
        std::mem::replace(&mut self.fast_rate_until, now + LEASE_DURATION) <= now
    }

    /// Returns whether monitoring was off.
    pub fn renew_monitoring(&mut self, now: LocalTime) -> bool {
        let was_off = !self.is_monitoring(now);
        if was_off {
            (self.monitored_since, self.restarted_at) = (now, now);
        }
        self.monitored_until = now + LEASE_DURATION + self.round_trip;
        was_off
    }

    /// Gives the peer new time to be heard before it counts as failed.
    pub fn restart_timeout(&mut self, now: LocalTime) {
        self.restarted_at = now;
    }

    pub fn check_silence(&mut self, now: LocalTime) {
        self.is_receiving &= now < self.get_silence_deadline(now);
    }

    /// Returns whether an idle trunk's heartbeat is overdue.
    pub fn is_suspecting(&self, now: LocalTime) -> bool {
        self.is_receiving && now >= self.get_suspicion_time()
    }

    fn get_suspicion_time(&self) -> LocalTime {
        self.last_received + IDLE_INTERVAL + PROBE_INTERVAL / 2
    }

    pub fn is_heartbeat_due(&self, now: LocalTime) -> bool {
        now >= self.get_heartbeat_deadline(now)
            || self.keep_alive_at.is_some_and(|time| time <= now)
    }

    /// Returns whether a datagram with frames should carry the heartbeat, which would otherwise be
    /// due before the next frames.
    pub fn is_heartbeat_imminent(&self, now: LocalTime) -> bool {
        now + (self.fast_interval / 2) >= self.get_heartbeat_deadline(now)
    }

    /// Returns a time after `now` at which to call `check_silence` and `is_heartbeat_due`.
    pub fn get_next_deadline(&self, now: LocalTime) -> LocalTime {
        let mut deadline = self.get_heartbeat_deadline(now);
        deadline = deadline.min(self.keep_alive_at.unwrap_or(deadline));
        if self.is_receiving {
            deadline = deadline.min(self.get_silence_deadline(now));
            if !self.is_suspecting(now) {
                deadline = deadline.min(self.get_suspicion_time());
            }
            if self.is_monitoring(now) {
                deadline = deadline.min(round_down(now + self.fast_interval, self.fast_interval));
            }
        }
        let micros = deadline.as_micros().max(now.as_micros() + 1);
        LocalTime::from_micros(micros.next_multiple_of(TIMER_GRANULARITY_MICROS))
    }

    fn get_silence_deadline(&self, now: LocalTime) -> LocalTime {
        if self.is_monitoring(now) {
            let timeout = self.fast_interval * MISSED_HEARTBEAT_COUNT;
            (self.get_silence_start() + timeout.max(MIN_FAILURE_SILENCE))
                .max(self.restarted_at + self.round_trip + timeout)
        } else {
            (self.last_received + IDLE_TIMEOUT).max(self.restarted_at + LEASE_DURATION)
        }
    }

    fn get_heartbeat_deadline(&self, now: LocalTime) -> LocalTime {
        let is_monitoring = self.is_monitoring(now);
        // The request for the fast rate may have been lost.
        let is_overdue = is_monitoring
            && self.is_receiving
            && self.get_silence(now) > self.fast_interval * 3 / 2;
        let interval = if self.has_fast_rate(now) || is_overdue {
            self.fast_interval
        } else if is_monitoring || self.is_suspecting(now) {
            PROBE_INTERVAL
        } else if !self.is_receiving && !self.is_peer_stopped {
            (IDLE_INTERVAL * self.trunk_count / MAX_PROBES_PER_SECOND)
                .clamp(PROBE_INTERVAL, IDLE_INTERVAL)
        } else {
            IDLE_INTERVAL
        };
        // All trunks with one interval share a wake-up. A heartbeat may have been sent early.
        round_down(self.last_heartbeat_sent + self.fast_interval / 2 + interval, interval)
    }
}

fn round_down(time: LocalTime, interval: Duration) -> LocalTime {
    LocalTime::from_micros(time.as_micros() - time.as_micros() % interval.as_micros() as u64)
}
