//! Detects that speech does not pass through this relay, from samples taken once per status
//! interval. See `journal/cluster-health.md`.

use std::collections::BTreeMap;

use quayvox_protocol::distribution::RelayHealth;

/// A trunk is reported once it is down in this many consecutive samples, which excludes a handshake.
const MIN_DOWN_SAMPLE_COUNT: u32 = 3;
/// Headsets return to a relay that has restarted within 40 s.
const MIN_STABLE_SAMPLE_COUNT: u32 = 45;

#[derive(Default)]
pub(super) struct HealthSample {
    /// Current, and not draining.
    pub is_in_service: bool,
    pub is_disk_failing: bool,
    pub has_found_disk_damage: bool,
    pub heard_control_nodes: Vec<u32>,
    pub heard_alert_senders: Vec<u32>,
    pub gateway_certificate_hashes: Vec<bytes::Bytes>,
    pub kernel_limits: Vec<i32>,
    pub has_reachable_headsets: bool,
    /// Omits the headsets that return to another site's relays, as those in a fallback do.
    pub reachable_headset_count: u32,
    /// Likewise, connected headsets that have stopped sending. One that shuts down closes its connection.
    pub silent_headset_count: u32,
    pub unreachable_sites: Vec<u32>,
    pub unreachable_site_relays: Vec<u32>,
    pub limited_sites: Vec<u32>,
    pub full_sites: Vec<u32>,
    pub bypassed_relays: Vec<u32>,
    pub late_workers: Vec<u32>,
    pub overloaded_workers: Vec<u32>,
}

/// The numbers of headsets at the worst of an outage.
#[derive(Clone, Copy)]
struct HeadsetOutage {
    silent_count: u32,
    reachable_count: u32,
}

/// The number of consecutive samples that have contained each id.
#[derive(Default)]
struct Debouncer(BTreeMap<u32, u32>);

impl Debouncer {
    fn filter_ids(&mut self, ids: Vec<u32>) -> Vec<u32> {
        let count_sample = |id| (id, self.0.get(&id).map_or(1, |count| count.saturating_add(1)));
        self.0 = ids.into_iter().map(count_sample).collect();
        let stable = self.0.iter().filter(|(_, count)| **count >= MIN_DOWN_SAMPLE_COUNT);
        stable.map(|(id, _)| *id).collect()
    }
}

#[derive(Default)]
pub(super) struct HealthDetector {
    /// Outlives the silent connections, which time out.
    outage: Option<HeadsetOutage>,
    stable_sample_count: u32,
    sites: Debouncer,
    site_relays: Debouncer,
    limited_sites: Debouncer,
    full_sites: Debouncer,
    bypassed_relays: Debouncer,
    late_workers: Debouncer,
    overloaded_workers: Debouncer,
    health: RelayHealth,
}

impl HealthDetector {
    pub fn get_health(&self) -> &RelayHealth {
        &self.health
    }

    /// Returns whether `get_health` has changed.
    pub fn add_sample(&mut self, sample: HealthSample) -> bool {
        let (silent_count, reachable_count) =
            (sample.silent_headset_count, sample.reachable_headset_count);
        if silent_count > reachable_count {
            let outage = self.outage.get_or_insert(HeadsetOutage { silent_count, reachable_count });
            outage.silent_count = outage.silent_count.max(silent_count);
            outage.reachable_count = outage.reachable_count.min(reachable_count);
        } else {
            // The next shift may be smaller, so recovery is relative to the headsets that remained.
            self.outage.take_if(|outage| 2 * reachable_count > 3 * outage.reachable_count);
        }
        let is_stable = sample.is_in_service
            && sample.has_reachable_headsets == self.health.has_reachable_headsets;
        self.stable_sample_count =
            if is_stable { self.stable_sample_count.saturating_add(1) } else { 0 };
        let health = RelayHealth {
            is_occupancy_stable: self.stable_sample_count >= MIN_STABLE_SAMPLE_COUNT,
            software_version: Some(quayvox_protocol::access::SoftwareVersion::CURRENT),
            is_disk_failing: sample.is_disk_failing,
            has_found_disk_damage: sample.has_found_disk_damage,
            heard_control_nodes: sample.heard_control_nodes,
            heard_alert_senders: sample.heard_alert_senders,
            gateway_certificate_hashes: sample.gateway_certificate_hashes,
            kernel_limits: sample.kernel_limits,
            has_reachable_headsets: sample.has_reachable_headsets,
            has_had_headsets: self.health.has_had_headsets || sample.has_reachable_headsets,
            lost_headset_count: self.outage.map_or(0, |outage| outage.silent_count),
            // A worker with no headsets stops reporting.
            wakes_late: !self.late_workers.filter_ids(sample.late_workers).is_empty()
                && sample.has_reachable_headsets,
            is_overloaded: !self
                .overloaded_workers
                .filter_ids(sample.overloaded_workers)
                .is_empty()
                && sample.has_reachable_headsets,
            limited_sites: self.limited_sites.filter_ids(sample.limited_sites),
            full_sites: self.full_sites.filter_ids(sample.full_sites),
            bypassed_relays: self.bypassed_relays.filter_ids(sample.bypassed_relays),
            unreachable_sites: self.sites.filter_ids(sample.unreachable_sites),
            unreachable_site_relays: self.site_relays.filter_ids(sample.unreachable_site_relays),
        };
        std::mem::replace(&mut self.health, health) != self.health
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sample is (reachable, silent). Returns `lost_headset_count` after each.
    fn collect_lost_counts<const N: usize>(samples: [(u32, u32); N]) -> [u32; N] {
        let mut detector = HealthDetector::default();
        samples.map(|(reachable_headset_count, silent_headset_count)| {
            let sample = HealthSample { reachable_headset_count, ..HealthSample::default() };
            detector.add_sample(HealthSample { silent_headset_count, ..sample });
            detector.get_health().lost_headset_count
        })
    }

    #[test]
    fn outage_outlives_its_connections_and_ends_when_a_headset_connects() {
        let samples = [(600, 0), (0, 600), (0, 20), (0, 0), (1, 0)];
        assert_eq!(collect_lost_counts(samples), [0, 600, 600, 600, 0]);
    }

    #[test]
    fn outage_ends_although_a_headset_connects_before_the_silent_ones_time_out() {
        assert_eq!(collect_lost_counts([(3, 0), (0, 3), (1, 2), (1, 0)]), [0, 3, 3, 0]);
    }

    #[test]
    fn partial_outage_ends_when_the_lost_headsets_return() {
        let samples = [(600, 0), (200, 400), (210, 0), (590, 0)];
        assert_eq!(collect_lost_counts(samples), [0, 400, 400, 0]);
    }

    #[test]
    fn shutdowns_and_a_silent_minority_are_no_outage() {
        assert_eq!(collect_lost_counts([(600, 0), (400, 200), (3, 1), (0, 0)]), [0; 4]);
    }

    #[test]
    fn occupancy_is_stable_after_45_samples_in_service_with_no_change() {
        let mut detector = HealthDetector::default();
        let mut add_samples = |count, is_in_service, has_reachable_headsets| {
            for _ in 0..count {
                let sample = HealthSample { is_in_service, ..HealthSample::default() };
                detector.add_sample(HealthSample { has_reachable_headsets, ..sample });
            }
            detector.get_health().is_occupancy_stable
        };
        assert!(!add_samples(100, false, false) && !add_samples(44, true, false));
        assert!(add_samples(1, true, false) && !add_samples(1, true, true));
    }

    #[test]
    fn trunk_is_reported_after_three_consecutive_samples() {
        let mut detector = HealthDetector::default();
        assert!(detector.add_sample(HealthSample::default()), "the first sample sets the version");
        let changes = [true, true, false, true, true, true, true, false].map(|is_down| {
            let unreachable_sites = Vec::from_iter(is_down.then_some(7));
            detector.add_sample(HealthSample { unreachable_sites, ..HealthSample::default() })
        });
        assert_eq!(changes, [false, false, false, false, false, true, false, true]);
    }
}
