//! `quayvox control`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use quayvox_node::NodeConfig;
use quayvox_node::logging::init_logging;

use crate::standard_streams::print_line;

/// Run one control node. On SIGTERM it hands over leadership, answers open requests, and stops
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayvox control --config /etc/quayvox/control-0/node.toml")]
pub struct Arguments {
    /// The node's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The TCP address of the HTTPS API; overrides `control.api_listen`
    #[arg(long, value_name = "ADDRESS")]
    api_listen: Option<SocketAddr>,
    /// The UDP address to bind; overrides `listen`
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// A further DNS name or IP address for the HTTPS certificate; repeatable
    #[arg(
        long = "api-host",
        value_name = "HOST",
        env = "QUAYVOX_API_HOSTS",
        value_delimiter = ','
    )]
    api_hosts: Vec<String>,
    /// The TCP address of /metrics, /healthz, /readyz and /status; overrides `monitoring_listen`
    #[arg(long, value_name = "ADDRESS")]
    monitoring_listen: Option<SocketAddr>,
    /// After the loss of every control disk: write this backup to the empty data_dir, and exit
    #[arg(long, value_name = "BACKUP")]
    restore_disk: Option<PathBuf>,
    /// With --restore-disk: create the credentials file of this control node, from the CA's key
    #[arg(long, value_name = "NAME", requires = "restore_disk")]
    node: Option<String>,
    /// With --restore-disk: where a control node now runs; give every restored node the same list
    #[arg(long = "new-address", value_name = "NAME=ADDRESS", requires = "restore_disk")]
    #[arg(value_parser = parse_new_address)]
    new_addresses: Vec<(String, SocketAddr)>,
}

fn parse_new_address(text: &str) -> anyhow::Result<(String, SocketAddr)> {
    let (name, address) = text.split_once('=').context("expected NAME=ADDRESS")?;
    Ok((name.into(), address.parse()?))
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut config = NodeConfig::load(&arguments.config)?;
    config.control.api_listen = arguments.api_listen.or(config.control.api_listen);
    config.listen = arguments.listen.or(config.listen);
    config.monitoring_listen = arguments.monitoring_listen.or(config.monitoring_listen);
    if let Some(backup_path) = arguments.restore_disk {
        if let Some(name) = &arguments.node {
            quayvox_control_server::restore_credentials(&config, &backup_path, name)?;
        }
        quayvox_control_server::restore_disk(&config, &backup_path, &arguments.new_addresses)?;
        for path in [&config.credentials, &config.data_dir, &config.runtime_dir] {
            if path.exists() {
                quayvox_node::ownership::inherit_owner(&path.canonicalize()?)?;
            }
        }
        print_line(format_args!(
            "Restored {}. Now start all control nodes.",
            config.data_dir.display()
        ));
        return Ok(ExitCode::SUCCESS);
    }
    init_logging(config.log);
    quayvox_control_server::run_control_node(&config, arguments.api_hosts)?;
    Ok(ExitCode::SUCCESS)
}
