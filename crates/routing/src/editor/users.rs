//! Operations on users and their headsets.

use super::*;
use crate::operation::{AddHeadset, AddUser, RevokeHeadset, UpdateUser};

impl User {
    pub(super) fn record_edit(&mut self, version: Version) {
        (self.changed_at, self.edited_at) = (version, None);
    }
}

impl Snapshot {
    pub(super) fn resolve_user(&self, name: &str) -> EditResult<UserId> {
        Ok(self.require_user(name)?.id)
    }

    /// Only an employee matches `kinds` that are just [`UserKind::Person`].
    pub(super) fn resolve_user_of_kind(
        &self,
        name: &str,
        kinds: &[UserKind],
    ) -> EditResult<UserId> {
        match self.require_user(name)? {
            user if kinds == [user.kind] => user.require_staff().map(|()| user.id),
            user if kinds.contains(&user.kind) => Ok(user.id),
            user => Err(OperationError::WrongKind { name: user.name.to_string(), kind: user.kind }),
        }
    }

    /// Refuses a device, which has no routes of its own.
    pub(super) fn resolve_routed_user(&self, name: &str) -> EditResult<UserId> {
        self.resolve_user_of_kind(name, &[UserKind::Person, UserKind::Browser])
    }

    pub(super) fn edit_user(&mut self, id: UserId) -> &mut User {
        let user = Arc::make_mut(&mut self.users[&id]);
        user.record_edit(self.revision.version);
        user
    }

    /// Like [`Self::edit_user`], but keeps [`User::get_edit_version`].
    pub(super) fn edit_user_status(&mut self, id: UserId) -> &mut User {
        let edited_at = Some(self.users[&id].get_edit_version());
        let user = self.edit_user(id);
        user.edited_at = edited_at;
        user
    }

    /// Calls `edit` on the user's entry in each channel where the user has a speak right.
    pub(super) fn edit_speakers(&mut self, user: UserId, edit: impl Fn(&mut Speaker)) {
        for channel in self.users[&user].clone().iter_memberships() {
            if self.channels[&channel].speakers.contains_key(&user) {
                edit(&mut self.edit_slice(channel).speakers[&user]);
            }
        }
    }

    pub(super) fn create_user(
        &mut self,
        kind: UserKind,
        name: &str,
        number: Option<&str>,
        id: Option<u32>,
    ) -> EditResult<UserId> {
        if let Some(other) = self.find_user(name) {
            let may_share = [kind, other.kind] == [UserKind::Person; 2];
            require_unused_name(!may_share, EntityKind::User, name)?;
        }
        let is_used = |id| self.users.contains_key(&UserId(id));
        let id = UserId(allocate_id(EntityKind::User, &mut self.created.user_count, id, is_used)?);
        let user = User { id, kind, unmuted_since: self.revision.version, ..User::default() };
        self.users.insert(id, Arc::new(user));
        self.assign_user_name(id, name, number)?;
        Ok(id)
    }

    pub(super) fn add_user(&mut self, operation: &AddUser) -> EditResult {
        let number = operation.number.as_deref();
        let id = self.create_user(UserKind::Person, &operation.name, number, operation.id)?;
        let site = self.resolve_optional_site(operation.site.as_deref())?;
        let user = self.edit_user(id);
        (user.site, user.dispatcher) = (site, operation.dispatcher);
        user.badge_serial = operation.badge_serial;
        Ok(())
    }

    pub(super) fn update_user(
        &mut self,
        operation: &UpdateUser,
        edits: &mut RightEdits,
    ) -> EditResult {
        let kinds: &[_] = if operation.number.is_some() || operation.dispatcher == Some(true) {
            &[UserKind::Person]
        } else {
            &[UserKind::Person, UserKind::Device]
        };
        let id = self.resolve_user_of_kind(&operation.user, kinds)?;
        if operation.name.is_some() || operation.number.is_some() {
            let old = self.users[&id].clone();
            if old.get_capabilities().is_confined && operation.name.as_deref() != Some(&old.name) {
                return Err(old.build_confinement_error("keeps its name"));
            }
            // A client may send back the qualified name that it was shown.
            let name = operation.name.as_deref().filter(|name| *name != old.build_reference());
            let number = operation.number.as_deref().or(old.number.as_deref());
            self.release_user_name(id)?;
            self.assign_user_name(id, name.unwrap_or(old.get_plain_name()), number)?;
        }
        if operation.site.is_some() {
            self.edit_user(id).site = self.resolve_optional_site(operation.site.as_deref())?;
            if let Some(partner) = self.find_call_partner(&self.users[&id]) {
                self.end_unreachable_routes(partner.id, edits);
            }
        }
        if let Some(dispatcher) = operation.dispatcher {
            self.edit_user(id).dispatcher = dispatcher;
        }
        Ok(())
    }

    pub(super) fn remove_user(&mut self, name: &str, edits: &mut RightEdits) -> EditResult {
        let id = self.resolve_user(name)?;
        self.detach_user(id, edits)?;
        self.release_user_name(id)?;
        self.remove_user_record(id);
        Ok(())
    }

    /// Ends the holding, the call and the memberships of user `id`.
    pub(super) fn detach_user(&mut self, id: UserId, edits: &mut RightEdits) -> EditResult {
        if let Some(slot) = &self.users[&id].line {
            return Err(OperationError::InvalidLine(format!(
                "it belongs to line {:?}; drop the call, or let an admin remove the line",
                slot.line.name
            )));
        }
        self.end_holding(id);
        self.end_call(id);
        for channel in self.users[&id].channels.clone() {
            self.remove_member(id, channel, edits);
        }
        Ok(())
    }

    pub(super) fn remove_user_record(&mut self, id: UserId) {
        self.users.remove(&id);
        self.browser_users.remove(&id);
        self.external_users.remove(&id);
    }

    pub(super) fn set_muted(&mut self, name: &str, muted: bool) -> EditResult {
        let id = self.resolve_routed_user(name)?;
        // A redundant unmute must not renew `speak_since`, which would end a burst in progress.
        if self.users[&id].muted == muted {
            return Ok(());
        } else if muted {
            self.check_idle_slot(id, lines::SlotEdit::Mute)?;
        }
        let renewed_at = (!muted).then_some(self.revision.version);
        let user = self.edit_user(id);
        user.muted = muted;
        user.unmuted_since = renewed_at.unwrap_or(user.unmuted_since);
        self.edit_speakers(id, |speaker| {
            speaker.muted = muted;
            speaker.speak_since = renewed_at.unwrap_or(speaker.speak_since);
        });
        Ok(())
    }

    pub(super) fn add_headset(&mut self, operation: &AddHeadset) -> EditResult {
        let user = self.edit_user(self.resolve_user(&operation.user)?);
        let headset = HeadsetId(operation.headset);
        user.refuse_line_slot()?;
        if user.headsets.contains(&headset) {
            return Err(OperationError::DuplicateHeadset { user: user.name.to_string(), headset });
        }
        if user.headsets.len() >= MAX_HEADSETS_PER_USER {
            return Err(OperationError::TooManyHeadsets(user.name.to_string()));
        }
        if user.get_capabilities().is_confined && !user.headsets.is_empty() {
            return Err(user.build_confinement_error("works on one device"));
        }
        user.headsets.push(headset);
        Ok(())
    }

    pub(super) fn revoke_headset(&mut self, operation: &RevokeHeadset) -> EditResult {
        let user = self.edit_user(self.resolve_user(&operation.user)?);
        let headset = HeadsetId(operation.headset);
        user.refuse_line_slot()?;
        if !user.headsets.contains(&headset) {
            return Err(OperationError::UnknownHeadset { user: user.name.to_string(), headset });
        }
        user.headsets.retain(|enrolled| *enrolled != headset);
        user.headset_profiles.retain(|(id, _)| *id != headset);
        if let User { id, kind: UserKind::Device, .. } = *user
            && user.headsets.is_empty()
        {
            self.end_holding(id);
        }
        Ok(())
    }
}
