//! Divides a machine's cores between its headsets and its servers.
//!
//! Left to the kernel, threads that wake thousands of times a second queue on some cores while
//! others are idle, and evict each other's caches. See `journal/load-generator.md`.

use crate::headsets::HeadsetSpec;

// Each weight is the number of pairs per second that cost a headset thread as much CPU time.
const RELAYED_PAIR_WEIGHT: f64 = 0.8;
const SERVER_WEIGHT: f64 = 1400.0;
const PROXY_WEIGHT_PER_SERVER: f64 = 600.0;
/// About a third of a slow core. More threads would spend their time on polling.
const WEIGHT_PER_THREAD: f64 = 20_000.0;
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
    headset_weight: f64,
    pairs_per_s: f64,
    server_count: usize,
    /// The threads of a relay that also serves many headsets of other workers; otherwise 0.
    pub shared_relay_thread_count: usize,
}

impl MachineLoad {
    pub fn new(headsets: &[HeadsetSpec], server_count: usize) -> Self {
        let mut load = Self { headset_count: headsets.len(), server_count, ..Self::default() };
        for headset in headsets {
            load.headset_weight += headset.compute_weight();
            load.pairs_per_s += headset.pairs_per_s;
        }
        load
    }

    /// `core_count` is below `cpus.len()` under a CPU quota, where other work shares `cpus`.
    /// `thread_count` replaces the number of headset threads that the load requires.
    pub fn divide_cores(
        self,
        cpus: &[usize],
        core_count: usize,
        thread_count: Option<usize>,
    ) -> CorePlan {
        let server_count = self.server_count as f64;
        let own_weight = self.headset_weight + PROXY_WEIGHT_PER_SERVER * server_count;
        let total_weight =
            own_weight + RELAYED_PAIR_WEIGHT * self.pairs_per_s + SERVER_WEIGHT * server_count;
        let own_core_count = (core_count as f64 * own_weight / total_weight).round() as usize;
        let own_core_count = own_core_count
            .min(core_count - 1 - self.shared_relay_thread_count.min(core_count / 2))
            .max(1);
        let required_count = (self.headset_weight / WEIGHT_PER_THREAD).ceil() as usize;
        let required_count =
            required_count.max(self.headset_count.div_ceil(MAX_HEADSETS_PER_THREAD));
        let required_count =
            if self.shared_relay_thread_count > 0 { own_core_count } else { required_count };
        // A worker with no headset still needs a thread for its tunnel.
        let thread_count = thread_count.unwrap_or(required_count.clamp(1, own_core_count));

        let is_divided = self.server_count > 0
            && total_weight >= MIN_DIVIDED_WEIGHT
            && core_count >= cpus.len().max(MIN_DIVIDED_CORE_COUNT);
        let (own_cpus, server_cpus) =
            if is_divided { cpus.split_at(own_core_count) } else { (cpus, cpus) };
        let (headset_cpus, proxy_cpus) = if is_divided && thread_count == own_core_count {
            (own_cpus.chunks(1).map(Vec::from).collect(), server_cpus)
        } else {
            (vec![own_cpus.to_vec(); thread_count], own_cpus)
        };
        CorePlan { headset_cpus, proxy_cpus: proxy_cpus.into(), server_cpus: server_cpus.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CPUS: [usize; 8] = [8, 9, 10, 11, 12, 13, 14, 15];
    const PEAK: MachineLoad = MachineLoad {
        headset_count: 2500,
        headset_weight: 214_000.0,
        pairs_per_s: 155_000.0,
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
            pairs_per_s: 4000.0,
            server_count: 25,
            ..PEAK
        };
        let plan = load.divide_cores(&CPUS, 8, None);
        assert_eq!(plan.headset_cpus, [[8, 9, 10]]);
        assert_eq!((&plan.proxy_cpus[..], &plan.server_cpus[..]), CPUS.split_at(3));
    }

    #[test]
    fn cores_are_shared_in_a_light_run_on_a_small_machine_and_under_a_quota() {
        let light = MachineLoad {
            headset_count: 40,
            headset_weight: 7000.0,
            pairs_per_s: 1000.0,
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
