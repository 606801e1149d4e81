//! The events that the wearer must hear. Several share a `Tone`, and an announcement says which it is.

use std::collections::VecDeque;
use std::time::Duration;

use serde::Serialize;

use crate::Tone;
use crate::tone::SAMPLES_PER_MILLISECOND;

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
    EmergencyEscalated,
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
    pub const ALL: [Self; 33] = [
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
        Self::EmergencyEscalated,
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

    pub fn get_tone(self) -> Tone {
        use Cue::*;
        match self {
            LinkLost => Tone::LinkAlarm,
            MemberDropped => Tone::MemberAlarm,
            Emergency => Tone::EmergencySiren,
            EmergencyWarning => Tone::Countdown,
            IncomingCall => Tone::Ring,
            LinkRestored | Unmuted | EmergencyAcknowledged | MicrophoneOpened | SignedIn => {
                Tone::Confirmation
            }
            Moved | MemberLeft | SiteFallback | MicrophoneClosed | CallStarted | CallEnded
            | Patched | Unpatched | EmergencyEscalated => Tone::Change,
            Muted | TalkingWhileMuted | NoListeners | MembersUnreachable | NotHeard
            | StuckButton | MicrophoneLost | EarpieceLost | TalkControlLost | NoTalkChannel
            | CredentialsRefused | AlertOnly | RequestRefused | SignedOut => Tone::Fault,
        }
    }

    /// Returns the length of the sound, with the pause that separates it from the next cue.
    pub fn get_duration(self) -> Duration {
        Duration::from_millis(
            self.get_tone().iterate_notes().map(|(_, millis)| u64::from(millis)).sum(),
        )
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
    /// Queues `cue` last, unless its tone is last already. The link, member and emergency alarms have
    /// deadlines, so they start at once, over any other cue.
    pub fn enqueue_cue(&mut self, cue: Cue) {
        // An alarm overtakes the queue, so a waiting "link restored" would follow it and mislead.
        let is_superseded =
            |queued| queued == cue || (queued, cue) == (Cue::LinkRestored, Cue::LinkLost);
        self.queue.retain(|&(queued, index)| index > 0 || !is_superseded(queued));
        let is_repeat = |&(last, _): &(Cue, _)| {
            last == cue || last.get_tone() == cue.get_tone() && !cue.is_urgent()
        };
        if !self.queue.back().is_some_and(is_repeat) {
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
                let Some(mut sample) = cue.get_tone().compute_sample(*index) else { return false };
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
