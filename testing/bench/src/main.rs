use clap::Parser;
use quayvox_bench::experiments::{Options, run_experiments};

fn main() -> anyhow::Result<()> {
    quayvox_node::process::abort_on_panic();
    quayvox_node::process::raise_file_limit()?;
    run_experiments(&Options::parse())
}
