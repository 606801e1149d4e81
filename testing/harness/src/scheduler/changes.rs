//! Routing changes, from their request to their result.

use std::time::Duration;

use quayvox_routing::operation::SizeSite;
use quayvox_routing::{Change, Operation};

use super::roster::OfflineStatus;
use super::{Action, ChangeOutcome, ChangeRequest, ScenarioScheduler, Task};
use crate::history::{ChangeRecord, OperationRecord};
use crate::population::{Member, Population};
use crate::time::HarnessTime;

/// The time from a move's or an unmute's acknowledgement until the user may start a burst.
const REACTION_TIME: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(super) enum PendingOperation {
    Move { member: Member, from: usize, to: usize },
    Mute { user_index: usize, until: HarnessTime },
    Unmute { user_index: usize },
    SetOfflineMember { user_index: usize, channel_index: usize, is_member: bool },
    SizeSite { site: usize, count: u32 },
}

impl PendingOperation {
    /// Returns the operation in the forms of the API and, if it changes a route, of the history.
    fn to_operation(self, population: &Population) -> (Operation, Option<OperationRecord>) {
        let get_user = |index: usize| (population.users[index].id, &population.users[index].name);
        match self {
            Self::Move { member: Member { user_index, can_speak, .. }, from, to } => {
                let (user, name) = get_user(user_index);
                let (from, to) = (&population.channels[from], &population.channels[to]);
                (
                    Operation::move_user(name, &from.name, &to.name),
                    Some(OperationRecord::Move { user, from: from.id, to: to.id, can_speak }),
                )
            }
            Self::SetOfflineMember { user_index, channel_index, is_member } => {
                let (user, name) = get_user(user_index);
                let channel = &population.channels[channel_index];
                let operation = if is_member {
                    Operation::join_channel(name, &channel.name, false)
                } else {
                    Operation::leave_channel(name, &channel.name)
                };
                (
                    operation,
                    Some(OperationRecord::SetMember { user, channel: channel.id, is_member }),
                )
            }
            Self::Mute { user_index, .. } => {
                let (user, name) = get_user(user_index);
                (Operation::mute_user(name), Some(OperationRecord::SetMuted { user, muted: true }))
            }
            Self::Unmute { user_index } => {
                let (user, name) = get_user(user_index);
                (
                    Operation::unmute_user(name),
                    Some(OperationRecord::SetMuted { user, muted: false }),
                )
            }
            Self::SizeSite { site, count } => {
                let site = population.site_names[site].clone();
                (SizeSite { site, relay_count: count }.into(), None)
            }
        }
    }

    fn get_site(self, population: &Population) -> usize {
        match self {
            Self::Move { member: Member { user_index, .. }, .. }
            | Self::Mute { user_index, .. }
            | Self::Unmute { user_index }
            | Self::SetOfflineMember { user_index, .. } => population.users[user_index].site,
            Self::SizeSite { site, .. } => site,
        }
    }
}

impl ScenarioScheduler {
    pub(super) fn request_change(&mut self, operations: Vec<PendingOperation>) {
        let (population, change_index) = (&self.history.population, self.history.changes.len());
        // Ids are never reused, so the first user's id distinguishes runs on one cluster.
        let run_id = (population.users[0].id, self.history.measured.start.0);
        self.history.changes.push(ChangeRecord {
            idempotency_key: format!("load-{}-{}-{change_index}", run_id.0, run_id.1),
            operations: operations
                .iter()
                .filter_map(|pending| pending.to_operation(population).1)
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
            site: pending[0].get_site(population),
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
            let user_index = match operation {
                PendingOperation::Move { member, .. } => member.user_index,
                PendingOperation::Mute { user_index, .. }
                | PendingOperation::Unmute { user_index } => user_index,
                PendingOperation::SizeSite { .. } => continue,
                PendingOperation::SetOfflineMember { user_index, is_member, .. } => {
                    self.roster.offline_users[user_index - self.roster.users.len()] =
                        if is_member == is_applied {
                            OfflineStatus::Member
                        } else {
                            OfflineStatus::Unassigned
                        };
                    continue;
                }
            };
            let user = &mut self.roster.users[user_index];
            if is_applied {
                user.ready_at = user.ready_at.max(now + REACTION_TIME);
            }
            match (operation, is_applied) {
                (PendingOperation::Move { member, from, to }, true) => {
                    user.has_pending_move = false;
                    self.roster.move_member(member, from, to);
                    if self.talk.get_channel(user_index) == Some(from) {
                        self.cancel_burst(now, user_index);
                    }
                }
                (
                    PendingOperation::SetOfflineMember { .. } | PendingOperation::SizeSite { .. },
                    _,
                ) => {}
                (PendingOperation::Move { .. }, false) => user.has_pending_move = false,
                (PendingOperation::Mute { until, .. }, true) => {
                    user.muted_until = Some(until.max(now));
                    self.cancel_burst(now, user_index);
                    self.tasks.push(until.max(now), Task::Unmute { user_index });
                }
                (PendingOperation::Unmute { .. }, false) => {
                    self.tasks.push(now + RETRY_DELAY, Task::Unmute { user_index });
                }
                (PendingOperation::Mute { .. }, false)
                | (PendingOperation::Unmute { .. }, true) => {
                    (user.is_mute_target, user.muted_until) = (false, None);
                }
            }
        }
    }
}
