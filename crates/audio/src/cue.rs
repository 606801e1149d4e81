//! Sound cues. Each has its own rhythm and pitch contour, between 400 Hz and 2 kHz, where small
//! earpieces are efficient and engine noise is weaker.

use std::collections::VecDeque;
use std::f32::consts::TAU;
use std::time::Duration;

use serde::Serialize;

use crate::SAMPLE_RATE;
use crate::ramp::get_ramp_gain;

const CUE_AMPLITUDE: f32 = 0.25;
const SAMPLES_PER_MILLISECOND: usize = SAMPLE_RATE as usize / 1000;
/// -18 dB puts the siren below speech. The attenuation lasts through pauses between words.
const MAX_SIREN_ATTENUATION: f32 = 0.875;
const SIREN_HOLD_SAMPLES: usize = 400 * SAMPLES_PER_MILLISECOND;
const SIREN_ATTENUATION_STEP: f32 = 0.001;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cue {
    Moved,
    Muted,
    Unmuted,
    TalkingWhileMuted,
    NoListeners,
    MembersUnreachable,
    MemberDropped,
    LinkLost,
    LinkRestored,
    StuckButton,
    SiteFallback,
    Emergency,
    EmergencyAcknowledged,
    MicrophoneLost,
    MemberLeft,
    NotHeard,
    EarpieceLost,
    TalkControlLost,
    NoTalkChannel,
    CredentialsRefused,
    MicrophoneOpened,
    MicrophoneClosed,
    AlertOnly,
    EmergencyWarning,
    IncomingCall,
    CallStarted,
    CallEnded,
    RequestRefused,
    Patched,
    Unpatched,
    SignedIn,
    SignedOut,
}

impl Cue {
    pub const ALL: [Self; 32] = [
        Self::Moved,
        Self::Muted,
        Self::Unmuted,
        Self::TalkingWhileMuted,
        Self::NoListeners,
        Self::MembersUnreachable,
        Self::MemberDropped,
        Self::LinkLost,
        Self::LinkRestored,
        Self::StuckButton,
        Self::SiteFallback,
        Self::Emergency,
        Self::EmergencyAcknowledged,
        Self::MicrophoneLost,
        Self::MemberLeft,
        Self::NotHeard,
        Self::EarpieceLost,
        Self::TalkControlLost,
        Self::NoTalkChannel,
        Self::CredentialsRefused,
        Self::MicrophoneOpened,
        Self::MicrophoneClosed,
        Self::AlertOnly,
        Self::EmergencyWarning,
        Self::IncomingCall,
        Self::CallStarted,
        Self::CallEnded,
        Self::RequestRefused,
        Self::Patched,
        Self::Unpatched,
        Self::SignedIn,
        Self::SignedOut,
    ];

    /// Returns the length of the sound, with the pause that separates it from the next cue.
    pub fn get_duration(self) -> Duration {
        Duration::from_millis(self.iterate_notes().map(|(_, millis)| u64::from(millis)).sum())
    }

    /// Yields (frequency in Hz, duration in ms). A frequency of 0 is a pause.
    fn iterate_notes(self) -> impl Iterator<Item = (u16, u16)> {
        let (notes, repeat_count): (&[(u16, u16)], usize) = match self {
            Self::Moved => (&[(660, 90), (990, 90), (660, 90)], 1),
            Self::Muted => (&[(660, 110), (440, 240)], 1),
            Self::Unmuted => (&[(440, 110), (660, 240)], 1),
            Self::TalkingWhileMuted => (&[(440, 60), (0, 50)], 3),
            Self::NoListeners => (&[(520, 450)], 1),
            Self::MembersUnreachable => (&[(880, 260), (0, 70), (880, 70), (0, 70), (880, 70)], 1),
            Self::MemberDropped => (&[(1760, 55), (0, 45)], 6),
            Self::LinkLost => (&[(1568, 110), (1175, 110), (784, 160), (0, 60)], 2),
            Self::LinkRestored => (&[(784, 80), (1175, 80), (1568, 140)], 1),
            Self::StuckButton => (&[(1320, 250), (0, 120)], 2),
            Self::SiteFallback => (&[(1047, 160), (587, 160), (1047, 160)], 1),
            Self::MicrophoneLost => (&[(740, 60), (0, 40), (740, 60), (0, 40), (494, 320)], 1),
            Self::EarpieceLost => (&[(494, 320), (0, 40), (740, 60), (0, 40), (740, 60)], 1),
            Self::TalkControlLost => (&[(740, 60), (0, 40), (494, 180), (0, 60)], 2),
            Self::NoTalkChannel => (&[(587, 200), (0, 90)], 2),
            Self::CredentialsRefused => (&[(1175, 90), (415, 420), (0, 80)], 2),
            Self::MemberLeft => (&[(990, 70), (784, 110)], 1),
            Self::NotHeard => (&[(620, 110), (0, 70)], 3),
            Self::MicrophoneOpened => (&[(1047, 60), (1760, 60)], 1),
            Self::MicrophoneClosed => (&[(1760, 60), (1047, 60)], 1),
            Self::AlertOnly => (&[(1047, 60), (0, 40), (466, 380)], 1),
            Self::EmergencyWarning => (&[(1245, 140), (1480, 140), (1865, 140)], 3),
            Self::IncomingCall => (&[(831, 35), (1109, 35)], 8),
            Self::CallStarted => (&[(831, 70), (1109, 130)], 1),
            Self::CallEnded => (&[(1109, 70), (831, 70), (554, 160)], 1),
            Self::RequestRefused => (&[(415, 150), (0, 60)], 4),
            Self::Patched => (&[(698, 80), (0, 40), (698, 80), (1047, 160)], 1),
            Self::Unpatched => (&[(932, 160), (698, 80), (0, 40), (698, 80)], 1),
            Self::SignedIn => (&[(523, 60), (659, 60), (784, 60), (1047, 100)], 1),
            Self::SignedOut => (&[(1245, 60), (932, 60), (784, 60), (622, 100)], 1),
            Self::Emergency => (&[(1400, 110), (1900, 110)], 4),
            Self::EmergencyAcknowledged => {
                (&[(1400, 60), (0, 50), (1400, 60), (0, 50), (1900, 320)], 1)
            }
        };
        notes.iter().copied().cycle().take(notes.len() * repeat_count).chain([(0, 100)])
    }

    /// Returns sample `index` of the sound, or `None` past its end.
    fn compute_sample(self, mut index: usize) -> Option<f32> {
        for (frequency, millis) in self.iterate_notes() {
            let length = usize::from(millis) * SAMPLES_PER_MILLISECOND;
            if index < length {
                let envelope = get_ramp_gain(index.min(length - index));
                let phase = TAU * f32::from(frequency) * index as f32 / SAMPLE_RATE as f32;
                // A call must not mask the speech of a lift.
                let gain = if self == Self::IncomingCall { 0.25 } else { 1.0 };
                return Some(gain * CUE_AMPLITUDE * envelope * phase.sin());
            }
            index -= length;
        }
        None
    }

    fn is_urgent(self) -> bool {
        matches!(
            self,
            Self::LinkLost | Self::MemberDropped | Self::Emergency | Self::MicrophoneOpened
        )
    }
}

/// Plays cues in the order of their events.
#[derive(Debug, Default)]
pub struct CuePlayer {
    /// Each cue with the index of its next sample.
    queue: VecDeque<(Cue, usize)>,
    /// 1 minus the gain of `Cue::Emergency`.
    siren_attenuation: f32,
    remaining_hold_samples: usize,
}

impl CuePlayer {
    /// Queues `cue` last, unless it is already sounding. The link, member and emergency alarms have
    /// deadlines, so they start at once, over any other cue.
    pub fn enqueue_cue(&mut self, cue: Cue) {
        // An alarm overtakes the queue, so a waiting "link restored" would follow it and mislead.
        let is_superseded =
            |queued| queued == cue || (queued, cue) == (Cue::LinkRestored, Cue::LinkLost);
        self.queue.retain(|&(queued, index)| index > 0 || !is_superseded(queued));
        if self.queue.back().is_none_or(|&(last, _)| last != cue) {
            self.queue.push_back((cue, 0));
        }
    }

    /// Lowers a sounding emergency siren for the next 400 ms.
    pub fn lower_siren(&mut self) {
        self.remaining_hold_samples = if self.is_playing() { SIREN_HOLD_SAMPLES } else { 0 };
    }

    pub fn is_playing(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Adds the next samples to `output`.
    pub fn render(&mut self, output: &mut [f32]) {
        let step = if self.remaining_hold_samples > 0 {
            SIREN_ATTENUATION_STEP
        } else {
            -SIREN_ATTENUATION_STEP
        };
        self.remaining_hold_samples = self.remaining_hold_samples.saturating_sub(output.len());
        let mut is_first = true;
        self.queue.retain_mut(|(cue, index)| {
            if !std::mem::take(&mut is_first) && !cue.is_urgent() {
                return true;
            }
            for output_sample in output.iter_mut() {
                let Some(mut sample) = cue.compute_sample(*index) else { return false };
                if *cue == Cue::Emergency {
                    self.siren_attenuation =
                        (self.siren_attenuation + step).clamp(0.0, MAX_SIREN_ATTENUATION);
                    sample *= 1.0 - self.siren_attenuation;
                }
                *output_sample += sample;
                *index += 1;
            }
            true
        });
    }
}
