//! A node's own monotonic clock.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

/// Microseconds on this node's monotonic clock. The origin is arbitrary and changes at each start,
/// so a value means nothing to another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LocalTime(u64);

impl LocalTime {
    /// The least value that a shell passes in, so subtracting a frame's age cannot saturate.
    pub const MIN_START: Self = Self(3_600_000_000);

    pub const fn from_micros(micros: u64) -> Self {
        Self(micros)
    }

    pub const fn as_micros(self) -> u64 {
        self.0
    }

    /// Returns `self - other` in microseconds, negative if `other` is later.
    pub const fn signed_micros_since(self, other: Self) -> i64 {
        self.0.wrapping_sub(other.0) as i64
    }

    pub const fn add_signed_micros(self, micros: i64) -> Self {
        Self(self.0.saturating_add_signed(micros))
    }
}

impl Add<Duration> for LocalTime {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros() as u64))
    }
}

impl AddAssign<Duration> for LocalTime {
    #[inline]
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub<Duration> for LocalTime {
    type Output = Self;

    #[inline]
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_micros() as u64))
    }
}

/// Saturates at zero.
impl Sub for LocalTime {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
