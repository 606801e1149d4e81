//! Creates a population's users, channels and headset credentials through the API.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use quayvox_api::Client;
use quayvox_api::types::ChangeRequest;
use quayvox_harness::population::NodeSpec;
use quayvox_harness::{AgentConfig, Population};
use quayvox_node::pki::TlsCredentials;
use quayvox_routing::{Node, Topology};

use crate::expected_load::compute_pair_rates;
use crate::headsets::HeadsetSpec;
use crate::network::NodeAddresses;

/// The limit for one request outside measured time.
pub const SETUP_TIMEOUT: Duration = Duration::from_secs(60);

/// Replaces the sites and nodes of `population` with those of an existing cluster, which has at
/// least as many sites. Returns the nodes' addresses.
pub fn adopt_topology(population: &mut Population, topology: &Topology) -> Vec<NodeAddresses> {
    let describe_node = |node: &Node| NodeSpec {
        name: node.name.to_string(),
        role: node.role,
        room: node.room.as_deref().map(Into::into),
        site: topology.sites.range(..node.site).count(),
    };
    population.site_names = topology.sites.values().map(|site| site.name.to_string()).collect();
    population.nodes = topology.nodes.values().map(describe_node).collect();
    let get_addresses = |(index, node): (usize, &Node)| NodeAddresses {
        endpoint: population.get_node_endpoint(index),
        advertised: node.address,
        bound: node.address,
    };
    topology.nodes.values().enumerate().map(get_addresses).collect()
}

/// Adds the users and channels, stores their ids in `population`, and returns the topology.
pub async fn create_population(
    client: &Client,
    population: &mut Population,
) -> anyhow::Result<Arc<Topology>> {
    let client = client.with_timeout(SETUP_TIMEOUT);
    for mut change in population.build_setup_changes() {
        // Issuing credentials adds the headsets.
        change
            .operations
            .retain(|operation| !matches!(operation, quayvox_routing::Operation::AddHeadset(_)));
        let request = ChangeRequest::new(change);
        client.submit_change(&request).await.context("cannot add the users and channels")?;
    }
    let snapshot = client.get_snapshot().await?;
    population.resolve_ids(
        |name| Some(snapshot.find_user(name)?.id),
        |name| Some(snapshot.find_channel(name)?.id),
    )?;
    Ok(snapshot.topology)
}

/// Enrols one headset for each of `agents`.
pub async fn enrol_headsets(
    client: &Client,
    population: &Population,
    agents: Vec<AgentConfig>,
) -> anyhow::Result<Vec<HeadsetSpec>> {
    let names: Vec<_> =
        agents.iter().map(|agent| population.users[agent.user_index].name.clone()).collect();
    let issued = client.issue_credentials(&names).await.context("cannot enrol the headsets")?;
    let pair_rates = compute_pair_rates(population);
    let specs = agents.into_iter().zip(issued.headsets).map(|(agent, headset)| HeadsetSpec {
        agent,
        pairs_per_s: pair_rates[agent.user_index],
        changes_per_s: population.max_changes_per_s,
        id: headset.headset,
        site: headset.site.unwrap_or_default(),
        renews_credentials: false,
        tls: TlsCredentials {
            ca_certificate: issued.ca_certificate.clone(),
            certificate: headset.certificate,
            private_key: headset.private_key,
        },
    });
    Ok(specs.collect())
}
