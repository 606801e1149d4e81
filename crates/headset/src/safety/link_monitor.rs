//! Whether this headset's link could carry speech, and reliable messages such as an emergency.

use std::time::Duration;

use quayvox_protocol::datagram::{CaptureTime, FIXED_SPEECH_DELAY, MAX_FRAME_AGE};
use quayvox_protocol::time::LocalTime;

/// The time allowed for the first attachment, which includes a handshake.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The interval doubles from this value. A repeat exposes a lost packet to the transport's loss
/// detection, whose own timer backs off during an outage.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(150);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(400);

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
    probe: Option<PendingProbe>,
    /// See `Attached::answers_probes`.
    are_probes_answered: bool,
}

impl LinkMonitor {
    pub fn new(now: LocalTime) -> Self {
        Self { started_at: now, confirmed_at: None, probe: None, are_probes_answered: false }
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

    pub fn record_attachment(&mut self, answers_probes: bool) {
        (self.are_probes_answered, self.probe) = (answers_probes, None);
    }

    pub fn record_probe_reply(&mut self) {
        self.probe = None;
    }

    /// Starts a check that reliable messages pass, unless one is running. If it returns true, the
    /// caller sends the first probe with its own message, so that they share a datagram.
    pub fn start_probe(&mut self, now: LocalTime) -> bool {
        let is_started = self.are_probes_answered && self.probe.is_none();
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
        self.probe.as_ref().map_or(speech_deadline, |probe| probe.deadline.min(speech_deadline))
    }
}
