//! The coordinator's connections to the control nodes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quayvox_api::types::{ChangeRequest, ClusterStatus};
use quayvox_api::{Client, ClientConfig, RequestError};
use quayvox_harness::network::{Endpoint, EndpointKind, NetworkConditions, WanQueues};
use quayvox_harness::scheduler::{self, ChangeOutcome};
use quayvox_harness::{Population, Scenario};
use quayvox_routing::{Revision, Topology};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::clock::HarnessClock;
use crate::network::TcpProxy;
use crate::provisioning::SETUP_TIMEOUT;

const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct ApiClients {
    /// Each site's client reaches the control nodes through that site's proxies.
    site_clients: Vec<Client>,
    site_names: Vec<String>,
    pub conditions: watch::Sender<Arc<NetworkConditions>>,
    /// The node index and the status of the latest known leader.
    pub leader: watch::Receiver<Option<(usize, ClusterStatus)>>,
}

impl ApiClients {
    /// Returns once each site has an established connection.
    pub async fn connect(
        config: &ClientConfig,
        scenario: &Scenario,
        population: &Population,
        topology: &Topology,
        wan_queues: &WanQueues,
        clock: &HarnessClock,
    ) -> anyhow::Result<Self> {
        let create_client = |addresses| Client::new(ClientConfig { addresses, ..config.clone() });
        let api_addresses = topology.nodes.values().map(|node| node.api_address).enumerate();
        let control_nodes: Vec<(usize, SocketAddr)> =
            api_addresses.filter_map(|(index, address)| Some((index, address?))).collect();
        let conditions = watch::Sender::new(Arc::new(NetworkConditions::new(scenario)));

        let mut site_clients = Vec::new();
        let mut first_requests = JoinSet::new();
        for site in 0..population.site_names.len() {
            let mut addresses = Vec::new();
            for &(node_index, server_address) in &control_nodes {
                let proxy = TcpProxy {
                    client: Endpoint { site, kind: EndpointKind::ApiClient },
                    server: population.get_node_endpoint(node_index),
                    server_address,
                    conditions: conditions.subscribe(),
                    wan_queues: wan_queues.clone(),
                    clock: clock.clone(),
                    seed: scenario.seed,
                };
                addresses.push(proxy.start().await?);
            }
            let client = create_client(addresses)?;
            let setup_client = client.with_timeout(SETUP_TIMEOUT);
            first_requests.spawn(async move { setup_client.get_status().await.map(drop) });
            site_clients.push(client);
        }
        first_requests.join_all().await.into_iter().collect::<Result<(), _>>()?;

        let direct_clients = control_nodes
            .iter()
            .map(|&(node_index, address)| Ok((node_index, create_client(vec![address])?)));
        let (leader_sender, leader) = watch::channel(None);
        tokio::spawn(track_leader(direct_clients.collect::<anyhow::Result<_>>()?, leader_sender));
        Ok(Self { site_clients, site_names: population.site_names.clone(), conditions, leader })
    }

    pub fn order_evacuation(&self, order: scheduler::EvacuationOrder, key_prefix: &str) {
        let (client, site) =
            (self.site_clients[order.site].clone(), self.site_names[order.site].clone());
        let key = order.start_key.map(|key| format!("{key_prefix}evacuation-{key}"));
        tokio::spawn(super::evacuations::send_order(client, site, key));
    }

    pub fn submit_change(
        &self,
        request: scheduler::ChangeRequest,
    ) -> impl Future<Output = ChangeOutcome> + use<> {
        let client = self.site_clients[request.site].clone();
        let key = request.idempotency_key;
        let request = ChangeRequest { key, confirmed: true, ..ChangeRequest::new(request.change) };
        async move {
            match client.submit_change(&request).await {
                Ok(result) => ChangeOutcome::Acknowledged(Revision {
                    lineage: result.lineage,
                    version: result.version,
                }),
                Err(RequestError::Invalid(_)) => ChangeOutcome::Invalid,
                Err(RequestError::Refused(_)) => ChangeOutcome::Refused,
                Err(RequestError::Unknown(_)) => ChangeOutcome::Unknown,
            }
        }
    }
}

/// Polls each control node in turn, for as long as it reports that it leads.
async fn track_leader(
    clients: Vec<(usize, Client)>,
    leader: watch::Sender<Option<(usize, ClusterStatus)>>,
) {
    loop {
        for (node_index, client) in &clients {
            while let Ok(status) = client.with_timeout(LEADER_POLL_INTERVAL).get_status().await
                && status.has_majority
                && status.leader.as_ref() == Some(&status.node)
            {
                leader.send_replace(Some((*node_index, status)));
                tokio::time::sleep(LEADER_POLL_INTERVAL).await;
            }
        }
        tokio::time::sleep(LEADER_POLL_INTERVAL / 5).await;
    }
}
