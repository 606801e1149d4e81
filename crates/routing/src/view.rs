//! A headset's slice of one snapshot.

use std::sync::Arc;

use crate::records::{SliceRecord, UserRecord};
use crate::*;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    /// The greatest `changed_at` in the slice, so an unrelated change leaves it as it is.
    pub revision: Revision,
    pub user: Arc<User>,
    /// In id order.
    pub channels: Vec<Arc<ChannelSlice>>,
    /// The channels that the user hears only through a patch, in id order.
    pub patched: Vec<Arc<ChannelSlice>>,
    pub call: Option<Arc<ChannelSlice>>,
}

/// A whole view, or its difference from an exact base.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ViewUpdate {
    #[prost(uint32, tag = 1)]
    lineage: u32,
    #[prost(uint64, tag = 2)]
    version: u64,
    #[prost(uint64, optional, tag = 3)]
    base_version: Option<u64>,
    /// Its channels include `patched_channels`.
    #[prost(message, required, boxed, tag = 4)]
    user: Box<UserRecord>,
    /// Only the channels that differ from the base.
    #[prost(message, repeated, tag = 5)]
    channels: Vec<SliceRecord>,
    #[prost(uint32, repeated, tag = 6)]
    patched_channels: Vec<u32>,
}

impl ViewUpdate {
    pub fn get_revision(&self) -> Revision {
        Revision::new(self.lineage, self.version)
    }

    /// Returns `None` for a whole view.
    pub fn get_base_revision(&self) -> Option<Revision> {
        self.base_version.map(|version| Revision::new(self.lineage, version))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyViewError {
    #[error("view {received} is not newer than the applied {current}")]
    Stale { current: Revision, received: Revision },
    /// The holder needs a whole view.
    #[error("view update needs the base {0}, which is not the applied view")]
    BaseMismatch(Revision),
    #[error("view update to {0} is inconsistent with its own channel list or version")]
    Inconsistent(Revision),
}

impl View {
    pub(crate) fn new(lineage: Lineage, user: Arc<User>, slices: Vec<Arc<ChannelSlice>>) -> Self {
        let version = slices.iter().map(|slice| slice.changed_at).fold(user.changed_at, Ord::max);
        let (channels, mut patched): (Vec<_>, Vec<_>) =
            slices.into_iter().partition(|slice| user.channels.contains(&slice.id));
        let call = patched.extract_if(.., |slice| Some(slice.id) == user.call).next();
        Self { revision: Revision { lineage, version }, user, channels, patched, call }
    }

    /// Returns everything that the user hears: channels, patched channels and the call.
    pub fn iter_slices(&self) -> impl Iterator<Item = &Arc<ChannelSlice>> {
        self.channels.iter().chain(&self.patched).chain(&self.call)
    }

    pub fn get_channel(&self, id: ChannelId) -> Option<&Arc<ChannelSlice>> {
        self.iter_slices().find(|channel| channel.id == id)
    }

    /// Returns the channels in which the user has a speak right, muted or not.
    pub fn iter_talk_channels(&self) -> impl Iterator<Item = &Arc<ChannelSlice>> {
        self.channels.iter().filter(|channel| channel.speakers.contains_key(&self.user.id))
    }

    pub fn get_speak_right(&self, talker: UserId, channel: ChannelId) -> Option<SpeakRight> {
        if channel == ChannelId::RADIO_CHECK {
            return (talker == self.user.id).then(|| self.user.get_radio_check_right());
        }
        self.get_channel(channel)?.get_speak_right(talker)
    }

    /// Returns the route for the user's own frames; `None` if muted or without a speak right.
    pub fn get_talk_route(&self, channel: ChannelId) -> Option<Route> {
        let (lineage, talker) = (self.revision.lineage, self.user.id);
        let right = self.get_speak_right(talker, channel).filter(|right| !right.muted)?;
        let patch_version = self.get_channel(channel).map(|slice| slice.patched_at);
        let grant = right.speak_since.max(patch_version.unwrap_or_default());
        Some(Route { lineage, talker, channel, grant })
    }

    /// Returns whether the user may continue a burst on `route`. The start of a patch changes
    /// [`Self::get_talk_route`], and leaves earlier routes valid.
    pub fn is_route_valid(&self, route: &Route) -> bool {
        let right = self.get_speak_right(route.talker, route.channel);
        evaluate_gate(self.revision, route, right, route.talker == self.user.id) == Verdict::Pass
    }

    /// Evaluates the gate with this view's user as the listener.
    pub fn check_gate(&self, route: &Route) -> Verdict {
        let is_member = self.get_channel(route.channel).is_some_and(|slice| {
            let mut reached = slice.iter_reached_channels(route);
            reached.any(|id| self.user.iter_memberships().any(|own| own == id))
        });
        let right = self.get_speak_right(route.talker, route.channel);
        evaluate_gate(
            self.revision,
            route,
            right,
            route.addresses_listener(self.user.id, is_member),
        )
    }

    /// Returns the update from `base` to this view; whole if `base` is absent or of another lineage.
    pub fn diff(&self, base: Option<&Self>) -> ViewUpdate {
        let base = base.filter(|base| base.revision.lineage == self.revision.lineage);
        let channels = self.iter_slices().filter_map(|channel| {
            let old = base.and_then(|base| base.get_channel(channel.id));
            let is_changed = old.is_none_or(|old| old.changed_at != channel.changed_at);
            is_changed.then(|| SliceRecord::new(channel, old.map(Arc::as_ref)))
        });
        let patched_channels = Vec::from_iter(self.patched.iter().map(|slice| slice.id.0));
        let mut user = Box::new(UserRecord::from(self.user.as_ref()));
        user.channels.extend(&patched_channels);
        user.channels.sort_unstable();
        ViewUpdate {
            lineage: self.revision.lineage.0,
            version: self.revision.version.0,
            base_version: base.map(|base| base.revision.version.0),
            user,
            channels: channels.collect(),
            patched_channels,
        }
    }

    /// Returns the view that follows `current`. It is never older than `current`.
    pub fn apply_update(
        current: Option<&Self>,
        update: &ViewUpdate,
    ) -> Result<Self, ApplyViewError> {
        let received = update.get_revision();
        let current_revision = current.map(|view| view.revision);
        if let Some(current) = current_revision.filter(|current| *current >= received) {
            return Err(ApplyViewError::Stale { current, received });
        }
        let base = match update.get_base_revision() {
            None => None,
            Some(base) if current_revision == Some(base) => current,
            Some(base) => return Err(ApplyViewError::BaseMismatch(base)),
        };
        let mut user = User::from(&*update.user);
        user.channels.truncate(MAX_CHANNELS_PER_USER);
        let ids = Vec::from_iter(user.iter_memberships());
        user.channels.retain(|id| !update.patched_channels.contains(&id.0));
        let channels = ids.iter().map(|id| {
            let old = base.and_then(|base| base.get_channel(*id));
            match update.channels.iter().find(|record| record.id == id.0) {
                Some(record) => Some(Arc::new(record.apply_to(old.map(Arc::as_ref)))),
                None => old.cloned(),
            }
        });
        channels
            .collect::<Option<_>>()
            .map(|channels| Self::new(received.lineage, Arc::new(user), channels))
            .filter(|view| view.revision == received)
            .ok_or(ApplyViewError::Inconsistent(received))
    }
}
