//! Drift correction: the playback duration that steers a talker's delay to its target.

use crate::FRAME_SAMPLE_COUNT;

const MAX_RATE_DEVIATION: f64 = 0.005;
/// Excess delay inside the limit is harmless, so it is removed at a rate that PESQ does not detect.
/// It still exceeds the drift between two crystals.
const SLOW_RATE_DEVIATION: f64 = 0.0005;
/// An excess of more than 15 ms is removed at the full rate.
const MAX_SLOW_EXCESS_SAMPLES: f64 = 720.0;
/// A target more than 30 ms below the limit, as between sites, follows noisy quantiles. Errors of up
/// to 15 ms are then left until the next burst. See `journal/speech-quality.md`.
const MIN_DEADBAND_SLACK_SAMPLES: f64 = 1440.0;
const DEADBAND_SAMPLES: f64 = 720.0;
/// The share of the schedule error that one frame corrects. A drift of 300 ppm leaves a steady
/// error of 60 µs.
const PROPORTIONAL_GAIN: f64 = 0.1;

/// Returns the number of output samples over which to play a frame that starts `early_samples`
/// before its target time, and `headroom_samples` before its limit. Both are negative if it is later.
pub(crate) fn compute_frame_length(early_samples: f64, headroom_samples: f64) -> f64 {
    let nominal_length = FRAME_SAMPLE_COUNT as f64;
    let max_correction = nominal_length * MAX_RATE_DEVIATION;
    if headroom_samples - early_samples > MIN_DEADBAND_SLACK_SAMPLES {
        let error_samples =
            early_samples - early_samples.clamp(-DEADBAND_SAMPLES, DEADBAND_SAMPLES);
        return nominal_length
            + (error_samples * PROPORTIONAL_GAIN).clamp(-max_correction, max_correction);
    }
    let urgent_samples = headroom_samples.min(early_samples + MAX_SLOW_EXCESS_SAMPLES);
    let min_correction = (urgent_samples * PROPORTIONAL_GAIN)
        .clamp(-max_correction, -nominal_length * SLOW_RATE_DEVIATION);
    nominal_length + (early_samples * PROPORTIONAL_GAIN).clamp(min_correction, max_correction)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_a_small_error_only_far_below_the_limit() {
        assert_eq!([-480.0, 480.0].map(|early| compute_frame_length(early, 2400.0)), [960.0; 2]);
        assert!(compute_frame_length(480.0, 480.0) > 964.0);
        assert!(compute_frame_length(-960.0, 2400.0) < 956.0);
    }
}
