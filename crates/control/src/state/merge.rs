//! Merges a change with those that committed while it was being prepared.
//!
//! A roster names thousands of users, so under a stream of moves one of them has always changed
//! by the time that it commits.

mod later_edits;

use std::collections::BTreeMap;

use quayvox_routing::operation::{Join, Leave, Move};
use quayvox_routing::{
    Change, EntityKind, Operation, Snapshot, User, UserKind, Version, fold_name,
    summarize_operations,
};

use self::later_edits::LaterEdits;
use super::validation::reject_as_invalid;
use crate::{
    AuditRecord, ChangeCommand, Command, ConflictRule, Rejection, RejectionKind, Request, State,
};

/// The number of recent changes that are searched for a conflict.
const MAX_SEARCHED_RECORD_COUNT: usize = 10_000;

/// Returns the operations of `change` that apply to `state`, which is newer than `base_version`.
pub(super) fn rebase_change(
    state: &State,
    request: &Request,
    change: Change,
    base_version: u64,
    rule: ConflictRule,
) -> Result<Change, Rejection> {
    rebase_operations(state, request, change, base_version, (rule, true))
}

/// Like [`rebase_change`] for the `remainder` of a prepared `command`. The other operations name
/// no user who has changed since `base_version`, so only a changed name is a conflict for them.
pub(super) fn rebase_remainder(
    state: &State,
    request: &Request,
    command: &ChangeCommand,
    remainder: Change,
    base_version: u64,
) -> Result<Change, Rejection> {
    let edits = LaterEdits::collect(state, base_version)?;
    if edits.has_changed_names() {
        edits.check_names(&Change::decode(&command.change).map_err(reject_as_invalid)?)?;
    }
    rebase_operations(state, request, remainder, base_version, (command.conflict_rule(), false))
}

fn rebase_operations(
    state: &State,
    request: &Request,
    change: Change,
    base_version: u64,
    (rule, is_whole): (ConflictRule, bool),
) -> Result<Change, Rejection> {
    let compares_edits = rule != ConflictRule::AnyChange;
    let edits = compares_edits.then(|| LaterEdits::collect(state, base_version)).transpose()?;
    // Nobody reviews a schedule's conflict, and its retry would overwrite the same edits.
    if let (Some(edits), Some(Command::RunScheduled(_))) = (&edits, &request.command) {
        edits.check_names(&change)?;
        return merge_change(state, change, base_version, (rule, is_whole), |_| false);
    }
    let may_overlap =
        |operation: &Operation| edits.as_ref().is_none_or(|edits| edits.may_overlap(operation));
    let change = merge_change(state, change, base_version, (rule, is_whole), may_overlap)?;
    check_later_edits(state, &change, base_version, rule)?;
    edits.iter().try_for_each(|edits| edits.check_names(&change))?;
    check_holders_and_patches(state, &change, Version(base_version))?;
    Ok(change)
}

pub(super) fn check_later_edits(
    state: &State,
    change: &Change,
    base_version: u64,
    rule: ConflictRule,
) -> Result<(), Rejection> {
    check_channel_edits(state, change, base_version)?;
    if rule == ConflictRule::SameMembership {
        check_membership_edits(state, change, base_version)?;
    }
    Ok(())
}

/// Fails if `change` names a pooled device whose holder changed after `base_version`, or edits a
/// patch that gained a channel after it, or patches a channel that has left a patch since. None of
/// these advances an edit version.
fn check_holders_and_patches(
    state: &State,
    change: &Change,
    base_version: Version,
) -> Result<(), Rejection> {
    let snapshot = &state.snapshot;
    let check_version = |entity: Entity, version: Version| {
        if version <= base_version {
            return Ok(());
        }
        Err(describe_conflict(entity, version, state.find_audit_record(version).as_deref()))
    };
    let mut patched_channels = BTreeMap::new();
    for operation in &change.operations {
        let user = operation.get_user_name().and_then(|name| snapshot.find_user(name));
        if let Some(device) = user.filter(|user| user.kind == UserKind::Device) {
            check_version((EntityKind::User, &device.name), device.holding_changed_at)?;
        }
        // It would end both holdings.
        if let Operation::SignIn(sign_in) = operation {
            for party in user.into_iter().chain(snapshot.find_user(&sign_in.device)) {
                check_version((EntityKind::User, &party.name), party.holding_changed_at)?;
            }
        }
        if matches!(operation, Operation::AddPatch(_) | Operation::RemovePatch(_)) {
            let names = fold_channel_names(operation);
            for channel in names.iter().filter_map(|name| snapshot.find_channel(name)) {
                check_version((EntityKind::Channel, &channel.name), channel.patched_at)?;
                if matches!(operation, Operation::AddPatch(_)) && channel.changed_at > base_version
                {
                    patched_channels.insert(fold_name(&channel.name), &*channel.name);
                }
            }
        }
    }
    if patched_channels.is_empty() {
        return Ok(());
    }
    search_recent_changes(state, base_version.0, |operation| {
        let Operation::RemovePatch(removal) = operation else { return None };
        Some((EntityKind::Channel, *patched_channels.get(&fold_name(&removal.channel))?))
    })
}

/// Returns the operations of `change` that `rule` lets apply to `state`. `may_overlap` decides
/// each [`Overlap::Possible`]. With `is_whole`, omitting all of them is a conflict.
pub(super) fn merge_change(
    state: &State,
    mut change: Change,
    base_version: u64,
    (rule, is_whole): (ConflictRule, bool),
    may_overlap: impl Fn(&Operation) -> bool,
) -> Result<Change, Rejection> {
    let snapshot = &state.snapshot;
    let (mut conflicting_user, mut skipped_user) = (None, None);
    change.operations.retain(|operation| {
        let user = operation.get_user_name().and_then(|name| snapshot.find_user(name));
        let Some(user) = user.filter(|user| user.get_edit_version().0 > base_version) else {
            return true;
        };
        match (rule, compare_membership(snapshot, user, operation)) {
            (ConflictRule::SkipSuperseded, Overlap::Superseded) => {
                skipped_user = Some(user);
                return false;
            }
            (_, Overlap::Possible) if !may_overlap(operation) => {}
            (ConflictRule::AnyChange, _) | (_, Overlap::Superseded | Overlap::Possible) => {
                conflicting_user.get_or_insert(user);
            }
            (_, Overlap::None) => {}
        }
        true
    });
    match conflicting_user.or(skipped_user.filter(|_| is_whole && change.operations.is_empty())) {
        Some(user) => {
            let record = state.find_audit_record(user.get_edit_version());
            Err(describe_conflict(
                (EntityKind::User, &user.name),
                user.get_edit_version(),
                record.as_deref(),
            ))
        }
        None => Ok(change),
    }
}

/// Fails if a membership that `change` names was edited after `base_version`. `merge_change` reads only
/// who is a member now, so it misses a change of the speak right, and a membership that was restored.
fn check_membership_edits(
    state: &State,
    change: &Change,
    base_version: u64,
) -> Result<(), Rejection> {
    let snapshot = &state.snapshot;
    let mut users_by_name = BTreeMap::new();
    let mut users_by_channel = BTreeMap::<_, BTreeMap<_, _>>::new();
    for operation in &change.operations {
        let user = operation.get_user_name().and_then(|name| snapshot.find_user(name));
        let Some(user) = user.filter(|user| user.changed_at.0 > base_version) else { continue };
        let entity: Entity = (EntityKind::User, &user.name);
        for channel in fold_channel_names(operation) {
            users_by_name.insert(fold_name(&user.name), entity);
            users_by_channel.entry(channel).or_default().insert(fold_name(&user.name), entity);
        }
    }
    if users_by_name.is_empty() {
        return Ok(());
    }
    search_recent_changes(state, base_version, |operation| {
        // Older records may refer to the same membership by other names.
        match operation.get_name_change() {
            Some((EntityKind::User, _, name)) => users_by_name.get(&fold_name(name?)),
            Some((_, _, name)) => users_by_channel.get(&fold_name(name?))?.values().next(),
            None => {
                let name = operation.get_user_name()?;
                let name = fold_name(snapshot.find_user(name).map_or(name, |user| &user.name));
                let channels = fold_channel_names(operation);
                channels.iter().find_map(|channel| users_by_channel.get(channel)?.get(&name))
            }
        }
        .copied()
    })
}

/// How a change uses a channel. Each variant also has the conflicts of those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ChannelUse {
    /// Conflicts with a rename to its name.
    Reference,
    /// Conflicts with a change to its settings.
    Update,
    /// Conflicts with a change to its members.
    Removal,
}

/// Fails if a channel that `change` names has a conflicting change after `base_version`.
fn check_channel_edits(state: &State, change: &Change, base_version: u64) -> Result<(), Rejection> {
    let mut edits = BTreeMap::<String, (Entity, ChannelUse)>::new();
    for operation in &change.operations {
        let usage = match operation {
            Operation::UpdateChannel(_) | Operation::AllowPages(_) => ChannelUse::Update,
            Operation::RemoveChannel(_) => ChannelUse::Removal,
            _ => ChannelUse::Reference,
        };
        for name in fold_channel_names(operation) {
            // A rename advances `changed_at`; a change of the site or of a listener does not.
            if let Some(channel) = state.snapshot.find_channel(&name)
                && (usage != ChannelUse::Reference || channel.changed_at.0 > base_version)
            {
                let edit =
                    edits.entry(name).or_insert(((EntityKind::Channel, &channel.name), usage));
                edit.1 = edit.1.max(usage);
            }
        }
    }
    if edits.is_empty() {
        return Ok(());
    }
    search_recent_changes(state, base_version, |operation| {
        let min_usage = match operation {
            Operation::UpdateChannel(update) if update.name.is_some() => ChannelUse::Reference,
            _ if operation.get_user_name().is_none() => ChannelUse::Update,
            _ => ChannelUse::Removal,
        };
        fold_channel_names(operation).iter().find_map(|name| {
            let &(entity, usage) = edits.get(name)?;
            (usage >= min_usage).then_some(entity)
        })
    })
}

/// The kind and name of a user or channel that a change edits.
type Entity<'a> = (EntityKind, &'a str);

/// Fails if `find_conflict` returns an entity for an operation after `base_version`, or if one of
/// those versions cannot be searched.
fn search_recent_changes<'a>(
    state: &State,
    base_version: u64,
    mut find_conflict: impl FnMut(&Operation) -> Option<Entity<'a>>,
) -> Result<(), Rejection> {
    let mut records = state.audit.iter().rev().take(MAX_SEARCHED_RECORD_COUNT);
    for version in (base_version + 1..=state.snapshot.revision.version.0).rev().map(Version) {
        let record = records.next().filter(|record| record.get_revision().version == version);
        let change = record.as_ref().and_then(|record| record.delta.decode_change().ok());
        let change = change.ok_or_else(|| {
            RejectionKind::Conflict.with_message(format!(
                "version {base_version} is too old to check for conflicts; review the current routes first"
            ))
        })?;
        if let Some(entity) = change.operations.iter().find_map(&mut find_conflict) {
            return Err(describe_conflict(entity, version, record.as_deref()));
        }
    }
    Ok(())
}

fn fold_channel_names(operation: &Operation) -> Vec<String> {
    let mut names = Vec::new();
    operation.visit_names(|kind, _, name| {
        names.extend((kind == EntityKind::Channel).then(|| fold_name(name)));
    });
    names
}

fn describe_conflict(
    (kind, name): Entity,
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
        if !operations.is_empty() {
            action = format!(" ({})", summarize_operations(&operations));
        }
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

    const CONFLICT: Option<RejectionKind> = Some(RejectionKind::Conflict);

    /// Applies each of `operations` after version 1, at which Anna is a member of C.
    fn build_state(operations: impl IntoIterator<Item = Operation>) -> State {
        let mut setup = Vec::from(["A", "B", "C"].map(Operation::add_channel));
        setup.extend([Operation::add_user("Anna"), Operation::join_channel("Anna", "C", false)]);
        let base = Snapshot::new(Lineage(1)).apply_change(&Change::from_iter(setup)).unwrap();
        assert_eq!(base.snapshot.revision.version, Version(1));
        let mut state = State::new(&base.snapshot, "token");
        for (index, operation) in operations.into_iter().enumerate() {
            state
                .apply_request(&Request::new(index.to_string(), &Change::from(operation)))
                .unwrap();
        }
        state
    }

    fn submit_at_version_1(state: &State, operation: Operation) -> Option<RejectionKind> {
        let command = ChangeCommand {
            base_version: Some(1),
            conflict_rule: ConflictRule::SameMembership.into(),
            ..ChangeCommand::new(&operation.into())
        };
        let result = state.clone().apply_request(&Request::new("key", command));
        result.err().map(|rejection| rejection.kind())
    }

    #[test]
    fn a_restored_membership_or_a_changed_speak_right_is_a_conflict() {
        let state = build_state([
            Operation::join_channel("Anna", "A", false),
            Operation::leave_channel("Anna", "A"),
            Operation::join_channel("Anna", "C", true),
        ]);
        for (operation, expected) in [
            (Operation::join_channel("Anna", "A", false), CONFLICT),
            (Operation::join_channel("Anna", "B", false), None),
            (Operation::leave_channel("Anna", "C"), CONFLICT),
        ] {
            assert_eq!(submit_at_version_1(&state, operation), expected);
        }
    }

    fn rename_channel(channel: &str, name: &str) -> Operation {
        let (channel, name) = (channel.into(), Some(name.into()));
        quayvox_routing::operation::UpdateChannel { channel, name, ..Default::default() }.into()
    }

    #[test]
    fn a_join_to_a_channel_whose_name_has_passed_to_another_is_a_conflict() {
        let swap = [("A", "X"), ("B", "A"), ("X", "B")];
        let state = build_state(swap.map(|(channel, name)| rename_channel(channel, name)));
        for (channel, expected) in [("A", CONFLICT), ("C", None)] {
            let join = Operation::join_channel("Anna", channel, true);
            assert_eq!(submit_at_version_1(&state, join), expected);
        }
    }

    #[test]
    fn a_membership_edit_under_a_temporary_name_is_a_conflict() {
        use quayvox_routing::operation::UpdateUser;
        let rename_user = |user: &str, name: &str| {
            UpdateUser { user: user.into(), name: Some(name.into()), ..Default::default() }.into()
        };
        let join = |user, channel| Operation::join_channel(user, channel, true);
        for operations in [
            [rename_user("Anna", "Ann"), join("Ann", "C"), rename_user("Ann", "Anna")],
            [rename_channel("C", "D"), join("Anna", "D"), rename_channel("D", "C")],
        ] {
            let leave = Operation::leave_channel("Anna", "C");
            assert_eq!(submit_at_version_1(&build_state(operations), leave), CONFLICT);
        }
    }

    #[test]
    fn a_change_to_the_user_at_an_unsearchable_version_is_a_conflict() {
        let edit = Operation::join_channel("Anna", "C", true);
        let later_changes =
            (0..MAX_SEARCHED_RECORD_COUNT).map(|index| Operation::add_user(&index.to_string()));
        let trimmed = State { audit: Default::default(), ..build_state([edit.clone()]) };
        for state in [trimmed, build_state([edit].into_iter().chain(later_changes))] {
            let leave = Operation::leave_channel("Anna", "C");
            assert_eq!(submit_at_version_1(&state, leave), CONFLICT);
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
                let merged = merge_change(
                    &state,
                    roster.clone(),
                    base.revision.version.0,
                    (rule, true),
                    |_| true,
                );
                merged.ok().map(|change| change.operations.len())
            });
            assert_eq!(counts, expected_counts);
        }
    }
}
