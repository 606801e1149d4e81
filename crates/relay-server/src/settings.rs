//! Combines a relay's configuration file and credentials, and validates the result.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use quayvox_node::{ClusterKeyring, Credentials, NodeConfig};
use quayvox_protocol::transport::Identity;
use quayvox_relay::RelayConfig;

const MAX_BATCH_INTERVAL_US: u64 = 5000;

pub(crate) struct Settings {
    pub relay: RelayConfig,
    pub keyring: Arc<ClusterKeyring>,
    pub listen: SocketAddr,
    pub batch_interval: Option<Duration>,
}

impl Settings {
    pub fn resolve(config: &NodeConfig, credentials: &Credentials) -> anyhow::Result<Self> {
        let identity = credentials.parse_identity()?;
        let Identity::Relay(node) = identity else {
            let path = config.credentials.display();
            bail!("credentials must belong to a relay, but {path} belongs to {identity:?}");
        };
        let topology = &credentials.topology;
        let keyring = ClusterKeyring::from_credentials(&credentials.tls)
            .with_context(|| format!("cannot use credentials {}", config.credentials.display()))?;
        let keyring = Arc::new(keyring);
        let mut relay = RelayConfig::new(node, keyring.clone());
        relay.set_seeds(topology, credentials.site);
        relay.worker_count = config.relay.workers.unwrap_or(1);
        ensure!(
            (1..=RelayConfig::MAX_WORKER_COUNT).contains(&relay.worker_count),
            "relay.workers must be in 1..={}, got {}",
            RelayConfig::MAX_WORKER_COUNT,
            relay.worker_count
        );
        let interval_us = config.relay.batch_interval_us.unwrap_or_default();
        ensure!(
            interval_us <= MAX_BATCH_INTERVAL_US,
            "relay.batch_interval_us must be in 0..={MAX_BATCH_INTERVAL_US}, got {interval_us}"
        );
        let listed = topology.nodes.get(&node);
        let listen = (listed
            .map(|node| config.resolve_listen_address(config.find_node_address(node)))
            .or(config.listen))
        .with_context(|| format!("the credentials list no address of node {node}; set listen"))?;
        Ok(Self {
            relay,
            keyring,
            listen,
            batch_interval: config.relay.batch_interval_us.map(Duration::from_micros),
        })
    }
}
