//! Turns one talker's playout schedule into PCM: decoding, concealment, resampling and ramps.

use std::ops::Range;

use crate::ramp::{Declicker, apply_fade_out};
use crate::{
    CodecError, Decoder, FRAME_SAMPLE_COUNT, Frame, FrameSamples, clamp_sample, measure_peak,
};

/// The codec overshoots a clipped microphone by less. A louder frame comes from a damaged payload,
/// and would lower all other talkers through the mixer's limiter.
const MAX_DECODED_PEAK: f32 = 4.0;
const TAP_COUNT: usize = 6;
const HISTORY_LENGTH: usize = TAP_COUNT - 1;
/// Samples that are interpolated together, in vector registers. At the greatest rate deviation, the
/// last one lies 0.08 samples outside its central taps, where the polynomial is still accurate.
const CHUNK_LENGTH: usize = 16;
pub(crate) const RESAMPLER_DELAY_SAMPLES: usize = TAP_COUNT / 2;

pub(crate) struct Synthesizer {
    decoder: Decoder,
    /// The decoder before the current run of concealment.
    snapshot: Option<Decoder>,
    /// The sequence of the latest decoded frame.
    sequence: Option<u32>,
    /// The decoder's next output does not continue the current frame.
    is_rolled_back: bool,
    /// The end of the previous frame, the current frame, and padding for the last chunk.
    samples: [f32; HISTORY_LENGTH + FRAME_SAMPLE_COUNT + CHUNK_LENGTH],
    /// The greatest position read in the current frame, so that a clock step repeats no sample.
    read_position: f64,
    pub declicker: Declicker,
}

impl Synthesizer {
    pub fn new() -> Result<Self, CodecError> {
        Ok(Self {
            decoder: Decoder::new()?,
            snapshot: None,
            sequence: None,
            is_rolled_back: false,
            samples: [0.0; _],
            read_position: 0.0,
            declicker: Declicker::default(),
        })
    }

    /// Makes `frame` the current one. An empty or invalid payload is concealed.
    pub fn load_frame<T>(&mut self, frame: &Frame<T>) {
        let samples = self.decode_frame(frame);
        self.load_samples(samples, frame.ends_burst);
    }

    pub fn load_concealment(&mut self, fades_out: bool) {
        self.snapshot.get_or_insert_with(|| self.decoder.clone());
        let samples = self.decode_payload(&[]);
        self.load_samples(samples, fades_out);
    }

    /// Advances the decoder over `frame`. If concealment only replaced this frame, the decoder
    /// first returns to its state before that, from which the encoder predicted the frame.
    pub fn decode_frame<T>(&mut self, frame: &Frame<T>) -> FrameSamples {
        let is_successor =
            self.sequence.replace(frame.sequence) == Some(frame.sequence.wrapping_sub(1));
        if let Some(snapshot) = self.snapshot.take().filter(|_| is_successor) {
            self.decoder = snapshot;
            self.is_rolled_back = true;
        }
        if frame.starts_burst {
            let _ = self.decoder.reset_state();
        }
        self.decode_payload(frame.payload.as_bytes())
    }

    fn decode_payload(&mut self, payload: &[u8]) -> FrameSamples {
        let mut frame = [0.0; FRAME_SAMPLE_COUNT];
        let result = (self.decoder.decode_frame(payload, &mut frame))
            .or_else(|_| self.decoder.decode_frame(&[], &mut frame));
        let peak = measure_peak(&frame);
        if result.is_err() || !(0.0..=MAX_DECODED_PEAK).contains(&peak) {
            // The decoder's state would carry the overload into the following frames.
            let _ = self.decoder.reset_state();
            frame.fill(0.0);
        } else if peak > 1.0 {
            frame = frame.map(clamp_sample);
        }
        frame
    }

    fn load_samples(&mut self, mut frame: FrameSamples, fades_out: bool) {
        if std::mem::take(&mut self.is_rolled_back) {
            self.declicker.mark_discontinuity();
        }
        if fades_out {
            apply_fade_out(&mut frame);
        }
        self.samples.copy_within(FRAME_SAMPLE_COUNT.., 0);
        self.samples[HISTORY_LENGTH..][..FRAME_SAMPLE_COUNT].copy_from_slice(&frame);
        self.read_position = 0.0;
    }

    /// Adds the current frame, stretched over the offsets `span`, to the samples of `output` whose
    /// indices are in `offsets`.
    pub fn add_samples(&mut self, span: &Range<f64>, offsets: Range<f64>, output: &mut [f32]) {
        let step = FRAME_SAMPLE_COUNT as f64 / (span.end - span.start);
        let end_index = output.len().min(offsets.end.ceil() as usize);
        let mut index = offsets.start.ceil() as usize;
        while index < end_index {
            let position = (index as f64 - span.start) * step;
            if position < self.read_position {
                if position + step >= self.read_position {
                    self.declicker.mark_discontinuity();
                }
                output[index] += self.declicker.process_sample(0.0);
                index += 1;
                continue;
            }
            let chunk =
                &mut self.interpolate_chunk(position, step)[..CHUNK_LENGTH.min(end_index - index)];
            self.declicker.process_block(chunk);
            output[index..].iter_mut().zip(&*chunk).for_each(|(sum, sample)| *sum += sample);
            self.read_position = position + (chunk.len() - 1) as f64 * step;
            index += chunk.len();
        }
    }

    /// Returns the current frame's values at `position`, `position + step`, and so on.
    fn interpolate_chunk(&self, position: f64, step: f64) -> [f32; CHUNK_LENGTH] {
        let tap_index = (position as usize).min(FRAME_SAMPLE_COUNT - 1);
        let taps = &self.samples[tap_index..][..HISTORY_LENGTH + CHUNK_LENGTH];
        let (fraction, fraction_step) = ((position - tap_index as f64) as f32, (step - 1.0) as f32);
        let mut chunk = [0.0; CHUNK_LENGTH];
        for (index, sample) in chunk.iter_mut().enumerate() {
            *sample = interpolate_sample(
                &taps[index..],
                fraction + fraction_step * f32::from(index as u8),
            );
        }
        chunk
    }
}

/// Evaluates the quintic Lagrange polynomial through `taps` at `fraction` past `taps[2]`.
fn interpolate_sample(taps: &[f32], fraction: f32) -> f32 {
    let [a, b, c, d, e, f] = [2.0, 1.0, 0.0, -1.0, -2.0, -3.0].map(|offset| fraction + offset);
    let (ab, cd, ef) = (a * b, c * d, e * f);
    let sum = cd * ef * (5.0 * a * taps[1] - b * taps[0])
        + ab * ef * 10.0 * (c * taps[3] - d * taps[2])
        + ab * cd * (e * taps[5] - 5.0 * f * taps[4]);
    sum * (1.0 / 120.0)
}
