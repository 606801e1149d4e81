//! Operations that assign profiles, and the limits that capabilities put on all operations.

use super::*;
use crate::operation::{AddExternalUser, AllowPages, SetHeadsetProfile};

impl Snapshot {
    pub(super) fn add_external_user(&mut self, operation: &AddExternalUser) -> EditResult {
        let id = self.create_external_user(&operation.name, operation.profile())?;
        let site = self.resolve_optional_site(operation.site.as_deref())?;
        let user = self.edit_user(id);
        (user.site, user.expires_at_ms) = (site, operation.expires_at_ms);
        Ok(())
    }

    pub(super) fn create_external_user(
        &mut self,
        name: &str,
        profile: Profile,
    ) -> EditResult<UserId> {
        if profile.get_capabilities().is_staff {
            return Err(OperationError::UnexpectedProfile { name: name.into(), profile });
        }
        require_unused_name(self.find_user(name).is_some(), EntityKind::User, name)?;
        let id = self.create_user(UserKind::Person, name, None, None)?;
        self.edit_user(id).profile = profile;
        self.external_users.insert(id);
        Ok(id)
    }

    /// Relays read a profile when its headset attaches, so this belongs in the enrolment's change.
    pub(super) fn set_headset_profile(&mut self, operation: &SetHeadsetProfile) -> EditResult {
        let (headset, profile) = (HeadsetId(operation.headset), operation.profile());
        let id =
            self.resolve_user_of_kind(&operation.user, &[UserKind::Person, UserKind::Device])?;
        let user = self.edit_user(id);
        user.require_staff()?;
        if !profile.get_capabilities().is_staff {
            return Err(OperationError::UnexpectedProfile { name: user.name.to_string(), profile });
        } else if !user.headsets.contains(&headset) {
            return Err(OperationError::UnknownHeadset { user: user.name.to_string(), headset });
        }
        user.headset_profiles.retain(|(id, _)| *id != headset);
        user.headset_profiles.extend((profile != user.profile).then_some((headset, profile)));
        Ok(())
    }

    pub(super) fn allow_pages(&mut self, operation: &AllowPages) -> EditResult {
        let id = self.resolve_channel(&operation.channel)?;
        if self.channels[&id].allows_pages != operation.allowed {
            self.edit_slice(id).allows_pages = operation.allowed;
        }
        Ok(())
    }

    /// Fails if the capabilities of user `id` forbid its present memberships.
    pub(super) fn check_memberships(&self, id: UserId) -> EditResult {
        let user = &self.users[&id];
        let capabilities = user.get_capabilities();
        let mut channels = self.iter_user_channels(user);
        if capabilities.is_confined && user.channels.len() > 1 {
            return Err(user.build_confinement_error("has one channel; move it instead"));
        } else if capabilities.is_confined
            && channels.any(|channel| channel.priority && channel.speakers.contains_key(&id))
        {
            return Err(user.build_confinement_error("may only listen in a priority channel"));
        } else if capabilities.safety_access != SafetyAccess::None {
            return Ok(());
        }
        // A line's slot returns to this channel when its call ends.
        let line_channel = (user.line.as_ref().and_then(|slot| slot.line.target.channel))
            .and_then(|id| self.channels.get(&ChannelId(id)));
        let heard_ids = self.iter_user_channels(user).chain(line_channel).flat_map(|channel| {
            std::iter::once(channel.id).chain(channel.patches.iter().map(|link| link.channel))
        });
        match heard_ids.map(|id| &self.channels[&id]).find(|channel| channel.safety_critical) {
            Some(channel) => Err(OperationError::UnsupervisedMember {
                user: user.name.to_string(),
                profile: user.profile,
                channel: channel.name.to_string(),
            }),
            None => Ok(()),
        }
    }

    /// For a change of a patch, or of a channel's flags.
    pub(super) fn check_external_memberships(&self) -> EditResult {
        self.external_users.iter().try_for_each(|id| self.check_memberships(*id))
    }
}

impl User {
    pub(super) fn require_staff(&self) -> EditResult {
        if self.get_capabilities().is_staff {
            return Ok(());
        }
        Err(OperationError::UnexpectedProfile {
            name: self.name.to_string(),
            profile: self.profile,
        })
    }

    pub(super) fn build_confinement_error(&self, limit: &'static str) -> OperationError {
        OperationError::Confined { user: self.name.to_string(), profile: self.profile, limit }
    }
}
