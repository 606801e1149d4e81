//! Which held-back operations of earlier runs a run depends on, and which it supersedes.

use std::collections::{BTreeMap, HashSet};

use quayvox_control::{RosterScope, ScheduledChange, SiteLimit};
use quayvox_routing::operation::{Join, Leave, Move};
use quayvox_routing::{ChannelId, Operation, Snapshot, UserId, describe_operation};

use super::MAX_SKIPPED_LINE_COUNT;
use crate::scheduled_work::{
    RunReport, apply_held_back, apply_prerequisites, encode_json, has_held_back,
};
use crate::state::NodeState;

/// Returns the schedules with held-back operations, in the order of their runs.
fn list_unconfirmed_runs(state: &NodeState) -> Vec<&ScheduledChange> {
    let schedules = state.schedules.records.values().map(AsRef::as_ref);
    let mut runs = Vec::from_iter(schedules.filter(|schedule| has_held_back(schedule)));
    runs.sort_by_key(|run| (run.result.as_ref().map(|result| result.time_ms), run.get_sort_key()));
    runs
}

/// If `batch` is valid only after held-back operations, returns the ids of their schedules, and
/// the routes after both.
pub fn find_prerequisites(
    state: &NodeState,
    batch: &[Operation],
) -> Option<(Vec<String>, Snapshot)> {
    let apply_after = |prerequisites: &[(&String, Vec<Operation>)]| {
        let earlier = prerequisites.iter().flat_map(|(_, operations)| operations);
        Some(state.snapshot.apply_change(&earlier.chain(batch).cloned().collect()).ok()?.snapshot)
    };
    let runs = list_unconfirmed_runs(state);
    if runs.is_empty() || batch.is_empty() || apply_after(&[]).is_some() {
        return None;
    }
    let mut snapshot = state.snapshot.clone();
    let mut prerequisites = Vec::from_iter(
        runs.iter().map(|run| (&run.id, apply_held_back(run, state, &mut snapshot, |_| ()))),
    );
    prerequisites.retain(|(_, operations)| !operations.is_empty());
    let mut after = apply_after(&prerequisites)?;
    for index in (0..prerequisites.len()).rev() {
        let removed = prerequisites.remove(index);
        match apply_after(&prerequisites) {
            Some(snapshot) => after = snapshot,
            None => prerequisites.insert(index, removed),
        }
    }
    Some((prerequisites.into_iter().map(|(id, _)| id.clone()).collect(), after))
}

/// The memberships that a run or a roster sets, at once or at its confirmation.
pub enum Assignments<'a> {
    /// The listed users, and the channels whose other members the roster takes out.
    Roster(HashSet<UserId>, &'a HashSet<ChannelId>, RosterScope),
    /// The people whom a sync has found employed, so that no earlier removal applies to them.
    Employees(&'a HashSet<UserId>),
    /// The user and the source channel of each move, and of each leave with a join.
    Moves(HashSet<(UserId, ChannelId)>),
}

impl Assignments<'_> {
    pub fn from_batch(snapshot: &Snapshot, batch: &[Operation]) -> Self {
        let joins = batch.iter().filter_map(|operation| match operation {
            Operation::Join(join) => Some(snapshot.find_user(&join.user)?.id),
            _ => None,
        });
        let joining_users = HashSet::<_>::from_iter(joins);
        let sources = batch.iter().filter_map(|operation| {
            find_membership(snapshot, operation).filter(|(user, _)| match operation {
                Operation::Leave(_) => joining_users.contains(user),
                _ => matches!(operation, Operation::Move(_)),
            })
        });
        Self::Moves(sources.collect())
    }

    fn supersedes_operation(&self, snapshot: &Snapshot, operation: &Operation) -> bool {
        if let (Self::Employees(users), Operation::RemoveUser(removal)) = (self, operation) {
            return snapshot.find_user(&removal.user).is_some_and(|user| users.contains(&user.id));
        }
        let Some((user, channel)) = find_membership(snapshot, operation) else { return false };
        match self {
            Self::Employees(_) => false,
            Self::Moves(sources) => {
                !matches!(operation, Operation::Join(_)) && sources.contains(&(user, channel))
            }
            Self::Roster(users, replaced_channels, scope) => {
                let enters_replaced_channel = find_new_membership(snapshot, operation)
                    .is_some_and(|(_, channel)| replaced_channels.contains(&channel));
                let is_listening = snapshot.get_speak_right(user, channel).is_none()
                    && match operation {
                        Operation::Join(join) => join.listen_only,
                        _ => snapshot.users[&user].channels.contains(&channel),
                    };
                (users.contains(&user) || enters_replaced_channel)
                    && if is_listening {
                        scope.sets_listen_channels
                    } else {
                        scope.sets_talk_channels
                    }
            }
        }
    }

    /// Returns `ScheduledRun::superseded_reports` for the runs that `is_selected` accepts. The
    /// reports name `source` as the cause.
    pub fn build_superseded_reports(
        &self,
        state: &NodeState,
        limit: SiteLimit,
        source: &str,
        is_selected: impl Fn(&ScheduledChange) -> bool,
    ) -> BTreeMap<String, Vec<u8>> {
        let runs = list_unconfirmed_runs(state).into_iter();
        let mut reports = BTreeMap::new();
        // The memberships that only a superseded move would have created.
        let mut cancelled_memberships = HashSet::new();
        for run in runs.filter(|run| is_selected(run)) {
            let mut report = RunReport::default();
            apply_held_back(run, state, &mut apply_prerequisites(run, state), |step| {
                let is_dependent = !matches!(step.operation, Operation::Join(_))
                    && find_membership(step.before, step.operation)
                        .is_some_and(|membership| cancelled_memberships.remove(&membership));
                let is_superseded = self.supersedes_operation(step.before, step.operation)
                    && limit.check_operation(step.before, step.operation).is_ok();
                if !(is_superseded || is_dependent) {
                    return;
                }
                cancelled_memberships.extend(
                    find_new_membership(step.before, step.operation)
                        .filter(|_| step.is_outstanding),
                );
                // One that is not outstanding would be again if its user returned to the channel.
                report.superseded_indexes.insert(step.index);
                if step.is_outstanding && report.skipped.len() < MAX_SKIPPED_LINE_COUNT {
                    let description = describe_operation(step.operation);
                    report.skipped.push(format!("{description}: superseded by {source}"));
                }
            });
            let is_changed = !report.superseded_indexes.is_empty();
            reports.extend(is_changed.then(|| (run.id.clone(), encode_json(&report).into())));
        }
        reports
    }
}

/// Returns the membership that a join sets, or that a leave or a move ends.
fn find_membership(snapshot: &Snapshot, operation: &Operation) -> Option<(UserId, ChannelId)> {
    match operation {
        Operation::Join(Join { user, channel, .. })
        | Operation::Leave(Leave { user, channel })
        | Operation::Move(Move { user, from: channel, .. }) => {
            Some((snapshot.find_user(user)?.id, snapshot.find_channel(channel)?.id))
        }
        _ => None,
    }
}

/// Returns the membership that a move creates.
fn find_new_membership(snapshot: &Snapshot, operation: &Operation) -> Option<(UserId, ChannelId)> {
    let Operation::Move(Move { user, to, .. }) = operation else { return None };
    let (user, channel) = (snapshot.find_user(user)?, snapshot.find_channel(to)?.id);
    (!user.channels.contains(&channel)).then_some((user.id, channel))
}
