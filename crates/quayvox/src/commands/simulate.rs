//! `quayvox simulate`.

use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {}

pub fn run_command(_arguments: Arguments) -> anyhow::Result<ExitCode> {
    anyhow::bail!("`simulate` is not implemented")
}
