use quayvox_harness::{Scenario, analyze};
use quayvox_simulator::simulate_scenario;
use rayon::prelude::*;

#[test]
fn overloaded_relays_still_repair_priority_speech() {
    for seed in 1..=2 {
        let overrides = [format!("seed={seed}")];
        let scenario = Scenario::parse(include_str!("relay_overload.toml"), &overrides).unwrap();
        let report = analyze(&simulate_scenario(&scenario).unwrap());
        println!("{}", report.format_summary());
        let [ordinary, priority] =
            [0, 1].map(|index| report.groups[index].on_time_percent.unwrap());
        assert!(ordinary < 95.0 && priority >= 99.5, "{ordinary}% and {priority}% on time");
        let played = report.groups[0].played_percent.unwrap();
        assert!(played >= 95.0, "{played}% of ordinary speech played");
    }
}

#[test]
fn nacks_do_not_keep_a_relay_near_its_capacity_overloaded() {
    (4..=7).into_par_iter().for_each(|seed| {
        let overrides = [&format!("seed={seed}"), "cluster.cpu_percent=7.5", "duration_s=12"];
        let text = include_str!("relay_overload.toml");
        let scenario = Scenario::parse(text, &overrides.map(String::from)).unwrap();
        let percent = analyze(&simulate_scenario(&scenario).unwrap()).on_time_percent.all.unwrap();
        assert!(percent >= 90.0, "seed {seed} has {percent}% on time");
    });
}
