//! Counters and histograms that can be merged across threads.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use hdrhistogram::Histogram;
use strum::IntoEnumIterator;

use crate::report::{Quantiles, ViolationKind};

const MAX_EXAMPLES_PER_KIND: usize = 3;

pub(super) fn compute_ratio(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

#[derive(Clone, Copy, Default)]
pub(super) struct PairCounts {
    pub total: u64,
    pub played: u64,
    pub on_time: u64,
}

impl PairCounts {
    pub fn compute_percent(&self) -> Option<f64> {
        compute_ratio(100 * self.on_time, self.total)
    }

    pub fn compute_played_percent(&self) -> Option<f64> {
        compute_ratio(100 * self.played, self.total)
    }
}

impl AddAssign for PairCounts {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.total += other.total;
        self.played += other.played;
        self.on_time += other.on_time;
    }
}

/// Durations in multiples of `UNIT_US`, to three significant digits. The maximum is exact.
#[derive(Clone, Default)]
pub(super) struct Distribution<const UNIT_US: u64 = 10> {
    /// Allocated at the first sample.
    histogram: Option<Histogram<u64>>,
    max_us: u64,
}

impl<const UNIT_US: u64> Distribution<UNIT_US> {
    #[inline]
    pub fn record_micros(&mut self, micros: u64) {
        self.max_us = self.max_us.max(micros);
        *self.get_histogram() += micros / UNIT_US;
    }

    pub fn compute_quantiles(&self) -> Option<Quantiles> {
        let histogram = self.histogram.as_ref()?;
        let [p50, p95, p99] = [0.5, 0.95, 0.99].map(|quantile| {
            (histogram.value_at_quantile(quantile) * UNIT_US).min(self.max_us) as f64 / 1e3
        });
        Some(Quantiles { p50, p95, p99, max: self.max_us as f64 / 1e3 })
    }

    pub fn count_by_millisecond(&self) -> Vec<(u64, u64)> {
        let mut counts = BTreeMap::new();
        for bin in self.histogram.iter().flat_map(Histogram::iter_recorded) {
            *counts.entry(bin.value_iterated_to() * UNIT_US / 1000).or_default() +=
                bin.count_at_value();
        }
        counts.into_iter().collect()
    }

    #[inline]
    fn get_histogram(&mut self) -> &mut Histogram<u64> {
        self.histogram
            .get_or_insert_with(|| Histogram::new(3).expect("3 significant digits are supported"))
    }
}

impl<const UNIT_US: u64> AddAssign for Distribution<UNIT_US> {
    fn add_assign(&mut self, other: Self) {
        self.max_us = self.max_us.max(other.max_us);
        if let Some(histogram) = other.histogram {
            *self.get_histogram() += histogram;
        }
    }
}

pub(super) fn compute_quantiles(samples_us: impl Iterator<Item = u64>) -> Option<Quantiles> {
    let mut distribution = <Distribution>::default();
    samples_us.for_each(|micros| distribution.record_micros(micros));
    distribution.compute_quantiles()
}

/// The count and the first examples of each kind of violation.
#[derive(Default)]
pub(super) struct Violations(BTreeMap<ViolationKind, (u64, Vec<String>)>);

impl Violations {
    pub fn record_violation(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        let (count, examples) = self.0.entry(kind).or_default();
        *count += 1;
        if examples.len() < MAX_EXAMPLES_PER_KIND {
            examples.push(format!("{kind}: {}", describe()));
        }
    }

    pub fn get_counts(&self) -> BTreeMap<ViolationKind, u64> {
        ViolationKind::iter()
            .map(|kind| (kind, self.0.get(&kind).map_or(0, |entry| entry.0)))
            .collect()
    }

    pub fn get_examples(&self) -> Vec<String> {
        self.0.values().flat_map(|(_, examples)| examples).cloned().collect()
    }
}

impl AddAssign for Violations {
    fn add_assign(&mut self, other: Self) {
        for (kind, (other_count, other_examples)) in other.0 {
            let (count, examples) = self.0.entry(kind).or_default();
            *count += other_count;
            examples.extend(other_examples);
            examples.truncate(MAX_EXAMPLES_PER_KIND);
        }
    }
}

pub(super) fn add_elementwise<T: AddAssign>(sums: &mut [T], values: impl IntoIterator<Item = T>) {
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
}
