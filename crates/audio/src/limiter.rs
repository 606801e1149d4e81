//! A peak limiter that adds no delay.
//!
//! It looks ahead within the samples that it is given, so the gain ramps down before most peaks.
//! A peak at the very start of a block is rounded by a soft knee while the gain follows.

/// The gain holds peaks at this level.
const THRESHOLD: f32 = 0.8;
/// No output sample exceeds this level.
const CEILING: f32 = 0.98;
/// The gain falls by at most 6 dB in 0.7 ms.
const ATTACK_FACTOR: f32 = 1.02;
/// The gain recovers by 6 dB in 290 ms.
const RELEASE_FACTOR: f32 = 1.00005;
const CHUNK_LENGTH: usize = 240;

#[derive(Clone, Debug)]
pub(crate) struct Limiter {
    gain: f32,
}

impl Default for Limiter {
    fn default() -> Self {
        Self { gain: 1.0 }
    }
}

impl Limiter {
    /// Callers limit each source to full scale, which bounds the time that the gain needs to recover.
    pub fn process_block(&mut self, samples: &mut [f32]) {
        if self.gain == 1.0 && crate::measure_peak(samples) <= THRESHOLD {
            return;
        }
        for chunk in samples.chunks_mut(CHUNK_LENGTH) {
            let mut max_gains = [1.0; CHUNK_LENGTH];
            let mut next_max_gain = 1.0f32;
            for (sample, max_gain) in chunk.iter().zip(&mut max_gains).rev() {
                *max_gain =
                    (next_max_gain * ATTACK_FACTOR).min(THRESHOLD / sample.abs().max(THRESHOLD));
                next_max_gain = *max_gain;
            }
            for (sample, max_gain) in chunk.iter_mut().zip(max_gains) {
                self.gain = max_gain.clamp(self.gain / ATTACK_FACTOR, self.gain * RELEASE_FACTOR);
                *sample = apply_soft_knee(*sample * self.gain);
            }
        }
    }
}

fn apply_soft_knee(sample: f32) -> f32 {
    let excess = sample.abs() - THRESHOLD;
    if excess <= 0.0 {
        return sample;
    }
    let range = CEILING - THRESHOLD;
    (THRESHOLD + range * excess / (range + excess)).copysign(sample)
}
