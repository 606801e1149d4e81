//! One user's own rights, apart from any snapshot.

use std::sync::Arc;

use crate::records::{ChannelRecord, UserRecord};
use crate::*;

/// A user's headsets, memberships and speak rights. It names no other user.
#[derive(Clone, PartialEq, prost::Message)]
pub struct UserRights {
    #[prost(uint32, tag = 1)]
    lineage: u32,
    #[prost(message, required, tag = 2)]
    user: UserRecord,
    #[prost(message, repeated, tag = 3)]
    channels: Vec<ChannelRecord>,
}

impl UserRights {
    pub fn get_user(&self) -> UserId {
        UserId(self.user.id)
    }

    /// Returns the revision of the last change to these rights.
    pub fn get_revision(&self) -> Revision {
        Revision::new(self.lineage, self.user.changed_at)
    }

    /// Returns whether these rights changed after `revision`, in its lineage.
    pub fn follows_revision(&self, revision: Revision) -> bool {
        self.lineage == revision.lineage.0 && self.get_revision() > revision
    }
}

impl View {
    /// Returns the revision of the last change to the user's own rights.
    pub fn get_rights_revision(&self) -> Revision {
        Revision { version: self.user.changed_at, ..self.revision }
    }
}

impl Snapshot {
    pub fn extract_rights(&self, user: &User) -> UserRights {
        let channels = user
            .iter_memberships()
            .map(|id| ChannelRecord::for_member(&self.channels[&id], user.id));
        UserRights {
            lineage: self.revision.lineage.0,
            user: user.into(),
            channels: channels.collect(),
        }
    }

    /// Replaces one user's rights, and adds the channels that they need. The result keeps its
    /// revision, chain hash and name indexes, so it is only for forwarding.
    pub fn override_rights(&mut self, rights: &UserRights) {
        let mut user = User::from(&rights.user);
        for id in self.users.get(&user.id).iter().flat_map(|previous| previous.iter_memberships()) {
            let channel = Arc::make_mut(&mut self.channels[&id]);
            channel.listeners.remove(&user.id);
            Arc::make_mut(&mut channel.slice).speakers.remove(&user.id);
        }
        user.channels.clear();
        let call = user.call.take();
        for stated in rights.channels.iter().take(MAX_CHANNELS_PER_USER + 1).map(Channel::from) {
            match user.channels.binary_search(&stated.id) {
                _ if call == Some(stated.id) => user.call = call,
                Ok(_) => continue,
                Err(index) => user.channels.insert(index, stated.id),
            }
            let speaker = stated.speakers.get(&user.id).cloned();
            let channel = Arc::make_mut(self.channels.entry(stated.id).or_insert(stated.into()));
            channel.listeners.insert(user.id);
            if let Some(speaker) = speaker {
                Arc::make_mut(&mut channel.slice).speakers.insert(user.id, speaker);
            }
        }
        if let Some(device) = user.device.and_then(|id| self.users.get_mut(&id))
            && device.holding_changed_at < user.holding_changed_at
        {
            let device = Arc::make_mut(device);
            (device.holder, device.holding_changed_at) = (Some(user.id), user.holding_changed_at);
        }
        self.external_users.extend((!user.get_capabilities().is_staff).then_some(user.id));
        self.users.insert(user.id, Arc::new(user));
    }
}
