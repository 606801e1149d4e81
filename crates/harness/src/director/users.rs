//! Events that act on users: moves, mutes, restarts and roams, and the results of their changes.

use std::time::Duration;

use quayvox_routing::{Change, Operation};
use rand::RngExt;

use super::{Action, ChangeOutcome, ChangeRequest, Director, HeadsetCommand, Task};
use crate::history::{ChangeRecord, OperationRecord};
use crate::population::{Member, Population};
use crate::time::HarnessTime;

/// The time from a move's or an unmute's acknowledgement until the user may start a spurt.
const REACTION_TIME: Duration = Duration::from_millis(250);
/// The time from switching a headset on until its user may start a spurt.
const STARTUP_TIME: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(super) enum UserTask {
    Move { group_index: usize, user_count: usize },
    Mute { for_s: f64 },
    Restart { for_s: f64 },
    Roam { for_s: f64 },
}

#[derive(Clone, Copy)]
pub(super) enum PendingOperation {
    Move { member: Member, from: usize, to: usize },
    Mute { user_index: usize, until: HarnessTime },
    Unmute { user_index: usize },
}

impl PendingOperation {
    /// Returns the operation in the forms of the API and of the history.
    fn to_operation(self, population: &Population) -> (Operation, OperationRecord) {
        let spec = &population.users[self.get_user_index()];
        let (user, name) = (spec.id, &spec.name);
        match self {
            Self::Move { member: Member { can_speak, .. }, from, to } => {
                let (from, to) = (&population.channels[from], &population.channels[to]);
                (
                    Operation::move_user(name, &from.name, &to.name),
                    OperationRecord::Move { user, from: from.id, to: to.id, can_speak },
                )
            }
            Self::Mute { .. } => {
                (Operation::mute_user(name), OperationRecord::SetMuted { user, muted: true })
            }
            Self::Unmute { .. } => {
                (Operation::unmute_user(name), OperationRecord::SetMuted { user, muted: false })
            }
        }
    }

    fn get_user_index(self) -> usize {
        match self {
            Self::Move { member, .. } => member.user_index,
            Self::Mute { user_index, .. } | Self::Unmute { user_index } => user_index,
        }
    }
}

impl Director {
    /// Returns the number of targets for which no eligible user existed.
    pub(super) fn run_user_task(&mut self, now: HarnessTime, task: UserTask) -> usize {
        let target = match task {
            UserTask::Move { group_index, user_count } => {
                let moves: Vec<_> =
                    (0..user_count).map_while(|_| self.choose_move(group_index)).collect();
                let skipped_count = user_count - moves.len();
                if !moves.is_empty() {
                    self.request_change(moves);
                }
                return skipped_count;
            }
            UserTask::Mute { for_s } => self.mute_user(now.add_seconds(for_s)),
            UserTask::Restart { for_s } => self.restart_headset(now, now.add_seconds(for_s)),
            UserTask::Roam { for_s } => self.roam_headset(now, now.add_seconds(for_s)),
        };
        usize::from(target.is_none())
    }

    /// Returns a random eligible index below `count`.
    fn choose_index(
        &mut self,
        count: usize,
        is_eligible: impl Fn(&Self, usize) -> bool,
    ) -> Option<usize> {
        let draws: [usize; 16] = std::array::from_fn(|_| self.rng.random_range(0..count));
        let scan = (draws[0]..count).chain(0..draws[0]);
        draws.into_iter().chain(scan).find(|&index| is_eligible(self, index))
    }

    fn choose_user(&mut self, is_eligible: impl Fn(&Self, usize) -> bool) -> Option<usize> {
        self.choose_index(self.roster.users.len(), is_eligible)
    }

    fn choose_move(&mut self, group_index: usize) -> Option<PendingOperation> {
        let population = self.history.population.clone();
        let find_source = |director: &Self, user_index: usize| {
            let user = &director.roster.users[user_index];
            let mut channels = user.channel_indexes.iter().copied();
            channels.find(|&index| {
                !user.has_pending_move && population.channels[index].group_index == group_index
            })
        };
        let user_index =
            self.choose_user(|director, user| find_source(director, user).is_some())?;
        let from = find_source(self, user_index)?;
        let site = population.users[user_index].site;
        let channels = self.roster.group_channels[group_index].clone();
        let is_local =
            |index: usize| population.channels[index].site.is_none_or(|other| other == site);
        let offset = self
            .choose_index(channels.len(), |_, offset| {
                channels.start + offset != from && is_local(channels.start + offset)
            })
            .or_else(|| {
                self.choose_index(channels.len(), |_, offset| channels.start + offset != from)
            })?;
        self.roster.users[user_index].has_pending_move = true;
        let member = Member { user_index, can_speak: self.roster.can_speak(user_index, from) };
        Some(PendingOperation::Move { member, from, to: channels.start + offset })
    }

    pub(super) fn mute_user(&mut self, until: HarnessTime) -> Option<usize> {
        let is_free = |director: &Self, user: usize| !director.roster.users[user].is_mute_target;
        let user_index = self
            .choose_user(|director, user| {
                is_free(director, user) && director.talk.get_channel(user).is_some()
            })
            .or_else(|| self.choose_user(is_free))?;
        self.roster.users[user_index].is_mute_target = true;
        self.request_change(vec![PendingOperation::Mute { user_index, until }]);
        Some(user_index)
    }

    fn restart_headset(&mut self, now: HarnessTime, until: HarnessTime) -> Option<usize> {
        let user_index =
            self.choose_user(|director, user| director.roster.users[user].off_until < now)?;
        let user = &mut self.roster.users[user_index];
        (user.off_until, user.ready_at) = (until, until + STARTUP_TIME);
        self.cancel_spurt(now, user_index);
        self.send_headset_command(user_index, HeadsetCommand::PowerOff);
        let power_on = Action::Headset { user_index, command: HeadsetCommand::PowerOn };
        self.tasks.push(until, Task::Emit(power_on));
        Some(user_index)
    }

    fn roam_headset(&mut self, now: HarnessTime, until: HarnessTime) -> Option<usize> {
        let user_index = self.choose_user(|director, user_index| {
            let user = &director.roster.users[user_index];
            user.off_until.max(user.roaming_until) < now
        })?;
        self.roster.users[user_index].roaming_until = until;
        self.send_headset_command(user_index, HeadsetCommand::Roam { until });
        Some(user_index)
    }

    pub(super) fn request_change(&mut self, operations: Vec<PendingOperation>) {
        let (population, change_index) = (&self.history.population, self.history.changes.len());
        // Ids are never reused, so the first user's id distinguishes runs on one cluster.
        let run_id = (population.users[0].id, self.history.measured.start.0);
        self.history.changes.push(ChangeRecord {
            idempotency_key: format!("load-{}-{}-{change_index}", run_id.0, run_id.1),
            operations: operations
                .iter()
                .map(|pending| pending.to_operation(population).1)
                .collect(),
            requested_at: self.polled_at,
            attempt_count: 0,
            completed_at: None,
            outcome: ChangeOutcome::Unknown,
        });
        self.pending_changes.insert(change_index, operations);
        self.submit_change(change_index);
    }

    pub(super) fn submit_change(&mut self, change_index: usize) {
        let (population, pending) =
            (&self.history.population, &self.pending_changes[&change_index]);
        let record = &mut self.history.changes[change_index];
        record.attempt_count += 1;
        let operations = pending.iter().map(|pending| pending.to_operation(population).0).collect();
        self.actions.push_back(Action::SubmitChange(ChangeRequest {
            change_index,
            idempotency_key: record.idempotency_key.clone(),
            site: population.users[pending[0].get_user_index()].site,
            change: Change { operations },
        }));
    }

    /// Takes the result of one `Action::SubmitChange`.
    pub fn handle_change_result(
        &mut self,
        now: HarnessTime,
        change_index: usize,
        outcome: ChangeOutcome,
    ) {
        let record = &mut self.history.changes[change_index];
        // The refusal of a retry says nothing about the attempt that timed out.
        if outcome == ChangeOutcome::Unknown
            || (outcome == ChangeOutcome::Refused && record.attempt_count > 1)
        {
            return self.tasks.push(now + RETRY_DELAY, Task::RetryChange { change_index });
        }
        (record.completed_at, record.outcome) = (Some(now), outcome);
        self.tasks.push(now.max(self.polled_at), Task::CompleteChange { change_index });
    }

    pub(super) fn complete_change(&mut self, now: HarnessTime, change_index: usize) {
        let is_applied = self.history.changes[change_index].get_acknowledgement().is_some();
        for operation in self.pending_changes.remove(&change_index).unwrap_or_default() {
            let user_index = operation.get_user_index();
            let user = &mut self.roster.users[user_index];
            if is_applied {
                user.ready_at = user.ready_at.max(now + REACTION_TIME);
            }
            match (operation, is_applied) {
                (PendingOperation::Move { member, from, to }, true) => {
                    user.has_pending_move = false;
                    self.roster.move_member(member, from, to);
                    if self.talk.get_channel(user_index) == Some(from) {
                        self.cancel_spurt(now, user_index);
                    }
                }
                (PendingOperation::Move { .. }, false) => user.has_pending_move = false,
                (PendingOperation::Mute { until, .. }, true) => {
                    user.is_muted = true;
                    self.cancel_spurt(now, user_index);
                    self.tasks.push(until.max(now), Task::Unmute { user_index });
                }
                (PendingOperation::Unmute { .. }, false) => {
                    self.tasks.push(now + RETRY_DELAY, Task::Unmute { user_index });
                }
                (PendingOperation::Mute { .. }, false)
                | (PendingOperation::Unmute { .. }, true) => {
                    (user.is_mute_target, user.is_muted) = (false, false);
                }
            }
        }
    }
}
