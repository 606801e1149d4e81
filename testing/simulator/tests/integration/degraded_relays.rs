//! Relays that are dead, lossy or overloaded must not affect the speech that others can carry.

use crate::support::run_scenario;
use quayvox_harness::{Scenario, analyze};
use quayvox_simulator::simulate_scenario;
use rayon::prelude::*;

#[test]
fn loss_at_one_relays_port_is_repaired_for_all_listeners() {
    let overrides = [
        "warm_up_s=5",
        "duration_s=15",
        "population.enrolled_users=120",
        "population.online_users=120",
        "channel_groups.team.channel_count=50",
        "channel_groups.team.member_count=120",
        "channel_groups.team.active_talkers=40",
        "channel_groups.team.cross_site_percent=40",
        "channel_groups.dispatch.member_count=4",
        "network.wifi={delay_median_ms=0.05}",
        "events=[{at_s=0, action='lossy_relay', site=0, loss_percent=5, for_s=15}]",
    ];
    let report = run_scenario("sweep", &overrides);
    assert!(report.on_time_percent.listener_p1 >= Some(99.0), "{}", report.format_summary());
}

#[test]
fn a_fallback_skips_a_dead_site() {
    let overrides = [
        "warm_up_s=5",
        "duration_s=9",
        "cluster.sites=3",
        "network.wifi.loss_percent=0",
        "network.wan={delay_median_ms=15}",
        "events=[{at_s=0, action='kill_relay', site=1}, {at_s=0, action='kill_relay', site=1}, \
         {at_s=3, action='kill_relay', site=0}, {at_s=3, action='kill_relay', site=0}]",
    ];
    let report = run_scenario("wan-fallback", &overrides);
    assert!(report.silence_ms.as_ref().unwrap().max <= 1000.0, "{}", report.format_summary());
}

#[test]
fn nacks_do_not_prolong_an_overload_on_any_seed() {
    (3..=8).into_par_iter().for_each(|seed| {
        let scenario = Scenario::parse(include_str!("relay_overload.toml"), &[]).unwrap();
        let report = analyze(&simulate_scenario(&Scenario { seed, ..scenario }).unwrap());
        let percent = report.groups[1].on_time_percent.unwrap();
        assert!(percent >= 99.5, "seed {seed} has {percent}% of priority speech on time");
    });
}
