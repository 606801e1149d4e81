//! What a headset may do. See `journal/capabilities-and-guests.md`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::*;

const MAX_EXPIRY_DELAY_MS: i64 = 4 * 3_600_000;

/// A stored set of [`Capabilities`]. A headset gets its profile at enrolment, and keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, prost::Enumeration)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[repr(i32)]
pub enum Profile {
    Standard = 0,
    /// The worker's page, as a personal headset or a pooled device.
    Page = 1,
    /// A visitor's page.
    Guest = 2,
    /// A telephone or radio line of a bridge.
    Line = 3,
    /// An audio file that plays to a channel.
    Announcement = 4,
}

/// The part that a headset may have in a safety-critical channel, or in one that is patched to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SafetyAccess {
    Full,
    /// It speaks only where [`ChannelSlice::allows_pages`] is set.
    Listen,
    /// Its user cannot be a member.
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capabilities {
    pub safety_access: SafetyAccess,
    /// Its user is the port's own: it gets its crew's emergencies, and as a person it is on rosters and
    /// staff lists, and can have a number, a badge and the dispatcher right.
    pub is_staff: bool,
    /// Someone carries it at a site, and so is on that site's roll calls.
    pub is_worn: bool,
    /// It sounds the evacuation of the site whose relays it is near.
    pub hears_evacuations: bool,
    /// An operator enrols it, and it renews its own certificate, for which a rotation of the CA waits.
    /// Otherwise the session, bridge or control node that runs it gets its certificates.
    pub is_enrollable: bool,
    /// It can call anyone by name, and so learn who exists. Without this it can call only dispatch.
    pub sees_directory: bool,
    /// Its user has at most one channel and one headset, keeps its name, and never speaks with priority.
    pub is_confined: bool,
}

const STANDARD: Capabilities = Capabilities {
    safety_access: SafetyAccess::Full,
    is_staff: true,
    is_worn: true,
    hears_evacuations: true,
    is_enrollable: true,
    sees_directory: true,
    is_confined: false,
};
/// A console's voice, which [`UserKind::Browser`] implies.
const CONSOLE: Capabilities =
    Capabilities { is_worn: false, hears_evacuations: false, is_enrollable: false, ..STANDARD };
const EXTERNAL: Capabilities =
    Capabilities { safety_access: SafetyAccess::None, is_staff: false, ..STANDARD };
const HOSTED: Capabilities =
    Capabilities { is_worn: false, hears_evacuations: false, is_enrollable: false, ..EXTERNAL };

impl Profile {
    pub const fn get_capabilities(self) -> Capabilities {
        match self {
            Self::Standard => STANDARD,
            Self::Page => Capabilities { safety_access: SafetyAccess::Listen, ..STANDARD },
            Self::Guest => Capabilities { sees_directory: false, is_confined: true, ..EXTERNAL },
            Self::Line => Capabilities { hears_evacuations: true, ..HOSTED },
            Self::Announcement => HOSTED,
        }
    }

    /// For `#[serde(skip_serializing_if)]`.
    pub fn is_standard(&self) -> bool {
        *self == Self::Standard
    }

    /// Returns whether a headset may speak in `slice`, given its user's speak right. `find_slice`
    /// looks up the channels that are patched to it; an unknown one counts as safety-critical.
    #[inline]
    pub fn may_speak_in<'a>(
        self,
        slice: &'a ChannelSlice,
        find_slice: impl Fn(ChannelId) -> Option<&'a ChannelSlice>,
    ) -> bool {
        let access = self.get_capabilities().safety_access;
        let is_allowed = |slice: &ChannelSlice| {
            !slice.safety_critical || access == SafetyAccess::Listen && slice.allows_pages
        };
        access == SafetyAccess::Full
            || is_allowed(slice)
                && slice.patches.iter().all(|link| find_slice(link.channel).is_some_and(is_allowed))
    }
}

impl std::fmt::Display for Profile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Standard => "headset",
            Self::Page => "page",
            Self::Guest => "guest",
            Self::Line => "line",
            Self::Announcement => "announcement",
        })
    }
}

impl User {
    pub fn get_capabilities(&self) -> Capabilities {
        if self.kind == UserKind::Browser { CONSOLE } else { self.profile.get_capabilities() }
    }

    /// Returns whether this is a person of the port's own, and no guest, line or announcement.
    pub fn is_employee(&self) -> bool {
        self.kind == UserKind::Person && self.get_capabilities().is_staff
    }

    pub fn get_headset_profile(&self, headset: HeadsetId) -> Profile {
        let own = self.headset_profiles.iter().find(|(id, _)| *id == headset);
        own.map_or(self.profile, |(_, profile)| *profile)
    }

    /// `time_ms` is the cluster's time, in Unix milliseconds.
    pub fn has_expired(&self, time_ms: i64) -> bool {
        self.expires_at_ms.is_some_and(|expires_at_ms| time_ms >= expires_at_ms)
    }

    /// Like [`Self::has_expired`], but a wearer keeps access for a limited time while `is_in_danger`:
    /// during its own emergency, or an evacuation.
    pub fn has_access_ended(&self, time_ms: i64, is_in_danger: impl FnOnce() -> bool) -> bool {
        self.has_expired(time_ms)
            && (self.has_expired(time_ms - MAX_EXPIRY_DELAY_MS)
                || !(self.get_capabilities().is_worn && is_in_danger()))
    }
}

impl Snapshot {
    /// `subject` is the user or pooled device that the headset's certificate names.
    pub fn get_headset_profile(&self, subject: UserId, headset: HeadsetId) -> Profile {
        self.users.get(&subject).map_or(Profile::Standard, |user| user.get_headset_profile(headset))
    }

    /// Returns the guests, lines and announcements, and visits no other user.
    pub fn iter_external_users(&self) -> impl Iterator<Item = &Arc<User>> {
        self.external_users.iter().filter_map(|id| self.users.get(id))
    }

    /// Returns the profiles of the headsets that act as `user`.
    pub fn iter_headset_profiles(&self, user: &User) -> impl Iterator<Item = Profile> {
        self.iter_headsets(user).map(|(owner, headset)| self.get_headset_profile(owner, headset))
    }

    /// See [`Profile::may_speak_in`]. It is false for an unknown channel.
    pub fn may_speak_in(&self, profile: Profile, channel: ChannelId) -> bool {
        let find_slice = |id| self.channels.get(&id).map(|channel| &*channel.slice);
        find_slice(channel).is_some_and(|slice| profile.may_speak_in(slice, find_slice))
    }

    /// Returns whether a headset with `profile` may send on `route`, apart from the gate. A grant that
    /// this snapshot does not know may be from a patch with a safety-critical channel.
    #[inline]
    pub fn may_send_on(&self, profile: Profile, route: &Route) -> bool {
        // After `override_rights`, a right can be newer than the snapshot.
        let is_known_grant = || {
            let right = self.get_speak_right(route.talker, route.channel);
            let patched_at = self.channels[&route.channel].patched_at;
            route.lineage == self.revision.lineage
                && right.is_some_and(|right| {
                    route.grant <= self.revision.version.max(right.speak_since).max(patched_at)
                })
        };
        profile.get_capabilities().safety_access == SafetyAccess::Full
            || !route.channel.is_named()
            || self.may_speak_in(profile, route.channel) && is_known_grant()
    }
}

impl View {
    /// Returns whether [`View::profile`] lets the headset speak in `channel`, given a speak right.
    pub fn may_speak_in(&self, channel: ChannelId) -> bool {
        let find_slice = |id| self.get_channel(id).map(Arc::as_ref);
        find_slice(channel).is_none_or(|slice| self.profile.may_speak_in(slice, find_slice))
    }
}

/// Protobuf holds an enumeration as `i32`; JSON shows its name.
pub(crate) mod profile_name {
    use super::*;

    pub fn serialize<S: serde::Serializer>(value: &i32, serializer: S) -> Result<S::Ok, S::Error> {
        Profile::try_from(*value).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<i32, D::Error> {
        Profile::deserialize(deserializer).map(Into::into)
    }
}
