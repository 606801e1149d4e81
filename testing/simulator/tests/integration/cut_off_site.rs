use std::time::Duration;

use quayvox_harness::{Scenario, analyze};
use quayvox_simulator::simulate_scenario;

#[test]
fn a_cut_off_site_keeps_talking_and_catches_up_within_a_second_of_the_heal() {
    for (seed, relay_count) in [(1, 2), (2, 2), (3, 3), (4, 6)] {
        let overrides = [format!("seed={seed}"), format!("cluster.relays_per_site={relay_count}")];
        let scenario = Scenario::parse(include_str!("cut_off_site.toml"), &overrides).unwrap();
        let history = simulate_scenario(&scenario).unwrap();
        let report = analyze(&history);
        println!("{}", report.format_summary());
        assert!(report.is_success());
        assert!(report.on_time_percent.worst_site.unwrap() >= 99.0);
        assert!(report.changes.refusal_ms.unwrap().max <= 2000.0);

        let views = history.headsets.iter().flat_map(|headset| &headset.views);
        let last_applied_at = views.map(|view| view.applied_at).max().unwrap();
        let healed_at = history.measured.start + Duration::from_secs(15);
        println!("last view applied {:?} after the heal", last_applied_at - healed_at);
        assert!((healed_at..healed_at + Duration::from_secs(1)).contains(&last_applied_at));
    }
}
