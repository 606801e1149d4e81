//! Starting, answering and ending private calls.

use quayvox_protocol::access::{DispatchCall, RequestAction, RequestKind};
use quayvox_protocol::time::LocalTime;

use super::{RequestError, validate_text};
use crate::talk::Diversion;
use crate::{CallState, Headset};

impl Headset {
    /// Calls the user with this name or employee number. From now on, bursts go only to the call.
    /// `Event::CallChanged`, `Event::RequestRefused` or `Event::RequestUnconfirmed` follows.
    pub fn call_user(&mut self, now: LocalTime, user: &str) -> Result<(), RequestError> {
        self.start_call(now, RequestAction::StartCall(validate_text(user)?))
    }

    /// Like `call_user`, for a free dispatcher of this site who is online. If the previous callee did
    /// not answer, the control group prefers another.
    pub fn call_dispatch(&mut self, now: LocalTime) -> Result<(), RequestError> {
        let unanswered_user = self.call.get_unanswered_callee().map(|user| user.0);
        let call = DispatchCall { site: self.connections.get_site().0, unanswered_user };
        self.start_call(now, RequestAction::CallDispatch(call))
    }

    fn start_call(&mut self, now: LocalTime, action: RequestAction) -> Result<(), RequestError> {
        if self.is_signed_out() {
            return Err(RequestError::SignedOut);
        }
        self.divert_talk(Some(Diversion::Pending));
        // A declined call must end first, or the request would answer it.
        if let Some(channel) = self.find_left_call() {
            self.leave_call(now, channel);
        }
        // The control group answers a ringing call if the callee is its caller, and otherwise replaces it.
        if !self.is_ringing() {
            self.end_call(now);
        }
        self.call.restart_idle_timer(now);
        self.submit_request(now, action);
        Ok(())
    }

    /// Sends the next bursts to the other party of the user's call. It needs no control majority.
    pub fn answer_call(&mut self, now: LocalTime) -> Result<(), RequestError> {
        let call = self.call.get_status().ok_or(RequestError::NoCall)?;
        self.call.restart_idle_timer(now);
        self.divert_talk(Some(Diversion::Channel(call.channel)));
        if call.state == CallState::Ringing {
            self.submit_request(now, RequestAction::AnswerCall(call.channel.0));
        } else {
            self.update_routes(now);
        }
        Ok(())
    }

    /// Leaves or declines the call, and returns the next bursts to the selected channel. It needs no
    /// control majority. Declining a call does not end the answer to an emergency.
    pub fn hang_up(&mut self, now: LocalTime) {
        if self.is_ringing() && self.has_alert_diversion() {
            return self.end_call(now);
        }
        self.end_conversations(now);
    }

    /// Returns whether the talk button waits for a call that the control group has not started yet.
    pub fn is_call_pending(&self) -> bool {
        self.transmitter.get_diversion() == Some(Diversion::Pending)
    }

    /// Returns whether the user has a call in which this headset has sent and played nothing for 30 s.
    pub fn has_idle_call(&self) -> bool {
        self.call.is_idle()
    }

    fn is_ringing(&self) -> bool {
        self.call.get_status().is_some_and(|call| call.state == CallState::Ringing)
    }

    pub(super) fn end_conversations(&mut self, now: LocalTime) {
        self.divert_talk(None);
        self.end_call(now);
    }

    pub(crate) fn end_call(&mut self, now: LocalTime) {
        self.requests.cancel_unsent(RequestKind::StartCall);
        self.call.abandoned_at = self.call.started_at.take().or(self.call.abandoned_at);
        let restored = self.call.restored_channel.take().filter(|channel| channel.is_call());
        if let Some(channel) = self.call.get_status().map(|call| call.channel).or(restored) {
            self.leave_call(now, channel);
        }
        self.update_routes(now);
    }

    /// The user's other headset does not hear this one, so only the one in the call can judge an
    /// answered call. If the user has several, the other party or the control group ends it.
    pub(crate) fn end_idle_call(&mut self, now: LocalTime) {
        if self.transmitter.get_diversion().is_some_and(Diversion::is_call) {
            let may_continue = self.get_routes().is_some_and(|view| {
                view.user.headsets.len() + usize::from(view.user.device.is_some()) > 1
                    && view
                        .call
                        .as_ref()
                        .and_then(|slice| slice.call)
                        .is_some_and(|call| call.is_answered)
            });
            if may_continue {
                self.divert_talk(None);
                self.update_routes(now);
            } else {
                self.hang_up(now);
            }
        } else if let Some(call) = self.call.get_status()
            && call.state == CallState::Ringing
        {
            self.call.restart_idle_timer(now);
            if self.is_link_up(now) {
                self.submit_request(now, RequestAction::EndCall(call.channel.0));
            }
        }
    }
}
