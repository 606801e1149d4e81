//! The few sounds that a worker must learn. Each has its own rhythm and pitch contour, between
//! 400 Hz and 2 kHz, where small earpieces are efficient and engine noise is weaker.
//! See `journal/spoken-announcements.md`.

use std::f32::consts::TAU;

use crate::SAMPLE_RATE;
use crate::ramp::get_ramp_gain;

const AMPLITUDE: f32 = 0.25;
pub(crate) const SAMPLES_PER_MILLISECOND: usize = SAMPLE_RATE as usize / 1000;

/// Each tone stands for one thing that the wearer must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tone {
    LinkAlarm,
    MemberAlarm,
    EmergencySiren,
    /// Press the talk button, or an emergency is raised.
    Countdown,
    Ring,
    /// Something works, or works again.
    Confirmation,
    /// Who hears the wearer has changed.
    Change,
    /// Someone may not hear the wearer, or a request has failed.
    Fault,
}

impl Tone {
    /// Yields (frequency in Hz, duration in ms), with a final pause. A frequency of 0 is a pause.
    pub(crate) fn iterate_notes(self) -> impl Iterator<Item = (u16, u16)> {
        let (notes, repeat_count): (&[(u16, u16)], usize) = match self {
            Self::LinkAlarm => (&[(1568, 110), (1175, 110), (784, 160), (0, 60)], 2),
            Self::MemberAlarm => (&[(1760, 55), (0, 45)], 6),
            Self::EmergencySiren => (&[(1400, 110), (1900, 110)], 4),
            Self::Countdown => (&[(1245, 140), (1480, 140), (1865, 140)], 3),
            Self::Ring => (&[(831, 35), (1109, 35)], 8),
            Self::Confirmation => (&[(1047, 60), (1760, 60)], 1),
            Self::Change => (&[(660, 90), (990, 90), (660, 90)], 1),
            Self::Fault => (&[(520, 450)], 1),
        };
        notes.iter().copied().cycle().take(notes.len() * repeat_count).chain([(0, 100)])
    }

    /// Returns sample `index` of the sound, or `None` past its end.
    pub(crate) fn compute_sample(self, mut index: usize) -> Option<f32> {
        for (frequency, millis) in self.iterate_notes() {
            let length = usize::from(millis) * SAMPLES_PER_MILLISECOND;
            if index < length {
                let envelope = get_ramp_gain(index.min(length - index));
                let phase = TAU * f32::from(frequency) * index as f32 / SAMPLE_RATE as f32;
                // A call must not mask the speech of a lift.
                let gain = if self == Self::Ring { 0.25 } else { 1.0 };
                return Some(gain * AMPLITUDE * envelope * phase.sin());
            }
            index -= length;
        }
        None
    }
}
