//! Runs the repository's scenario files.

use quayvox_harness::{Report, Scenario, analyze};
use quayvox_simulator::simulate_scenario;

/// Runs `scenarios/{name}.toml` with `overrides`. Panics on a violation.
pub fn run_scenario(name: &str, overrides: &[&str]) -> Report {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let overrides = Vec::from_iter(overrides.iter().map(|text| text.to_string()));
    let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap(), &overrides).unwrap();
    let report = analyze(&simulate_scenario(&scenario).unwrap());
    assert!(report.is_success(), "{}", report.format_summary());
    report
}
