//! Voice activity detection by the energy above the noise floor in three bands.
//!
//! The highest band catches a leading "s", which is weak overall but far above engine noise there.

use std::f32::consts::TAU;

use crate::{FRAME_SAMPLE_COUNT, FrameSamples, SAMPLE_RATE};

/// Each band's center in Hz, and the ratio to its least frame power of the last 5 s above which a
/// frame is speech. The power of noise varies less in a wider band, which allows a lower ratio.
const BANDS: [(f32, f32); 3] = [(500.0, 8.0), (1800.0, 4.0), (5000.0, 3.0)];
const BAND_QUALITY_FACTOR: f32 = 1.2;
/// Below -56 dBFS nothing is speech.
const MIN_SPEECH_POWER: f32 = 2.5e-6;
/// Above -23 dBFS anything is, so that a sustained shout or whistle is never cut off.
const MAX_NOISE_POWER: f32 = 5e-3;
const NOISE_WINDOW_COUNT: usize = 10;
const NOISE_WINDOW_FRAME_COUNT: usize = 25;
/// 500 ms, which spans the pauses between words and keeps a final consonant.
const HANGOVER_FRAME_COUNT: u32 = 25;

#[derive(Clone, Debug)]
struct Band {
    /// `b0`, `a1` and `a2` of a band-pass biquad with unit peak gain.
    coefficients: [f32; 3],
    state: [f32; 2],
    min_power_ratio: f32,
    window_min_powers: [f32; NOISE_WINDOW_COUNT],
}

impl Band {
    fn new((center_hz, min_power_ratio): (f32, f32)) -> Self {
        let (sine, cosine) = (TAU * center_hz / SAMPLE_RATE as f32).sin_cos();
        let alpha = sine / (2.0 * BAND_QUALITY_FACTOR);
        Self {
            coefficients: [alpha, -2.0 * cosine, 1.0 - alpha].map(|value| value / (1.0 + alpha)),
            state: [0.0; 2],
            min_power_ratio,
            window_min_powers: [f32::INFINITY; _],
        }
    }

    fn measure_power(&mut self, samples: &[f32]) -> f32 {
        let [b0, a1, a2] = self.coefficients;
        let mut energy = 0.0;
        for sample in samples {
            // The offset keeps the state out of the slow subnormal range in digital silence.
            let input = b0 * sample + 1e-9;
            let output = input + self.state[0];
            self.state = [self.state[1] - a1 * output, -input - a2 * output];
            energy += output * output;
        }
        energy / samples.len() as f32
    }

    fn detect_speech(&mut self, samples: &FrameSamples, frame_index: usize) -> bool {
        let (first_half, second_half) = samples.split_at(FRAME_SAMPLE_COUNT / 2);
        let powers = [self.measure_power(first_half), self.measure_power(second_half)];
        let frame_power = powers[0].midpoint(powers[1]);
        let window_min_power = &mut self.window_min_powers[frame_index / NOISE_WINDOW_FRAME_COUNT];
        if frame_index.is_multiple_of(NOISE_WINDOW_FRAME_COUNT) || frame_power < *window_min_power {
            *window_min_power = frame_power;
        }
        let noise_power = self.window_min_powers.into_iter().fold(f32::INFINITY, f32::min);
        let threshold =
            (noise_power * self.min_power_ratio).clamp(MIN_SPEECH_POWER, MAX_NOISE_POWER);
        // Half a frame of noise varies more than a whole one, so it needs a higher threshold.
        frame_power > threshold || powers[1] > 1.5 * threshold
    }
}

#[derive(Clone, Debug)]
pub struct VoiceDetector {
    bands: [Band; 3],
    frame_index: usize,
    remaining_hangover_frames: u32,
}

impl Default for VoiceDetector {
    fn default() -> Self {
        Self { bands: BANDS.map(Band::new), frame_index: 0, remaining_hangover_frames: 0 }
    }
}

impl VoiceDetector {
    /// Returns whether to send this frame: it, or a frame of the last 500 ms, holds speech.
    pub fn process_frame(&mut self, samples: &FrameSamples) -> bool {
        self.remaining_hangover_frames = if self.detect_speech(samples) {
            HANGOVER_FRAME_COUNT + 1
        } else {
            self.remaining_hangover_frames.saturating_sub(1)
        };
        self.remaining_hangover_frames > 0
    }

    pub(crate) fn detect_speech(&mut self, samples: &FrameSamples) -> bool {
        let mut is_speech = false;
        for band in &mut self.bands {
            is_speech |= band.detect_speech(samples, self.frame_index);
        }
        self.frame_index = (self.frame_index + 1) % (NOISE_WINDOW_COUNT * NOISE_WINDOW_FRAME_COUNT);
        is_speech
    }
}
