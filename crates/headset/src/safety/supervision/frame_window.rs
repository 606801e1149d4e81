//! Compares the frames that a member says it has sent with those that this headset has played.

use std::time::Duration;

use quayvox_protocol::datagram::{SupervisionRecord, get_sequence_distance};
use quayvox_protocol::time::LocalTime;

/// Of a window of 64 frames.
const MISSED_FRAME_LIMIT: u32 = 40;
/// A record is confirmed by any of this many frames before it.
const CONFIRMING_FRAME_COUNT: u32 = 8;
/// Long enough for the talker to receive the withdrawal over a poor link.
const WITHDRAWAL_DURATION: Duration = Duration::from_secs(2);

/// A set of the 128 sequences up to the newest one inserted.
#[derive(Clone, Copy, Default)]
pub(super) struct SequenceSet {
    newest: u32,
    /// Bit `i` stands for `newest - i`.
    mask: u128,
}

impl SequenceSet {
    /// Adds `last_sequence - i` for each bit `i` of `mask`.
    pub fn insert_mask(&mut self, last_sequence: u32, mask: u64) {
        let other = Self { newest: last_sequence, mask: mask.into() };
        let is_newer = self.mask == 0 || get_sequence_distance(last_sequence, self.newest) > 0;
        let newest = if is_newer { last_sequence } else { self.newest };
        *self = Self { newest, mask: self.get_mask(newest) | other.get_mask(newest) };
    }

    fn has_sequence_after(self, sequence: u32) -> bool {
        self.mask != 0 && get_sequence_distance(self.newest, sequence) > 0
    }

    pub fn get_newest(self) -> u32 {
        self.newest
    }

    /// Returns a mask whose bit `i` stands for `last_sequence - i`.
    pub fn get_mask(self, last_sequence: u32) -> u128 {
        let distance = get_sequence_distance(last_sequence, self.newest);
        let shift = if distance >= 0 { u128::unbounded_shl } else { u128::unbounded_shr };
        shift(self.mask, distance.unsigned_abs())
    }
}

/// A frame that is still in flight counts as missed, which adds about three to the count.
#[derive(Clone, Default)]
pub(super) struct FrameWindow {
    sent: SequenceSet,
    played: SequenceSet,
    /// The previous record's `last_sequence`. Frames before the first record do not count.
    reported_sequence: Option<u32>,
    /// The newest record was sent during a burst, or reported its end.
    is_speech_reported: bool,
    /// The newest record was sent during a burst, and reported no new frame.
    is_burst_stalled: bool,
    withdrawn_until: Option<LocalTime>,
}

impl FrameWindow {
    pub fn record_played(&mut self, sequence: u32) {
        self.played.insert_mask(sequence, 1);
    }

    /// The frames up to the next record will not count as missed.
    pub fn skip_unreported_frames(&mut self) {
        self.reported_sequence = None;
    }

    /// Checks the window that ends at each newly reported frame.
    pub fn record_sent(&mut self, now: LocalTime, record: &SupervisionRecord) {
        let SupervisionRecord { last_sequence, sent_mask, .. } = *record;
        if self.withdrawn_until.take_if(|until| *until <= now).is_some() {
            self.sent = SequenceSet::default();
        }
        self.is_burst_stalled = record.is_talking && self.reported_sequence == Some(last_sequence);
        let previous = self.reported_sequence.replace(last_sequence).unwrap_or(last_sequence);
        let new_count = last_sequence.wrapping_sub(previous).min(u64::BITS);
        self.is_speech_reported = new_count > 0 || record.is_talking;
        self.sent.insert_mask(last_sequence, sent_mask & !u64::MAX.unbounded_shl(new_count));
        let missed = self.sent.get_mask(last_sequence) & !self.played.get_mask(last_sequence);
        if (0..new_count).any(|end| ((missed >> end) as u64).count_ones() >= MISSED_FRAME_LIMIT) {
            self.withdrawn_until = Some(now + WITHDRAWAL_DURATION);
        }
    }

    /// Returns whether the newest record was sent in silence, or just after speech that was played.
    pub fn is_record_confirmed(&self) -> bool {
        let sequence = self.reported_sequence.unwrap_or_default();
        if self.is_burst_stalled {
            return self.played.has_sequence_after(sequence);
        }
        let played = self.played.get_mask(sequence);
        !self.is_speech_reported || played.trailing_zeros() < CONFIRMING_FRAME_COUNT
    }

    pub fn is_missing_speech(&self) -> bool {
        self.withdrawn_until.is_some()
    }
}

/// Returns whether `record` was sent before its sender's frame `sequence`.
pub(super) fn precedes_frame(record: &SupervisionRecord, sequence: u32) -> bool {
    record.sent_mask == 0 || get_sequence_distance(sequence, record.last_sequence) > 0
}
