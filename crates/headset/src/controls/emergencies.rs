//! Raising, answering and acknowledging emergencies.

use quayvox_protocol::access::AlertId;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, UserId};
use rand::RngExt;

use crate::own_rights::decode_view;
use crate::talk::Diversion;
use crate::{Headset, TalkError};

impl Headset {
    /// Alerts the site's dispatchers and the user's crew, until a dispatcher acknowledges it. Once a
    /// relay has the alert, the user hears its siren, and the microphone is open to them for 10 s.
    pub fn raise_emergency(&mut self, now: LocalTime) {
        if let Some(settings) = &mut self.lock.pending_settings {
            settings.alert_sender = Some(self.emergencies.get_user());
        }
        let view = self.views.applied.clone().or_else(|| decode_view(&self.store).map(Into::into));
        let view = view.filter(|view| view.user.id == self.emergencies.get_user());
        let channels = view.as_ref().map_or(&[][..], |view| &view.user.channels);
        self.emergencies.raise_alert(now, self.rng.random(), self.connections.get_site(), channels);
        self.offer_alerts(now);
        self.record_activity(now);
        if self.config.has_emergency_voice {
            let (transmitter, mut context) = self.borrow_transmitter();
            transmitter.open_emergency_microphone(now, &mut context);
        }
    }

    /// Acknowledges each open alert of `alert`'s sender, for all recipients. Only a dispatcher may.
    pub fn acknowledge_alert(&mut self, now: LocalTime, alert: AlertId) {
        // An alert can precede the first view. The relay checks the right too.
        if self.get_routes().is_none_or(|view| view.user.dispatcher) {
            self.emergencies.acknowledge_alert(now, alert);
            self.offer_alerts(now);
        }
    }

    /// Sends the next bursts to the recipients of `sender`'s alert, until `hang_up` or 60 s after its
    /// acknowledgement. Only `sender` and the alerted dispatchers may.
    pub fn answer_emergency(&mut self, now: LocalTime, sender: UserId) -> Result<(), TalkError> {
        let channel = ChannelId::from_alert_sender(sender);
        self.alert_channels.requested_sender = Some(sender);
        self.update_routes(now);
        let view = self.get_routes().ok_or(TalkError::NoView)?;
        let error = if view.user.muted { TalkError::Muted } else { TalkError::NoSpeakRight };
        view.get_talk_route(channel).ok_or(error)?;
        let was_in_call = self.transmitter.get_diversion().is_some_and(Diversion::is_call);
        self.divert_talk(Some(Diversion::Channel(channel)));
        self.store.edit_record(|record| record.last_answered_sender = Some(sender.0));
        if was_in_call {
            self.end_call(now);
        }
        Ok(())
    }

    /// Returns the sender of the emergency that has the talk button.
    pub fn get_answered_sender(&self) -> Option<UserId> {
        self.transmitter.get_diversion()?.get_channel()?.get_alert_sender()
    }

    /// Like `get_answered_sender`, but also after a hang-up or a restart.
    pub fn get_last_answered_sender(&self) -> Option<UserId> {
        self.store.get_record().last_answered_sender.map(UserId)
    }

    /// Ends the effect of `answer_emergency` or `address_evacuation`, and no call.
    pub fn leave_emergency(&mut self) {
        if self.has_alert_diversion() {
            self.divert_talk(None);
        }
    }

    pub(super) fn has_alert_diversion(&self) -> bool {
        self.transmitter.get_diversion().is_some_and(|diversion| !diversion.is_call())
    }

    /// Returns when this headset got the latest open emergency of `sender`.
    pub fn find_emergency_arrival_time(&self, sender: UserId) -> Option<LocalTime> {
        self.emergencies.find_arrival_time(sender)
    }
}
