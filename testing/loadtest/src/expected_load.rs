//! The load that a population puts on each site, before any event.

use quayvox_harness::Population;
use quayvox_harness::time::FRAME;
use quayvox_routing::Role;

/// An idle headset costs as much CPU time as this many pairs per second.
pub const IDLE_HEADSET_WEIGHT: f64 = 5.0;
/// The sizing rule of `docs/loadtest.md`.
const PAIRS_PER_S_PER_RELAY_THREAD: f64 = 60_000.0;

#[derive(Clone, Copy, Default)]
pub struct SiteLoad {
    pub relay_count: usize,
    pub headset_count: usize,
    /// The frames that the site's headsets play.
    pub pairs_per_s: f64,
}

impl SiteLoad {
    /// Returns the forwarding threads that each relay needs while one other relay is down.
    pub fn count_relay_threads(self) -> usize {
        let pairs_per_s = self.pairs_per_s / (self.relay_count.max(2) - 1) as f64;
        (pairs_per_s / PAIRS_PER_S_PER_RELAY_THREAD) as usize + 1
    }
}

pub fn compute_site_loads(population: &Population) -> Vec<SiteLoad> {
    let mut loads = vec![SiteLoad::default(); population.site_names.len()];
    for node in &population.nodes {
        loads[node.site].relay_count += usize::from(node.role == Role::Relay);
    }
    for (user, pairs_per_s) in population.users.iter().zip(compute_pair_rates(population)) {
        loads[user.site].headset_count += 1;
        loads[user.site].pairs_per_s += pairs_per_s;
    }
    loads
}

/// Returns the frames per second that each online user plays.
pub fn compute_pair_rates(population: &Population) -> Vec<f64> {
    let mut rates = vec![0.0; population.online_count];
    for channel in &population.channels {
        // A talker does not play its own frames.
        let stream_count = channel.talker_share * (1.0 - 1.0 / channel.members.len() as f64);
        for member in &channel.members {
            rates[member.user_index] += stream_count / FRAME.as_secs_f64();
        }
    }
    rates
}

#[cfg(test)]
mod tests {
    use quayvox_harness::Scenario;

    use super::*;

    #[test]
    fn expects_the_pair_rate_that_peak_measures() {
        let scenario = Scenario::parse(include_str!("../../../scenarios/peak.toml"), &[]).unwrap();
        let loads = compute_site_loads(&Population::new(&scenario));
        let pairs_per_s: f64 = loads.iter().map(|load| load.pairs_per_s).sum();
        assert!((150_000.0..160_000.0).contains(&pairs_per_s), "{pairs_per_s}");
        assert_eq!(loads[0].count_relay_threads(), 1);
        assert_eq!(SiteLoad { pairs_per_s, ..loads[0] }.count_relay_threads(), 3);
    }
}
