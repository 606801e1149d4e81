//! Tracks which nodes run, and chooses the targets of node faults.

use std::cmp::Reverse;

use rand::seq::SliceRandom;

use super::{Action, ClusterStatus, Director, NodeCommand};
use crate::scenario::{ControlTarget, NodeRole};
use crate::time::HarnessTime;

#[derive(Clone, Copy, Default)]
pub(super) struct NodeState {
    /// True while the node is stopped or paused.
    is_down: bool,
    started_at: HarnessTime,
}

#[derive(Clone, Copy)]
pub(super) enum NodeSelector {
    BusiestRelay { site: usize },
    Control { count: usize, first: ControlTarget },
    Index(usize),
}

impl Director {
    /// Returns the live nodes that `selector` names, and the number that it asks for.
    pub(super) fn select_nodes(
        &mut self,
        selector: NodeSelector,
        status: &dyn ClusterStatus,
    ) -> (Vec<usize>, usize) {
        let specs = &self.history.population.nodes;
        let live_nodes = (0..specs.len()).filter(|&index| !self.nodes[index].is_down);
        match selector {
            NodeSelector::Index(node_index) => {
                (live_nodes.filter(|&index| index == node_index).collect(), 1)
            }
            NodeSelector::BusiestRelay { site } => {
                let busiest = live_nodes
                    .filter(|&index| {
                        specs[index].role == NodeRole::Relay && specs[index].site == site
                    })
                    .max_by_key(|&index| status.get_listener_count(index));
                (Vec::from_iter(busiest), 1)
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

    pub(super) fn send_node_command(
        &mut self,
        now: HarnessTime,
        node_index: usize,
        command: NodeCommand,
    ) {
        use NodeCommand::*;
        let node = &mut self.nodes[node_index];
        match command {
            Kill | Terminate | TearWrite | Pause => node.is_down = true,
            Start { .. } => *node = NodeState { is_down: false, started_at: now },
            Resume => node.is_down = false,
            SetDiskDelay(_) | SetDiskFull(_) | StepWallClock { .. } => {}
        }
        self.actions.push_back(Action::Node { node_index, command });
    }
}
