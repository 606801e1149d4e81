//! Turns a scenario into timed actions for an executor, and records their results. It does no I/O.

mod action;
mod changes;
mod cluster_monitor;
mod evacuations;
mod events;
mod nodes;
mod roster;
mod talk;
#[cfg(test)]
pub(crate) mod tests;
mod users;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub use action::{
    Action, ChangeRequest, ClusterStatus, EvacuationOrder, HeadsetCommand, NodeCommand,
};
use changes::PendingOperation;

use crate::TimerQueue;
pub use crate::history::ChangeOutcome;
use crate::history::History;
use crate::network::NetworkFault;
use crate::population::Population;
use crate::random::{SeededRng, create_rng};
use crate::scenario::Scenario;
use crate::time::{HarnessTime, Interval};

/// The time before `warm_up_s`, in which the first bursts start.
const RAMP_UP: Duration = Duration::from_secs(1);
/// The time after measured time, in which frames in flight are played.
const COOL_DOWN: Duration = Duration::from_millis(500);
/// How long after measured time the scheduler waits for the results of pending changes.
const RESULT_TIMEOUT: Duration = Duration::from_secs(6);

enum Task {
    Emit(Action),
    StartInitialBurst { group_index: usize },
    PollGroup { group_index: usize },
    CompleteBurst { user_index: usize },
    RunStep { event_index: usize, step: Box<events::Step> },
    EndNodeFault { node_index: usize, command: NodeCommand },
    PauseSlowNode(nodes::Slowdown),
    StallNode(Box<nodes::RandomStalls>),
    ResumeSlowNode { node_index: usize },
    UpdateNetwork,
    OrderEvacuation { evacuation_index: usize },
    Unmute { user_index: usize },
    RetryChange { change_index: usize },
    CompleteChange { change_index: usize },
    PollCluster,
    ProbeLiveness,
    Finish,
}

pub struct ScenarioScheduler {
    history: History,
    rng: SeededRng,
    tasks: TimerQueue<Task>,
    actions: VecDeque<Action>,
    /// The `now` of the latest `poll_action`; tasks run at their deadlines, which may be earlier.
    polled_at: HarnessTime,
    roster: roster::Roster,
    talk: talk::TalkSchedule,
    nodes: Vec<nodes::NodeState>,
    monitor: cluster_monitor::ClusterMonitor,
    /// Each active fault, with its end.
    network_faults: Vec<(HarnessTime, NetworkFault)>,
    pending_changes: BTreeMap<usize, Vec<PendingOperation>>,
}

impl ScenarioScheduler {
    /// Call this once all online users are connected. Measured time begins `warm_up_s` + 1 s after `now`.
    pub fn new(scenario: &Scenario, population: Arc<Population>, now: HarnessTime) -> Self {
        let talk_start = now + RAMP_UP;
        let start = talk_start.add_seconds(scenario.warm_up_s);
        let end = start.add_seconds(scenario.duration_s);
        let mut scheduler = Self {
            // Another purpose string would change the targets and times of each seed's events.
            rng: create_rng(scenario.seed, "director", 0),
            tasks: TimerQueue::new(),
            actions: VecDeque::new(),
            polled_at: now,
            roster: roster::Roster::new(&population),
            talk: talk::TalkSchedule::new(scenario, &population, talk_start),
            nodes: vec![nodes::NodeState::default(); population.nodes.len()],
            monitor: Default::default(),
            network_faults: Vec::new(),
            pending_changes: BTreeMap::new(),
            history: History::new(scenario.clone(), population, Interval::new(start, end)),
        };
        scheduler.tasks.push(start, Task::Emit(Action::BeginMeasurement));
        scheduler.tasks.push(start, Task::PollCluster);
        scheduler.tasks.push(end, Task::Emit(Action::EndMeasurement));
        scheduler.tasks.push(end + COOL_DOWN, Task::Finish);
        if let Some(phase) = scheduler.history.get_liveness_phase() {
            scheduler.tasks.push(phase.start, Task::ProbeLiveness);
        }
        scheduler.schedule_initial_bursts(now);
        scenario.expand_events().iter().for_each(|event| scheduler.schedule_event(event));
        scheduler
    }

    pub fn get_measured_interval(&self) -> Interval {
        self.history.measured
    }

    /// Returns when `poll_action` is due again; `handle_change_result` may make it earlier.
    pub fn poll_timeout(&self) -> Option<HarnessTime> {
        self.tasks.peek_deadline()
    }

    /// Returns the next action that is due at `now`; call it until it returns `None`.
    pub fn poll_action(&mut self, now: HarnessTime, status: &dyn ClusterStatus) -> Option<Action> {
        self.polled_at = now;
        while self.actions.is_empty() {
            let (deadline, task) = self.tasks.pop_due(now)?;
            self.run_task(deadline, task, status);
        }
        self.actions.pop_front()
    }

    /// Returns one line for a progress display.
    pub fn format_progress(&self, now: HarnessTime) -> String {
        let duration_s = self.history.scenario.duration_s;
        let elapsed_s = (now - self.history.measured.start).as_secs_f64().min(duration_s);
        let user_indexes = 0..self.roster.users.len();
        let talker_count = user_indexes.filter_map(|index| self.talk.get_channel(index)).count();
        let last_event = self.history.events.iter().rfind(|event| event.at_s < elapsed_s);
        format!(
            "{elapsed_s:.0}/{duration_s} s, {talker_count} talking, {} changes, last event: {}",
            self.history.changes.len(),
            last_event.map_or("none", |event| &event.action)
        )
    }

    /// Returns the scheduler's part of the history.
    pub fn into_history(self) -> History {
        self.history
    }

    fn run_task(&mut self, now: HarnessTime, task: Task, status: &dyn ClusterStatus) {
        match task {
            Task::Emit(action) => self.actions.push_back(action),
            Task::StartInitialBurst { group_index } => {
                if !self.start_burst(now, group_index, false) {
                    self.start_burst(now, group_index, true);
                }
            }
            Task::PollGroup { group_index } => self.poll_group(now, group_index),
            Task::CompleteBurst { user_index } => self.complete_burst(now, user_index),
            Task::RunStep { event_index, step } => self.run_step(now, event_index, *step, status),
            Task::EndNodeFault { node_index, command } => {
                self.send_node_command(now, node_index, command)
            }
            Task::PauseSlowNode(slowdown) => self.pause_slow_node(now, slowdown),
            Task::StallNode(stalls) => self.stall_node(now, stalls),
            Task::ResumeSlowNode { node_index } => self.resume_slow_node(node_index),
            Task::UpdateNetwork => self.update_network(now),
            Task::OrderEvacuation { evacuation_index } => {
                self.order_evacuation(now, evacuation_index)
            }
            Task::Unmute { .. } if now >= self.history.measured.end => {}
            Task::Unmute { user_index } => {
                self.request_change(vec![PendingOperation::Unmute { user_index }])
            }
            Task::RetryChange { change_index } => self.submit_change(change_index),
            Task::CompleteChange { change_index } => self.complete_change(now, change_index),
            Task::PollCluster => {
                self.monitor.poll_status(now, status, &mut self.history);
                self.tasks.push(now + cluster_monitor::POLL_INTERVAL, Task::PollCluster);
            }
            Task::ProbeLiveness => {
                self.mute_user(now, None);
            }
            Task::Finish => {
                if self.pending_changes.is_empty()
                    || now >= self.history.measured.end + RESULT_TIMEOUT
                {
                    self.history.finished_at = now;
                    self.tasks = TimerQueue::new();
                    self.actions.push_back(Action::Finish);
                } else {
                    self.tasks.push(now + COOL_DOWN, Task::Finish);
                }
            }
        }
    }

    fn send_headset_command(&mut self, headset_index: usize, command: HeadsetCommand) {
        self.actions.push_back(Action::Headset { headset_index, command });
    }
}
