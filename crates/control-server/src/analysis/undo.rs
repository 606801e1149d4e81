//! Adapts an undo to later renames, and finds later changes that it would overwrite.

use std::collections::BTreeSet;

use quayvox_control::AuditRecord;
use quayvox_routing::{Affected, Applied, ChannelId, NameKey, Operation, Snapshot, User, UserId};

use super::name_ids::{NameIds, Reference, list_name_changes};
use super::name_translator::NameTranslator;
use crate::state::NodeState;

/// Gives `inverse`, the operations that revert `record`, the current names of their entities.
pub fn translate_inverse(
    state: &NodeState,
    record: &AuditRecord,
    inverse: &mut [Operation],
) -> Result<(), String> {
    let references = Reference::collect_from(inverse).into_iter();
    let names = BTreeSet::from_iter(
        references.map(|Reference { kind, name, .. }| NameKey::new(kind, name)),
    );
    let revision = record.get_revision();
    let unrelated_records = (state.audit.iter_from(revision).skip(1)).take_while(|later| {
        !list_name_changes(later).iter().flatten().any(|key| names.contains(key))
    });
    if revision.version.0 + unrelated_records.count() as u64 == state.snapshot.revision.version.0 {
        return Ok(());
    }
    let snapshot = state.snapshot_cache.rebuild_snapshot(state, revision);
    let ids = NameIds::from_operations(&snapshot.ok_or("a name may have changed")?, inverse);
    let mut translator = NameTranslator::new(ids, &state.snapshot);
    inverse.iter_mut().try_for_each(|operation| translator.translate_operation(operation))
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
    })?;
    replay_later_changes(state, record).unwrap_or(Some(suspect))
}

/// The audit log lacks a version, as after a recovery from a relay's snapshot.
struct IncompleteHistory;

/// Checks each later version, because a change that was reverted and repeated is a conflict too.
fn replay_later_changes(
    state: &NodeState,
    record: &AuditRecord,
) -> Result<Option<String>, IncompleteHistory> {
    let before = state.snapshot_cache.rebuild_snapshot(state, record.delta.get_base_revision());
    let before = before.ok_or(IncompleteHistory)?;
    let Applied { mut snapshot, affected, .. } =
        before.apply_delta(&record.delta).or(Err(IncompleteHistory))?;
    let undone = UndoneChange { before, after: snapshot.clone(), affected };
    for later in state.audit.iter_from(record.get_revision()).skip(1) {
        let applied = snapshot.apply_delta(&later.delta).or(Err(IncompleteHistory))?;
        if let Some(conflict) = undone.find_conflict(&applied) {
            return Ok(Some(conflict));
        }
        snapshot = applied.snapshot;
    }
    (snapshot.revision == state.snapshot.revision).then_some(None).ok_or(IncompleteHistory)
}

struct UndoneChange {
    before: Snapshot,
    after: Snapshot,
    affected: Affected,
}

impl UndoneChange {
    fn find_conflict(&self, later: &Applied) -> Option<String> {
        let user = later.affected.users.iter().find(|id| {
            self.affected.users.binary_search(id).is_ok()
                && self.has_user_conflict(**id, &later.snapshot)
        });
        if let Some(id) = user {
            return Some(format!("user {:?}", self.after.users.get(id)?.name));
        }
        let mut channels = later.affected.channels.iter();
        let id = channels.find(|id| self.has_channel_conflict(**id, &later.snapshot))?;
        Some(format!("channel {:?}", self.after.channels.get(id)?.name))
    }

    fn has_channel_conflict(&self, id: ChannelId, later: &Snapshot) -> bool {
        let is_removed_by_undo = !self.before.channels.contains_key(&id);
        let [before, after, later] = [&self.before, &self.after, later].map(|snapshot| {
            let channel = snapshot.channels.get(&id)?;
            let members = is_removed_by_undo.then_some(&channel.listeners);
            Some((channel.collect_settings(), members))
        });
        before != after && after != later
    }

    fn has_user_conflict(&self, id: UserId, later: &Snapshot) -> bool {
        let (Some(after), Some(user)) = (self.after.users.get(&id), later.users.get(&id)) else {
            return true;
        };
        let get_settings = |user: &User| (user.build_reference(), user.site, user.dispatcher);
        let has_new_settings = get_settings(after) != get_settings(user);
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
            return has_new_settings
                || (&after.headsets, after.device, after.badge_serial)
                    != (&user.headsets, user.device, user.badge_serial)
                || channels.any(|channel| differs_from_after(later, channel));
        };
        let mut channels = before.channels.iter().chain(&after.channels);
        // A later change may rely on a mute.
        (before.muted != after.muted && user.get_edit_version() > after.get_edit_version())
            || (get_settings(before) != get_settings(after) && has_new_settings)
            || channels.any(|channel| {
                differs_from_after(&self.before, channel) && differs_from_after(later, channel)
            })
    }
}
