//! Divides a machine's cores between its headsets and its servers.
//!
//! Left to the kernel, threads that wake thousands of times a second queue on some cores while
//! others are idle, and evict each other's caches. See `journal/load-generator.md`.

use std::time::Duration;

use crate::headsets::HeadsetSpec;

// Each weight is the number of pairs per second that cost a headset thread as much CPU time.
const RELAYED_PAIR_WEIGHT: f64 = 0.8;
const SERVER_WEIGHT: f64 = 1400.0;
/// Of one change a second, on one server.
const CHANGE_WEIGHT: f64 = 10.0;
const PROXY_WEIGHT_PER_SERVER: f64 = 600.0;
const WEIGHT_PER_CORE: f64 = 60_000.0;
/// A busier thread runs its timers late. More threads would spend their time on polling.
const WEIGHT_PER_THREAD: f64 = WEIGHT_PER_CORE / 3.0;
/// Among more servers, the proxy would starve.
const MAX_SERVERS_PER_SHARED_CORE: usize = 2;
/// Leaves time for views and handshakes, which have no weight.
const MAX_HEADSETS_PER_THREAD: usize = 200;
/// A lighter run gains nothing from reserved cores, and may share the machine with other runs.
const MIN_DIVIDED_WEIGHT: f64 = 40_000.0;
const MIN_DIVIDED_CORE_COUNT: usize = 4;

/// The CPUs on which each thread may run.
#[derive(Debug, PartialEq)]
pub struct CorePlan {
    /// One set for each headset thread.
    pub headset_cpus: Vec<Vec<usize>>,
    pub proxy_cpus: Vec<usize>,
    pub server_cpus: Vec<usize>,
}

#[derive(Clone, Copy, Default)]
pub struct MachineLoad {
    headset_count: usize,
    server_count: usize,
    headset_weight: f64,
    proxy_weight: f64,
    server_weight: f64,
    /// The servers' further load while routes change, which the warm-up does not show.
    change_weight: f64,
    /// Follows the expected load only, so that a busy host never confines a light run to some cores.
    is_heavy: bool,
    /// The warm-up does not show the load of emergency voice, so the expected load stays.
    has_emergency_voice: bool,
    /// The threads of a relay that also serves many headsets of other workers; otherwise 0.
    pub shared_relay_thread_count: usize,
}

impl MachineLoad {
    /// Returns the expected load.
    pub fn new(headsets: &[HeadsetSpec], server_count: usize) -> Self {
        let pairs_per_s: f64 = headsets.iter().map(|headset| headset.pairs_per_s).sum();
        let headset_weight = headsets.iter().map(HeadsetSpec::compute_weight).sum();
        let changes_per_s = headsets.first().map_or(0.0, |headset| headset.changes_per_s);
        let proxy_weight = PROXY_WEIGHT_PER_SERVER * server_count as f64;
        let server_weight = RELAYED_PAIR_WEIGHT * pairs_per_s + SERVER_WEIGHT * server_count as f64;
        Self {
            headset_count: headsets.len(),
            server_count,
            headset_weight,
            proxy_weight,
            server_weight,
            change_weight: CHANGE_WEIGHT * changes_per_s * server_count as f64,
            is_heavy: headset_weight + proxy_weight + server_weight >= MIN_DIVIDED_WEIGHT,
            has_emergency_voice: headsets.iter().any(|spec| spec.agent.population.emergency_voice),
            shared_relay_thread_count: 0,
        }
    }

    /// Returns whether one thread may be too few for the headsets.
    pub fn needs_balancing(&self) -> bool {
        self.count_required_threads() > 1
    }

    /// Takes the busy times of the headsets, the proxy and the servers during `elapsed`.
    pub fn apply_measurement(&mut self, busy_times: [Duration; 3], elapsed: Duration) {
        if self.has_emergency_voice {
            return;
        }
        [self.headset_weight, self.proxy_weight, self.server_weight] =
            busy_times.map(|time| WEIGHT_PER_CORE * time.div_duration_f64(elapsed));
    }

    /// `core_count` is below `cpus.len()` under a CPU quota, where other work shares `cpus`.
    /// `thread_count` replaces the number of headset threads that the load requires.
    pub fn divide_cores(
        self,
        cpus: &[usize],
        core_count: usize,
        thread_count: Option<usize>,
    ) -> CorePlan {
        let own_weight = self.headset_weight + self.proxy_weight;
        let count_cores =
            |weight: f64| core_count as f64 * weight / (own_weight + self.server_weight);
        // Routing changes, and the handshakes after a relay crash, need cores that the warm-up does not show.
        let min_server_core_count = (1 + self.shared_relay_thread_count.min(core_count / 2))
            .max(self.server_count.min(core_count.div_ceil(3)));
        let own_core_count = (count_cores(own_weight).round() as usize)
            .min(core_count - min_server_core_count)
            .max(1);
        // A stream of changes also takes the cores beyond one for each headset thread and the proxy.
        let spare_count = own_core_count
            .saturating_sub(thread_count.unwrap_or(self.count_required_threads()) + 1);
        let own_core_count =
            own_core_count - spare_count.min((self.change_weight / WEIGHT_PER_CORE) as usize);
        let is_divided = self.server_count > 0
            && self.is_heavy
            && core_count >= cpus.len().max(MIN_DIVIDED_CORE_COUNT);
        let is_proxy_apart =
            is_divided && self.server_count > MAX_SERVERS_PER_SHARED_CORE * core_count;
        let proxy_core_count = if is_proxy_apart {
            (count_cores(self.proxy_weight).ceil() as usize).clamp(1, core_count / 4)
        } else {
            0
        };
        let headset_core_count = own_core_count.saturating_sub(proxy_core_count).max(1);
        let required_count = if self.shared_relay_thread_count > 0 {
            headset_core_count
        } else {
            self.count_required_threads()
        };
        let thread_count = thread_count.unwrap_or(required_count.clamp(1, headset_core_count));
        if !is_divided {
            return CorePlan {
                headset_cpus: vec![cpus.into(); thread_count],
                proxy_cpus: cpus.into(),
                server_cpus: cpus.into(),
            };
        }
        let (own_cpus, server_cpus) = cpus.split_at(headset_core_count + proxy_core_count);
        let (headset_cpus, proxy_cpus) = if thread_count == headset_core_count {
            let (headset_cpus, other_cpus) = own_cpus.split_at(headset_core_count);
            (
                headset_cpus.chunks(1).map(Vec::from).collect(),
                if is_proxy_apart { other_cpus } else { server_cpus },
            )
        } else {
            (vec![own_cpus.to_vec(); thread_count], own_cpus)
        };
        CorePlan { headset_cpus, proxy_cpus: proxy_cpus.into(), server_cpus: server_cpus.into() }
    }

    fn count_required_threads(&self) -> usize {
        let thread_count = (self.headset_weight / WEIGHT_PER_THREAD).ceil() as usize;
        thread_count.max(self.headset_count.div_ceil(MAX_HEADSETS_PER_THREAD))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CPUS: [usize; 8] = [8, 9, 10, 11, 12, 13, 14, 15];
    const PEAK: MachineLoad = MachineLoad {
        headset_count: 2500,
        headset_weight: 214_000.0,
        proxy_weight: 7800.0,
        server_weight: 142_200.0,
        change_weight: 0.0,
        is_heavy: true,
        has_emergency_voice: false,
        server_count: 13,
        shared_relay_thread_count: 0,
    };

    #[test]
    fn a_heavy_run_gives_each_headset_thread_a_core() {
        let plan = PEAK.divide_cores(&CPUS, 8, None);
        assert_eq!(plan.headset_cpus, [[8], [9], [10], [11], [12]]);
        assert_eq!([plan.server_cpus, plan.proxy_cpus], [[13, 14, 15]; 2]);
    }

    #[test]
    fn a_relay_with_remote_listeners_gets_a_core_for_each_thread() {
        let plan =
            MachineLoad { shared_relay_thread_count: 3, ..PEAK }.divide_cores(&CPUS, 8, None);
        assert_eq!((plan.headset_cpus.len(), plan.server_cpus.len()), (4, 4));
    }

    #[test]
    fn many_servers_get_most_cores_and_leave_two_to_the_proxy() {
        let load = MachineLoad {
            headset_count: 125,
            headset_weight: 6000.0,
            proxy_weight: 15_000.0,
            server_weight: 38_200.0,
            server_count: 25,
            ..PEAK
        };
        let plan = load.divide_cores(&CPUS, 8, None);
        assert_eq!(plan.headset_cpus, [[8]]);
        assert_eq!((&plan.proxy_cpus[..], &plan.server_cpus[..]), CPUS[1..].split_at(2));
    }

    #[test]
    fn a_slow_machine_gets_more_threads_after_a_measurement() {
        let (mut load, cpus) = (PEAK, Vec::from_iter(0..32));
        assert_eq!(load.divide_cores(&cpus, 32, None).headset_cpus.len(), 13);
        load.apply_measurement([9, 1, 6].map(Duration::from_secs), Duration::from_secs(1));
        let plan = load.divide_cores(&cpus, 32, None);
        assert_eq!((plan.headset_cpus.len(), plan.server_cpus.len()), (20, 12));
    }

    #[test]
    fn a_stream_of_changes_takes_only_the_cores_that_no_headset_thread_needs() {
        let cpus = Vec::from_iter(0..32);
        let counts = [0.0, 2.0, 20.0].map(|core_count| {
            let load = MachineLoad { change_weight: core_count * WEIGHT_PER_CORE, ..PEAK };
            let plan = load.divide_cores(&cpus, 32, None);
            (plan.headset_cpus.len(), plan.server_cpus.len())
        });
        assert_eq!(counts, [(13, 13), (13, 15), (13, 18)]);
    }

    #[test]
    fn three_relays_keep_a_core_each_after_a_quiet_warm_up() {
        let mut load = MachineLoad { server_count: 3, ..PEAK };
        load.apply_measurement([25, 2, 6].map(Duration::from_secs), Duration::from_secs(10));
        assert_eq!(load.divide_cores(&CPUS, 8, None).server_cpus.len(), 3);
    }

    #[test]
    fn the_proxy_shares_no_core_with_many_servers() {
        for load in [MachineLoad::new(&[], 1000), MachineLoad { server_count: 100, ..PEAK }] {
            let plan = load.divide_cores(&CPUS, 8, None);
            assert!(!plan.proxy_cpus.is_empty() && !plan.server_cpus.is_empty());
            assert!(plan.proxy_cpus.iter().all(|cpu| !plan.server_cpus.contains(cpu)), "{plan:?}");
        }
    }

    #[test]
    fn cores_are_shared_in_a_light_run_on_a_small_machine_and_under_a_quota() {
        let light = MachineLoad {
            headset_count: 40,
            headset_weight: 7000.0,
            is_heavy: false,
            server_count: 7,
            ..PEAK
        };
        for (load, cpu_count, core_count) in
            [(light, 8, 8), (PEAK, 8, 4), (PEAK, 2, 2), (PEAK, 1, 1)]
        {
            let cpus = &CPUS[..cpu_count];
            let plan = load.divide_cores(cpus, core_count, None);
            assert_eq!(plan.headset_cpus[0], cpus);
            assert_eq!(plan.server_cpus, cpus);
        }
    }
}
