//! Turns one talker's playout schedule into PCM: decoding, concealment, resampling and ramps.

use std::ops::Range;

use crate::ramp::{Declicker, apply_fade_out};
use crate::{CodecError, Decoder, FRAME_SAMPLE_COUNT};

const TAP_COUNT: usize = 6;
const HISTORY_LENGTH: usize = TAP_COUNT - 1;
pub(crate) const RESAMPLER_DELAY_SAMPLES: usize = TAP_COUNT / 2;

pub(crate) struct Synthesizer {
    decoder: Decoder,
    /// The end of the previous frame, then the current frame.
    samples: [f32; HISTORY_LENGTH + FRAME_SAMPLE_COUNT],
    /// The greatest position read in the current frame, so that a clock step repeats no sample.
    read_position: f64,
    pub declicker: Declicker,
}

impl Synthesizer {
    pub fn new() -> Result<Self, CodecError> {
        Ok(Self {
            decoder: Decoder::new()?,
            samples: [0.0; _],
            read_position: 0.0,
            declicker: Declicker::default(),
        })
    }

    /// Decodes the next frame. An empty or invalid `payload` is concealed.
    pub fn load_frame(&mut self, payload: &[u8], starts_spurt: bool, fades_out: bool) {
        let mut frame = [0.0; FRAME_SAMPLE_COUNT];
        let reset_result = if starts_spurt { self.decoder.reset_state() } else { Ok(()) };
        let result = reset_result
            .and_then(|()| self.decoder.decode_frame(payload, &mut frame))
            .or_else(|_| self.decoder.decode_frame(&[], &mut frame));
        if result.is_err() {
            frame.fill(0.0);
        }
        if fades_out {
            apply_fade_out(&mut frame);
        }
        self.samples.copy_within(FRAME_SAMPLE_COUNT.., 0);
        self.samples[HISTORY_LENGTH..].copy_from_slice(&frame);
        self.read_position = 0.0;
    }

    /// Adds the current frame, stretched over the offsets `span`, to the samples of `output` whose
    /// indices are in `offsets`.
    pub fn add_samples(&mut self, span: &Range<f64>, offsets: Range<f64>, output: &mut [f32]) {
        let step = FRAME_SAMPLE_COUNT as f64 / (span.end - span.start);
        let (start_index, end_index) = (offsets.start.ceil() as usize, offsets.end.ceil() as usize);
        for (index, output_sample) in
            output.iter_mut().enumerate().take(end_index).skip(start_index)
        {
            let position = (index as f64 - span.start) * step;
            let mut sample = 0.0;
            if position >= self.read_position {
                self.read_position = position;
                let tap_index = (position as usize).min(FRAME_SAMPLE_COUNT - 1);
                let fraction = (position - tap_index as f64) as f32;
                sample = interpolate_sample(&self.samples[tap_index..][..TAP_COUNT], fraction);
            } else if position + step >= self.read_position {
                self.declicker.mark_discontinuity();
            }
            *output_sample += self.declicker.process_sample(sample);
        }
    }
}

/// Evaluates the quintic Lagrange polynomial through `taps` at `fraction` past `taps[2]`.
fn interpolate_sample(taps: &[f32], fraction: f32) -> f32 {
    let [a, b, c, d, e, f] = [2.0, 1.0, 0.0, -1.0, -2.0, -3.0].map(|offset| fraction + offset);
    let (ab, cd, ef) = (a * b, c * d, e * f);
    cd * ef * (a * taps[1] / 24.0 - b * taps[0] / 120.0)
        + ab * ef * (c * taps[3] - d * taps[2]) / 12.0
        + ab * cd * (e * taps[5] / 120.0 - f * taps[4] / 24.0)
}
