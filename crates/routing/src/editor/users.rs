//! Operations on users and their headsets.

use super::*;
use crate::operation::{AddHeadset, AddUser, RevokeHeadset, UpdateUser};

impl Snapshot {
    pub(super) fn resolve_user(&self, name: &str) -> EditResult<UserId> {
        Ok(require_entity(self.find_user(name), EntityKind::User, name)?.id)
    }

    pub(super) fn edit_user(&mut self, id: UserId) -> &mut User {
        let user = Arc::make_mut(&mut self.users[&id]);
        user.changed_at = self.revision.version;
        user
    }

    /// Calls `edit` on the user's entry in each channel where the user has a speak right.
    fn edit_speakers(&mut self, user: UserId, edit: impl Fn(&mut Speaker)) {
        for channel in self.users[&user].channels.clone() {
            if self.channels[&channel].speakers.contains_key(&user) {
                edit(&mut self.edit_slice(channel).speakers[&user]);
            }
        }
    }

    pub(super) fn add_user(&mut self, operation: &AddUser) -> EditResult {
        self.created.user_count += 1;
        let id = UserId(self.created.user_count);
        let user = User {
            id,
            name: insert_name(&mut self.user_ids, EntityKind::User, &operation.name, id)?,
            site: self.resolve_optional_site(operation.site.as_deref())?,
            dispatcher: operation.dispatcher,
            unmuted_since: self.revision.version,
            changed_at: self.revision.version,
            ..User::default()
        };
        self.users.insert(id, Arc::new(user));
        Ok(())
    }

    pub(super) fn update_user(&mut self, operation: &UpdateUser) -> EditResult {
        let id = self.resolve_user(&operation.user)?;
        if let Some(name) = &operation.name {
            self.user_ids.remove(fold_name(&operation.user).as_str());
            let name = insert_name(&mut self.user_ids, EntityKind::User, name, id)?;
            self.edit_speakers(id, |speaker| speaker.name = name.clone());
            self.edit_user(id).name = name;
        }
        if operation.site.is_some() {
            self.edit_user(id).site = self.resolve_optional_site(operation.site.as_deref())?;
        }
        if let Some(dispatcher) = operation.dispatcher {
            self.edit_user(id).dispatcher = dispatcher;
        }
        Ok(())
    }

    pub(super) fn remove_user(&mut self, name: &str, edits: &mut RightEdits) -> EditResult {
        let id = self.resolve_user(name)?;
        for channel in self.users[&id].channels.clone() {
            self.remove_member(id, channel, edits);
        }
        self.users.remove(&id);
        self.user_ids.remove(fold_name(name).as_str());
        Ok(())
    }

    pub(super) fn set_muted(&mut self, name: &str, muted: bool) -> EditResult {
        let id = self.resolve_user(name)?;
        // A redundant unmute must not renew `speak_since`, which would end a burst in progress.
        if self.users[&id].muted == muted {
            return Ok(());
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
        if user.headsets.contains(&headset) {
            return Err(OperationError::DuplicateHeadset { user: user.name.to_string(), headset });
        }
        if user.headsets.len() >= MAX_HEADSETS_PER_USER {
            return Err(OperationError::TooManyHeadsets(user.name.to_string()));
        }
        user.headsets.push(headset);
        Ok(())
    }

    pub(super) fn revoke_headset(&mut self, operation: &RevokeHeadset) -> EditResult {
        let user = self.edit_user(self.resolve_user(&operation.user)?);
        let headset = HeadsetId(operation.headset);
        if !user.headsets.contains(&headset) {
            return Err(OperationError::UnknownHeadset { user: user.name.to_string(), headset });
        }
        user.headsets.retain(|enrolled| *enrolled != headset);
        Ok(())
    }
}
