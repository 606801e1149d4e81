//! Decides when each burst starts and ends, and on which channel.

use std::time::Duration;

use quayvox_audio::{
    AudioSource, Cue, EchoFilter, FRAME_SAMPLE_COUNT, Payload, SAMPLE_RATE,
    convert_samples_to_duration, measure_peak,
};
use quayvox_protocol::datagram::{FRAME_DURATION, SpeechLevel, Stamp};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, Route, View};

use super::burst::{BurstSender, Trigger};
use super::emergency_microphone::{EmergencyMicrophone, RouteState};
use super::microphone::PcmFrame;
use super::radio_check::RadioCheck;
use super::selection::{Diversion, Selection};
use super::{TalkContext, TalkError};
use crate::outputs::Outputs;
use crate::{BurstEndReason, Event, HeadsetConfig, TalkMode};

/// Noise that never pauses must not keep voice activation closed.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const STUCK_BUTTON_TIMEOUT: Duration = Duration::from_secs(60);
/// The time from the stuck-button warning until the burst ends.
const STUCK_BUTTON_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// The longest wait for the microphone's samples that push a released burst out of the echo filter.
const RELEASE_TAIL_TIMEOUT: Duration = Duration::from_millis(50);

/// A press that has a burst, or gets one after a call's start or an emergency's open microphone.
struct Press {
    /// When to warn of a stuck button, or to end the burst.
    timeout: LocalTime,
    is_warned: bool,
    follows_emergency: bool,
}

pub(crate) struct Transmitter {
    mode: TalkMode,
    selection: Selection,
    sender: BurstSender,
    press: Option<Press>,
    emergency_microphone: EmergencyMicrophone,
    emergency_raised_at: LocalTime,
    /// The voice detector's latest result.
    is_speech: bool,
    /// Voice activation waits for a pause until this time, after a move has cut the speech short.
    pause_deadline: Option<LocalTime>,
    /// When a view last changed the route of the next burst. Earlier audio was not meant for it.
    route_changed_at: LocalTime,
    /// Like `route_changed_at`, but ignores a new grant on the same channel.
    channel_changed_at: LocalTime,
    /// The route of the next burst before `route_changed_at`.
    previous_route: Option<Route>,
    /// Reused for each block of the echo filter.
    filtered_samples: Vec<f32>,
    pub input_level: f32,
}

impl Transmitter {
    pub fn new(config: &HeadsetConfig, was_diverted: bool) -> Self {
        Self {
            mode: config.talk_mode,
            selection: Selection::new(was_diverted),
            sender: BurstSender::new(config.has_gain_control),
            press: None,
            emergency_microphone: EmergencyMicrophone::Closed,
            emergency_raised_at: LocalTime::default(),
            is_speech: false,
            pause_deadline: None,
            route_changed_at: LocalTime::default(),
            channel_changed_at: LocalTime::default(),
            previous_route: None,
            filtered_samples: Vec::new(),
            input_level: 0.0,
        }
    }

    pub fn is_talking(&self) -> bool {
        self.sender.get_trigger().is_some()
    }

    /// Like `is_talking`, but false from the release on.
    pub fn has_open_burst(&self) -> bool {
        self.is_talking() && self.sender.release_tail.is_none()
    }

    fn is_voice_activated(&self) -> bool {
        (self.mode, self.sender.get_trigger())
            == (TalkMode::VoiceActivation, Some(Trigger::HandsFree))
    }

    /// Returns the channel of the current burst, or else of the next one.
    pub fn get_channel(&self) -> Option<ChannelId> {
        self.sender.get_channel().or(self.selection.get_channel())
    }

    pub fn get_next_channel(&self) -> Option<ChannelId> {
        self.selection.get_channel()
    }

    /// Like `get_channel`, but ignores an emergency's open microphone, which a press interrupts.
    pub fn get_supervised_channel(&self) -> Option<ChannelId> {
        match self.sender.get_trigger() {
            _ if self.mode == TalkMode::Off => None,
            Some(Trigger::Emergency) => self.selection.get_channel(),
            _ => self.get_channel(),
        }
    }

    pub fn get_mode(&self) -> TalkMode {
        self.mode
    }

    pub fn get_diversion(&self) -> Option<Diversion> {
        self.selection.get_diversion()
    }

    pub fn get_missing_sample_count(&self) -> usize {
        FRAME_SAMPLE_COUNT.saturating_sub(self.sender.get_buffered_sample_count()).max(1)
    }

    pub fn set_echo_filter(&mut self, filter: Box<dyn EchoFilter>) {
        self.sender.echo_filter = Some(filter);
    }

    pub fn set_audio_source(&mut self, source: AudioSource) {
        self.sender.get_microphone().source = source;
    }

    pub fn get_filter_delay(&self) -> Duration {
        self.sender.echo_filter.as_ref().map(|filter| filter.get_delay()).unwrap_or_default()
    }

    pub fn record_output(&mut self, samples: &[f32]) {
        self.sender.echo_filter.iter_mut().for_each(|filter| filter.record_output(samples));
    }

    pub fn capture_samples(
        &mut self,
        end_time: LocalTime,
        samples: &[f32],
        context: &mut TalkContext,
    ) {
        let Some(filter) = &mut self.sender.echo_filter else {
            return self.send_samples(end_time, samples, context);
        };
        let mut filtered = std::mem::take(&mut self.filtered_samples);
        filtered.clear();
        filter.filter_input(samples, &mut filtered);
        let delay =
            filter.get_delay() + convert_samples_to_duration(filter.get_pending_sample_count());
        let mut remaining = &filtered[..];
        if let Some((count, _)) = &mut self.sender.release_tail {
            if let Some((tail, later)) = remaining.split_at_checked(*count) {
                let tail_end_time = end_time - delay - convert_samples_to_duration(later.len());
                self.send_samples(tail_end_time, tail, context);
                self.finish_release(context);
                remaining = later;
            } else {
                *count -= remaining.len();
            }
        }
        if !remaining.is_empty() {
            self.send_samples(end_time - delay, remaining, context);
        }
        self.filtered_samples = filtered;
    }

    /// Ends a released burst that waits for the echo filter.
    fn finish_release(&mut self, context: &mut TalkContext) {
        if self.sender.release_tail.is_some() {
            self.sender.flush_burst(context);
        }
    }

    fn send_samples(
        &mut self,
        end_time: LocalTime,
        mut samples: &[f32],
        context: &mut TalkContext,
    ) {
        self.input_level = measure_peak(samples);
        let is_hands_free =
            matches!(self.mode, TalkMode::VoiceActivation | TalkMode::OpenMicrophone);
        if !is_hands_free && !self.is_talking() {
            return;
        }
        while let Some(mut frame) = self.sender.get_microphone().read_frame(end_time, &mut samples)
        {
            let is_speech = self.sender.get_microphone().detect_voice(&mut frame);
            let is_last = is_hands_free && self.update_hands_free_burst(&frame, is_speech, context);
            self.sender.send_pcm_frame(frame, is_last, context);
        }
    }

    pub fn capture_encoded(
        &mut self,
        end_time: LocalTime,
        payload: &[u8],
        is_last: bool,
        context: &mut TalkContext,
    ) {
        let payload = Payload::from_bytes(payload).unwrap_or(Payload::EMPTY);
        context.uplink.level = SpeechLevel::UNKNOWN;
        self.sender.send_frame(end_time - FRAME_DURATION, payload, is_last, context);
        self.press.take_if(|_| is_last);
    }

    pub fn select_channel(
        &mut self,
        channel: ChannelId,
        view: &View,
        context: &mut TalkContext,
    ) -> Result<(), TalkError> {
        let is_changed =
            self.selection.select_channel(channel, view, context.store, context.outputs)?;
        self.pause_deadline = None;
        if self.is_voice_activated() && self.sender.get_channel() != Some(channel) {
            self.sender.flush_burst(context);
        }
        if is_changed {
            self.follow_selection(context);
        }
        Ok(())
    }

    pub fn reload_selection(&mut self, view: &View, context: &mut TalkContext) {
        self.selection.apply_view(view, context.store, context.outputs);
        self.follow_selection(context);
    }

    pub fn suspend_selection(&mut self) {
        self.selection.is_suspended = true;
    }

    pub fn close_emergency_microphone(&mut self, now: LocalTime, context: &mut TalkContext) {
        self.emergency_microphone.advance_state(now, RouteState::Forbidden, context.outputs);
        if self.sender.get_trigger() == Some(Trigger::Emergency) {
            self.sender.flush_burst(context);
        }
    }

    pub fn clear_selection(&mut self, outputs: &mut Outputs) {
        self.selection.clear_channel(outputs);
    }

    /// Returns the next bursts to the selected channel. Earlier audio was meant for the call.
    pub fn abandon_call(&mut self, context: &mut TalkContext) {
        self.route_changed_at = context.input_at;
        self.channel_changed_at = context.input_at;
        self.pause_deadline = Some(context.input_at + PAUSE_TIMEOUT);
        self.set_diversion(None, context);
    }

    /// Gives the next bursts to a call or an alert, or returns them to the selected channel.
    pub fn set_diversion(&mut self, diversion: Option<Diversion>, context: &mut TalkContext) {
        if !self.selection.set_diversion(diversion, context.outputs) {
            return;
        }
        context.store.edit_record(|record| record.diversion = diversion.map(Into::into));
        if diversion.is_none() || self.sender.get_trigger() == Some(Trigger::Emergency) {
            return self.follow_selection(context);
        }
        // The user's next words are for the other party, even if a burst is running.
        self.pause_deadline = None;
        self.sender.flush_burst(context);
        if self.press.is_some() {
            let _warned = self.start_button_burst(None, context);
        }
    }

    /// A burst keeps its channel, so an open microphone starts a new one.
    fn follow_selection(&mut self, context: &mut TalkContext) {
        match self.sender.get_trigger() {
            Some(Trigger::Emergency) => self.press = None,
            Some(_) if self.mode != TalkMode::OpenMicrophone => {}
            _ => {
                self.press = None;
                self.sender.flush_burst(context);
            }
        }
        self.update_emergency(context.input_at, context);
    }

    pub fn press_talk(
        &mut self,
        now: LocalTime,
        context: &mut TalkContext,
    ) -> Result<ChannelId, TalkError> {
        self.finish_release(context);
        if let (Some(Trigger::Button | Trigger::HandsFree), Some(channel)) =
            (self.sender.get_trigger(), self.sender.get_channel())
            && !self.is_voice_activated()
        {
            return Ok(channel);
        }
        let pressed_route = self.previous_route.filter(|_| now < self.route_changed_at);
        if now < self.channel_changed_at {
            return Err(TalkError::ChannelChanged);
        }
        let timeout = now + STUCK_BUTTON_TIMEOUT;
        let follows_emergency = now >= self.emergency_raised_at;
        self.press = Some(Press { timeout, is_warned: false, follows_emergency });
        // A burst outlasts a hang-up or a patch, but a press must take the present route.
        let is_continued = self.is_voice_activated()
            && self.find_next_route(context).is_ok_and(|next| {
                self.sender
                    .get_route()
                    .is_some_and(|route| (route.channel, route.grant) == (next.channel, next.grant))
            });
        let result = match self.sender.get_channel().filter(|_| is_continued) {
            Some(channel) => {
                self.sender.set_trigger(Trigger::Button);
                Ok(channel)
            }
            None => self.start_button_burst(pressed_route, context),
        };
        self.update_emergency(now.max(context.input_at), context);
        result
    }

    /// Uses `pressed_route` while it is valid, so that the burst crosses no later patch.
    fn start_button_burst(
        &mut self,
        pressed_route: Option<Route>,
        context: &mut TalkContext,
    ) -> Result<ChannelId, TalkError> {
        let pressed_route = pressed_route
            .filter(|route| context.routes.is_some_and(|view| view.is_route_valid(route)));
        let result = self.find_next_route(context).map(|next| {
            pressed_route.filter(|route| route.channel == next.channel).unwrap_or(next)
        });
        self.press.take_if(|_| result.is_err_and(|error| error != TalkError::CallPending));
        if let (Ok(route), Some(view)) = (result, context.routes) {
            if self.is_talking() {
                self.sender.flush_burst(context);
            }
            self.selection.confirm_channel(view, context.store);
            self.sender.start_burst(route, Trigger::Button, context);
        }
        let result = result.map(|route| route.channel);
        self.warn_talker(result, context);
        result
    }

    pub fn release_talk(&mut self, now: LocalTime, context: &mut TalkContext) {
        self.press = None;
        if self.sender.get_trigger() == Some(Trigger::Button) {
            match self.sender.echo_filter.as_ref().filter(|_| self.emergency_microphone.is_closed())
            {
                Some(filter) => {
                    let count = (filter.get_delay() * SAMPLE_RATE).as_secs() as usize
                        + filter.get_pending_sample_count();
                    let deadline = now.max(context.input_at) + RELEASE_TAIL_TIMEOUT;
                    self.sender.release_tail.get_or_insert((count, deadline));
                }
                None => self.sender.flush_burst(context),
            }
        }
        self.update_emergency(now.max(context.input_at), context);
    }

    pub fn set_mode(&mut self, now: LocalTime, mode: TalkMode, context: &mut TalkContext) {
        if std::mem::replace(&mut self.mode, mode) != mode {
            self.sender.flush_burst(context);
            self.release_talk(now, context);
        }
    }

    pub fn start_radio_check(&mut self, now: LocalTime, context: &mut TalkContext) {
        self.press = None;
        self.sender.flush_burst(context);
        self.sender.radio_check = Some(RadioCheck::new(now));
        match self.find_route(Some(ChannelId::RADIO_CHECK), context) {
            Ok(route) => self.sender.start_burst(route, Trigger::RadioCheck, context),
            Err(error) => self.warn_talker(Err(error), context),
        }
        if !self.emergency_microphone.is_closed() {
            self.resume_overtaking_emergency(now, context);
        }
        self.update_emergency(now.max(context.input_at), context);
    }

    pub fn record_played(&mut self, stamp: &Stamp, delay: Duration) {
        self.sender.radio_check.iter_mut().for_each(|check| check.record_played(stamp, delay));
    }

    pub fn open_emergency_microphone(&mut self, now: LocalTime, context: &mut TalkContext) {
        self.emergency_raised_at = now;
        self.press.iter_mut().for_each(|press| press.follows_emergency = false);
        if self.sender.get_trigger() == Some(Trigger::RadioCheck) {
            self.sender.flush_burst(context);
        }
        self.emergency_microphone.request_opening(now);
        self.update_emergency(now.max(context.input_at), context);
    }

    /// Gives the microphone to an emergency that has overtaken the queued command of `received_at`.
    pub fn resume_overtaking_emergency(
        &mut self,
        received_at: LocalTime,
        context: &mut TalkContext,
    ) {
        if received_at <= self.emergency_raised_at {
            self.open_emergency_microphone(self.emergency_raised_at, context);
        }
    }

    /// Starts or ends the burst of an emergency's open microphone.
    pub fn update_emergency(&mut self, now: LocalTime, context: &mut TalkContext) {
        if self.emergency_microphone.is_closed() {
            return;
        }
        let user = context.emergencies.get_user();
        let route = self.find_route(Some(ChannelId::from_alert_sender(user)), context);
        let is_busy = self.press.as_ref().is_some_and(|press| press.follows_emergency)
            || self.sender.get_trigger() == Some(Trigger::RadioCheck);
        let state = match route {
            Ok(_) if is_busy => RouteState::Busy,
            Ok(_) => RouteState::Usable,
            Err(TalkError::Muted | TalkError::Disabled | TalkError::SignedOut) => {
                RouteState::Forbidden
            }
            Err(_) if context.emergencies.carries_voice(user) => RouteState::Missing,
            Err(_) => RouteState::Unconfirmed,
        };
        self.emergency_microphone.advance_state(now, state, context.outputs);
        let is_sending = self.sender.get_trigger() == Some(Trigger::Emergency);
        if self.emergency_microphone.is_open() == is_sending {
            return;
        }
        if !is_sending {
            context.supervision.interrupted_channel = self.sender.get_channel();
        }
        self.sender.flush_burst(context);
        if let (false, Ok(route)) = (is_sending, route) {
            self.sender.start_burst(route, Trigger::Emergency, context);
        } else if self.press.is_some() {
            // A signaller who has kept the button down is still talking to the crane.
            let _warned = self.start_button_burst(None, context);
        }
    }

    /// Starts a hands-free burst if `frame` calls for one. Returns whether `frame` ends the burst.
    fn update_hands_free_burst(
        &mut self,
        frame: &PcmFrame,
        is_speech: bool,
        context: &mut TalkContext,
    ) -> bool {
        let is_onset = !std::mem::replace(&mut self.is_speech, is_speech) && is_speech;
        self.pause_deadline.take_if(|deadline| !is_speech || *deadline <= frame.captured_at);
        if self.mode == TalkMode::VoiceActivation
            && self.sender.get_microphone().check_stuck_activation(is_speech)
        {
            context.outputs.play_cue(Cue::StuckButton);
        }
        // A lost microphone sends no silence, but its first speech does not wait for the fault's end.
        let is_open = self.mode == TalkMode::OpenMicrophone && !context.is_microphone_lost;
        let result = match (self.sender.get_trigger(), self.sender.get_route()) {
            (Some(Trigger::HandsFree), Some(route)) => Ok(route),
            (Some(_), _) => return false,
            _ if frame.captured_at < self.route_changed_at => return false,
            _ if is_open || (is_speech && self.pause_deadline.is_none()) => {
                let result = self.find_next_route(context);
                if let (Ok(route), Some(view)) = (result, context.routes) {
                    self.selection.confirm_channel(view, context.store);
                    self.sender.start_burst(route, Trigger::HandsFree, context);
                }
                if let Some(pre_roll) = self.sender.get_microphone().pre_roll.take() {
                    self.sender.send_pcm_frame(pre_roll, false, context);
                }
                result
            }
            _ => {
                self.sender.get_microphone().pre_roll = (!is_speech).then_some(*frame);
                return false;
            }
        };
        if is_onset {
            self.warn_talker(result.map(|route| route.channel), context);
        }
        !is_open && !is_speech
    }

    fn find_next_route(&self, context: &TalkContext) -> Result<Route, TalkError> {
        match self.find_route(self.selection.get_channel(), context) {
            Err(TalkError::NoSpeakRight) if self.get_diversion() == Some(Diversion::Pending) => {
                Err(TalkError::CallPending)
            }
            result => result,
        }
    }

    fn find_route(
        &self,
        channel: Option<ChannelId>,
        context: &TalkContext,
    ) -> Result<Route, TalkError> {
        if self.mode == TalkMode::Off {
            return Err(TalkError::Disabled);
        } else if context.is_signed_out {
            return Err(TalkError::SignedOut);
        }
        let view = context.routes.ok_or(TalkError::NoView)?;
        if view.user.muted {
            return Err(TalkError::Muted);
        } else if channel.is_some_and(|channel| !view.may_speak_in(channel)) {
            return Err(TalkError::SafetyCritical);
        }
        channel.and_then(|channel| view.get_talk_route(channel)).ok_or(TalkError::NoSpeakRight)
    }

    /// Follows the change from `previous` to `context.routes`: ends a burst whose route is revoked,
    /// and moves the selection. `applied` is the view that the routes come from.
    pub fn apply_routes(
        &mut self,
        previous: Option<&View>,
        applied: &View,
        context: &mut TalkContext,
    ) {
        let (Some(view), now) = (context.routes, context.input_at) else { return };
        let get_route = |view: &View| view.get_talk_route(self.selection.get_channel()?);
        let next_routes = previous.and_then(get_route).zip(get_route(view));
        let is_next_changed = match next_routes {
            Some((old, new)) => !view.is_route_valid(&old) || new.grant > old.grant,
            None => self.get_diversion() != Some(Diversion::Pending),
        };
        let is_revoked = self.sender.get_route().is_some_and(|route| !view.is_route_valid(&route));
        // Only a new burst crosses a new patch, and an open microphone would never start one.
        if is_next_changed
            && !is_revoked
            && (self.mode, self.sender.get_trigger())
                == (TalkMode::OpenMicrophone, Some(Trigger::HandsFree))
        {
            self.sender.flush_burst(context);
        }
        if is_next_changed {
            self.route_changed_at = now;
            self.previous_route = next_routes.map(|(old, _)| old);
        }
        if is_revoked && !self.sender.renew_grant((previous, view), context)
            || is_next_changed && !self.is_talking()
        {
            if self.is_talking() {
                self.pause_deadline = (!view.user.muted).then(|| now + PAUSE_TIMEOUT);
            }
            let reason =
                if view.user.muted { BurstEndReason::Muted } else { BurstEndReason::Moved };
            self.sender.end_burst(reason, context);
        }
        let keeps_press = match self.sender.get_trigger() {
            // A patch changes only the grant of the burst that resumes after the emergency's.
            Some(Trigger::Emergency) => {
                next_routes.is_some_and(|(old, _)| view.is_route_valid(&old))
            }
            trigger => trigger == Some(Trigger::Button),
        };
        if (is_next_changed || is_revoked) && !keeps_press {
            self.press = None;
        }
        if context.is_signed_out {
            self.selection.clear_channel(context.outputs);
        } else {
            self.selection.apply_view(applied, context.store, context.outputs);
        }
        if let Some(Diversion::Channel(channel)) = self.get_diversion()
            && view.get_channel(channel).is_none()
        {
            self.set_diversion(None, context);
        }
        if is_next_changed
            && self
                .previous_route
                .is_none_or(|route| Some(route.channel) != self.selection.get_channel())
        {
            self.channel_changed_at = now;
            self.press.take_if(|_| self.sender.get_trigger() != Some(Trigger::Button));
        }
        self.update_emergency(now, context);
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let timeouts = [
            self.press.as_ref().map(|press| press.timeout),
            self.sender.radio_check.as_ref().map(|check| check.deadline),
            self.sender.release_tail.map(|(_, deadline)| deadline),
            self.emergency_microphone.poll_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self, now: LocalTime, context: &mut TalkContext) {
        if self.sender.release_tail.is_some_and(|(_, deadline)| deadline <= now) {
            self.finish_release(context);
        }
        self.advance_radio_check(now, context);
        self.check_stuck_button(now, context);
        self.update_emergency(now, context);
    }

    fn advance_radio_check(&mut self, now: LocalTime, context: &mut TalkContext) {
        let check = self.sender.radio_check.as_mut();
        let Some(check) = check.filter(|check| check.deadline <= now) else { return };
        let ends_burst = check.advance_step(now);
        context.connections.announce_change(now);
        if let Some(result) = check.build_result(context.connections.get_link_quality()) {
            context.outputs.emit_event(Event::RadioCheckCompleted(result));
            self.sender.radio_check = None;
        } else if ends_burst && self.sender.get_trigger() == Some(Trigger::RadioCheck) {
            self.sender.flush_burst(context);
            self.pause_deadline = Some(now + PAUSE_TIMEOUT);
        }
    }

    fn check_stuck_button(&mut self, now: LocalTime, context: &mut TalkContext) {
        let channel = self.get_channel().and_then(|id| context.routes?.get_channel(id));
        let Some(press) = self.press.as_mut().filter(|press| press.timeout <= now) else { return };
        if self.emergency_microphone.is_open() {
            press.timeout = now + STUCK_BUTTON_GRACE_PERIOD;
            return;
        } else if channel.is_some_and(|channel| channel.safety_critical || channel.evacuation) {
            press.timeout = now + STUCK_BUTTON_TIMEOUT;
        } else if std::mem::replace(&mut press.is_warned, true) {
            self.press = None;
            self.sender.end_burst(BurstEndReason::StuckButton, context);
        } else {
            press.timeout = now + STUCK_BUTTON_GRACE_PERIOD;
        }
        context.outputs.play_cue(Cue::StuckButton);
    }

    /// Sounds a cue if the user has started to speak and will not be heard.
    fn warn_talker(&self, result: Result<ChannelId, TalkError>, context: &mut TalkContext) {
        context.outputs.play_cue(match result {
            Err(TalkError::Disabled | TalkError::CallPending) => return,
            Err(TalkError::Muted) => Cue::TalkingWhileMuted,
            Err(TalkError::SignedOut) => Cue::SignedOut,
            _ if context.alarms.is_link_lost() => Cue::LinkLost,
            Err(TalkError::SafetyCritical) => Cue::NoTalkChannel,
            Err(TalkError::NoSpeakRight)
                if self.selection.is_suspended
                    || context.store.get_record().talk_selection.is_some() =>
            {
                Cue::NoTalkChannel
            }
            Ok(channel) if context.presence.has_listeners(channel) => return,
            _ => Cue::NoListeners,
        });
    }
}
