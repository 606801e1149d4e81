//! One telephone call and its headset: each follows the other's state, and they exchange audio.

use quayvox_audio::{AudioSource, Cue, CuePlayer, FRAME_SAMPLE_COUNT};
use quayvox_headset::TalkMode;
use quayvox_protocol::time::LocalTime;
use quayvox_telephony::Codec;
use quayvox_telephony::sip::{Call, CallState, Rejection};

use super::talk_key::TalkKey;
use crate::lines::{EndReason, LineHeadset, LineState};

pub(super) struct BridgedCall {
    call: Call,
    pub headset: LineHeadset,
    is_answered: bool,
    talk_key: TalkKey,
    cues: CuePlayer,
}

impl BridgedCall {
    pub fn new(call: Call, headset: LineHeadset) -> Self {
        Self {
            call,
            headset,
            is_answered: false,
            talk_key: TalkKey::default(),
            cues: CuePlayer::default(),
        }
    }

    /// Passes 20 ms of audio each way. `due_at` is the block's scheduled time.
    pub fn process_block(&mut self, now: LocalTime, due_at: LocalTime) {
        self.call.receive_packets(now);
        if matches!(self.call.get_state(), CallState::Connected | CallState::Held)
            && self.headset.mark_answered()
            && self.headset.is_emergency()
        {
            self.cues.enqueue_cue(Cue::Emergency);
        }
        if self.headset.get_state() == LineState::Connected
            && !std::mem::replace(&mut self.is_answered, true)
        {
            self.call.answer();
        }
        let is_narrowband = self.call.get_codec().is_some_and(Codec::is_narrowband);
        let source =
            if is_narrowband { AudioSource::NarrowbandCall } else { AudioSource::WidebandCall };
        self.headset.set_audio_source(source);
        self.update_talk_button();

        let mut samples = [0.0; FRAME_SAMPLE_COUNT];
        self.headset.exchange_datagrams();
        self.headset.render_audio(&mut samples);
        self.cues.render(&mut samples);
        self.call.write_samples(&samples);

        self.call.read_samples(due_at, &mut samples);
        self.headset.capture_audio(&samples);
        self.headset.exchange_datagrams();
    }

    pub fn skip_block(&mut self) {
        self.call.skip_samples(FRAME_SAMPLE_COUNT);
    }

    fn update_talk_button(&mut self) {
        let (digit, has_talk_key) = (self.call.poll_digit(), self.headset.get_line().has_talk_key);
        let is_connected = *self.call.get_state() == CallState::Connected;
        // A hold releases the key.
        let digit = if has_talk_key && is_connected { digit } else { Some('#') };
        if let Some(cue) = self.talk_key.advance_frame(digit) {
            self.cues.enqueue_cue(cue);
        }
        let is_voice_activated = is_connected && !has_talk_key;
        self.headset.set_talk_mode(if is_voice_activated {
            TalkMode::VoiceActivation
        } else {
            TalkMode::PushToTalk
        });
        self.headset.set_talking(self.talk_key.is_pressed());
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.call.get_state(), CallState::Ended(_))
            || matches!(self.headset.get_state(), LineState::Ended(_))
    }

    /// Ends both sides, each with the other's reason.
    pub fn end_call(self) {
        let (codec, counters) = (self.call.get_codec(), self.call.get_counters());
        tracing::debug!(
            ?codec,
            is_encrypted = self.call.is_encrypted(),
            ?counters,
            "RTP of an ended call"
        );
        match (self.call.get_state(), self.headset.get_state()) {
            (_, LineState::Ended(reason)) => self.call.reject(match reason {
                EndReason::Busy => Rejection::Busy,
                EndReason::NoAnswer | EndReason::HungUp | EndReason::Dropped => Rejection::NoAnswer,
                EndReason::LineRemoved => Rejection::UnknownExtension,
                EndReason::Unreachable => Rejection::Unavailable,
            }),
            (CallState::Ended(reason), _) => self.headset.close(&reason.to_string()),
            _ => self.headset.close("the bridge stopped"),
        }
    }
}
