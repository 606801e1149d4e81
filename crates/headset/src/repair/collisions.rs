//! Detects lasting collisions on a link that also has loss of its own.
//! See `journal/repair-collapses-cell.md`.

use std::time::Duration;

use quayvox_protocol::datagram::estimator::{DatagramCounts, LossEstimator};
use quayvox_protocol::time::LocalTime;

use super::plan::estimate_collision_loss;

/// The uplink loss, beyond that of the downlink, that shows collisions.
const MIN_EXCESS_LOSS: f32 = 0.05;
/// About two standard deviations of one datagram's loss, at a loss of 5%.
const SAMPLE_ERROR: f32 = 0.5;
const MIN_SAMPLE_COUNT: f32 = 15.0;
/// A talker has too few downlink samples to show a lower loss.
const MIN_DOWNLINK_LOSS: f32 = 0.04;
/// One report counts as at most this many datagrams, so that one outage shows no collisions.
const MAX_REPORT_WEIGHT: u32 = 40;
const HOLD_TIME: Duration = Duration::from_secs(30);

/// Unlike the link's estimator, it also counts the losses of a collapse.
#[derive(Default)]
pub(crate) struct CollisionDetector {
    /// Of the uplink and the downlink.
    losses: [LossEstimator; 2],
    detected_at: LocalTime,
}

impl CollisionDetector {
    pub fn record_counts(&mut self, now: LocalTime, counts: [DatagramCounts; 2]) {
        for (loss, DatagramCounts { lost, expected }) in self.losses.iter_mut().zip(counts) {
            let weight = expected.min(MAX_REPORT_WEIGHT);
            let lost = (lost.saturating_mul(weight) / expected.max(1)).min(weight / 2 + 1);
            loss.record_counts(DatagramCounts { lost, expected: weight });
        }
        let sample_count = self.losses[0].get_sample_count();
        if sample_count > MIN_SAMPLE_COUNT
            && self.estimate_excess_loss() > MIN_EXCESS_LOSS + SAMPLE_ERROR / sample_count.sqrt()
        {
            self.detected_at = now;
        }
    }

    fn estimate_excess_loss(&self) -> f32 {
        let [uplink_loss, downlink_loss] = self.losses.map(|loss| loss.get_ratio());
        estimate_collision_loss(uplink_loss, downlink_loss.max(MIN_DOWNLINK_LOSS))
    }

    pub(super) fn is_colliding(&self, now: LocalTime) -> bool {
        now - self.detected_at < HOLD_TIME && self.estimate_excess_loss() > MIN_EXCESS_LOSS
    }
}
