//! Runs many small clusters, each under the random fault schedule of one seed.

use std::cell::Cell;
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

thread_local! {
    static RUNNING_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Runs each seed, in parallel, and returns the number of failures.
pub fn check_seeds(seeds: Range<u64>, report_failure: impl Fn(u64, &str) + Sync) -> usize {
    // A release build aborts on a panic, so the hook must print the seed.
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        RUNNING_SEED.get().inspect(|seed| eprintln!("seed {seed} {panic}"));
        previous_hook(panic);
    }));
    let seeds = seeds.par_bridge();
    let failures = seeds.filter_map(|seed| Some((seed, find_failure(seed)?)));
    failures.inspect(|(seed, reason)| report_failure(*seed, reason)).count()
}

fn find_failure(seed: u64) -> Option<String> {
    RUNNING_SEED.set(Some(seed));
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
