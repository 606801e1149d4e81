//! The headsets that a lagging relay may still serve as a user's, or as a channel's members.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, Vector};
use quayvox_routing::{ChannelId, HeadsetId, Revision, Snapshot, User, UserId, UserKind};

/// Past this, the records are dropped, and the history starts again.
const MAX_RECORD_COUNT: usize = 500_000;
/// A change to more users is kept as its two snapshots, because deriving its records would stall Raft.
const MAX_RECORDED_USER_COUNT: usize = 5000;
/// Like `MAX_RECORD_COUNT`, for such changes.
const MAX_LARGE_CHANGE_COUNT: usize = 4;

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
    /// The routes before and after each large change that a relay may lack.
    large_changes: Vector<[Snapshot; 2]>,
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
            !previous.users.is_empty()
                && self.records.len() <= MAX_RECORD_COUNT
                && self.large_changes.len() <= MAX_LARGE_CHANGE_COUNT
        }) else {
            (self.first_snapshot, self.records) = (snapshot.clone(), OrdMap::new());
            (self.large_changes, self.retained_count) = Default::default();
            return;
        };
        let changed = iter_changed_users(&previous, snapshot).take(MAX_RECORDED_USER_COUNT + 1);
        let users = Vec::from_iter(changed);
        if users.len() > MAX_RECORDED_USER_COUNT {
            self.large_changes.push_back([previous, snapshot.clone()]);
        } else {
            self.records
                .extend(users.into_iter().flat_map(|id| derive_records([&previous, snapshot], id)));
        }
        let has_grown = self.records.len() > 2 * self.retained_count;
        let oldest =
            (has_grown || !self.large_changes.is_empty()).then(get_oldest_revision).flatten();
        self.large_changes.retain(|[_, after]| Some(after.revision) > oldest);
        if has_grown {
            let records = std::mem::take(&mut self.records);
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
    ) -> impl Iterator<Item = FormerHeadset> {
        let records = self.records.range((subject, UserId(0), HeadsetId(0))..);
        let records =
            records.take_while(move |(key, _)| key.0 == subject).map(|(_, record)| record.clone());
        let derived = self.large_changes.iter().rev().flat_map(move |[before, after]| {
            let users = collect_candidates([before, after], subject).into_iter();
            users.flat_map(|id| derive_records([before, after], id))
        });
        let derived = derived.filter(move |(key, _)| key.0 == subject).map(|(_, record)| record);
        records.chain(derived).filter(move |record| Some(record.ended_at) > oldest)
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

/// Omits the added users, who have lost nothing.
fn iter_changed_users<'a>(
    before: &'a Snapshot,
    after: &'a Snapshot,
) -> impl Iterator<Item = UserId> {
    before.users.diff(&after.users).filter_map(|item| match item {
        DiffItem::Add(..) => None,
        DiffItem::Remove(id, _) | DiffItem::Update { new: (id, _), .. } => Some(*id),
    })
}

/// Returns the changed users whose records may have `subject`.
fn collect_candidates([before, after]: [&Snapshot; 2], subject: Subject) -> BTreeSet<UserId> {
    let users = match subject {
        Subject::Cluster => return iter_changed_users(before, after).collect(),
        Subject::User(id) => BTreeSet::from([id]),
        Subject::Channel(id) => before
            .channels
            .get(&id)
            .into_iter()
            .flat_map(|channel| before.iter_audience(channel))
            .collect(),
    };
    let mut users = before.include_devices(users);
    users.retain(|id| before.users.get(id) != after.users.get(id));
    users
}

/// Returns what the headsets of user `id` have lost.
fn derive_records([before, after]: [&Snapshot; 2], id: UserId) -> Vec<(RecordKey, FormerHeadset)> {
    let [old, new] = [before, after].map(|side| collect_keys(side, id));
    let records = old.difference(&new).map(|&(subject, owner, headset)| {
        let view = after.build_view(owner);
        let ended_at = view.map_or(after.revision, |view| view.get_rights_revision());
        let record = FormerHeadset { owner: before.users[&owner].clone(), headset, ended_at };
        ((subject, owner, headset), record)
    });
    records.collect()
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

#[cfg(test)]
mod tests {
    use quayvox_routing::operation::{AddDevice, AddHeadset, RevokeHeadset, SignIn, SignOut};
    use quayvox_routing::{Change, Lineage, Operation};

    use super::*;

    /// Returns the records of each subject after `moved_count` users have moved, and the first has
    /// also lost a headset and a device.
    fn list_records(moved_count: usize) -> [Vec<(UserId, HeadsetId)>; 3] {
        let mut setup = Vec::from(["A", "B", "C"].map(Operation::add_channel));
        let mut operations = Vec::new();
        for index in 0..moved_count {
            let (user, channel) = (format!("user {index}"), if index == 0 { "A" } else { "B" });
            setup.extend([
                Operation::add_user(&user),
                Operation::join_channel(&user, channel, false),
            ]);
            operations.push(Operation::move_user(&user, channel, "C"));
        }
        let (user, device) = (|| "user 0".to_owned(), || "unit".to_owned());
        setup.push(AddDevice { label: device(), site: None, id: None }.into());
        setup.extend(
            [(user(), 1), (device(), 2)].map(|(user, headset)| AddHeadset { user, headset }.into()),
        );
        setup.push(SignIn { device: device(), user: user() }.into());
        operations.extend([
            SignOut { device: device() }.into(),
            RevokeHeadset { user: user(), headset: 1 }.into(),
        ]);
        let (mut former, mut snapshot) = (FormerHeadsets::default(), Snapshot::new(Lineage(1)));
        for operations in [setup, operations] {
            snapshot = snapshot.apply_change(&Change { operations }).unwrap().snapshot;
            former.record_snapshot(&snapshot, || None);
        }
        assert_eq!(former.large_changes.len(), usize::from(moved_count > MAX_RECORDED_USER_COUNT));
        [Subject::User(UserId(1)), Subject::Channel(ChannelId(1)), Subject::Cluster].map(
            |subject| {
                let records = former.iter_headsets(subject, None);
                let keys = records.map(|record| (record.owner.id.min(UserId(2)), record.headset));
                BTreeSet::from_iter(keys).into_iter().collect()
            },
        )
    }

    #[test]
    fn a_large_change_has_the_records_of_a_small_one() {
        let expected = list_records(1);
        assert_eq!(expected.each_ref().map(Vec::len), [2, 2, 1]);
        assert_eq!(list_records(MAX_RECORDED_USER_COUNT + 1), expected);
    }
}
