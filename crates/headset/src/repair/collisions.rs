//! Detects lasting collisions on a link that also has loss of its own.
//! See `journal/bugs/repair-collapses-cell.md`.

use std::time::Duration;

use quayvox_protocol::datagram::estimator::{DatagramCounts, LossEstimator};
use quayvox_protocol::time::LocalTime;

use super::plan::estimate_collision_loss;

/// The uplink loss, beyond that of the downlink, that shows collisions.
const MIN_EXCESS_LOSS: f32 = 0.05;
/// The excess that outages cause, because a talker answers many NACKs during each one.
const FADE_EXCESS_LOSS: f32 = 0.15;
/// Over four standard deviations of one datagram's loss at 5%, because each report repeats the test.
const SAMPLE_ERROR: f32 = 1.0;
const MIN_SAMPLE_COUNT: f32 = 15.0;
/// A talker has too few downlink samples to show a lower loss.
const MIN_DOWNLINK_LOSS: f32 = 0.04;
/// One report counts as at most this many datagrams, so that one outage shows no collisions.
const MAX_REPORT_WEIGHT: u32 = 40;
const HOLD_TIME: Duration = Duration::from_secs(30);

/// Unlike the link's estimator, it also counts the losses of a collapse.
#[derive(Default)]
pub(super) struct CollisionDetector {
    /// Of the uplink and the downlink.
    losses: [LossEstimator; 2],
    detected_at: LocalTime,
    /// See `FadeDetector`.
    pub has_fades: bool,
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

    pub(super) fn estimate_downlink_loss(&self) -> f32 {
        self.losses[1].get_ratio().max(MIN_DOWNLINK_LOSS)
    }

    fn estimate_excess_loss(&self) -> f32 {
        estimate_collision_loss(self.losses[0].get_ratio(), self.estimate_downlink_loss())
            - FADE_EXCESS_LOSS * f32::from(self.has_fades)
    }

    pub(super) fn is_loss_symmetric(&self) -> bool {
        self.estimate_excess_loss() <= MIN_EXCESS_LOSS
    }

    pub(super) fn is_colliding(&self, now: LocalTime) -> bool {
        now - self.detected_at < HOLD_TIME && self.estimate_excess_loss() > MIN_EXCESS_LOSS
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns how many of 1,000 links with these uplink and downlink losses ever count as colliding.
    fn count_detections(losses: [f64; 2]) -> usize {
        let (mut rng, now) = (SmallRng::seed_from_u64(1), LocalTime::MIN_START + HOLD_TIME);
        let is_detected = |_: &u32| {
            let mut detector = CollisionDetector::default();
            (0..100).any(|_| {
                let counts = losses.map(|loss| {
                    let lost = (0..4).filter(|_| rng.random_bool(loss)).count() as u32;
                    DatagramCounts { lost, expected: 4 }
                });
                detector.record_counts(now, counts);
                detector.is_colliding(now)
            })
        };
        (0..1000).filter(is_detected).count()
    }

    #[test]
    fn random_loss_is_seldom_taken_for_collisions() {
        let [false_count, true_count] = [[0.05, 0.05], [0.3, 0.05]].map(count_detections);
        assert!(false_count <= 1 && true_count >= 990, "{false_count} and {true_count}");
    }
}
