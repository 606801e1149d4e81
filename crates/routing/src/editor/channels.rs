//! Operations on channels and their members.

use super::*;
use crate::operation::{AddChannel, Join, Leave, Move, UpdateChannel};

impl Snapshot {
    pub(super) fn resolve_channel(&self, name: &str) -> EditResult<ChannelId> {
        require_entity(self.channel_ids.get(&fold_name(name)), EntityKind::Channel, name)
    }

    fn resolve_member(&self, user: &str, channel: &str) -> EditResult<(UserId, ChannelId)> {
        let (member, channel_id) = (self.require_user(user)?, self.resolve_channel(channel)?);
        if !member.channels.contains(&channel_id) {
            return Err(OperationError::NotMember { user: user.into(), channel: channel.into() });
        }
        Ok((member.id, channel_id))
    }

    fn edit_channel(&mut self, id: ChannelId) -> &mut Channel {
        Arc::make_mut(&mut self.channels[&id])
    }

    pub(super) fn edit_slice(&mut self, id: ChannelId) -> &mut ChannelSlice {
        let version = self.revision.version;
        // The signed hash covers these versions, so every node and every replay must set them.
        if let Some(call) = id.is_call().then(|| self.channels[&id].call).flatten() {
            self.edit_user_status(call.caller);
            self.edit_user_status(call.callee);
        }
        let slice = Arc::make_mut(&mut self.edit_channel(id).slice);
        slice.changed_at = version;
        slice
    }

    pub(super) fn add_channel(&mut self, operation: &AddChannel) -> EditResult {
        let is_used = |id| self.channels.contains_key(&ChannelId(id));
        let count = &mut self.created.channel_count;
        let id = ChannelId(allocate_id(EntityKind::Channel, count, operation.id, is_used)?);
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
        if [operation.priority, operation.evacuation, operation.safety_critical]
            .contains(&Some(true))
        {
            self.check_external_memberships()?;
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
            |_| !operation.listen_only,
            edits,
        )
    }

    pub(super) fn leave_channel(
        &mut self,
        operation: &Leave,
        edits: &mut RightEdits,
    ) -> EditResult {
        let (user, channel) = self.resolve_member(&operation.user, &operation.channel)?;
        self.check_idle_slot(user, lines::SlotEdit::Leave(channel))?;
        self.remove_member(user, channel, edits);
        Ok(())
    }

    pub(super) fn move_user(&mut self, operation: &Move, edits: &mut RightEdits) -> EditResult {
        let (user, from) = self.resolve_member(&operation.user, &operation.from)?;
        let to = self.resolve_channel(&operation.to)?;
        if from == to {
            return Err(OperationError::SameChannel(operation.to.clone()));
        }
        self.move_member(user, [from, to], edits)
    }

    pub(super) fn move_member(
        &mut self,
        user: UserId,
        [from, to]: [ChannelId; 2],
        edits: &mut RightEdits,
    ) -> EditResult {
        let could_speak = self.remove_member(user, from, edits);
        self.insert_member(user, to, |can_speak| can_speak || could_speak, edits)
    }

    /// `may_speak` gets whether the user has the speak right already.
    pub(super) fn insert_member(
        &mut self,
        user: UserId,
        channel: ChannelId,
        may_speak: impl FnOnce(bool) -> bool,
        edits: &mut RightEdits,
    ) -> EditResult {
        let mut membership = self.edit_membership(user, channel);
        let Membership { user, channel, version } = &mut membership;
        if let Err(index) = user.channels.binary_search(&channel.id) {
            user.check_reach(&channel.name, channel.site)?;
            if user.channels.len() >= MAX_CHANNELS_PER_USER {
                return Err(OperationError::TooManyChannels(user.name.to_string()));
            }
            user.record_edit(*version);
            user.channels.insert(index, channel.id);
            channel.listeners.insert(user.id);
        }
        let external_user = (!user.get_capabilities().is_staff).then_some((user.id, channel.id));
        membership.set_speak_right(may_speak, edits);
        external_user.map_or(Ok(()), |(id, channel)| {
            self.check_idle_slot(id, lines::SlotEdit::Join(channel))?;
            self.check_memberships(id)
        })
    }

    /// Returns whether the user had the speak right.
    pub(super) fn remove_member(
        &mut self,
        user: UserId,
        channel: ChannelId,
        edits: &mut RightEdits,
    ) -> bool {
        let mut membership = self.edit_membership(user, channel);
        membership.user.record_edit(membership.version);
        membership.user.channels.retain(|id| *id != channel);
        membership.channel.listeners.remove(&user);
        membership.set_speak_right(|_| false, edits)
    }

    fn edit_membership(&mut self, user: UserId, channel: ChannelId) -> Membership<'_> {
        Membership {
            user: Arc::make_mut(&mut self.users[&user]),
            channel: Arc::make_mut(&mut self.channels[&channel]),
            version: self.revision.version,
        }
    }
}

/// A user and a channel that is no call, each looked up once: lookups are most of a roster's cost.
struct Membership<'a> {
    user: &'a mut User,
    channel: &'a mut Channel,
    version: Version,
}

impl Membership<'_> {
    /// An existing right keeps its `speak_since`. Returns whether there was one.
    fn set_speak_right(
        &mut self,
        may_speak: impl FnOnce(bool) -> bool,
        edits: &mut RightEdits,
    ) -> bool {
        let Self { user, channel, version } = self;
        let could_speak = channel.speakers.contains_key(&user.id);
        if may_speak(could_speak) == could_speak {
            return could_speak;
        }
        edits.record_edit(user.id, channel);
        user.record_edit(*version);
        let slice = Arc::make_mut(&mut channel.slice);
        slice.changed_at = *version;
        if could_speak {
            slice.speakers.remove(&user.id);
        } else {
            let (name, right_id) = (user.name.clone(), RightId::from_channel(slice.id));
            slice.speakers.insert(
                user.id,
                Speaker { name, right_id, speak_since: *version, muted: user.muted },
            );
        }
        could_speak
    }
}
