//! `quayvox loadtest`.

use std::path::PathBuf;
use std::process::ExitCode;

use quayvox_loadtest::{LoadtestOptions, join_run, run_scenario};

const EXAMPLES: &str = "\
Examples:
  quayvox loadtest scenarios/peak.toml --report peak.json --html peak.html

On three machines, each with the same random text in QUAYVOX_LOADTEST_SECRET:
  quayvox loadtest scenarios/peak.toml --workers 2 --listen 192.0.2.1:7500
  quayvox loadtest --join 192.0.2.1:7500    (on each of the other two)

The exit status is 1 on any violation or an invalid run.";

/// Run a scenario on real server processes, and on headsets that each have their own socket
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The scenario's TOML file
    #[arg(required_unless_present = "join")]
    scenario: Option<PathBuf>,
    /// Be a worker in the run that listens at this host and port
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["scenario", "cluster", "listen", "RunArgs"])]
    join: Option<String>,
    #[command(flatten)]
    options: LoadtestOptions,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { scenario, join, options } = arguments;
    if let Some(coordinator) = join {
        return join_run(&coordinator, &options.machine).map(|()| ExitCode::SUCCESS);
    }
    let scenario = scenario.expect("clap requires a scenario without --join");
    Ok(run_scenario(&scenario, &options)?.get_exit_code())
}
