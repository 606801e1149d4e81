use quayvox_harness::{Scenario, analyze};
use quayvox_simulator::simulate_scenario;

#[test]
fn a_relay_that_restarts_behind_its_headsets_carries_their_routes() {
    let scenario =
        Scenario::parse(include_str!("../../../../scenarios/relay-rollback.toml"), &[]).unwrap();
    let report = analyze(&simulate_scenario(&scenario).unwrap());
    assert!(report.is_success(), "{}", report.format_summary());
    for entry in &report.timeline[13..] {
        assert!(entry.on_time_percent.unwrap() >= 99.0, "{entry:?}");
    }
}
