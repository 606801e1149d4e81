//! Sums talkers and cues, lowers ordinary talkers under priority ones, and limits the result.

use crate::limiter::Limiter;
use crate::ramp::Declicker;
use crate::{SAMPLE_RATE, measure_peak};

/// -12 dB: lowered, and still intelligible.
const DUCKED_GAIN: f32 = 0.25;
/// A priority bus below -40 dBFS, such as an idle open microphone, lowers nothing.
const DUCKING_THRESHOLD: f32 = 0.01;
/// Ducking lasts through pauses of up to 400 ms between words.
const DUCKING_HOLD_SAMPLES: usize = SAMPLE_RATE as usize * 2 / 5;
const DUCKING_ATTACK_STEP: f32 = (1.0 - DUCKED_GAIN) / (0.01 * SAMPLE_RATE as f32);
const DUCKING_RELEASE_STEP: f32 = (1.0 - DUCKED_GAIN) / (0.2 * SAMPLE_RATE as f32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bus {
    /// Lowered while the priority bus carries audio.
    Normal,
    /// Dispatch and all-call channels.
    Priority,
    /// Neither lowered nor lowering: safety-critical channels and cues.
    Protected,
}

/// Allocates nothing until its first block, and afterwards only for a larger block.
#[derive(Debug, Default)]
pub struct Mixer {
    buses: [Vec<f32>; 3],
    source_samples: Vec<f32>,
    /// 1 minus the gain of the normal bus.
    attenuation: f32,
    remaining_hold_samples: usize,
    limiter: Limiter,
    declicker: Declicker,
}

impl Mixer {
    /// Fills each bus with `sample_count` samples of silence.
    pub fn begin_block(&mut self, sample_count: usize) {
        for bus in &mut self.buses {
            bus.clear();
            bus.resize(sample_count, 0.0);
        }
    }

    /// Returns the samples of `bus`, for sources to add to.
    pub fn get_bus(&mut self, bus: Bus) -> &mut [f32] {
        &mut self.buses[bus as usize]
    }

    /// Adds to `bus` the samples that `render` adds to its argument, multiplied by `gain`.
    pub fn add_source<T>(
        &mut self,
        bus: Bus,
        gain: f32,
        render: impl FnOnce(&mut [f32]) -> T,
    ) -> T {
        let sums = &mut self.buses[bus as usize];
        if gain == 1.0 {
            return render(sums);
        }
        self.source_samples.clear();
        self.source_samples.resize(sums.len(), 0.0);
        let result = render(&mut self.source_samples);
        sums.iter_mut().zip(&self.source_samples).for_each(|(sum, sample)| *sum += gain * sample);
        result
    }

    /// Smooths the start of the next block, after a source was cut short.
    pub fn mark_discontinuity(&mut self) {
        self.declicker.mark_discontinuity();
    }

    /// Overwrites `output`, which has the length given to `begin_block`, with the mix.
    pub fn finish_block(&mut self, output: &mut [f32]) {
        let [normal, priority, protected] = &mut self.buses;
        if measure_peak(priority) > DUCKING_THRESHOLD {
            self.remaining_hold_samples = DUCKING_HOLD_SAMPLES;
        }
        let step = if self.remaining_hold_samples > 0 {
            DUCKING_ATTACK_STEP
        } else {
            -DUCKING_RELEASE_STEP
        };
        self.remaining_hold_samples = self.remaining_hold_samples.saturating_sub(output.len());
        if step > 0.0 || self.attenuation > 0.0 {
            for sample in normal.iter_mut() {
                self.attenuation = (self.attenuation + step).clamp(0.0, 1.0 - DUCKED_GAIN);
                *sample *= 1.0 - self.attenuation;
            }
        }
        for (((sample, normal), priority), protected) in
            output.iter_mut().zip(normal).zip(priority).zip(protected)
        {
            *sample = *normal + *priority + *protected;
        }
        self.declicker.process_block(output);
        self.limiter.process_block(output);
    }
}
