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

/// Where the sender of an alert was at one time.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Location {
    /// The alert's age at this report, by the sender's clock. Unlike an age of its own, it orders the
    /// copies whatever their delay, and follows each correction of the time of the press.
    #[prost(uint64, tag = "1")]
    pub alert_age_ms: u64,
    /// See `AccessPoint::bssid`.
    #[prost(uint64, optional, tag = "2")]
    pub bssid: Option<u64>,
    /// Its age is that at this report.
    #[prost(message, optional, tag = "3")]
    pub position: Option<Position>,
}

impl Location {
    /// Returns the later report. If that has no position, as after a restart, it gets the earlier one's.
    pub fn merge(first: Option<Self>, second: Option<Self>) -> Option<Self> {
        let Some((first, second)) = first.zip(second) else { return first.or(second) };
        let (earlier, later) = if first.alert_age_ms < second.alert_age_ms {
            (first, second)
        } else {
            (second, first)
        };
        let elapsed = Duration::from_millis(later.alert_age_ms - earlier.alert_age_ms);
        let position =
            later.position.or(earlier.position.map(|position| position.add_age(elapsed)));
        Some(Self { position, ..later })
    }

    /// Returns whether the access point or the coordinates differ.
    pub fn has_moved_from(&self, other: &Self) -> bool {
        let get_coordinates =
            |location: &Self| location.position.map(|fix| (fix.latitude, fix.longitude));
        self.bssid != other.bssid || get_coordinates(self) != get_coordinates(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_keeps_the_later_report_and_the_last_known_position() {
        let position = Position::from_degrees(51.9, 4.1, None).ok();
        let earlier = Some(Location { alert_age_ms: 1000, bssid: Some(1), position });
        let later = Some(Location { alert_age_ms: 4000, bssid: Some(2), position: None });
        let position = position.map(|position| Position { age_ms: 3000, ..position });
        let expected = Some(Location { alert_age_ms: 4000, bssid: Some(2), position });
        assert_eq!(Location::merge(earlier, later), expected);
        assert_eq!(Location::merge(later, earlier), expected);
        assert_eq!(Location::merge(expected, earlier), expected);
        assert_eq!(Location::merge(None, earlier), earlier);
    }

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
