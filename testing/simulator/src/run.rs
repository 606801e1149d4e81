//! Performs the scheduler's actions on a simulated cluster.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use quayvox_harness::history::FinalState;
use quayvox_harness::{
    Action, AgentConfig, HarnessTime, History, Population, Scenario, ScenarioScheduler,
};

use crate::cluster::Cluster;
use crate::network::{HostEvent, HostId};
use crate::usage::Usage;

const START_DEADLINE: HarnessTime = HarnessTime(60_000_000);

pub struct Simulation {
    cluster: Cluster,
    scheduler: ScenarioScheduler,
    time_step: Duration,
    usage: Usage,
    is_finished: bool,
}

impl Simulation {
    /// Runs the cluster until it has a leader and every headset has all of its sessions.
    pub fn start(
        scenario: &Scenario,
        population: Population,
        agents: &[AgentConfig],
    ) -> Result<Self> {
        let mut cluster = Cluster::new(scenario, &population, agents)?;
        let time_step = cluster.compute_time_step();
        loop {
            let has_leader = cluster.find_leader().is_some_and(|(_, leader)| leader.is_ready());
            let unready_count = cluster
                .count_unready_headsets(cluster.now + Duration::from_secs(10) < START_DEADLINE);
            if has_leader && unready_count == 0 {
                break;
            }
            ensure!(
                cluster.now < START_DEADLINE,
                "the cluster did not start in 60 s of virtual time: {unready_count} headsets are not connected, and has_leader is {has_leader}"
            );
            cluster.run_until(cluster.now + time_step);
        }
        let scheduler = ScenarioScheduler::new(scenario, Arc::new(population), cluster.now);
        Ok(Self { cluster, scheduler, time_step, usage: Usage::default(), is_finished: false })
    }

    /// Advances virtual time by one step. Returns false once the scenario has ended.
    pub fn run_step(&mut self) -> bool {
        let end = self.cluster.now + self.time_step;
        while let Some(time) = self.scheduler.poll_timeout().filter(|time| *time <= end) {
            while let Some(action) = self.scheduler.poll_action(time, &self.cluster) {
                self.perform_action(time.max(self.cluster.now), action);
            }
        }
        if self.is_finished {
            return false;
        }
        self.cluster.run_until(end);
        for site in &mut self.cluster.sites {
            for (time, change_index, outcome) in site.api_client.results.drain(..) {
                self.scheduler.handle_change_result(time, change_index, outcome);
            }
        }
        true
    }

    pub fn format_progress(&self) -> String {
        self.scheduler.format_progress(self.cluster.now)
    }

    /// Runs the rest of the scenario.
    pub fn into_history(mut self) -> History {
        while self.run_step() {}
        let mut history = self.scheduler.into_history();
        history.final_state = self
            .cluster
            .find_leader()
            .map(|(_, leader)| FinalState::from_snapshot(leader.get_snapshot()));
        let leader = self.cluster.find_leader();
        history.logged_evacuations = leader.map(|(_, leader)| leader.collect_logged_evacuations());
        history.closed_alerts =
            leader.map(|(_, leader)| leader.collect_closed_alerts()).unwrap_or_default();
        (history.resources.wireless, history.extra) = (self.usage.wireless, self.usage.figures);
        let recorders = self.cluster.sites.iter_mut().flat_map(|site| &mut site.recorders);
        history.recording = crate::server::collect_recording(recorders, self.cluster.now);
        for site in self.cluster.sites {
            history
                .effects
                .extend(site.controls.into_iter().flat_map(|control| control.environment.effects));
            history
                .headsets
                .extend(site.headsets.into_iter().map(|headset| headset.agent.into_record()));
            history
                .relay_revisions
                .extend(site.relays.into_iter().flat_map(|relay| relay.environment.revisions));
        }
        history
    }

    fn perform_action(&mut self, time: HarnessTime, action: Action) {
        let cluster = &mut self.cluster;
        let (host, event) = match action {
            Action::Headset { headset_index, command } => {
                (cluster.get_headset_id(headset_index), HostEvent::Headset(command.into()))
            }
            Action::Node { node_index, command } => (HostId(node_index), HostEvent::Node(command)),
            Action::SubmitChange(request) => {
                (cluster.get_api_client_id(request.site), HostEvent::Submit(request.into()))
            }
            Action::OrderEvacuation(order) => {
                (cluster.get_api_client_id(order.site), HostEvent::OrderEvacuation(order.into()))
            }
            global_action => return self.perform_global_action(time, global_action),
        };
        cluster.schedule_event(time, host, event);
    }

    fn perform_global_action(&mut self, time: HarnessTime, action: Action) {
        self.cluster.run_until(time);
        let sites = &mut self.cluster.sites;
        match action {
            Action::BeginMeasurement => sites.iter_mut().for_each(|site| site.begin_measurement()),
            Action::EndMeasurement => {
                self.usage =
                    Usage::measure(sites, time - self.scheduler.get_measured_interval().start)
            }
            Action::SetNetwork(conditions) => {
                for site in sites {
                    site.network.wired.conditions = conditions.clone();
                    site.network.wireless.set_conditions(time, conditions.clone());
                }
                self.time_step = self.cluster.compute_time_step();
            }
            Action::Finish => self.is_finished = true,
            Action::Headset { .. }
            | Action::Node { .. }
            | Action::SubmitChange(_)
            | Action::OrderEvacuation(_) => {}
        }
    }
}
