//! Estimates the cluster's time from other clocks, on every kind of node. See journal/cluster-time.md.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::recording::ClockOffset;
use crate::time::LocalTime;

const SAMPLE_LIFETIME: Duration = Duration::from_secs(3);
/// A one-way sample that is earlier than its predecessor by more than this may have waited in a queue.
const MAX_DELAY_MS: i64 = 500;
/// Exceeds the time in which a paused process reads its queued messages.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Sample {
    offset: ClockOffset,
    error: Duration,
    taken_at: LocalTime,
    /// Each one-way sample since then has stated an earlier time than `offset` gives.
    behind_since: Option<LocalTime>,
}

/// Follows the median of each source's latest sample, so that one wrong clock of three has no effect.
#[derive(Clone)]
pub struct TimeEstimator<Source> {
    samples: BTreeMap<Source, Sample>,
    /// `None` before the first update.
    pub offset: Option<ClockOffset>,
}

impl<Source> Default for TimeEstimator<Source> {
    fn default() -> Self {
        Self { samples: BTreeMap::new(), offset: None }
    }
}

impl<Source: Copy + Ord> TimeEstimator<Source> {
    /// Records a time that has no delay, as of the host's own clock.
    pub fn record_exact_sample(&mut self, now: LocalTime, source: Source, time_ms: i64) {
        self.insert_sample(now, source, ClockOffset::from_sample(now, time_ms), Duration::ZERO);
    }

    /// Records a time of unknown delay. A step back counts only once it has lasted.
    pub fn record_one_way_sample(&mut self, now: LocalTime, source: Source, time_ms: i64) {
        if let Some(previous) = self.samples.get_mut(&source)
            && previous.offset.convert_time(now).saturating_sub(time_ms) > MAX_DELAY_MS
            && now <= *previous.behind_since.get_or_insert(now) + CONFIRMATION_DELAY
        {
            return;
        }
        self.record_exact_sample(now, source, time_ms);
    }

    /// Records a result of [`ClockOffset::from_round_trip`].
    pub fn record_round_trip(
        &mut self,
        now: LocalTime,
        source: Source,
        (offset, error): (ClockOffset, Duration),
    ) {
        self.samples.retain(|_, sample| now - sample.taken_at <= SAMPLE_LIFETIME);
        self.insert_sample(now, source, offset, error);
    }

    /// Moves the estimate to the median, if they differ by more than `tolerance` and the median's error.
    /// Of two medians, it takes the nearer one.
    pub fn update_estimate(&mut self, now: LocalTime, tolerance: Duration) {
        let Some(median) = self.find_nearest_median(now) else { return };
        let tolerance_ms = (tolerance + median.error).as_millis() as u64;
        if self.offset.is_none_or(|offset| offset.0.abs_diff(median.offset.0) > tolerance_ms) {
            self.offset = Some(median.offset);
        }
    }

    /// Returns the lower and the upper median of the unexpired samples.
    pub fn find_medians(&self, now: LocalTime) -> Option<[ClockOffset; 2]> {
        Some(self.find_median_samples(now)?.map(|sample| sample.offset))
    }

    /// Iterates over the unexpired samples.
    pub fn iter_offsets(
        &self,
        now: LocalTime,
    ) -> impl Iterator<Item = (Source, ClockOffset)> + Clone {
        self.iter_samples(now).map(|(source, sample)| (*source, sample.offset))
    }

    fn insert_sample(
        &mut self,
        taken_at: LocalTime,
        source: Source,
        offset: ClockOffset,
        error: Duration,
    ) {
        self.samples.insert(source, Sample { offset, error, taken_at, behind_since: None });
    }

    fn iter_samples(&self, now: LocalTime) -> impl Iterator<Item = (&Source, &Sample)> + Clone {
        self.samples.iter().filter(move |(_, sample)| now - sample.taken_at <= SAMPLE_LIFETIME)
    }

    fn find_median_samples(&self, now: LocalTime) -> Option<[Sample; 2]> {
        let mut samples = Vec::from_iter(self.iter_samples(now).map(|(_, sample)| *sample));
        samples.sort_unstable_by_key(|sample| sample.offset.0);
        Some([samples[samples.len().checked_sub(1)? / 2], samples[samples.len() / 2]])
    }

    fn find_nearest_median(&self, now: LocalTime) -> Option<Sample> {
        let medians = self.find_median_samples(now)?.into_iter();
        medians.min_by_key(|median| self.offset.map(|offset| offset.0.abs_diff(median.offset.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: LocalTime = LocalTime::MIN_START;
    const TOLERANCE: Duration = Duration::from_millis(100);

    /// Each step is a second, and lists sources with their offsets. Returns the last estimate.
    fn compute_offset_ms(error_ms: u64, steps: &[&[(u32, i64)]]) -> i64 {
        let (mut estimator, mut now) = (TimeEstimator::default(), START);
        for samples in steps {
            now += Duration::from_secs(1);
            for &(source, offset_ms) in *samples {
                let sample = (ClockOffset(offset_ms), Duration::from_millis(error_ms));
                estimator.record_round_trip(now, source, sample);
                estimator.update_estimate(now, TOLERANCE);
            }
        }
        estimator.offset.unwrap().0
    }

    #[test]
    fn median_of_three_sources_wins() {
        assert_eq!(compute_offset_ms(0, &[&[(1, 9000), (2, 0), (3, -500)]]), 0);
    }

    #[test]
    fn estimate_stays_with_one_of_two_sources_until_it_expires() {
        let (both, second): (&[_], &[_]) = (&[(1, 1000), (2, 0)], &[(2, 0)]);
        assert_eq!(compute_offset_ms(0, &[both, both, second, second, second]), 1000);
        assert_eq!(compute_offset_ms(0, &[both, second, second, second, second]), 0);
    }

    #[test]
    fn difference_within_the_error_and_tolerance_is_ignored() {
        assert_eq!(compute_offset_ms(50, &[&[(1, 0)], &[(1, 150)]]), 0);
        assert_eq!(compute_offset_ms(50, &[&[(1, 0)], &[(1, 151)]]), 151);
    }

    #[test]
    fn one_way_step_back_counts_only_once_it_has_lasted() {
        let mut estimator = TimeEstimator::default();
        let steps =
            [(0, 0, 0), (1000, -9000, 0), (3000, -9000, 0), (3001, -9000, -9000), (3002, 7, 7)];
        for (elapsed_ms, offset_ms, expected_ms) in steps {
            let now = START + Duration::from_millis(elapsed_ms);
            estimator.record_one_way_sample(now, (), ClockOffset(offset_ms).convert_time(now));
            estimator.update_estimate(now, Duration::ZERO);
            assert_eq!(estimator.offset, Some(ClockOffset(expected_ms)), "at {elapsed_ms} ms");
        }
    }
}
