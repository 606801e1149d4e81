//! Users and channels, as snapshots and views hold them.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};

use crate::{ChannelId, HeadsetId, Profile, RightId, Route, SiteId, SpeakRight, UserId, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum UserKind {
    Person = 0,
    /// A pooled headset, named by its label. It has no routes of its own, and acts as its holder.
    Device = 1,
    /// The voice of a console account. It has one headset for each sign-in session.
    Browser = 2,
}

impl std::fmt::Display for UserKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Person => "person",
            Self::Device => "pooled device",
            Self::Browser => "browser user",
        })
    }
}

/// The subject of a headset's certificate. See `journal/pooled-devices.md`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct User {
    pub id: UserId,
    pub kind: UserKind,
    /// Unique. While `shares_name` is set, it ends with the number: `Jan Berg (1001)`.
    pub name: Arc<str>,
    /// The employee number.
    pub number: Option<Arc<str>>,
    pub shares_name: bool,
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
    /// Counts the changes of the person's badge. Only control nodes hold the badge's hash.
    pub badge_serial: u32,
    /// Of a device: the person who is signed in.
    pub holder: Option<UserId>,
    /// Of a person: the pooled device that the person is signed in on.
    pub device: Option<UserId>,
    /// The last change to `holder` or `device`.
    pub holding_changed_at: Version,
    /// The user's private call, which is not in `channels`.
    pub call: Option<ChannelId>,
    /// Of a browser user: the sites of its account. Empty means all.
    pub sites: Vec<SiteId>,
    /// Of each headset that is not in `headset_profiles`. It also limits the user's routes.
    pub profile: Profile,
    pub headset_profiles: Vec<(HeadsetId, Profile)>,
    /// When relays stop serving the user's headsets, in Unix milliseconds.
    pub expires_at_ms: Option<i64>,
    /// Of a slot of a bridge's line.
    pub line: Option<Arc<crate::LineSlot>>,
    /// The last change to these fields, or to one of the user's speak rights.
    pub changed_at: Version,
    /// See [`Self::get_edit_version`]. `None` means `changed_at`.
    pub edited_at: Option<Version>,
}

impl User {
    /// Returns the last change that an operator's edit can conflict with. That excludes sign-ins,
    /// calls and patches.
    pub fn get_edit_version(&self) -> Version {
        self.edited_at.unwrap_or(self.changed_at)
    }

    /// Returns the user's right in [`ChannelId::RADIO_CHECK`].
    pub fn get_radio_check_right(&self) -> SpeakRight {
        let muted = self.muted || self.kind == UserKind::Device;
        SpeakRight { speak_since: self.unmuted_since, muted }
    }

    /// Returns `channels`, and then the call.
    pub fn iter_memberships(&self) -> impl Iterator<Item = ChannelId> {
        self.channels.iter().copied().chain(self.call)
    }

    /// Returns whether this is a browser user who only listens to `channel`, and so is not of its crew.
    pub fn is_monitoring(&self, channel: &ChannelSlice) -> bool {
        self.kind == UserKind::Browser
            && !channel.id.is_alert()
            && !channel.speakers.contains_key(&self.id)
    }

    /// Returns whether `sites` permits a route to a channel or person of `site`.
    pub fn may_reach_site(&self, site: Option<SiteId>) -> bool {
        self.sites.is_empty() || site.is_none_or(|site| self.sites.contains(&site))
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    pub caller: UserId,
    pub callee: UserId,
    pub is_answered: bool,
}

/// Another channel of the same patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PatchLink {
    pub channel: ChannelId,
    /// The version that connected the two channels.
    pub since: Version,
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
    /// Louder than all other speech, with no limit on a burst's duration. It implies `priority`.
    pub evacuation: bool,
    pub recorded: bool,
    /// Workers' pages may speak here although it is safety-critical.
    pub allows_pages: bool,
    /// Present if [`ChannelId::is_call`].
    pub call: Option<Call>,
    /// In id order.
    pub patches: Vec<PatchLink>,
    /// The newest `since` that `patches` has ever had.
    pub patched_at: Version,
    pub speakers: OrdMap<UserId, Speaker>,
    pub changed_at: Version,
}

impl ChannelSlice {
    pub fn get_speak_right(&self, user: UserId) -> Option<SpeakRight> {
        let speaker = self.speakers.get(&user)?;
        Some(SpeakRight { speak_since: speaker.speak_since, muted: speaker.muted })
    }

    /// Returns the channels whose members hear a frame of this channel with `route`: this one, and
    /// those that were patched to it when the burst began.
    pub fn iter_reached_channels(&self, route: &Route) -> impl Iterator<Item = ChannelId> {
        let crossed = self.patches.iter().filter(|link| route.grant >= link.since);
        std::iter::once(self.id).chain(crossed.map(|link| link.channel))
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

impl Channel {
    /// Returns what an operator sets on the channel itself, for comparison.
    pub fn collect_settings(&self) -> impl PartialEq {
        let flags = [
            self.priority,
            self.safety_critical,
            self.evacuation,
            self.recorded,
            self.allows_pages,
        ];
        (&self.name, self.site, flags, Vec::from_iter(self.patches.iter().map(|link| link.channel)))
    }
}

impl std::ops::Deref for Channel {
    type Target = ChannelSlice;

    fn deref(&self) -> &ChannelSlice {
        &self.slice
    }
}
