//! Quantiles of the latest delay samples.

use std::cmp::Ordering;
use std::time::Duration;

/// Samples are stored as `u16` multiples of this, so the greatest is 1.3 s.
const RESOLUTION_MICROS: u64 = 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct Quantiles {
    pub p10: Duration,
    pub p50: Duration,
    pub p90: Duration,
    pub p98: Duration,
}

/// A ring of `N` samples. The quantiles are recomputed after each `N / 8` samples. That many
/// consecutive outliers on one side are a step in the delay, and replace the earlier samples.
#[derive(Clone, Debug)]
pub struct QuantileWindow<const N: usize> {
    samples: [u16; N],
    sample_count: u64,
    quantiles: Quantiles,
    /// The side and the length of the current run of outliers.
    outlier_run: (Ordering, usize),
}

impl<const N: usize> Default for QuantileWindow<N> {
    fn default() -> Self {
        Self {
            samples: [0; N],
            sample_count: 0,
            quantiles: Quantiles::default(),
            outlier_run: (Ordering::Equal, 0),
        }
    }
}

impl<const N: usize> QuantileWindow<N> {
    pub fn record_sample(&mut self, sample: Duration) {
        let units = u16::try_from(sample.as_micros() as u64 / RESOLUTION_MICROS);
        self.samples[(self.sample_count % N as u64) as usize] = units.unwrap_or(u16::MAX);
        self.sample_count += 1;
        self.detect_step(sample);
        if self.sample_count.is_power_of_two() || self.sample_count.is_multiple_of(N as u64 / 8) {
            let mut samples = self.samples;
            let sorted = &mut samples[..self.sample_count.min(N as u64) as usize];
            sorted.sort_unstable();
            let [p10, p50, p90, p98] = [10, 50, 90, 98].map(|percent| {
                let units = sorted[(sorted.len() - 1) * percent / 100];
                Duration::from_micros(u64::from(units) * RESOLUTION_MICROS)
            });
            self.quantiles = Quantiles { p10, p50, p90, p98 };
        }
    }

    /// Returns `Less` or `Greater` for an outlier.
    pub fn classify_sample(&self, sample: Duration) -> Ordering {
        if sample < self.quantiles.p50 / 2 {
            Ordering::Less
        } else if sample > self.quantiles.p90 * 2 {
            Ordering::Greater
        } else {
            Ordering::Equal
        }
    }

    fn detect_step(&mut self, sample: Duration) {
        let side = self.classify_sample(sample);
        let run_length = if side == self.outlier_run.0 { self.outlier_run.1 + 1 } else { 1 };
        self.outlier_run = (side, run_length % (N / 8));
        if side != Ordering::Equal && run_length == N / 8 {
            self.samples.rotate_left(((self.sample_count - run_length as u64) % N as u64) as usize);
            self.sample_count = run_length as u64;
        }
    }

    /// Returns `None` until `min_sample_count` samples are recorded.
    pub fn get_quantiles(&self, min_sample_count: u64) -> Option<Quantiles> {
        (self.sample_count >= min_sample_count).then_some(self.quantiles)
    }
}
