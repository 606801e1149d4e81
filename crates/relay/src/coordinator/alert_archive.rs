//! The closed alerts that a relay no longer delivers, and keeps for a control group that loses them.

use std::collections::BTreeMap;

use quayvox_protocol::access::{Alert, AlertId};

const MAX_ARCHIVED_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct AlertArchive {
    /// By serial, which increases with each insertion.
    alerts: BTreeMap<u64, Alert>,
    serials: BTreeMap<AlertId, u64>,
}

impl AlertArchive {
    pub fn is_empty(&self) -> bool {
        self.alerts.is_empty()
    }

    /// Yields the oldest first.
    pub fn iter_alerts(&self) -> impl Iterator<Item = &Alert> {
        self.alerts.values()
    }

    /// Returns the alert with its serial.
    pub fn get_entry(&self, id: AlertId) -> Option<(u64, &Alert)> {
        self.serials.get(&id).map(|serial| (*serial, &self.alerts[serial]))
    }

    /// Returns the id of the oldest alert, if that had to be evicted.
    pub fn push_alert(&mut self, alert: Alert) -> Option<AlertId> {
        self.restore_entry(self.alerts.last_key_value().map_or(0, |(serial, _)| serial + 1), alert);
        let oldest = self.iter_alerts().next().filter(|_| self.alerts.len() > MAX_ARCHIVED_COUNT);
        self.remove_alert(oldest?.id).map(|alert| alert.id)
    }

    pub fn restore_entry(&mut self, serial: u64, alert: Alert) {
        self.remove_alert(alert.id);
        self.serials.insert(alert.id, serial);
        if let Some(replaced) = self.alerts.insert(serial, alert) {
            self.serials.remove(&replaced.id);
        }
    }

    pub fn remove_alert(&mut self, id: AlertId) -> Option<Alert> {
        self.alerts.remove(&self.serials.remove(&id)?)
    }
}
