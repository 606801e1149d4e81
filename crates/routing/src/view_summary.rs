//! The form in which a view holds a large channel. A *summary* has the channel's settings and
//! version, and of its speakers only the view's own user. The others come from [`CheckedRoutes`].
//! See `journal/view-delivery.md`.

use std::collections::BTreeMap;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use crate::*;

/// A channel with more speakers is summarized, unless it is safety-critical.
pub const MAX_LISTED_SPEAKER_COUNT: usize = 32;
/// A greater change is not described, so that an update's size is bounded.
const MAX_LOST_COUNT: usize = 64;
const MAX_GAINED_COUNT: usize = 32;

impl ChannelSlice {
    /// Members of a safety-critical channel supervise all of its speakers.
    pub(crate) fn needs_summary(&self) -> bool {
        self.speakers.len() > MAX_LISTED_SPEAKER_COUNT && !self.safety_critical
    }

    /// Returns whether a listener's view may summarize this channel. It has a margin, because that
    /// view may be a few versions older or newer.
    pub fn may_be_summarized(&self) -> bool {
        self.speakers.len() > MAX_LISTED_SPEAKER_COUNT * 3 / 4 && !self.safety_critical
    }

    /// Returns the summary for `user`, at version `changed_at`.
    pub(crate) fn summarize(&self, user: UserId, changed_at: Version) -> Self {
        let own = self.speakers.get(&user).map(|speaker| (user, speaker.clone()));
        Self { speakers: OrdMap::from_iter(own), changed_at, ..self.clone() }
    }

    /// Returns whether both summaries for `user` differ at most in their version.
    pub(crate) fn has_same_summary(&self, other: &Self, user: UserId) -> bool {
        let [settings, other_settings] = [self, other].map(|slice| Self {
            speakers: OrdMap::new(),
            changed_at: Version::default(),
            ..slice.clone()
        });
        settings == other_settings && self.speakers.get(&user) == other.speakers.get(&user)
    }
}

/// Marks a changed channel of a view update as summarized. The update has its `SliceRecord` only if
/// more than its version and other users' rights have changed.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct SummaryRecord {
    #[prost(uint32, tag = 1)]
    pub channel: u32,
    #[prost(uint64, tag = 2)]
    pub changed_at: u64,
    #[prost(message, optional, tag = 3)]
    pub changes: Option<SpeakerChanges>,
}

/// How a channel's unmuted speakers differ between two versions of its slice.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct SpeakerChanges {
    /// From the older version to the newer.
    #[prost(uint64, tag = 1)]
    pub version_count: u64,
    /// Every speaker of the older version whose right has ended, even if another has replaced it.
    #[prost(uint32, repeated, tag = 2)]
    pub lost_users: Vec<u32>,
    /// Some of the speakers with a right that began after the older version.
    #[prost(uint32, repeated, tag = 3)]
    pub gained_users: Vec<u32>,
    /// For each of `gained_users`, the versions from its `speak_since` to the newer version.
    #[prost(uint64, repeated, tag = 4)]
    pub gained_ages: Vec<u64>,
}

impl SpeakerChanges {
    /// Returns `None` if too many rights have ended.
    fn from_slices(old: &ChannelSlice, new: &ChannelSlice) -> Option<Self> {
        let version_count = new.changed_at.0.checked_sub(old.changed_at.0)?;
        let mut changes = Self { version_count, ..Self::default() };
        for item in old.speakers.diff(&new.speakers) {
            let (user, speakers) = match item {
                DiffItem::Remove(user, old) => (user, [Some(old), None]),
                DiffItem::Add(user, new) => (user, [None, Some(new)]),
                DiffItem::Update { old: (user, old), new: (_, new) } => {
                    (user, [Some(old), Some(new)])
                }
            };
            let [old_since, new_since] = speakers.map(|speaker| {
                speaker.filter(|speaker| !speaker.muted).map(|speaker| speaker.speak_since)
            });
            if old_since == new_since {
                continue;
            }
            changes.lost_users.extend(old_since.map(|_| user.0));
            if changes.lost_users.len() > MAX_LOST_COUNT {
                return None;
            }
            if let Some(age) = new_since.and_then(|since| new.changed_at.0.checked_sub(since.0))
                && changes.gained_users.len() < MAX_GAINED_COUNT
            {
                changes.gained_users.push(user.0);
                changes.gained_ages.push(age);
            }
        }
        Some(changes)
    }
}

/// Compares two versions of a channel once for all of its listeners. It is valid for one snapshot.
#[derive(Default)]
pub struct SpeakerChangeCache(BTreeMap<(ChannelId, [Version; 2]), Option<SpeakerChanges>>);

impl SpeakerChangeCache {
    pub(crate) fn compute_changes(
        &mut self,
        old: &ChannelSlice,
        new: &ChannelSlice,
    ) -> Option<SpeakerChanges> {
        let entry = self.0.entry((new.id, [old.changed_at, new.changed_at]));
        entry.or_insert_with(|| SpeakerChanges::from_slices(old, new)).clone()
    }
}
