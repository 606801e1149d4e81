//! The sending half of the engine: talk modes, and the start and end of each burst.

mod microphone;
mod radio_check;
mod selection;
mod uplink;

use std::time::Duration;

use quayvox_audio::{CodecMode, Cue, Payload, measure_peak};
use quayvox_protocol::datagram::{FRAME_DURATION, SpeechLevel};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, Route, View};

use crate::{BurstEndReason, Event, Headset, TalkMode};
use microphone::{Microphone, PcmFrame};
use radio_check::RadioCheck;
use selection::Selection;
pub(crate) use selection::SelectionRecord;
pub(crate) use uplink::Uplink;

/// Noise that never pauses must not keep voice activation closed.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(10);
const STUCK_BUTTON_TIMEOUT: Duration = Duration::from_secs(60);
/// The time from the stuck-button warning until the burst ends.
const STUCK_BUTTON_GRACE_PERIOD: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TalkError {
    #[error("no view is applied; wait for a relay connection")]
    NoView,
    #[error("the user is muted")]
    Muted,
    #[error("the user has no speak right on the selected channel; select another")]
    NoSpeakRight,
    #[error("the selected channel changed after the press; press again")]
    ChannelChanged,
    #[error("talk_mode is off")]
    Disabled,
}

struct Burst {
    /// Fixed for the whole burst, except for its grant.
    route: Route,
    /// When `route.grant` was last replaced. Earlier audio may predate a mute, and is not sent.
    renewed_at: LocalTime,
    /// When to warn of a stuck button, or to end the burst. `None` unless the button is held.
    button_timeout: Option<LocalTime>,
    is_warned: bool,
}

#[derive(Default)]
pub(crate) struct TalkState {
    selection: Selection,
    burst: Option<Burst>,
    /// Allocated at the first `capture`.
    microphone: Option<Box<Microphone>>,
    /// The voice detector's latest result.
    is_speech: bool,
    /// Voice activation waits for a pause until this time, after a move has cut the speech short.
    pause_deadline: Option<LocalTime>,
    /// When a view last changed the route of the next burst. Earlier audio was not meant for it.
    route_changed_at: LocalTime,
    pub radio_check: Option<RadioCheck>,
    pub input_level: f32,
}

impl TalkState {
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let button_timeout = self.burst.as_ref().and_then(|burst| burst.button_timeout);
        button_timeout
            .into_iter()
            .chain(self.radio_check.as_ref().map(|check| check.deadline))
            .min()
    }

    pub fn get_channel(&self) -> Option<ChannelId> {
        self.burst.as_ref().map(|burst| burst.route.channel).or(self.selection.get_channel())
    }
}

impl Headset {
    /// Takes microphone samples (48 kHz mono, any count). `end_time` is when the block ended, so
    /// its first sample entered `samples.len()` sample periods earlier. With push-to-talk, calls
    /// may be omitted while `is_talking` is false.
    pub fn capture(&mut self, end_time: LocalTime, mut samples: &[f32]) {
        self.talk.input_level = measure_peak(samples);
        let is_hands_free =
            matches!(self.config.talk_mode, TalkMode::VoiceActivation | TalkMode::OpenMicrophone);
        if !is_hands_free && !self.is_talking() {
            return;
        }
        while let Some(mut frame) = self.get_microphone().read_frame(end_time, &mut samples) {
            let is_speech = self.get_microphone().detect_voice(&mut frame);
            let is_last = is_hands_free && self.update_hands_free_burst(&frame, is_speech);
            self.send_pcm_frame(frame, is_last);
        }
    }

    /// Takes one already encoded 20 ms frame of the current burst, in place of `capture`.
    /// `is_last` ends the burst. An oversized `payload` is sent as an empty one.
    pub fn capture_encoded(&mut self, end_time: LocalTime, payload: &[u8], is_last: bool) {
        let payload = Payload::from_bytes(payload).unwrap_or(Payload::EMPTY);
        self.uplink.level = SpeechLevel::UNKNOWN;
        self.send_frame(end_time - FRAME_DURATION, payload, is_last);
    }

    /// Selects the channel of the next burst. A burst keeps its channel, so an open microphone
    /// starts a new one.
    pub fn select_channel(&mut self, channel: ChannelId) -> Result<(), TalkError> {
        let view = self.views.applied.as_ref().ok_or(TalkError::NoView)?;
        let is_changed = self.talk.selection.select_channel(
            channel,
            view,
            &mut self.store,
            &mut self.outputs,
        )?;
        if is_changed && self.config.talk_mode == TalkMode::OpenMicrophone {
            self.flush_burst();
        }
        if is_changed && !self.is_talking() {
            self.discard_audio();
        }
        Ok(())
    }

    /// Starts a burst with the next captured sample, and returns its channel.
    pub fn press_talk(&mut self, now: LocalTime) -> Result<ChannelId, TalkError> {
        if self.talk.get_channel() == Some(ChannelId::RADIO_CHECK) {
            self.flush_burst();
        }
        if let Some(burst) = &self.talk.burst {
            return Ok(burst.route.channel);
        }
        if now < self.talk.route_changed_at {
            return Err(TalkError::ChannelChanged);
        }
        self.talk.microphone.iter_mut().for_each(|microphone| microphone.handle_press());
        let result =
            self.start_burst(self.talk.selection.get_channel(), Some(now + STUCK_BUTTON_TIMEOUT));
        self.warn_talker(result);
        result
    }

    /// Ends the burst at once. A partial frame and the codec's lookahead are padded and sent.
    pub fn release_talk(&mut self, _now: LocalTime) {
        if self.talk.burst.as_ref().is_some_and(|burst| burst.button_timeout.is_some()) {
            self.flush_burst();
        }
    }

    pub fn set_talk_mode(&mut self, _now: LocalTime, talk_mode: TalkMode) {
        if std::mem::replace(&mut self.config.talk_mode, talk_mode) != talk_mode {
            self.flush_burst();
            self.discard_audio();
        }
    }

    pub fn is_talking(&self) -> bool {
        self.talk.burst.is_some()
    }

    fn get_microphone(&mut self) -> &mut Microphone {
        self.talk
            .microphone
            .get_or_insert_with(|| Box::new(Microphone::new(self.config.has_gain_control)))
    }

    fn discard_audio(&mut self) {
        if let Some(microphone) = &mut self.talk.microphone {
            microphone.discard_audio();
        }
    }

    /// Starts a hands-free burst if `frame` calls for one. Returns whether `frame` ends the burst.
    fn update_hands_free_burst(&mut self, frame: &PcmFrame, is_speech: bool) -> bool {
        let is_onset = !std::mem::replace(&mut self.talk.is_speech, is_speech) && is_speech;
        self.talk.pause_deadline.take_if(|deadline| !is_speech || *deadline <= frame.captured_at);
        if self.config.talk_mode == TalkMode::VoiceActivation
            && self.get_microphone().check_stuck_activation(is_speech)
        {
            self.outputs.play_cue(Cue::StuckButton);
        }
        let is_open = self.config.talk_mode == TalkMode::OpenMicrophone;
        let result = match &self.talk.burst {
            Some(burst)
                if burst.button_timeout.is_some()
                    || burst.route.channel == ChannelId::RADIO_CHECK =>
            {
                return false;
            }
            Some(burst) => Ok(burst.route.channel),
            None if frame.captured_at < self.talk.route_changed_at => return false,
            None if is_open || (is_speech && self.talk.pause_deadline.is_none()) => {
                let result = self.start_burst(self.talk.selection.get_channel(), None);
                if let Some(pre_roll) = self.get_microphone().pre_roll.take() {
                    self.send_pcm_frame(pre_roll, false);
                }
                result
            }
            None => {
                self.get_microphone().pre_roll = (!is_speech).then_some(*frame);
                return false;
            }
        };
        if is_onset {
            self.warn_talker(result);
        }
        !is_open && !is_speech
    }

    /// Sounds a cue if the user has started to speak and will not be heard.
    fn warn_talker(&mut self, result: Result<ChannelId, TalkError>) {
        match result {
            Err(TalkError::Disabled) => {}
            Err(TalkError::Muted) => self.outputs.play_cue(Cue::TalkingWhileMuted),
            _ if self.alarms.is_link_lost() => self.outputs.play_cue(Cue::LinkLost),
            Err(TalkError::NoSpeakRight) if self.store.get_record().talk_selection.is_some() => {
                self.outputs.play_cue(Cue::NoTalkChannel)
            }
            Ok(channel) if self.presence.has_listeners(channel) => {}
            _ => self.outputs.play_cue(Cue::NoListeners),
        }
    }

    fn start_burst(
        &mut self,
        channel: Option<ChannelId>,
        button_timeout: Option<LocalTime>,
    ) -> Result<ChannelId, TalkError> {
        if self.config.talk_mode == TalkMode::Off {
            return Err(TalkError::Disabled);
        }
        let view = self.views.applied.as_ref().ok_or(TalkError::NoView)?;
        if view.user.muted {
            return Err(TalkError::Muted);
        }
        let route = channel
            .and_then(|channel| view.get_talk_route(channel))
            .ok_or(TalkError::NoSpeakRight)?;
        if button_timeout.is_some() {
            self.talk.selection.confirm_channel(view, &mut self.store);
        }
        self.talk.burst = Some(Burst {
            route,
            renewed_at: LocalTime::default(),
            button_timeout,
            is_warned: false,
        });
        self.outputs.emit_event(Event::BurstStarted { channel: route.channel });
        Ok(route.channel)
    }

    fn send_pcm_frame(&mut self, mut frame: PcmFrame, is_last: bool) {
        if let Some(burst) = &self.talk.burst {
            if frame.captured_at < burst.renewed_at {
                // The encoder's lookahead would carry this audio into the next frame.
                frame = PcmFrame::create_silence(frame.captured_at);
            }
            self.uplink.level = frame.level;
            let payload = self.get_microphone().encode_frame(&mut frame);
            self.send_frame(frame.captured_at, payload, is_last);
        }
    }

    fn send_frame(&mut self, captured_at: LocalTime, payload: Payload, is_last: bool) {
        let Some(burst) = &self.talk.burst else { return };
        if captured_at < burst.renewed_at {
            if is_last {
                self.end_burst(BurstEndReason::Released);
            }
            return;
        }
        let stamp = self.uplink.send_frame(
            burst.route,
            captured_at,
            payload,
            is_last,
            &mut self.connections,
        );
        self.outputs.counters.captured_frame_count += 1;
        self.not_heard.record_sent(&stamp);
        self.supervision.record_sent(captured_at, &stamp);
        if let Some(check) = &mut self.talk.radio_check {
            check.record_sent(&stamp);
        }
        if self.config.reports_frames {
            self.outputs.emit_event(Event::FrameCaptured { stamp, captured_at });
        }
        if is_last {
            self.end_burst(BurstEndReason::Released);
        }
    }

    /// Sends the audio that the microphone and the encoder still hold, and ends the burst.
    fn flush_burst(&mut self) {
        let microphone =
            self.talk.microphone.as_mut().filter(|microphone| microphone.has_unsent_audio());
        if let (Some(microphone), Some(_)) = (microphone, &self.talk.burst) {
            let (frame, padding_length) = microphone.flush_frame();
            self.send_pcm_frame(
                frame,
                padding_length >= CodecMode::default().get_lookahead_sample_count(),
            );
            self.send_pcm_frame(PcmFrame::create_silence(frame.captured_at + FRAME_DURATION), true);
        }
        self.end_burst(BurstEndReason::Released);
    }

    fn end_burst(&mut self, reason: BurstEndReason) {
        let Some(burst) = self.talk.burst.take() else { return };
        self.discard_audio();
        self.uplink.send_end(&mut self.connections);
        self.outputs.emit_event(Event::BurstEnded { channel: burst.route.channel, reason });
    }

    /// Continues a safety-critical burst whose right was ended and restored in skipped views.
    /// Listeners who skipped them too would get no alarm for its end. Returns whether it applies.
    fn renew_burst_grant(&mut self, view: &View) -> bool {
        let Some(burst) = &mut self.talk.burst else { return false };
        let Some(route) = view.get_talk_route(burst.route.channel) else { return false };
        let is_renewed = route.lineage == burst.route.lineage
            && route.grant > burst.route.grant
            && view.get_channel(route.channel).is_some_and(|channel| channel.safety_critical);
        if is_renewed {
            (burst.route, burst.renewed_at) = (route, self.listener.input_at);
            self.talk.route_changed_at = self.listener.input_at;
            self.discard_audio();
            self.uplink.send_end(&mut self.connections);
        }
        is_renewed
    }

    /// Ends a burst whose route `view` revokes, and follows a move of the selected channel.
    pub(crate) fn apply_view_to_talk(&mut self, previous: Option<&View>, view: &View) {
        let is_renewed = self.renew_burst_grant(view);
        let get_route = |view: &View| view.get_talk_route(self.talk.get_channel()?);
        if (!is_renewed && previous.and_then(get_route) != get_route(view))
            || self.talk.selection.get_channel().is_none()
        {
            self.talk.route_changed_at = self.listener.input_at;
            self.talk.pause_deadline = (self.is_talking() && !view.user.muted)
                .then(|| self.listener.input_at + PAUSE_TIMEOUT);
            self.end_burst(if view.user.muted {
                BurstEndReason::Muted
            } else {
                BurstEndReason::Moved
            });
            self.discard_audio();
        }
        self.talk.selection.apply_view(view, &mut self.store, &mut self.outputs);
    }

    pub(crate) fn handle_talk_timeout(&mut self, now: LocalTime) {
        self.handle_radio_check_timeout(now);
        let is_due = |burst: &&mut Burst| burst.button_timeout.is_some_and(|time| time <= now);
        let Some(burst) = self.talk.burst.as_mut().filter(is_due) else { return };
        let channel =
            self.views.applied.as_ref().and_then(|view| view.get_channel(burst.route.channel));
        if channel.is_some_and(|channel| channel.safety_critical) {
            burst.button_timeout = Some(now + STUCK_BUTTON_TIMEOUT);
        } else if std::mem::replace(&mut burst.is_warned, true) {
            self.end_burst(BurstEndReason::StuckButton);
        } else {
            burst.button_timeout = Some(now + STUCK_BUTTON_GRACE_PERIOD);
        }
        self.outputs.play_cue(Cue::StuckButton);
    }
}
