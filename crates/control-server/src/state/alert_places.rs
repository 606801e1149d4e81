//! Where an emergency is. Consoles and `ctl` group alerts by the result.

use quayvox_control::AlertRecord;
use quayvox_protocol::access::{Alert, format_bssid};
use quayvox_routing::{SiteId, UserId};

use super::NodeState;

impl NodeState {
    /// Returns the alert of `record`, with its present age, location and escalation.
    pub fn build_current_alert(&self, record: &AlertRecord) -> Alert {
        let time_ms = self.clock.get_time().as_millisecond();
        self.unlogged_alerts.build_current_alert(self, record, time_ms)
    }

    /// Returns the site at which the sender of an open `alert` is, or else that of the press.
    pub fn find_alert_site(&self, alert: &Alert) -> SiteId {
        let session = self.soft.iter_sessions(UserId(alert.id.user)).next();
        session.filter(|_| alert.is_open()).map_or(SiteId(alert.site), |session| session.site)
    }

    /// Returns the name of the most exact known location of `alert`. It outlasts the sender's
    /// connection. A headset of release 0.2.1 names its access point only in its statistics.
    pub fn describe_alert_place(&self, alert: &Alert) -> String {
        let (sender, site) = (UserId(alert.id.user), self.find_alert_site(alert));
        let device = self.snapshot.users.get(&sender).and_then(|user| user.device);
        let sightings = device.into_iter().chain([sender]);
        let sighting = (sightings.filter_map(|user| self.soft.sightings.find_sighting(user)))
            .max_by_key(|sighting| sighting.time)
            .filter(|sighting| alert.is_open() && sighting.site == site);
        let site = self.get_site_name(site);
        let reported_bssid = alert.location.map(|location| location.bssid);
        match reported_bssid.unwrap_or(sighting.and_then(|sighting| sighting.bssid)) {
            Some(bssid) => match self.places.find_place(bssid) {
                Some(place) => format!("{site}, {}", place.name),
                None => format!("{site}, access point {}", format_bssid(bssid)),
            },
            None => site,
        }
    }
}
