//! Lowers an idle hands-free microphone while someone else speaks, so that its noise does not mask
//! them. See `journal/gain-control.md`.

use crate::ramp::get_ramp_gain;
use crate::{FrameSamples, VoiceDetector};

/// -18 dB.
const IDLE_GAIN: f32 = 0.125;
/// -26 dBFS, the least level of speech. A louder sound may be a warning, whatever its spectrum.
const MAX_IDLE_RMS: f32 = 0.05;
/// A loud or tonal frame is followed by 1 s at the full level.
const HOLD_FRAME_COUNT: u32 = 50;

#[derive(Clone, Debug, Default)]
pub struct IdleAttenuator {
    remaining_hold_frames: u32,
    is_lowered: bool,
}

impl IdleAttenuator {
    /// Returns whether the frame that `detector` has just processed holds only background noise. `rms`
    /// includes the gain of a quiet wearer. A steady siren becomes part of the detector's noise, so
    /// tones are excluded here.
    pub fn detect_idle_frame(&mut self, rms: f32, detector: &VoiceDetector) -> bool {
        self.remaining_hold_frames = if detector.is_tonal() || rms > MAX_IDLE_RMS {
            HOLD_FRAME_COUNT
        } else {
            self.remaining_hold_frames.saturating_sub(1)
        };
        self.remaining_hold_frames == 0 && !detector.is_open()
    }

    /// Scales `samples`, with a ramp of 2.5 ms if `is_lowered` has changed.
    pub fn process_frame(&mut self, samples: &mut FrameSamples, is_lowered: bool) {
        let get_gain = |is_lowered| if is_lowered { IDLE_GAIN } else { 1.0 };
        let previous_gain = get_gain(std::mem::replace(&mut self.is_lowered, is_lowered));
        let gain_change = get_gain(is_lowered) - previous_gain;
        for (index, sample) in samples.iter_mut().enumerate() {
            *sample *= previous_gain + gain_change * get_ramp_gain(index);
        }
    }
}
