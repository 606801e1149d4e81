//! When to tell a talker that a relay leaves the speech out.

use std::time::Duration;

use quayvox_protocol::datagram::{SpeechLevel, Stamp};
use quayvox_protocol::time::LocalTime;

const REPEAT_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct NotHeardWarning {
    /// The latest cue of the current burst.
    warned_at: Option<LocalTime>,
    level: SpeechLevel,
}

impl NotHeardWarning {
    pub fn record_sent(&mut self, stamp: &Stamp) {
        self.level = stamp.level;
        self.warned_at.take_if(|_| stamp.burst_index == 0);
    }

    /// Returns whether a `Record::NotForwarded` needs a cue: once per burst, and again only during
    /// speech, so that an idle open microphone does not sound it forever.
    pub fn try_warn(&mut self, now: LocalTime) -> bool {
        let is_due = self
            .warned_at
            .is_none_or(|time| self.level.may_be_speech() && now - time >= REPEAT_INTERVAL);
        if is_due {
            self.warned_at = Some(now);
        }
        is_due
    }
}
