//! What this headset's records say of its own speech on one channel.

use std::time::Duration;

use quayvox_protocol::datagram::ECHO_TIMEOUT;
use quayvox_protocol::time::LocalTime;

use super::frame_window::SequenceSet;

/// An emergency's first frame follows the burst that it cuts within this time.
const EMERGENCY_SWITCH_TIME: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct OwnSpeech {
    pub sent_frames: SequenceSet,
    /// The capture time of the latest of `sent_frames`.
    pub sent_at: Option<LocalTime>,
    /// When this headset's emergency took the microphone from its latest burst.
    cut_by_emergency_at: Option<LocalTime>,
}

impl OwnSpeech {
    pub fn record_sent(&mut self, captured_at: LocalTime, sequence: u32) {
        self.sent_frames.insert_mask(sequence, 1);
        (self.sent_at, self.cut_by_emergency_at) = (Some(captured_at), None);
    }

    /// Takes the capture time of a frame of this headset's own emergency.
    pub fn record_emergency_frame(&mut self, captured_at: LocalTime) {
        if self.sent_at.is_some_and(|time| captured_at - time < EMERGENCY_SWITCH_TIME) {
            self.cut_by_emergency_at.get_or_insert(captured_at);
        }
    }

    /// Returns whether a listener may not have seen the end of the latest burst yet.
    pub fn is_recent(&self, now: LocalTime) -> bool {
        self.sent_at.is_some_and(|time| now - time < ECHO_TIMEOUT)
    }

    pub fn is_cut_by_emergency(&self, now: LocalTime) -> bool {
        self.cut_by_emergency_at.is_some_and(|time| now - time < ECHO_TIMEOUT)
    }
}
