//! Voice activity detection by a likelihood ratio test of each frame's spectrum against the noise's.
//!
//! The *level score* catches a weak first consonant, but also each gust of wind. The *shape score*
//! ignores the noise's level and tilt, and decides alone where noise is unsteady. See
//! `journal/microphone-processing.md`.

use std::f32::consts::LN_2;

use crate::FrameSamples;
use crate::spectrum::{
    BIN_COUNT, NoiseEstimate, NoiseEstimator, Spectrum, compute_spectrum, fit_tilt,
    measure_speech_band_power, measure_tonal_share,
};

/// The level score above which a frame is louder than the noise. Gaussian noise averages 23.
const SPEECH_SCORE: f32 = 55.0;
/// Below -60 dBFS nothing is speech.
const MIN_SPEECH_POWER: f32 = 1e-6;
/// The shape score above which a frame is speech in any noise.
const SPEECH_SHAPE_SCORE: f32 = 55.0;
/// Weaker speech passes this score on average, with a time constant of 3 frames.
const SPEECH_MEAN_SHAPE_SCORE: f32 = 36.0;
const SHAPE_SMOOTHING: f32 = 0.3;
/// Noise is unsteady once this many of the last 32 hangover periods had a rise in level that no new
/// shape confirmed.
const UNSTEADY_PERIOD_COUNT: u32 = 3;
/// The noise may swell by 6 dB, with a time constant of 5 frames, without counting as speech.
const MAX_NOISE_GAIN: f32 = 4.0;
const NOISE_GAIN_SMOOTHING: f32 = 0.2;
/// 500 ms, which spans the pauses between words and keeps a final consonant.
const HANGOVER_FRAME_COUNT: u32 = 25;
/// A sound is tonal if peaks hold this share of its power, with a time constant of 10 frames.
const MIN_TONAL_SHARE: f32 = 0.2;
const TONAL_SHARE_SMOOTHING: f32 = 0.1;

#[derive(Clone, Debug, Default)]
pub struct VoiceDetector {
    noise: NoiseEstimator,
    /// The recent power of the noise, relative to `noise`.
    noise_gain: f32,
    remaining_hangover_frames: u32,
    /// The rest of the hangover of the last frame with a new shape.
    remaining_confirmed_frames: u32,
    frame_count: u32,
    /// Bit `n` is set if the `n`th latest period had an unconfirmed rise in level.
    unconfirmed_bitmap: u32,
    shape_score: f32,
    mean_shape_score: f32,
    mean_tonal_share: f32,
}

impl VoiceDetector {
    /// Returns whether to send this frame: it, or a frame of the last 500 ms, holds speech.
    pub fn process_frame(&mut self, samples: &FrameSamples) -> bool {
        let spectrum = compute_spectrum(samples);
        let is_audible = measure_speech_band_power(&spectrum) >= MIN_SPEECH_POWER;
        let (level_score, shape_score) =
            self.score_spectrum(&spectrum).filter(|_| is_audible).unwrap_or_default();
        self.mean_tonal_share +=
            TONAL_SHARE_SMOOTHING * (measure_tonal_share(&spectrum) - self.mean_tonal_share);
        self.noise.record_frame(spectrum);
        self.shape_score = shape_score;

        self.mean_shape_score +=
            SHAPE_SMOOTHING * (shape_score.min(SPEECH_SHAPE_SCORE) - self.mean_shape_score);
        let has_new_shape = shape_score > SPEECH_SHAPE_SCORE
            || shape_score.min(self.mean_shape_score) > SPEECH_MEAN_SHAPE_SCORE;
        let is_confirmed = update_hangover(&mut self.remaining_confirmed_frames, has_new_shape);
        let is_louder = level_score > SPEECH_SCORE;
        self.frame_count = (self.frame_count + 1) % HANGOVER_FRAME_COUNT;
        self.unconfirmed_bitmap <<= u32::from(self.frame_count == 0);
        self.unconfirmed_bitmap =
            (self.unconfirmed_bitmap | u32::from(is_louder)) & !u32::from(is_confirmed);
        let is_steady = (self.unconfirmed_bitmap >> 1).count_ones() < UNSTEADY_PERIOD_COUNT;
        let is_speech = has_new_shape || is_louder && (is_confirmed || is_steady);
        update_hangover(&mut self.remaining_hangover_frames, is_speech)
    }

    /// Returns the latest result of `process_frame`.
    pub(crate) fn is_open(&self) -> bool {
        self.remaining_hangover_frames > 0
    }

    pub(crate) fn is_tonal(&self) -> bool {
        self.mean_tonal_share > MIN_TONAL_SHARE
    }

    /// Returns the latest frame's log-likelihood ratio of speech to noise of any level and tilt.
    pub fn get_score(&self) -> f32 {
        self.shape_score
    }

    /// Returns the level score and the shape score; `None` until the noise has an estimate.
    fn score_spectrum(&mut self, spectrum: &Spectrum) -> Option<(f32, f32)> {
        let [floor, shape] = self.noise.estimates.as_ref()?;
        let log_ratios = shape.compute_log_ratios(spectrum);
        let gust = fit_tilt(&log_ratios).map(|log_gain| log_gain.max(0.0));
        let shape_score = compute_score(shape, &log_ratios, &gust);
        let mut log_ratios = floor.compute_log_ratios(spectrum);
        let level_score =
            compute_score(floor, &log_ratios, &[self.noise_gain.max(1.0).ln(); BIN_COUNT]);

        // The power of a noise bin is exponentially distributed, so its median is ln 2 of its mean.
        let (_, median, _) = log_ratios.select_nth_unstable_by(BIN_COUNT / 2, f32::total_cmp);
        self.noise_gain +=
            NOISE_GAIN_SMOOTHING * ((median.exp() / LN_2).min(MAX_NOISE_GAIN) - self.noise_gain);
        Some((level_score, shape_score))
    }
}

/// Returns whether this frame or one of the last `HANGOVER_FRAME_COUNT` had `is_triggered`.
fn update_hangover(remaining_frames: &mut u32, is_triggered: bool) -> bool {
    *remaining_frames =
        if is_triggered { HANGOVER_FRAME_COUNT + 1 } else { remaining_frames.saturating_sub(1) };
    *remaining_frames > 0
}

/// Returns the log-likelihood ratio of speech to noise whose bins have risen by `log_gains`.
fn compute_score(noise: &NoiseEstimate, log_ratios: &Spectrum, log_gains: &Spectrum) -> f32 {
    let excesses = log_ratios.iter().zip(log_gains).map(|(ratio, gain)| ratio - gain);
    let score: f32 =
        excesses.filter(|excess| *excess > 0.0).map(|excess| excess.exp() - 1.0 - excess).sum();
    // An estimate from few windows is itself noisy, which raises the score of noise.
    score / (1.0 + 2.0 / noise.window_count as f32)
}
