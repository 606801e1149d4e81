//! What a listener holds for one talker's stream: jitter buffer, path statistics and NACK timers.

use std::time::Duration;

use quayvox_audio::{AudioTime, CodecMode, DelayTarget, InsertOutcome, Payload, Playout};
use quayvox_protocol::datagram::{CaptureTime, Delivery, Frame, Stamp};
use quayvox_protocol::time::LocalTime;

use super::gate::Gate;
use super::nack::NackTracker;
use super::path::{Budget, NackSchedule, PathEstimator};
use crate::connection::LinkEstimator;

/// The share of each new estimate, as a divisor, that moves the mapping of the talker's clock.
const CLOCK_SMOOTHING_DIVISOR: i64 = 8;
/// A mapping is replaced when it is this old, or differs this much from a new estimate.
const CLOCK_MAPPING_LIFETIME_MICROS: i64 = 1_000_000;
const CLOCK_STEP_MICROS: i64 = 10_000;

pub(super) struct Talker {
    /// The stamp of the latest queued frame.
    pub stamp: Stamp,
    /// The smoothed local time of `stamp.capture_micros`. Two relays' estimates differ slightly.
    captured_at: LocalTime,
    /// When the latest queued frame arrived.
    pub received_at: LocalTime,
    pub playout: Playout<Stamp>,
    pub gate: Gate,
    pub path: PathEstimator,
    pub nacks: NackTracker,
    pub delay: DelayTarget,
    pub nack_schedule: NackSchedule,
    /// The mouth-to-ear delay of the latest frame; `None` unless the talker is audible.
    pub played_delay: Option<Duration>,
}

impl Talker {
    pub fn new(now: LocalTime, stamp: Stamp, capture: CaptureTime, path: PathEstimator) -> Self {
        Self {
            stamp,
            captured_at: capture.estimate,
            received_at: now,
            playout: Playout::new(CodecMode::default(), None),
            path,
            gate: Gate::default(),
            nacks: NackTracker::default(),
            delay: DelayTarget::default(),
            nack_schedule: NackSchedule::default(),
            played_delay: None,
        }
    }

    /// Queues `frame`. Loss is repaired only if `is_routed`; the gate decides at playout.
    pub fn insert_frame(
        &mut self,
        now: LocalTime,
        (frame, capture): (&Frame<'_>, CaptureTime),
        budget: Budget,
        link: &LinkEstimator,
        is_routed: bool,
    ) {
        let stamp = frame.stamp;
        let captured_at = self.smooth_capture_time(&stamp, capture.estimate).min(now);
        let age = now - captured_at;
        let is_starting = self.playout.is_burst_pending();
        let outcome = self.playout.insert_frame(quayvox_audio::Frame {
            tag: stamp,
            sequence: stamp.sequence,
            capture_time: AudioTime::from_micros(captured_at.as_micros()),
            expiry_time: AudioTime::from_micros((capture.estimate + budget.max_delay).as_micros()),
            starts_burst: stamp.burst_index == 0,
            ends_burst: stamp.is_last,
            payload: Payload::from_bytes(frame.payload).unwrap_or(Payload::EMPTY),
        });
        let is_first_copy = matches!(outcome, InsertOutcome::Queued | InsertOutcome::Late);
        let is_late = age + budget.lead_time > budget.deadline;
        // A paused relay's backlog, which the standby has already delivered, is not jitter.
        if is_first_copy || age < self.delay.limit {
            self.path.record_copy(age, frame.delivery, frame.is_recovered);
        }
        if !is_first_copy {
            return;
        }
        let is_repair =
            frame.is_recovered || matches!(frame.delivery, Delivery::Redundant | Delivery::Repair);
        self.path.record_lateness(is_late, is_repair);
        let previous_limit = self.delay.limit;
        (self.delay, self.nack_schedule) = self.path.compute_timing(budget, link);
        // The limit varies with each relay's clock error, and must not drop under a queued first frame.
        if is_starting {
            self.delay.limit = self.delay.limit.max(previous_limit);
        }
        if is_routed {
            let is_timely_repair =
                frame.delivery == Delivery::Repair && age + budget.lead_time <= self.delay.limit;
            self.nacks.record_frame(now, &stamp, captured_at, self.nack_schedule, is_timely_repair);
        }
        if outcome == InsertOutcome::Queued {
            (self.stamp, self.captured_at, self.received_at) = (stamp, captured_at, now);
        }
    }

    fn smooth_capture_time(&self, stamp: &Stamp, estimate: LocalTime) -> LocalTime {
        let elapsed =
            i64::from(stamp.capture_micros.wrapping_sub(self.stamp.capture_micros) as i32);
        let predicted = self.captured_at.add_signed_micros(elapsed);
        let error = estimate.signed_micros_since(predicted);
        if elapsed.abs() > CLOCK_MAPPING_LIFETIME_MICROS || error.abs() > CLOCK_STEP_MICROS {
            return estimate;
        }
        predicted.add_signed_micros(error / CLOCK_SMOOTHING_DIVISOR)
    }

    /// Frees the jitter buffer, and keeps the high-water mark.
    pub fn release_buffer(&mut self) {
        self.playout = Playout::new(CodecMode::default(), self.playout.get_high_water_mark());
        self.nacks.cancel_timers();
    }
}
