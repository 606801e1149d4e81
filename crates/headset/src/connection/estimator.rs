//! The loss and round trip of the headset's Wi-Fi link, and the repair timings derived from them.

use std::time::Duration;

use quayvox_protocol::datagram::RepairPolicy;

use crate::quantiles::{QuantileWindow, Quantiles};
use crate::{LinkQuality, RepairConfig};

/// Older datagrams lose weight with this time constant, in datagrams.
const LOSS_WINDOW: f32 = 500.0;
/// A link counts as lossy until this many datagrams have shown otherwise.
const MIN_CLEAN_DATAGRAM_COUNT: f32 = 150.0;
const LOSSY_THRESHOLD_PERCENT: f32 = 0.5;
/// One lost datagram exceeds this for several hundred datagrams.
const LOSSLESS_THRESHOLD_PERCENT: f32 = 0.05;
/// Timer and scheduling jitter on both ends, which a faster link does not reduce.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(3);
const MAX_SECOND_COPY_DELAY: Duration = Duration::from_millis(3);
const START_FRAME_COUNT: u8 = 2;
const MAX_UPLINK_NACK_COUNT: u32 = 4;
/// A later repair misses even the deadline between sites.
const MAX_UPLINK_REPAIR_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LossEstimator {
    lost: f32,
    expected: f32,
}

impl LossEstimator {
    /// `received_count` exceeds `expected_count` when reordered datagrams arrive.
    pub fn record_counts(&mut self, received_count: u32, expected_count: u32) {
        let (received, expected) = (received_count as f32, expected_count as f32);
        let decay = LOSS_WINDOW / (LOSS_WINDOW + expected);
        self.lost = (self.lost * decay + expected - received).max(0.0);
        self.expected = self.expected * decay + expected;
    }

    pub fn get_percent(&self) -> f32 {
        100.0 * self.lost / self.expected.max(1.0)
    }

    pub fn is_lossless(&self) -> bool {
        self.get_percent() < LOSSLESS_THRESHOLD_PERCENT
    }

    pub fn is_lossy(&self) -> bool {
        self.expected < MIN_CLEAN_DATAGRAM_COUNT || self.get_percent() >= LOSSY_THRESHOLD_PERCENT
    }
}

#[derive(Debug, Default)]
pub(crate) struct LinkEstimator {
    pub round_trips: QuantileWindow<32>,
    pub uplink_loss: LossEstimator,
    pub downlink_loss: LossEstimator,
}

impl LinkEstimator {
    pub fn get_round_trip(&self) -> Quantiles {
        let Quantiles { p50, p90, p98 } = self.round_trips.get_quantiles(1).unwrap_or_default();
        let p50 = p50.max(MIN_ROUND_TRIP);
        // One stall delays a run of probes, so the tail is bounded by a multiple of the median.
        Quantiles { p50, p90: p90.clamp(p50 * 5 / 4, p50 * 3), p98: p98.clamp(p50 * 2, p50 * 6) }
    }

    /// Returns the delay of the second copy on a lossy uplink, which lets a short outage pass.
    pub fn get_second_copy_delay(&self) -> Duration {
        (self.get_round_trip().p50 * 2 / 3).min(MAX_SECOND_COPY_DELAY)
    }

    /// Returns whether the link is too slow or too variable for NACKs, yet fast enough for a further
    /// copy to meet the deadline. The upper limit also ends copies that cause queueing.
    pub fn needs_copies(&self, network_budget: Duration) -> bool {
        let Some(round_trip) = self.round_trips.get_quantiles(1) else { return false };
        let is_slow = self.downlink_loss.is_lossy() && round_trip.p50 >= network_budget * 2 / 7;
        let is_variable = round_trip.p90 >= network_budget / 2;
        (is_slow || is_variable) && round_trip.p50 < network_budget * 5 / 4
    }

    pub fn build_policy(&self, config: &RepairConfig, needs_copies: bool) -> RepairPolicy {
        let round_trip = self.get_round_trip();
        let nack_delay = self.get_second_copy_delay() + round_trip.p90 * 2 / 3;
        let is_useful =
            |round: &u32| nack_delay + round_trip.p50 * *round <= MAX_UPLINK_REPAIR_DELAY;
        let nack_count = (1..=MAX_UPLINK_NACK_COUNT).filter(is_useful).count() as u8;
        RepairPolicy {
            has_redundancy: config.redundancy && self.downlink_loss.is_lossy(),
            is_mirror: config.dual_downlink || needs_copies,
            has_simultaneous_copies: config.dual_uplink && !self.uplink_loss.is_lossy(),
            start_frame_count: if config.start_copies { START_FRAME_COUNT } else { 0 },
            nack_count: if config.uplink_nacks { nack_count } else { 0 },
            nack_delay_micros: nack_delay.as_micros() as u32,
            nack_interval_micros: round_trip.p50.as_micros() as u32,
        }
    }

    pub fn get_quality(&self) -> LinkQuality {
        LinkQuality {
            round_trip: self.round_trips.get_quantiles(1).map(|quantiles| quantiles.p50),
            uplink_loss_percent: self.uplink_loss.get_percent(),
            downlink_loss_percent: self.downlink_loss.get_percent(),
        }
    }
}
