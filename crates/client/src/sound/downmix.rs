//! Mixes a microphone's channels to mono. It never locks or allocates.

use quayvox_audio::clamp_sample;

/// Later channels are mixed with their own polarity.
const MAX_TRACKED_CHANNEL_COUNT: usize = 8;
/// A time constant of 100 ms at 48 kHz.
const SMOOTHING: f32 = 2e-4;
/// A channel's polarity changes once its correlation with the first channel passes this magnitude.
const MIN_CORRELATION: f32 = 0.5;
/// A change of polarity takes 2 ms at 48 kHz, so that it causes no click.
const WEIGHT_STEP: f32 = 0.02;
/// Keeps the averages out of the slow subnormal range during digital silence.
const MIN_POWER: f32 = 1e-12;

#[derive(Clone, Copy, Default)]
struct Channel {
    /// The mean product with the first channel, and the mean power of both.
    product: f32,
    power: f32,
    is_inverted: bool,
    /// 1 minus the channel's weight.
    inversion: f32,
}

/// Inverts each channel whose polarity opposes the first channel's; their sum would cancel speech.
#[derive(Default)]
pub struct Downmixer([Channel; MAX_TRACKED_CHANNEL_COUNT - 1]);

impl Downmixer {
    /// Returns the mix of `frame`, which has one sample per channel.
    pub fn mix_frame(&mut self, frame: impl ExactSizeIterator<Item = f32>) -> f32 {
        let channel_count = frame.len().max(1);
        let mut samples = frame.map(clamp_sample);
        let first = samples.next().unwrap_or_default();
        let mut sum = first;
        for (channel, sample) in self.0.iter_mut().zip(&mut samples) {
            let power = (first * first + sample * sample) / 2.0;
            channel.product += SMOOTHING * (first * sample + MIN_POWER / 4.0 - channel.product);
            channel.power += SMOOTHING * (power + MIN_POWER - channel.power);
            if channel.product.abs() > MIN_CORRELATION * channel.power {
                channel.is_inverted = channel.product < 0.0;
            }
            let step = if channel.is_inverted { WEIGHT_STEP } else { -WEIGHT_STEP };
            channel.inversion = (channel.inversion + step).clamp(0.0, 2.0);
            sum += sample * (1.0 - channel.inversion);
        }
        (sum + samples.sum::<f32>()) / channel_count as f32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_level_for_either_polarity_and_any_balance() {
        for gain in [1.0f32, -1.0, -0.97, -0.5, 0.5, 0.0] {
            let mut downmixer = Downmixer::default();
            for index in 0..48_000 {
                let sample = 0.3 * (index as f32 * 0.05).sin();
                let mixed = downmixer.mix_frame([sample, gain * sample].into_iter());
                let expected = sample * (1.0 + gain.abs()) / 2.0;
                assert!(index < 120 || (mixed - expected).abs() < 1e-6, "gain {gain}");
            }
        }
    }
}
