//! The audio of spoken announcements, which the shell synthesizes.

use quayvox_audio::{Cue, Phrase};
use quayvox_routing::ChannelId;

use crate::Headset;

impl Headset {
    /// Replaces the phrase of `slot`; the lowest slot plays first. A phrase pauses for each tone, and
    /// for speech on a safety-critical, priority or emergency channel. It lowers other speech.
    pub fn set_phrase(&mut self, slot: u8, phrase: Option<Phrase>) {
        if self.config.is_decoding {
            self.listener.phrase_player.set_phrase(slot, phrase);
        }
    }

    /// Returns whether `slot` has a phrase that has not played to its end.
    pub fn has_phrase(&self, slot: u8) -> bool {
        self.listener.phrase_player.has_phrase(slot)
    }

    /// Returns the channel of the last `Event::TalkChannelChanged`, even while a burst uses another.
    pub fn get_next_talk_channel(&self) -> Option<ChannelId> {
        self.transmitter.get_next_channel()
    }

    /// Returns whether the condition of the alarm `cue` holds, acknowledged or not.
    pub fn has_alarm(&self, cue: Cue) -> bool {
        self.alarms.iter_active().any(|active| active == cue)
    }
}
