//! `quayvox recorder`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use quayvox_node::NodeConfig;
use quayvox_node::logging::init_logging;

use crate::standard_streams::print_line;

/// Run one recorder, which stores recorded channels, receipts, presence and alarms
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  quayvox recorder --config /var/lib/quayvox/north-rec-1/node.toml"
)]
pub struct Arguments {
    /// The node's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The UDP address to bind; overrides `listen`
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The TCP address of /metrics, /healthz, /readyz and /status; overrides `monitoring_listen`
    #[arg(long, value_name = "ADDRESS")]
    monitoring_listen: Option<SocketAddr>,
    /// Check every stored file and exit, with status 1 if one is damaged, altered or incomplete
    #[arg(long)]
    verify: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut config = NodeConfig::load(&arguments.config)?;
    if arguments.verify {
        return verify_store(&config);
    }
    config.listen = arguments.listen.or(config.listen);
    config.monitoring_listen = arguments.monitoring_listen.or(config.monitoring_listen);
    init_logging(config.log);
    quayvox_recorder::run_recorder(&config)?;
    Ok(ExitCode::SUCCESS)
}

fn verify_store(config: &NodeConfig) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(config.data_dir.exists(), "data_dir {:?} does not exist", config.data_dir);
    let (mut frame_count, mut receipt_count) = (0, 0);
    let damage = quayvox_recorder::open_store(config)?.verify_segments(|evidence| {
        frame_count += evidence.runs.iter().map(|run| run.sizes.len()).sum::<usize>();
        receipt_count += evidence.receipts.len();
    })?;
    for damage in &damage {
        print_line(format_args!("{}: {}", damage.file, damage.cause));
    }
    let file_count = damage.len();
    print_line(format_args!(
        "{frame_count} intact frames, {receipt_count} intact receipts, {file_count} damaged files"
    ));
    Ok(if damage.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
