//! Merges a change with those that committed while it was being prepared.
//!
//! A roster names thousands of users, so under a stream of moves one of them has always changed
//! by the time that it commits.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_routing::operation::{Join, Leave, Move};
use quayvox_routing::{
    Change, EntityKind, Operation, Snapshot, User, Version, fold_name, summarize_operations,
};

use crate::{AuditRecord, ConflictRule, Rejection, RejectionKind, State};

/// The number of recent changes that are searched for a conflict.
const MAX_SEARCHED_RECORD_COUNT: usize = 10_000;

/// Returns the operations of `change` that `rule` lets apply to `state`.
pub(super) fn merge_change(
    state: &State,
    mut change: Change,
    base_version: u64,
    rule: ConflictRule,
) -> Result<Change, Rejection> {
    let snapshot = &state.snapshot;
    let (mut conflicting_user, mut skipped_user) = (None, None);
    change.operations.retain(|operation| {
        let user = operation.get_user_name().and_then(|name| snapshot.find_user(name));
        let Some(user) = user.filter(|user| user.changed_at.0 > base_version) else { return true };
        match (rule, compare_membership(snapshot, user, operation)) {
            (ConflictRule::SkipSuperseded, Overlap::Superseded) => {
                skipped_user = Some(user);
                return false;
            }
            (ConflictRule::AnyChange, _) | (_, Overlap::Superseded | Overlap::Possible) => {
                conflicting_user.get_or_insert(user);
            }
            (_, Overlap::None) => {}
        }
        true
    });
    match conflicting_user.or(skipped_user.filter(|_| change.operations.is_empty())) {
        Some(user) => {
            let record = state.find_audit_record(user.changed_at);
            Err(describe_conflict(EntityKind::User, &user.name, user.changed_at, record.as_deref()))
        }
        None => Ok(change),
    }
}

/// Fails if a membership that `change` names was edited after `base_version`. `merge_change` reads only
/// who is a member now, so it misses a change of the speak right, and a membership that was restored.
pub(super) fn check_membership_edits(
    state: &State,
    change: &Change,
    base_version: u64,
) -> Result<(), Rejection> {
    let mut memberships = BTreeSet::new();
    for operation in &change.operations {
        let user = operation.get_user_name().and_then(|name| state.snapshot.find_user(name));
        let Some(user) = user.filter(|user| user.changed_at.0 > base_version) else { continue };
        operation.visit_names(|kind, _, name| {
            if kind == EntityKind::Channel {
                memberships.insert((fold_name(&user.name), fold_name(name)));
            }
        });
    }
    let version_count = state.snapshot.revision.version.0.saturating_sub(base_version) as usize;
    let record_count =
        if memberships.is_empty() { 0 } else { version_count.min(MAX_SEARCHED_RECORD_COUNT) };
    for record in state.audit.iter().rev().take(record_count) {
        for operation in record.delta.decode_change().unwrap_or_default().operations {
            if let Operation::Leave(Leave { user, channel, .. })
            | Operation::Join(Join { user, channel, .. })
            | Operation::Move(Move { user, from: channel, .. }) = &operation
                && memberships.contains(&(fold_name(user), fold_name(channel)))
            {
                let version = record.get_revision().version;
                return Err(describe_conflict(EntityKind::User, user, version, Some(&record)));
            }
        }
    }
    Ok(())
}

/// Fails if `change` updates a channel whose settings have changed after `base_version`, or removes
/// one whose settings or members have.
pub(super) fn check_channel_edits(
    state: &State,
    change: &Change,
    base_version: u64,
) -> Result<(), Rejection> {
    let edits = change.operations.iter().filter_map(|operation| match operation {
        Operation::UpdateChannel(update) => Some((&update.channel, false)),
        Operation::RemoveChannel(removal) => Some((&removal.channel, true)),
        _ => None,
    });
    let edits = BTreeMap::from_iter(edits.filter_map(|(name, is_removal)| {
        Some((fold_name(name), (state.snapshot.find_channel(name)?, is_removal)))
    }));
    let mut unsearched_version = state.snapshot.revision.version.0;
    let record_count = unsearched_version.saturating_sub(base_version) as usize;
    let record_count =
        if edits.is_empty() { 0 } else { record_count.min(MAX_SEARCHED_RECORD_COUNT) };
    for record in state.audit.iter().rev().take(record_count) {
        let version = record.get_revision().version;
        if version.0 != unsearched_version {
            break;
        }
        unsearched_version -= 1;
        let mut conflicting = None;
        for operation in record.delta.decode_change().unwrap_or_default().operations {
            operation.visit_names(|kind, _, name| {
                if kind == EntityKind::Channel
                    && let Some(&(channel, is_removal)) = edits.get(&fold_name(name))
                    && (is_removal || operation.get_user_name().is_none())
                {
                    conflicting = Some(channel);
                }
            });
        }
        if let Some(channel) = conflicting {
            return Err(describe_conflict(
                EntityKind::Channel,
                &channel.name,
                version,
                Some(&record),
            ));
        }
    }
    // For the versions that were not searched, any change to the channel's slice counts.
    let mut channels = edits.values().map(|(channel, _)| channel);
    match channels.find(|channel| channel.changed_at.0.min(unsearched_version) > base_version) {
        Some(channel) => {
            Err(describe_conflict(EntityKind::Channel, &channel.name, channel.changed_at, None))
        }
        None => Ok(()),
    }
}

fn describe_conflict(
    kind: EntityKind,
    name: &str,
    version: Version,
    record: Option<&AuditRecord>,
) -> Rejection {
    let (mut author, mut action) = (String::new(), String::new());
    if let Some(record) = record {
        let mut operations = record.delta.decode_change().unwrap_or_default().operations;
        let folded_name = fold_name(name);
        operations.retain(|operation| {
            matches!(operation, Operation::RemoveChannel(_))
                || operation.has_name(kind, &folded_name)
        });
        author = format!(" by {}", record.actor);
        action = format!(" ({})", summarize_operations(&operations));
    }
    RejectionKind::Conflict.with_message(format!(
        "{kind} {name:?} was changed{author} at version {version}{action}; review that change first"
    ))
}

/// How a newer change to a user relates to an operation on that user.
enum Overlap {
    None,
    /// The user has already left the channel that the operation leaves.
    Superseded,
    Possible,
}

fn compare_membership(snapshot: &Snapshot, user: &User, operation: &Operation) -> Overlap {
    let is_member = |name: &str| {
        snapshot.find_channel(name).is_some_and(|channel| user.channels.contains(&channel.id))
    };
    let (source, destination) = match operation {
        Operation::Move(Move { from, to, .. }) => (Some(from), Some(to)),
        Operation::Leave(Leave { channel, .. }) => (Some(channel), None),
        Operation::Join(Join { channel, .. }) => (None, Some(channel)),
        _ => return Overlap::Possible,
    };
    if source.is_some_and(|name| !is_member(name)) {
        Overlap::Superseded
    } else if destination.is_some_and(|name| is_member(name)) {
        Overlap::Possible
    } else {
        Overlap::None
    }
}

#[cfg(test)]
mod tests {
    use quayvox_routing::Lineage;

    use super::*;

    #[test]
    fn a_restored_membership_or_a_changed_speak_right_is_a_conflict() {
        use crate::{ChangeCommand, Request};
        let mut setup = Vec::from(["A", "B", "C"].map(Operation::add_channel));
        setup.extend([Operation::add_user("Anna"), Operation::join_channel("Anna", "C", false)]);
        let base = Snapshot::new(Lineage(1)).apply_change(&Change::from_iter(setup)).unwrap();
        let mut state = State::new(&base.snapshot, "token");
        for (key, operation) in [
            ("1", Operation::join_channel("Anna", "A", false)),
            ("2", Operation::leave_channel("Anna", "A")),
            ("3", Operation::join_channel("Anna", "C", true)),
        ] {
            state.apply_request(&Request::new(key, &Change::from(operation))).unwrap();
        }
        for (key, operation, expected) in [
            ("A", Operation::join_channel("Anna", "A", false), Some(RejectionKind::Conflict)),
            ("B", Operation::join_channel("Anna", "B", false), None),
            ("C", Operation::leave_channel("Anna", "C"), Some(RejectionKind::Conflict)),
        ] {
            let command = ChangeCommand {
                base_version: Some(base.snapshot.revision.version.0),
                conflict_rule: ConflictRule::SameMembership.into(),
                ..ChangeCommand::new(&operation.into())
            };
            let result = state.apply_request(&Request::new(key, command));
            assert_eq!(result.err().map(|rejection| rejection.kind()), expected);
        }
    }

    #[test]
    fn only_a_change_to_the_same_membership_supersedes_an_operation() {
        let mut setup = Vec::from(["A", "B", "C"].map(Operation::add_channel));
        for user in ["Anna", "Bo"] {
            setup.extend([Operation::add_user(user), Operation::join_channel(user, "A", false)]);
        }
        let base = Snapshot::new(Lineage(1)).apply_change(&Change { operations: setup });
        let base = base.unwrap().snapshot;
        let roster =
            Change::from_iter(["Anna", "Bo"].map(|user| Operation::move_user(user, "A", "B")));
        let mute = quayvox_routing::operation::Mute { user: "Anna".into() };
        for (concurrent, expected_counts) in [
            (mute.into(), [None, Some(2), Some(2)]),
            (Operation::join_channel("Anna", "C", false), [None, Some(2), Some(2)]),
            (Operation::move_user("Anna", "A", "C"), [None, None, Some(1)]),
            (Operation::join_channel("Anna", "B", true), [None, None, None]),
        ] {
            use ConflictRule::*;
            let snapshot = base.apply_change(&concurrent.into()).unwrap().snapshot;
            let state = State { snapshot, ..State::default() };
            let counts = [AnyChange, SameMembership, SkipSuperseded].map(|rule| {
                let merged = merge_change(&state, roster.clone(), base.revision.version.0, rule);
                merged.ok().map(|change| change.operations.len())
            });
            assert_eq!(counts, expected_counts);
        }
    }
}
