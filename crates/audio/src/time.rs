//! The listener's clock, and conversions between its time and sample offsets.

use std::ops::Add;
use std::time::Duration;

use crate::SAMPLE_RATE;

const SAMPLES_PER_MICROSECOND: f64 = SAMPLE_RATE as f64 / 1e6;

/// Microseconds on the listener's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct AudioTime(u64);

impl AudioTime {
    pub const fn from_micros(micros: u64) -> Self {
        Self(micros)
    }

    pub const fn as_micros(self) -> u64 {
        self.0
    }

    /// Returns `self - origin` in samples, negative if `origin` is later.
    pub(crate) fn get_sample_offset(self, origin: Self) -> f64 {
        self.0.wrapping_sub(origin.0) as i64 as f64 * SAMPLES_PER_MICROSECOND
    }

    pub(crate) fn add_samples(self, sample_offset: f64) -> Self {
        let micros = sample_offset / SAMPLES_PER_MICROSECOND;
        Self(self.0.saturating_add_signed((micros + 0.5f64.copysign(micros)) as i64))
    }
}

impl Add<Duration> for AudioTime {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros() as u64))
    }
}

pub const fn convert_samples_to_duration(sample_count: usize) -> Duration {
    Duration::from_nanos(sample_count as u64 * 1_000_000 / (SAMPLE_RATE as u64 / 1000))
}
