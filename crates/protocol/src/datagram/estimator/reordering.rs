//! Distinguishes a link's own jitter from a queue, by the order in which datagrams arrive.

use std::time::Duration;

use crate::time::LocalTime;

/// A smaller difference between two delays may be a clock error.
const MIN_DELAY_DIFFERENCE: Duration = Duration::from_millis(2);
const MIN_SCORE: i8 = -4;
const MAX_SCORE: i8 = 8;
/// A single stream's datagrams are seldom close enough to overtake each other.
const REORDERING_LIFETIME: Duration = Duration::from_secs(60);

/// A queue keeps its datagrams in order, and independent delays do not.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ReorderingDetector {
    /// The overtaken datagrams, less those that waited behind their predecessor.
    score: i8,
    overtaken_at: Option<LocalTime>,
    previous_arrival: (LocalTime, Duration),
}

impl ReorderingDetector {
    /// `delay` is the datagram's delay above the minimum.
    pub fn record_arrival(&mut self, now: LocalTime, delay: Duration, is_overtaken: bool) {
        let (previous_at, previous_delay) =
            std::mem::replace(&mut self.previous_arrival, (now, delay));
        let interval = now - previous_at;
        // A datagram that is over a frame late counts as lost, and says nothing of the others' delay.
        if delay > crate::datagram::FRAME_DURATION {
            return;
        }
        if is_overtaken && delay > previous_delay + interval.max(MIN_DELAY_DIFFERENCE) {
            (self.score, self.overtaken_at) = ((self.score + 1).min(MAX_SCORE), Some(now));
        } else if !is_overtaken
            && delay.saturating_sub(interval).min(previous_delay) > MIN_DELAY_DIFFERENCE
        {
            self.score = (self.score - 1).max(MIN_SCORE);
        }
        self.overtaken_at.take_if(|time| self.score < 0 || now - *time > REORDERING_LIFETIME);
    }

    pub fn is_reordering(&self) -> bool {
        self.overtaken_at.is_some()
    }
}
