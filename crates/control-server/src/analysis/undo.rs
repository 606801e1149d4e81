//! Adapts an undo to later renames, and finds later changes that it would overwrite.

use std::collections::{BTreeSet, HashMap};

use quayvox_control::{AuditRecord, RosterScope};
use quayvox_routing::operation::{Join, Leave, Move, Mute, Unmute};
use quayvox_routing::{
    Affected, Applied, Channel, ChannelId, EntityKind, NameKey, Operation, SiteId, Snapshot, User,
    UserId, UserKind,
};

use super::name_ids::{NameIds, Reference, require_entity_name};
use super::name_translator::{NameTranslator, affects_names};
use super::topic_index::{Topic, list_defined_names};
use super::undo_projection::replay_related_changes;
use crate::state::NodeState;

/// Gives `inverse`, the operations that revert `record`, the current names of their entities.
/// It also stops them from overwriting later changes to other settings.
pub fn translate_inverse(
    state: &NodeState,
    record: &AuditRecord,
    inverse: &mut Vec<Operation>,
) -> Result<(), String> {
    for operation in inverse.iter() {
        if let Some(id) = operation.get_requested_id()
            && let Some((kind, ..)) = operation.get_name_change()
            && let Ok(name) = require_entity_name(&state.snapshot, kind, id, "")
        {
            return Err(format!("{kind} {name:?} was added again"));
        }
    }
    let references = Reference::collect_from(inverse).into_iter();
    let names = BTreeSet::from_iter(
        references.map(|Reference { kind, name, .. }| NameKey::new(kind, name)),
    );
    let revision = record.get_revision();
    let is_related =
        |operation: &Operation| list_defined_names(operation).iter().any(|key| names.contains(key));
    if state.has_all_records_after(record.get_revision())
        && !iter_later_changes(state, record, names.iter().cloned().map(Topic::Definition))
            .any(|operations| operations.iter().any(is_related))
    {
        return Ok(());
    }
    let snapshot = state.snapshot_cache.rebuild_snapshot(state, revision);
    let snapshot = snapshot.ok_or("a name or setting may have changed")?;
    omit_unchanged_settings(&snapshot, inverse);
    omit_signed_out_browsers(&snapshot, &state.snapshot, inverse);
    let ids = NameIds::from_operations(&snapshot, inverse);
    let mut translator = NameTranslator::new(ids, &state.snapshot);
    inverse.iter_mut().try_for_each(|operation| translator.translate_operation(operation))
}

/// Yields the operations of each change after `record` that may have one of `topics`.
fn iter_later_changes(
    state: &NodeState,
    record: &AuditRecord,
    topics: impl Iterator<Item = Topic>,
) -> impl Iterator<Item = Vec<Operation>> {
    let (revision, hashes) =
        (record.get_revision(), Vec::from_iter(topics.map(Topic::compute_hash)));
    let index = state.topic_index.load_segments(state);
    let records = state.audit.iter_selected(move |segment| {
        segment.get_last_revision() > revision && index.has_any_topic(segment, &hashes)
    });
    let records = records.filter(move |later| later.get_revision() > revision);
    records.map(|later| later.delta.decode_change().unwrap_or_default().operations)
}

/// A stored update restates all settings. This removes those that have the same value in `after`.
fn omit_unchanged_settings(after: &Snapshot, inverse: &mut [Operation]) {
    let get_site_name = |id: Option<SiteId>| id.map_or("", |id| &after.topology.sites[&id].name);
    // By the temporary name that an earlier operation has assigned.
    let (mut users, mut channels) = (HashMap::new(), HashMap::new());
    for operation in inverse {
        match operation {
            Operation::UpdateUser(update) => {
                let user = after.find_user(&update.user);
                if user.is_some_and(|user| update.name.as_deref() == Some(user.get_plain_name())) {
                    update.name = None;
                }
                let Some(user) = user.or(users.remove(&update.user)) else { continue };
                users.extend(update.name.clone().map(|name| (name, user)));
                update.site.take_if(|site| site == get_site_name(user.site));
                update.dispatcher.take_if(|value| *value == user.dispatcher);
            }
            Operation::UpdateChannel(update) => {
                update.name.take_if(|name| *name == update.channel);
                let channel =
                    after.find_channel(&update.channel).or(channels.remove(&update.channel));
                let Some(channel) = channel else { continue };
                channels.extend(update.name.clone().map(|name| (name, channel)));
                update.site.take_if(|site| site == get_site_name(channel.site));
                update.priority.take_if(|value| *value == channel.priority);
                update.safety_critical.take_if(|value| *value == channel.safety_critical);
            }
            _ => {}
        }
    }
}

/// A sign-out removes a browser user with its routes. This removes the operations on each one that
/// `after` has and `current` lacks, unless `inverse` has no others.
fn omit_signed_out_browsers(after: &Snapshot, current: &Snapshot, inverse: &mut Vec<Operation>) {
    let is_obsolete = |operation: &Operation| {
        let user = operation.get_user_name().and_then(|name| after.find_user(name));
        user.is_some_and(|user| {
            user.kind == UserKind::Browser && !current.users.contains_key(&user.id)
        })
    };
    if !inverse.iter().all(is_obsolete) {
        inverse.retain(|operation| !is_obsolete(operation));
    }
}

/// Describes a user of `inverse` that a later operation names. If that operation repeated a value,
/// the routes show no trace of it.
fn find_repeated_operation(
    state: &NodeState,
    record: &AuditRecord,
    inverse: &[Operation],
) -> Option<String> {
    let names = inverse.iter().filter_map(Operation::get_user_name);
    let keys = BTreeSet::from_iter(names.map(|name| NameKey::new(EntityKind::User, name)));
    iter_later_changes(state, record, keys.iter().cloned().map(Topic::Reference)).find_map(
        |operations| {
            let mut references = Reference::collect_from(&operations).into_iter();
            let user =
                references.find(|item| keys.contains(&NameKey::new(item.kind, item.name)))?;
            Some(format!("user {:?}", user.name))
        },
    )
}

/// Describes the first user or channel on which `inverse`, the operations that revert `record`,
/// would overwrite a later change.
pub fn find_undo_conflict(
    state: &NodeState,
    record: &AuditRecord,
    inverse: &[Operation],
) -> Option<String> {
    let suspect = inverse.iter().find_map(|operation| match operation {
        Operation::UpdateChannel(update) => Some(format!("channel {:?}", update.channel)),
        Operation::AllowPages(allowance) => Some(format!("channel {:?}", allowance.channel)),
        Operation::RemoveChannel(removal) => Some(format!("channel {:?}", removal.channel)),
        Operation::RemoveUser(removal) => {
            let user = state.snapshot.find_user(&removal.user)?;
            (user.changed_at > record.get_revision().version)
                .then(|| format!("user {:?}", user.name))
        }
        Operation::AddPatch(patch) => Some(format!("channel {:?}", patch.channels.first()?)),
        Operation::RemovePatch(removal) => Some(format!("channel {:?}", removal.channel)),
        _ => {
            let user = state.snapshot.find_user(operation.get_user_name()?)?;
            (user.get_edit_version() > record.get_revision().version)
                .then(|| format!("user {:?}", user.name))
        }
    });
    let suspect = suspect.or_else(|| find_repeated_operation(state, record, inverse))?;
    replay_later_changes(state, record, true).unwrap_or(Some(suspect))
}

/// The audit log lacks a version, as after a recovery from a relay's snapshot.
#[derive(Debug)]
pub(super) struct IncompleteHistory;

/// Checks each later version, because a change that was reverted and repeated is a conflict too.
/// Without `allows_projection`, it replays the whole rest of the log.
pub(super) fn replay_later_changes(
    state: &NodeState,
    record: &AuditRecord,
    allows_projection: bool,
) -> Result<Option<String>, IncompleteHistory> {
    let before = state.snapshot_cache.rebuild_snapshot(state, record.delta.get_base_revision());
    let before = before.ok_or(IncompleteHistory)?;
    let Applied { mut snapshot, affected, .. } =
        before.apply_delta(&record.delta).or(Err(IncompleteHistory))?;
    let undone = UndoneChange { before, after: snapshot.clone(), affected };
    if allows_projection
        && record.get_revision().lineage == state.snapshot.revision.lineage
        && state.has_all_records_after(record.get_revision())
        && let Ok(conflict) = replay_related_changes(state, &undone)
    {
        return Ok(conflict);
    }
    for later in state.audit.iter_from(record.get_revision()).skip(1) {
        // A forced recovery starts a lineage with the same routes.
        if later.get_revision().lineage != snapshot.revision.lineage {
            snapshot = snapshot.start_lineage(later.get_revision().lineage);
        }
        let applied = snapshot.apply_delta(&later.delta).or(Err(IncompleteHistory))?;
        let operations = later.delta.decode_change().unwrap_or_default().operations;
        if let Some(conflict) = (undone.find_conflict(&applied.affected, &applied.snapshot))
            .or_else(|| undone.find_repetition(&later, operations, snapshot))
        {
            return Ok(Some(conflict));
        }
        snapshot = applied.snapshot;
    }
    (snapshot.revision.version == state.snapshot.revision.version)
        .then_some(None)
        .ok_or(IncompleteHistory)
}

pub(super) struct UndoneChange {
    pub before: Snapshot,
    pub after: Snapshot,
    pub affected: Affected,
}

impl UndoneChange {
    /// `later` is the result of a later change, which has `affected`.
    pub fn find_conflict(&self, affected: &Affected, later: &Snapshot) -> Option<String> {
        let user = affected.users.iter().find(|id| {
            self.affected.users.binary_search(id).is_ok() && self.has_user_conflict(**id, later)
        });
        if let Some(id) = user {
            return Some(format!("user {:?}", self.after.users.get(id)?.name));
        }
        let mut channels = affected.channels.iter();
        let id = channels.find(|id| self.has_channel_conflict(**id, later))?;
        Some(format!("channel {:?}", self.after.channels.get(id)?.name))
    }

    /// Describes the first user or channel for which `operations` of `later`, which apply to `snapshot`,
    /// set a value that this change altered, even if it sets the same value.
    pub fn find_repetition(
        &self,
        later: &AuditRecord,
        operations: Vec<Operation>,
        mut snapshot: Snapshot,
    ) -> Option<String> {
        // An undo restates settings that it does not revert.
        if later.undone_version.is_some() {
            return None;
        }
        for operation in operations {
            let user = operation.get_user_name().and_then(|name| snapshot.find_user(name));
            let is_restated = (later.roster_scope.zip(user))
                .is_some_and(|(scope, user)| self.has_altered_membership(user.id, scope));
            if is_restated || self.sets_altered_value(&operation, &snapshot) == Some(true) {
                let references = Reference::collect_from(std::slice::from_ref(&operation));
                return references
                    .first()
                    .map(|Reference { kind, name, .. }| format!("{kind} {name:?}"));
            }
            if affects_names(&operation)
                && let Ok(applied) = snapshot.apply_change(&operation.into())
            {
                snapshot = applied.snapshot;
            }
        }
        None
    }

    /// Returns whether this change altered a membership of the user `id` that `scope` covers.
    fn has_altered_membership(&self, id: UserId, scope: RosterScope) -> bool {
        let [old, new] = [&self.before, &self.after].map(|snapshot| {
            let channels = snapshot
                .users
                .get(&id)
                .into_iter()
                .flat_map(|user| snapshot.iter_user_channels(user));
            let rights = channels.map(|channel| (channel.id, channel.speakers.contains_key(&id)));
            BTreeSet::from_iter(rights.filter(|(_, can_speak)| match can_speak {
                true => scope.sets_talk_channels,
                false => scope.sets_listen_channels,
            }))
        });
        old != new
    }

    /// `snapshot` resolves the names of `operation`. Returns `None` if one of its entities does not
    /// exist both before and after this change.
    fn sets_altered_value(&self, operation: &Operation, snapshot: &Snapshot) -> Option<bool> {
        let Self { before, after, .. } = self;
        let find_user = |name: &str| {
            let id = snapshot.find_user(name)?.id;
            before.users.get(&id).zip(after.users.get(&id))
        };
        let find_channel = |name: &str| {
            let id = snapshot.find_channel(name)?.id;
            before.channels.get(&id).zip(after.channels.get(&id))
        };
        let is_membership_altered = |user: &str, channel: &str| {
            find_user(user).zip(find_channel(channel)).is_some_and(|((user, _), (old, new))| {
                old.listeners.contains(&user.id) != new.listeners.contains(&user.id)
                    || old.speakers.contains_key(&user.id) != new.speakers.contains_key(&user.id)
            })
        };
        Some(match operation {
            Operation::Mute(Mute { user }) | Operation::Unmute(Unmute { user }) => {
                find_user(user).map(|(old, new)| old.muted != new.muted)?
            }
            Operation::Join(Join { user, channel, .. })
            | Operation::Leave(Leave { user, channel }) => is_membership_altered(user, channel),
            Operation::Move(Move { user, from, to }) => {
                is_membership_altered(user, from) || is_membership_altered(user, to)
            }
            Operation::UpdateUser(update) => {
                let (old, new) = find_user(&update.user)?;
                let sets_name = update.name.is_some() || update.number.is_some();
                let is_set = [sets_name, update.site.is_some(), update.dispatcher.is_some()];
                has_common_change([compare_users(old, new), is_set])
            }
            Operation::UpdateChannel(update) => {
                let (old, new) = find_channel(&update.channel)?;
                let is_set = [
                    update.name.is_some(),
                    update.site.is_some(),
                    update.priority.or(update.evacuation).is_some(),
                    update.safety_critical.is_some(),
                    update.recorded.is_some(),
                    false,
                    false,
                ];
                has_common_change([compare_channels(old, new), is_set])
            }
            Operation::AllowPages(allowance) => find_channel(&allowance.channel)
                .map(|(old, new)| old.allows_pages != new.allows_pages)?,
            Operation::AddPatch(patch) => {
                let channels =
                    Vec::from_iter(patch.channels.iter().filter_map(|name| find_channel(name)));
                channels.iter().any(|(old, new)| {
                    channels
                        .iter()
                        .any(|(other, _)| is_patched(new, other.id) && !is_patched(old, other.id))
                })
            }
            Operation::RemovePatch(removal) => {
                let (old, new) = find_channel(&removal.channel)?;
                old.patches.iter().any(|link| !is_patched(new, link.channel))
            }
            _ => false,
        })
    }

    fn has_channel_conflict(&self, id: ChannelId, later: &Snapshot) -> bool {
        match [&self.before, &self.after, later].map(|snapshot| snapshot.channels.get(&id)) {
            [Some(before), Some(after), Some(later)] => {
                has_common_change([before, later].map(|other| compare_channels(after, other)))
            }
            // The undo removes the channel.
            [None, Some(after), Some(later)] => {
                compare_channels(after, later).contains(&true) || after.listeners != later.listeners
            }
            [before, Some(after), None] => {
                before.is_none_or(|before| compare_channels(before, after).contains(&true))
            }
            [_, None, _] => false,
        }
    }

    fn has_user_conflict(&self, id: UserId, later: &Snapshot) -> bool {
        let (Some(after), Some(user)) = (self.after.users.get(&id), later.users.get(&id)) else {
            // The undo omits a browser user who has signed out.
            return self.after.users.get(&id).is_some_and(|user| user.kind != UserKind::Browser);
        };
        let get_membership = |snapshot: &Snapshot, channel: &ChannelId| {
            let channel = snapshot.channels.get(channel)?;
            channel.listeners.contains(&id).then(|| channel.speakers.contains_key(&id))
        };
        let differs_from_after = |snapshot, channel| {
            get_membership(snapshot, channel) != get_membership(&self.after, channel)
        };
        let Some(before) = self.before.users.get(&id) else {
            // The undo removes the user, which overwrites everything but a mute.
            let mut channels = after.channels.iter().chain(&user.channels);
            return compare_users(after, user).contains(&true)
                || (&after.headsets, after.device, after.badge_serial)
                    != (&user.headsets, user.device, user.badge_serial)
                || channels.any(|channel| differs_from_after(later, channel));
        };
        let mut channels = before.channels.iter().chain(&after.channels);
        // A later change may rely on a mute.
        (before.muted != after.muted && user.get_edit_version() > after.get_edit_version())
            || has_common_change([before, user].map(|other| compare_users(after, other)))
            || channels.any(|channel| {
                differs_from_after(&self.before, channel) && differs_from_after(later, channel)
            })
    }
}

/// Returns whether each independent setting differs.
fn compare_channels(left: &Channel, right: &Channel) -> [bool; 7] {
    let [left_patch, right_patch] =
        [left, right].map(|side| side.patches.iter().map(|link| link.channel));
    [
        left.name != right.name,
        left.site != right.site,
        (left.priority, left.evacuation) != (right.priority, right.evacuation),
        left.safety_critical != right.safety_critical,
        left.recorded != right.recorded,
        left_patch.ne(right_patch),
        left.allows_pages != right.allows_pages,
    ]
}

/// Returns whether each independent setting differs.
fn compare_users(left: &User, right: &User) -> [bool; 3] {
    [
        left.build_reference() != right.build_reference(),
        left.site != right.site,
        left.dispatcher != right.dispatcher,
    ]
}

fn is_patched(channel: &Channel, other: ChannelId) -> bool {
    channel.patches.iter().any(|link| link.channel == other)
}

fn has_common_change<const N: usize>([undone, later]: [[bool; N]; 2]) -> bool {
    undone.into_iter().zip(later).any(|(is_undone, is_changed)| is_undone && is_changed)
}
