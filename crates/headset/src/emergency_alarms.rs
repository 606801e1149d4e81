//! The alarms of an emergency: its siren, and the warning to a sender whom no one hears.

use quayvox_audio::Cue;
use quayvox_protocol::access::Alert;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, UserId};

use crate::{Event, Headset};

impl Headset {
    pub(crate) fn update_siren(&mut self, now: LocalTime) {
        let has_open_alert = self.emergencies.iter_open().next().is_some();
        self.alarms.set_active(now, Cue::Emergency, has_open_alert, &mut self.outputs);
    }

    /// The siren alone would suggest that someone has the alert.
    pub(crate) fn update_unheard_alarm(&mut self, now: LocalTime) {
        let channel = ChannelId::from_alert_sender(self.emergencies.get_user());
        let is_unheard =
            self.emergencies.track_listeners(now, self.presence.has_listeners(channel));
        self.alarms.set_active(now, Cue::NoListeners, is_unheard, &mut self.outputs);
    }

    /// A sender who still waits would take the cue of another's acknowledgement for an answer.
    pub(crate) fn report_acknowledgement(&mut self, sender: UserId) {
        if self.emergencies.is_own_sender(sender) || !self.emergencies.has_own_open_alert() {
            self.outputs.play_cue(Cue::EmergencyAcknowledged);
        }
    }

    /// Call it with each merged `alert` whose sender had no escalated one before.
    pub(crate) fn report_escalation(&mut self, alert: Alert) {
        let sender = UserId(alert.id.user);
        if self.emergencies.has_escalated_alert(sender) {
            self.outputs.emit_event(Event::AlertEscalated(alert));
            if self.emergencies.is_own_sender(sender) {
                self.outputs.play_cue(Cue::EmergencyEscalated);
            }
        }
    }

    /// No acknowledgement can reach a headset that the relays reject, so its user may stop the siren.
    pub(crate) fn silence_siren_if_rejected(&mut self, now: LocalTime) {
        let is_rejected = self.store.get_record().may_be_revoked
            || self.instance.is_replaced()
            || self.alarms.iter_active().any(|cue| cue == Cue::CredentialsRefused);
        if is_rejected && self.alarms.is_link_lost() {
            self.emergencies.clear_confirmations();
            self.discard_evacuations(now);
            self.update_siren(now);
            self.update_routes(now);
        }
    }
}
