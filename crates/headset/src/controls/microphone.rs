//! The microphone's input, and the talk button.

use std::time::Duration;

use quayvox_audio::{AudioSource, EchoFilter};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::ChannelId;

use crate::{Headset, TalkError, TalkMode};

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
}
