//! Merges a change with those that committed while it was being prepared.
//!
//! A roster names thousands of users, so under a stream of moves one of them has always changed
//! by the time that it commits.

use quayvox_routing::operation::{Join, Leave, Move};
use quayvox_routing::{Change, Operation, Snapshot, User};

use crate::{ConflictRule, Rejection, RejectionKind};

/// Returns the operations of `change` that `rule` lets apply to `snapshot`.
pub(super) fn merge_change(
    snapshot: &Snapshot,
    mut change: Change,
    base_version: u64,
    rule: ConflictRule,
) -> Result<Change, Rejection> {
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
        Some(user) => Err(RejectionKind::Conflict.with_message(format!(
            "user {:?} was changed at version {}, after base_version {base_version}; review that change first",
            user.name, user.changed_at
        ))),
        None => Ok(change),
    }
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
            let counts = [AnyChange, SameMembership, SkipSuperseded].map(|rule| {
                let merged = merge_change(&snapshot, roster.clone(), base.revision.version.0, rule);
                merged.ok().map(|change| change.operations.len())
            });
            assert_eq!(counts, expected_counts);
        }
    }
}
