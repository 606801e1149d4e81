use std::path::PathBuf;

use clap::Parser;
use quayvox_bench::{capacity, faults};

/// Measure relays in network namespaces. Needs root and an idle machine.
#[derive(Parser)]
#[command(
    after_help = "Example:\n  quayvox-bench capacity --servers relay-socket,relay --levels 1500,3000"
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The quayvox binary, of any release [default: the one beside this program]
    #[arg(long, global = true)]
    program: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// CPU time and delay of one site as its headsets increase, beside Mumble and a bare loop
    Capacity(capacity::Options),
    /// Fault scenarios of the load test on each datapath
    Faults(faults::Options),
}

fn main() -> anyhow::Result<()> {
    quayvox_node::process::abort_on_panic();
    quayvox_node::process::raise_file_limit()?;
    let Arguments { command, program } = Arguments::parse();
    let program = program.unwrap_or(std::env::current_exe()?.with_file_name("quayvox"));
    match command {
        Command::Capacity(options) => capacity::measure_capacity(&options, &program),
        Command::Faults(options) => faults::run_fault_scenarios(&options, &program),
    }
}
