//! Keeps a lift's speech, and live voice, audible above an evacuation's sounds.

use std::time::Duration;

use quayvox_audio::Bus;
use quayvox_protocol::datagram::{SpeechLevel, Stamp};
use quayvox_protocol::time::LocalTime;

use super::Talker;
use crate::volume::Volume;

/// The attenuation lasts through pauses between words.
const HOLD_TIME: Duration = Duration::from_millis(600);
/// The tone and the stored message are 6 dB below a dispatcher's live voice.
const PLAYER_GAIN_RATIO: f32 = 0.5;
/// They are 15 dB below the speech that they yield to.
const DUCKED_PLAYER_GAIN_RATIO: f32 = 0.18;
/// A sound that is not speech may be a whistle, or the noise of a microphone that is always open. The
/// evacuation must stay audible beside that.
const SOUND_PLAYER_GAIN_RATIO: f32 = 0.4;
/// A dispatcher's live voice is 6 dB below a lift.
const DUCKED_VOICE_GAIN_RATIO: f32 = 0.5;

/// An upper bound of a gain, which holds for `HOLD_TIME`.
#[derive(Default)]
struct GainLimit {
    gain: f32,
    expires_at: LocalTime,
}

impl GainLimit {
    fn record_limit(&mut self, now: LocalTime, gain: f32) {
        if gain <= self.gain || self.expires_at <= now {
            *self = Self { gain, expires_at: now + HOLD_TIME };
        }
    }

    fn apply_limit(&self, now: LocalTime, gain: f32) -> f32 {
        if now < self.expires_at { gain.min(self.gain) } else { gain }
    }
}

#[derive(Default)]
pub(crate) struct EvacuationLevels {
    player: GainLimit,
    live_voice: GainLimit,
}

impl EvacuationLevels {
    pub fn record_own_speech(&mut self, now: LocalTime, volume: &Volume) {
        self.player.record_limit(
            now,
            volume.compute_gain(None, Bus::Protected) * DUCKED_PLAYER_GAIN_RATIO,
        );
    }

    pub(super) fn record_talkers(&mut self, now: LocalTime, talkers: &[Talker], volume: &Volume) {
        for Talker { playout, gate, .. } in talkers {
            let stamp =
                playout.get_playing_tag().filter(|stamp| stamp.level != SpeechLevel::SILENT);
            let Some(Stamp { level, route, .. }) = stamp else { continue };
            let (gain, is_lift) = (gate.compute_gain(volume), gate.bus == Bus::Protected);
            if is_lift {
                self.live_voice.record_limit(now, gain * DUCKED_VOICE_GAIN_RATIO);
            }
            if is_lift || route.channel.is_alert() || gate.is_evacuation {
                let ratio = if level.may_be_speech() {
                    DUCKED_PLAYER_GAIN_RATIO
                } else {
                    SOUND_PLAYER_GAIN_RATIO
                };
                self.player.record_limit(now, gain * ratio);
            }
        }
    }

    /// Returns the gain for the talker of `stamp`, whose usual one is `gain`.
    pub fn limit_voice_gain(&self, now: LocalTime, stamp: &Stamp, gain: f32) -> f32 {
        match stamp.route.channel.get_evacuated_site() {
            Some(_) => self.live_voice.apply_limit(now, gain),
            None => gain,
        }
    }

    pub fn compute_player_gain(&self, now: LocalTime, volume: &Volume) -> f32 {
        self.player.apply_limit(now, volume.compute_evacuation_gain() * PLAYER_GAIN_RATIO)
    }
}
