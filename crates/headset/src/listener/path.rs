//! The arrival statistics of one talker, and the playout delay and NACK times derived from them.
//! An *age* runs from the capture of a frame's first sample. See `journal/jitter-buffer.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use quayvox_audio::DelayTarget;
use quayvox_protocol::datagram::{Delivery, FRAME_DURATION};

use crate::connection::LinkEstimator;
use crate::quantiles::{QuantileWindow, Quantiles};

/// The NACKs for one frame that are sent at the full rate.
pub(super) const NACK_ROUND_COUNT: u32 = 4;
const MIN_SAMPLE_COUNT: u64 = 16;
const MIN_SPREAD: Duration = Duration::from_millis(1);
/// On a path with no recent loss, an overdue frame is usually in a queue, which NACKs lengthen. The
/// first waits this long after the median arrival, if the deadline allows.
const LOSSLESS_NACK_DELAY: Duration = Duration::from_millis(8);
/// Keeps the schedule clear of `Budget::max_delay`, which varies from frame to frame.
const EXPIRY_MARGIN: Duration = Duration::from_millis(10);
/// A path counts as lossy for this many frames after an earlier hop repaired a frame.
const LOSSY_FRAME_COUNT: u16 = 250;

/// Four windows of 25 frames make the 2 s for which frames must be late.
const WINDOW_FRAME_COUNT: u32 = 25;
const WINDOW_COUNT: u32 = 4;
const EXTEND_LATE_PERCENT: u32 = 20;
const RESTORE_LATE_PERCENT: u32 = 8;
/// Each window needs this many late frames, so that one stall never extends the delay.
const MIN_WINDOW_LATE_COUNT: u32 = 3;

/// A run of this many late frames is a stall's backlog. A longer one is the path's new delay, which
/// must be measured before the playout delay extends. See `journal/host-stall.md`.
const BACKLOG_RUN_LENGTHS: RangeInclusive<u32> = 3..=2 * WINDOW_FRAME_COUNT;

/// The constraints on the delay from capture until the sample leaves the mixer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    /// 60 or 150 ms, less the device delay and the clock error.
    pub deadline: Duration,
    /// 300 ms, less the same and a margin. No frame ever plays later.
    pub max_delay: Duration,
    /// How long before its play time a frame must arrive: the pipeline delay plus half a block.
    pub lead_time: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NackSchedule {
    pub first_age: Duration,
    pub interval: Duration,
    /// The answer to a later NACK would probably miss the frame's play time.
    pub last_age: Duration,
}

#[derive(Clone, Debug, Default)]
pub(super) struct PathEstimator {
    /// Ages at arrival, less `FRAME_DURATION`.
    transits: QuantileWindow<128>,
    remaining_lossy_frames: u16,
    /// Bit `n` is set if the `n`th latest frame arrived after its deadline.
    late_bitmap: u128,
    /// The number of consecutive latest frames that arrived after their deadline, repaired or not.
    late_run_length: u32,
    /// The delay is past the deadline, because too many frames arrive late.
    is_extended: bool,
}

impl PathEstimator {
    /// Records each copy of a frame. Only a copy that no hop repaired measures the path's delay.
    pub fn record_copy(&mut self, age: Duration, delivery: Delivery, is_recovered: bool) {
        if is_recovered {
            self.remaining_lossy_frames = LOSSY_FRAME_COUNT;
        } else if matches!(delivery, Delivery::First | Delivery::Takeover) {
            self.remaining_lossy_frames = self.remaining_lossy_frames.saturating_sub(1);
            let transit = age.saturating_sub(FRAME_DURATION);
            if !self.is_backlog_sample(transit) {
                self.transits.record_sample(transit);
            }
        }
    }

    /// One backlog would raise the 90th percentile, and postpone NACKs past their last useful time.
    fn is_backlog_sample(&self, transit: Duration) -> bool {
        !self.is_extended
            && BACKLOG_RUN_LENGTHS.contains(&self.late_run_length)
            && self.transits.classify_sample(transit).is_gt()
    }

    /// Records whether the first copy of a frame arrived after its deadline.
    pub fn record_lateness(&mut self, is_late: bool, is_repair: bool) {
        self.late_run_length = if is_late { self.late_run_length.saturating_add(1) } else { 0 };
        let is_delayed = is_late && !is_repair;
        self.late_bitmap = self.late_bitmap << 1 | u128::from(is_delayed);
        let mut late_counts = (0..WINDOW_COUNT).map(|index| {
            (self.late_bitmap >> (index * WINDOW_FRAME_COUNT) & ((1 << WINDOW_FRAME_COUNT) - 1))
                .count_ones()
        });
        let late_percent =
            late_counts.clone().sum::<u32>() * 100 / (WINDOW_COUNT * WINDOW_FRAME_COUNT);
        self.is_extended = if self.is_extended {
            late_percent > RESTORE_LATE_PERCENT && late_counts.next() != Some(0)
        } else {
            // Without `is_delayed`, two past stalls qualify when each straddles two windows.
            is_delayed
                && late_percent >= EXTEND_LATE_PERCENT
                && late_counts.all(|count| count >= MIN_WINDOW_LATE_COUNT)
        };
    }

    /// Returns whether a frame of this `age` shows that the recorded delays have ended.
    pub fn is_outdated(&self, age: Duration) -> bool {
        self.is_extended
            && self.transits.classify_sample(age.saturating_sub(FRAME_DURATION)).is_lt()
    }

    pub fn has_history(&self) -> bool {
        self.transits.get_quantiles(MIN_SAMPLE_COUNT).is_some()
    }

    pub fn compute_timing(
        &self,
        budget: Budget,
        link: &LinkEstimator,
    ) -> (DelayTarget, NackSchedule) {
        let round_trip = link.get_round_trip();
        let link_spread = (round_trip.p90 - round_trip.p50).max(MIN_SPREAD);
        let transits = self
            .transits
            .get_quantiles(1)
            .unwrap_or(Quantiles { p50: round_trip.p50, ..Quantiles::default() });
        let median_age = FRAME_DURATION + transits.p50;
        let spread = if self.has_history() {
            (transits.p90 - transits.p50).max(MIN_SPREAD)
        } else {
            link_spread
        };

        let mut limit = budget.deadline;
        if self.is_extended {
            // One frame later, a redundant copy replaces a repair.
            let repair_duration = round_trip.p90.min(FRAME_DURATION);
            limit = limit.max(FRAME_DURATION + transits.p98 + repair_duration + budget.lead_time);
        }
        let limit = limit.min(budget.max_delay.saturating_sub(EXPIRY_MARGIN));
        let arrival_limit = limit.saturating_sub(budget.lead_time);

        // With time to spare, a NACK waits until the frame or the previous answer is very unlikely
        // to be in flight. A tight deadline compresses the rounds.
        let final_round_age = arrival_limit.saturating_sub(round_trip.p50 * 5 / 4);
        let limit_first_age = |max_delay| {
            let age = final_round_age.saturating_sub(round_trip.p50 * 2);
            age.clamp(median_age + spread * 3 / 4, median_age + max_delay)
        };
        let overdue_age = limit_first_age(spread * 2);
        let first_age = if link.downlink_loss.is_lossless() && self.remaining_lossy_frames == 0 {
            limit_first_age(LOSSLESS_NACK_DELAY.max(spread * 2))
        } else {
            overdue_age
        };
        let interval = (final_round_age.saturating_sub(first_age) / (NACK_ROUND_COUNT - 1))
            .clamp(round_trip.p50 / 2, round_trip.p90);
        let last_age = arrival_limit.saturating_sub(round_trip.p50 * 2 / 3);

        let is_lossy = link.downlink_loss.is_lossy() || self.remaining_lossy_frames > 0;
        // A lossy path leaves time for a repair on each leg, so that speech does not stall mid-word.
        let repair_duration =
            if is_lossy { round_trip.p90 * 3 + FRAME_DURATION } else { round_trip.p50 };
        let target =
            if self.is_extended { limit } else { overdue_age + repair_duration + budget.lead_time };
        // The clock error grows with the path's jitter, so spare time widens the margin for it.
        let spare_time = arrival_limit.saturating_sub(first_age + FRAME_DURATION);
        let clock_margin = if self.is_extended { Duration::ZERO } else { spread.min(spare_time) };
        (
            DelayTarget { target: target.min(limit - clock_margin), limit },
            NackSchedule { first_age, interval, last_age },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_arrivals(path: &mut PathEstimator, ages_millis: impl IntoIterator<Item = u64>) {
        for age_millis in ages_millis {
            path.record_copy(Duration::from_millis(age_millis), Delivery::First, false);
            path.record_lateness(age_millis > 45, false);
        }
    }

    fn record_stall(path: &mut PathEstimator) {
        record_arrivals(path, (60..=280).rev().step_by(20));
    }

    #[test]
    fn a_stalls_backlog_does_not_postpone_later_nacks() {
        let [deadline, max_delay, lead_time] = [53, 290, 9].map(Duration::from_millis);
        let (budget, link) = (Budget { deadline, max_delay, lead_time }, LinkEstimator::default());
        let mut path = PathEstimator::default();
        record_arrivals(&mut path, [24; 100]);
        let expected_age = path.compute_timing(budget, &link).1.first_age;
        for _ in 0..2 {
            record_stall(&mut path);
            record_arrivals(&mut path, [24; 20]);
            assert_eq!(path.compute_timing(budget, &link).1.first_age, expected_age);
        }
    }

    #[test]
    fn two_stalls_do_not_extend_the_delay() {
        for timely_count in 1..100 {
            let mut path = PathEstimator::default();
            record_stall(&mut path);
            record_arrivals(&mut path, vec![24; timely_count]);
            record_stall(&mut path);
            for _ in 0..100 {
                assert!(!path.is_extended, "{timely_count} frames between the stalls");
                record_arrivals(&mut path, [24]);
            }
        }
    }

    #[test]
    fn the_first_nack_waits_longer_until_a_datagram_is_lost() {
        let [deadline, max_delay, lead_time, age] = [53, 290, 9, 21].map(Duration::from_millis);
        let (mut path, mut link) = (PathEstimator::default(), LinkEstimator::default());
        (0..100).for_each(|_| path.record_copy(age, Delivery::First, false));
        let [lossless, after_loss] = [500, 499].map(|received_count| {
            link.downlink_loss.record_counts(received_count, 500);
            path.compute_timing(Budget { deadline, max_delay, lead_time }, &link)
        });
        assert_eq!(lossless.1.first_age, age + LOSSLESS_NACK_DELAY);
        assert_eq!(after_loss.1.first_age, age + MIN_SPREAD * 2);
        assert_eq!(lossless.0.target, after_loss.0.target);
    }
}
