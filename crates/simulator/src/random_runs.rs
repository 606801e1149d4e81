//! Runs many small clusters, each under the random fault schedule of one seed.

use std::ops::Range;

use quayvox_harness::scenario::generate_small_scenario;
use quayvox_harness::{History, Population, RunArgs, Scenario, analyze};
use rayon::prelude::*;

use crate::Simulation;

/// Runs `scenario` with no headset decoding.
pub fn simulate_scenario(scenario: &Scenario) -> anyhow::Result<History> {
    let population = Population::new(scenario);
    let agents = RunArgs::default().build_agent_configs(scenario, &population, 0.0)?;
    Ok(Simulation::start(scenario, population, &agents)?.into_history())
}

/// Runs each seed, in parallel, and returns the number of failures.
pub fn check_seeds(seeds: Range<u64>, report_failure: impl Fn(u64, &str) + Sync) -> usize {
    let failures = seeds.into_par_iter().filter_map(|seed| Some((seed, find_failure(seed)?)));
    failures.inspect(|(seed, reason)| report_failure(*seed, reason)).count()
}

fn find_failure(seed: u64) -> Option<String> {
    let run_seed =
        || simulate_scenario(&generate_small_scenario(seed)).map(|history| analyze(&history));
    match std::panic::catch_unwind(run_seed) {
        Ok(Ok(report)) if report.is_success() => None,
        Ok(Ok(report)) => {
            Some([report.violation_examples, report.invalid_reasons].concat().join("; "))
        }
        Ok(Err(error)) => Some(format!("{error:#}")),
        Err(_) => Some("panicked".into()),
    }
}
