//! Whether this headset's link could carry speech, and reliable messages such as an emergency.

use std::time::Duration;

use quayvox_protocol::datagram::{CaptureTime, FIXED_SPEECH_DELAY, LinkIndex, MAX_FRAME_AGE};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;

/// The time allowed for the first attachment, which includes a handshake.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The interval doubles from this value. A repeat exposes a lost packet to the transport's loss
/// detection, whose own timer backs off during an outage.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(150);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(400);

/// An interval is lossy if it had speech, and one direction lost three quarters of its datagrams.
const MIN_LOSS_INTERVAL: Duration = Duration::from_millis(500);
const MIN_SPEECH_DATAGRAM_COUNT: i32 = 16;
/// One short outage makes at most two intervals lossy.
const LOSSY_INTERVAL_LIMIT: u32 = 3;

/// The totals of the primary's session at a pong.
#[derive(Clone, Copy)]
pub(super) struct DatagramCounts {
    pub connection: ConnectionId,
    pub link: LinkIndex,
    pub time: LocalTime,
    /// (received, expected) on the uplink, and then on the downlink.
    pub counts: [(u32, u32); 2],
}

/// A `HeadsetMessage::Probe` that no relay has answered.
struct PendingProbe {
    deadline: LocalTime,
    repeats_at: LocalTime,
    interval: Duration,
}

pub(crate) struct LinkMonitor {
    started_at: LocalTime,
    /// The latest pong whose path was fast enough for speech in both directions.
    confirmed_at: Option<LocalTime>,
    interval_start: Option<DatagramCounts>,
    /// Consecutive, up to the latest.
    lossy_interval_count: u32,
    probe: Option<PendingProbe>,
    /// Until then, only `STARTUP_TIMEOUT` applies.
    has_attached: bool,
}

impl LinkMonitor {
    pub fn new(now: LocalTime) -> Self {
        Self {
            started_at: now,
            confirmed_at: None,
            interval_start: None,
            lossy_interval_count: 0,
            probe: None,
            has_attached: false,
        }
    }

    /// `pong_sent_at` is the link clock's estimate.
    pub fn record_pong(
        &mut self,
        now: LocalTime,
        ping_sent_at: LocalTime,
        pong_sent_at: CaptureTime,
    ) {
        let transit = (now - pong_sent_at.estimate).max(pong_sent_at.estimate - ping_sent_at);
        let error = Duration::from_micros(pong_sent_at.error_micros.into());
        if (transit + error).min(now - ping_sent_at) + FIXED_SPEECH_DELAY <= MAX_FRAME_AGE {
            self.confirmed_at = Some(now);
        }
    }

    /// Detects a link that passes pings, because they are small or retried, but not speech.
    pub(super) fn record_counts(&mut self, end: DatagramCounts) {
        if let Some(start) = self
            .interval_start
            .filter(|start| (start.connection, start.link) == (end.connection, end.link))
        {
            if end.time - start.time < MIN_LOSS_INTERVAL {
                return;
            }
            let is_lossy = start.counts.iter().zip(end.counts).any(|(start, end)| {
                let received_count = end.0.wrapping_sub(start.0) as i32;
                let expected_count = end.1.wrapping_sub(start.1) as i32;
                expected_count >= MIN_SPEECH_DATAGRAM_COUNT && received_count <= expected_count / 4
            });
            self.lossy_interval_count = if is_lossy { self.lossy_interval_count + 1 } else { 0 };
        }
        self.interval_start = Some(end);
    }

    pub fn record_attachment(&mut self) {
        (self.has_attached, self.probe) = (true, None);
    }

    pub fn record_probe_reply(&mut self) {
        self.probe = None;
    }

    /// Starts a check that reliable messages pass, unless one is running. If it returns true, the
    /// caller sends the first probe with its own message, so that they share a datagram.
    pub fn start_probe(&mut self, now: LocalTime) -> bool {
        let is_started = self.has_attached && self.probe.is_none();
        if is_started {
            let (deadline, interval) = (now + PROBE_TIMEOUT, MIN_PROBE_INTERVAL);
            self.probe = Some(PendingProbe { deadline, repeats_at: now + interval, interval });
        }
        is_started
    }

    /// Returns whether to send a probe at `now`.
    pub fn take_due_probe(&mut self, now: LocalTime) -> bool {
        let Some(probe) = self.probe.as_mut().filter(|probe| probe.repeats_at <= now) else {
            return false;
        };
        probe.repeats_at = now + probe.interval;
        probe.interval = (probe.interval * 2).min(MAX_PROBE_INTERVAL);
        true
    }

    /// Returns whether the pending probe has used a third of its time.
    pub fn is_probe_overdue(&self, now: LocalTime) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.deadline - now <= PROBE_TIMEOUT * 2 / 3)
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.probe.as_ref().map(|probe| probe.repeats_at)
    }

    pub fn carries_speech(&self, now: LocalTime, link_timeout: Duration) -> bool {
        self.confirmed_at.is_some_and(|time| now < time + link_timeout)
    }

    /// Returns when the link counts as unable to carry speech or messages, unless it is confirmed first.
    pub fn get_deadline(&self, link_timeout: Duration) -> LocalTime {
        let speech_deadline =
            self.confirmed_at.map_or(self.started_at + STARTUP_TIMEOUT, |time| time + link_timeout);
        let lossy_at =
            self.interval_start.filter(|_| self.lossy_interval_count >= LOSSY_INTERVAL_LIMIT);
        let others =
            [self.probe.as_ref().map(|probe| probe.deadline), lossy_at.map(|start| start.time)];
        others.into_iter().flatten().fold(speech_deadline, Ord::min)
    }
}
