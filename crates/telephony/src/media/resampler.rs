//! Conversion between a codec's sample rate and 48 kHz, by a polyphase windowed sinc filter.
//!
//! All calls share the coefficients. With `rubato`, each call has its own table, and the cache misses
//! cost a fifth of the bridge's CPU time. See `journal/telephone-calls.md`.

use std::f64::consts::PI;
use std::sync::LazyLock;

use quayvox_audio::SAMPLE_RATE;

/// The filter spans this many samples at the lower rate: 2 ms of delay at 8 kHz.
const FILTER_LENGTH: usize = 32;
/// Relative to the lower rate's Nyquist frequency. It passes the telephone band, up to 3.4 kHz.
const CUTOFF: f64 = 0.95;
/// The nearest of this many phases has an error below -50 dB, under that of the codecs.
const PHASE_COUNT: usize = 256;
const FRACTION_BITS: u32 = 32;

static UPSAMPLING_FILTERS: LazyLock<Vec<[f32; FILTER_LENGTH]>> = LazyLock::new(|| {
    let create_filter = |phase| {
        let fraction = (phase as f64 + 0.5) / PHASE_COUNT as f64;
        std::array::from_fn(|index| compute_kernel(index as f64 + 1.0 - fraction))
    };
    (0..PHASE_COUNT).map(create_filter).collect()
});

/// `position` is in `0.0..=FILTER_LENGTH`, in samples at the lower rate. The window is Hann's.
fn compute_kernel(position: f64) -> f32 {
    let offset = position - FILTER_LENGTH as f64 / 2.0;
    let window = (PI * offset / FILTER_LENGTH as f64).cos().powi(2);
    (window * (PI * CUTOFF * offset).sin() / (PI * offset)) as f32
}

/// Separate sums let the compiler use vector registers. The length is a multiple of 8.
#[inline]
fn compute_dot_product(samples: &[f32], filter: &[f32]) -> f32 {
    let mut sums = [0.0; 8];
    for (samples, taps) in samples.as_chunks::<8>().0.iter().zip(filter.as_chunks::<8>().0) {
        for lane in 0..8 {
            sums[lane] += samples[lane] * taps[lane];
        }
    }
    let [a, b, c, d] = [0, 1, 2, 3].map(|lane| sums[lane] + sums[lane + 4]);
    (a + c) + (b + d)
}

/// Converts to 48 kHz, at a ratio that may change with each block.
pub(super) struct Upsampler {
    nominal_step: f64,
    /// The filter's history, then the block's input.
    samples: Vec<f32>,
    /// The input position of the next output, and its increment, in fixed point.
    position: u64,
    step: u64,
}

impl Upsampler {
    pub fn new(input_rate: u32) -> Self {
        let nominal_step = f64::from(input_rate) / f64::from(SAMPLE_RATE);
        Self { nominal_step, samples: vec![0.0; FILTER_LENGTH], position: 0, step: 0 }
    }

    /// Returns the buffer for the input of the next `output_length` samples, when the input is
    /// consumed at `rate` times its nominal rate.
    pub fn prepare_input(&mut self, output_length: usize, rate: f64) -> &mut [f32] {
        self.step = (self.nominal_step * rate * (1u64 << FRACTION_BITS) as f64) as u64;
        let input_length = (self.position + self.step * output_length as u64) >> FRACTION_BITS;
        self.samples.resize(FILTER_LENGTH + input_length as usize, 0.0);
        &mut self.samples[FILTER_LENGTH..]
    }

    /// `output` has the length that `prepare_input` was given.
    pub fn convert_samples(&mut self, output: &mut [f32]) {
        let filters = &UPSAMPLING_FILTERS[..PHASE_COUNT];
        for sample in output {
            let window =
                &self.samples[(self.position >> FRACTION_BITS) as usize..][..FILTER_LENGTH];
            let phase = self.position as u32 >> (FRACTION_BITS - PHASE_COUNT.ilog2());
            *sample = compute_dot_product(window, &filters[phase as usize]);
            self.position += self.step;
        }
        self.samples.drain(..self.samples.len() - FILTER_LENGTH);
        self.position &= (1 << FRACTION_BITS) - 1;
    }
}

/// Converts from 48 kHz to a rate that divides it.
pub(super) struct Downsampler {
    filter: Vec<f32>,
    /// The filter's history, then the block's input.
    samples: Vec<f32>,
}

impl Downsampler {
    pub fn new(output_rate: u32) -> Self {
        let factor = (SAMPLE_RATE / output_rate) as usize;
        let compute_tap =
            |index| compute_kernel((index as f64 + 0.5) / factor as f64) / factor as f32;
        let filter: Vec<f32> = (0..FILTER_LENGTH * factor).map(compute_tap).collect();
        Self { samples: vec![0.0; filter.len() - factor], filter }
    }

    /// The lengths of `input` and `output` have the ratio of the rates.
    pub fn convert_samples(&mut self, input: &[f32], output: &mut [f32]) {
        self.samples.extend_from_slice(input);
        let windows = self.samples.windows(self.filter.len()).step_by(input.len() / output.len());
        for (sample, window) in output.iter_mut().zip(windows) {
            *sample = compute_dot_product(window, &self.filter);
        }
        self.samples.drain(..input.len());
    }
}
