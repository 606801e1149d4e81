//! Detects headsets that this one cannot sense, from uplink loss with no queue at the access point.
//! See `journal/hidden-talkers.md`.

use std::time::Duration;

use quayvox_protocol::datagram::estimator::DatagramCounts;
use quayvox_protocol::time::LocalTime;

use super::plan::estimate_collision_loss;

/// The uplink loss, beyond that of the downlink, that adds nothing to the score.
const LOSS_ALLOWANCE: f32 = 0.04;
/// One report counts as at most this many datagrams and losses, so that one outage is not enough.
const MAX_REPORT_WEIGHT: u32 = 40;
const MAX_REPORT_LOSS_COUNT: u32 = 3;
const DETECTION_SCORE: f32 = 6.0;
/// The remedy removes the loss, so it lasts this long after the latest detection.
const HOLD_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct HiddenPeerDetector {
    /// A CUSUM of the lost datagrams beyond `LOSS_ALLOWANCE`.
    score: f32,
    detected_at: LocalTime,
}

impl HiddenPeerDetector {
    pub fn record_counts(&mut self, now: LocalTime, uplink: DatagramCounts, downlink_loss: f32) {
        let weight = uplink.expected.min(MAX_REPORT_WEIGHT);
        let lost_count = uplink.lost.saturating_mul(weight) / uplink.expected.max(1);
        let loss = lost_count.min(MAX_REPORT_LOSS_COUNT) as f32 / weight.max(1) as f32;
        let excess_loss = estimate_collision_loss(loss, downlink_loss) - LOSS_ALLOWANCE;
        self.score = (self.score + excess_loss * weight as f32).clamp(0.0, DETECTION_SCORE);
        if self.score >= DETECTION_SCORE {
            self.detected_at = now;
        }
    }

    pub fn has_hidden_peers(&self, now: LocalTime) -> bool {
        now - self.detected_at < HOLD_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: LocalTime = LocalTime::MIN_START;

    #[test]
    fn only_repeated_loss_on_the_uplink_alone_shows_hidden_peers() {
        for (report_count, lost, downlink_loss, expected) in
            [(4, 2, 0.0, true), (1, 7, 0.0, false), (100, 2, 0.25, false)]
        {
            let mut detector = HiddenPeerDetector::default();
            for _ in 0..report_count {
                detector.record_counts(NOW, DatagramCounts { lost, expected: 7 }, downlink_loss);
            }
            assert_eq!(detector.has_hidden_peers(NOW), expected, "{report_count} reports");
            assert!(!detector.has_hidden_peers(NOW + HOLD_TIME));
        }
    }
}
