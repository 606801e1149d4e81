//! `quayvox relay`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use quayvox_node::NodeConfig;
use quayvox_node::config::Backend;
use quayvox_node::logging::init_logging;

/// Run one relay. SIGTERM moves its headsets to other relays, and then stops it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayvox relay --config /etc/quayvox/relay.toml --workers 2")]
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
    /// The number of forwarding threads; overrides `relay.workers`
    #[arg(long, value_name = "COUNT", env = "QUAYVOX_RELAY_WORKERS")]
    workers: Option<usize>,
    /// The send path: auto, socket, af_packet or af_xdp; overrides `relay.backend`
    #[arg(long, value_name = "NAME", env = "QUAYVOX_RELAY_BACKEND")]
    backend: Option<Backend>,
    /// The Ethernet interface of a path other than socket; overrides `relay.interface`
    #[arg(long, value_name = "NAME", env = "QUAYVOX_RELAY_INTERFACE")]
    interface: Option<String>,
    /// Whether to receive with AF_XDP too; overrides `relay.xdp_receive`
    #[arg(long, value_name = "BOOL", env = "QUAYVOX_RELAY_XDP_RECEIVE")]
    xdp_receive: Option<bool>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let privileges = quayvox_relay_server::Privileges::isolate()?;
    let is_local_cluster = quayvox_cluster::process::is_supervised();
    let mut config = NodeConfig::load(&arguments.config)?;
    config.listen = arguments.listen.or(config.listen);
    config.monitoring_listen = arguments.monitoring_listen.or(config.monitoring_listen);
    config.relay.workers = arguments.workers.or(config.relay.workers);
    config.relay.backend = (arguments.backend.or(config.relay.backend))
        .or(is_local_cluster.then_some(Backend::Socket));
    config.relay.xdp_receive = arguments.xdp_receive.unwrap_or(config.relay.xdp_receive);
    config.relay.interface = arguments.interface.or(config.relay.interface);
    config.relay.pin_threads.get_or_insert(!is_local_cluster);
    init_logging(config.log);
    quayvox_relay_server::run_relay(&config, privileges)?;
    Ok(ExitCode::SUCCESS)
}
