//! Automatic gain control for the microphone, followed by a limiter. It adds no delay.

use crate::limiter::Limiter;
use crate::{FRAME_SAMPLE_COUNT, FrameSamples, measure_rms};

/// Speech between -26 and -16 dBFS is left unchanged.
const MIN_SPEECH_RMS: f32 = 0.05;
const MAX_SPEECH_RMS: f32 = 0.16;
/// Far above the score of voice activation, so that faint onsets and noise do not raise the gain.
const MIN_SPEECH_SCORE: f32 = 300.0;
/// 18 dB.
const MAX_GAIN: f32 = 8.0;
/// 6 dB per second.
const MAX_INCREASE_PER_FRAME: f32 = 1.014;
/// 20 dB per second.
const MAX_DECREASE_PER_FRAME: f32 = 1.047;
/// The speech level is a mean over this many frames of speech.
const AVERAGED_FRAME_COUNT: u16 = 100;
/// The gain stays at 1 until this many frames of speech give a level.
const MIN_AVERAGED_FRAME_COUNT: u16 = 15;

#[derive(Clone, Debug)]
pub struct GainControl {
    speech_power: f32,
    speech_frame_count: u16,
    gain: f32,
    limiter: Limiter,
}

impl Default for GainControl {
    fn default() -> Self {
        Self { speech_power: 0.0, speech_frame_count: 0, gain: 1.0, limiter: Limiter::default() }
    }
}

impl GainControl {
    /// Scales `samples`. The gain adapts only during speech, so noise in pauses is not raised.
    /// `speech_score` is their [`crate::VoiceDetector::get_score`].
    pub fn process_frame(&mut self, samples: &mut FrameSamples, speech_score: f32) {
        let previous_gain = self.gain;
        if speech_score > MIN_SPEECH_SCORE {
            self.adapt_gain(measure_rms(samples).powi(2));
        }
        let gain_step = (self.gain - previous_gain) / FRAME_SAMPLE_COUNT as f32;
        for (index, sample) in samples.iter_mut().enumerate() {
            *sample *= previous_gain + gain_step * index as f32;
        }
        self.limiter.process_block(samples);
    }

    fn adapt_gain(&mut self, frame_power: f32) {
        self.speech_frame_count = (self.speech_frame_count + 1).min(AVERAGED_FRAME_COUNT);
        self.speech_power += (frame_power - self.speech_power) / f32::from(self.speech_frame_count);
        if self.speech_frame_count < MIN_AVERAGED_FRAME_COUNT {
            return;
        }
        let speech_rms = self.speech_power.sqrt();
        let target_gain =
            (speech_rms.clamp(MIN_SPEECH_RMS, MAX_SPEECH_RMS) / speech_rms).min(MAX_GAIN);
        self.gain = target_gain
            .clamp(self.gain / MAX_DECREASE_PER_FRAME, self.gain * MAX_INCREASE_PER_FRAME);
    }
}
