//! All simulated hosts, and virtual time.

use std::sync::Arc;
use std::time::Duration;

use quayvox_harness::network::{
    Endpoint, EndpointKind, NetworkConditions, WanQueues, WiredNetwork, WirelessNetwork,
};
use quayvox_harness::random::create_rng;
use quayvox_harness::scenario::DiskMode;
use quayvox_harness::scheduler::{ClusterStatus, HeadsetCommand, NodeCommand};
use quayvox_harness::{AgentConfig, HarnessTime, Population, Scenario};
use quayvox_routing::operation::AddNode;
use quayvox_routing::{ApplyChangeError, Lineage, Operation, Role, Snapshot};
use rand::RngExt;
use rayon::prelude::*;

use crate::api_client::ApiClient;
use crate::headset_host::HeadsetHost;
use crate::network::{HostEvent, HostId, LAN_DELAY, Network};
use crate::server::{ControlProgram, Server, create_genesis};
use crate::site::{Site, Slot};

const MAX_TIME_STEP: Duration = Duration::from_millis(5);
/// Headsets are switched on at random times up to this, so their timers have random phases.
const POWER_ON_US: u64 = 1_000_000;
/// Extends that range for each headset of the fullest access point, so that set-up does not fill it
/// with handshakes. `restart_headsets` tests a whole cell that switches on at once.
const POWER_ON_US_PER_HEADSET: u64 = 100_000;
const MAX_POWER_ON_US: u64 = 40_000_000;
/// With fewer headsets, synchronizing threads at each time step costs more than it gains.
const MIN_PARALLEL_HEADSET_COUNT: usize = 500;

pub struct Cluster {
    pub now: HarnessTime,
    pub sites: Vec<Site>,
    endpoints: Arc<[Endpoint]>,
    slots: Vec<Slot>,
    server_count: usize,
    headset_count: usize,
}

impl Cluster {
    /// Creates the hosts, and schedules their start.
    pub fn new(
        scenario: &Scenario,
        population: &Population,
        agents: &[AgentConfig],
    ) -> Result<Self, ApplyChangeError> {
        let snapshot = build_snapshot(population)?;
        let genesis = create_genesis(&snapshot);
        let (server_count, headset_count) = (population.nodes.len(), agents.len());
        let endpoints: Arc<[_]> = (0..server_count)
            .map(|index| population.get_node_endpoint(index))
            .chain(agents.iter().map(|agent| Endpoint {
                site: agent.site,
                kind: EndpointKind::Headset { user_index: agent.user_index },
            }))
            .chain(
                (0..scenario.cluster.sites)
                    .map(|site| Endpoint { site, kind: EndpointKind::ApiClient }),
            )
            .collect();
        let mut cluster = Self {
            now: HarnessTime(0),
            sites: Vec::new(),
            endpoints,
            slots: Vec::new(),
            server_count,
            headset_count,
        };
        let conditions = Arc::new(NetworkConditions::new(scenario));
        let wan_queues = WanQueues::new(scenario.cluster.sites);
        for site in 0..scenario.cluster.sites {
            let stations =
                agents.iter().map(|agent| agent.station).filter(|station| station.site == site);
            let wireless =
                WirelessNetwork::new(cluster.now, conditions.clone(), scenario.seed, stations);
            let wired = WiredNetwork::new(conditions.clone(), wan_queues.clone(), scenario.seed);
            let network = Network::new(wired, wireless, cluster.endpoints.clone());
            let api_client =
                ApiClient::new(cluster.get_api_client_id(site), scenario.cluster.control_nodes);
            let (controls, relays, recorders, headsets) = Default::default();
            cluster.sites.push(Site { network, controls, relays, recorders, headsets, api_client });
        }
        for (host, node) in (0..).map(HostId).zip(&population.nodes) {
            let (site, topology) = (&mut cluster.sites[node.site], snapshot.topology.clone());
            if node.role == Role::Control {
                cluster.slots.push(Slot::Control(site.controls.len()));
                site.controls.push(Server::new(host, scenario, topology, Some(&genesis)));
            } else if node.role == Role::Recorder {
                cluster.slots.push(Slot::Recorder(site.recorders.len()));
                site.recorders.push(Server::new(host, scenario, topology, None));
            } else {
                cluster.slots.push(Slot::Relay(site.relays.len()));
                site.relays.push(Server::new(host, scenario, topology, None));
            }
            cluster.schedule_event(
                cluster.now,
                host,
                HostEvent::Node(NodeCommand::Start { disk: DiskMode::Rebooted }),
            );
        }
        let mut rng = create_rng(scenario.seed, "power-on", 0);
        let cell_sizes = population.iter_access_points().map(|users| users.len() as u64);
        let max_cell_size = scenario.network.access_points.and(cell_sizes.max()).unwrap_or(0);
        let power_on_us = POWER_ON_US + POWER_ON_US_PER_HEADSET * max_cell_size;
        for agent in agents {
            let host = cluster.get_headset_id(agent.station.headset_index);
            let headsets = &mut cluster.sites[agent.site].headsets;
            cluster.slots.push(Slot::Headset(headsets.len()));
            headsets.push(HeadsetHost::new(host, headsets.len(), *agent, &snapshot));
            let time = HarnessTime(rng.random_range(0..power_on_us.min(MAX_POWER_ON_US)));
            cluster.schedule_event(time, host, HostEvent::Headset(HeadsetCommand::PowerOn.into()));
        }
        cluster.slots.resize(cluster.endpoints.len(), Slot::ApiClient);
        Ok(cluster)
    }

    pub fn get_headset_id(&self, headset_index: usize) -> HostId {
        HostId(self.server_count + headset_index)
    }

    pub fn get_api_client_id(&self, site: usize) -> HostId {
        HostId(self.server_count + self.headset_count + site)
    }

    pub fn schedule_event(&mut self, time: HarnessTime, host: HostId, event: HostEvent) {
        self.sites[self.endpoints[host.0].site]
            .network
            .events
            .push(time.max(self.now), (host, event));
    }

    /// Returns a time step that about two WAN packets in a million would need less than.
    pub fn compute_time_step(&self) -> Duration {
        let (conditions, site_count) = (&self.sites[0].network.wired.conditions, self.sites.len());
        let profiles = (0..site_count * site_count)
            .filter_map(|index| conditions.get_wan_profile(index / site_count, index % site_count));
        let delays = profiles.map(|profile| {
            let (median_ms, p99_ms) = (profile.config.delay_median_ms, profile.config.delay_p99_ms);
            Duration::from_secs_f64(median_ms * (median_ms / p99_ms).min(1.0).powi(2) / 1e3)
        });
        delays.fold(MAX_TIME_STEP, Ord::min).max(LAN_DELAY)
    }

    /// The result does not depend on the number of threads.
    pub fn run_until(&mut self, end: HarnessTime) {
        let run_site = |site: &mut Site| site.run_until(end, &self.slots);
        if self.headset_count >= MIN_PARALLEL_HEADSET_COUNT {
            self.sites.par_iter_mut().with_max_len(1).for_each(run_site);
        } else {
            self.sites.iter_mut().for_each(run_site);
        }
        self.now = end;
        for index in 0..self.sites.len() {
            for (time, packet) in std::mem::take(&mut self.sites[index].network.outbox) {
                self.schedule_event(
                    time,
                    HostId::from_address(packet.destination),
                    HostEvent::Packet(packet),
                );
            }
        }
    }

    /// With `needs_dormant`, a headset that lacks a dormant session counts too.
    pub fn count_unready_headsets(&self, needs_dormant: bool) -> usize {
        let headsets = self.sites.iter().flat_map(|site| &site.headsets);
        headsets
            .filter(|headset| {
                !headset.get_engine().is_some_and(|engine| {
                    engine.is_settled() || engine.is_ready() && !needs_dormant
                })
            })
            .count()
    }

    /// Returns the running leader of the highest term, with its node index.
    pub fn find_leader(&self) -> Option<(usize, &ControlProgram)> {
        let leaders = (0..self.server_count).filter_map(|host| {
            let Slot::Control(index) = self.slots[host] else { return None };
            let (program, _) =
                self.sites[self.endpoints[host].site].controls[index].get_process()?;
            Some((program.get_leader_term()?, host, program))
        });
        leaders.max_by_key(|(term, ..)| *term).map(|(_, host, program)| (host, program))
    }
}

impl ClusterStatus for Cluster {
    fn get_leader(&self) -> Option<usize> {
        self.find_leader().map(|(node_index, _)| node_index)
    }

    fn get_term(&self) -> Option<u64> {
        self.find_leader()?.1.get_leader_term()
    }

    fn is_current(&self, node_index: usize) -> bool {
        let site = &self.sites[self.endpoints[node_index].site];
        match self.slots[node_index] {
            Slot::Control(index) => {
                site.controls[index].get_process().is_some_and(|(program, _)| program.is_current())
            }
            Slot::Relay(index) => site.relays[index]
                .get_process()
                .is_some_and(|(program, _)| program.0.get_status().is_current),
            Slot::Recorder(_) | Slot::Headset(_) | Slot::ApiClient => false,
        }
    }

    fn get_listener_count(&self, node_index: usize) -> usize {
        let Slot::Relay(index) = self.slots[node_index] else { return 0 };
        let process = self.sites[self.endpoints[node_index].site].relays[index].get_process();
        process.map_or(0, |(program, _)| program.0.get_status().primary_listener_count)
    }
}

fn build_snapshot(population: &Population) -> Result<Snapshot, ApplyChangeError> {
    let sites = population.site_names.iter().map(|name| Operation::add_site(name));
    let nodes = population.nodes.iter().enumerate().map(|(index, node)| {
        Operation::AddNode(AddNode {
            name: node.name.clone(),
            role: node.role.into(),
            site: population.site_names[node.site].clone(),
            address: HostId(index).to_address().to_string(),
            api_address: None,
        })
    });
    let mut changes =
        [sites.chain(nodes).collect()].into_iter().chain(population.build_setup_changes());
    changes.try_fold(Snapshot::new(Lineage(1)), |snapshot, change| {
        Ok(snapshot.apply_change(&change)?.snapshot)
    })
}
