//! `quayvox headset`.

use std::path::PathBuf;
use std::process::ExitCode;

use quayvox_client::{Options, enrol_at_first_start, enrol_headset, list_devices, run_client};

use crate::standard_streams::{print_diagnostic, print_line};

const EXAMPLES: &str = "\
Examples:
  quayvox headset enrol QV1-... --credentials anna.json
  quayvox headset --credentials anna.json
  quayvox headset --credentials anna.json --talk open --input speech.wav --output heard.wav";

/// Run a headset on sound devices, WAV files or pipes
///
/// On a terminal it shows a screen. Otherwise it prints events as JSON lines (on standard error
/// with `--output -`), and reads commands from standard input: press, release, channel NAME,
/// next-channel, mode MODE, volume PERCENT, emergency, acknowledge,
/// acknowledge-emergency, answer-emergency, fall, call USER, call-dispatch, answer, hang-up, sign-in BADGE,
/// sign-out, radio-check, say-channel, status, quit.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    subcommand: Option<Subcommand>,
    /// This headset's credentials file, which is rewritten at each certificate renewal
    #[arg(long, value_name = "FILE", required = true)]
    credentials: Option<PathBuf>,
    /// Enrol with this token if the credentials file does not exist, and retry until that succeeds
    #[arg(long, value_name = "TOKEN", env = "QUAYVOX_ENROLMENT_TOKEN", hide_env_values = true)]
    enrolment_token: Option<String>,
    /// This pooled device's label, for a rack's enrolment token
    #[arg(long, env = "QUAYVOX_LABEL")]
    label: Option<String>,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Create this headset's private key and credentials file from a one-time token
    #[command(
        alias = "enroll",
        after_help = "Example:\n  quayvox headset enrol QV1-... --credentials anna.json"
    )]
    Enrol {
        /// The output of `quayvox ctl user enrol NAME`
        token: String,
        /// This pooled device's label, for a token from `quayvox ctl device enrol-rack`
        #[arg(long, env = "QUAYVOX_LABEL")]
        label: Option<String>,
        /// The file to create
        #[arg(long, value_name = "FILE")]
        credentials: PathBuf,
        /// Replace the file if it exists
        #[arg(long)]
        force: bool,
    },
    /// List the sound devices
    #[command(after_help = "Example:\n  quayvox headset devices")]
    Devices,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.subcommand {
        Some(Subcommand::Enrol { token, label, credentials: path, force }) => {
            let name = enrol_headset(&token, label.as_deref(), &path, force)?.name;
            print_line(format_args!("Enrolled a headset for {name}. Start it with:"));
            print_line(format_args!("  quayvox headset --credentials {}", path.display()));
        }
        Some(Subcommand::Devices) => print_devices()?,
        None => {
            let path =
                arguments.credentials.expect("clap requires --credentials without a subcommand");
            if let Some(token) = &arguments.enrolment_token {
                enrol_at_first_start(token, arguments.label.as_deref(), &path, |error| {
                    print_diagnostic(format_args!("cannot enrol; retrying: {error:#}"))
                })?;
            }
            run_client(&path, &arguments.options)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn print_devices() -> anyhow::Result<()> {
    let devices = list_devices()?;
    let width = devices.iter().map(|device| device.name.len()).fold("NAME".len(), usize::max);
    print_line(format_args!("{:width$}  INPUT  OUTPUT  DESCRIPTION", "NAME"));
    for device in devices {
        let [input, output] =
            [device.has_input, device.has_output].map(|flag| if flag { "yes" } else { "no" });
        print_line(format_args!(
            "{:width$}  {input:5}  {output:6}  {}",
            device.name, device.description
        ));
    }
    Ok(())
}
