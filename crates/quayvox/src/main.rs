//! The `quayvox` command line.

mod commands;

use std::process::ExitCode;

use clap::Parser;

/// Group voice for a port.
#[derive(Parser)]
#[command(name = "quayvox", version)]
enum Command {
    Dev(Box<commands::dev::Arguments>),
    Init(Box<commands::init::Arguments>),
    Control(Box<commands::control::Arguments>),
    Relay(Box<commands::relay::Arguments>),
    Ctl(Box<commands::ctl::Arguments>),
    Headset(Box<commands::headset::Arguments>),
    Loadtest(Box<commands::loadtest::Arguments>),
    Simulate(Box<commands::simulate::Arguments>),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Dev(arguments) => commands::dev::run_command(*arguments),
        Command::Init(arguments) => commands::init::run_command(*arguments),
        Command::Control(arguments) => commands::control::run_command(*arguments),
        Command::Relay(arguments) => commands::relay::run_command(*arguments),
        Command::Ctl(arguments) => commands::ctl::run_command(*arguments),
        Command::Headset(arguments) => commands::headset::run_command(*arguments),
        Command::Loadtest(arguments) => commands::loadtest::run_command(*arguments),
        Command::Simulate(arguments) => commands::simulate::run_command(*arguments),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
