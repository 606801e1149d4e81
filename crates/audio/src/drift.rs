//! Drift correction: the playback duration that steers a talker's delay to its target.

use crate::FRAME_SAMPLE_COUNT;

const MAX_RATE_DEVIATION: f64 = 0.005;
/// The share of the schedule error that one frame corrects. A drift of 300 ppm leaves a steady
/// error of 60 µs.
const PROPORTIONAL_GAIN: f64 = 0.1;

/// Returns the number of output samples over which to play a frame that starts `early_samples`
/// before its target time (negative if it starts after it).
pub(crate) fn compute_frame_length(early_samples: f64) -> f64 {
    let nominal_length = FRAME_SAMPLE_COUNT as f64;
    let max_correction = nominal_length * MAX_RATE_DEVIATION;
    nominal_length + (early_samples * PROPORTIONAL_GAIN).clamp(-max_correction, max_correction)
}
