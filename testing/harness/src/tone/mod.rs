//! Synthetic speech: a tone whose carrier identifies the talker, and whose envelope's phase encodes
//! the sender's time.

mod detector;
#[cfg(test)]
mod tests;

use std::f64::consts::TAU;
use std::sync::OnceLock;

use quayvox_audio::{CodecMode, Encoder, FRAME_SAMPLE_COUNT, FrameSamples, Payload, SAMPLE_RATE};
use quayvox_routing::UserId;
use rand::RngExt;

pub use detector::ToneDetector;

use crate::history::BurstRecord;
use crate::random::create_rng;
use crate::time::FRAME_US;

const CARRIER_COUNT: usize = 23;
/// Eight simultaneous talkers stay below the mixer's limiter.
const PEAK_AMPLITUDE: f64 = 0.1;
/// SILK distorts the envelope of a pure tone, and encodes it in fewer bytes than speech. See
/// `journal/harness-tones.md`.
const NOISE_AMPLITUDE: f64 = 0.01;
pub const CYCLE_FRAME_COUNT: usize = 16;
pub const CYCLE_US: u64 = CYCLE_FRAME_COUNT as u64 * FRAME_US;
/// Three periods per cycle: a shorter period gives a finer time, and this one is no multiple of a
/// frame, so an error of whole frames is detected.
const ENVELOPE_PERIOD_US: f64 = CYCLE_US as f64 / 3.0;
/// Less than the codec's lookahead, so that a record that omits it fails.
pub const MAX_DELAY_ERROR_US: u64 = 5000;

pub fn get_carrier_index(talker: UserId) -> u8 {
    (talker.0 % CARRIER_COUNT as u32) as u8
}

/// The 100 Hz spacing puts each carrier on a null of its neighbours' 20 ms Hann windows. 1,900 Hz
/// is skipped, because SILK decodes it with a strong component at 2,000 Hz.
fn get_carrier_hertz(carrier_index: usize) -> f64 {
    let hertz = 300.0 + 100.0 * carrier_index as f64;
    if hertz < 1900.0 { hertz } else { hertz + 100.0 }
}

/// Returns the index, in the tone's cycle, of a burst's frame.
pub fn get_cycle_index(burst: &BurstRecord, frame_index: u32) -> usize {
    (burst.start.0 / FRAME_US + u64::from(frame_index)) as usize % CYCLE_FRAME_COUNT
}

/// Returns the distance between two phases, modulo the envelope's period.
pub fn compute_phase_error_us(expected_us: u64, measured_us: u32) -> u64 {
    let distance_us = expected_us.abs_diff(measured_us.into()) as f64 % ENVELOPE_PERIOD_US;
    distance_us.min(ENVELOPE_PERIOD_US - distance_us) as u64
}

pub struct ToneFrame {
    pub samples: FrameSamples,
    pub payload: Payload,
}

/// Returns one cycle of the talker's tone. It is encoded once per process, so that thousands of
/// talkers send real Opus frames at no cost.
pub fn get_cycle(talker: UserId, mode: CodecMode) -> &'static [ToneFrame] {
    static CYCLES: [[OnceLock<Vec<ToneFrame>>; CARRIER_COUNT]; 2] =
        [const { [const { OnceLock::new() }; CARRIER_COUNT] }; 2];
    let carrier_index = usize::from(get_carrier_index(talker));
    CYCLES[mode as usize][carrier_index].get_or_init(|| encode_cycle(carrier_index, mode))
}

fn encode_cycle(carrier_index: usize, mode: CodecMode) -> Vec<ToneFrame> {
    let mut encoder =
        Encoder::new(mode.into()).expect("the default EncoderConfig of each mode is valid");
    let encode_frame = |frame_index: usize| {
        let mut rng =
            create_rng(carrier_index as u64, "noise", (frame_index % CYCLE_FRAME_COUNT) as u64);
        let samples = std::array::from_fn(|offset| {
            let seconds =
                (frame_index * FRAME_SAMPLE_COUNT + offset) as f64 / f64::from(SAMPLE_RATE);
            let envelope = 0.6 + 0.4 * (TAU * seconds * 1e6 / ENVELOPE_PERIOD_US).cos();
            let carrier = (TAU * seconds * get_carrier_hertz(carrier_index)).sin();
            (PEAK_AMPLITUDE * envelope * carrier + NOISE_AMPLITUDE * rng.random_range(-1.0..1.0))
                as f32
        });
        ToneFrame {
            payload: encoder.encode_frame(&samples).expect("a 20 ms frame is valid"),
            samples,
        }
    };
    // The first cycle brings the encoder to its steady state, so that the second one can repeat.
    let mut frames: Vec<_> = (0..2 * CYCLE_FRAME_COUNT).map(encode_frame).collect();
    frames.split_off(CYCLE_FRAME_COUNT)
}
