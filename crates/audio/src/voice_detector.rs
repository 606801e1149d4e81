//! Voice activity detection by a likelihood ratio test of each frame's spectrum against the noise's.
//!
//! A first consonant is weak overall, but exceeds the noise in some bins. See
//! `journal/microphone-processing.md`.

use std::f32::consts::LN_2;

use crate::FrameSamples;
use crate::spectrum::{
    BIN_COUNT, NoiseEstimator, Spectrum, compute_spectrum, measure_speech_band_power,
};

/// The log-likelihood ratio above which a frame is sent. Gaussian noise averages 23.
const SPEECH_SCORE: f32 = 55.0;
/// Below -60 dBFS nothing is speech.
const MIN_SPEECH_POWER: f32 = 1e-6;
/// Above -23 dBFS anything is, so that a sustained shout or whistle is never cut off.
const MAX_NOISE_POWER: f32 = 5e-3;
/// The noise may swell by 6 dB, with a time constant of 5 frames, without counting as speech.
const MAX_NOISE_GAIN: f32 = 4.0;
const NOISE_GAIN_SMOOTHING: f32 = 0.2;
/// 500 ms, which spans the pauses between words and keeps a final consonant.
const HANGOVER_FRAME_COUNT: u32 = 25;

#[derive(Clone, Debug, Default)]
pub struct VoiceDetector {
    noise: NoiseEstimator,
    /// The recent power of the noise, relative to `noise`.
    noise_gain: f32,
    remaining_hangover_frames: u32,
    score: f32,
}

impl VoiceDetector {
    /// Returns whether to send this frame: it, or a frame of the last 500 ms, holds speech.
    pub fn process_frame(&mut self, samples: &FrameSamples) -> bool {
        self.score = self.score_frame(samples);
        self.remaining_hangover_frames = if self.score > SPEECH_SCORE {
            HANGOVER_FRAME_COUNT + 1
        } else {
            self.remaining_hangover_frames.saturating_sub(1)
        };
        self.remaining_hangover_frames > 0
    }

    /// Returns the latest frame's log-likelihood ratio of speech to noise alone.
    pub fn get_score(&self) -> f32 {
        self.score
    }

    fn score_frame(&mut self, samples: &FrameSamples) -> f32 {
        let spectrum = compute_spectrum(samples);
        let score = self.score_spectrum(&spectrum);
        self.noise.record_frame(spectrum);
        match measure_speech_band_power(&spectrum) {
            ..MIN_SPEECH_POWER => 0.0,
            MAX_NOISE_POWER.. => f32::INFINITY,
            _ => score,
        }
    }

    fn score_spectrum(&mut self, spectrum: &Spectrum) -> f32 {
        let Some(noise) = &self.noise.estimate else { return 0.0 };
        let mut ratios: Spectrum =
            std::array::from_fn(|index| spectrum[index] / noise.spectrum[index]);
        let noise_gain = self.noise_gain.max(1.0);
        let excess_ratios =
            ratios.iter().map(|ratio| ratio / noise_gain).filter(|ratio| *ratio > 1.0);
        let score: f32 = excess_ratios.map(|ratio| ratio - 1.0 - ratio.ln()).sum();

        // The power of a noise bin is exponentially distributed, so its median is ln 2 of its mean.
        let (_, median, _) = ratios.select_nth_unstable_by(BIN_COUNT / 2, f32::total_cmp);
        self.noise_gain +=
            NOISE_GAIN_SMOOTHING * ((*median / LN_2).min(MAX_NOISE_GAIN) - self.noise_gain);
        // An estimate from few windows is itself noisy, which raises the score of noise.
        score / (1.0 + 2.0 / noise.window_count as f32)
    }
}
