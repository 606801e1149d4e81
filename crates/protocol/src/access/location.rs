//! Where a headset is. It sends this only during its emergency or an evacuation.

use std::time::Duration;

/// The number of `Position` units in a degree. One unit is at most 1.1 cm.
const UNITS_PER_DEGREE: f64 = 1e7;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum InvalidPositionError {
    #[error("latitude must be in -90..=90 degrees, got {0}")]
    Latitude(f64),
    #[error("longitude must be in -180..=180 degrees, got {0}")]
    Longitude(f64),
    #[error("accuracy must be a non-negative number of metres, got {0}")]
    Accuracy(f64),
}

/// WGS 84 coordinates.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Position {
    #[prost(sfixed32, tag = "1")]
    latitude: i32,
    #[prost(sfixed32, tag = "2")]
    longitude: i32,
    /// The radius of the horizontal error.
    #[prost(uint32, optional, tag = "3")]
    pub accuracy_m: Option<u32>,
    /// The time since the fix. It omits time in queues.
    #[prost(uint64, tag = "4")]
    pub age_ms: u64,
}

impl Position {
    /// Returns a position whose `age_ms` is 0.
    pub fn from_degrees(
        latitude: f64,
        longitude: f64,
        accuracy_m: Option<f64>,
    ) -> Result<Self, InvalidPositionError> {
        if !(-90.0..=90.0).contains(&latitude) {
            return Err(InvalidPositionError::Latitude(latitude));
        }
        if !(-180.0..=180.0).contains(&longitude) {
            return Err(InvalidPositionError::Longitude(longitude));
        }
        if let Some(metres) = accuracy_m.filter(|metres| !(0.0..f64::INFINITY).contains(metres)) {
            return Err(InvalidPositionError::Accuracy(metres));
        }
        Ok(Self {
            latitude: (latitude * UNITS_PER_DEGREE).round() as i32,
            longitude: (longitude * UNITS_PER_DEGREE).round() as i32,
            accuracy_m: accuracy_m.map(|metres| metres.ceil() as u32),
            age_ms: 0,
        })
    }

    /// In degrees north.
    pub fn get_latitude(&self) -> f64 {
        f64::from(self.latitude) / UNITS_PER_DEGREE
    }

    /// In degrees east.
    pub fn get_longitude(&self) -> f64 {
        f64::from(self.longitude) / UNITS_PER_DEGREE
    }

    /// Returns false if a decoded position is out of range.
    pub fn is_valid(&self) -> bool {
        Self::from_degrees(self.get_latitude(), self.get_longitude(), None).is_ok()
    }

    /// Returns this position as it is `elapsed` later.
    #[must_use]
    pub fn add_age(self, elapsed: Duration) -> Self {
        Self { age_ms: self.age_ms.saturating_add(elapsed.as_millis() as u64), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_seven_decimals_up_to_the_limits() {
        for (latitude, longitude) in [(51.9496001, -4.1453009), (-90.0, 180.0), (90.0, -180.0)] {
            let position = Position::from_degrees(latitude, longitude, Some(2.1)).unwrap();
            assert_eq!((position.get_latitude(), position.get_longitude()), (latitude, longitude));
            assert_eq!(position.accuracy_m, Some(3));
            assert!(position.is_valid());
        }
    }

    #[test]
    fn rejects_values_out_of_range() {
        for (latitude, longitude, accuracy_m) in [
            (90.1, 0.0, 1.0),
            (f64::NAN, 0.0, 1.0),
            (0.0, -180.1, 1.0),
            (0.0, f64::INFINITY, 1.0),
            (0.0, 0.0, -1.0),
            (0.0, 0.0, f64::NAN),
        ] {
            assert!(Position::from_degrees(latitude, longitude, Some(accuracy_m)).is_err());
        }
        assert!(!Position { latitude: i32::MAX, ..Position::default() }.is_valid());
    }
}
