//! Codec, jitter buffer, drift control and mixer. All PCM is mono `f32` at 48 kHz, in `-1.0..=1.0`.
//!
//! A listener keeps one [`Playout`] for each talker, and one [`Mixer`].
//! For each output block it calls [`Mixer::begin_block`], then [`Playout::render`] for each talker
//! into a bus of the mixer, then [`Mixer::finish_block`].

mod codec;
mod cue;
mod decoder;
mod drift;
#[cfg(feature = "echo-cancellation")]
mod echo_canceller;
mod echo_filter;
mod evacuation_player;
mod frame_queue;
mod gain_control;
mod idle_attenuator;
mod limiter;
mod mixer;
mod phrase;
mod playout;
mod ramp;
mod spectrum;
mod syllable_detector;
mod synthesizer;
mod time;
mod tone;
mod voice_detector;

pub use codec::{
    AudioSource, CodecError, CodecMode, Encoder, EncoderConfig, MAX_ENCODED_FRAME_SIZE, Payload,
};
pub use cue::{Cue, CuePlayer};
pub use decoder::Decoder;
#[cfg(feature = "echo-cancellation")]
pub use echo_canceller::EchoCanceller;
pub use echo_filter::EchoFilter;
pub use evacuation_player::{EvacuationPlayer, EvacuationSound};
pub use frame_queue::{Frame, InsertOutcome};
pub use gain_control::GainControl;
pub use idle_attenuator::IdleAttenuator;
pub use mixer::{Bus, Mixer};
pub use phrase::{Phrase, PhrasePlayer};
pub use playout::{Block, DelayTarget, PlayedFrame, Playout, PlayoutCounters};
pub use ramp::{apply_fade_in, apply_fade_out};
pub use time::{AudioTime, convert_samples_to_duration};
pub use tone::Tone;
pub use voice_detector::VoiceDetector;

use std::time::Duration;

pub const SAMPLE_RATE: u32 = 48_000;
pub const FRAME_SAMPLE_COUNT: usize = 960;
pub const FRAME_DURATION: Duration = Duration::from_millis(20);

/// The samples of one frame.
pub type FrameSamples = [f32; FRAME_SAMPLE_COUNT];

/// Returns the greatest magnitude in `samples`.
pub fn measure_peak(samples: &[f32]) -> f32 {
    // Magnitudes have the order of their bit patterns, and an integer maximum vectorizes.
    let peak_bits = samples.iter().map(|sample| sample.abs().to_bits() as i32).fold(0, i32::max);
    f32::from_bits(peak_bits as u32)
}

/// Returns the root mean square of `samples`, or 0 if it is empty.
pub fn measure_rms(samples: &[f32]) -> f32 {
    (samples.iter().map(|sample| sample * sample).sum::<f32>() / samples.len().max(1) as f32).sqrt()
}

/// Limits `sample` to full scale, and replaces NaN with silence.
#[inline]
pub fn clamp_sample(sample: f32) -> f32 {
    if sample.is_nan() { 0.0 } else { sample.clamp(-1.0, 1.0) }
}
