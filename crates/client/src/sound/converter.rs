//! Streaming sample rate conversion between a device or file and the engine.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::ensure;
use rubato::audioadapter_buffers::direct::InterleavedSlice;
use rubato::{
    Async, FixedAsync, Resampler, SincInterpolationParameters, SincInterpolationType,
    WindowFunction,
};

const SAMPLE_RATES: RangeInclusive<u32> = 8_000..=192_000;
/// The filter spans this many samples at the lower rate: 0.5 ms of delay at 44.1 kHz.
const FILTER_LENGTH: u32 = 48;

pub struct RateConverter {
    /// `None` if the rates are equal.
    resampler: Option<Async<f32>>,
    delay: Duration,
    input: Vec<f32>,
    output: Vec<f32>,
}

impl RateConverter {
    pub fn new(input_rate: u32, output_rate: u32) -> anyhow::Result<Self> {
        for rate in [input_rate, output_rate] {
            ensure!(
                SAMPLE_RATES.contains(&rate),
                "sample rate must be in {SAMPLE_RATES:?} Hz, got {rate}"
            );
        }
        let mut converter =
            Self { resampler: None, delay: Duration::ZERO, input: Vec::new(), output: Vec::new() };
        if input_rate != output_rate {
            let length = FILTER_LENGTH * input_rate / input_rate.min(output_rate);
            let mut parameters =
                SincInterpolationParameters::new(length as usize, WindowFunction::Hann2);
            parameters.interpolation = SincInterpolationType::Linear;
            let ratio = f64::from(output_rate) / f64::from(input_rate);
            let chunk_length = input_rate as usize / 2000;
            let resampler =
                Async::new_sinc(ratio, 1.0, &parameters, chunk_length, 1, FixedAsync::Input)?;
            converter.delay = Duration::from_secs(resampler.output_delay() as u64) / output_rate;
            converter.resampler = Some(resampler);
        }
        Ok(converter)
    }

    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Returns a number of input samples that yields at least `output_length`, and leaves no
    /// input buffered.
    pub fn get_input_length(&self, output_length: usize) -> usize {
        self.resampler.as_ref().map_or(output_length, |resampler| {
            let input_length = (output_length + 1) as f64 / resampler.resample_ratio();
            (input_length.ceil() as usize).next_multiple_of(resampler.input_frames_next())
        })
    }

    /// Returns the output that `samples` completes. Less than 0.5 ms of input stays buffered.
    pub fn convert_samples<'a>(&'a mut self, samples: &'a [f32]) -> &'a [f32] {
        let Some(resampler) = &mut self.resampler else { return samples };
        self.input.extend_from_slice(samples);
        self.output.clear();
        let (chunk_length, max_output_length) =
            (resampler.input_frames_next(), resampler.output_frames_max());
        for chunk in self.input.chunks_exact(chunk_length) {
            let start = self.output.len();
            self.output.resize(start + max_output_length, 0.0);
            let input =
                InterleavedSlice::new(chunk, 1, chunk_length).expect("the lengths are equal");
            let mut output =
                InterleavedSlice::new_mut(&mut self.output[start..], 1, max_output_length)
                    .expect("the lengths are equal");
            let (_, output_length) = resampler
                .process_into_buffer(&input, &mut output, None)
                .expect("both buffers have the resampler's lengths");
            self.output.truncate(start + output_length);
        }
        self.input.drain(..self.input.len() / chunk_length * chunk_length);
        &self.output
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preserves_a_tone_between_common_rates() {
        let get_step = |rate: u32| std::f64::consts::TAU * 1000.0 / f64::from(rate);
        for rate in [8_000, 11_025, 16_000, 44_100, 48_000, 96_000, 192_000] {
            for (input_rate, output_rate) in [(rate, 48_000), (48_000, rate)] {
                let input: Vec<f32> = (0..input_rate / 5)
                    .map(|index| (get_step(input_rate) * f64::from(index)).sin() as f32)
                    .collect();
                let mut converter = RateConverter::new(input_rate, output_rate).unwrap();
                let output: Vec<f32> = input
                    .chunks(97)
                    .flat_map(|chunk| converter.convert_samples(chunk).to_vec())
                    .collect();
                assert!(
                    output.len().abs_diff(output_rate as usize / 5) <= output_rate as usize / 1000
                );
                let steady_output = &output[output.len() / 2..];
                assert!((quayvox_audio::measure_rms(steady_output) - 0.707).abs() < 0.01);
                // A pure tone satisfies x[n - 1] + x[n + 1] = 2 cos(step) x[n].
                let factor = 2.0 * get_step(output_rate).cos() as f32;
                assert!(
                    steady_output.windows(3).all(|x| (x[0] + x[2] - factor * x[1]).abs() < 1e-3),
                    "{input_rate} to {output_rate}"
                );
            }
        }
    }
}
