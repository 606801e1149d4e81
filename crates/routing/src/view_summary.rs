//! The form in which a view holds a large channel. A *summary* has the channel's settings, its own
//! user's right, and for the other speakers only what the gate needs. Consecutive users whose rights
//! began together, as a roster's do, share one entry. See `journal/view-delivery.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use crate::*;

/// A channel with more speakers is summarized.
pub const MAX_LISTED_SPEAKER_COUNT: usize = 32;

impl ChannelSlice {
    pub fn needs_summary(&self) -> bool {
        self.speakers.len() > MAX_LISTED_SPEAKER_COUNT
    }

    /// Returns the slice at version `changed_at`, with no speaker but `user`.
    pub(crate) fn summarize(&self, user: UserId, changed_at: Version) -> Self {
        let own = self.speakers.get(&user).map(|speaker| (user, speaker.clone()));
        Self { speakers: OrdMap::from_iter(own), changed_at, ..self.clone() }
    }

    /// Returns whether both slices have the same settings, and the same right for `user`.
    pub(crate) fn has_same_summary(&self, other: &Self, user: UserId) -> bool {
        let [settings, other_settings] = [self, other].map(|slice| Self {
            speakers: OrdMap::new(),
            changed_at: Version::default(),
            ..slice.clone()
        });
        settings == other_settings && self.speakers.get(&user) == other.speakers.get(&user)
    }
}

/// User ids, with the `speak_since` of each; `None` if they may not speak.
type Run = (Range<u64>, Option<Version>);

fn create_run(user: UserId, speaker: Option<&Speaker>) -> Run {
    let (id, speaker) = (u64::from(user.0), speaker.filter(|speaker| !speaker.muted));
    (id..id + 1, speaker.map(|speaker| speaker.speak_since))
}

/// The unmuted speakers of a summarized channel.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SpeakerRuns {
    /// By the first id of each run: the id after its last, and its `speak_since`.
    runs: OrdMap<u64, (u64, Version)>,
}

impl SpeakerRuns {
    pub(crate) fn from_slice(slice: &ChannelSlice) -> Self {
        let mut runs = Self::default();
        for (user, speaker) in &slice.speakers {
            runs.set_run(create_run(*user, Some(speaker)));
        }
        runs
    }

    pub fn get_speak_right(&self, user: UserId) -> Option<SpeakRight> {
        let id = u64::from(user.0);
        let (_, &(end, speak_since)) = self.runs.get_prev(&id)?;
        (id < end).then_some(SpeakRight { speak_since, muted: false })
    }

    /// Returns the users whose right began after `version`.
    pub(crate) fn iter_later_speakers(&self, version: Version) -> impl Iterator<Item = UserId> {
        let runs = self.runs.iter().filter(move |(_, (_, speak_since))| *speak_since > version);
        runs.flat_map(|(start, (end, _))| *start..*end)
            .map_while(|id| id.try_into().ok().map(UserId))
    }

    /// Returns false if `newer` only adds runs, and so has ended no right.
    pub fn may_have_lost_speaker(&self, newer: &Self) -> bool {
        self.runs.diff(&newer.runs).any(|item| !matches!(item, DiffItem::Add(..)))
    }

    /// Replaces the rights of `ids`, and keeps the other parts of the runs that it overlaps.
    fn set_run(&mut self, (ids, speak_since): Run) {
        while let Some((&start, &(end, since))) = self.runs.get_prev(&(ids.end - 1))
            && end > ids.start
        {
            self.runs.remove(&start);
            self.runs.extend((start < ids.start).then_some((start, (ids.start, since))));
            self.runs.extend((ids.end < end).then_some((ids.end, (end, since))));
        }
        self.runs.extend(speak_since.map(|since| (ids.start, (ids.end, since))));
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
    /// The rights that differ from the base's, or all if it lacks the channel. Each run has:
    /// - twice the number of ids since the previous run, plus 1 if it has several;
    /// - if so, their number;
    /// - 0 if they may not speak, or else `changed_at - speak_since + 1`.
    #[prost(uint64, repeated, tag = 3)]
    runs: Vec<u64>,
}

impl SummaryRecord {
    /// `runs` are in id order, and adjacent equal ones are merged.
    fn new(slice: &ChannelSlice, runs: impl Iterator<Item = Run>) -> Self {
        let changed_at = slice.changed_at.0;
        let mut record = Self { channel: slice.id.0, changed_at, runs: Vec::new() };
        let (mut runs, mut previous_end) = (runs.peekable(), 0);
        while let Some((mut ids, speak_since)) = runs.next() {
            while let Some((next, _)) =
                runs.next_if(|(next, since)| (next.start, *since) == (ids.end, speak_since))
            {
                ids.end = next.end;
            }
            let count = ids.end - ids.start;
            record.runs.push((ids.start - previous_end) << 1 | u64::from(count > 1));
            record.runs.extend((count > 1).then_some(count));
            let age = speak_since.map(|since| changed_at.saturating_sub(since.0).saturating_add(1));
            record.runs.push(age.unwrap_or(0));
            previous_end = ids.end;
        }
        record
    }

    pub fn from_runs(slice: &ChannelSlice, runs: &SpeakerRuns) -> Self {
        Self::new(slice, runs.runs.iter().map(|(start, (end, since))| (*start..*end, Some(*since))))
    }

    fn from_slices(old: Option<&ChannelSlice>, new: &ChannelSlice) -> Self {
        let old_speakers = old.map(|old| old.speakers.clone()).unwrap_or_default();
        let runs = old_speakers.diff(&new.speakers).filter_map(|item| {
            let (user, speakers) = match item {
                DiffItem::Remove(user, old) => (user, [Some(old), None]),
                DiffItem::Add(user, new) => (user, [None, Some(new)]),
                DiffItem::Update { old: (user, old), new: (_, new) } => {
                    (user, [Some(old), Some(new)])
                }
            };
            let [old_run, new_run] = speakers.map(|speaker| create_run(*user, speaker));
            (old_run != new_run).then_some(new_run)
        });
        Self::new(new, runs)
    }

    /// Returns `None` if the record is malformed.
    pub fn apply_to(&self, mut speakers: SpeakerRuns) -> Option<SpeakerRuns> {
        let (mut values, mut end) = (self.runs.iter().copied(), 0u64);
        while let Some(head) = values.next() {
            let start = end.checked_add(head >> 1)?;
            let count = if head & 1 == 1 { values.next().filter(|count| *count > 0)? } else { 1 };
            end = start.checked_add(count)?;
            let speak_since = match values.next()? {
                0 => None,
                age => Some(Version(self.changed_at.checked_sub(age - 1)?)),
            };
            speakers.set_run((start..end, speak_since));
        }
        Some(speakers)
    }
}

/// Compares two versions of a channel once for all of its listeners. It is valid for one snapshot.
#[derive(Default)]
pub struct SummaryCache(BTreeMap<(ChannelId, Option<Version>), SummaryRecord>);

impl SummaryCache {
    pub(crate) fn build_record(
        &mut self,
        old: Option<&ChannelSlice>,
        new: &ChannelSlice,
    ) -> SummaryRecord {
        let entry = self.0.entry((new.id, old.map(|old| old.changed_at)));
        entry.or_insert_with(|| SummaryRecord::from_slices(old, new)).clone()
    }
}
