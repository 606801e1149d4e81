//! The implicit channel of an emergency. Relays derive it from the alerts that they hold, so it needs
//! no control majority. See `journal/emergency-voice.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::ordmap::{DiffItem, OrdMap};

use crate::records::SliceRecord;
use crate::*;

const ALERT_FLAG: u32 = 1 << 31;

impl ChannelId {
    /// Returns the channel that all alerts of `sender` share.
    pub const fn from_alert_sender(sender: UserId) -> Self {
        Self(ALERT_FLAG | sender.0)
    }

    /// Returns `None` unless this is the channel of an emergency.
    pub fn get_alert_sender(self) -> Option<UserId> {
        self.0.checked_sub(ALERT_FLAG).filter(|_| self.get_evacuated_site().is_none()).map(UserId)
    }

    pub fn is_emergency(self) -> bool {
        self.get_alert_sender().is_some()
    }

    /// Returns whether relays derive the channel, from an emergency or an evacuation.
    pub fn is_alert(self) -> bool {
        self.0 >= ALERT_FLAG
    }
}

impl Snapshot {
    /// Returns the alert channel of `sender`, on which `sender` and the dispatchers among `members`
    /// speak. It is always recorded, and outlasts the removal of `sender`.
    /// A snapshot that has it is fit only for forwarding, and no `User::channels` lists it.
    pub fn build_alert_channel(&self, sender: UserId, members: &BTreeSet<UserId>) -> Channel {
        let (id, user) = (ChannelId::from_alert_sender(sender), self.users.get(&sender));
        let name =
            format!("emergency of {}", user.map_or("a removed user", |user| &user.name)).into();
        let mut slice =
            ChannelSlice { id, name, priority: true, recorded: true, ..ChannelSlice::default() };
        let mut listeners = imbl::OrdSet::new();
        for user in members.iter().filter_map(|member| self.users.get(member)) {
            listeners.insert(user.id);
            if user.id == sender || user.dispatcher {
                let SpeakRight { speak_since, muted, .. } = user.get_radio_check_right();
                let (name, right_id) = (user.name.clone(), RightId::from_channel(id));
                slice.speakers.insert(user.id, Speaker { name, right_id, speak_since, muted });
            }
        }
        Channel { slice: slice.into(), site: None, listeners }
    }
}

/// One user's alert channels. A dispatcher can have thousands, so a clone shares its structure.
#[derive(Clone, Debug, Default)]
pub struct AlertSlices(OrdMap<ChannelId, Arc<ChannelSlice>>);

impl AlertSlices {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_slice(&self, id: ChannelId) -> Option<&Arc<ChannelSlice>> {
        self.0.get(&id)
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = ChannelId> {
        self.0.keys().copied()
    }

    /// `None` removes the channel. Returns whether anything has changed.
    pub fn set_slice(&mut self, id: ChannelId, slice: Option<&Arc<ChannelSlice>>) -> bool {
        let has_changed = self.get_slice(id) != slice;
        match slice {
            _ if !has_changed => {}
            Some(slice) => drop(self.0.insert(id, slice.clone())),
            None => drop(self.0.remove(&id)),
        }
        has_changed
    }

    /// Yields each channel that differs from `base`, with its slice unless it has been removed.
    /// It skips the parts that the two share.
    pub fn iter_changes<'a>(
        &'a self,
        base: &'a Self,
    ) -> impl Iterator<Item = (ChannelId, Option<&'a Arc<ChannelSlice>>)> {
        base.0.diff(&self.0).map(|item| match item {
            DiffItem::Add(id, slice) | DiffItem::Update { new: (id, slice), .. } => {
                (*id, Some(slice))
            }
            DiffItem::Remove(id, _) => (*id, None),
        })
    }
}

/// One user's alert channels, as one relay derived them at `revision`.
#[derive(Clone, Debug, Default)]
pub struct AlertChannels {
    pub revision: Revision,
    pub slices: AlertSlices,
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
        let mut update = AlertChannelUpdate {
            lineage: self.revision.lineage.0,
            version: self.revision.version.0,
            ..AlertChannelUpdate::default()
        };
        for (id, slice) in self.slices.iter_changes(&base.slices) {
            match slice {
                Some(slice) => update.changed_slices.push(SliceRecord::new(slice, None)),
                None => update.removed_channels.push(id.0),
            }
        }
        update
    }

    pub fn apply_update(&mut self, update: &AlertChannelUpdate) {
        self.revision = Revision::new(update.lineage, update.version);
        for id in &update.removed_channels {
            self.slices.0.remove(&ChannelId(*id));
        }
        let slices = update.changed_slices.iter().map(|record| record.apply_to(None));
        let slices = slices.filter(|slice| slice.id.is_alert());
        self.slices.0.extend(slices.map(|slice| (slice.id, Arc::new(slice))));
    }
}
