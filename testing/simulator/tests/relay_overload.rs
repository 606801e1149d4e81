use quayvox_harness::{Scenario, analyze};
use quayvox_simulator::simulate_scenario;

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
    }
}
