//! Tracks which nodes run, and chooses the targets of node faults.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Action, ClusterStatus, NodeCommand, ScenarioScheduler, Task};
use crate::random::SeededRng;
use crate::scenario::{ControlTarget, NodeRole};
use crate::time::HarnessTime;

const MAX_STALL_S: f64 = 0.1;

#[derive(Clone, Copy, Default)]
pub(super) struct NodeState {
    /// True while the node is stopped or paused.
    is_down: bool,
    is_paused: bool,
    started_at: HarnessTime,
}

/// Pauses a node periodically. It still counts as live, so other faults may choose it.
#[derive(Clone, Copy)]
pub(super) struct Slowdown {
    pub node_index: usize,
    pub pause: Duration,
    pub period: Duration,
    pub until: HarnessTime,
}

/// Like `Slowdown`, with exponentially distributed pauses and intervals, as on a shared host.
pub(super) struct RandomStalls {
    pub node_index: usize,
    pub stalled_share: f64,
    pub mean_stall_s: f64,
    pub until: HarnessTime,
    pub rng: SeededRng,
}

#[derive(Clone, Copy)]
pub(super) enum NodeSelector {
    BusiestRelay { site: usize },
    BusiestRoom { site: usize },
    Control { count: usize, first: ControlTarget },
    Index(usize),
}

impl ScenarioScheduler {
    /// Returns the live nodes that `selector` names, and the number that it asks for.
    pub(super) fn select_nodes(
        &mut self,
        selector: NodeSelector,
        status: &dyn ClusterStatus,
    ) -> (Vec<usize>, usize) {
        let specs = &self.history.population.nodes;
        let live_nodes = (0..specs.len()).filter(|&index| !self.nodes[index].is_down);
        let is_site_relay =
            |index: usize, site| specs[index].role == NodeRole::Relay && specs[index].site == site;
        match selector {
            NodeSelector::Index(node_index) => {
                (live_nodes.filter(|&index| index == node_index).collect(), 1)
            }
            NodeSelector::BusiestRelay { site } => {
                let busiest = live_nodes
                    .filter(|&index| is_site_relay(index, site))
                    .max_by_key(|&index| status.get_listener_count(index));
                (Vec::from_iter(busiest), 1)
            }
            NodeSelector::BusiestRoom { site } => {
                let mut rooms = BTreeMap::<_, Vec<_>>::new();
                for index in live_nodes.filter(|&index| is_site_relay(index, site)) {
                    rooms.entry(&specs[index].room).or_default().push(index);
                }
                let busiest = rooms.into_values().max_by_key(|relays| {
                    relays
                        .iter()
                        .map(|&index| status.get_listener_count(index))
                        .fold(0, usize::saturating_add)
                });
                let targets = busiest.unwrap_or_default();
                let requested_count = targets.len().max(1);
                (targets, requested_count)
            }
            NodeSelector::Control { count, first } => {
                let mut targets: Vec<_> =
                    live_nodes.filter(|&index| specs[index].role == NodeRole::Control).collect();
                targets.shuffle(&mut self.rng);
                let leader = status.get_leader();
                match first {
                    ControlTarget::Leader => targets.sort_by_key(|&index| Some(index) != leader),
                    ControlTarget::Follower => targets.sort_by_key(|&index| Some(index) == leader),
                    ControlTarget::LastStarted => {
                        targets
                            .sort_by_key(|&index| Reverse((self.nodes[index].started_at, index)));
                    }
                }
                targets.truncate(count);
                (targets, count)
            }
        }
    }

    pub(super) fn pause_slow_node(&mut self, now: HarnessTime, slowdown: Slowdown) {
        let Slowdown { node_index, pause, period, until } = slowdown;
        if now >= until {
            return;
        }
        self.pause_live_node(node_index, until.min(now + pause));
        self.tasks.push(now + period, Task::PauseSlowNode(slowdown));
    }

    /// Schedules the first stall after `running_since`.
    pub(super) fn schedule_stall(
        &mut self,
        running_since: HarnessTime,
        mut stalls: Box<RandomStalls>,
    ) {
        let mean_run_s = stalls.mean_stall_s * (1.0 / stalls.stalled_share - 1.0);
        let run_s = mean_run_s * stalls.rng.sample::<f64, _>(rand_distr::Exp1);
        if run_s < (stalls.until - running_since).as_secs_f64() {
            self.tasks.push(running_since.add_seconds(run_s), Task::StallNode(stalls));
        }
    }

    pub(super) fn stall_node(&mut self, now: HarnessTime, mut stalls: Box<RandomStalls>) {
        let stall_s = stalls.mean_stall_s * stalls.rng.sample::<f64, _>(rand_distr::Exp1);
        let end = stalls.until.min(now.add_seconds(stall_s.min(MAX_STALL_S)));
        self.pause_live_node(stalls.node_index, end);
        self.schedule_stall(end, stalls);
    }

    fn pause_live_node(&mut self, node_index: usize, until: HarnessTime) {
        if !self.nodes[node_index].is_down {
            self.actions.push_back(Action::Node { node_index, command: NodeCommand::Pause });
            self.tasks.push(until, Task::ResumeSlowNode { node_index });
        }
    }

    pub(super) fn resume_slow_node(&mut self, node_index: usize) {
        if !self.nodes[node_index].is_paused {
            self.actions.push_back(Action::Node { node_index, command: NodeCommand::Resume });
        }
    }

    pub(super) fn send_node_command(
        &mut self,
        now: HarnessTime,
        node_index: usize,
        command: NodeCommand,
    ) {
        use NodeCommand::*;
        let node = &mut self.nodes[node_index];
        match command {
            Kill | Terminate | TearWrite => node.is_down = true,
            Pause => (node.is_down, node.is_paused) = (true, true),
            Start { .. } => {
                *node = NodeState { started_at: now, ..NodeState::default() };
                self.monitor.record_start(now, node_index, &mut self.history);
            }
            Resume => (node.is_down, node.is_paused) = (false, false),
            SetDiskDelay(_) | SetDiskFull(_) | StepWallClock { .. } => {}
        }
        if matches!(command, Start { disk } if disk != crate::scenario::DiskMode::Intact) {
            self.history.rebooted_nodes.push(node_index);
        }
        self.actions.push_back(Action::Node { node_index, command });
    }
}
