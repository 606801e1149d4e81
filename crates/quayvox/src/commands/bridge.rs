//! `quayvox bridge`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use quayvox_node::NodeConfig;
use quayvox_node::logging::init_logging;

/// Run one bridge, which connects telephones and radios
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  quayvox bridge --config /var/lib/quayvox/north-bridge-1/node.toml"
)]
pub struct Arguments {
    /// The node's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The UDP address to bind for other bridges; overrides `listen`
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The TCP address of /metrics, /healthz, /readyz and /status; overrides `monitoring_listen`
    #[arg(long, value_name = "ADDRESS")]
    monitoring_listen: Option<SocketAddr>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut config = NodeConfig::load(&arguments.config)?;
    config.listen = arguments.listen.or(config.listen);
    config.monitoring_listen = arguments.monitoring_listen.or(config.monitoring_listen);
    init_logging(config.log);
    quayvox_bridge::run_bridge(&config)?;
    Ok(ExitCode::SUCCESS)
}
