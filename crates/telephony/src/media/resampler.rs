//! Conversion between a codec's sample rate and 48 kHz.

use quayvox_audio::{FRAME_SAMPLE_COUNT, SAMPLE_RATE};
use rubato::audioadapter_buffers::direct::InterleavedSlice;
use rubato::{
    Adjustable, Async, FixedAsync, Resampler as _, Resizable, SincInterpolationParameters,
    SincInterpolationType, WindowFunction,
};

use super::MediaError;
use super::jitter_buffer::MAX_RATE_DEVIATION;

/// The filter spans this many samples at the lower rate: 2 ms of delay at 8 kHz.
const FILTER_LENGTH: usize = 32;
/// Relative to the lower rate's Nyquist frequency. It passes the telephone band, up to 3.4 kHz.
const CUTOFF: f32 = 0.95;
/// The nearest of this many filter phases has an error below -55 dB, under that of the codecs.
const PHASE_COUNT: usize = 512;

/// Produces a fixed number of samples from a varying number.
pub(super) struct Resampler {
    filter: Async<f32>,
}

impl Resampler {
    /// Converts from `input_rate`, at a ratio that `prepare_output` adjusts.
    pub fn create_upsampler(input_rate: u32) -> Result<Self, MediaError> {
        let ratio = f64::from(SAMPLE_RATE) / f64::from(input_rate);
        Self::new(ratio, FILTER_LENGTH, PHASE_COUNT, FRAME_SAMPLE_COUNT)
    }

    /// Converts frames of 20 ms to `output_rate`, which divides 48 kHz.
    pub fn create_downsampler(output_rate: u32) -> Result<Self, MediaError> {
        let factor = (SAMPLE_RATE / output_rate) as usize;
        let mut output = vec![0.0; FRAME_SAMPLE_COUNT / factor];
        let mut resampler =
            Self::new(1.0 / factor as f64, FILTER_LENGTH * factor, 1, output.len())?;
        // Only the first conversion takes more than a frame.
        resampler.convert_samples(&vec![0.0; resampler.filter.input_frames_next()], &mut output);
        Ok(resampler)
    }

    fn new(
        ratio: f64,
        length: usize,
        phase_count: usize,
        output_length: usize,
    ) -> Result<Self, MediaError> {
        let parameters = SincInterpolationParameters::new(length, WindowFunction::Hann)
            .f_cutoff(CUTOFF)
            .oversampling_factor(phase_count)
            .interpolation(SincInterpolationType::Nearest);
        let max_ratio = 1.0 + 2.0 * MAX_RATE_DEVIATION;
        let filter =
            Async::new_sinc(ratio, max_ratio, &parameters, output_length, 1, FixedAsync::Output)
                .map_err(|error| MediaError::new("resampler", error))?;
        Ok(Self { filter })
    }

    /// Returns the input length that yields `output_length` samples, at most 20 ms, when the input
    /// is consumed at `rate` times its nominal rate.
    pub fn prepare_output(&mut self, output_length: usize, rate: f64) -> usize {
        self.filter.set_chunk_size(output_length).expect("output_length is in 1..=960");
        (self.filter.set_resample_ratio_relative(1.0 / rate, false))
            .expect("rate is within MAX_RATE_DEVIATION");
        self.filter.input_frames_next()
    }

    pub fn convert_samples(&mut self, input: &[f32], output: &mut [f32]) {
        let input_adapter = InterleavedSlice::new(input, 1, input.len()).expect("it is mono");
        let output_length = output.len();
        let mut output = InterleavedSlice::new_mut(output, 1, output_length).expect("it is mono");
        (self.filter.process_into_buffer(&input_adapter, &mut output, None))
            .expect("both buffers have the filter's lengths");
    }
}
