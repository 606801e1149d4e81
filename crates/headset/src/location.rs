//! The device's coordinates, which it sends only during its emergency or an evacuation.

use quayvox_protocol::access::{Location, Position};
use quayvox_protocol::datagram::LinkIndex;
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

    /// Returns the sender's name in the open emergency that was raised on this device, and whether a
    /// relay has it. `Status::alerts` lists it only then.
    pub fn find_own_emergency(&self) -> Option<(&str, bool)> {
        let (alert, is_delivered) = self.emergencies.find_local_press()?;
        Some((&alert.user_name, is_delivered))
    }

    /// Returns `None` if neither the access point nor a fix is known.
    pub(crate) fn build_location(&self, now: LocalTime) -> Option<Location> {
        let access_point =
            self.access_point.filter(|_| self.connections.get_active_link() == LinkIndex::First);
        let (bssid, position) = (access_point.map(|point| point.bssid), self.get_position(now));
        (bssid.is_some() || position.is_some()).then_some(Location {
            alert_age_ms: 0,
            bssid,
            position,
        })
    }
}
