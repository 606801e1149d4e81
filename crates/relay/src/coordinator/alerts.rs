//! Emergency alerts.
//!
//! The headset repeats its alert until it is acknowledged, and each repetition travels the paths of
//! speech to every relay, so a crashed relay or a healed partition needs no other repair.

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::access::{Alert, AlertId, RelayMessage};
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::TrunkMessage;
use quayvox_routing::{SiteId, UserId};

use super::Coordinator;
use super::peers::Scope;

const MAX_ALERTS_PER_USER: usize = 4;
const MIN_FLOOD_INTERVAL: Duration = Duration::from_millis(500);
/// Retention after the last repetition. An unacknowledged alert outlasts its headset.
const ACTIVE_RETENTION: Duration = Duration::from_secs(3600);
const ACKNOWLEDGED_RETENTION: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AlertSource {
    /// A headset of this relay, or a control node.
    Local,
    Peer(Scope),
}

struct AlertRecord {
    alert: Alert,
    updated_at: LocalTime,
    next_flood_at: LocalTime,
    /// This relay repeats the acknowledgement whenever it sees that the alert is still repeated.
    is_acknowledged_locally: bool,
    /// The sessions that have the alert in its present state.
    informed: Vec<ConnectionId>,
}

#[derive(Default)]
pub(super) struct Alerts(BTreeMap<AlertId, AlertRecord>);

impl Alerts {
    pub fn iter(&self) -> impl Iterator<Item = &Alert> {
        self.0.values().map(|record| &record.alert)
    }

    pub fn remove_expired(&mut self, now: LocalTime) {
        self.0.retain(|_, record| {
            let is_active = record.alert.acknowledged_by.is_none();
            now - record.updated_at
                < if is_active { ACTIVE_RETENTION } else { ACKNOWLEDGED_RETENTION }
        });
    }

    /// Evicts the least recent alert of a `user` who has the maximum.
    fn reserve_slot(&mut self, user: u32) {
        let records = self.0.range(AlertId { user, nonce: 0 }..=AlertId { user, nonce: u64::MAX });
        if records.clone().count() >= MAX_ALERTS_PER_USER
            && let Some((&oldest, _)) = records.min_by_key(|(_, record)| record.updated_at)
        {
            self.0.remove(&oldest);
        }
    }
}

impl Coordinator {
    pub(super) fn raise_alert(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        (user, site): (UserId, SiteId),
        nonce: u64,
    ) {
        let Some(user) = self.snapshot.as_ref().and_then(|snapshot| snapshot.users.get(&user))
        else {
            return;
        };
        let id = AlertId { user: user.id.0, nonce };
        let alert =
            Alert { id, user_name: user.name.to_string(), site: site.0, acknowledged_by: None };
        if let Some(record) = self.alerts.0.get_mut(&id) {
            record.informed.retain(|other| *other != connection);
        }
        self.merge_alert(now, alert, AlertSource::Local);
    }

    pub(super) fn acknowledge_alert_as(&mut self, now: LocalTime, user: UserId, id: AlertId) {
        let user = self.snapshot.as_ref().and_then(|snapshot| snapshot.users.get(&user));
        if let Some(user) = user.filter(|user| user.dispatcher)
            && let Some(record) = self.alerts.0.get(&id)
        {
            let alert =
                Alert { acknowledged_by: Some(user.name.to_string()), ..record.alert.clone() };
            self.merge_alert(now, alert, AlertSource::Local);
        }
    }

    pub(super) fn merge_alert(&mut self, now: LocalTime, alert: Alert, source: AlertSource) {
        let id = alert.id;
        let is_acknowledgement = alert.acknowledged_by.is_some();
        let has_changed = match self.alerts.0.get(&id) {
            Some(record) => is_acknowledgement && record.alert.acknowledged_by.is_none(),
            None => {
                self.alerts.reserve_slot(id.user);
                true
            }
        };
        if has_changed {
            self.alerts.0.remove(&id);
        }
        let record = self.alerts.0.entry(id).or_insert(AlertRecord {
            alert,
            updated_at: now,
            next_flood_at: now,
            is_acknowledged_locally: false,
            informed: Vec::new(),
        });
        record.updated_at = now;
        record.is_acknowledged_locally |= is_acknowledgement && source == AlertSource::Local;

        let alert = record.alert.clone();
        let is_origin =
            source == AlertSource::Local || (record.is_acknowledged_locally && !is_acknowledgement);
        if is_origin && now >= record.next_flood_at {
            record.next_flood_at = now + MIN_FLOOD_INTERVAL;
            self.send_to_controls(RelayToControl::Alert(alert.clone()));
            self.send_to_peers(TrunkMessage::Alert(alert), |peer| peer.is_needed);
        } else if source == AlertSource::Peer(Scope::Remote) {
            self.send_to_peers(TrunkMessage::Alert(alert), |peer| peer.scope == Some(Scope::Mesh));
        }
        self.deliver_alert(id, &self.sessions.collect_connections());
    }

    pub(super) fn send_known_alerts(&mut self, connection: ConnectionId) {
        for id in self.alerts.0.keys().copied().collect::<Vec<_>>() {
            self.deliver_alert(id, &[connection]);
        }
    }

    /// Sends the alert to those of `connections` that are its sender or recipients, and lack it.
    fn deliver_alert(&mut self, id: AlertId, connections: &[ConnectionId]) {
        let (Some(snapshot), Some(record)) = (&self.snapshot, self.alerts.0.get_mut(&id)) else {
            return;
        };
        let sessions = &self.sessions.by_connection;
        record.informed.retain(|connection| sessions.contains_key(connection));
        let (sender, site) = (UserId(id.user), SiteId(record.alert.site));
        for connection in connections {
            let Some(user) = sessions.get(connection).map(|session| session.user) else { continue };
            if (user == sender || snapshot.receives_alert(user, sender, site))
                && !record.informed.contains(connection)
            {
                record.informed.push(*connection);
                self.outbox.send_message(
                    *connection,
                    RelayMessage::Alert(record.alert.clone()).into_bytes(),
                );
            }
        }
    }
}
