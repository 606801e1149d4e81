//! The queueing and the loss of one line since its sender last changed its rate.

use std::time::Duration;

use quayvox_protocol::datagram::estimator::{
    DatagramCounts, JitterEstimator, LinkEstimator, LossEstimator,
};
use quayvox_protocol::time::LocalTime;

use super::samples::{DeliveryCounts, Sample};
use crate::worker::INGRESS_COUNT;

/// `LinkEstimator` has forgotten the earlier rate after this many samples, this far apart.
const MIN_SAMPLE_COUNT: u32 = 4;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
const MAX_HEADSET_ALLOWANCE: Duration = Duration::from_millis(22);
/// Jitter that is not measured is assumed to be the round trip over this, up to the maximum.
const ROUND_TRIP_JITTER_DIVISOR: u32 = 4;
const MAX_ASSUMED_JITTER: Duration = Duration::from_millis(60);
const MIN_LOSS_WINDOW_COUNT: u32 = 16;
const MIN_LOSS_WINDOW_DURATION: Duration = Duration::from_millis(120);
/// Loss above the line's own that confirms a full queue, and that shows one too short to delay.
const CONFIRMING_LOSS: f32 = 0.01;
const SUFFICIENT_LOSS: f32 = 0.08;
/// The random loss that any route may have.
const MAX_RANDOM_LOSS: f32 = 0.05;
/// At any rate, jitter may leave this many datagrams of a batch in flight when a later one is reported.
const MIN_REORDERED_COUNT: u32 = 2;
const MIN_RISE: Duration = Duration::from_millis(15);
const MIN_RISE_COUNT: u32 = 3;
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
    /// Jitter may have left all the missing datagrams of those windows in flight.
    pub may_be_reordered: bool,
    /// The loss since the observation started exceeds `MAX_RANDOM_LOSS` by more than chance.
    pub has_heavy_loss: bool,
    /// The latest window lost datagrams in more reports than one outage explains.
    pub has_spread_loss: bool,
    /// The delay rose gradually, as a queue's does and a new route's does not.
    pub has_grown: bool,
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
    /// The least round trip of the line's trunks.
    pub trunk_round_trip: Option<Duration>,
    /// Samples of earlier datagrams are ignored.
    pub started_at: LocalTime,
    accepted_delay: Duration,
    /// The steps in which the delay has risen since the queue was empty, and its value at the last.
    rise_count: u32,
    risen_delay: Duration,
    sample_count: u32,
    sampled_at: LocalTime,
    loss_window: (LocalTime, DeliveryCounts),
    /// Of all complete windows since `started_at`, so that reordering cancels out.
    total_counts: DeliveryCounts,
    /// The missing datagrams that jitter explains, at the latest window's rate.
    reordered_count: u32,
    window_loss: Option<DatagramCounts>,
    has_earlier_loss: bool,
    lossy_sample_count: usize,
    has_spread_loss: bool,
    lossy_window_count: u32,
    /// The missing datagrams of those windows.
    missing_count: u32,
    loss_reported_at: LocalTime,
}

impl LineObserver {
    pub fn record_trunk_round_trip(&mut self, round_trip: Duration) {
        self.trunk_round_trip = Some(self.trunk_round_trip.unwrap_or(round_trip).min(round_trip));
    }

    /// Returns the one-way jitter that a line of this length may have.
    pub fn get_assumed_jitter(&self) -> Duration {
        (self.trunk_round_trip.unwrap_or_default() / ROUND_TRIP_JITTER_DIVISOR)
            .min(MAX_ASSUMED_JITTER)
    }

    pub fn is_latest_queued(&self) -> bool {
        self.estimator.get_latest_excess_delay() > MAX_HEADSET_ALLOWANCE
    }

    /// Disregards what the datagrams before `now` have met.
    pub fn restart_observation(&mut self, now: LocalTime) {
        (self.started_at, self.sample_count) = (now, 0);
        self.total_counts = DeliveryCounts::default();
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

    /// Takes `delay` as a longer route, until `revoke_acceptance`.
    pub fn accept_delay(&mut self, delay: Duration) {
        self.accepted_delay += delay;
    }

    pub fn revoke_acceptance(&mut self) {
        if !std::mem::take(&mut self.accepted_delay).is_zero() {
            self.estimator.outbound_loss = LossEstimator::default();
        }
    }

    /// Returns `None` until there are enough samples.
    pub fn record_sample(
        &mut self,
        now: LocalTime,
        mut sample: Sample,
        is_clear: bool,
    ) -> Option<Observation> {
        self.accepted_delay = self.accepted_delay.min(sample.excess_delay);
        sample.excess_delay -= self.accepted_delay;
        let [previous, _] = self.jitter.record_delay(sample.excess_delay);
        self.record_rise(sample.excess_delay.min(previous));
        if sample.sent_at < self.started_at {
            return None;
        }
        if now - self.sampled_at >= MIN_SAMPLE_INTERVAL {
            (self.sampled_at, self.sample_count) = (now, self.sample_count.saturating_add(1));
            self.estimator.record_excess_delay(now, sample.excess_delay);
        }
        let queueing_delay = self.estimator.get_queueing_delay();
        // The samples of several headsets are not in time order, which looks like jitter.
        let assumed_jitter = self.get_assumed_jitter() * is_clear.into();
        let max_allowance = if sample.counts.is_some() {
            Duration::MAX
        } else {
            MAX_HEADSET_ALLOWANCE.max(assumed_jitter)
        };
        let allowance = if is_clear {
            self.jitter.get_tail_allowance(assumed_jitter)
        } else {
            self.jitter.get_allowance()
        };
        let allowance = allowance.min(max_allowance);
        if let Some(counts) = sample.counts {
            self.loss_reported_at = now;
            self.record_counts(now, counts, allowance, is_clear && queueing_delay <= allowance);
        }
        (self.sample_count >= MIN_SAMPLE_COUNT).then(|| Observation {
            sent_at: sample.sent_at,
            queueing_delay,
            recent_delay: sample.excess_delay.min(previous),
            allowance,
            excess_loss: self.window_loss.map(|loss| self.compute_excess(loss, CONFIRMING_LOSS)),
            has_earlier_loss: self.has_earlier_loss,
            lossy_window_count: self.lossy_window_count,
            // The report before those windows may be of a slow datagram, and the last of a fast one.
            may_be_reordered: self.missing_count / 2 <= self.reordered_count,
            has_grown: self.rise_count >= MIN_RISE_COUNT && sample.counts.is_some(),
            has_spread_loss: self.has_spread_loss,
            has_heavy_loss: self.has_heavy_loss(),
            has_loss_reports: sample.counts.is_some()
                || now - self.loss_reported_at < MIN_LOSS_WINDOW_DURATION,
        })
    }

    fn record_rise(&mut self, delay: Duration) {
        let min_step = self.jitter.get_allowance().max(MIN_RISE);
        if delay < min_step / 2 {
            (self.risen_delay, self.rise_count) = (delay, 0);
        } else if delay > self.risen_delay + min_step {
            (self.risen_delay, self.rise_count) = (delay, self.rise_count + 1);
        }
    }

    fn has_heavy_loss(&self) -> bool {
        let DeliveryCounts { sent, received } = self.total_counts;
        let total = DatagramCounts { lost: sent.saturating_sub(received), expected: sent };
        let own_loss = self.get_own_loss().max(MAX_RANDOM_LOSS);
        self.window_loss.is_some_and(|latest| {
            [latest, total].into_iter().any(|loss| {
                let loss =
                    DatagramCounts { lost: loss.lost.saturating_sub(self.reordered_count), ..loss };
                compute_excess(loss, own_loss, CONFIRMING_LOSS) > 0.0
            })
        })
    }

    fn get_own_loss(&self) -> f32 {
        self.estimator.outbound_loss.get_ratio().min(MAX_OWN_LOSS)
    }

    fn compute_excess(&self, window: DatagramCounts, margin: f32) -> f32 {
        compute_excess(window, self.get_own_loss(), margin)
    }

    /// The line's own loss rises only while it `is_unloaded`.
    fn record_counts(
        &mut self,
        now: LocalTime,
        counts: DeliveryCounts,
        allowance: Duration,
        is_unloaded: bool,
    ) {
        // The first reports also cover datagrams from before `started_at`.
        if self.sample_count < MIN_SAMPLE_COUNT {
            self.loss_window = (now, DeliveryCounts::default());
            return;
        }
        let (started_at, window) = &mut self.loss_window;
        window.add_counts(counts);
        self.lossy_sample_count += usize::from(counts.sent > counts.received);
        // A lossy line needs more datagrams to show an increase.
        let min_count = MIN_LOSS_WINDOW_COUNT
            + (self.estimator.outbound_loss.get_ratio().min(MAX_OWN_LOSS) * 200.0) as u32;
        if window.sent >= min_count && now - *started_at >= MIN_LOSS_WINDOW_DURATION {
            let loss = DatagramCounts {
                lost: window.sent.saturating_sub(window.received),
                expected: window.sent,
            };
            let reordered_count =
                window.sent as f32 * allowance.div_duration_f32(now - *started_at);
            self.reordered_count = (reordered_count as u32).max(MIN_REORDERED_COUNT);
            self.has_spread_loss = std::mem::take(&mut self.lossy_sample_count) > INGRESS_COUNT;
            self.total_counts.add_counts(*window);
            self.loss_window = (now, DeliveryCounts::default());
            let is_lossy = self.compute_excess(loss, SUFFICIENT_LOSS) > 0.0;
            let earlier_count = if self.lossy_window_count > 0 { self.missing_count } else { 0 };
            self.missing_count = earlier_count.saturating_add(loss.lost);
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

/// Returns 0 unless the loss in `window` exceeds `own_loss` by `margin`, and by more than chance.
fn compute_excess(window: DatagramCounts, own_loss: f32, margin: f32) -> f32 {
    let count = window.expected as f32;
    // One missing datagram may only be reordered.
    let tolerance = (1.0 + 2.5 * (own_loss * count).sqrt()) / count;
    let excess = window.lost as f32 / count - own_loss;
    if excess > tolerance + margin { excess } else { 0.0 }
}
