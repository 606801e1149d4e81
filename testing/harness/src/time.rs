//! The harness's reference clock, and the drifting clocks that nodes see.

use std::ops::{Add, Sub};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::random::SeededRng;

/// The duration of one voice frame.
pub const FRAME: Duration = Duration::from_millis(20);
pub(crate) const FRAME_US: u64 = FRAME.as_micros() as u64;

/// Microseconds on the harness's clock, from an origin that the executor chooses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HarnessTime(pub u64);

impl HarnessTime {
    /// Later than any run, and exact as a JSON number.
    pub const NEVER: Self = Self(1 << 53);

    pub fn add_seconds(self, seconds: f64) -> Self {
        Self(self.0 + (seconds * 1e6).round() as u64)
    }

    /// Returns `self - earlier` in microseconds, or 0 if `earlier` is later.
    pub fn micros_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for HarnessTime {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_micros() as u64)
    }
}

/// Saturates at the origin.
impl Sub<Duration> for HarnessTime {
    type Output = Self;

    #[inline]
    fn sub(self, duration: Duration) -> Self {
        Self(self.micros_since(Self(duration.as_micros() as u64)))
    }
}

/// Saturates at zero.
impl Sub for HarnessTime {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.micros_since(earlier))
    }
}

/// The half-open interval `start..end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    pub start: HarnessTime,
    pub end: HarnessTime,
}

impl Interval {
    pub const ALWAYS: Self = Self { start: HarnessTime(0), end: HarnessTime::NEVER };

    pub fn new(start: HarnessTime, end: HarnessTime) -> Self {
        Self { start, end }
    }

    pub fn contains(self, time: HarnessTime) -> bool {
        self.start <= time && time < self.end
    }

    pub fn intersect(self, other: Self) -> Option<Self> {
        let (start, end) = (self.start.max(other.start), self.end.min(other.end));
        (start < end).then_some(Self { start, end })
    }

    /// Returns the parts that are in none of `others`.
    pub fn subtract_all(self, others: impl Iterator<Item = Self>) -> Vec<Self> {
        others.fold(vec![self], |parts, other| {
            let sides =
                [Self::new(HarnessTime(0), other.start), Self::new(other.end, HarnessTime::NEVER)];
            parts.iter().flat_map(|part| sides.map(|side| part.intersect(side))).flatten().collect()
        })
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.intersect(other).is_some()
    }

    pub fn extend_end(self, duration: Duration) -> Self {
        Self { start: self.start, end: self.end + duration }
    }
}

/// A node's monotonic clock: a random origin, and a constant rate error.
#[derive(Clone, Copy, Debug)]
pub struct DriftingClock {
    origin_us: u64,
    drift: f64,
}

impl DriftingClock {
    pub fn new(drift_ppm: f64, rng: &mut SeededRng) -> Self {
        let origin_us = LocalTime::MIN_START.as_micros() + rng.random_range(0..1 << 42);
        Self { origin_us, drift: drift_ppm * 1e-6 }
    }

    #[inline]
    pub fn to_local(self, time: HarnessTime) -> LocalTime {
        LocalTime::from_micros(self.origin_us + time.0)
            .add_signed_micros((time.0 as f64 * self.drift) as i64)
    }

    /// Returns the earliest time at which this clock reads at least `local`.
    #[inline]
    pub fn to_harness(self, local: LocalTime) -> HarnessTime {
        let elapsed_us = local.as_micros().saturating_sub(self.origin_us);
        if elapsed_us >= HarnessTime::NEVER.0 {
            return HarnessTime::NEVER;
        }
        let estimate_us = (elapsed_us as f64 / (1.0 + self.drift)) as u64;
        let mut time = HarnessTime(estimate_us.saturating_sub(1));
        while self.to_local(time) < local {
            time.0 += 1;
        }
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::create_rng;

    #[test]
    fn converts_deadline_to_earliest_harness_time() {
        let mut rng = create_rng(1, "test", 0);
        for _ in 0..10_000 {
            let clock = DriftingClock::new(rng.random_range(-1000.0..1000.0), &mut rng);
            let deadline = clock.to_local(HarnessTime(rng.random_range(9..1 << 36))) + FRAME;
            let time = clock.to_harness(deadline);
            assert!(clock.to_local(time) >= deadline);
            assert!(clock.to_local(HarnessTime(time.0 - 1)) < deadline);
        }
    }
}
