//! The delay that a line's jitter explains.

use std::time::Duration;

/// Without jitter, a delay above this is a queue.
const MIN_ALLOWANCE: Duration = Duration::from_millis(5);
/// Jitter explains a delay of this many median second differences.
const ALLOWANCE_FACTOR: f32 = 1.6;
/// Jitter almost never puts four samples in a row above this many.
const TAIL_FACTOR: f32 = 3.0;
/// The samples in which the median converges from `INITIAL_MEDIAN`.
const INITIAL_SAMPLE_COUNT: u8 = 100;
const STEP_FACTOR: f32 = 1.04;
/// The decay of `peak_median` with each sample.
const PEAK_DECAY_FACTOR: f32 = 0.998;
const INITIAL_MEDIAN: Duration = Duration::from_millis(5);
const MIN_MEDIAN: Duration = Duration::from_micros(500);

/// Tracks the median second difference of delays, which a steadily growing queue does not change.
#[derive(Clone, Copy, Debug)]
pub struct JitterEstimator {
    median: Duration,
    /// The greatest recent `median`, which a run of similar delays can halve.
    peak_median: Duration,
    /// The newest first.
    previous_delays: [Duration; 2],
    sample_count: u8,
    /// The greatest second difference; 0 after `INITIAL_SAMPLE_COUNT` samples.
    initial_peak: Duration,
}

impl Default for JitterEstimator {
    fn default() -> Self {
        Self {
            median: INITIAL_MEDIAN,
            peak_median: Duration::ZERO,
            previous_delays: Default::default(),
            sample_count: 0,
            initial_peak: Duration::ZERO,
        }
    }
}

impl JitterEstimator {
    /// Returns the two previous delays, the newest first.
    pub fn record_delay(&mut self, delay: Duration) -> [Duration; 2] {
        let [previous, earlier] = self.previous_delays;
        let difference = (previous * 2).abs_diff(delay + earlier);
        self.sample_count = self.sample_count.saturating_add(1);
        self.initial_peak =
            self.initial_peak.max(difference) * (self.sample_count <= INITIAL_SAMPLE_COUNT).into();
        let is_above = difference > self.median;
        let factor = if is_above { STEP_FACTOR } else { STEP_FACTOR.recip() };
        self.median = self.median.mul_f32(factor).max(MIN_MEDIAN);
        self.peak_median = self.peak_median.mul_f32(PEAK_DECAY_FACTOR).max(self.median);
        std::mem::replace(&mut self.previous_delays, [delay, previous])
    }

    /// Returns the delay above the minimum that several datagrams in a row have only in a queue.
    pub fn get_allowance(&self) -> Duration {
        MIN_ALLOWANCE + self.median.mul_f32(ALLOWANCE_FACTOR)
    }

    /// Like `get_allowance`, for a test that repeats many times per second on a path with no known
    /// queue. It is greater only where the jitter is large against `MIN_ALLOWANCE`.
    /// `assumed_allowance` is the minimum until the median has converged.
    pub fn get_tail_allowance(&self, assumed_allowance: Duration) -> Duration {
        let median = self.median.max(self.peak_median.saturating_sub(MIN_ALLOWANCE / 2));
        self.get_allowance()
            .max(median.mul_f32(TAIL_FACTOR))
            .max(self.initial_peak)
            .max(assumed_allowance * (self.sample_count <= INITIAL_SAMPLE_COUNT).into())
    }
}
