//! Operations on channels and their members.

use super::*;
use crate::operation::{AddChannel, Join, Leave, Move, UpdateChannel};

impl Snapshot {
    pub(super) fn resolve_channel(&self, name: &str) -> EditResult<ChannelId> {
        Ok(require_entity(self.find_channel(name), EntityKind::Channel, name)?.id)
    }

    fn resolve_member(&self, user: &str, channel: &str) -> EditResult<(UserId, ChannelId)> {
        let (user_id, channel_id) = (self.resolve_user(user)?, self.resolve_channel(channel)?);
        if !self.users[&user_id].channels.contains(&channel_id) {
            return Err(OperationError::NotMember { user: user.into(), channel: channel.into() });
        }
        Ok((user_id, channel_id))
    }

    fn edit_channel(&mut self, id: ChannelId) -> &mut Channel {
        Arc::make_mut(&mut self.channels[&id])
    }

    pub(super) fn edit_slice(&mut self, id: ChannelId) -> &mut ChannelSlice {
        let version = self.revision.version;
        // The signed hash covers these versions, so every node and every replay must set them.
        if let Some(call) = self.channels[&id].call {
            self.edit_user_status(call.caller);
            self.edit_user_status(call.callee);
        }
        let slice = Arc::make_mut(&mut self.edit_channel(id).slice);
        slice.changed_at = version;
        slice
    }

    pub(super) fn add_channel(&mut self, operation: &AddChannel) -> EditResult {
        self.created.channel_count += 1;
        let id = ChannelId(self.created.channel_count);
        let slice = Arc::new(ChannelSlice {
            id,
            name: insert_name(&mut self.channel_ids, EntityKind::Channel, &operation.name, id)?,
            priority: operation.priority || operation.evacuation,
            safety_critical: operation.safety_critical,
            evacuation: operation.evacuation,
            recorded: operation.recorded,
            changed_at: self.revision.version,
            ..ChannelSlice::default()
        });
        let site = self.resolve_optional_site(operation.site.as_deref())?;
        self.channels.insert(id, Arc::new(Channel { slice, site, listeners: Default::default() }));
        Ok(())
    }

    pub(super) fn update_channel(
        &mut self,
        operation: &UpdateChannel,
        edits: &mut RightEdits,
    ) -> EditResult {
        let id = self.resolve_channel(&operation.channel)?;
        if let Some(name) = &operation.name {
            self.channel_ids.remove(&fold_name(&operation.channel));
            self.edit_slice(id).name =
                insert_name(&mut self.channel_ids, EntityKind::Channel, name, id)?;
        }
        if operation.site.is_some() {
            self.edit_channel(id).site = self.resolve_optional_site(operation.site.as_deref())?;
            for member in self.channels[&id].listeners.clone() {
                self.end_unreachable_routes(member, edits);
            }
        }
        if let Some(priority) = operation.priority {
            let slice = self.edit_slice(id);
            (slice.priority, slice.evacuation) = (priority, priority && slice.evacuation);
        }
        if let Some(evacuation) = operation.evacuation {
            let slice = self.edit_slice(id);
            (slice.priority, slice.evacuation) = (slice.priority || evacuation, evacuation);
        }
        if let Some(recorded) = operation.recorded {
            self.edit_slice(id).recorded = recorded;
        }
        if let Some(safety_critical) = operation.safety_critical {
            self.edit_slice(id).safety_critical = safety_critical;
        }
        Ok(())
    }

    pub(super) fn remove_channel(&mut self, name: &str, edits: &mut RightEdits) -> EditResult {
        let id = self.resolve_channel(name)?;
        self.unlink_channel(id);
        for user in self.channels[&id].listeners.clone() {
            self.remove_member(user, id, edits);
        }
        self.channels.remove(&id);
        self.channel_ids.remove(&fold_name(name));
        Ok(())
    }

    pub(super) fn join_channel(&mut self, operation: &Join, edits: &mut RightEdits) -> EditResult {
        let user = self.resolve_routed_user(&operation.user)?;
        self.insert_member(
            user,
            self.resolve_channel(&operation.channel)?,
            !operation.listen_only,
            edits,
        )
    }

    pub(super) fn leave_channel(
        &mut self,
        operation: &Leave,
        edits: &mut RightEdits,
    ) -> EditResult {
        let (user, channel) = self.resolve_member(&operation.user, &operation.channel)?;
        self.remove_member(user, channel, edits);
        Ok(())
    }

    pub(super) fn move_user(&mut self, operation: &Move, edits: &mut RightEdits) -> EditResult {
        let (user, from) = self.resolve_member(&operation.user, &operation.from)?;
        let to = self.resolve_channel(&operation.to)?;
        if from == to {
            return Err(OperationError::SameChannel(operation.to.clone()));
        }
        let may_speak = [from, to].iter().any(|id| self.channels[id].speakers.contains_key(&user));
        self.remove_member(user, from, edits);
        self.insert_member(user, to, may_speak, edits)
    }

    fn insert_member(
        &mut self,
        user: UserId,
        channel: ChannelId,
        may_speak: bool,
        edits: &mut RightEdits,
    ) -> EditResult {
        if let Err(index) = self.users[&user].channels.binary_search(&channel) {
            self.check_reach(user, &self.channels[&channel].name, self.channels[&channel].site)?;
            let member = self.edit_user(user);
            if member.channels.len() >= MAX_CHANNELS_PER_USER {
                return Err(OperationError::TooManyChannels(member.name.to_string()));
            }
            member.channels.insert(index, channel);
            self.edit_channel(channel).listeners.insert(user);
        }
        self.set_speak_right(user, channel, may_speak, edits);
        Ok(())
    }

    pub(super) fn remove_member(
        &mut self,
        user: UserId,
        channel: ChannelId,
        edits: &mut RightEdits,
    ) {
        self.set_speak_right(user, channel, false, edits);
        self.edit_user(user).channels.retain(|id| *id != channel);
        self.edit_channel(channel).listeners.remove(&user);
    }

    /// An existing right keeps its `speak_since`.
    fn set_speak_right(
        &mut self,
        user: UserId,
        channel: ChannelId,
        may_speak: bool,
        edits: &mut RightEdits,
    ) {
        if self.channels[&channel].speakers.contains_key(&user) == may_speak {
            return;
        }
        edits.record_edit(user, &self.channels[&channel]);
        let right_id = RightId::from_channel(channel);
        let speak_since = self.revision.version;
        let member = self.edit_user(user);
        let speaker =
            Speaker { name: member.name.clone(), right_id, speak_since, muted: member.muted };
        let speakers = &mut self.edit_slice(channel).speakers;
        if may_speak {
            speakers.insert(user, speaker);
        } else {
            speakers.remove(&user);
        }
    }
}
