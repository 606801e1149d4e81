//! The command line, and one module per experiment.

mod cost;
mod faults;
mod moves;
mod saturation;
mod storm;
mod summary;

use std::path::PathBuf;
use std::time::Duration;

use clap::ValueEnum;
use quayvox_node::config::Backend;

use self::summary::Summary;
use crate::reception::Reception;
use crate::servers::ServerKind;
use crate::servers::relay::SiteConfig;
use crate::session::Testbed;
use crate::workload::Shape;

/// Compare the relay with a bare send loop and with Mumble. Needs root and an idle machine.
#[derive(clap::Parser)]
#[command(after_help = "Example:\n  quayvox-bench cost --servers bare,relay --workloads dispatch")]
pub struct Options {
    #[arg(value_enum, default_values_t = Experiment::value_variants().to_vec())]
    experiments: Vec<Experiment>,
    /// The servers of `cost`, `saturation` and `faults`; only dispatch in `cost` runs all
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = ServerKind::value_variants().to_vec())]
    servers: Vec<ServerKind>,
    /// The workloads of `cost` and `saturation`, which runs only teams and dispatch
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Shape::value_variants().to_vec())]
    workloads: Vec<Shape>,
    /// Runs per measurement
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    runs: u8,
    /// The measured duration of one run [default: 3 for saturation, else 2]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=50))]
    seconds: Option<u64>,
    /// CPUs for the servers; clients get the others [default: 8 for saturation, else 4]
    #[arg(long)]
    server_cpus: Option<usize>,
    /// The relay's workers in `saturation` [default: one for each CPU]
    #[arg(long)]
    workers: Option<usize>,
    /// Talkers for `cost`, or at the first level of `saturation` [default: the workload's]
    #[arg(long)]
    talkers: Option<usize>,
    /// Copies of the workload's population on the relay in `saturation`
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u8).range(1..=12))]
    scale: u8,
    /// Overrides each relay's `relay.batch_interval_us`
    #[arg(long)]
    batch_interval_us: Option<u64>,
    /// The scenarios of `faults`
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "scenarios/dispatch-failover.toml,scenarios/relay-faults.toml"
    )]
    scenarios: Vec<PathBuf>,
    /// The quayvox binary [default: the one beside this program]
    #[arg(long)]
    program: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Experiment {
    /// CPU time per pair, forwarding delay and memory of a site with two relays
    Cost,
    /// The highest load that one server sustains, and twice that load
    Saturation,
    /// 2,500 headsets connect at once, while 2,500 others talk
    Storm,
    /// The cost of one move with 9,000 and with 90,000 enrolled users
    Moves,
    /// Fault scenarios of the load test on each send path
    Faults,
}

impl Options {
    fn find_program(&self) -> std::io::Result<PathBuf> {
        Ok(self.program.clone().unwrap_or(std::env::current_exe()?.with_file_name("quayvox")))
    }

    fn get_run_duration(&self) -> Duration {
        Duration::from_secs(self.seconds.unwrap_or(2))
    }

    fn get_saturation_duration(&self) -> Duration {
        Duration::from_secs(self.seconds.unwrap_or(3))
    }

    /// Returns the default deployment: two relays with one worker each.
    fn get_site_config(&self) -> SiteConfig {
        let batch_interval_us = self.batch_interval_us;
        SiteConfig { relay_count: 2, worker_count: 1, backend: Backend::Socket, batch_interval_us }
    }
}

pub fn run_experiments(options: &Options) -> anyhow::Result<()> {
    println!("Each channel class shows its delivered share and its p50/p99/max forwarding delay.");
    let mut summary = Summary::default();
    for experiment in &options.experiments {
        let (measure, default_cpu_count, reception): (
            fn(&Testbed, &Options, &mut Summary) -> _,
            _,
            _,
        ) = match experiment {
            Experiment::Cost => (cost::measure_cost, 4, Reception::Interrupts),
            Experiment::Saturation => (saturation::measure_saturation, 8, Reception::Polling),
            Experiment::Storm => (storm::measure_storm, 4, Reception::Polling),
            Experiment::Moves => (moves::measure_moves, 4, Reception::Interrupts),
            Experiment::Faults => {
                faults::run_fault_scenarios(options, &mut summary)?;
                continue;
            }
        };
        let cpu_count = options.server_cpus.unwrap_or(default_cpu_count);
        Testbed::run_experiment(options.find_program()?, cpu_count, reception, |testbed| {
            measure(testbed, options, &mut summary)
        })?;
    }
    println!("\nSummary\n{summary}");
    Ok(())
}
