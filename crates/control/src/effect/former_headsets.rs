//! The headsets that a lagging relay may still serve as a user's, or as a channel's members.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use quayvox_routing::{ChannelId, HeadsetId, Revision, Snapshot, User, UserId, UserKind};

/// Past this, the records are dropped, and the history starts again.
const MAX_RECORD_COUNT: usize = 500_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    User(UserId),
    Channel(ChannelId),
    /// Has every enrolled headset.
    Cluster,
}

type RecordKey = (Subject, UserId, HeadsetId);

#[derive(Clone)]
pub(super) struct FormerHeadset {
    pub owner: Arc<User>,
    pub headset: HeadsetId,
    /// From this revision on, its view lacks the subject.
    pub ended_at: Revision,
}

#[derive(Clone, Default)]
pub(super) struct FormerHeadsets {
    /// Nothing is known of the changes up to this snapshot.
    first_snapshot: Snapshot,
    last_snapshot: Option<Snapshot>,
    records: OrdMap<RecordKey, FormerHeadset>,
    /// The size of `records` after it was last pruned.
    retained_count: usize,
}

impl FormerHeadsets {
    /// `get_oldest_revision` returns the revision that every relay has stored.
    pub fn record_snapshot(
        &mut self,
        snapshot: &Snapshot,
        get_oldest_revision: impl FnOnce() -> Option<Revision>,
    ) {
        if self.last_snapshot.as_ref().is_some_and(|last| last.revision >= snapshot.revision) {
            return;
        }
        let previous = self.last_snapshot.replace(snapshot.clone());
        let Some(previous) = previous.filter(|previous| {
            !previous.users.is_empty() && self.records.len() <= MAX_RECORD_COUNT
        }) else {
            (self.first_snapshot, self.records) = (snapshot.clone(), OrdMap::new());
            self.retained_count = 0;
            return;
        };
        for id in snapshot.diff(&previous).users {
            let [old, new] = [&previous, snapshot].map(|side| collect_keys(side, id));
            for &(subject, owner, headset) in old.difference(&new) {
                let view = snapshot.build_view(owner);
                let ended_at = view.map_or(snapshot.revision, |view| view.get_rights_revision());
                let record =
                    FormerHeadset { owner: previous.users[&owner].clone(), headset, ended_at };
                self.records.insert((subject, owner, headset), record);
            }
        }
        if self.records.len() > 2 * self.retained_count {
            let (records, oldest) = (std::mem::take(&mut self.records), get_oldest_revision());
            self.records =
                records.into_iter().filter(|(_, record)| Some(record.ended_at) > oldest).collect();
            self.retained_count = self.records.len();
        }
    }

    /// Returns the headsets that `subject` has lost after `oldest`.
    pub fn iter_headsets(
        &self,
        subject: Subject,
        oldest: Option<Revision>,
    ) -> impl Iterator<Item = &FormerHeadset> {
        let records = self.records.range((subject, UserId(0), HeadsetId(0))..);
        let records =
            records.take_while(move |(key, _)| key.0 == subject).map(|(_, record)| record);
        records.filter(move |record| Some(record.ended_at) > oldest)
    }

    pub fn covers_revision(&self, oldest: Option<Revision>) -> bool {
        oldest >= Some(self.first_snapshot.revision)
    }

    /// Returns whether `subject` may have lost a device or a member after `oldest` with no record.
    pub fn is_incomplete(&self, subject: Subject, oldest: Option<Revision>) -> bool {
        let Snapshot { revision, users, channels, .. } = &self.first_snapshot;
        match subject {
            Subject::User(id) => users.get(&id).is_some_and(|user| {
                let version = user.holding_changed_at;
                user.kind == UserKind::Person
                    && version.0 > 0
                    && Some(Revision { version, ..*revision }) > oldest
            }),
            Subject::Channel(id) => channels.contains_key(&id) && Some(*revision) > oldest,
            Subject::Cluster => false,
        }
    }
}

/// Returns what the headsets of user `id`, and of the device that it holds, belong to.
fn collect_keys(snapshot: &Snapshot, id: UserId) -> BTreeSet<RecordKey> {
    let Some(user) = snapshot.users.get(&id) else { return BTreeSet::new() };
    let acting_user = &snapshot.users[&snapshot.get_acting_user(id)];
    let channels = snapshot.collect_heard_channels(acting_user).into_iter().map(Subject::Channel);
    let subjects = channels.chain([Subject::User(id), Subject::User(acting_user.id)]);
    let own_keys = user.headsets.iter().map(|headset| (Subject::Cluster, id, *headset));
    let keys = subjects.flat_map(|subject| {
        snapshot.iter_headsets(user).map(move |(owner, headset)| (subject, owner, headset))
    });
    keys.chain(own_keys).collect()
}
