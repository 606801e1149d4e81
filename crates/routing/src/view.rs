//! A headset's slice of one snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::records::{SliceRecord, UserRecord};
use crate::view_summary::SummaryRecord;
use crate::*;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct View {
    /// The greatest `changed_at` in the slice, so an unrelated change leaves it as it is.
    pub revision: Revision,
    pub user: Arc<User>,
    /// In id order.
    pub channels: Vec<Arc<ChannelSlice>>,
    /// The channels that the user hears only through a patch, in id order.
    pub patched: Vec<Arc<ChannelSlice>>,
    pub call: Option<Arc<ChannelSlice>>,
    /// The speakers of each large channel, whose slice need not list them.
    pub summaries: BTreeMap<ChannelId, SpeakerRuns>,
    /// Of the headset that holds this view, which sets it: a pooled device's is not in `user`.
    pub profile: Profile,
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
    /// [`View::diff_summarized`] omits it if it is the base's.
    #[prost(message, optional, boxed, tag = 4)]
    user: Option<Box<UserRecord>>,
    /// Only the channels that differ from the base.
    #[prost(message, repeated, tag = 5)]
    channels: Vec<SliceRecord>,
    #[prost(uint32, repeated, tag = 6)]
    patched_channels: Vec<u32>,
    /// Many headsets get this change together, so none confirms it before its next regular ping.
    #[prost(bool, tag = 7)]
    pub is_paced: bool,
    #[prost(message, repeated, tag = 8)]
    summaries: Vec<SummaryRecord>,
    /// The channels that the base summarizes, and whose records list all speakers again.
    #[prost(uint32, repeated, tag = 9)]
    expanded_channels: Vec<u32>,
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
        let revision = Revision { lineage, version };
        Self {
            revision,
            user,
            channels,
            patched,
            call,
            summaries: BTreeMap::new(),
            profile: Profile::Standard,
        }
    }

    /// Returns everything that the user hears: channels, patched channels and the call.
    pub fn iter_slices(&self) -> impl Iterator<Item = &Arc<ChannelSlice>> {
        self.channels.iter().chain(&self.patched).chain(&self.call)
    }

    /// Returns whether a channel that is not summarized differs from `base` in over `count` speakers.
    pub fn has_speaker_changes_over(&self, base: &Self, count: usize) -> bool {
        self.iter_slices().filter(|slice| !slice.needs_summary()).any(|slice| {
            let old = base.get_channel(slice.id).filter(|old| old.changed_at != slice.changed_at);
            old.is_some_and(|old| {
                !old.needs_summary() && old.speakers.diff(&slice.speakers).nth(count).is_some()
            })
        })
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
        let listed = self.get_channel(channel)?.get_speak_right(talker);
        listed.or_else(|| self.summaries.get(&channel)?.get_speak_right(talker))
    }

    /// Returns the speakers of `slice` whose right began after `version`. A summary omits muted ones.
    pub fn iter_later_speakers<'a>(
        &'a self,
        slice: &'a ChannelSlice,
        version: Version,
    ) -> impl Iterator<Item = UserId> {
        let listed =
            slice.speakers.iter().filter(move |(_, speaker)| speaker.speak_since > version);
        let runs = self.summaries.get(&slice.id).into_iter();
        listed
            .map(|(user, _)| *user)
            .chain(runs.flat_map(move |runs| runs.iter_later_speakers(version)))
    }

    /// Returns the route for the user's own frames; `None` if muted or without a speak right.
    pub fn get_talk_route(&self, channel: ChannelId) -> Option<Route> {
        let (lineage, talker) = (self.revision.lineage, self.user.id);
        let right = self.get_speak_right(talker, channel).filter(|right| !right.muted)?;
        self.may_speak_in(channel).then_some(())?;
        let patch_version = self.get_channel(channel).map(|slice| slice.patched_at);
        let grant = right.speak_since.max(patch_version.unwrap_or_default());
        Some(Route { lineage, talker, channel, grant })
    }

    /// Returns whether the user may continue a burst on `route`. The start of a patch changes
    /// [`Self::get_talk_route`], and leaves earlier routes valid.
    pub fn is_route_valid(&self, route: &Route) -> bool {
        let right = self.get_speak_right(route.talker, route.channel);
        evaluate_gate(self.revision, route, right, route.talker == self.user.id) == Verdict::Pass
            && self.may_speak_in(route.channel)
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
            route.addresses_listener(
                self.user.id,
                is_member && !self.user.ignores_talker(route.talker),
            ),
        )
    }

    /// Returns the update from `base` to this view; whole if `base` is absent or of another lineage,
    /// or if either has summaries.
    pub fn diff(&self, base: Option<&Self>) -> ViewUpdate {
        let base = base.filter(|base| {
            base.revision.lineage == self.revision.lineage
                && base.summaries.is_empty()
                && self.summaries.is_empty()
        });
        self.build_update(
            base,
            |_| false,
            |_, slice| Some(SummaryRecord::from_runs(slice, self.summaries.get(&slice.id)?)),
        )
    }

    /// Like [`Self::diff`], for a headset that holds summaries of its large channels. This view and
    /// `base` have none, and `cache` belongs to this view's snapshot.
    pub fn diff_summarized(&self, base: Option<&Self>, cache: &mut SummaryCache) -> ViewUpdate {
        // A summary lists its own user, so a device's new holder gets a whole view.
        let base = base.filter(|base| {
            (base.revision.lineage, base.user.id) == (self.revision.lineage, self.user.id)
        });
        let mut update = self.build_update(base, ChannelSlice::needs_summary, |old, slice| {
            slice.needs_summary().then(|| cache.build_record(old, slice))
        });
        let Some(base) = base else { return update };
        let list_patched = |view: &Self| Vec::from_iter(view.patched.iter().map(|slice| slice.id));
        if self.user == base.user && list_patched(self) == list_patched(base) {
            (update.user, update.patched_channels) = Default::default();
        }
        update
    }

    fn build_update(
        &self,
        base: Option<&Self>,
        was_summarized: impl Fn(&ChannelSlice) -> bool,
        mut build_summary: impl FnMut(Option<&ChannelSlice>, &ChannelSlice) -> Option<SummaryRecord>,
    ) -> ViewUpdate {
        let patched_channels = Vec::from_iter(self.patched.iter().map(|slice| slice.id.0));
        let mut record = Box::new(UserRecord::from(self.user.as_ref()));
        record.channels.extend(&patched_channels);
        record.channels.sort_unstable();
        let mut update = ViewUpdate {
            lineage: self.revision.lineage.0,
            version: self.revision.version.0,
            base_version: base.map(|base| base.revision.version.0),
            user: Some(record),
            patched_channels,
            ..ViewUpdate::default()
        };
        let user = self.user.id;
        for slice in self.iter_slices() {
            let old = base.and_then(|base| base.get_channel(slice.id)).map(Arc::as_ref);
            if old.is_some_and(|old| old.changed_at == slice.changed_at) {
                continue;
            } else if let Some(summary) = build_summary(old, slice) {
                update.summaries.push(summary);
                if !old.is_some_and(|old| old.has_same_summary(slice, user)) {
                    let slice = slice.summarize(user, slice.changed_at);
                    update.channels.push(SliceRecord::new(&slice, None));
                }
            } else if old.is_some_and(&was_summarized) {
                update.expanded_channels.push(slice.id.0);
                update.channels.push(SliceRecord::new(slice, None));
            } else {
                update.channels.push(SliceRecord::new(slice, old));
            }
        }
        update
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
        let (user, ids) = match (&update.user, base) {
            (Some(record), _) => {
                let mut user = User::from(&**record);
                user.channels.truncate(MAX_CHANNELS_PER_USER);
                let ids = Vec::from_iter(user.iter_memberships());
                user.channels.retain(|id| !update.patched_channels.contains(&id.0));
                (Arc::new(user), ids)
            }
            (None, Some(base)) => {
                (base.user.clone(), base.iter_slices().map(|slice| slice.id).collect())
            }
            (None, None) => return Err(ApplyViewError::Inconsistent(received)),
        };
        let inconsistent = || ApplyViewError::Inconsistent(received);
        let (mut slices, mut summaries) = (Vec::new(), BTreeMap::new());
        for id in ids {
            let old = base.and_then(|base| base.get_channel(id));
            let old_runs = base.and_then(|base| base.summaries.get(&id)).cloned();
            let record = update.channels.iter().find(|record| record.id == id.0);
            let summary = update.summaries.iter().find(|summary| summary.channel == id.0);
            let slice = match (record, summary) {
                (_, Some(summary)) => {
                    let runs = old_runs.or_else(|| old.map(|old| SpeakerRuns::from_slice(old)));
                    let runs = summary.apply_to(runs.unwrap_or_default());
                    summaries.insert(id, runs.ok_or_else(inconsistent)?);
                    let changed_at = Version(summary.changed_at);
                    let slice = record.map(|record| record.apply_to(None));
                    slice
                        .or_else(|| old.map(|old| old.summarize(user.id, changed_at)))
                        .map(Arc::new)
                }
                (Some(record), None) if update.expanded_channels.contains(&id.0) => {
                    Some(Arc::new(record.apply_to(None)))
                }
                (Some(record), None) => {
                    // A relay that predates summaries sends the difference from a list.
                    if let Some(base) = base.filter(|_| old_runs.is_some()) {
                        return Err(ApplyViewError::BaseMismatch(base.revision));
                    }
                    Some(Arc::new(record.apply_to(old.map(Arc::as_ref))))
                }
                (None, None) => {
                    summaries.extend(old_runs.map(|runs| (id, runs)));
                    old.cloned()
                }
            };
            slices.push(slice.ok_or_else(inconsistent)?);
        }
        Some(Self { summaries, ..Self::new(received.lineage, user, slices) })
            .filter(|view| view.revision == received)
            .ok_or_else(inconsistent)
    }
}
