//! The queueing and the loss of one line since its sender last changed its rate.

use std::time::Duration;

use quayvox_protocol::datagram::estimator::{
    DatagramCounts, JitterEstimator, LinkEstimator, LossEstimator,
};
use quayvox_protocol::time::LocalTime;

use super::samples::{DeliveryCounts, Sample};

/// `LinkEstimator` has forgotten the earlier rate after this many samples, this far apart.
const MIN_SAMPLE_COUNT: u32 = 4;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
const MAX_HEADSET_ALLOWANCE: Duration = Duration::from_millis(22);
const MIN_LOSS_WINDOW_COUNT: u32 = 16;
const MIN_LOSS_WINDOW_DURATION: Duration = Duration::from_millis(120);
/// Loss above the line's own that confirms a full queue, and that shows one too short to delay.
const CONFIRMING_LOSS: f32 = 0.01;
const SUFFICIENT_LOSS: f32 = 0.08;
/// A higher loss is never taken as the line's own.
pub(super) const MAX_OWN_LOSS: f32 = 0.25;

#[derive(Clone, Copy)]
pub(super) struct Observation {
    /// When the latest sample's datagram was sent.
    pub sent_at: LocalTime,
    pub queueing_delay: Duration,
    /// The same from only the latest two samples: earlier, and less certain.
    pub recent_delay: Duration,
    /// The queueing delay that jitter explains.
    pub allowance: Duration,
    /// The lost share above the line's own. `None` until it is measured.
    pub excess_loss: Option<f32>,
    /// The previous window had excess loss too. Reordering looks like loss in only one.
    pub has_earlier_loss: bool,
    /// The consecutive windows whose loss alone shows congestion.
    pub lossy_window_count: u32,
    pub has_loss_reports: bool,
}

impl Observation {
    pub fn is_drained(&self) -> bool {
        self.queueing_delay <= self.allowance * 2 / 3
    }
}

#[derive(Default)]
pub(super) struct LineObserver {
    estimator: LinkEstimator,
    jitter: JitterEstimator,
    /// Samples of earlier datagrams are ignored.
    pub started_at: LocalTime,
    sample_count: u32,
    sampled_at: LocalTime,
    loss_window: (LocalTime, DeliveryCounts),
    window_loss: Option<DatagramCounts>,
    has_earlier_loss: bool,
    lossy_window_count: u32,
    loss_reported_at: LocalTime,
}

impl LineObserver {
    /// Disregards what the datagrams before `now` have met.
    pub fn restart_observation(&mut self, now: LocalTime) {
        (self.started_at, self.sample_count) = (now, 0);
        (self.window_loss, self.has_earlier_loss, self.lossy_window_count) = (None, false, 0);
    }

    /// Takes the present loss as the line's own.
    pub fn accept_present_loss(&mut self) {
        if let Some(window) = self.window_loss {
            self.estimator.outbound_loss = LossEstimator::default();
            let counts = DatagramCounts {
                lost: window.lost.saturating_mul(4),
                expected: window.expected.saturating_mul(4),
            };
            self.estimator.outbound_loss.record_counts(counts);
        }
    }

    /// Returns `None` until there are enough samples.
    pub fn record_sample(
        &mut self,
        now: LocalTime,
        sample: Sample,
        is_clear: bool,
    ) -> Option<Observation> {
        let [previous, _] = self.jitter.record_delay(sample.excess_delay);
        if sample.sent_at < self.started_at {
            return None;
        }
        if now - self.sampled_at >= MIN_SAMPLE_INTERVAL {
            (self.sampled_at, self.sample_count) = (now, self.sample_count.saturating_add(1));
            self.estimator.record_excess_delay(now, sample.excess_delay);
        }
        let queueing_delay = self.estimator.get_queueing_delay();
        // The samples of several headsets are not in time order, which looks like jitter.
        let max_allowance =
            if sample.counts.is_some() { Duration::MAX } else { MAX_HEADSET_ALLOWANCE };
        let allowance =
            if is_clear { self.jitter.get_tail_allowance() } else { self.jitter.get_allowance() };
        let allowance = allowance.min(max_allowance);
        if let Some(counts) = sample.counts {
            self.loss_reported_at = now;
            self.record_counts(now, counts, is_clear && queueing_delay <= allowance);
        }
        (self.sample_count >= MIN_SAMPLE_COUNT).then(|| Observation {
            sent_at: sample.sent_at,
            queueing_delay,
            recent_delay: sample.excess_delay.min(previous),
            allowance,
            excess_loss: self.window_loss.map(|loss| self.compute_excess(loss, CONFIRMING_LOSS)),
            has_earlier_loss: self.has_earlier_loss,
            lossy_window_count: self.lossy_window_count,
            has_loss_reports: sample.counts.is_some()
                || now - self.loss_reported_at < MIN_LOSS_WINDOW_DURATION,
        })
    }

    /// Returns 0 unless the loss in `window` exceeds the line's own by `margin`, and by more than chance.
    fn compute_excess(&self, window: DatagramCounts, margin: f32) -> f32 {
        let own_loss = self.estimator.outbound_loss.get_ratio().min(MAX_OWN_LOSS);
        let count = window.expected as f32;
        // One missing datagram may only be reordered.
        let tolerance = (1.0 + 2.5 * (own_loss * count).sqrt()) / count;
        let excess = window.lost as f32 / count - own_loss;
        if excess > tolerance + margin { excess } else { 0.0 }
    }

    /// The line's own loss rises only while it `is_unloaded`.
    fn record_counts(&mut self, now: LocalTime, counts: DeliveryCounts, is_unloaded: bool) {
        // The first reports also cover datagrams from before `started_at`.
        if self.sample_count < MIN_SAMPLE_COUNT {
            self.loss_window = (now, DeliveryCounts::default());
            return;
        }
        let (started_at, window) = &mut self.loss_window;
        window.sent = window.sent.saturating_add(counts.sent);
        window.received = window.received.saturating_add(counts.received);
        // A lossy line needs more datagrams to show an increase.
        let min_count = MIN_LOSS_WINDOW_COUNT
            + (self.estimator.outbound_loss.get_ratio().min(MAX_OWN_LOSS) * 200.0) as u32;
        if window.sent >= min_count && now - *started_at >= MIN_LOSS_WINDOW_DURATION {
            let loss = DatagramCounts {
                lost: window.sent.saturating_sub(window.received),
                expected: window.sent,
            };
            self.loss_window = (now, DeliveryCounts::default());
            let is_lossy = self.compute_excess(loss, SUFFICIENT_LOSS) > 0.0;
            self.lossy_window_count = if is_lossy { self.lossy_window_count + 1 } else { 0 };
            let previous_loss = self.window_loss.replace(loss);
            self.has_earlier_loss =
                previous_loss.is_some_and(|loss| self.compute_excess(loss, CONFIRMING_LOSS) > 0.0);
            if !is_lossy && is_unloaded
                || (loss.lost as f32)
                    < self.estimator.outbound_loss.get_ratio() * loss.expected as f32 / 3.0 + 0.5
            {
                self.estimator.outbound_loss.record_counts(loss);
            }
        }
    }
}
