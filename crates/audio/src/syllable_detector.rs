//! Finds voiced syllables: 100 to 500 ms with a pitch that glides. Engines, horns, alarms and ringing
//! steel have a steady pitch or none. See `journal/gain-control.md`.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use crate::{FRAME_SAMPLE_COUNT, FrameSamples};

/// Pitch is measured at 8 kHz.
const DECIMATION_FACTOR: usize = 6;
const WINDOW_LENGTH: usize = FRAME_SAMPLE_COUNT / DECIMATION_FACTOR;
/// Periods of 530 Hz, a shout, to 70 Hz. A shorter one is a tone's.
const MIN_PERIOD: f32 = 15.0;
const MAX_LAG: usize = 115;
/// A band-pass filter from about 200 to 900 Hz, where the first harmonics are.
const HIGH_PASS_POLE: f32 = 0.85;
const LOW_PASS_POLE: f32 = 0.5;
/// It keeps the filters out of slow subnormal numbers in digital silence.
const FILTER_BIAS: f32 = 1e-15;
const MIN_CORRELATION: f32 = 0.7;
/// The period is the shortest lag whose correlation has this share of the greatest one.
const PEAK_SHARE: f32 = 0.9;
/// A greater change of the period between frames starts another run.
const MAX_PERIOD_STEP: f32 = 1.13;
const MIN_PERIOD_RANGE: f32 = 1.06;
const SYLLABLE_FRAME_COUNTS: RangeInclusive<usize> = 5..=25;
/// A syllable is 9 dB above the quietest frame of the last 600 ms.
const MIN_ENERGY_RATIO: f32 = 8.0;
const FLOOR_FRAME_COUNT: usize = 30;

/// Consecutive frames with a continuous pitch.
#[derive(Clone, Copy, Debug)]
struct VoicedRun {
    frame_count: usize,
    period: f32,
    min_period: f32,
    max_period: f32,
    max_energy: f32,
}

#[derive(Clone, Debug)]
pub(crate) struct SyllableDetector {
    /// The filtered samples of the latest frame, after `MAX_LAG` earlier ones.
    history: [f32; MAX_LAG + WINDOW_LENGTH],
    last_input: f32,
    high_pass_output: f32,
    energies: VecDeque<f32>,
    run: Option<VoicedRun>,
}

impl Default for SyllableDetector {
    fn default() -> Self {
        Self {
            history: [0.0; _],
            last_input: 0.0,
            high_pass_output: 0.0,
            energies: VecDeque::new(),
            run: None,
        }
    }
}

impl SyllableDetector {
    /// Returns whether a syllable ended just before `samples`.
    pub fn process_frame(&mut self, samples: &FrameSamples) -> bool {
        self.append_samples(samples);
        let window = &self.history[MAX_LAG..];
        let energy = compute_dot_product(window, window);
        let period = self.measure_period(energy);
        let ended_run = self.run.take_if(|run| {
            period.is_none_or(|period| {
                (period / run.period).max(run.period / period) > MAX_PERIOD_STEP
            })
        });
        let min_energy = self.energies.iter().copied().fold(energy, f32::min);
        self.energies.truncate(FLOOR_FRAME_COUNT - 1);
        self.energies.push_front(energy);
        self.run = period.map(|period| VoicedRun {
            frame_count: self.run.map_or(1, |run| run.frame_count + 1),
            period,
            min_period: self.run.map_or(period, |run| run.min_period.min(period)),
            max_period: self.run.map_or(period, |run| run.max_period.max(period)),
            max_energy: self.run.map_or(energy, |run| run.max_energy.max(energy)),
        });
        ended_run.is_some_and(|run| {
            SYLLABLE_FRAME_COUNTS.contains(&run.frame_count)
                && run.max_period > MIN_PERIOD_RANGE * run.min_period
                && run.max_energy > MIN_ENERGY_RATIO * min_energy
        })
    }

    fn append_samples(&mut self, samples: &FrameSamples) {
        self.history.copy_within(WINDOW_LENGTH.., 0);
        for (index, chunk) in (MAX_LAG..).zip(samples.as_chunks::<DECIMATION_FACTOR>().0) {
            let input: f32 = chunk.iter().sum();
            self.high_pass_output =
                HIGH_PASS_POLE * self.high_pass_output + (input - self.last_input) + FILTER_BIAS;
            self.last_input = input;
            self.history[index] = LOW_PASS_POLE * self.history[index - 1] + self.high_pass_output;
        }
    }

    /// Returns the latest frame's period in samples at 8 kHz, or `None` if it has no voice's pitch.
    fn measure_period(&self, energy: f32) -> Option<f32> {
        let correlations: [f32; MAX_LAG + 1] = std::array::from_fn(|lag| {
            let earlier = &self.history[MAX_LAG - lag..][..WINDOW_LENGTH];
            let norm = (energy * compute_dot_product(earlier, earlier)).sqrt();
            compute_dot_product(&self.history[MAX_LAG..], earlier) / norm.max(f32::MIN_POSITIVE)
        });
        let mut peaks = (1..)
            .zip(correlations.array_windows())
            .filter(|(_, [before, peak, after])| peak > before && peak >= after);
        let max_correlation = peaks.clone().map(|(_, [_, peak, _])| *peak).fold(0.0, f32::max);
        let (lag, [before, peak, after]) =
            peaks.find(|(_, [_, peak, _])| *peak >= PEAK_SHARE * max_correlation)?;
        let period = lag as f32 + 0.5 * (before - after) / (before - 2.0 * peak + after);
        (max_correlation > MIN_CORRELATION && period >= MIN_PERIOD).then_some(period)
    }
}

/// Sums in eight lanes, so that it vectorizes. The lengths are a multiple of 8.
fn compute_dot_product(left: &[f32], right: &[f32]) -> f32 {
    let mut sums = [0.0; 8];
    for (left, right) in left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0) {
        sums = std::array::from_fn(|lane| sums[lane] + left[lane] * right[lane]);
    }
    sums.iter().sum()
}
