//! Describes emergencies, and where they are. Consoles and `ctl` group alerts by that place.

use std::time::Duration;

use jiff::Timestamp;
use quayvox_api::types::{self as api, Position};
use quayvox_control::AlertRecord;
use quayvox_protocol::access::{Alert, format_bssid};
use quayvox_routing::{SiteId, UserId};

use crate::state::NodeState;

const DEFAULT_LIST_WINDOW: Duration = Duration::from_mins(10);
/// Exceeds the time after which a restarted relay adds its downtime to an alert's age.
const CORRECTION_WINDOW_MS: i64 = 30_000;

impl NodeState {
    /// Returns the open and the recently acknowledged alerts, oldest first.
    pub fn list_alerts(&self) -> Vec<api::Alert> {
        collect_alerts(self, None)
    }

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

pub fn collect_records(state: &NodeState, since: Option<Timestamp>) -> Vec<&AlertRecord> {
    let since = since.unwrap_or_else(|| state.clock.get_time() - DEFAULT_LIST_WINDOW);
    state.unlogged_alerts.collect_records(&state.alerts, since.as_millisecond())
}

/// Returns the alerts that are open, or were acknowledged after `since`; oldest first.
pub fn collect_alerts(state: &NodeState, since: Option<Timestamp>) -> Vec<api::Alert> {
    describe_records(state, collect_records(state, since))
}

pub fn describe_records(state: &NodeState, records: Vec<&AlertRecord>) -> Vec<api::Alert> {
    let convert_time = |time_ms| Timestamp::from_millisecond(time_ms).unwrap_or_default();
    let now_ms = state.clock.get_time().as_millisecond();
    let settled_before_ms = now_ms - CORRECTION_WINDOW_MS;
    let describe_record = |record: &AlertRecord| {
        let (alert, user) = (&state.build_current_alert(record), UserId(record.alert.id.user));
        let position = alert.location.and_then(|location| location.position);
        let located_at_ms = (alert.location)
            .map(|location| record.raised_at_ms.saturating_add_unsigned(location.alert_age_ms));
        let position_at_ms = (located_at_ms.zip(position))
            .map(|(time_ms, position)| time_ms.saturating_sub_unsigned(position.age_ms));
        let sender = state.snapshot.users.get(&user).filter(|_| alert.is_open());
        let channels = sender.into_iter().flat_map(|user| state.snapshot.iter_user_channels(user));
        api::Alert {
            id: alert.id.to_string(),
            user,
            user_name: alert.user_name.clone(),
            site: state.get_site_name(state.find_alert_site(alert)),
            place: state.describe_alert_place(alert),
            located_at: located_at_ms.map(convert_time),
            position: position.zip(position_at_ms).map(|(position, time_ms)| Position {
                age_ms: now_ms.saturating_sub(time_ms).max(0) as u64,
                ..position.into()
            }),
            position_at: position_at_ms.map(convert_time),
            escalated: alert.is_escalated,
            channels: match &record.channels {
                Some(stored) => stored.names.clone(),
                None => channels.map(|channel| channel.name.to_string()).collect(),
            },
            raised_at: convert_time(record.raised_at_ms),
            acknowledged_by: alert.acknowledged_by.clone(),
            acknowledged_at: record.get_acknowledgement_time_ms().map(convert_time),
            logged: alert.is_logged,
            provisional: !alert.is_logged
                || record
                    .get_acknowledgement_time_ms()
                    .is_none_or(|time_ms| time_ms > settled_before_ms),
        }
    };
    records.into_iter().map(describe_record).collect()
}
