//! Finds this sender's share of one line, with no configured rate. All rates are in bytes per
//! second. See `journal/line-capacity.md`.

use std::time::Duration;

use quayvox_protocol::datagram::Deadline;
use quayvox_protocol::time::LocalTime;

use super::meter::RateMeter;
use super::observer::{LineObserver, MAX_OWN_LOSS, Observation};
use super::samples::{DeliveryCounts, Sample};
use crate::worker::{LineLevel, SpeechClass};

/// Speech is shed only once a queue exceeds the jitter allowance by this.
const SHEDDING_MARGIN: Duration = Duration::from_millis(12);
/// The shortest time over which the growth of a queue is measured.
const MIN_TREND_DURATION: Duration = Duration::from_millis(80);
/// A queue whose delay changes more slowly, in seconds per second, is standing.
const MIN_GRADIENT: f32 = 0.04;
const MAX_RATE_WINDOW: Duration = Duration::from_millis(250);
/// The share that a standing queue is assumed to drop, if no loss is reported.
const ASSUMED_LOSS: f32 = 0.15;
/// Replaces it above `MAX_TOLERATED_DELAY`.
const ASSUMED_OVERFLOW_LOSS: f32 = 0.4;
/// A full line delivers the same rate whatever it is offered. Below this share of an earlier
/// estimate, the delay and the loss have another cause.
const MIN_DELIVERY_RATIO: f32 = 0.6;
const MIN_REDUCTION_COUNT: u32 = 3;
/// Delay or loss that nothing has relieved for this long is the line's own. Without loss reports, a
/// longer route and a full queue look alike, so that takes longer.
const ACCEPTANCE_DELAY: Duration = Duration::from_millis(1000);
const BLIND_ACCEPTANCE_DELAY: Duration = Duration::from_secs(8);
/// The time in which transfers yield, and remove a queue that they have caused.
const YIELD_DELAY: Duration = Duration::from_millis(300);
/// Transfers and longer routes cause delays up to this, at which speech is still on time. With no
/// loss, they shed nothing on a line that has not been full.
const MAX_TOLERATED_DELAY: Duration = Duration::from_millis(60);
/// The reductions for a queue that no loss confirms.
const MAX_UNCONFIRMED_COUNT: u32 = 2;
/// The confirmed reductions in a row after which priority speech is shed too, and then safety-critical speech.
/// The other senders have shed their ordinary speech by then.
const PRIORITY_REDUCTION_COUNT: u32 = 4;
const SAFETY_REDUCTION_COUNT: u32 = 6;
const BLIND_PRIORITY_REDUCTION_COUNT: u32 = 8;
/// A probe detects a queue about this long after its rate has passed the capacity.
const PROBE_LAG: Duration = Duration::from_millis(120);
/// The relative growth of a probe's rate, per second, rises from the first value to the second.
const PROBE_GROWTH: [f32; 2] = [0.4, 1.3];
const PROBE_ACCELERATION_SECONDS: f32 = 0.7;
/// Other senders find the same spare capacity, so each takes only this share of it.
const SPARE_SHARE: f32 = 0.75;
const MAX_PROBE_DURATION: Duration = Duration::from_secs(4);
/// A probe stops growing after this long with no sample, and ends after twice as long.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(150);
/// Between the probes of a line that carries all speech, and after the first sign of a queue.
const COPY_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// With no probe, the capacity's relative growth per second rises by this in each second with no queue.
const BLIND_ACCELERATION: f32 = 0.8;
/// Second copies, whole headers and smaller datagrams multiply the load by about this.
const CLEAR_LOAD_FACTOR: f32 = 4.1;
/// Speech varies by about this factor, so a line with less spare capacity will soon be full.
const PEAK_LOAD_FACTOR: f32 = 1.5;
/// The datagrams that must arrive between two outages to show that the line worked.
const MIN_RECOVERY_COUNT: u32 = 8;
/// A trunk that starts behind a queue takes it for the line's own delay. A line whose least round
/// trip is longer may hide enough of a queue to make speech late.
const MAX_CREDIBLE_ROUND_TRIP: Duration = Duration::from_millis(80);
/// When such a line first fills, its senders stay at `MIN_CAPACITY` for up to this long, so that the
/// queue, and the reliable messages that wait for room in it, drain.
const DRAIN_DURATION: Duration = Duration::from_secs(4);
/// About two streams. No line is assumed to be slower.
const MIN_CAPACITY: f32 = 12_000.0;

/// The rate of what is sent, padding aside, and what it would be with no burst shed.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub admitted: f32,
    pub offered: f32,
}

struct Probe {
    started_at: LocalTime,
    first_rate: f32,
}

/// An uninterrupted time with a queue or with loss.
#[derive(Default)]
struct Episode {
    started_at: LocalTime,
    /// The first observation of the present trend.
    reference: Option<Observation>,
    /// The delivered rate at the second confirmed reduction.
    reference_rate: f32,
    reduction_count: u32,
    unconfirmed_count: u32,
}

#[derive(Default)]
pub(super) struct CapacityEstimator {
    pub level: LineLevel,
    /// Valid at `LineLevel::Full`.
    pub capacity: f32,
    /// The most important class that may be shed.
    pub sheddable_class: SpeechClass,
    /// The paths' least transit times from before this are void.
    pub rebased_at: LocalTime,
    pub meter: RateMeter,
    pub observer: LineObserver,
    sampled_at: LocalTime,
    outage_ended_at: LocalTime,
    counts_since_outage: DeliveryCounts,
    episode: Option<Episode>,
    probe: Option<Probe>,
    next_probe_at: LocalTime,
    /// When shedding last stopped, loss was heavy, or a probe found little spare capacity.
    full_at: LocalTime,
    /// The latest queue that only headsets showed, and the latest blind increase.
    queued_at: LocalTime,
    raised_at: LocalTime,
    /// Set when the line first fills. See `DRAIN_DURATION`.
    drain_deadline: Option<LocalTime>,
}

impl CapacityEstimator {
    pub fn is_congested(&self) -> bool {
        self.episode.is_some()
    }

    /// Ends the second copies of a clear line, at the first sign of a queue.
    pub fn limit_line(&mut self, now: LocalTime) {
        if self.level == LineLevel::Clear {
            (self.level, self.next_probe_at) = (LineLevel::Limited, now + COPY_PROBE_INTERVAL);
            self.observer.restart_observation(now);
        }
    }

    pub fn stop_shedding(&mut self, now: LocalTime) {
        (self.level, self.probe, self.full_at) = (LineLevel::Limited, None, now);
        self.next_probe_at = now + COPY_PROBE_INTERVAL;
    }

    /// Returns the rate up to which padding fills the line.
    pub fn get_probe_rate(&self, now: LocalTime) -> Option<f32> {
        let probe = self.probe.as_ref().filter(|_| now - self.sampled_at < SAMPLE_TIMEOUT * 2)?;
        let elapsed = now.min(self.sampled_at + SAMPLE_TIMEOUT) - probe.started_at;
        let seconds = elapsed.min(MAX_PROBE_DURATION).as_secs_f32();
        let ([first, last], early_seconds) =
            (PROBE_GROWTH, seconds.min(PROBE_ACCELERATION_SECONDS));
        let growth = first + (last - first) * early_seconds / PROBE_ACCELERATION_SECONDS;
        let exponent = first.midpoint(growth) * early_seconds + last * (seconds - early_seconds);
        Some(probe.first_rate * exponent.exp())
    }

    /// Returns whether `capacity` was reduced because of a queue, which must now drain.
    pub fn record_sample(&mut self, now: LocalTime, sample: Sample, load: Load) -> bool {
        let is_reduced = self.update_capacity(now, sample, load);
        self.drain_hidden_queue(now) || is_reduced
    }

    /// Returns whether `capacity` was reduced.
    fn drain_hidden_queue(&mut self, now: LocalTime) -> bool {
        if self.level != LineLevel::Full
            || now >= *self.drain_deadline.get_or_insert(now + DRAIN_DURATION)
            || self.observer.trunk_round_trip <= Some(MAX_CREDIBLE_ROUND_TRIP)
        {
            return false;
        }
        self.probe = None;
        std::mem::replace(&mut self.capacity, MIN_CAPACITY) > MIN_CAPACITY
    }

    fn update_capacity(&mut self, now: LocalTime, sample: Sample, load: Load) -> bool {
        self.sampled_at = now;
        if sample.outage_start.is_none() {
            self.counts_since_outage.add_counts(sample.counts.unwrap_or_default());
        }
        if let Some(start) = sample.outage_start
            && self.handle_outage(now, start, load)
        {
            return true;
        }
        let Some(observation) =
            self.observer.record_sample(now, sample, self.level == LineLevel::Clear)
        else {
            return false;
        };
        let is_conclusive = observation.has_heavy_loss
            && (observation.has_spread_loss || !observation.is_drained())
            && self.level != LineLevel::Clear
            || self.probe.is_some() && self.was_full(now);
        let is_lossy = observation.lossy_window_count > u32::from(!is_conclusive)
            && !(self.level == LineLevel::Clear && observation.may_be_reordered);
        let is_queued = observation.queueing_delay > observation.allowance
            || self.episode.is_some() && !observation.is_drained()
            || self.probe.is_some() && observation.recent_delay > observation.allowance * 5 / 4;
        if is_queued && !observation.has_loss_reports {
            (self.queued_at, self.raised_at) = (now, now);
        }
        if is_lossy && observation.has_heavy_loss || is_long_queue(observation) {
            self.full_at = now;
            self.observer.revoke_acceptance();
        }
        if !is_queued && !is_lossy {
            self.handle_free_line(now, observation, load);
        } else if self.probe.take().is_some() {
            if let Some(rate) = self.compute_carried_rate(observation) {
                self.capacity =
                    compute_share(rate * (1.0 - observation.excess_loss.unwrap_or(0.0)), load);
            }
            if self.capacity < load.offered * PEAK_LOAD_FACTOR {
                self.full_at = now;
                if observation.recent_delay > observation.allowance + SHEDDING_MARGIN {
                    self.observer.revoke_acceptance();
                }
            }
            self.next_probe_at = now + COPY_PROBE_INTERVAL;
            self.observer.restart_observation(now);
        } else if self.level == LineLevel::Clear {
            self.limit_line(now);
        } else {
            return self.handle_congestion(now, observation, is_lossy, load);
        }
        false
    }

    /// A flooded line loses so many reports that it seems to fail again and again, and no observation
    /// completes. Returns whether `capacity` was reduced.
    fn handle_outage(&mut self, now: LocalTime, start: LocalTime, load: Load) -> bool {
        // Each trunk of the line reports the same outage.
        if start < self.outage_ended_at {
            return false;
        }
        let is_repeated =
            start - std::mem::replace(&mut self.outage_ended_at, now) < ACCEPTANCE_DELAY;
        let DeliveryCounts { sent, received } = std::mem::take(&mut self.counts_since_outage);
        let has_recovered =
            received >= MIN_RECOVERY_COUNT && received as f32 > sent as f32 * (1.0 - MAX_OWN_LOSS);
        if !is_repeated || has_recovered || self.level == LineLevel::Clear {
            self.limit_line(now);
            return false;
        }
        (self.level, self.probe) = (LineLevel::Full, None);
        self.episode.get_or_insert(Episode { started_at: now, ..Episode::default() });
        self.observer.restart_observation(now);
        self.capacity = (load.admitted / 2.0).max(MIN_CAPACITY);
        true
    }

    fn was_full(&self, now: LocalTime) -> bool {
        self.level == LineLevel::Full || now - self.full_at < COPY_PROBE_INTERVAL
    }

    fn compute_carried_rate(&self, observation: Observation) -> Option<f32> {
        let end = observation.sent_at - PROBE_LAG;
        self.meter.compute_rate(end - MAX_RATE_WINDOW, end)
    }

    fn handle_free_line(&mut self, now: LocalTime, observation: Observation, load: Load) {
        let awaits_loss = observation.has_loss_reports && observation.excess_loss.is_none();
        if observation.lossy_window_count > 0 || self.episode.is_some() && awaits_loss {
            return;
        }
        self.episode = None;
        if self.level == LineLevel::Full && !observation.has_loss_reports {
            return self.raise_capacity_blindly(now, observation, load);
        }
        let Some(probe) = &self.probe else {
            let is_due = match self.level {
                LineLevel::Clear => false,
                LineLevel::Limited => now >= self.next_probe_at,
                LineLevel::Full => true,
            };
            if is_due && observation.is_drained() {
                let known_rate = if self.level == LineLevel::Full { self.capacity } else { 0.0 };
                let first_rate = load.admitted.max(known_rate * 0.85).max(MIN_CAPACITY);
                self.probe = Some(Probe { started_at: now, first_rate });
            }
            return;
        };
        let elapsed = observation.sent_at - probe.started_at;
        if elapsed >= PROBE_LAG + MAX_RATE_WINDOW
            && let Some(rate) = self.compute_carried_rate(observation)
        {
            self.capacity = self.capacity.max(compute_share(rate, load));
            if self.level == LineLevel::Limited && rate >= load.offered * CLEAR_LOAD_FACTOR {
                (self.level, self.probe) = (LineLevel::Clear, None);
            }
        }
        self.probe.take_if(|_| elapsed > MAX_PROBE_DURATION);
    }

    /// Headsets give too few samples to stop a probe in time, so new bursts test the line instead.
    fn raise_capacity_blindly(&mut self, now: LocalTime, observation: Observation, load: Load) {
        self.probe = None;
        let elapsed = (now - std::mem::replace(&mut self.raised_at, now)).min(SAMPLE_TIMEOUT * 2);
        if !observation.is_drained() {
            self.queued_at = now;
        }
        let calm_seconds = (now - self.queued_at).min(COPY_PROBE_INTERVAL).as_secs_f32();
        let base_rate = load.admitted + MIN_CAPACITY;
        let increase = base_rate * BLIND_ACCELERATION * calm_seconds * elapsed.as_secs_f32();
        self.capacity = (self.capacity + increase).min(base_rate * (1.0 + calm_seconds / 5.0));
    }

    /// Returns whether `capacity` is only a guess, on a line that had a queue lately.
    pub fn is_unproved(&self, now: LocalTime) -> bool {
        now - self.queued_at < COPY_PROBE_INTERVAL
    }

    fn handle_congestion(
        &mut self,
        now: LocalTime,
        latest: Observation,
        is_lossy: bool,
        load: Load,
    ) -> bool {
        // While the speech fits, a short queue with no loss is that of a probe: this sender's or another's.
        let may_be_probe = self.level == LineLevel::Limited
            && latest.has_loss_reports
            && !is_lossy
            && latest.queueing_delay <= MAX_TOLERATED_DELAY
            && load.admitted <= self.capacity;
        let was_full = self.was_full(now);
        let episode = self.episode.get_or_insert(Episode { started_at: now, ..Episode::default() });
        let is_unrelieved = if latest.has_loss_reports {
            let is_tested = latest.excess_loss.is_some_and(|loss| {
                latest.lossy_window_count == 0
                    && (!was_full || episode.reduction_count + episode.unconfirmed_count > 0)
                    || episode.reduction_count >= MIN_REDUCTION_COUNT && loss <= MAX_OWN_LOSS
            });
            is_tested && now - self.observer.started_at.max(episode.started_at) > ACCEPTANCE_DELAY
        } else {
            now - episode.started_at > BLIND_ACCEPTANCE_DELAY
        };
        if latest.has_loss_reports
            && now - self.observer.started_at.max(episode.started_at) > ACCEPTANCE_DELAY * 3
        {
            self.episode = None;
            return false;
        } else if is_unrelieved {
            // Accepting both at once would make a full queue invisible.
            if latest.excess_loss.is_some_and(|loss| loss > 0.0) {
                self.observer.accept_present_loss();
            } else if latest.has_loss_reports {
                self.observer.accept_delay(latest.queueing_delay);
            } else {
                self.rebased_at = now;
            }
            self.observer.restart_observation(now);
            self.episode = None;
            return false;
        }
        let reference = *episode.reference.get_or_insert(latest);
        let duration = latest.sent_at - reference.sent_at;
        let growth = latest.queueing_delay.as_secs_f32() - reference.queueing_delay.as_secs_f32();
        // On a line that is known to be full, the first reduction needs no confirmation.
        // A further delay soon after a rebase shows that the rebase hid a standing queue.
        let is_expected = (was_full || now - self.rebased_at < COPY_PROBE_INTERVAL)
            && episode.reduction_count + episode.unconfirmed_count == 0
            && !may_be_probe;
        let awaits_loss = latest.has_loss_reports && latest.excess_loss.is_none() && !is_expected;
        let is_growing = growth > latest.allowance.as_secs_f32();
        let loss = latest.excess_loss.filter(|loss| *loss > 0.0);
        // Headsets report neither loss nor often, and speech is already late behind such a queue.
        let is_overflowing =
            !latest.has_loss_reports && latest.queueing_delay > MAX_TOLERATED_DELAY;
        if !is_overflowing
            && duration
                < MIN_TREND_DURATION
                    * if is_growing || is_expected || loss.is_some() || !latest.has_loss_reports {
                        1
                    } else {
                        2
                    }
            || awaits_loss && !is_growing
        {
            return false;
        }
        let gradient = if is_overflowing { 0.0 } else { growth / duration.as_secs_f32() };
        if gradient < -MIN_GRADIENT && latest.lossy_window_count == 0 {
            episode.reference = Some(latest);
            return false;
        }
        // A longer route, or more jitter, can look like a short queue. It causes no loss.
        let is_tolerated =
            self.level != LineLevel::Full && latest.queueing_delay <= MAX_TOLERATED_DELAY;
        // It may have random loss, but its delay varies only by jitter.
        let may_be_route =
            !was_full && growth <= 2.0 * latest.allowance.as_secs_f32() && !latest.has_heavy_loss;
        // A trunk that started behind a queue sees only a part of it, so there its loss decides.
        let is_lossy = is_lossy && !may_be_route
            || was_full && self.level != LineLevel::Full && loss.is_some();
        let is_confirmed =
            loss.is_some() && !may_be_route && (latest.has_earlier_loss || !is_tolerated)
                || !latest.has_loss_reports
                || latest.queueing_delay > Deadline::CrossSite.get_max_transit();
        let is_suspected = (self.level == LineLevel::Full
            || is_growing && now - episode.started_at > YIELD_DELAY && !is_tolerated && !may_be_route
            || is_expected)
            && episode.unconfirmed_count < MAX_UNCONFIRMED_COUNT * (1 + 2 * u32::from(is_long_queue(latest)))
            // A longer route does not keep growing.
            || self.level == LineLevel::Full && is_growing;
        let is_long = latest.queueing_delay
            > latest.allowance + SHEDDING_MARGIN / (1 + u32::from(is_expected));
        let start = self.observer.started_at.max(latest.sent_at - MAX_RATE_WINDOW);
        let rate = self.meter.compute_rate(start, latest.sent_at);
        let Some(rate) = rate.filter(|_| is_lossy || is_long && (is_confirmed || is_suspected))
        else {
            return false;
        };
        let assumed_loss = match latest.has_loss_reports || is_growing {
            _ if is_overflowing => ASSUMED_OVERFLOW_LOSS,
            true => 0.0,
            false => ASSUMED_LOSS,
        };
        let delivered_rate =
            rate * (1.0 - loss.unwrap_or(assumed_loss)) / (1.0 + gradient.max(0.0));
        // The first loss is also that of other senders, which have not reacted yet.
        if episode.reduction_count == 1 && loss.is_some() {
            episode.reference_rate = delivered_rate;
        }
        let is_futile = episode.reduction_count >= MIN_REDUCTION_COUNT
            && delivered_rate < episode.reference_rate * MIN_DELIVERY_RATIO
            || episode.reduction_count > SAFETY_REDUCTION_COUNT;
        if latest.has_loss_reports && is_futile {
            return false;
        }
        episode.reduction_count += u32::from(is_confirmed);
        episode.unconfirmed_count += u32::from(!is_confirmed);
        let class = match (episode.reduction_count, latest.has_loss_reports) {
            (SAFETY_REDUCTION_COUNT.., true) => SpeechClass::SafetyCritical,
            (PRIORITY_REDUCTION_COUNT.., true) | (BLIND_PRIORITY_REDUCTION_COUNT.., false) => {
                SpeechClass::Priority
            }
            _ => SpeechClass::Ordinary,
        };
        self.sheddable_class = self.sheddable_class.max(class);
        (self.level, self.capacity) = (LineLevel::Full, delivered_rate.max(MIN_CAPACITY));
        self.observer.restart_observation(now);
        true
    }
}

/// A full queue may drop only other senders' datagrams.
fn is_long_queue(observation: Observation) -> bool {
    observation.has_grown && observation.queueing_delay > MAX_TOLERATED_DELAY
}

/// Returns this sender's capacity, if a probe has reached `carried_rate`.
fn compute_share(carried_rate: f32, load: Load) -> f32 {
    (load.admitted + (carried_rate - load.admitted).max(0.0) * SPARE_SHARE).max(MIN_CAPACITY)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each report is the time since the previous one and the excess delay in ms, and whether it
    /// ends an outage.
    fn compute_level(reports: impl IntoIterator<Item = (u64, u64, bool)>) -> LineLevel {
        let (mut estimator, mut now) = (CapacityEstimator::default(), LocalTime::MIN_START);
        for (interval_ms, delay_ms, is_outage) in reports {
            let outage_start = is_outage.then_some(now);
            now += Duration::from_millis(interval_ms);
            estimator.meter.record_bytes(now, 1000);
            let sample = Sample {
                sent_at: now,
                excess_delay: Duration::from_millis(delay_ms),
                counts: Some(DeliveryCounts { sent: 1, received: 1 }),
                outage_start,
            };
            estimator.record_sample(now, sample, Load { admitted: 50_000.0, offered: 50_000.0 });
        }
        estimator.level
    }

    #[test]
    fn only_outages_with_no_recovery_between_them_show_a_flood() {
        let outage = [(400, 0, true)];
        assert_eq!(compute_level(outage.repeat(2)), LineLevel::Full);
        assert_eq!(
            compute_level([&outage[..], &[(20, 0, false); 30], &outage].concat()),
            LineLevel::Limited
        );
    }

    #[test]
    fn a_lossless_delay_is_a_queue_only_if_it_grew() {
        for (step_ms, expected) in [(10, LineLevel::Full), (100, LineLevel::Limited)] {
            let reports = (0..200u64)
                .map(|index| (20, (index.saturating_sub(100) * step_ms).min(100), false));
            assert_eq!(compute_level(reports), expected, "steps of {step_ms} ms");
        }
    }
}
