//! What a listener holds for one talker's stream: jitter buffer, arrival statistics and NACK timers.

use std::time::Duration;

use quayvox_audio::{AudioTime, Bus, DelayTarget, InsertOutcome, Payload, Playout};
use quayvox_protocol::confinement::confine_panic;
use quayvox_protocol::datagram::{
    CaptureTime, Deadline, Delivery, FRAME_DURATION, Frame, RepairPolicy, SpeechLevel, Stamp,
    StreamId, get_sequence_distance,
};
use quayvox_protocol::time::LocalTime;

use super::arrivals::{ArrivalEstimator, Budget};
use super::gate::Gate;
use super::nack::NackTracker;
use crate::repair::{NackSchedule, PERIOD_TRANSIT, RepairPlan};
use crate::talk::MAX_SEND_OFFSET;

/// The share of each new estimate, as a divisor, that moves the mapping of the talker's clock.
const CLOCK_SMOOTHING_DIVISOR: i64 = 8;
/// How fast `Talker::capture_delay` rises per frame.
const CAPTURE_DELAY_STEP: Duration = Duration::from_millis(1);
/// Within a burst, the return to the deadline drops a frame, so it needs this much spare time.
const RETURN_MARGIN: Duration = Duration::from_millis(3);
/// Behind a full line, this leaves time for a batch, a short queue and one repair across the line.
const FULL_LINE_DEADLINE: Duration = Duration::from_millis(230);
/// A talker counts as speaking through the pauses between words.
const SPEECH_HOLD_TIME: Duration = Duration::from_secs(1);
/// A mapping is replaced when it is this old, or differs this much from a new estimate.
const CLOCK_MAPPING_LIFETIME_MICROS: i64 = 1_000_000;
const CLOCK_STEP_MICROS: i64 = 10_000;
/// The frames of `MAX_FRAME_AGE`. No frame that has yet to expire is overtaken by more.
const MAX_REORDERING_DISTANCE: i32 = 15;

pub(super) struct Talker {
    /// The stamp of the latest queued frame.
    pub stamp: Stamp,
    /// The smoothed local time of `stamp.capture_micros`. Two relays' estimates differ slightly.
    captured_at: LocalTime,
    /// When the latest queued frame arrived.
    pub received_at: LocalTime,
    /// The same for a frame that may be speech, or is a loud sound such as a signal tone.
    speech_received_at: LocalTime,
    /// Another stream with the same device tag, and when its first frame was rejected.
    pub other_stream: Option<(StreamId, LocalTime)>,
    pub playout: Playout<Stamp>,
    pub gate: Gate,
    /// The talker limit rejected the latest frame.
    pub is_left_out: bool,
    pub arrivals: ArrivalEstimator,
    pub nacks: NackTracker,
    pub delay: DelayTarget,
    pub nack_schedule: NackSchedule,
    /// The mouth-to-ear delay of the latest frame; `None` unless the talker is audible.
    pub played_delay: Option<Duration>,
    /// The delay of the talker's microphone buffer; `None` before the first frame.
    capture_delay: Option<Duration>,
    /// The time that the on-site deadline leaves for the network; `None` with another deadline.
    pub transit: Option<Duration>,
    /// The sound devices leave the network too little of the deadline.
    is_deadline_waived: bool,
}

impl Talker {
    pub fn new(
        now: LocalTime,
        stamp: Stamp,
        capture: CaptureTime,
        arrivals: ArrivalEstimator,
    ) -> Self {
        Self {
            stamp,
            captured_at: capture.estimate,
            received_at: now,
            speech_received_at: LocalTime::default(),
            other_stream: None,
            playout: Playout::new(None),
            arrivals,
            gate: Gate::default(),
            is_left_out: false,
            nacks: NackTracker::default(),
            delay: DelayTarget::default(),
            nack_schedule: NackSchedule::default(),
            played_delay: None,
            capture_delay: None,
            transit: None,
            is_deadline_waived: false,
        }
    }

    /// Queues `frame`. Loss is repaired only if `is_routed`; the gate decides at playout. Returns
    /// whether the frame was new, and not yet overtaken.
    pub fn insert_frame(
        &mut self,
        now: LocalTime,
        (frame, capture): (&Frame<'_>, CaptureTime),
        budget: Budget,
        plan: &RepairPlan,
        is_routed: bool,
    ) -> bool {
        let stamp = frame.stamp;
        let mut budget = budget;
        // A batch's delay returns to 0 with its last frame; that of the talker's own buffer stays.
        let send_delay = stamp.get_next_send_delay();
        let max_delay = match self.capture_delay {
            _ if send_delay >= FRAME_DURATION * RepairPolicy::LINE_FRAMES_PER_DATAGRAM.into() => {
                send_delay
            }
            None if plan.policy.frames_per_datagram <= 1 => send_delay,
            delay => delay.unwrap_or_default() + CAPTURE_DELAY_STEP,
        };
        let capture_delay = *self.capture_delay.insert(send_delay.min(max_delay));
        let fixed_delay = FRAME_DURATION + capture_delay + budget.lead_time;
        let is_batched = plan.policy.frames_per_datagram > 1 && self.gate.bus != Bus::Protected
            || send_delay >= FRAME_DURATION;
        let needs_period = is_batched || self.arrivals.is_batched() || plan.needs_period_for_repair;
        // `capture_delay` includes the offset by which a talker in a crowded cell avoids collisions.
        let min_transit = plan.transits.min_transit.max(
            (PERIOD_TRANSIT * needs_period.into())
                .saturating_sub(capture_delay.min(MAX_SEND_OFFSET)),
        );
        let margin = RETURN_MARGIN * (self.is_deadline_waived && stamp.burst_index > 0).into();
        let transit =
            budget.deadline.checked_sub(fixed_delay).filter(|time| *time >= min_transit + margin);
        self.transit = transit.filter(|_| budget.kind == Deadline::OnSite);
        self.is_deadline_waived = transit.is_none();
        if self.is_deadline_waived {
            budget.is_waived = true;
            // The speech is late anyway, so the network gets the time that cheap repair needs.
            budget.deadline = fixed_delay
                + plan.transits.hold_offset.saturating_sub(capture_delay)
                + Deadline::OnSite.get_max_transit();
        }
        if plan.is_line_full {
            budget.deadline = budget.deadline.max(FULL_LINE_DEADLINE);
        }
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
        // A paused relay's backlog, which the standby has already delivered, is not jitter.
        if is_first_copy || age < self.delay.limit {
            // A repair that has only overtaken a delayed original needs no further playout delay.
            let needs_delay =
                plan.is_lossy || age > FRAME_DURATION + plan.get_hold() + plan.round_trip.p50;
            self.arrivals.record_copy(
                age,
                frame.delivery,
                frame.is_recovered && needs_delay,
                budget,
            );
        }
        if !is_first_copy {
            return false;
        }
        if !frame.is_recovered && !matches!(frame.delivery, Delivery::Redundant | Delivery::Repair)
        {
            self.arrivals.record_first_copy(now, age, budget);
        }
        self.arrivals.record_batching(is_batched);
        let previous_limit = self.delay.limit;
        (self.delay, self.nack_schedule) = self.arrivals.compute_timing(budget, plan);
        // NACKs for frames that only wait at the relay would overload it again.
        if plan.has_recent_overload && self.gate.bus == Bus::Normal {
            let NackSchedule { first_age, final_age, nack_count, .. } = &mut self.nack_schedule;
            (*first_age, *nack_count) = ((*first_age).max(*final_age), (*nack_count).min(1));
        }
        // The limit varies with each relay's clock error, and must not drop under a queued first frame.
        if is_starting {
            self.delay.limit = self.delay.limit.max(previous_limit);
        }
        if is_routed {
            self.nacks.record_frame(&stamp, captured_at, self.nack_schedule);
        }
        if outcome == InsertOutcome::Queued {
            (self.stamp, self.captured_at, self.received_at) = (stamp, captured_at, now);
            if stamp.level.may_be_speech() || stamp.level == SpeechLevel::new(0.0, false) {
                self.speech_received_at = now;
            }
        }
        outcome == InsertOutcome::Queued
    }

    /// Returns whether both streams have captured a frame since the listener saw both, which a
    /// restart does not explain. `capture` is that of a frame of `stream`.
    pub fn is_concurrent(&self, stream: StreamId, capture: CaptureTime) -> bool {
        self.other_stream.is_some_and(|(other, seen_at)| {
            other == stream
                && self.captured_at.min(capture.get_earliest()) > seen_at + FRAME_DURATION
        })
    }

    /// Returns whether a faulty frame has moved the high-water mark far past `sequence`.
    pub fn has_jumped_past(&self, sequence: u32) -> bool {
        self.playout
            .get_high_water_mark()
            .is_some_and(|mark| get_sequence_distance(sequence, mark) < -MAX_REORDERING_DISTANCE)
    }

    pub fn is_speaking(&self, now: LocalTime) -> bool {
        !self.playout.is_idle() && now - self.speech_received_at < SPEECH_HOLD_TIME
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

    /// Returns `None`, and frees the jitter buffer, if `operation` panics.
    pub fn confine_panic<T>(&mut self, operation: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let result = confine_panic(|| operation(self));
        if result.is_none() {
            self.release_buffer();
        }
        result
    }

    /// Frees the jitter buffer, and keeps the high-water mark.
    pub fn release_buffer(&mut self) {
        self.playout = Playout::new(self.playout.get_high_water_mark());
        self.nacks.cancel_timers();
    }
}
