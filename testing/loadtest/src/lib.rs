//! Runs a scenario on real processes and sockets. See `docs/development/loadtest.md`.
//!
//! The coordinator runs the harness's scheduler, submits its changes, and writes the report. Each
//! worker runs servers, a proxy between them, and headsets. A run on one machine has one worker, in
//! the coordinator's process.

mod clock;
mod coordinator;
mod demo;
mod disk;
mod expected_load;
mod headsets;
mod network;
mod provisioning;
mod record;
mod remote;
mod servers;
mod threads;
mod worker;

use std::path::Path;

pub use coordinator::LoadtestOptions;
pub use demo::{DemoCrews, create_demo_link};
use quayvox_harness::Report;
use tokio::signal::unix::{SignalKind, signal};
pub use worker::MachineOptions;

/// Runs the scenario in the file at `path`, prints its summary and writes the requested outputs.
pub fn run_scenario(path: &Path, options: &LoadtestOptions) -> anyhow::Result<Report> {
    let scenario = options.run.load_scenario(path)?;
    let history = run_until_signal(coordinator::coordinate_run(&scenario, options))?;
    options.run.write_outputs(&history)
}

/// Does this machine's share of the run of `coordinator`, which is a host and a port.
pub fn join_run(coordinator: &str, options: &MachineOptions) -> anyhow::Result<()> {
    run_until_signal(remote::serve_coordinator(coordinator, options))
}

/// SIGINT or SIGTERM drops `task`, which stops its servers and deletes their files.
fn run_until_signal<T>(task: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    quayvox_node::process::raise_file_limit()?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(2).enable_all().build()?.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = task => result,
            _ = interrupt.recv() => anyhow::bail!("stopped by SIGINT"),
            _ = terminate.recv() => anyhow::bail!("stopped by SIGTERM"),
        }
    })
}
