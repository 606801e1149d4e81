//! Protobuf forms of users and channel slices.

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use crate::*;

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct UserRecord {
    #[prost(uint32, tag = 1)]
    pub id: u32,
    #[prost(string, tag = 2)]
    name: String,
    #[prost(uint32, optional, tag = 3)]
    site: Option<u32>,
    #[prost(bool, tag = 4)]
    dispatcher: bool,
    #[prost(bool, tag = 5)]
    muted: bool,
    #[prost(uint64, tag = 6)]
    unmuted_since: u64,
    #[prost(uint32, repeated, tag = 7)]
    headsets: Vec<u32>,
    #[prost(uint32, repeated, tag = 8)]
    pub channels: Vec<u32>,
    #[prost(uint64, tag = 9)]
    pub changed_at: u64,
    #[prost(message, optional, tag = 10)]
    ended_right_id: Option<RightIdRecord>,
    #[prost(enumeration = "UserKind", tag = 11)]
    kind: i32,
    #[prost(string, optional, tag = 12)]
    number: Option<String>,
    #[prost(bool, tag = 13)]
    shares_name: bool,
    #[prost(uint32, optional, tag = 14)]
    holder: Option<u32>,
    #[prost(uint32, optional, tag = 15)]
    device: Option<u32>,
    #[prost(uint64, tag = 16)]
    holding_changed_at: u64,
    #[prost(uint32, optional, tag = 17)]
    call: Option<u32>,
    #[prost(uint32, repeated, tag = 18)]
    sites: Vec<u32>,
    #[prost(uint32, tag = 19)]
    badge_serial: u32,
    #[prost(uint64, optional, tag = 20)]
    edited_at: Option<u64>,
    #[prost(message, optional, boxed, tag = 320)]
    line: Option<Box<LineSlot>>,
    #[prost(enumeration = "Profile", tag = 280)]
    profile: i32,
    #[prost(message, repeated, tag = 281)]
    headset_profiles: Vec<HeadsetProfileRecord>,
    #[prost(int64, optional, tag = 282)]
    expires_at_ms: Option<i64>,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
struct HeadsetProfileRecord {
    #[prost(uint32, tag = 1)]
    headset: u32,
    #[prost(enumeration = "Profile", tag = 2)]
    profile: i32,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
struct CallRecord {
    #[prost(uint32, tag = 1)]
    caller: u32,
    #[prost(uint32, tag = 2)]
    callee: u32,
    #[prost(bool, tag = 3)]
    is_answered: bool,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
struct PatchLinkRecord {
    #[prost(uint32, tag = 1)]
    channel: u32,
    #[prost(uint64, tag = 2)]
    since: u64,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
struct RightIdRecord {
    #[prost(uint64, tag = 1)]
    created_at: u64,
    #[prost(uint32, tag = 2)]
    channel: u32,
}

impl From<RightId> for RightIdRecord {
    fn from(id: RightId) -> Self {
        Self { created_at: id.created_at.0, channel: id.channel.0 }
    }
}

impl From<RightIdRecord> for RightId {
    fn from(record: RightIdRecord) -> Self {
        Self { created_at: Version(record.created_at), channel: ChannelId(record.channel) }
    }
}

/// A slice whose speakers are given as a difference from a base slice, or from no speakers.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct SliceRecord {
    #[prost(uint32, tag = 1)]
    pub id: u32,
    #[prost(string, tag = 2)]
    name: String,
    #[prost(bool, tag = 3)]
    priority: bool,
    #[prost(bool, tag = 4)]
    safety_critical: bool,
    #[prost(uint64, tag = 5)]
    changed_at: u64,
    #[prost(message, repeated, tag = 6)]
    speakers: Vec<SpeakerRecord>,
    #[prost(uint32, repeated, tag = 7)]
    removed_speakers: Vec<u32>,
    #[prost(bool, tag = 8)]
    evacuation: bool,
    #[prost(bool, tag = 9)]
    recorded: bool,
    #[prost(message, optional, tag = 10)]
    call: Option<CallRecord>,
    #[prost(message, repeated, tag = 11)]
    patches: Vec<PatchLinkRecord>,
    #[prost(uint64, tag = 12)]
    patched_at: u64,
    #[prost(bool, tag = 280)]
    allows_pages: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct SpeakerRecord {
    #[prost(uint32, tag = 1)]
    user: u32,
    #[prost(string, tag = 2)]
    name: String,
    #[prost(uint64, tag = 3)]
    speak_since: u64,
    #[prost(bool, tag = 4)]
    muted: bool,
    /// Absent if it is `RightId::from_channel` of the slice's channel.
    #[prost(message, optional, tag = 5)]
    right_id: Option<RightIdRecord>,
    /// Replaces `speak_since`. Only relays and stored views of 0.2.1 and earlier have it.
    #[prost(uint64, optional, tag = 6)]
    actual_speak_since: Option<u64>,
}

impl From<&User> for UserRecord {
    fn from(user: &User) -> Self {
        Self {
            id: user.id.0,
            name: user.name.to_string(),
            site: user.site.map(|site| site.0),
            dispatcher: user.dispatcher,
            muted: user.muted,
            unmuted_since: user.unmuted_since.0,
            headsets: user.headsets.iter().map(|headset| headset.0).collect(),
            channels: user.channels.iter().map(|channel| channel.0).collect(),
            ended_right_id: user.ended_right_id.map(Into::into),
            changed_at: user.changed_at.0,
            kind: user.kind.into(),
            number: user.number.as_deref().map(Into::into),
            shares_name: user.shares_name,
            badge_serial: user.badge_serial,
            edited_at: user.edited_at.map(|version| version.0),
            holder: user.holder.map(|id| id.0),
            device: user.device.map(|id| id.0),
            holding_changed_at: user.holding_changed_at.0,
            call: user.call.map(|id| id.0),
            sites: user.sites.iter().map(|id| id.0).collect(),
            line: user.line.as_deref().cloned().map(Box::new),
            profile: user.profile.into(),
            headset_profiles: (user.headset_profiles.iter())
                .map(|&(id, profile)| HeadsetProfileRecord {
                    headset: id.0,
                    profile: profile.into(),
                })
                .collect(),
            expires_at_ms: user.expires_at_ms,
        }
    }
}

impl From<&UserRecord> for User {
    fn from(record: &UserRecord) -> Self {
        Self {
            id: UserId(record.id),
            name: record.name.as_str().into(),
            site: record.site.map(SiteId),
            dispatcher: record.dispatcher,
            muted: record.muted,
            unmuted_since: Version(record.unmuted_since),
            headsets: record.headsets.iter().copied().map(HeadsetId).collect(),
            channels: record.channels.iter().copied().map(ChannelId).collect(),
            ended_right_id: record.ended_right_id.map(Into::into),
            changed_at: Version(record.changed_at),
            kind: record.kind(),
            number: record.number.as_deref().map(Into::into),
            shares_name: record.shares_name,
            badge_serial: record.badge_serial,
            edited_at: record.edited_at.map(Version),
            holder: record.holder.map(UserId),
            device: record.device.map(UserId),
            holding_changed_at: Version(record.holding_changed_at),
            call: record.call.map(ChannelId),
            sites: record.sites.iter().copied().map(SiteId).collect(),
            line: record.line.clone().map(Into::into),
            profile: record.profile(),
            headset_profiles: (record.headset_profiles.iter())
                .map(|record| (HeadsetId(record.headset), record.profile()))
                .collect(),
            expires_at_ms: record.expires_at_ms,
        }
    }
}

impl SpeakerRecord {
    pub fn new(channel: ChannelId, user: UserId, speaker: &Speaker) -> Self {
        let Speaker { name, right_id, speak_since, muted } = speaker;
        Self {
            user: user.0,
            name: name.to_string(),
            speak_since: speak_since.0,
            muted: *muted,
            actual_speak_since: None,
            right_id: (*right_id != RightId::from_channel(channel)).then(|| (*right_id).into()),
        }
    }
}

fn get_speakers(slice: Option<&ChannelSlice>) -> OrdMap<UserId, Speaker> {
    slice.map(|slice| slice.speakers.clone()).unwrap_or_default()
}

impl SliceRecord {
    pub fn new(slice: &ChannelSlice, base: Option<&ChannelSlice>) -> Self {
        let links = slice.patches.iter();
        let mut record = Self {
            id: slice.id.0,
            name: slice.name.to_string(),
            priority: slice.priority,
            safety_critical: slice.safety_critical,
            evacuation: slice.evacuation,
            recorded: slice.recorded,
            allows_pages: slice.allows_pages,
            patched_at: slice.patched_at.0,
            call: slice.call.map(|Call { caller, callee, is_answered }| CallRecord {
                caller: caller.0,
                callee: callee.0,
                is_answered,
            }),
            patches: links
                .map(|link| PatchLinkRecord { channel: link.channel.0, since: link.since.0 })
                .collect(),
            changed_at: slice.changed_at.0,
            ..Self::default()
        };
        for item in get_speakers(base).diff(&slice.speakers) {
            match item {
                DiffItem::Remove(user, _) => record.removed_speakers.push(user.0),
                DiffItem::Add(user, speaker) | DiffItem::Update { new: (user, speaker), .. } => {
                    record.speakers.push(SpeakerRecord::new(slice.id, *user, speaker));
                }
            }
        }
        record
    }

    pub fn apply_to(&self, base: Option<&ChannelSlice>) -> ChannelSlice {
        let mut speakers = get_speakers(base);
        for user in &self.removed_speakers {
            speakers.remove(&UserId(*user));
        }
        for record in &self.speakers {
            let name = record.name.as_str().into();
            let speak_since = Version(record.actual_speak_since.unwrap_or(record.speak_since));
            let right_id =
                record.right_id.map_or(RightId::from_channel(ChannelId(self.id)), Into::into);
            let speaker = Speaker { name, right_id, speak_since, muted: record.muted };
            speakers.insert(UserId(record.user), speaker);
        }
        let links = self.patches.iter();
        ChannelSlice {
            id: ChannelId(self.id),
            name: self.name.as_str().into(),
            priority: self.priority,
            safety_critical: self.safety_critical,
            evacuation: self.evacuation,
            recorded: self.recorded,
            allows_pages: self.allows_pages,
            patched_at: Version(self.patched_at),
            call: self.call.map(|CallRecord { caller, callee, is_answered }| Call {
                caller: UserId(caller),
                callee: UserId(callee),
                is_answered,
            }),
            patches: links
                .map(|link| PatchLink {
                    channel: ChannelId(link.channel),
                    since: Version(link.since),
                })
                .collect(),
            speakers,
            changed_at: Version(self.changed_at),
        }
    }
}
