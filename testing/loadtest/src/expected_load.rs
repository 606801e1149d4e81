//! The load that a population puts on each site, before any event but an emergency's voice.

use quayvox_harness::scenario::EventAction;
use quayvox_harness::time::FRAME;
use quayvox_harness::{Population, Scenario};
use quayvox_routing::Role;

/// An idle headset costs as much CPU time as this many pairs per second.
pub const IDLE_HEADSET_WEIGHT: f64 = 5.0;
/// The sizing rule of `docs/development/loadtest.md`.
const PAIRS_PER_S_PER_RELAY_THREAD: f64 = 60_000.0;

#[derive(Clone, Copy, Default)]
pub struct SiteLoad {
    pub relay_count: usize,
    pub headset_count: usize,
    /// The frames that the site's headsets play.
    pub pairs_per_s: f64,
}

impl SiteLoad {
    /// Returns the forwarding threads that each relay needs while `failure_count` others are down.
    pub fn count_relay_threads(self, failure_count: usize) -> usize {
        let pairs_per_s =
            self.pairs_per_s / self.relay_count.saturating_sub(failure_count).max(1) as f64;
        (pairs_per_s / PAIRS_PER_S_PER_RELAY_THREAD) as usize + 1
    }
}

/// Returns the number of dead relays at `site` for which each relay there is sized.
pub fn count_sized_failures(scenario: &Scenario, site: usize) -> usize {
    let cluster = scenario.cluster;
    let room_size = cluster.relays_per_site.div_ceil(cluster.rooms_per_site);
    let outages = Vec::from_iter(scenario.expand_events().into_iter().filter_map(|event| {
        let (for_s, relay_count) = match event.action {
            EventAction::KillRelay { site: target, for_s, .. } if target == site => (for_s, 1),
            EventAction::KillRoom { site: target, for_s, .. } if target == site => {
                (for_s, room_size)
            }
            _ => return None,
        };
        Some((event.at_s..event.at_s + for_s.unwrap_or(f64::INFINITY), relay_count))
    }));
    let dead_counts = outages.iter().map(|(outage, _)| {
        let concurrent = outages.iter().filter(|(other, _)| other.contains(&outage.start));
        concurrent.map(|(_, relay_count)| relay_count).sum()
    });
    cluster.sized_relay_failures.unwrap_or(dead_counts.fold(1, usize::max))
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

/// Returns the frames per second that each online user plays, or sends in an emergency.
pub fn compute_pair_rates(population: &Population) -> Vec<f64> {
    let emergency_rate = 2.0 * population.emergency_talker_share / FRAME.as_secs_f64();
    let mut rates = vec![emergency_rate; population.online_count];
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
    use super::*;

    #[test]
    fn expects_the_pair_rate_that_peak_measures() {
        let scenario = Scenario::parse(include_str!("../../../scenarios/peak.toml"), &[]).unwrap();
        let loads = compute_site_loads(&Population::new(&scenario));
        let pairs_per_s: f64 = loads.iter().map(|load| load.pairs_per_s).sum();
        assert!((150_000.0..160_000.0).contains(&pairs_per_s), "{pairs_per_s}");
        assert_eq!(loads[0].count_relay_threads(1), 1);
        assert_eq!(SiteLoad { pairs_per_s, ..loads[0] }.count_relay_threads(1), 3);
    }

    #[test]
    fn sizes_relays_for_the_most_that_are_dead_together() {
        let text = include_str!("../../../scenarios/limits/two-of-three.toml");
        let count_failures = |overrides: &[&str], site| {
            let overrides = Vec::from_iter(overrides.iter().map(|text| text.to_string()));
            count_sized_failures(&Scenario::parse(text, &overrides).unwrap(), site)
        };
        assert_eq!([0, 1].map(|site| count_failures(&[], site)), [2, 1]);
        assert_eq!(count_failures(&["cluster.sized_relay_failures=1"], 0), 1);
        let events = "events=[{at_s=1, action='kill_room', site=0, for_s=1, repeat_every_s=5}]";
        assert_eq!(count_failures(&["cluster.rooms_per_site=2", events], 0), 2);
    }
}
