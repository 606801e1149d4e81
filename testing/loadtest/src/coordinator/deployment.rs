//! Starts a new cluster on the workers, or connects them to an existing one.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use quayvox_api::{Client, ClusterFile};
use quayvox_cluster::{
    ClusterDescription, NodeDescription, NodeDirectory, create_cluster, wait_until_ready,
};
use quayvox_harness::network::NetworkConditions;
use quayvox_harness::population::NodeSpec;
use quayvox_harness::{Population, Scenario};
use quayvox_routing::Role;

use super::placement::Placement;
use super::usage_report::compute_sample_interval;
use super::workers::WorkerGroup;
use crate::disk::DirectoryImage;
use crate::expected_load::{compute_site_loads, count_sized_failures};
use crate::network::{NodeAddresses, TUNNEL_ADDRESS_COUNT, TunnelLayout};
use crate::provisioning::adopt_topology;
use crate::servers::{REVISION_LOG, ServerSpec};
use crate::worker::{Request, Response};

const START_TIMEOUT: Duration = Duration::from_secs(120);

/// Starts `population.nodes` behind proxies, and returns once they are ready.
pub async fn start_cluster(
    scenario: &Scenario,
    population: &Population,
    workers: &mut WorkerGroup,
) -> anyhow::Result<ClusterFile> {
    eprintln!("Starting {} servers", population.nodes.len());
    let placement = Placement::new(population, workers.get_worker_count());
    let (addresses, tunnel_addresses) = allocate_addresses(population, &placement, workers).await?;
    let describe_node = |(node, addresses): (&NodeSpec, &NodeAddresses)| NodeDescription {
        listen: Some(addresses.bound),
        api_address: (node.role == Role::Control).then_some(addresses.bound),
        // The proxy uses only the UDP port of this number.
        monitoring_listen: Some(addresses.advertised),
        runtime_dir: Some(NodeDirectory::RUNTIME.into()),
        revision_log: (node.role == Role::Relay).then(|| REVISION_LOG.into()),
        ..NodeDescription::new(
            &node.name,
            node.role,
            &population.site_names[node.site],
            addresses.advertised,
        )
    };
    let description = ClusterDescription {
        sites: population.site_names.clone(),
        nodes: population.nodes.iter().zip(&addresses).map(describe_node).collect(),
    };
    let staging = tempfile::tempdir()?;
    let file = create_cluster(&description, staging.path())?;

    let keeps_stale_disk = scenario.uses_stale_disks();
    let loads = compute_site_loads(population);
    let mut servers = Vec::new();
    for (node_index, &NodeSpec { ref name, role, site, .. }) in population.nodes.iter().enumerate()
    {
        let directory = NodeDirectory::new(staging.path(), name, role);
        let files = DirectoryImage::read_directory(&directory.path)?;
        servers.push(ServerSpec {
            node_index,
            name: name.clone(),
            role,
            files,
            keeps_stale_disk,
            relay_thread_count: loads[site]
                .count_relay_threads(count_sized_failures(scenario, site))
                + usize::from(placement.has_remote_listeners(site)),
        });
    }
    // IPv6 has only one loopback address, so its datagrams cross the network one by one.
    let has_tunnel = tunnel_addresses.len() > 1 && addresses[0].bound.is_ipv4();
    configure_workers(scenario, &addresses, workers, |worker_index| {
        let (addresses, node_workers) = (tunnel_addresses.clone(), placement.node_workers.clone());
        has_tunnel.then_some(TunnelLayout { worker_index, addresses, node_workers })
    });
    let sample_interval = compute_sample_interval(scenario);
    workers.distribute_items(servers, &placement.node_workers, |servers| Request::StartServers {
        servers,
        sample_interval,
    });

    let client = Client::new(file.to_client_config())?;
    let names: Vec<_> = population.nodes.iter().map(|node| node.name.as_str()).collect();
    wait_until_ready(&client, &names, START_TIMEOUT, || workers.check_servers()).await?;
    Ok(file)
}

/// Fits `population` to the running cluster that the file at `cluster_path` describes.
pub async fn adopt_cluster(
    cluster_path: &Path,
    scenario: &Scenario,
    population: &mut Population,
    workers: &WorkerGroup,
) -> anyhow::Result<ClusterFile> {
    let file = ClusterFile::read_file(cluster_path)?;
    let snapshot = Client::new(file.to_client_config())?.get_snapshot().await;
    let topology = snapshot.context("cannot read the cluster's sites and nodes")?.topology;
    ensure!(
        scenario.cluster.sites == topology.sites.len(),
        "cluster.sites must be {}, as in {}, got {}",
        topology.sites.len(),
        cluster_path.display(),
        scenario.cluster.sites
    );
    population.add_name_prefix(&format!("load-{:08x}-", rand::random::<u32>()));
    configure_workers(scenario, &adopt_topology(population, &topology), workers, |_| None);
    Ok(file)
}

fn configure_workers(
    scenario: &Scenario,
    nodes: &[NodeAddresses],
    workers: &WorkerGroup,
    create_layout: impl Fn(usize) -> Option<TunnelLayout>,
) {
    let conditions = Arc::new(NetworkConditions::new(scenario));
    for worker_index in 0..workers.get_worker_count() {
        let request = Request::Configure {
            nodes: nodes.to_vec(),
            conditions: conditions.clone(),
            wan_queues: workers.wan_queues.clone(),
            seed: scenario.seed,
            tunnel_layout: create_layout(worker_index).map(Arc::new),
        };
        workers.send_request(worker_index, request);
    }
}

/// Returns the addresses of each node, and the tunnel addresses of each worker.
async fn allocate_addresses(
    population: &Population,
    placement: &Placement,
    workers: &mut WorkerGroup,
) -> anyhow::Result<(Vec<NodeAddresses>, Vec<Vec<SocketAddr>>)> {
    workers.distribute_items(population.nodes.iter().collect(), &placement.node_workers, |nodes| {
        Request::AllocateAddresses { count: 2 * nodes.len() + TUNNEL_ADDRESS_COUNT }
    });
    let mut allocations: Vec<Option<Vec<SocketAddr>>> = vec![None; workers.get_worker_count()];
    while allocations.contains(&None) {
        if let Some((index, Response::Addresses(addresses))) = workers.receive_response().await? {
            allocations[index] = Some(addresses);
        }
    }
    let assign_addresses = |(node_index, &worker_index): (usize, &usize)| {
        let addresses = allocations[worker_index].as_mut()?;
        let endpoint = population.get_node_endpoint(node_index);
        Some(NodeAddresses { endpoint, advertised: addresses.pop()?, bound: addresses.pop()? })
    };
    let nodes = placement.node_workers.iter().enumerate().map(assign_addresses);
    let nodes = nodes.collect::<Option<_>>().context("a worker allocated too few addresses")?;
    Ok((nodes, allocations.into_iter().flatten().collect()))
}
