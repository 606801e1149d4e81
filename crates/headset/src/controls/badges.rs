//! Signing in and out of a pooled device.

use quayvox_audio::Cue;
use quayvox_protocol::access::{RequestAction, RequestKind};
use quayvox_protocol::time::LocalTime;
use rand::RngExt;

use super::{RequestError, validate_text};
use crate::device_lock::CONTACT_CHECK;
use crate::talk::Diversion;
use crate::{Event, Headset};

impl Headset {
    /// Returns whether `sign_in` with `badge`, or `sign_out` for `None`, would lock the device.
    pub fn would_lock(&self, badge: Option<&str>) -> bool {
        self.has_holder() && !badge.is_some_and(|badge| self.lock.is_accepted_badge(badge))
    }

    fn has_holder(&self) -> bool {
        self.wearer.is_some_and(|wearer| wearer != self.config.user)
    }

    /// Signs in on a pooled device. Unless `badge` is its holder's, the device is locked at once, and
    /// across restarts. `Event::HolderChanged`, `Event::RequestRefused` or
    /// `Event::RequestUnconfirmed` follows.
    pub fn sign_in(&mut self, now: LocalTime, badge: &str) -> Result<(), RequestError> {
        let badge = validate_text(badge)?;
        self.require_pooled()?;
        self.lock.record_badge(&badge, self.rng.random());
        if !self.lone_worker.get_record().is_warning {
            self.record_activity(now);
        }
        let holder = self.views.applied.as_ref().and_then(|view| self.lock.get_wearer(view));
        if self.lock.is_accepted_badge(&badge) {
            self.lock.require_contact_check(self.wearer.is_none() || !self.is_link_up(now));
        }
        if self.wearer.is_some() && holder.is_some() {
            if !self.requests.has_request(RequestKind::EndCall) {
                self.requests.push_request(now, self.rng.random(), CONTACT_CHECK);
            }
            self.update_routes(now);
            self.outputs.emit_event(Event::HolderChanged { user: holder });
            self.outputs.play_cue(Cue::SignedIn);
            return Ok(());
        } else if holder.is_none() {
            self.end_activities(now);
        }
        self.lock.record_sign_in_request();
        self.submit_request(now, RequestAction::SignIn(badge));
        Ok(())
    }

    /// Locks a pooled device at once, and across restarts. The control group is told when it can be.
    pub fn sign_out(&mut self, now: LocalTime) -> Result<(), RequestError> {
        self.require_pooled()?;
        self.lock.record_sign_out();
        self.requests.cancel_unsent(RequestKind::SignIn);
        self.end_activities(now);
        if !self.requests.has_request(RequestKind::SignOut) {
            self.submit_request(now, RequestAction::SignOut(()));
        }
        Ok(())
    }

    fn require_pooled(&self) -> Result<(), RequestError> {
        let is_pooled = self.views.applied.as_ref().is_none_or(|view| self.lock.is_pooled(view));
        is_pooled.then_some(()).ok_or(RequestError::NotPooled)
    }

    fn end_activities(&mut self, now: LocalTime) {
        if self.wearer.is_some() {
            self.announce_sign_out(now, self.transmitter.has_open_burst());
        }
        let has_own_headset =
            self.views.applied.as_ref().is_some_and(|view| !view.user.headsets.is_empty());
        if has_own_headset && !self.transmitter.get_diversion().is_some_and(Diversion::is_call) {
            // The holder may have the call on a personal headset.
            self.divert_talk(None);
            return self.update_routes(now);
        }
        self.end_conversations(now);
    }
}
