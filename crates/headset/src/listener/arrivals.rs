//! The arrival statistics of one talker, and the playout delay derived from them. An *age* runs
//! from the capture of a frame's first sample. See `journal/jitter-buffer.md`.

use std::time::Duration;

use quayvox_audio::DelayTarget;
use quayvox_protocol::datagram::estimator::{QuantileWindow, Quantiles};
use quayvox_protocol::datagram::{Deadline, Delivery, FRAME_DURATION, RepairPolicy};
use quayvox_protocol::time::LocalTime;

use crate::repair::{NackSchedule, RepairPlan};

const MIN_SAMPLE_COUNT: u64 = 16;
/// How far past its play time the first frame of a batch may arrive without extending the delay.
const BATCH_GRACE: Duration = Duration::from_millis(10);
/// The same, to play whole.
const BATCH_TOLERANCE: Duration = Duration::from_millis(3);
const MIN_SPREAD: Duration = Duration::from_millis(1);
/// What an earlier queue in one direction of a line between sites adds to the clock error.
const LINE_CLOCK_ERROR: Duration = Duration::from_millis(4);
/// Keeps the schedule clear of `Budget::max_delay`, which varies from frame to frame.
const EXPIRY_MARGIN: Duration = Duration::from_millis(10);
/// Over two clean Wi-Fi hops, with the wait for an output block.
const MIN_TRANSIT: Duration = Duration::from_millis(10);
/// A stream counts as lossy for this many frames after an earlier hop repaired a frame.
const LOSSY_FRAME_COUNT: u16 = 250;
/// The delay passes the deadline after this many late arrivals in a row, which show a delay step.
const MIN_STEP_RUN_LENGTH: u32 = 4;
/// It also does once this many of the latest `LATENESS_WINDOW` frames were late: too many to conceal.
const EXTENSION_LATE_COUNT: u32 = 20;
/// The same for speech that is late anyway. Its delay returns after a whole window of timely frames.
const WAIVED_LATE_COUNT: u32 = 3;
const LATENESS_WINDOW: u32 = 100;
/// The delay returns to the deadline after at most this many timely arrivals in a row.
const RESTORATION_COUNT: u32 = 25;

/// The constraints on the delay from capture until the sample leaves the mixer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    pub kind: Deadline,
    /// The duration of `kind`, less the device delay and the clock error.
    pub deadline: Duration,
    /// `deadline` is later than that, because the sound devices leave too little of it.
    pub is_waived: bool,
    /// 300 ms, less the same and a margin. No frame ever plays later.
    pub max_delay: Duration,
    /// How long before its play time a frame must arrive: the pipeline delay plus half a block.
    pub lead_time: Duration,
    /// The part of the margin for clock error that a late frame may use to play whole.
    pub tolerance: Duration,
    /// How much longer than half a block the arriving frame waits for the next block.
    pub excess_wait: Duration,
}

impl Budget {
    /// Returns whether a frame from a microphone with no delay can play before it expires.
    pub fn covers_transit(&self) -> bool {
        self.covers_age(FRAME_DURATION + MIN_TRANSIT)
    }

    /// Returns whether a frame that arrives at `age` can play before it expires.
    pub fn covers_age(&self, age: Duration) -> bool {
        age + self.lead_time + EXPIRY_MARGIN <= self.max_delay
    }

    fn is_late(&self, age: Duration) -> bool {
        age + self.lead_time + self.excess_wait > self.deadline
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct ArrivalEstimator {
    kind: Option<Deadline>,
    /// Ages at arrival, less `FRAME_DURATION`.
    transits: QuantileWindow<128>,
    remaining_lossy_frames: u16,
    /// Not 0 while the talker or the relay sends several frames in a datagram.
    remaining_batched_frames: u8,
    last_arrival_at: LocalTime,
    /// The greatest recent age. It falls by `MIN_SPREAD` with each frame.
    recent_age: Duration,
    /// Bit `n` is set if the `n`th latest frame was late. Late frames that arrive together count
    /// once, so the backlog of a stall never extends the delay. Every timely frame counts.
    late_bitmap: u128,
    /// The consecutive arrivals whose first frame was late.
    late_run_length: u32,
    /// The greatest age since the latest run of `RESTORATION_COUNT` timely arrivals; it decays.
    peak_age: Duration,
    /// The delay is past the deadline, because too many frames arrive late.
    is_extended: bool,
}

impl ArrivalEstimator {
    /// Records each copy of a frame. Only a copy that no hop repaired measures the path's delay.
    pub fn record_copy(
        &mut self,
        age: Duration,
        delivery: Delivery,
        is_recovered: bool,
        budget: Budget,
    ) {
        // A fallback to another site, or the return from one, changes the whole path.
        if self.kind != Some(budget.kind) {
            *self = Self { kind: Some(budget.kind), ..Self::default() };
        }
        if is_recovered {
            self.remaining_lossy_frames = LOSSY_FRAME_COUNT;
        } else if matches!(delivery, Delivery::First | Delivery::Takeover) {
            self.remaining_lossy_frames = self.remaining_lossy_frames.saturating_sub(1);
            self.recent_age =
                age.min(budget.deadline).max(self.recent_age.saturating_sub(MIN_SPREAD));
            // One backlog would raise the quantiles, and postpone NACKs past their last useful time.
            if self.is_extended || !budget.is_late(age) {
                self.transits.record_sample(age.saturating_sub(FRAME_DURATION));
            }
        }
    }

    /// Records the first copy of a frame, unless a hop repaired it.
    pub fn record_first_copy(&mut self, now: LocalTime, age: Duration, budget: Budget) {
        // The tolerance delays an extension, and must not hasten its end, which drops a frame.
        let tolerance = budget.tolerance * (!self.is_extended).into();
        let grace = self.get_grace() * (!budget.is_waived).into();
        let is_late = budget.is_late(age.saturating_sub(grace.max(tolerance)));
        if now - self.last_arrival_at >= FRAME_DURATION / 2 {
            self.last_arrival_at = now;
            self.late_run_length = if is_late { self.late_run_length.saturating_add(1) } else { 0 };
        } else if is_late && self.late_run_length > 0 {
            return;
        }
        self.late_bitmap = self.late_bitmap << 1 | u128::from(is_late);
        // One stall raises the peak by at most three frames.
        self.peak_age = (age + budget.excess_wait)
            .min(self.peak_age.max(budget.deadline) + FRAME_DURATION * 3)
            .max(self.peak_age.saturating_sub(FRAME_DURATION / 100));
        let count_late =
            |frame_count: u32| (self.late_bitmap & ((1 << frame_count) - 1)).count_ones();
        let late_count = count_late(LATENESS_WINDOW);
        // A short episode, such as a host's stall, must not keep speech late for much longer than itself.
        let restoration_count = if budget.is_waived {
            LATENESS_WINDOW
        } else if self.is_extended && self.remaining_batched_frames == 0 {
            late_count.min(RESTORATION_COUNT)
        } else {
            RESTORATION_COUNT
        };
        if is_late {
            // Jitter makes short runs too, but then most late frames lie outside the run.
            let is_step = self.late_run_length >= MIN_STEP_RUN_LENGTH.max(late_count * 2 / 3);
            // `late_count` outlasts an episode, which a single late frame must not resume.
            self.is_extended |= is_step
                || budget.is_waived && late_count >= WAIVED_LATE_COUNT
                || (late_count >= EXTENSION_LATE_COUNT || self.remaining_batched_frames > 0)
                    && count_late(RESTORATION_COUNT) >= 2;
        } else if self.late_bitmap.trailing_zeros() >= restoration_count {
            (self.is_extended, self.peak_age) = (false, age);
        }
    }

    /// A batch has little slack, and most of a frame is better than none.
    fn get_grace(&self) -> Duration {
        BATCH_GRACE * self.is_batched().into()
    }

    pub fn is_batched(&self) -> bool {
        self.remaining_batched_frames > 0
    }

    pub fn record_batching(&mut self, is_batched: bool) {
        self.remaining_batched_frames = if is_batched {
            2 * RepairPolicy::LINE_FRAMES_PER_DATAGRAM
        } else {
            self.remaining_batched_frames.saturating_sub(1)
        };
    }

    /// Returns whether a burst that starts at `age` shows that the recorded delays have ended.
    pub fn is_outdated(&self, age: Duration, budget: Budget) -> bool {
        self.is_extended && !budget.is_late(age)
    }

    pub fn has_history(&self) -> bool {
        self.transits.get_quantiles(MIN_SAMPLE_COUNT).is_some()
    }

    pub fn compute_timing(&self, budget: Budget, plan: &RepairPlan) -> (DelayTarget, NackSchedule) {
        let round_trip = plan.round_trip;
        let transits = self.transits.get_quantiles(1).unwrap_or(round_trip);
        let median_age = FRAME_DURATION + transits.p50;
        let Quantiles { p50, p90, .. } = if self.has_history() { transits } else { round_trip };
        let spread = (p90 - p50).max(MIN_SPREAD);

        let max_limit = budget.max_delay.saturating_sub(EXPIRY_MARGIN);
        // One frame later, a redundant copy replaces a repair.
        let extended_delay = self.peak_age + round_trip.p90.min(FRAME_DURATION) + budget.lead_time;
        let limit = budget.deadline.max(extended_delay * self.is_extended.into()).min(max_limit);
        let max_age = limit.saturating_sub(budget.lead_time);
        // A link with doubled copies has little time for NACKs, so they start sooner.
        let margin_factor = if plan.uplink_copy_count > 2 { 0.75 } else { 1.0 };
        let mut overdue_age = median_age + spread.min(round_trip.p90).mul_f32(margin_factor);
        if plan.uplink_copy_count == 1 {
            overdue_age = overdue_age.max(self.recent_age + MIN_SPREAD * 2);
        }
        let nacks = plan.schedule_nacks(overdue_age, max_age);
        let grace = self.get_grace();
        let tolerance = grace.min(BATCH_TOLERANCE).max(budget.tolerance);
        if self.is_extended || !grace.is_zero() && budget.kind == Deadline::OnSite {
            // An extended delay decays, which can move a frame's start into a rendered block.
            let margin = MIN_SPREAD * self.is_extended.into();
            return (DelayTarget { target: limit.saturating_sub(margin), limit, tolerance }, nacks);
        }

        let held_age = match budget.kind {
            Deadline::OnSite => FRAME_DURATION + plan.get_hold(),
            Deadline::CrossSite => FRAME_DURATION * 2 + transits.p10,
        };
        // A lossy path leaves time for a repair on each leg, so that speech does not stall mid-word.
        let is_lossy = plan.has_measured_loss || self.remaining_lossy_frames > 0;
        let repair_duration =
            if is_lossy { round_trip.p90 * 3 + FRAME_DURATION } else { round_trip.p50 };
        // On site, a spread beyond the link's own comes from the relay's holds, which are bounded.
        let link_spread = round_trip.p90 - round_trip.p50;
        let tail = if budget.kind == Deadline::OnSite {
            spread.max(spread.min(link_spread) * 2)
        } else {
            spread * 2
        };
        // With no loss, `repair_duration` covers the downlink, part of whose jitter is already in `tail`.
        let tail_margin = if is_lossy { repair_duration } else { repair_duration / 2 };
        let target =
            (held_age + repair_duration).max(median_age + tail + tail_margin) + budget.lead_time;
        // The clock error grows with the path's jitter, so spare time widens the margin for it.
        let spare_time = max_age.saturating_sub(nacks.first_age + FRAME_DURATION);
        let (clock_margin, is_remote) =
            (spread.min(spare_time), budget.kind == Deadline::CrossSite);
        let limit = limit - LINE_CLOCK_ERROR.min(spare_time - clock_margin) * is_remote.into();
        (DelayTarget { target: target.min(limit - clock_margin), limit, tolerance }, nacks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RepairConfig;
    use crate::repair::RepairController;

    const BUDGET: Budget = Budget {
        kind: Deadline::OnSite,
        is_waived: false,
        deadline: Duration::from_millis(53),
        max_delay: Duration::from_millis(290),
        lead_time: Duration::from_millis(9),
        tolerance: Duration::ZERO,
        excess_wait: Duration::ZERO,
    };

    #[derive(Default)]
    struct Stream {
        arrivals: ArrivalEstimator,
        frame_count: u32,
    }

    impl Stream {
        fn record_arrivals(&mut self, ages_millis: impl IntoIterator<Item = u64>) {
            for age in ages_millis.into_iter().map(Duration::from_millis) {
                self.frame_count += 1;
                let now = LocalTime::MIN_START + FRAME_DURATION * self.frame_count + age;
                self.arrivals.record_copy(age, Delivery::First, false, BUDGET);
                self.arrivals.record_first_copy(now, age, BUDGET);
            }
        }

        fn record_stall(&mut self) {
            self.record_arrivals((40..=280).rev().step_by(20));
        }

        fn compute_timing(&self) -> (DelayTarget, NackSchedule) {
            let controller = RepairController::new(RepairConfig::default(), 0);
            self.arrivals.compute_timing(BUDGET, controller.get_plan())
        }
    }

    #[test]
    fn a_stalls_backlog_does_not_postpone_later_nacks() {
        let mut stream = Stream::default();
        stream.record_arrivals([24; 100]);
        let expected_age = stream.compute_timing().1.first_age;
        for _ in 0..2 {
            stream.record_stall();
            stream.record_arrivals([24; 20]);
            assert_eq!(stream.compute_timing().1.first_age, expected_age);
        }
    }

    #[test]
    fn two_stalls_do_not_extend_the_delay() {
        for timely_count in 1..100 {
            let mut stream = Stream::default();
            stream.record_stall();
            stream.record_arrivals(vec![24; timely_count]);
            stream.record_stall();
            for _ in 0..100 {
                assert!(!stream.arrivals.is_extended, "{timely_count} frames between the stalls");
                stream.record_arrivals([24]);
            }
        }
    }

    #[test]
    fn jitter_extends_the_delay_only_if_a_fifth_of_the_frames_are_late() {
        // Two timely frames arrive together with each late one.
        for (period, is_expected_extended) in [(7, false), (6, false), (4, true)] {
            let mut stream = Stream::default();
            for _ in 0..100 {
                stream.record_arrivals([64, 44, 24, 36, 24, 36, 24].into_iter().take(period));
            }
            assert_eq!(stream.arrivals.is_extended, is_expected_extended, "period {period}");
        }
    }

    #[test]
    fn a_short_late_run_amid_jitter_is_no_delay_step() {
        let mut stream = Stream::default();
        for _ in 0..12 {
            stream.record_arrivals([46, 40, 40, 40, 40, 40, 40, 40, 40, 40]);
        }
        stream.record_arrivals([46; 4]);
        assert!(!stream.arrivals.is_extended);
        stream.record_arrivals([46; 8]);
        assert!(stream.arrivals.is_extended);
    }

    #[test]
    fn the_delay_returns_as_quickly_as_a_short_episode_passes() {
        for (late_count, timely_count) in [(6, 6), (100, 25)] {
            let mut stream = Stream::default();
            stream.record_arrivals([24; 100]);
            stream.record_arrivals(vec![50; late_count]);
            stream.record_arrivals(vec![40; timely_count - 1]);
            assert!(stream.arrivals.is_extended);
            stream.record_arrivals([40]);
            assert!(!stream.arrivals.is_extended);
        }
    }

    #[test]
    fn one_late_frame_does_not_resume_an_episode_that_has_ended() {
        let mut stream = Stream::default();
        stream.record_arrivals([50; 50]);
        stream.record_arrivals([40; 30]);
        stream.record_arrivals([50]);
        assert!(!stream.arrivals.is_extended);
    }

    #[test]
    fn a_step_in_the_delay_extends_the_limit_by_the_fourth_frame() {
        for age_millis in [54, 84, 250] {
            let mut stream = Stream::default();
            stream.record_arrivals([24; 100]);
            stream.record_arrivals([age_millis; 4]);
            let min_limit = Duration::from_millis(age_millis) + BUDGET.lead_time;
            assert!(stream.compute_timing().0.limit > min_limit, "{age_millis} ms");
        }
    }
}
