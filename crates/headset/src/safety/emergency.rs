//! Emergency alerts: this user's own, which is repeated until acknowledged, and those of others.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::access::{Alert, AlertId, HeadsetMessage};
use quayvox_protocol::time::LocalTime;
use rand::RngExt;

use crate::{Event, Headset};

/// The interval doubles from this value. Early repeats expose a lost packet to the transport's loss
/// detection sooner than its own timeout does.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(50);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Less than the time for which relays retain an acknowledgement.
const OFFLINE_ALERT_LIFETIME: Duration = Duration::from_secs(300);
const ACKNOWLEDGED_HISTORY_LENGTH: usize = 256;

struct OwnAlert {
    nonce: u64,
    repeats_at: LocalTime,
    interval: Duration,
}

#[derive(Default)]
pub(crate) struct Emergencies {
    own: Option<OwnAlert>,
    /// The latest unacknowledged alert of each user.
    pub active: BTreeMap<u32, Alert>,
    acknowledged: VecDeque<AlertId>,
}

impl Emergencies {
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.own.as_ref().map(|alert| alert.repeats_at)
    }
}

impl Headset {
    /// Alerts the site's dispatchers and the user's crew, until a dispatcher acknowledges it. The
    /// user hears the emergency cue once a relay has the alert.
    pub fn raise_emergency(&mut self, now: LocalTime) {
        let nonce =
            self.emergencies.own.as_ref().map_or_else(|| self.rng.random(), |alert| alert.nonce);
        self.emergencies.own =
            Some(OwnAlert { nonce, repeats_at: now, interval: MIN_REPEAT_INTERVAL });
        self.repeat_emergency(now);
    }

    /// Acknowledges an emergency alert for all of its recipients. Only a dispatcher may.
    pub fn acknowledge_alert(&mut self, _now: LocalTime, alert: AlertId) {
        self.connections
            .broadcast_message(HeadsetMessage::AcknowledgeAlert(alert), &mut self.outputs);
    }

    pub(crate) fn repeat_emergency(&mut self, now: LocalTime) {
        if let Some(alert) = self.emergencies.own.as_mut().filter(|alert| alert.repeats_at <= now) {
            alert.repeats_at = now + alert.interval;
            alert.interval = (alert.interval * 2).min(MAX_REPEAT_INTERVAL);
            self.connections
                .broadcast_message(HeadsetMessage::RaiseAlert(alert.nonce), &mut self.outputs);
        }
    }

    /// Drops the alerts whose acknowledgement may have been missed. Relays send those that are still
    /// active at the next attachment.
    pub(crate) fn expire_alerts(&mut self, now: LocalTime) {
        if !self.emergencies.active.is_empty()
            && now > self.get_link_deadline() + OFFLINE_ALERT_LIFETIME
        {
            self.emergencies.active.clear();
            self.alarms.set_active(now, Cue::Emergency, false, &mut self.outputs);
        }
    }

    pub(crate) fn handle_alert(&mut self, now: LocalTime, alert: Alert) {
        let Emergencies { own, active, acknowledged } = &mut self.emergencies;
        let id = alert.id;
        let is_active = active.get(&id.user).is_some_and(|known| known.id == id);
        if acknowledged.contains(&id) || (is_active && alert.acknowledged_by.is_none()) {
            return;
        }
        self.outputs.emit_event(Event::Alert(alert.clone()));
        if alert.acknowledged_by.is_none() {
            active.insert(id.user, alert);
            return self.alarms.raise_alarm(now, Cue::Emergency, &mut self.outputs);
        }
        acknowledged.truncate(ACKNOWLEDGED_HISTORY_LENGTH - 1);
        acknowledged.push_front(id);
        own.take_if(|own| id == AlertId { user: self.config.user.0, nonce: own.nonce });
        if is_active {
            active.remove(&id.user);
        }
        self.alarms.set_active(now, Cue::Emergency, !active.is_empty(), &mut self.outputs);
        self.outputs.play_cue(Cue::EmergencyAcknowledged);
    }
}
