//! DTMF as a talk button. Most telephones send a key for a fixed time, so one key starts and
//! another stops.

use quayvox_audio::{Cue, FRAME_DURATION};

/// A caller who forgets the stop key frees the channel after 55 s, before the headset's own limit.
const MAX_FRAME_COUNT: u32 = 55_000 / FRAME_DURATION.as_millis() as u32;

#[derive(Default)]
pub(super) struct TalkKey {
    remaining_frame_count: u32,
}

impl TalkKey {
    pub fn is_pressed(&self) -> bool {
        self.remaining_frame_count > 0
    }

    /// Advances by one frame, in which `digit` arrived. Returns the cue for the caller.
    pub fn advance_frame(&mut self, digit: Option<char>) -> Option<Cue> {
        let was_pressed = self.is_pressed();
        self.remaining_frame_count = match digit {
            Some('*') => MAX_FRAME_COUNT,
            Some('#') => 0,
            _ => self.remaining_frame_count.saturating_sub(1),
        };
        let cue = if was_pressed { Cue::MicrophoneClosed } else { Cue::MicrophoneOpened };
        (was_pressed != self.is_pressed()).then_some(cue)
    }
}

#[test]
fn talks_from_the_star_until_the_hash_or_the_timeout() {
    let mut key = TalkKey::default();
    let cues = ['5', '*', '*', '5', '#', '#', '*'].map(|digit| key.advance_frame(Some(digit)));
    let (opened, closed) = (Some(Cue::MicrophoneOpened), Some(Cue::MicrophoneClosed));
    assert_eq!(cues, [None, opened, None, None, closed, None, opened]);
    assert_eq!((1..5000).find(|_| key.advance_frame(None) == closed), Some(2750));
    assert!(!key.is_pressed());
}
