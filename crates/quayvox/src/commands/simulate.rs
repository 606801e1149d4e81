//! `quayvox simulate`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use quayvox_harness::scenario::generate_small_scenario;
use quayvox_harness::{Population, RunArgs, Scenario};
use quayvox_node::logging::{LogConfig, init_logging};
use quayvox_simulator::{Simulation, check_seeds};

use crate::standard_streams::{print_diagnostic, print_line};

const DEFAULT_DECODE_PERCENT: f64 = 0.0;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const EXAMPLES: &str = "\
Examples:
  quayvox simulate scenarios/peak.toml --seed 2 --report peak.json
  quayvox simulate --random 1000            (seeds 0 to 999)
  quayvox simulate --random 1 --seed 417    (replays one seed, and prints its scenario)

RAYON_NUM_THREADS limits the threads. The exit status is 1 on any violation or an invalid run.";

/// Run a scenario in virtual time, repeatably from a seed
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The scenario's TOML file
    #[arg(required_unless_present = "random")]
    scenario: Option<PathBuf>,
    /// Run this many small clusters under random faults, with consecutive seeds from --seed
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["scenario", "overrides"])]
    random: Option<std::num::NonZeroU64>,
    #[command(flatten)]
    run: RunArgs,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    // Simulated nodes log each injected fault, so logging is off unless requested.
    if std::env::var_os("QUAYVOX_LOG").is_some() {
        init_logging(LogConfig::default());
    }
    let Arguments { scenario, random, run } = arguments;
    if let Some(path) = scenario {
        return run_scenario(&run.load_scenario(&path)?, &run);
    }
    let (first_seed, seed_count) = (run.seed.unwrap_or(0), random.map_or(1, u64::from));
    if seed_count == 1 {
        let scenario = generate_small_scenario(first_seed);
        print_line(scenario.to_toml());
        return run_scenario(&scenario, &run);
    }
    anyhow::ensure!(
        [&run.report, &run.html, &run.history, &run.wav_directory]
            .iter()
            .all(|path| path.is_none()),
        "output files describe one run, so they need --random 1, got --random {seed_count}"
    );
    let failure_count =
        check_seeds(first_seed..first_seed.saturating_add(seed_count), |seed, reason| {
            print_line(format_args!("seed {seed} failed: {reason}"));
        });
    print_line(format_args!("{failure_count} of {seed_count} seeds failed"));
    Ok(ExitCode::from(u8::from(failure_count > 0)))
}

fn run_scenario(scenario: &Scenario, run: &RunArgs) -> anyhow::Result<ExitCode> {
    let population = Population::new(scenario);
    let agents = run.build_agent_configs(scenario, &population, DEFAULT_DECODE_PERCENT)?;
    let mut simulation = Simulation::start(scenario, population, &agents)?;
    let mut reported_at = Instant::now();
    while simulation.run_step() {
        if reported_at.elapsed() >= PROGRESS_INTERVAL {
            print_diagnostic(simulation.format_progress());
            reported_at = Instant::now();
        }
    }
    Ok(run.write_outputs(&simulation.into_history())?.get_exit_code())
}
