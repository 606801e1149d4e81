//! Seeded random number generators, and the distributions that scenarios name.

use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

/// A generator whose output is the same on every platform.
pub type SeededRng = rand::rngs::Xoshiro256PlusPlus;

/// Returns an independent generator for each (`seed`, `purpose`, `index`).
pub fn create_rng(seed: u64, purpose: &str, index: u64) -> SeededRng {
    let mix = |state: u64, value: u64| SeededRng::seed_from_u64(state).random::<u64>() ^ value;
    SeededRng::seed_from_u64(mix(purpose.bytes().map(u64::from).fold(seed, mix), index))
}

/// Selects `percent` of any range of indexes, with little error and no fixed stride.
pub(crate) fn is_in_share(seed: u64, purpose: &str, index: usize, percent: f64) -> bool {
    let offset: f64 = create_rng(seed, purpose, 0).random();
    (offset + index as f64 * std::f64::consts::GOLDEN_RATIO).fract() * 100.0 < percent
}

/// A log-normal distribution, given by its median and its 99th percentile.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogNormal {
    median: f64,
    sigma: f64,
}

impl LogNormal {
    const STANDARD_NORMAL_P99: f64 = 2.326_347_874;

    /// The distribution is constant unless `p99 > median > 0`.
    pub fn new(median: f64, p99: f64) -> Self {
        let ratio = if median > 0.0 { (p99 / median).max(1.0) } else { 1.0 };
        Self { median, sigma: ratio.ln() / Self::STANDARD_NORMAL_P99 }
    }

    pub fn draw_sample(self, rng: &mut SeededRng) -> f64 {
        if self.sigma == 0.0 {
            return self.median;
        }
        self.median * (self.sigma * rng.sample::<f64, _>(StandardNormal)).exp()
    }

    /// Returns the distribution of the length of the interval that contains a random instant.
    pub fn to_length_biased(self) -> Self {
        Self { median: self.median * (self.sigma * self.sigma).exp(), sigma: self.sigma }
    }
}

/// Returns `count` Zipf weights, largest first.
pub(crate) fn compute_zipf_weights(count: usize, exponent: f64) -> Vec<f64> {
    (1..=count).map(|rank| (rank as f64).powf(-exponent)).collect()
}
