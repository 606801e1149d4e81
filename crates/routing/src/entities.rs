//! Users and channels, as snapshots and views hold them.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};

use crate::{ChannelId, HeadsetId, RightId, SiteId, SpeakRight, UserId, Version};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct User {
    pub id: UserId,
    pub name: Arc<str>,
    /// The home site. A headset can attach at any site.
    pub site: Option<SiteId>,
    /// Receives the emergency alerts of the home site, or of all sites if there is none.
    pub dispatcher: bool,
    pub muted: bool,
    /// The version of the user's creation or last unmute.
    pub unmuted_since: Version,
    /// Enrolled and not revoked.
    pub headsets: Vec<HeadsetId>,
    /// The channels that the user hears, in id order.
    pub channels: Vec<ChannelId>,
    /// The id of the last ended speak right, until a successor takes it.
    pub ended_right_id: Option<RightId>,
    /// The last change to these fields, or to one of the user's speak rights.
    pub changed_at: Version,
}

impl User {
    /// Returns the user's right in [`ChannelId::RADIO_CHECK`].
    pub fn get_radio_check_right(&self) -> SpeakRight {
        SpeakRight { speak_since: self.unmuted_since, muted: self.muted }
    }
}

/// A member with a speak right. Name and mute are copied from the user, so that a slice is complete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Speaker {
    pub name: Arc<str>,
    pub right_id: RightId,
    pub speak_since: Version,
    pub muted: bool,
}

/// The part of a channel that is in each member's view. It omits the listeners, so a listen-only
/// join changes no other member's view.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChannelSlice {
    pub id: ChannelId,
    pub name: Arc<str>,
    /// Lowers other audio at the listener, and is shed last under overload.
    pub priority: bool,
    /// Members are warned when another member drops out.
    pub safety_critical: bool,
    pub speakers: OrdMap<UserId, Speaker>,
    pub changed_at: Version,
}

impl ChannelSlice {
    pub fn get_speak_right(&self, user: UserId) -> Option<SpeakRight> {
        let speaker = self.speakers.get(&user)?;
        Some(SpeakRight { speak_since: speaker.speak_since, muted: speaker.muted })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Channel {
    pub slice: Arc<ChannelSlice>,
    /// The site that administers the channel; members can be anywhere.
    pub site: Option<SiteId>,
    /// All members, speakers included.
    pub listeners: OrdSet<UserId>,
}

impl std::ops::Deref for Channel {
    type Target = ChannelSlice;

    fn deref(&self) -> &ChannelSlice {
        &self.slice
    }
}
