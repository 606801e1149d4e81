//! The power spectrum of a frame, and an estimate of the noise's spectrum.

use std::collections::VecDeque;
use std::f32::consts::TAU;
use std::sync::LazyLock;

use crate::{FRAME_SAMPLE_COUNT, FrameSamples, apply_fade_in, apply_fade_out};

const FFT_LENGTH: usize = 1024;
/// The bins span 94 Hz to 7.4 kHz.
const FIRST_BIN_INDEX: usize = 2;
pub(crate) const BIN_COUNT: usize = 156;
/// Bins below 300 Hz, where engines are loudest.
const RUMBLE_BIN_COUNT: usize = 5;
/// About the quantization noise of 16-bit PCM. It keeps ratios finite in digital silence.
const MIN_BIN_POWER: f32 = 1e-7;

/// Noise is estimated from the last 5 s, in windows of 100 ms.
const WINDOW_FRAME_COUNT: usize = 5;
const WINDOW_COUNT: usize = 50;
/// A window within 2 dB of the quietest one holds only noise. The unit is that of `Window::level`.
const NOISE_LEVEL_RANGE: f32 = 0.46;
/// The quietest fifth of the windows gives the noise's shape; in gusts, that range holds too few.
const SHAPE_WINDOW_DIVISOR: usize = 5;

pub(crate) type Spectrum = [f32; BIN_COUNT];

/// Transforms the differences of `samples`, so that low-frequency noise does not leak into high bins.
pub(crate) fn compute_spectrum(samples: &FrameSamples) -> Spectrum {
    let mut buffer = [0.0; FFT_LENGTH];
    let differences = &mut buffer[..FRAME_SAMPLE_COUNT - 1];
    for (difference, pair) in differences.iter_mut().zip(samples.windows(2)) {
        *difference = pair[1] - pair[0];
    }
    apply_fade_in(differences);
    apply_fade_out(differences);
    let bins = microfft::real::rfft_1024(&mut buffer);
    std::array::from_fn(|index| bins[FIRST_BIN_INDEX + index].norm_sqr() + MIN_BIN_POWER)
}

/// Returns each bin's part of the mean square of the frame's samples, from 300 Hz up.
fn iter_speech_band_powers(spectrum: &Spectrum) -> impl Iterator<Item = f32> {
    let bins = spectrum.iter().zip(FIRST_BIN_INDEX..).skip(RUMBLE_BIN_COUNT);
    bins.map(|(power, bin_index)| 2.0 * power / (TAU * bin_index as f32).powi(2))
}

/// Returns the mean square of the frame's samples above 300 Hz.
pub(crate) fn measure_speech_band_power(spectrum: &Spectrum) -> f32 {
    iter_speech_band_powers(spectrum).sum()
}

/// Returns the share of the power above 300 Hz that is in bins 11 dB above the median of their neighbours.
pub(crate) fn measure_tonal_share(spectrum: &Spectrum) -> f32 {
    /// A bin of Gaussian noise exceeds this about once in 100.
    const MIN_PEAK_RATIO: f32 = 12.0;
    const BAND_BIN_COUNT: usize = 31;
    let thresholds = spectrum.map(|power| MIN_PEAK_RATIO * power);
    let is_peak = |index: usize| {
        let start = index.saturating_sub(BAND_BIN_COUNT / 2).min(BIN_COUNT - BAND_BIN_COUNT);
        let band = thresholds[start..][..BAND_BIN_COUNT].iter();
        // A count of the samples' width vectorizes.
        let count: u32 = band.map(|threshold| u32::from(spectrum[index] > *threshold)).sum();
        count as usize > BAND_BIN_COUNT / 2
    };
    let powers = iter_speech_band_powers(spectrum).zip(RUMBLE_BIN_COUNT..);
    let tonal_power: f32 =
        powers.filter(|(_, index)| is_peak(*index)).map(|(power, _)| power).sum();
    tonal_power / measure_speech_band_power(spectrum)
}

/// Returns the least-squares line through `log_powers` over the logarithm of frequency, as the
/// logarithm of each bin's mean power.
pub(crate) fn fit_tilt(log_powers: &Spectrum) -> Spectrum {
    /// Euler's constant: the mean logarithm of a noise bin's power is this far below that of its mean.
    const LOG_BIAS: f32 = 0.577;
    /// The logarithm of each bin's frequency, with a mean of 0 and a norm of 1.
    static BASIS: LazyLock<Spectrum> = LazyLock::new(|| {
        let values: Spectrum = std::array::from_fn(|index| ((FIRST_BIN_INDEX + index) as f32).ln());
        let mean = values.iter().sum::<f32>() / BIN_COUNT as f32;
        let norm = values.iter().map(|value| (value - mean).powi(2)).sum::<f32>().sqrt();
        values.map(|value| (value - mean) / norm)
    });
    let mean = log_powers.iter().sum::<f32>() / BIN_COUNT as f32;
    let slope: f32 = log_powers.iter().zip(&*BASIS).map(|(power, value)| power * value).sum();
    BASIS.map(|value| mean + LOG_BIAS + slope * value)
}

#[derive(Clone, Debug)]
struct Window {
    spectrum: Spectrum,
    /// The mean natural logarithm of `spectrum`.
    level: f32,
}

#[derive(Clone, Debug)]
pub(crate) struct NoiseEstimate {
    pub spectrum: Spectrum,
    /// The number of windows of which `spectrum` is the mean.
    pub window_count: usize,
}

impl NoiseEstimate {
    pub fn compute_log_ratios(&self, spectrum: &Spectrum) -> Spectrum {
        std::array::from_fn(|index| (spectrum[index] / self.spectrum[index]).ln())
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct NoiseEstimator {
    pending_frames: Vec<Spectrum>,
    windows: VecDeque<Window>,
    /// The quietest windows' mean, and a mean that includes gusts, scaled to that level. `None` until
    /// the first window is complete.
    pub estimates: Option<[NoiseEstimate; 2]>,
}

impl NoiseEstimator {
    pub fn record_frame(&mut self, spectrum: Spectrum) {
        self.pending_frames.push(spectrum);
        if self.pending_frames.len() < WINDOW_FRAME_COUNT {
            return;
        }
        let (spectrum, _) = average_spectra(self.pending_frames.drain(..));
        let level = spectrum.iter().map(|power| power.ln()).sum::<f32>() / BIN_COUNT as f32;
        self.windows.truncate(WINDOW_COUNT - 1);
        self.windows.push_front(Window { spectrum, level });

        let min_level = self.windows.iter().map(|window| window.level).fold(level, f32::min);
        let mut levels: Vec<_> = self.windows.iter().map(|window| window.level).collect();
        let (_, shape_level, _) = levels
            .select_nth_unstable_by(self.windows.len() / SHAPE_WINDOW_DIVISOR, f32::total_cmp);
        let shape_range = NOISE_LEVEL_RANGE.max(*shape_level - min_level);
        self.estimates = Some([NOISE_LEVEL_RANGE, shape_range].map(|range| {
            let windows = self.windows.iter().filter(|window| window.level < min_level + range);
            let (spectrum, window_count) = average_spectra(windows.map(|window| {
                let gain = (min_level + NOISE_LEVEL_RANGE - window.level).min(0.0).exp();
                window.spectrum.map(|power| power * gain)
            }));
            NoiseEstimate { spectrum, window_count }
        }));
    }
}

/// Returns the mean and the number of `spectra`.
fn average_spectra(spectra: impl Iterator<Item = Spectrum>) -> (Spectrum, usize) {
    let (mut sums, mut count) = ([0.0; BIN_COUNT], 0);
    for spectrum in spectra {
        sums.iter_mut().zip(spectrum).for_each(|(sum, power)| *sum += power);
        count += 1;
    }
    (sums.map(|sum| sum / count as f32), count)
}
