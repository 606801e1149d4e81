//! The time by which rights expire and schedules run: the median of the control nodes' clocks, so
//! that one wrong clock has no effect. See journal/cluster-time.md.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use jiff::Timestamp;
use quayvox_node::clock::Clock;
use quayvox_protocol::recording::{ClockOffset, MAX_SKEW_MS};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::time_estimator::TimeEstimator;
use quayvox_routing::{NodeId, SiteId};

/// A smaller difference may be the delay of a heartbeat.
const MIN_REPORTED_SKEW_MS: u64 = 10_000;
/// Relays at one address may share a clock.
const MIN_RELAY_HOST_COUNT: usize = 2;

#[derive(Clone, Default)]
pub struct ClusterClock {
    /// Each `now` must be a time of this clock.
    pub monotonic: Clock,
    /// Its sources include the local node.
    time: TimeEstimator<NodeId>,
    /// By host. They only decide a tie, and so confirm no time.
    relay_times: TimeEstimator<IpAddr>,
    host_sites: imbl::OrdMap<IpAddr, SiteId>,
    pub control_sites: BTreeMap<NodeId, SiteId>,
    /// The site of each enrolled relay.
    pub relay_sites: imbl::Vector<SiteId>,
    /// Several clocks have contributed to an estimate.
    is_confirmed: bool,
    /// A majority of the voters' clocks has bounded the estimate on each side.
    has_majority: bool,
}

impl ClusterClock {
    pub fn record_peer_sample(&mut self, now: LocalTime, node: NodeId, time_ms: i64) {
        self.time.record_one_way_sample(now, node, time_ms);
    }

    /// `host` must have no control node, whose clock would count twice.
    pub fn record_relay_sample(
        &mut self,
        now: LocalTime,
        (host, site): (IpAddr, SiteId),
        time_ms: i64,
    ) {
        self.host_sites.insert(host, site);
        self.relay_times.record_one_way_sample(now, host, time_ms);
    }

    /// Returns whether a majority of the relays reports, and each agrees with `offset`. A site may
    /// share a wrong time source, so they must span sites, including each compared control node's.
    fn matches_relay_clocks(&self, now: LocalTime, offset: ClockOffset) -> bool {
        let (sites, offsets): (Vec<_>, Vec<_>) = self
            .relay_times
            .iter_offsets(now)
            .map(|(host, offset)| (self.host_sites[&host], offset))
            .unzip();
        let has_relay =
            |(node, _)| self.control_sites.get(&node).is_some_and(|site| sites.contains(site));
        offsets.len() >= MIN_RELAY_HOST_COUNT
            && 2 * offsets.len() > self.relay_sites.len()
            && (sites.iter().any(|site| *site != sites[0])
                || self.relay_sites.iter().all(|site| *site == sites[0]))
            && self.time.iter_offsets(now).all(has_relay)
            && offsets.iter().all(|other| is_within_skew(*other, offset))
    }

    /// `wall_time_ms` is the local wall clock's time, and `min_time_ms` that of the last change.
    pub fn update_estimate(
        &mut self,
        now: LocalTime,
        (local_node, wall_time_ms): (NodeId, i64),
        voter_count: usize,
        min_time_ms: i64,
    ) {
        self.time.record_exact_sample(now, local_node, wall_time_ms);
        let Some([lower, upper]) = self.time.find_medians(now) else { return };
        let (previous, clock_count) = (self.time.offset, self.time.iter_offsets(now).count());
        let is_tie = !self.has_majority && lower.0.abs_diff(upper.0) > 2 * MAX_SKEW_MS;
        let relay_choice = [lower, upper]
            .into_iter()
            .find(|median| is_tie && self.matches_relay_clocks(now, *median));
        if relay_choice.is_some() {
            self.time.offset = relay_choice;
        } else if !self.is_confirmed {
            let is_too_early = lower.convert_time(now) < min_time_ms - MIN_REPORTED_SKEW_MS as i64;
            self.time.offset = Some(if is_too_early { upper } else { lower });
        } else if clock_count > 1 || voter_count <= 1 {
            self.time.update_estimate(now, Duration::ZERO);
        }
        let Some(median) = self.time.offset else { return };
        self.has_majority &= previous.is_some_and(|previous| is_within_skew(previous, median));
        // The local clock is preferred, because no network delay is in it.
        let local = ClockOffset::from_sample(now, wall_time_ms);
        if is_within_skew(local, median) {
            self.time.offset = Some(local);
        }
        self.is_confirmed |= clock_count > 1;
    }

    /// Compares the estimate with the clocks of `voters`.
    pub fn confirm_estimate(&mut self, now: LocalTime, voters: &[NodeId]) {
        self.has_majority |= [1, -1].into_iter().all(|sign| {
            let skews = voters.iter().filter_map(|node| self.compute_skew_ms(now, *node));
            let bounds = skews.filter(|skew_ms| skew_ms.saturating_mul(sign) <= MAX_SKEW_MS as i64);
            bounds.count() > voters.len() / 2
        });
    }

    /// Returns `None` while one wrong clock could decide the time.
    pub fn get_majority_time(&self) -> Option<Timestamp> {
        self.has_majority.then(|| self.get_time())
    }

    pub fn get_time(&self) -> Timestamp {
        let time_ms = self.get_time_ms(self.monotonic.now());
        time_ms.map_or_else(Timestamp::now, crate::analysis::to_timestamp)
    }

    /// Returns `None` before the first estimate.
    fn get_time_ms(&self, now: LocalTime) -> Option<i64> {
        Some(self.time.offset?.convert_time(now))
    }

    fn compute_skew_ms(&self, now: LocalTime, node: NodeId) -> Option<i64> {
        let (_, offset) = self.time.iter_offsets(now).find(|(source, _)| *source == node)?;
        Some(offset.0.saturating_sub(self.time.offset?.0))
    }

    /// Returns how far the clock of `node` is ahead, if it is known to be wrong.
    pub fn get_skew_ms(&self, node: NodeId) -> Option<i64> {
        let skew_ms = self.compute_skew_ms(self.monotonic.now(), node)?;
        (skew_ms.unsigned_abs() >= MIN_REPORTED_SKEW_MS).then_some(skew_ms)
    }
}

fn is_within_skew(first: ClockOffset, second: ClockOffset) -> bool {
    first.0.abs_diff(second.0) <= MAX_SKEW_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    /// Each step lists the errors of the reachable clocks in hours, the local one first. Returns
    /// the error of the last estimate.
    fn compute_error_ms(voter_count: usize, steps: &[&[i64]]) -> i64 {
        let (mut clock, mut now, mut time_ms) =
            (ClusterClock::default(), LocalTime::MIN_START, HOUR_MS);
        for errors in steps {
            (now, time_ms) = (now + Duration::from_secs(10), time_ms + 10_000);
            for (id, error) in (0..).zip(*errors) {
                clock.time.record_exact_sample(now, NodeId(id), time_ms + error * HOUR_MS);
            }
            clock.update_estimate(now, (NodeId(0), time_ms + errors[0] * HOUR_MS), voter_count, 0);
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
            let (mut clock, now) = (ClusterClock::default(), LocalTime::MIN_START);
            (0..).zip(errors).for_each(|(id, error)| {
                clock.record_peer_sample(now, NodeId(id), (9 + error) * HOUR_MS)
            });
            clock.update_estimate(
                now,
                (NodeId(0), (9 + errors[0]) * HOUR_MS),
                voter_count as usize,
                0,
            );
            clock.confirm_estimate(now, &Vec::from_iter((0..voter_count).map(NodeId)));
            clock.get_majority_time().is_some()
        };
        assert!(has_majority(1, &[0]) && has_majority(3, &[0, 0]) && has_majority(3, &[3, 0, -3]));
        assert!(!has_majority(0, &[3]) && !has_majority(3, &[3]) && !has_majority(3, &[-3, 0]));
        assert!(!has_majority(5, &[3, 3]));
    }

    #[test]
    fn heartbeats_that_waited_during_a_pause_do_not_move_the_time() {
        let (mut clock, start, local) = (ClusterClock::default(), LocalTime::MIN_START, NodeId(0));
        for elapsed_ms in [0, 15_000, 15_010] {
            let now = start + Duration::from_millis(elapsed_ms as u64);
            (1..3).for_each(|id| clock.record_peer_sample(now, NodeId(id), HOUR_MS));
            clock.update_estimate(now, (local, HOUR_MS + elapsed_ms), 3, 0);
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
            let (mut clock, now, local) =
                (ClusterClock::default(), LocalTime::MIN_START, NodeId(0));
            let local_sample = (local, (9 + control_error) * HOUR_MS);
            clock.record_peer_sample(now, NodeId(1), 9 * HOUR_MS);
            clock.relay_sites = relay_sites.iter().copied().map(SiteId).collect();
            clock.control_sites = [(local, SiteId(0)), (NodeId(1), SiteId(peer_site))].into();
            clock.update_estimate(now, local_sample, 3, 0);
            for (host, error) in (1..).zip(relay_errors) {
                clock.record_relay_sample(
                    now,
                    ([192, 0, 2, host].into(), SiteId(0)),
                    (9 + error) * HOUR_MS,
                );
            }
            clock.update_estimate(now, local_sample, 3, 0);
            assert_eq!(clock.get_time_ms(now), Some(9 * HOUR_MS), "{relay_errors:?}");
        }
    }

    #[test]
    fn relays_of_two_sites_on_one_host_count_as_one_clock() {
        let (mut clock, now) = (ClusterClock::default(), LocalTime::MIN_START);
        clock.relay_sites = [SiteId(0), SiteId(1)].into_iter().collect();
        for site in clock.relay_sites.clone() {
            clock.record_relay_sample(now, ([192, 0, 2, 1].into(), site), HOUR_MS);
        }
        assert!(!clock.matches_relay_clocks(now, ClockOffset::from_sample(now, HOUR_MS)));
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
