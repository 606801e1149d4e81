//! Finds each talker's carrier and envelope phase in the mixer's output.

use std::f32::consts::TAU;
use std::sync::LazyLock;

use quayvox_audio::{FRAME_SAMPLE_COUNT, SAMPLE_RATE};

use super::{
    CARRIER_COUNT, CYCLE_FRAME_COUNT, ENVELOPE_PERIOD_US, PEAK_AMPLITUDE, get_carrier_hertz,
};
use crate::history::{Tone, ToneWindow};
use crate::time::{FRAME_US, HarnessTime};

const DECIMATION: usize = 6;
const BLOCK_LENGTH: usize = FRAME_SAMPLE_COUNT / DECIMATION;
/// A quarter of a tone's mean amplitude.
const THRESHOLD: f32 = 0.15 * PEAK_AMPLITUDE as f32;

/// For each carrier, a Hann-windowed (sine, cosine), scaled so that the correlation is an amplitude.
static KERNELS: LazyLock<[[(f32, f32); BLOCK_LENGTH]; CARRIER_COUNT]> = LazyLock::new(|| {
    std::array::from_fn(|carrier_index| {
        let step =
            TAU * get_carrier_hertz(carrier_index) as f32 * DECIMATION as f32 / SAMPLE_RATE as f32;
        std::array::from_fn(|index| {
            let window = 1.0 - (TAU * index as f32 / BLOCK_LENGTH as f32).cos();
            let gain = 2.0 * window / FRAME_SAMPLE_COUNT as f32;
            let (sine, cosine) = (step * index as f32).sin_cos();
            (gain * sine, gain * cosine)
        })
    })
});

#[derive(Default)]
pub struct ToneDetector {
    window_start: HarnessTime,
    samples: Vec<f32>,
    /// Each carrier's amplitude in each 20 ms block of the current window.
    amplitudes: Vec<[f32; CARRIER_COUNT]>,
}

impl ToneDetector {
    /// Discards the current window, after a discontinuity in the output.
    pub fn reset_window(&mut self) {
        self.samples.clear();
        self.amplitudes.clear();
    }

    /// `samples` left the mixer from `start`; their count must divide a frame's.
    pub fn push_samples(&mut self, start: HarnessTime, samples: &[f32]) -> Option<ToneWindow> {
        if self.samples.is_empty() && self.amplitudes.is_empty() {
            self.window_start = start;
        }
        self.samples.extend_from_slice(samples);
        if self.samples.len() < FRAME_SAMPLE_COUNT {
            return None;
        }
        let block: [f32; BLOCK_LENGTH] = std::array::from_fn(|index| {
            self.samples[index * DECIMATION..][..DECIMATION].iter().sum()
        });
        self.samples.clear();
        self.amplitudes.push(KERNELS.each_ref().map(|kernel| {
            let (sine, cosine) = correlate_values(block.iter().copied(), kernel.iter().copied());
            sine.hypot(cosine)
        }));
        if self.amplitudes.len() < CYCLE_FRAME_COUNT {
            return None;
        }
        let tones = (0..CARRIER_COUNT).filter_map(|index| self.detect_tone(index)).collect();
        self.amplitudes.clear();
        Some(ToneWindow { start: self.window_start, tones })
    }

    fn detect_tone(&self, carrier_index: usize) -> Option<Tone> {
        let envelope = self.amplitudes.iter().map(|amplitudes| amplitudes[carrier_index]);
        if envelope.clone().sum::<f32>() < THRESHOLD * CYCLE_FRAME_COUNT as f32 {
            return None;
        }
        let step = TAU * FRAME_US as f32 / ENVELOPE_PERIOD_US as f32;
        let kernel = (0..).map(|index| (step * (index as f32 + 0.5)).sin_cos());
        let (sine, cosine) = correlate_values(envelope, kernel);
        let cycle_fraction = (-sine.atan2(cosine) / TAU).rem_euclid(1.0);
        Some(Tone {
            carrier_index: carrier_index as u8,
            phase_us: (cycle_fraction * ENVELOPE_PERIOD_US as f32) as u32,
        })
    }
}

fn correlate_values(
    values: impl Iterator<Item = f32>,
    kernel: impl Iterator<Item = (f32, f32)>,
) -> (f32, f32) {
    values.zip(kernel).fold((0.0, 0.0), |sums, (value, (sine, cosine))| {
        (sums.0 + value * sine, sums.1 + value * cosine)
    })
}
