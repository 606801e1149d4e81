//! The loss that a headset shows and reports, for one direction of one link.

use std::time::Duration;

use quayvox_protocol::datagram::estimator::{DatagramCounts, LossEstimator};
use quayvox_protocol::time::LocalTime;

/// Equal to the interval between reports.
const PERIOD: Duration = crate::statistics::STATISTICS_INTERVAL;

/// An average over a number of datagrams is precise, but on an idle link it holds an outage for
/// minutes. So the loss of the last 10 to 20 s is its upper bound.
#[derive(Default)]
pub(crate) struct ReportedLoss {
    average: LossEstimator,
    /// The previous period, and then the current one.
    periods: [DatagramCounts; 2],
    period_started_at: LocalTime,
}

impl ReportedLoss {
    pub fn record_counts(&mut self, now: LocalTime, counts: DatagramCounts) {
        self.average.record_counts(counts);
        if now - self.period_started_at >= PERIOD {
            self.periods = [self.periods[1], DatagramCounts::default()];
            self.period_started_at = now;
        }
        let current = &mut self.periods[1];
        current.lost = current.lost.saturating_add(counts.lost);
        current.expected = current.expected.saturating_add(counts.expected);
    }

    /// Returns the lost share, in `0.0..=1.0`.
    pub fn get_ratio(&self) -> f32 {
        let lost_count: f32 = self.periods.iter().map(|counts| counts.lost as f32).sum();
        let expected_count: f32 = self.periods.iter().map(|counts| counts.expected as f32).sum();
        self.average.get_ratio().min(lost_count / expected_count.max(1.0))
    }
}
