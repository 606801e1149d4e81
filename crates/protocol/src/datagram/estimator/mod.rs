//! Estimates the round trip, loss and queueing delay of one shared medium, such as a headset's
//! Wi-Fi link or the line between two sites. The samples of all paths that cross it are pooled.

mod jitter;
mod quantiles;
mod reordering;

use std::time::Duration;

pub use jitter::JitterEstimator;
pub use quantiles::{QuantileWindow, Quantiles};

use crate::datagram::FRAME_DURATION;
use crate::time::LocalTime;
use reordering::ReorderingDetector;

/// An inbound loss that collisions do not explain.
pub const HIGH_LOSS: f32 = 0.01;
/// Older datagrams lose weight with this time constant, in datagrams.
const LOSS_WINDOW: f32 = 500.0;
/// Jitter delays single datagrams, and a queue delays this many in a row.
const QUEUE_SAMPLE_COUNT: usize = 4;
/// Covers the interval between two reports of one path.
const QUEUE_DROP_WINDOW: Duration = Duration::from_millis(1500);
/// A medium counts as full for this long after a queue of over `FRAME_DURATION`.
const LONG_QUEUE_WINDOW: Duration = Duration::from_secs(30);
/// The time in which a headset that only talks measures its link again.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(20);
/// Fewer inbound datagrams may show under `HIGH_LOSS`, even at `MAX_ASSUMED_LOSS`.
const MIN_LOSS_SAMPLE_COUNT: f32 = 100.0;
/// Where datagrams overtake each other, a full cell is the less likely cause of outbound loss.
const MIN_REORDERED_SAMPLE_COUNT: f32 = 250.0;
const MAX_ASSUMED_LOSS: f32 = 0.05;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DatagramCounts {
    pub lost: u32,
    pub expected: u32,
}

/// Turns the wrapping totals of one direction of one path into increments.
#[derive(Clone, Copy, Debug, Default)]
pub struct LossCounter {
    previous: DatagramCounts,
    /// The datagrams that were newly missing at the previous report.
    unconfirmed_count: u32,
}

impl LossCounter {
    /// A missing datagram may only be reordered, so it is lost once two reports lack it.
    pub fn record_totals(&mut self, received_count: u32, expected_count: u32) -> DatagramCounts {
        let totals = DatagramCounts {
            lost: expected_count.wrapping_sub(received_count),
            expected: expected_count,
        };
        let previous = std::mem::replace(&mut self.previous, totals);
        let increase = totals.lost.wrapping_sub(previous.lost) as i32;
        let lost = std::mem::replace(&mut self.unconfirmed_count, increase.max(0) as u32);
        DatagramCounts {
            lost: lost.saturating_add_signed(increase.min(0)),
            expected: expected_count.wrapping_sub(previous.expected),
        }
    }

    /// Returns the datagrams that were newly missing at the latest report, reordered ones included.
    pub fn get_unconfirmed_count(&self) -> u32 {
        self.unconfirmed_count
    }

    /// Disregards the datagrams that are missing so far, because the link did not lose them.
    pub fn discard_unconfirmed(&mut self) {
        self.unconfirmed_count = 0;
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LossEstimator {
    lost_count: f32,
    sample_count: f32,
}

impl LossEstimator {
    pub fn record_counts(&mut self, counts: DatagramCounts) {
        let expected = counts.expected as f32;
        let decay = LOSS_WINDOW / (LOSS_WINDOW + expected);
        self.lost_count = self.lost_count * decay + counts.lost as f32;
        self.sample_count = self.sample_count * decay + expected;
    }

    /// Returns the lost share, in `0.0..=1.0`.
    pub fn get_ratio(&self) -> f32 {
        (self.lost_count / self.sample_count.max(1.0)).min(1.0)
    }

    pub fn get_sample_count(&self) -> f32 {
        self.sample_count
    }
}

#[derive(Debug, Default)]
pub struct LinkEstimator {
    round_trips: QuantileWindow<32>,
    unloaded_round_trip: Option<Duration>,
    pub outbound_loss: LossEstimator,
    pub inbound_loss: LossEstimator,
    /// The inbound datagrams that came singly, and over a frame late.
    pub late_share: LossEstimator,
    /// The latest inbound delays above the minimum, the newest first.
    excess_delays: [Duration; QUEUE_SAMPLE_COUNT],
    sampled_at: LocalTime,
    last_queue_at: LocalTime,
    last_long_queue_at: LocalTime,
    reset_at: Option<LocalTime>,
    /// The unloaded round trip before `reset_at`. A sample near it shows that only the load changed.
    former_round_trip: Duration,
    reordering: ReorderingDetector,
}

impl LinkEstimator {
    /// While `is_congested`, the sample does not count towards the unloaded round trip.
    pub fn record_round_trip(&mut self, round_trip: Duration, is_congested: bool) {
        self.reset_at.take_if(|_| round_trip <= self.former_round_trip * 3 / 2);
        self.round_trips.record_sample(round_trip);
        if is_congested && self.unloaded_round_trip.is_some() {
            return;
        }
        // With no loss, a longer round trip is more likely load than a weaker signal.
        let is_clean = self.inbound_loss.get_ratio() < HIGH_LOSS / 2.0
            && self.get_unloaded_round_trip() < FRAME_DURATION / 10;
        let divisor = if is_clean { 256 } else { 32 };
        let limit = self
            .unloaded_round_trip
            .map(|previous| previous + previous / divisor + Duration::from_micros(1));
        let lowest = self.get_round_trip().map(|quantiles| quantiles.p10);
        self.unloaded_round_trip = lowest.into_iter().chain(limit).min();
    }

    /// Forgets the round trips, after a change of the far end.
    pub fn reset_round_trip(&mut self) {
        self.round_trips = Default::default();
    }

    /// Forgets the round trips and the losses, after a change of the medium itself.
    pub fn reset_medium(&mut self, now: LocalTime) {
        (self.reset_at, self.former_round_trip) = (Some(now), self.get_unloaded_round_trip());
        (self.round_trips, self.unloaded_round_trip) = Default::default();
        (self.inbound_loss, self.outbound_loss) = Default::default();
    }

    /// Returns the inbound loss. Until it has enough samples, the outbound loss replaces the missing ones.
    pub fn estimate_inbound_loss(&self) -> f32 {
        let LossEstimator { lost_count, sample_count } = self.inbound_loss;
        let min_count = if self.reordering.is_reordering() {
            MIN_REORDERED_SAMPLE_COUNT
        } else {
            MIN_LOSS_SAMPLE_COUNT
        };
        let missing_count = (min_count - sample_count).max(0.0);
        let assumed_count = missing_count * self.outbound_loss.get_ratio().min(MAX_ASSUMED_LOSS);
        let ratio = (lost_count + assumed_count) / (sample_count + missing_count);
        ratio.clamp(self.inbound_loss.get_ratio(), 1.0)
    }

    /// Records whether a later datagram has overtaken the one with this excess `delay`.
    pub fn record_order(&mut self, now: LocalTime, delay: Duration, is_overtaken: bool) {
        self.reordering.record_arrival(now, delay, is_overtaken);
    }

    /// Returns whether the medium loses and delays single datagrams, with no queue. That is assumed
    /// after `reset_medium`.
    pub fn has_independent_jitter(&self) -> bool {
        (self.reordering.is_reordering() && self.estimate_inbound_loss() >= HIGH_LOSS
            || self.reset_at.is_some_and(|time| self.sampled_at - time < MEASUREMENT_DURATION))
            && !self.has_recent_long_queue(self.sampled_at)
    }

    pub fn has_recent_long_queue(&self, now: LocalTime) -> bool {
        now - self.last_long_queue_at <= LONG_QUEUE_WINDOW
    }

    pub fn get_round_trip(&self) -> Option<Quantiles> {
        self.round_trips.get_quantiles(1)
    }

    /// Returns the round trip with no queue: the 10th percentile, which may rise only slowly.
    pub fn get_unloaded_round_trip(&self) -> Duration {
        self.unloaded_round_trip.unwrap_or_default()
    }

    /// Records the result of `LinkClock::estimate_excess_delay` for one inbound datagram.
    pub fn record_excess_delay(&mut self, now: LocalTime, delay: Duration) {
        self.late_share.record_counts(DatagramCounts { lost: 0, expected: 1 });
        let previous_delay = self.excess_delays[0];
        // Datagrams that arrive together, as the backlog of a stall does, are one sample.
        if now - self.sampled_at >= FRAME_DURATION / 4 {
            self.sampled_at = now;
            self.excess_delays.rotate_right(1);
        }
        self.excess_delays[0] = delay;
        if self.get_queueing_delay() > FRAME_DURATION {
            self.last_long_queue_at = now;
        }
        if delay.min(self.excess_delays[1]) > FRAME_DURATION {
            self.last_queue_at = now;
        } else if delay > FRAME_DURATION && previous_delay < FRAME_DURATION / 2 {
            self.late_share.record_counts(DatagramCounts { lost: 1, expected: 0 });
        }
    }

    /// Returns whether the datagrams that a report at `now` shows as missing may have been dropped
    /// by a queue. They are then not link loss.
    pub fn has_recent_queue(&self, now: LocalTime) -> bool {
        now - self.last_queue_at <= QUEUE_DROP_WINDOW
    }

    /// Returns the delay above the minimum that all of the latest inbound datagrams had.
    pub fn get_queueing_delay(&self) -> Duration {
        // Talkers and idle headsets have few samples, and two show a long queue.
        let latest = self.excess_delays[0].min(self.excess_delays[1]);
        let is_long = latest > FRAME_DURATION * QUEUE_SAMPLE_COUNT as u32;
        if is_long { latest } else { self.excess_delays.into_iter().fold(latest, Ord::min) }
    }

    /// Returns the delay above the minimum that the link's own jitter explains. It grows with the
    /// unloaded round trip.
    pub fn get_jitter_allowance(&self) -> Duration {
        let min_allowance = FRAME_DURATION / if self.has_independent_jitter() { 2 } else { 10 };
        (self.get_unloaded_round_trip() * 3).clamp(min_allowance, FRAME_DURATION)
    }

    pub fn is_latest_delayed(&self) -> bool {
        self.get_latest_excess_delay() > self.get_jitter_allowance()
    }

    pub fn get_latest_excess_delay(&self) -> Duration {
        self.excess_delays[0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: LocalTime = LocalTime::MIN_START;

    fn create_estimator(delays_millis: &[u64]) -> LinkEstimator {
        let mut link = LinkEstimator::default();
        for (index, millis) in (0..).zip(delays_millis) {
            link.record_excess_delay(NOW + FRAME_DURATION * index, Duration::from_millis(*millis));
        }
        link
    }

    #[test]
    fn jitter_is_not_queueing() {
        let queueing_millis = [[40, 1, 60, 35], [30, 31, 33, 36]]
            .map(|delays| create_estimator(&delays).get_queueing_delay().as_millis());
        assert_eq!(queueing_millis, [1, 30]);
    }

    #[test]
    fn the_backlog_of_a_stall_is_not_queueing() {
        let mut link = LinkEstimator::default();
        for millis in (40..400).rev().step_by(20) {
            link.record_excess_delay(NOW, Duration::from_millis(millis));
        }
        assert!(link.get_queueing_delay().is_zero() && !link.has_recent_queue(NOW));
    }

    #[test]
    fn a_reordered_datagram_is_not_lost() {
        let mut counter = LossCounter::default();
        let lost_counts = [(9, 10), (20, 20), (28, 30), (38, 40), (48, 50)]
            .map(|(received, expected)| counter.record_totals(received, expected).lost);
        assert_eq!(lost_counts, [0, 0, 0, 2, 0]);
    }
}
