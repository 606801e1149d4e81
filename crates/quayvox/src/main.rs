//! The `quayvox` command line.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod allocator;
mod commands;
mod qr_code;
mod standard_streams;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use quayvox_node::logging::{flush_log, write_final_message};

/// The command succeeded, and its output is incomplete.
const OUTPUT_LOST_STATUS: u8 = 6;

/// Group voice for a port.
#[derive(Parser)]
#[command(name = "quayvox", version)]
enum Command {
    Dev(Box<commands::dev::Arguments>),
    Init(Box<commands::init::Arguments>),
    Control(Box<commands::control::Arguments>),
    Relay(Box<commands::relay::Arguments>),
    Recorder(Box<commands::recorder::Arguments>),
    #[cfg(feature = "sound")]
    Bridge(Box<commands::bridge::Arguments>),
    Ctl(Box<commands::ctl::Arguments>),
    #[cfg(feature = "sound")]
    Headset(Box<commands::headset::Arguments>),
    #[cfg(feature = "sound")]
    #[command(hide = true)]
    AlsaStream(quayvox_client::StreamArguments),
    #[cfg(feature = "testing")]
    Loadtest(Box<commands::loadtest::Arguments>),
    #[cfg(feature = "testing")]
    Simulate(Box<commands::simulate::Arguments>),
    /// Print a shell's completion script
    #[command(after_help = "Example:\n  source <(quayvox completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let command = Command::parse();
    // Its parent is a headset, whose supervisor is not its own.
    #[cfg(feature = "sound")]
    if let Command::AlsaStream(arguments) = command {
        quayvox_client::run_stream_process(arguments);
    }
    if let Command::Control(_) = command {
        allocator::shorten_purge_delay();
    }
    quayvox_cluster::process::exit_with_supervisor();
    let result = match command {
        Command::Dev(arguments) => commands::dev::run_command(*arguments),
        Command::Init(arguments) => commands::init::run_command(*arguments),
        Command::Control(arguments) => commands::control::run_command(*arguments),
        Command::Relay(arguments) => commands::relay::run_command(*arguments),
        Command::Recorder(arguments) => commands::recorder::run_command(*arguments),
        #[cfg(feature = "sound")]
        Command::Bridge(arguments) => commands::bridge::run_command(*arguments),
        Command::Ctl(arguments) => commands::ctl::run_command(*arguments),
        #[cfg(feature = "sound")]
        Command::Headset(arguments) => commands::headset::run_command(*arguments),
        #[cfg(feature = "sound")]
        Command::AlsaStream(_) => unreachable!("run_stream_process does not return"),
        #[cfg(feature = "testing")]
        Command::Loadtest(arguments) => commands::loadtest::run_command(*arguments),
        #[cfg(feature = "testing")]
        Command::Simulate(arguments) => commands::simulate::run_command(*arguments),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "quayvox", &mut script);
            standard_streams::print_bytes(&script);
            Ok(ExitCode::SUCCESS)
        }
    };
    flush_log();
    let exit_code = result.unwrap_or_else(|error| {
        write_final_message(format!("error: {error:#}\n"));
        ExitCode::FAILURE
    });
    let Some(error) = standard_streams::get_output_error() else { return exit_code };
    write_final_message(format!("error: cannot write standard output: {error}\n"));
    if exit_code == ExitCode::SUCCESS { OUTPUT_LOST_STATUS.into() } else { exit_code }
}
