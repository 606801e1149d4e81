//! Takes a run from start to history: servers, population, headsets, measured time and records.

mod api_clients;
mod deployment;
mod evacuations;
mod execution;
mod placement;
mod usage_report;
mod workers;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use quayvox_api::Client;
use quayvox_cluster::write_cluster_file;
use quayvox_harness::history::FinalState;
use quayvox_harness::population::ChannelSpec;
use quayvox_harness::scenario::{Event, EventAction, LinkConfig, LinkKind};
use quayvox_harness::{History, Population, RunArgs, Scenario, ScenarioScheduler};

use self::api_clients::ApiClients;
use self::execution::Executor;
use self::placement::Placement;
use self::workers::WorkerGroup;
use crate::clock::HarnessClock;
use crate::provisioning::{create_population, enrol_headsets};
use crate::threads::count_cores;
use crate::worker::{MachineLoad, MachineOptions, Request};

/// The longest time without one more connected headset.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// Lets control nodes that restarted at the end of the run elect a leader.
const FINAL_READ_TIMEOUT: Duration = Duration::from_secs(10);
/// The least `warm_up_s` of a run whose workers must size their threads.
const BALANCING_WARM_UP_S: f64 = 3.0;
const MIN_DECODE_PERCENT: f64 = 5.0;
/// Speech streams whose decoding takes about a tenth of a core.
const DECODED_STREAMS_PER_CORE: f64 = 25.0;
/// A larger sample would check nothing more.
const MAX_DECODED_STREAM_COUNT: f64 = 400.0;
/// Encoding a stream costs as much as decoding this many.
const ENCODE_COST: f64 = 5.0;

#[derive(Clone, Debug, clap::Args)]
pub struct LoadtestOptions {
    #[command(flatten)]
    pub run: RunArgs,
    #[command(flatten)]
    pub machine: MachineOptions,
    /// Load the running cluster of this cluster.json instead of starting one; the run's users and
    /// channels stay in it
    #[arg(long, value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// Write a cluster.json for `quayvox ctl` and the console, once the headsets are connected
    #[arg(long, value_name = "FILE")]
    pub write_cluster: Option<PathBuf>,
    /// Run the servers and headsets on N machines, each of which connects with --join
    #[arg(long = "workers", value_name = "N", requires = "listen")]
    pub worker_count: Option<NonZeroUsize>,
    /// The IP address and port at which workers connect
    #[arg(
        long,
        value_name = "ADDRESS",
        requires = "worker_count",
        conflicts_with = "wav_directory"
    )]
    pub listen: Option<SocketAddr>,
    /// Let the headsets follow a rotation of the CA during the run, at two threads each
    // Off by default for that cost. See `journal/ca-rotation.md`.
    #[arg(long, requires = "cluster")]
    pub renew_credentials: bool,
}

pub async fn coordinate_run(
    scenario: &Scenario,
    options: &LoadtestOptions,
) -> anyhow::Result<History> {
    check_scenario(scenario, options)?;
    let clock = HarnessClock::new();
    let mut population = Population::new(scenario);
    let mut workers = WorkerGroup::connect(options, &clock, scenario.cluster.sites).await?;
    let cluster_file = match &options.cluster {
        Some(path) => deployment::adopt_cluster(path, scenario, &mut population, &workers).await?,
        None => deployment::start_cluster(scenario, &population, &mut workers).await?,
    };

    eprintln!("Adding {} users and {} channels", population.users.len(), population.channels.len());
    let config = cluster_file.to_client_config();
    let client = Client::new(config.clone())?;
    let topology = create_population(&client, &mut population).await?;
    let mut core_count = count_cores() * workers.get_worker_count();
    let has_access_points = scenario.network.access_points.is_some();
    if has_access_points {
        // The headsets of one access point share a thread.
        core_count = core_count.min(population.iter_access_points().count());
    }
    let decode_percent = compute_decode_percent(&population, core_count);
    let agents = options.run.build_agent_configs(scenario, &population, decode_percent)?;
    let mut headsets = enrol_headsets(&client, &population, agents).await?;
    headsets.iter_mut().for_each(|spec| spec.renews_credentials = options.renew_credentials);

    let min_warm_up_s =
        if MachineLoad::new(&headsets, 0).needs_balancing() { BALANCING_WARM_UP_S } else { 0.0 };
    let scenario =
        &Scenario { warm_up_s: scenario.warm_up_s.max(min_warm_up_s), ..scenario.clone() };

    eprintln!("Connecting {} headsets", headsets.len());
    let placement = Placement::new(&population, workers.get_worker_count());
    let mut user_workers = placement.assign_users(&population, &topology);
    if has_access_points {
        for users in population.iter_access_points() {
            let worker_index = user_workers[users.start];
            user_workers[users].fill(worker_index);
        }
    }
    let users = population.users.iter().map(|user| user.site).zip(user_workers.iter().copied());
    let nodes =
        population.nodes.iter().zip(&placement.node_workers).filter(|(node, _)| {
            node.role == quayvox_routing::Role::Relay && options.cluster.is_none()
        });
    let site_workers = std::collections::BTreeSet::from_iter(
        users.chain(nodes.map(|(node, worker)| (node.site, *worker))),
    );
    let headset_workers =
        Vec::from_iter(headsets.iter().map(|spec| user_workers[spec.agent.user_index]));
    workers.distribute_items(headsets, &headset_workers, |headsets| Request::StartHeadsets {
        topology: topology.clone(),
        headsets,
    });
    wait_until_connected(&mut workers, population.count_headsets()).await?;
    let clients =
        ApiClients::connect(&config, scenario, &population, &topology, &workers.wan_queues, &clock)
            .await?;
    if let Some(path) = &options.write_cluster {
        write_cluster_file(&cluster_file, path)?;
    }

    eprintln!("Running for {} s", scenario.duration_s);
    let mut scheduler = ScenarioScheduler::new(scenario, Arc::new(population), clock.get_time());
    workers.broadcast_request(&Request::StartBalancing);
    let node_ids = topology.nodes.keys().copied().collect();
    let node_workers = placement.node_workers;
    let mut executor =
        Executor { clock, workers, node_workers, headset_workers, clients, node_ids };
    executor.run_scheduler(&mut scheduler).await?;

    let mut history = scheduler.into_history();
    // An operator may have rotated the CA during the run.
    let client = match &options.cluster {
        Some(path) => Client::new(quayvox_api::ClusterFile::read_file(path)?.to_client_config())?,
        None => client,
    };
    let snapshot = client.with_timeout(FINAL_READ_TIMEOUT).get_snapshot().await;
    history.final_state = snapshot.ok().as_ref().map(FinalState::from_snapshot);
    let query = quayvox_api::types::AlertQuery { since: Some(Default::default()) };
    let request = quayvox_api::Request::get("/v1/alerts").with_query(&query);
    let alerts: Vec<quayvox_api::types::Alert> =
        client.fetch_json(request).await.unwrap_or_default();
    let closed = alerts.into_iter().filter(|alert| alert.logged && alert.acknowledged_by.is_some());
    history.closed_alerts = closed.map(|alert| alert.id).collect();
    let mut logged_evacuations =
        match history.evacuations.is_empty() || history.final_state.is_none() {
            true => None,
            false => Some(evacuations::fetch_logged_evacuations(&client).await?),
        };
    let record = executor.workers.finish_run().await?;
    history.merge_record(record.load);
    // An existing cluster also has those of earlier runs.
    let soundings = history.headsets.iter().flat_map(|headset| &headset.evacuations.soundings);
    let ids = std::collections::BTreeSet::from_iter(soundings.map(|sounding| sounding.id.clone()));
    logged_evacuations
        .iter_mut()
        .for_each(|logged| logged.retain(|logged| ids.contains(&logged.id)));
    history.logged_evacuations = logged_evacuations;
    history.relay_revisions = record.relay_revisions;
    usage_report::record_usage(&mut history, record.usage, &record.peer_traffic);
    history.site_machines = vec![Default::default(); history.population.site_names.len()];
    for (site, worker_index) in site_workers {
        let health = &mut history.site_machines[site];
        *health = record.machines[worker_index].extend_health(*health, scenario.duration_s);
    }
    history.extra.insert("machines".into(), serde_json::to_value(record.machines)?);
    Ok(history)
}

/// Refuses what this run cannot inject.
fn check_scenario(scenario: &Scenario, options: &LoadtestOptions) -> anyhow::Result<()> {
    use EventAction::*;
    let is_cluster_external = options.cluster.is_some();
    let limits_wan = |event: &Event| matches!(event.action, SetNetwork { keys, .. } if keys.capacity_mbit_s.is_some());
    let has_wan_queue =
        scenario.network.wan.capacity_mbit_s > 0.0 || scenario.events.iter().any(limits_wan);
    ensure!(
        !has_wan_queue || options.worker_count.is_none_or(|count| count.get() == 1),
        "capacity_mbit_s needs a run on one machine, because workers cannot share a queue"
    );
    ensure!(
        !is_cluster_external || scenario.network.wan == LinkConfig::default(),
        "--cluster cannot impair the links between existing servers; remove [network.wan]"
    );
    ensure!(
        scenario.population.page_percent
            + scenario.population.guest_percent
            + scenario.population.line_percent
            == 0.0,
        "page_percent, guest_percent and line_percent need `quayvox simulate`"
    );
    for event in scenario.expand_events() {
        let name: &str = (&event.action).into();
        ensure!(!event.action.is_simulator_only(), "action {name:?} needs `quayvox simulate`");
        let needs_no_server = matches!(
            event.action,
            MoveUsers { .. }
                | MuteUsers(_)
                | RestartHeadsets(_)
                | RoamHeadsets(_)
                | FailDevices(_)
                | ApplyBatch { .. }
                | FloodAccessPoints { .. }
                | SetNetwork { link: LinkKind::Wifi | LinkKind::Cellular, .. }
        );
        ensure!(
            needs_no_server || !is_cluster_external,
            "--cluster cannot perform action {name:?} at {} s on existing servers; remove the event",
            event.at_s
        );
    }
    Ok(())
}

/// Returns the share of headsets whose codec work fits on `core_count` cores.
fn compute_decode_percent(population: &Population, core_count: usize) -> f64 {
    let count_streams =
        |channel: &ChannelSpec| channel.talker_share * (channel.members.len() as f64 + ENCODE_COST);
    let stream_count: f64 = population.channels.iter().map(count_streams).sum();
    let capacity = DECODED_STREAMS_PER_CORE * core_count as f64;
    let percent = 100.0 * capacity.min(MAX_DECODED_STREAM_COUNT) / stream_count.max(1.0);
    percent.clamp(MIN_DECODE_PERCENT, 100.0)
}

async fn wait_until_connected(
    workers: &mut WorkerGroup,
    expected_count: usize,
) -> anyhow::Result<()> {
    let (mut connected_count, mut progressed_at) = (0, Instant::now());
    while connected_count < expected_count {
        workers.receive_response().await?;
        workers.check_servers()?;
        let count = workers.statuses.iter().map(|status| status.connected_count).sum();
        if count > connected_count {
            (connected_count, progressed_at) = (count, Instant::now());
        }
        ensure!(
            progressed_at.elapsed() < CONNECT_TIMEOUT,
            "{connected_count} of {expected_count} headsets connected, and no more in \
             {CONNECT_TIMEOUT:?}; --data-dir keeps the servers' logs"
        );
    }
    Ok(())
}
