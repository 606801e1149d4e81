//! The microphone, and the commands of the headset's user.

use std::time::Duration;

use quayvox_audio::{AudioSource, Cue, EchoFilter};
use quayvox_protocol::access::{
    AlertId, DispatchCall, MAX_REQUEST_TEXT_LENGTH, RequestAction, RequestKind,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, UserId};
use rand::RngExt;

use crate::device_lock::CONTACT_CHECK;
use crate::own_rights::decode_view;
use crate::talk::{Diversion, SelectionRecord};
use crate::{CallState, Event, Headset, TalkError, TalkMode};

/// Most writes take less time, so a selection rarely costs a message.
const SELECTION_REPORT_DELAY: Duration = Duration::from_millis(20);
/// The standby relay attaches within this time after the primary.
const SELECTION_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("no one is signed in on this device")]
    SignedOut,
    #[error("this headset is personal; only a pooled device takes a badge")]
    NotPooled,
    #[error("there is no call")]
    NoCall,
    #[error("a badge or name must have 1 to {MAX_REQUEST_TEXT_LENGTH} bytes, got {0}")]
    InvalidLength(usize),
}

fn validate_text(text: &str) -> Result<String, RequestError> {
    match text.trim() {
        text if (1..=MAX_REQUEST_TEXT_LENGTH).contains(&text.len()) => Ok(text.into()),
        text => Err(RequestError::InvalidLength(text.len())),
    }
}

impl Headset {
    /// Takes microphone samples (48 kHz mono, any count). `end_time` is when the block ended, so
    /// its first sample entered `samples.len()` sample periods earlier. With push-to-talk, calls
    /// may be omitted while `is_talking` is false.
    pub fn capture(&mut self, end_time: LocalTime, samples: &[f32]) {
        let (transmitter, mut context) = self.borrow_transmitter();
        transmitter.capture_samples(end_time, samples, &mut context);
    }

    /// Takes one already encoded 20 ms frame of the current burst, in place of `capture`.
    /// `is_last` ends the burst. An oversized `payload` is sent as an empty one.
    pub fn capture_encoded(&mut self, end_time: LocalTime, payload: &[u8], is_last: bool) {
        let (transmitter, mut context) = self.borrow_transmitter();
        transmitter.capture_encoded(end_time, payload, is_last, &mut context);
    }

    /// Returns the Opus layer that suits the link and the devices, for a burst of `capture_encoded`.
    pub fn get_codec_mode(&self) -> quayvox_audio::CodecMode {
        self.connections.get_plan().transits.codec_mode
    }

    /// Sets how long after their `end_time` samples reach `capture`. Frames announce it, so that
    /// relays and listeners wait for them.
    pub fn set_capture_delay(&mut self, delay: Duration) {
        self.uplink.set_capture_delay(delay + self.transmitter.get_filter_delay());
    }

    /// For a loudspeaker. No call of `capture` or `render` may be omitted afterwards. The filter's
    /// delay counts towards each frame's age.
    pub fn set_echo_filter(&mut self, filter: Box<dyn EchoFilter>) {
        self.transmitter.set_echo_filter(filter);
    }

    /// Adapts the encoder to `source`, from the next burst on.
    pub fn set_audio_source(&mut self, source: AudioSource) {
        self.transmitter.set_audio_source(source);
    }

    /// Returns how many more samples `capture` needs to complete a frame. Until the microphone has
    /// that many, passing them later adds no delay.
    pub fn get_missing_sample_count(&self) -> usize {
        self.transmitter.get_missing_sample_count()
    }

    /// Returns the channel of the current burst, or else of the next one.
    pub fn get_talk_channel(&self) -> Option<ChannelId> {
        self.transmitter.get_channel()
    }

    pub fn is_talking(&self) -> bool {
        self.transmitter.is_talking()
    }

    /// Returns the channel that the user selected, even while a burst or a call uses another.
    pub fn find_selected_channel(&self) -> Option<ChannelId> {
        self.store.get_record().talk_selection?.find_channel(self.views.applied.as_ref()?)
    }

    /// Selects the channel of the next burst, and hangs up. A burst keeps its channel, so an open
    /// microphone or voice activation starts a new one.
    pub fn select_channel(&mut self, channel: ChannelId) -> Result<(), TalkError> {
        let view = self.views.applied.clone().ok_or(TalkError::NoView)?;
        self.wearer.ok_or(TalkError::SignedOut)?;
        let is_changed = self.find_selected_channel() != Some(channel);
        let (transmitter, mut context) = self.borrow_transmitter();
        transmitter.select_channel(channel, &view, &mut context)?;
        self.end_selection_check();
        if is_changed {
            let serial = self.store.get_record().selection_serial.saturating_add(1);
            let generation = self.store.edit_record(|record| record.selection_serial = serial);
            self.selection_report_at = (!self.store.is_stored(generation))
                .then_some(self.listener.input_at + SELECTION_REPORT_DELAY);
        }
        self.report_selection(&view);
        if self.transmitter.get_diversion().is_some() {
            self.end_conversations(self.listener.input_at);
        }
        Ok(())
    }

    pub(crate) fn report_unstored_selection(&mut self, now: LocalTime) {
        let serial = self.store.get_record().selection_serial;
        if self.selection_report_at.take_if(|time| *time <= now && self.store.is_busy()).is_some()
            && let Some(message) =
                self.device_reports.edit_details(|details| details.selection_serial = serial)
        {
            self.connections.broadcast_message(message, &mut self.outputs);
        }
    }

    /// Call it when the selection no longer comes from the previous run.
    pub(crate) fn end_selection_check(&mut self) {
        self.selection_check_deadline = Some(self.started_at);
    }

    /// Discards the stored selection, if a relay's `serial` shows that the previous run made a later one.
    pub(crate) fn verify_selection(&mut self, now: LocalTime, serial: u32) {
        let deadline = *self.selection_check_deadline.get_or_insert(now + SELECTION_CHECK_TIMEOUT);
        if !self.store.has_storage || serial <= self.store.get_record().selection_serial {
            return;
        }
        self.store.edit_record(|record| record.selection_serial = serial);
        let view = self.views.applied.clone();
        if view.is_none() || now < deadline {
            // This record matches no right.
            self.store
                .edit_record(|record| record.talk_selection = Some(SelectionRecord::default()));
            if let Some(view) = view.filter(|_| self.wearer.is_some()) {
                let (transmitter, mut context) = self.borrow_transmitter();
                transmitter.reload_selection(&view, &mut context);
                self.report_selection(&view);
            }
        }
    }

    /// Call it before the first view. No channel is then selected until `resume_selection` or
    /// `select_channel`.
    pub fn suspend_selection(&mut self) {
        self.transmitter.suspend_selection();
        self.lock.suspends_selection = true;
    }

    /// Returns whether a change of the holder has repeated `suspend_selection` since the last call.
    pub fn take_selection_reset(&mut self) -> bool {
        std::mem::take(&mut self.lock.has_selection_reset)
    }

    /// Selects `channel` in place of the stored selection, without hanging up. With `None`, tells the
    /// user that no channel is selected.
    pub fn resume_selection(&mut self, channel: Option<ChannelId>) -> Result<(), TalkError> {
        let view = self.views.applied.clone().ok_or(TalkError::NoView)?;
        let Some(channel) = channel else {
            self.outputs.play_cue(Cue::NoTalkChannel);
            return Ok(());
        };
        self.end_selection_check();
        let stored = self.store.get_record().talk_selection;
        if stored.and_then(|stored| stored.find_channel(&view)).is_some_and(|id| id != channel) {
            self.outputs.play_cue(Cue::Moved);
        }
        let (transmitter, mut context) = self.borrow_transmitter();
        transmitter.select_channel(channel, &view, &mut context)
    }

    /// Starts a burst with the next captured sample, and returns its channel.
    pub fn press_talk(&mut self, now: LocalTime) -> Result<ChannelId, TalkError> {
        self.record_activity(now);
        let (transmitter, mut context) = self.borrow_transmitter();
        transmitter.press_talk(now, &mut context)
    }

    /// Ends the burst at once. A partial frame and the codec's lookahead are padded and sent.
    pub fn release_talk(&mut self, now: LocalTime) {
        let (transmitter, mut context) = self.borrow_transmitter();
        transmitter.release_talk(now, &mut context);
    }

    /// A pooled device returns to `HeadsetConfig::talk_mode` when its holder changes.
    pub fn get_talk_mode(&self) -> TalkMode {
        self.transmitter.get_mode()
    }

    /// If `now` is not after the latest emergency, the command was queued, and the mode applies to it.
    pub fn set_talk_mode(&mut self, now: LocalTime, talk_mode: TalkMode) {
        if let Some(settings) = &mut self.lock.pending_settings {
            settings.has_talk_mode = true;
        }
        let (transmitter, mut context) = self.borrow_transmitter();
        let enables_voice = transmitter.get_mode() == TalkMode::Off && talk_mode != TalkMode::Off;
        transmitter.set_mode(now, talk_mode, &mut context);
        if enables_voice {
            transmitter.resume_overtaking_emergency(now, &mut context);
        }
    }

    /// Routes the microphone back to this user for 3 s, then emits `RadioCheckCompleted`.
    /// `press_talk` cuts the loopback short.
    pub fn start_radio_check(&mut self, now: LocalTime) {
        let (transmitter, mut context) = self.borrow_transmitter();
        transmitter.start_radio_check(now, &mut context);
    }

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

    /// Ends the effect of `answer_emergency` or `address_evacuation`, and no call.
    pub fn leave_emergency(&mut self) {
        if self.has_alert_diversion() {
            self.divert_talk(None);
        }
    }

    fn has_alert_diversion(&self) -> bool {
        self.transmitter.get_diversion().is_some_and(|diversion| !diversion.is_call())
    }

    /// Returns whether the talk button waits for a call that the control group has not started yet.
    pub fn is_call_pending(&self) -> bool {
        self.transmitter.get_diversion() == Some(Diversion::Pending)
    }

    /// Returns whether the user has a call in which this headset has sent and played nothing for 30 s.
    pub fn has_idle_call(&self) -> bool {
        self.call.is_idle()
    }

    /// Returns when this headset got the latest open emergency of `sender`.
    pub fn find_emergency_arrival_time(&self, sender: UserId) -> Option<LocalTime> {
        self.emergencies.find_arrival_time(sender)
    }

    fn is_ringing(&self) -> bool {
        self.call.get_status().is_some_and(|call| call.state == CallState::Ringing)
    }

    fn end_conversations(&mut self, now: LocalTime) {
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

    fn submit_request(&mut self, now: LocalTime, action: RequestAction) {
        self.requests.push_request(now, self.rng.random(), action);
        self.update_routes(now);
    }

    /// Stops the current alarms from repeating; an emergency's siren only if the relays reject this headset.
    pub fn acknowledge_alarms(&mut self) {
        self.lone_worker.record_acknowledgement(self.listener.input_at);
        self.update_lone_worker(self.listener.input_at);
        self.call.stop_ringing();
        self.silence_siren_if_rejected(self.listener.input_at);
        self.alarms.acknowledge_all();
        self.supervision.acknowledge_alarms();
        self.update_supervision(self.listener.input_at);
    }

    /// Sets and stores the longest time without `press_talk` or `acknowledge_alarms`, after which the
    /// headset acts as for `report_fall`. `None` turns the timer off.
    pub fn set_lone_worker_interval(&mut self, now: LocalTime, interval_s: Option<u32>) {
        let view = self.views.applied.clone().or_else(|| decode_view(&self.store).map(Into::into));
        let is_held =
            view.is_some_and(|view| self.lock.get_alert_sender(&view) != self.config.user);
        if let Some(settings) = &mut self.lock.pending_settings {
            settings.has_lone_worker_interval = true;
        }
        let is_by_holder = is_held || self.lock.pending_settings.is_some();
        self.lone_worker.set_interval(now, interval_s, is_by_holder);
        self.update_lone_worker(now);
    }

    /// Like `set_lone_worker_interval`, for each holder of a pooled device who has set none.
    pub fn set_device_lone_worker_interval(&mut self, now: LocalTime, interval_s: Option<u32>) {
        self.lone_worker.set_device_interval(now, interval_s);
        self.update_lone_worker(now);
    }

    /// Warns for 15 s, and then raises an emergency. `press_talk` or `acknowledge_alarms` cancels it.
    pub fn report_fall(&mut self, now: LocalTime) {
        self.lone_worker.start_warning(now);
        self.update_lone_worker(now);
    }

    /// Has the effect of a press on the fall warning and the lone-worker timer. A shell that queues
    /// `press_talk` calls it at once.
    pub fn record_activity(&mut self, now: LocalTime) {
        self.lone_worker.record_activity(now);
        self.update_lone_worker(now);
    }

    pub(crate) fn update_lone_worker(&mut self, now: LocalTime) {
        if self.lone_worker.handle_timeout(now, self.may_have_wearer) {
            self.raise_emergency(now);
        }
        let timer = self.lone_worker.get_record();
        self.alarms.set_active(now, Cue::EmergencyWarning, timer.is_warning, &mut self.outputs);
        if self.store.get_record().lone_worker != timer {
            self.store.edit_record(|record| record.lone_worker = timer);
        }
    }
}
