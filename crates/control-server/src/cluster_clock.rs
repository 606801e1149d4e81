//! The time by which rights expire and schedules run: the median of the control nodes' clocks, so
//! that one wrong clock has no effect. See journal/cluster-time.md.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use imbl::OrdMap;
use jiff::Timestamp;
use quayvox_routing::{NodeId, SiteId};

const SAMPLE_LIFETIME: Duration = Duration::from_secs(3);
/// The local clock is used while it is this close to the median, because no network delay is in it.
const LOCAL_TOLERANCE_MS: u64 = 2000;
/// A smaller difference may be the delay of a heartbeat.
const MIN_REPORTED_SKEW_MS: u64 = 10_000;
/// The local clock is sampled far more often, unless the process is paused.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

/// Relays at one address may share a clock.
const MIN_RELAY_HOST_COUNT: usize = 2;

/// A Unix time that advances with the monotonic clock.
#[derive(Clone, Copy)]
struct ClockSample {
    taken_at: Instant,
    time_ms: i64,
}

impl ClockSample {
    fn project_time_ms(self, now: Instant) -> i64 {
        self.time_ms.saturating_add((now - self.taken_at).as_millis() as i64)
    }
}

#[derive(Clone, Default)]
pub struct ClusterClock {
    /// Includes the local node.
    samples: OrdMap<NodeId, ClockSample>,
    /// By host. They only decide a tie, and so confirm no time.
    relay_samples: OrdMap<IpAddr, (SiteId, ClockSample)>,
    control_sites: OrdMap<NodeId, SiteId>,
    /// The site of each enrolled relay.
    pub relay_sites: imbl::Vector<SiteId>,
    estimate: Option<ClockSample>,
    /// Several clocks have contributed to an estimate.
    is_confirmed: bool,
    /// A majority of the voters' clocks has bounded the estimate on each side.
    has_majority: bool,
    resumed_at: Option<Instant>,
}

impl ClusterClock {
    pub fn record_sample(&mut self, now: Instant, node: NodeId, time_ms: i64) {
        self.samples.insert(node, ClockSample { taken_at: now, time_ms });
    }

    /// Ignores a heartbeat that may have waited in the socket while this process was paused.
    pub fn record_peer_sample(
        &mut self,
        now: Instant,
        local_node: NodeId,
        node: NodeId,
        time_ms: i64,
    ) {
        if !self.detect_pause(now, local_node) {
            self.record_sample(now, node, time_ms);
        }
    }

    pub fn set_control_site(&mut self, node: NodeId, site: SiteId) {
        self.control_sites.insert(node, site);
    }

    /// `host` must have no control node, whose clock would count twice.
    pub fn record_relay_sample(
        &mut self,
        now: Instant,
        local_node: NodeId,
        (host, site): (IpAddr, SiteId),
        time_ms: i64,
    ) {
        if !self.detect_pause(now, local_node) {
            self.relay_samples.insert(host, (site, ClockSample { taken_at: now, time_ms }));
        }
    }

    /// Returns whether a majority of the relays reports, and each agrees with `time_ms`. A site may
    /// share a wrong time source, so they must span sites, including each compared control node's.
    fn matches_relay_clocks(&self, now: Instant, time_ms: i64) -> bool {
        let samples = self.relay_samples.values().copied();
        let (sites, samples): (Vec<_>, Vec<_>) =
            samples.filter(|(_, sample)| now - sample.taken_at <= SAMPLE_LIFETIME).unzip();
        let has_relay =
            |node| self.control_sites.get(node).is_some_and(|site| sites.contains(site));
        samples.len() >= MIN_RELAY_HOST_COUNT
            && 2 * samples.len() > self.relay_sites.len()
            && (sites.iter().any(|site| *site != sites[0])
                || self.relay_sites.iter().all(|site| *site == sites[0]))
            && self.samples.keys().all(has_relay)
            && (samples.iter())
                .all(|sample| sample.project_time_ms(now).abs_diff(time_ms) <= LOCAL_TOLERANCE_MS)
    }

    /// Returns whether a pause has just ended. Call it before each sample of `local_node`.
    pub fn detect_pause(&mut self, now: Instant, local_node: NodeId) -> bool {
        if self.samples.get(&local_node).is_some_and(|last| now - last.taken_at > PAUSE_THRESHOLD) {
            self.resumed_at = Some(now);
        }
        self.resumed_at.is_some_and(|time| now - time < PAUSE_THRESHOLD)
    }

    /// `local_node` must have a sample at `now`. `min_time_ms` is the time of the last change.
    pub fn update_estimate(
        &mut self,
        now: Instant,
        local_node: NodeId,
        voter_count: usize,
        min_time_ms: i64,
    ) {
        for (node, sample) in self.samples.clone() {
            if now - sample.taken_at > SAMPLE_LIFETIME {
                self.samples.remove(&node);
            }
        }
        let mut times =
            Vec::from_iter(self.samples.values().map(|sample| sample.project_time_ms(now)));
        times.sort_unstable();
        let (lower, upper) = (times[(times.len() - 1) / 2], times[times.len() / 2]);
        let is_tie = !self.has_majority && lower.abs_diff(upper) > 2 * LOCAL_TOLERANCE_MS;
        let median = match self.get_time_ms(now).filter(|_| self.is_confirmed) {
            _ if is_tie && self.matches_relay_clocks(now, lower) => lower,
            _ if is_tie && self.matches_relay_clocks(now, upper) => upper,
            Some(previous) if times.len() == 1 && voter_count > 1 => previous,
            Some(previous) if previous.abs_diff(upper) < previous.abs_diff(lower) => upper,
            None if lower < min_time_ms - MIN_REPORTED_SKEW_MS as i64 => upper,
            _ => lower,
        };
        self.has_majority &= self
            .get_time_ms(now)
            .is_some_and(|previous| previous.abs_diff(median) <= LOCAL_TOLERANCE_MS);
        let local = self.samples[&local_node];
        if local.time_ms.abs_diff(median) <= LOCAL_TOLERANCE_MS {
            self.estimate = Some(local);
        } else if self.get_time_ms(now) != Some(median) {
            self.estimate = Some(ClockSample { taken_at: now, time_ms: median });
        }
        self.is_confirmed |= times.len() > 1;
    }

    /// Compares the estimate with the clocks of `voters`.
    pub fn confirm_estimate(&mut self, now: Instant, voters: &[NodeId]) {
        let Some(time_ms) = self.get_time_ms(now) else { return };
        let samples = voters.iter().filter_map(|node| self.samples.get(node));
        let skews = samples.map(|sample| sample.project_time_ms(now).saturating_sub(time_ms));
        self.has_majority |= [1, -1].into_iter().all(|sign| {
            let bounds = skews
                .clone()
                .filter(|skew_ms| skew_ms.saturating_mul(sign) <= LOCAL_TOLERANCE_MS as i64);
            bounds.count() > voters.len() / 2
        });
    }

    /// Returns `None` while one wrong clock could decide the time.
    pub fn get_majority_time(&self) -> Option<Timestamp> {
        self.has_majority.then(|| self.get_time())
    }

    pub fn get_time(&self) -> Timestamp {
        self.get_time_ms(Instant::now()).map_or_else(Timestamp::now, crate::analysis::to_timestamp)
    }

    /// Returns `None` before the first estimate.
    fn get_time_ms(&self, now: Instant) -> Option<i64> {
        Some(self.estimate?.project_time_ms(now))
    }

    /// Returns how far the clock of `node` is ahead, if it is known to be wrong.
    pub fn get_skew_ms(&self, node: NodeId) -> Option<i64> {
        let ClockSample { taken_at, time_ms } = self.estimate?;
        let skew_ms = self.samples.get(&node)?.project_time_ms(taken_at).saturating_sub(time_ms);
        (skew_ms.unsigned_abs() >= MIN_REPORTED_SKEW_MS).then_some(skew_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    /// Each step lists the errors of the reachable clocks in hours, the local one first. Returns
    /// the error of the last estimate.
    fn compute_error_ms(voter_count: usize, steps: &[&[i64]]) -> i64 {
        let (mut clock, mut now, mut time_ms) = (ClusterClock::default(), Instant::now(), HOUR_MS);
        for errors in steps {
            (now, time_ms) = (now + Duration::from_secs(10), time_ms + 10_000);
            for (id, error) in (0..).zip(*errors) {
                clock.record_sample(now, NodeId(id), time_ms + error * HOUR_MS);
            }
            clock.update_estimate(now, NodeId(0), voter_count, 0);
        }
        clock.get_time_ms(now).unwrap() - time_ms
    }

    #[test]
    fn one_wrong_clock_has_no_effect() {
        for error in [3, -3] {
            let histories: [&[&[i64]]; 6] = [
                &[&[error, 0, 0]],
                &[&[0, error, 0]],
                &[&[error], &[error, 0]],
                &[&[0, 0, 0], &[error, 0]],
                &[&[0, 0, 0], &[0, error]],
                &[&[0, 0, 0], &[error], &[error]],
            ];
            for steps in histories {
                assert_eq!(compute_error_ms(3, steps), 0, "{steps:?}");
            }
        }
    }

    #[test]
    fn only_a_majority_of_the_voters_confirms_a_time() {
        let has_majority = |voter_count: u32, errors: &[i64]| {
            let (mut clock, now) = (ClusterClock::default(), Instant::now());
            (0..).zip(errors).for_each(|(id, error)| {
                clock.record_sample(now, NodeId(id), (9 + error) * HOUR_MS)
            });
            clock.update_estimate(now, NodeId(0), voter_count as usize, 0);
            clock.confirm_estimate(now, &Vec::from_iter((0..voter_count).map(NodeId)));
            clock.get_majority_time().is_some()
        };
        assert!(has_majority(1, &[0]) && has_majority(3, &[0, 0]) && has_majority(3, &[3, 0, -3]));
        assert!(!has_majority(0, &[3]) && !has_majority(3, &[3]) && !has_majority(3, &[-3, 0]));
        assert!(!has_majority(5, &[3, 3]));
    }

    #[test]
    fn heartbeats_that_waited_during_a_pause_do_not_move_the_time() {
        let (mut clock, start, local) = (ClusterClock::default(), Instant::now(), NodeId(0));
        for elapsed_ms in [0, 15_000, 15_010] {
            let now = start + Duration::from_millis(elapsed_ms as u64);
            (1..3).for_each(|id| clock.record_peer_sample(now, local, NodeId(id), HOUR_MS));
            clock.record_sample(now, local, HOUR_MS + elapsed_ms);
            clock.update_estimate(now, local, 3, 0);
            assert_eq!(clock.get_time_ms(now), Some(HOUR_MS + elapsed_ms));
        }
    }

    #[test]
    fn relays_decide_a_tie_only_if_several_report_and_all_agree() {
        let cases: [(i64, &[i64], u32, &[u32]); 7] = [
            (-3, &[0, 0], 0, &[0; 2]),
            (3, &[0, 0], 0, &[0; 2]),
            (3, &[3], 0, &[0]),
            (3, &[3, 3, 0], 0, &[0; 3]),
            (3, &[3, 3], 1, &[0; 2]),
            (3, &[3, 3], 0, &[0; 4]),
            (3, &[3, 3], 0, &[0, 0, 1]),
        ];
        for (control_error, relay_errors, peer_site, relay_sites) in cases {
            let (mut clock, now, local) = (ClusterClock::default(), Instant::now(), NodeId(0));
            clock.record_sample(now, local, (9 + control_error) * HOUR_MS);
            clock.record_sample(now, NodeId(1), 9 * HOUR_MS);
            clock.relay_sites = relay_sites.iter().copied().map(SiteId).collect();
            clock.set_control_site(local, SiteId(0));
            clock.set_control_site(NodeId(1), SiteId(peer_site));
            clock.update_estimate(now, local, 3, 0);
            for (host, error) in (1..).zip(relay_errors) {
                clock.record_relay_sample(
                    now,
                    local,
                    ([192, 0, 2, host].into(), SiteId(0)),
                    (9 + error) * HOUR_MS,
                );
            }
            clock.update_estimate(now, local, 3, 0);
            assert_eq!(clock.get_time_ms(now), Some(9 * HOUR_MS), "{relay_errors:?}");
        }
    }

    #[test]
    #[should_panic(expected = "known limit:")]
    fn one_slow_clock_of_two_has_no_effect_without_relays() {
        assert_eq!(compute_error_ms(3, &[&[0, 1]]), 0);
        let error_ms = compute_error_ms(3, &[&[0, -1]]);
        assert!(error_ms == 0, "known limit: error_ms is {error_ms}");
    }

    #[test]
    fn correction_of_a_majority_is_followed() {
        assert_eq!(compute_error_ms(3, &[&[-9, -9, -9], &[-9, 0, 0]]), 0);
        assert_eq!(compute_error_ms(1, &[&[-9], &[0]]), 0);
    }
}
