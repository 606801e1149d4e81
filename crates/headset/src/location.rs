//! The device's coordinates, which it sends only during its emergency or an evacuation.

use quayvox_protocol::access::Position;
use quayvox_protocol::time::LocalTime;

use crate::Headset;

impl Headset {
    /// Sets the latest fix, which was `position.age_ms` old at `now`. It stays in memory, and leaves the
    /// device only during its own emergency or an evacuation.
    pub fn set_position(&mut self, now: LocalTime, position: Position) {
        self.position = Some((now, position));
    }

    /// Returns the latest fix, with its age at `now`.
    pub fn get_position(&self, now: LocalTime) -> Option<Position> {
        self.position.map(|(set_at, position)| position.add_age(now - set_at))
    }
}
