//! One path, from one local link to one relay: when to ping it, and whether it answers in time.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::datagram::estimator::LossCounter;
use quayvox_protocol::datagram::{Deadline, Delivery, FrameId};
use quayvox_protocol::time::LocalTime;

/// Per relay, so a headset with two relays pings three times a second.
pub(super) const PING_INTERVAL: Duration = Duration::from_millis(660);
/// The shortest interval between the *probes* that follow an unanswered ping.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(25);
/// A path with a ping unanswered for this long is not live, whatever the cause.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// Pings follow each other at the probe rate until this many replies have synchronized the clocks.
const INITIAL_PONG_COUNT: u32 = 8;
/// The *misses* that make a path failed if they are consecutive, or else slow. A miss is a ping
/// that is unanswered or late while another path answers in time, so a link outage causes none.
const MAX_MISS_COUNT: u32 = 8;
const MAX_QUEUED_RECORDS: usize = 256;

/// A record to send. Frames are named by sequence, and read from the uplink cache when sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outgoing {
    Frame {
        sequence: u32,
        delivery: Delivery,
    },
    Nack(FrameId),
    End(FrameId),
    NotForwarded(FrameId),
    Ping,
    /// Ends the datagram, so that the next copy of a frame is not lost with the previous one.
    Boundary,
}

/// What the other paths show about the time in which this one should have answered.
#[derive(Clone, Copy, Default)]
pub(super) struct Comparison {
    pub pong_at: LocalTime,
    /// The other relay has reported that this one has failed, since it was last heard.
    pub is_failure_reported: bool,
    /// When the oldest ping was sent that is unanswered on a link with no datagram since.
    pub link_silent_since: Option<LocalTime>,
    /// The best current round trip to the same site.
    pub round_trip: Option<Duration>,
}

#[derive(Debug, Default)]
pub(crate) struct Path {
    pub outbox: VecDeque<Outgoing>,
    pub(super) datagram_at: LocalTime,
    pub(super) pong_at: LocalTime,
    pub(super) last_ping_at: LocalTime,
    pub(super) next_ping_at: LocalTime,
    pub(super) uplink_loss: LossCounter,
    pub(super) downlink_loss: LossCounter,
    /// Repair would not have helped the datagrams that the loss counters have yet to confirm.
    pub(super) is_loss_unrepairable: bool,
    /// `OutageDetector::get_timely_count` at the latest pong's loss totals.
    pub(super) timely_count_at_pong: u32,
    /// When the oldest unanswered ping was sent.
    pub(super) unanswered_since: Option<LocalTime>,
    /// Only a reply to a ping sent at or after this time ends the probing.
    min_ping_time: LocalTime,
    unanswered_count: u32,
    pong_count: u32,
    /// Before it was dormant. Half as many replies then synchronize it again.
    was_synchronized: bool,
    /// Until this time, probes follow each other quickly and whatever the budget.
    pub(super) verified_until: LocalTime,
    /// Of the two latest replies, the newest first.
    round_trips: [Duration; 2],
    consecutive_miss_count: u32,
    /// Each timely reply cancels two of these misses.
    recent_miss_count: u32,
    is_slow: bool,
    /// The site's other relays are gone, so the next silence is more likely a fault than an outage.
    pub(super) is_last_of_site: bool,
}

impl Path {
    pub fn enqueue(&mut self, record: Outgoing) {
        if self.outbox.len() < MAX_QUEUED_RECORDS {
            self.outbox.push_back(record);
        }
    }

    /// Pings at once, and probes until that ping or a later one is answered.
    pub(super) fn announce_change(&mut self, now: LocalTime) {
        if !self.has_failed() {
            self.next_ping_at = now;
        }
        self.min_ping_time = now;
    }

    /// Pings at `time` or as soon as the probe rate allows, unless a ping is unanswered.
    pub(super) fn request_ping(&mut self, time: LocalTime) {
        if !self.is_probing() {
            self.advance_ping(time);
        }
    }

    /// Like `request_ping`, and also cuts a backoff short.
    pub(super) fn advance_ping(&mut self, time: LocalTime) {
        self.next_ping_at = self.next_ping_at.min(time.max(self.last_ping_at + PROBE_INTERVAL));
    }

    /// Pings whatever the budget: once, and then quickly for `duration` while there is no reply.
    pub(super) fn verify(&mut self, now: LocalTime, duration: Duration) {
        self.advance_ping(now);
        self.verified_until = self.next_ping_at + duration.max(Duration::from_millis(1));
    }

    /// Activates a dormant path. Unless `is_live`, it takes two replies to become live, as a new one does.
    pub(super) fn restart(&mut self, now: LocalTime, is_live: bool) {
        self.was_synchronized |= self.is_synchronized();
        self.pong_count = if is_live { 2 } else { 0 };
        (self.unanswered_since, self.unanswered_count, self.consecutive_miss_count) = (None, 0, 0);
        (self.recent_miss_count, self.is_slow, self.is_last_of_site) = (0, false, false);
        self.announce_change(now);
    }

    pub(super) fn record_failure(&mut self, now: LocalTime) {
        // The verdict may be wrong, and this ping follows the rush of the failover.
        self.next_ping_at = now + SILENCE_TIMEOUT / 2;
        self.consecutive_miss_count = MAX_MISS_COUNT;
    }

    /// Records that the latest ping, if it is unanswered, has timed out.
    pub(super) fn record_timeout(&mut self, others: Comparison, is_link_lossy: bool) {
        // Fewer pings suffice to confirm the other relay's report.
        if others.is_failure_reported && self.unanswered_count >= 2 + u32::from(is_link_lossy) {
            self.consecutive_miss_count = MAX_MISS_COUNT;
        } else if self.is_probing() && others.pong_at > self.last_ping_at {
            self.consecutive_miss_count += 1;
            self.record_timeliness(false);
        }
    }

    /// Records a ping, which is repeated after `timeout` unless it is answered.
    pub(super) fn record_ping(&mut self, now: LocalTime, timeout: Duration, others: Comparison) {
        self.unanswered_since.get_or_insert(
            others.link_silent_since.map_or(now, |since| since.max(now - SILENCE_TIMEOUT / 2)),
        );
        self.last_ping_at = now;
        self.unanswered_count += 1;
        self.next_ping_at =
            now + timeout.max(self.get_recent_round_trip().min(SILENCE_TIMEOUT / 3));
    }

    /// Records a reply. The next regular ping is sent at `next_regular_ping`.
    pub(super) fn record_pong(
        &mut self,
        now: LocalTime,
        ping_sent_at: LocalTime,
        next_regular_ping: LocalTime,
        others: Comparison,
    ) {
        let round_trip = now - ping_sent_at;
        let tolerance = Deadline::OnSite.get_max_transit() / 2;
        let is_timely = others.round_trip.is_none_or(|other| round_trip <= other + tolerance);
        // After a stall, a run of probes is answered at once.
        if ping_sent_at >= self.pong_at {
            self.record_timeliness(is_timely);
        }
        self.pong_at = now;
        self.round_trips = [round_trip, self.round_trips[0]];
        (self.unanswered_count, self.consecutive_miss_count) = (0, 0);
        self.pong_count = self.pong_count.saturating_add(1);
        if ping_sent_at >= self.min_ping_time {
            self.unanswered_since = None;
            let needs_samples = !self.is_synchronized() || !is_timely && self.is_suspect();
            // The second reply makes the path live, so speech waits for it.
            self.next_ping_at = if self.pong_count == 1 && round_trip < SILENCE_TIMEOUT / 3 {
                now
            } else if needs_samples {
                now + (round_trip * 2).clamp(PROBE_INTERVAL / 2, PING_INTERVAL / 2)
            } else {
                next_regular_ping
            };
        } else if self.is_probing() {
            self.unanswered_since = Some(self.min_ping_time);
        }
    }

    fn record_timeliness(&mut self, is_timely: bool) {
        let count = self.recent_miss_count.saturating_add_signed(if is_timely { -2 } else { 1 });
        self.recent_miss_count = count.min(MAX_MISS_COUNT);
        self.is_slow = count >= MAX_MISS_COUNT || self.is_slow && count > 0;
    }

    /// Returns whether the other paths must be pinged too, to show whether the fault is this one's.
    pub(super) fn is_suspect(&self) -> bool {
        !self.has_failed()
            && (self.unanswered_count > 2 || !self.is_slow && self.recent_miss_count >= 2)
    }

    pub fn enqueue_ping(&mut self) {
        if !self.outbox.contains(&Outgoing::Ping) {
            self.enqueue(Outgoing::Ping);
        }
    }

    pub(super) fn get_latest_round_trip(&self) -> Duration {
        self.round_trips[0]
    }

    /// Returns the lesser of the two latest round trips, so that one delayed pong has no effect. It is
    /// at most `SILENCE_TIMEOUT`, above which no speech passes.
    pub(super) fn get_recent_round_trip(&self) -> Duration {
        self.round_trips[0].min(self.round_trips[1]).min(SILENCE_TIMEOUT)
    }

    /// Returns the latest round trip, unless the path has stopped answering.
    pub(super) fn get_current_round_trip(&self, now: LocalTime) -> Option<Duration> {
        self.is_live(now).then(|| self.round_trips[0].max(self.get_unanswered_duration(now)))
    }

    pub(super) fn get_unanswered_duration(&self, now: LocalTime) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub(super) fn is_probing(&self) -> bool {
        self.unanswered_since.is_some()
    }

    pub(super) fn is_synchronized(&self) -> bool {
        self.pong_count >= INITIAL_PONG_COUNT >> u32::from(self.was_synchronized)
    }

    /// After two replies, the relay has received a clock echo and accepts frames.
    pub(super) fn is_live(&self, now: LocalTime) -> bool {
        self.pong_count >= 2 && !self.is_silent(now)
    }

    /// Returns whether the next ping makes the path live or announces a change, and follows few
    /// unanswered ones.
    pub(super) fn has_urgent_ping(&self) -> bool {
        let is_announcing =
            self.min_ping_time >= self.unanswered_since.unwrap_or(self.last_ping_at);
        (self.pong_count < 2 || is_announcing) && self.unanswered_count < 4
    }

    pub(super) fn is_slow(&self) -> bool {
        self.is_slow
    }

    pub(super) fn is_silent(&self, now: LocalTime) -> bool {
        self.has_failed() || self.get_silence_deadline().is_some_and(|deadline| deadline <= now)
    }

    fn get_silence_deadline(&self) -> Option<LocalTime> {
        Some(self.unanswered_since? + SILENCE_TIMEOUT / (1 + u32::from(self.is_last_of_site)))
    }

    pub(super) fn poll_timeout(&self, now: LocalTime) -> LocalTime {
        let deadline = self.get_silence_deadline().filter(|deadline| *deadline > now);
        deadline.map_or(self.next_ping_at, |deadline| deadline.min(self.next_ping_at))
    }

    pub(super) fn has_failed(&self) -> bool {
        self.consecutive_miss_count >= MAX_MISS_COUNT
    }
}
