//! Connects `Emergencies` to the user, the relays and the stored state.

use quayvox_audio::Cue;
use quayvox_protocol::access::Alert;
use quayvox_protocol::time::LocalTime;

use crate::{Event, Headset};

impl Headset {
    pub(crate) fn offer_alerts(&mut self, now: LocalTime) {
        let mut has_sent = false;
        self.emergencies.handle_timeout(now, |message| {
            has_sent = true;
            self.connections.broadcast_message(message, &mut self.outputs)
        });
        if has_sent {
            self.probe_messages(now);
        }
        if let Some(alerts) = self.emergencies.poll_write(now) {
            self.store.edit_record(|record| record.alerts = alerts);
        }
    }

    pub(crate) fn handle_alert(&mut self, now: LocalTime, alert: Alert) {
        if self.emergencies.merge_alert(now, &alert) {
            self.outputs.emit_event(Event::Alert(alert.clone()));
            let sender = Some(quayvox_routing::UserId(alert.id.user));
            self.outputs.receipts.record_alarm(now, Cue::Emergency, alert.is_open(), sender);
            if alert.is_open() {
                self.alarms.raise_alarm(now, Cue::Emergency, &mut self.outputs);
            } else {
                let has_open_alert = self.emergencies.iter_open().next().is_some();
                self.alarms.set_active(now, Cue::Emergency, has_open_alert, &mut self.outputs);
                self.outputs.play_cue(Cue::EmergencyAcknowledged);
            }
            self.update_routes(now);
        }
        self.offer_alerts(now);
    }
}
