//! Emergency alerts.

use std::time::{Duration, Instant};

use imbl::OrdMap;
use jiff::Timestamp;
use quayvox_protocol::access::{Alert, AlertId};

const MAX_ALERTS_PER_USER: usize = 4;
/// After the last repetition. An alert whose headset has gone silent stays for a whole shift.
const ACTIVE_RETENTION: Duration = Duration::from_hours(12);
const ACKNOWLEDGED_RETENTION: Duration = Duration::from_mins(10);

#[derive(Clone)]
pub struct AlertRecord {
    pub alert: Alert,
    /// When this node first heard of the alert.
    pub raised_at: Timestamp,
    updated_at: Instant,
}

impl AlertRecord {
    pub fn format_id(&self) -> String {
        format!("{}-{:016x}", self.alert.id.user, self.alert.id.nonce)
    }
}

#[derive(Clone, Default)]
pub struct Alerts(OrdMap<AlertId, AlertRecord>);

impl Alerts {
    pub fn iter(&self) -> impl Iterator<Item = &AlertRecord> {
        self.0.values()
    }

    /// The first acknowledgement is final.
    pub fn merge_alert(&mut self, now: Instant, wall_time: Timestamp, alert: Alert) {
        if let Some(record) = self.0.get_mut(&alert.id) {
            record.updated_at = now;
            if record.alert.acknowledged_by.is_none() {
                record.alert = alert;
            }
            return;
        }
        let user = alert.id.user;
        let range = AlertId { user, nonce: 0 }..=AlertId { user, nonce: u64::MAX };
        let records: Vec<_> =
            self.0.range(range).map(|(id, record)| (record.updated_at, *id)).collect();
        if records.len() >= MAX_ALERTS_PER_USER
            && let Some((_, oldest)) = records.iter().min()
        {
            self.0.remove(oldest);
        }
        self.0.insert(alert.id, AlertRecord { alert, raised_at: wall_time, updated_at: now });
    }

    pub fn remove_expired(&mut self, now: Instant) {
        for (id, record) in &self.0.clone() {
            let is_active = record.alert.acknowledged_by.is_none();
            let retention = if is_active { ACTIVE_RETENTION } else { ACKNOWLEDGED_RETENTION };
            if now - record.updated_at > retention {
                self.0.remove(id);
            }
        }
    }
}
