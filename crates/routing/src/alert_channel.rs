//! The implicit channel of an emergency. Relays derive it from the alerts that they hold, so it needs
//! no control majority. See `journal/emergency-voice.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::records::SliceRecord;
use crate::*;

const ALERT_FLAG: u32 = 1 << 31;

impl ChannelId {
    /// Returns the channel that all alerts of `sender` share.
    pub const fn from_alert_sender(sender: UserId) -> Self {
        Self(ALERT_FLAG | sender.0)
    }

    /// Returns `None` unless this is an alert channel.
    pub fn get_alert_sender(self) -> Option<UserId> {
        self.0.checked_sub(ALERT_FLAG).map(UserId)
    }

    pub fn is_alert(self) -> bool {
        self.get_alert_sender().is_some()
    }
}

impl Snapshot {
    /// Adds the alert channel of `sender`, on which `sender` and the dispatchers among `members`
    /// speak. It is recorded if any channel of `sender` is, and outlasts the removal of `sender`.
    /// Like `override_rights`, it makes the snapshot fit only for forwarding.
    pub fn add_alert_channel(&mut self, sender: UserId, members: &BTreeSet<UserId>) {
        let (id, user) = (ChannelId::from_alert_sender(sender), self.users.get(&sender));
        let name =
            format!("emergency of {}", user.map_or("a removed user", |user| &user.name)).into();
        let recorded =
            user.is_some_and(|user| self.iter_user_channels(user).any(|channel| channel.recorded));
        let mut slice =
            ChannelSlice { id, name, priority: true, recorded, ..ChannelSlice::default() };
        let mut listeners = imbl::OrdSet::new();
        for member in members {
            let Some(user) = self.users.get_mut(member).map(Arc::make_mut) else { continue };
            user.channels.insert(user.channels.partition_point(|other| *other < id), id);
            listeners.insert(user.id);
            if user.id == sender || user.dispatcher {
                let SpeakRight { speak_since, muted, .. } = user.get_radio_check_right();
                let (name, right_id) = (user.name.clone(), RightId::from_channel(id));
                slice.speakers.insert(user.id, Speaker { name, right_id, speak_since, muted });
            }
        }
        self.channels.insert(id, Arc::new(Channel { slice: slice.into(), site: None, listeners }));
    }

    pub fn collect_alert_channels(&self, user: &User) -> AlertChannels {
        let ids = user.channels.iter().filter(|id| id.is_alert());
        let slices = ids.map(|id| (*id, self.channels[id].slice.clone())).collect();
        AlertChannels { revision: self.revision, slices }
    }
}

/// One user's alert channels, as one relay derived them at `revision`.
#[derive(Clone, Debug, Default)]
pub struct AlertChannels {
    pub revision: Revision,
    pub slices: BTreeMap<ChannelId, Arc<ChannelSlice>>,
}

/// The difference from the previous `AlertChannels` on the same connection.
#[derive(Clone, PartialEq, prost::Message)]
pub struct AlertChannelUpdate {
    #[prost(uint32, tag = 1)]
    lineage: u32,
    #[prost(uint64, tag = 2)]
    version: u64,
    #[prost(message, repeated, tag = 3)]
    changed_slices: Vec<SliceRecord>,
    #[prost(uint32, repeated, tag = 4)]
    removed_channels: Vec<u32>,
}

impl AlertChannels {
    pub fn diff(&self, base: &Self) -> AlertChannelUpdate {
        let changed =
            self.slices.values().filter(|slice| base.slices.get(&slice.id) != Some(slice));
        let removed = base.slices.keys().filter(|id| !self.slices.contains_key(id));
        AlertChannelUpdate {
            lineage: self.revision.lineage.0,
            version: self.revision.version.0,
            changed_slices: changed.map(|slice| SliceRecord::new(slice, None)).collect(),
            removed_channels: removed.map(|id| id.0).collect(),
        }
    }

    pub fn apply_update(&mut self, update: &AlertChannelUpdate) {
        self.revision = Revision::new(update.lineage, update.version);
        for id in &update.removed_channels {
            self.slices.remove(&ChannelId(*id));
        }
        let slices = update.changed_slices.iter().map(|record| record.apply_to(None));
        self.slices.extend(
            slices.filter(|slice| slice.id.is_alert()).map(|slice| (slice.id, slice.into())),
        );
    }
}
