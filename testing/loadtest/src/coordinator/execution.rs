//! Performs the scheduler's actions in real time.

use std::io::IsTerminal;
use std::time::Duration;

use quayvox_api::types::NodeHealth;
use quayvox_harness::scheduler::ClusterStatus;
use quayvox_harness::{Action, HarnessTime, ScenarioScheduler};
use quayvox_routing::NodeId;
use tokio::task::JoinSet;

use super::api_clients::ApiClients;
use super::workers::WorkerGroup;
use crate::clock::HarnessClock;
use crate::network::RunEvent;
use crate::worker::Request;

pub struct Executor {
    pub clock: HarnessClock,
    pub workers: WorkerGroup,
    /// The worker index of each node.
    pub node_workers: Vec<usize>,
    /// The worker index of each headset.
    pub headset_workers: Vec<usize>,
    pub clients: ApiClients,
    /// Indexed like `Population::nodes`.
    pub node_ids: Vec<NodeId>,
}

impl ClusterStatus for Executor {
    fn get_leader(&self) -> Option<usize> {
        Some(self.clients.leader.borrow().as_ref()?.0)
    }

    fn get_term(&self) -> Option<u64> {
        Some(self.clients.leader.borrow().as_ref()?.1.term)
    }

    fn is_current(&self, node_index: usize) -> bool {
        let leader = self.clients.leader.borrow();
        leader.iter().flat_map(|(_, status)| &status.nodes).any(|node| {
            node.id == self.node_ids[node_index]
                && !matches!(node.health, NodeHealth::Recovering | NodeHealth::Unreachable)
        })
    }

    fn get_listener_count(&self, node_index: usize) -> usize {
        let statuses = self.workers.statuses.iter();
        statuses.filter_map(|status| status.listener_counts.get(&self.node_ids[node_index])).sum()
    }
}

impl Executor {
    /// Returns at `Action::Finish`.
    pub async fn run_scheduler(&mut self, scheduler: &mut ScenarioScheduler) -> anyhow::Result<()> {
        let is_terminal = std::io::stderr().is_terminal();
        let progress_interval = Duration::from_secs(if is_terminal { 1 } else { 10 });
        let mut progress_timer = tokio::time::interval(progress_interval);
        let mut changes = JoinSet::new();
        // An existing cluster remembers the idempotency keys of earlier runs.
        let key_prefix = format!("{:08x}-", rand::random::<u32>());
        loop {
            while let Some(action) = scheduler.poll_action(self.clock.get_time(), self) {
                match action {
                    Action::Finish => {
                        eprint!("{}", if is_terminal { "\x1b[K" } else { "" });
                        return Ok(());
                    }
                    Action::SubmitChange(mut request) => {
                        request.idempotency_key.insert_str(0, &key_prefix);
                        let index = request.change_index;
                        let outcome = self.clients.submit_change(request);
                        changes.spawn(async move { (index, outcome.await) });
                    }
                    Action::OrderEvacuation(order) => {
                        self.clients.order_evacuation(order, &key_prefix)
                    }
                    action => self.forward_action(action),
                }
            }
            let deadline = scheduler.poll_timeout().unwrap_or(HarnessTime::NEVER);
            tokio::select! {
                Some(result) = changes.join_next() => {
                    let (index, outcome) = result?;
                    scheduler.handle_change_result(self.clock.get_time(), index, outcome);
                }
                result = self.workers.receive_response() => drop(result?),
                _ = progress_timer.tick() => {
                    let line = scheduler.format_progress(self.clock.get_time());
                    eprint!("{line}{}", if is_terminal { "\x1b[K\r" } else { "\n" });
                }
                () = tokio::time::sleep((deadline - self.clock.get_time()).min(progress_interval)) => {}
            }
        }
    }

    fn forward_action(&self, action: Action) {
        let event = match action {
            Action::Headset { headset_index, command } => {
                let request = Request::Headset { headset_index, command };
                return self.workers.send_request(self.headset_workers[headset_index], request);
            }
            Action::Node { node_index, command } => {
                let request = Request::Node { node_index, command };
                return self.workers.send_request(self.node_workers[node_index], request);
            }
            Action::BeginMeasurement => RunEvent::BeginMeasurement,
            Action::EndMeasurement => RunEvent::EndMeasurement,
            Action::SetNetwork(conditions) => {
                self.clients.conditions.send_replace(conditions.clone());
                RunEvent::SetNetwork(conditions)
            }
            Action::SubmitChange(_) | Action::OrderEvacuation(_) | Action::Finish => return,
        };
        self.workers.broadcast_request(&Request::Event(event));
    }
}
