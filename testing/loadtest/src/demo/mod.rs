//! Simulated crews that talk on a running cluster, and follow a dispatcher's moves and mutes.

mod drill;
mod page_link;

use std::sync::Arc;
use std::time::{Duration, Instant};

use quayvox_api::types::ChangeRequest;
use quayvox_api::{Client, ClusterFile};
use quayvox_harness::network::{NetworkConditions, WanQueues};
use quayvox_harness::{AgentConfig, Population, Scenario};
use quayvox_routing::operation::RevokeHeadset;
use quayvox_routing::{Change, Snapshot};
use rand::seq::IndexedRandom;

pub use self::page_link::create_demo_link;
use crate::clock::HarnessClock;
use crate::headsets::{DeviceCommand, HeadsetPool};
use crate::network::{AddressTable, Environment};
use crate::provisioning::{adopt_topology, create_population, enrol_headsets};

const GIVEN_NAMES: [&str; 12] = [
    "Anna", "Søren", "Fatima", "Mikkel", "Åse", "Piotr", "Freja", "Yusuf", "Ida", "Bjørn", "Mei",
    "Emil",
];
/// The two lengths are coprime, so the first 84 pairs of names are distinct.
const FAMILY_NAMES: [&str; 7] =
    ["Holm", "Kjær", "Nowak", "Møller", "Haddad", "Lund", "Vestergaard"];
const CREW_KINDS: [&str; 4] = ["Crane", "Lashing", "Yard", "Gate"];

/// The headsets stop on drop.
pub struct DemoCrews {
    headsets: HeadsetPool,
    user_indexes: Vec<usize>,
    next_burst_at: Instant,
}

impl DemoCrews {
    /// Adds the sample users and channels, unless an earlier start did, and connects the headsets.
    /// The first site then has an evacuation drill.
    pub async fn start(cluster: &ClusterFile) -> anyhow::Result<Self> {
        let client = &Client::new(cluster.to_client_config())?;
        let mut snapshot = client.get_snapshot().await?;
        let site_override = format!("cluster.sites={}", snapshot.topology.sites.len());
        let scenario = Scenario::parse(include_str!("crews.toml"), &[site_override])?;
        let mut population = Population::new(&scenario);
        assign_names(&mut population);
        let nodes = adopt_topology(&mut population, &snapshot.topology);
        if population.users.iter().all(|user| snapshot.find_user(&user.name).is_none()) {
            create_population(client, &mut population).await?;
            drill::create_site_plans(client, &snapshot.topology).await?;
            snapshot = client.get_snapshot().await?;
        }

        let build_agent = |index: usize| {
            let user = snapshot.find_user(&population.users[index].name)?.id;
            let bssid = Some(drill::build_bssid(population.users[index].site, index));
            Some(AgentConfig { user, bssid, ..AgentConfig::new(&scenario, &population, index) })
        };
        let agents: Vec<_> = (0..population.online_count).filter_map(build_agent).collect();
        let user_indexes = agents.iter().map(|agent| agent.user_index).collect();
        let environment = Environment {
            clock: HarnessClock::new(),
            addresses: Arc::new(AddressTable::new(nodes)),
            conditions: Arc::new(NetworkConditions::new(&scenario)),
            wan_queues: WanQueues::new(scenario.cluster.sites),
            seed: scenario.seed,
            tunnel_layout: None,
        };
        revoke_earlier_headsets(client, &snapshot, &agents).await?;
        let specs = enrol_headsets(client, &population, agents).await?;
        let thread_cpus = vec![quayvox_node::process::get_affinity()?];
        let mut headsets = HeadsetPool::new(&environment, &snapshot.topology, specs, 1, 1)?;
        headsets.assign_shards(thread_cpus)?;
        if let Some(site) = snapshot.topology.sites.values().next() {
            let (config, site) = (cluster.to_client_config(), site.name.to_string());
            std::thread::spawn(move || {
                drill::run_drill(config, site)
                    .inspect_err(|error| eprintln!("the demo's drill failed: {error:#}"))
            });
        }
        Ok(Self { headsets, user_indexes, next_burst_at: Instant::now() })
    }

    /// Makes a random user talk for 1 to 5 s, about twice a second. Call it more often than that.
    pub fn start_due_burst(&mut self) {
        if self.next_burst_at <= Instant::now()
            && let Some(&user_index) = self.user_indexes.choose(&mut rand::rng())
        {
            let frame_count = rand::random_range(50..250);
            self.headsets.send_command(user_index, DeviceCommand::TalkUnrecorded { frame_count });
            self.next_burst_at =
                Instant::now() + Duration::from_millis(rand::random_range(0..1000));
        }
    }
}

/// The keys of an earlier start's headsets existed only in its memory.
async fn revoke_earlier_headsets(
    client: &Client,
    snapshot: &Snapshot,
    agents: &[AgentConfig],
) -> anyhow::Result<()> {
    let users = agents.iter().map(|agent| &snapshot.users[&agent.user]);
    let change = Change::from_iter(users.flat_map(|user| {
        user.headsets.iter().map(|id| RevokeHeadset { user: user.name.to_string(), headset: id.0 })
    }));
    if !change.operations.is_empty() {
        client.submit_change(&ChangeRequest::new(change)).await?;
    }
    Ok(())
}

fn assign_names(population: &mut Population) {
    let names = GIVEN_NAMES.iter().cycle().zip(FAMILY_NAMES.iter().cycle());
    for (user, (given_name, family_name)) in population.users.iter_mut().zip(names) {
        user.name = format!("{given_name} {family_name}");
    }
    for (index, channel) in population.channels.iter_mut().enumerate() {
        let (kind, number) = (CREW_KINDS[index % CREW_KINDS.len()], index / CREW_KINDS.len() + 1);
        let is_crew = channel.group_index == 0;
        channel.name = if is_crew { format!("{kind} {number}") } else { "Port dispatch".into() };
    }
}
