//! Finds later changes that an undo would overwrite.

use std::cell::LazyCell;

use quayvox_control::AuditRecord;
use quayvox_routing::operation::{RemoveChannel, UpdateChannel};
use quayvox_routing::{ChannelId, Operation, Snapshot, User};

use crate::state::NodeState;

/// Describes the first user or channel on which `inverse`, the operations that revert `record`,
/// would overwrite a later change.
pub fn find_undo_conflict(
    state: &NodeState,
    record: &AuditRecord,
    inverse: &[Operation],
) -> Option<String> {
    let (current, version) = (&state.snapshot, record.get_revision().version);
    let history = LazyCell::new(|| {
        let before = state.checkpoints.rebuild_snapshot(state, record.delta.get_base_revision())?;
        let after = before.apply_delta(&record.delta).ok()?.snapshot;
        Some(History { before, after, current })
    });
    inverse.iter().find_map(|operation| match operation {
        Operation::UpdateChannel(UpdateChannel { channel, .. })
        | Operation::RemoveChannel(RemoveChannel { channel }) => {
            let is_removal = matches!(operation, Operation::RemoveChannel(_));
            let has_conflict =
                |history: &History| history.has_channel_conflict(channel, is_removal);
            history.as_ref().is_none_or(has_conflict).then(|| format!("channel {channel:?}"))
        }
        _ => {
            let user = current.find_user(operation.get_user_name()?)?;
            let has_conflict = user.changed_at > version
                && history.as_ref().is_none_or(|history| history.has_user_conflict(user));
            has_conflict.then(|| format!("user {:?}", user.name))
        }
    })
}

/// The snapshots around the change that is undone, and the current one.
struct History<'a> {
    before: Snapshot,
    after: Snapshot,
    current: &'a Snapshot,
}

impl History<'_> {
    fn has_channel_conflict(&self, name: &str, compares_members: bool) -> bool {
        let [after, current] = [&self.after, self.current].map(|snapshot| {
            let channel = snapshot.find_channel(name)?;
            let members = compares_members.then_some(&channel.listeners);
            Some((channel.id, channel.site, channel.priority, channel.safety_critical, members))
        });
        after != current
    }

    /// `user` is from the current snapshot, and has changed since `after`.
    fn has_user_conflict(&self, user: &User) -> bool {
        let Some(after) = self.after.users.get(&user.id).filter(|after| after.name == user.name)
        else {
            return true;
        };
        let get_settings = |user: &User| (user.name.clone(), user.site, user.dispatcher);
        let has_new_settings = get_settings(after) != get_settings(user);
        let get_membership = |snapshot: &Snapshot, id: &ChannelId| {
            let channel = snapshot.channels.get(id)?;
            channel.listeners.contains(&user.id).then(|| channel.speakers.contains_key(&user.id))
        };
        let differs_from_after =
            |snapshot, id| get_membership(snapshot, id) != get_membership(&self.after, id);
        let Some(before) = self.before.users.get(&user.id) else {
            // The undo removes the user, which overwrites everything but a mute.
            let mut channels = after.channels.iter().chain(&user.channels);
            return has_new_settings
                || after.headsets != user.headsets
                || channels.any(|id| differs_from_after(self.current, id));
        };
        let mut channels = before.channels.iter().chain(&after.channels);
        // Snapshots do not show a repeated mute, so any later change protects a mute.
        before.muted != after.muted
            || (get_settings(before) != get_settings(after) && has_new_settings)
            || channels.any(|id| {
                differs_from_after(&self.before, id) && differs_from_after(self.current, id)
            })
    }
}
