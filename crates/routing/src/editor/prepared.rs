//! Applies a large change before its version is known, so that little is left to do at its commit.
//! See `journal/large-changes.md`.
//!
//! The operations of a roster each read and write one user. So the result for a user whom no other
//! change has touched since the preparation is already known, apart from its version. The
//! operations of the other users, the *remainder*, apply at the commit as any change does. The
//! outcome equals that of [`Snapshot::apply_delta`], so no node needs to know whether another has
//! prepared a change.

mod resolution;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::*;
use crate::records::{decode_operation, split_operations};
use crate::snapshot::collect_changed_keys;
use resolution::{Resolution, resolve_records};

/// Stands for the change's version until its commit.
const PENDING_VERSION: Version = Version(u64::MAX);
/// Fewer users take less time than the start of a thread.
const MIN_PARALLEL_USER_COUNT: usize = 2000;

#[derive(Clone, Copy, PartialEq)]
enum Owner {
    User(UserId),
    /// It creates a channel, and applies both in the preparation and in the remainder.
    Everyone,
    /// It applies only in the remainder.
    Unknown,
}

pub struct PreparedChange {
    base: Snapshot,
    /// `base` after the operations of all users but `deferred_users`, at [`PENDING_VERSION`].
    result: Snapshot,
    affected: Affected,
    encoded: Bytes,
    /// One for each operation in `encoded`.
    owners: Vec<Owner>,
    deferred_users: BTreeSet<UserId>,
    named_channels: FxHashSet<ChannelId>,
    /// The speak rights that the prepared operations create or end, in ascending order.
    edited_rights: Vec<(ChannelId, UserId)>,
    /// The owners of the prepared operations that set a site.
    relocated_users: Vec<UserId>,
}

/// The part of a prepared change that applies at its commit.
pub struct Remainder {
    pub change: Change,
    /// The position of each operation in the whole change.
    indexes: Vec<usize>,
    /// Their prepared results are void.
    users: BTreeSet<UserId>,
}

impl Remainder {
    pub fn has_user(&self, user: UserId) -> bool {
        self.users.contains(&user)
    }
}

impl PreparedChange {
    /// `encoded` is from [`Change::encode`]. The operations of users who have changed after
    /// `max_version` are left to the remainder. Returns `None` if the change has an operation that
    /// may affect several users.
    pub fn new(base: &Snapshot, encoded: Bytes, max_version: Version) -> Option<Self> {
        let records = split_operations(&encoded).collect::<Option<Vec<_>>>()?;
        (records.len() <= MAX_OPERATION_COUNT).then_some(())?;
        let resolutions = resolve_records(base, &records, max_version)?;
        let users = resolutions.iter().filter_map(|resolution| resolution.user);
        let mut deferred_users =
            users.filter_map(|(id, is_deferred)| is_deferred.then_some(id)).collect();
        loop {
            let mut prepared = Self {
                base: base.clone(),
                result: base.clone(),
                affected: Affected::default(),
                encoded: encoded.clone(),
                owners: Vec::new(),
                deferred_users,
                named_channels: FxHashSet::default(),
                edited_rights: Vec::new(),
                relocated_users: Vec::new(),
            };
            // A failed operation may have left edits. Its user is deferred in the second attempt.
            if prepared.apply_operations(&records, &resolutions)? {
                prepared.affected = prepared.result.diff(base);
                return Some(prepared);
            }
            deferred_users = prepared.deferred_users;
        }
    }

    /// Returns whether each operation that it tried has applied.
    fn apply_operations(&mut self, records: &[&[u8]], resolutions: &[Resolution]) -> Option<bool> {
        self.result.revision.version = PENDING_VERSION;
        let (mut edits, mut has_failed) = (RightEdits::default(), false);
        for (record, resolution) in records.iter().zip(resolutions) {
            let user = resolution.user.map(|(id, _)| id);
            let (owner, has_applied) = match (user, resolution.operation) {
                (Some(id), _) if self.deferred_users.contains(&id) => (Owner::User(id), true),
                (Some(id), Some(operation)) => {
                    self.named_channels.extend(operation.get_channels());
                    (Owner::User(id), operation.apply_to(&mut self.result, id, &mut edits))
                }
                _ => self.apply_named_operation(&decode_operation(record)?, &mut edits)?,
            };
            self.owners.push(owner);
            if !has_applied {
                // Only a user of the base can be deferred.
                has_failed |= self.deferred_users.insert(user?);
            }
        }
        self.edited_rights = edits.collect_rights();
        edits.assign_ids(&mut self.result);
        Some(!has_failed)
    }

    /// Returns the operation's owner, and false if it has failed.
    fn apply_named_operation(
        &mut self,
        operation: &Operation,
        edits: &mut RightEdits,
    ) -> Option<(Owner, bool)> {
        let Self { base, result, .. } = self;
        let owner = match operation {
            Operation::AddChannel(_) => Owner::Everyone,
            Operation::AddUser(add) => {
                // The new user would rename a namesake.
                let namesakes = result.collect_namesakes(&add.name);
                namesakes.iter().all(|user| user.id.0 > base.created.user_count).then_some(())?;
                Owner::User(UserId(result.created.user_count + 1))
            }
            _ => match result.find_user(operation.get_user_name()?) {
                Some(user) => Owner::User(user.id),
                None => return Some((Owner::Unknown, true)),
            },
        };
        if let (Owner::User(id), true) = (owner, operation.affects_site_sizes()) {
            self.relocated_users.push(id);
        }
        operation.visit_names(|kind, _, name| {
            if kind == EntityKind::Channel {
                self.named_channels.extend(base.channel_ids.get(&fold_name(name)));
            }
        });
        Some((owner, result.apply_operation(operation, edits).is_ok()))
    }

    pub fn get_encoded_change(&self) -> &Bytes {
        &self.encoded
    }

    /// Returns the effect of the prepared operations, for checks. Its versions and its delta mean nothing.
    pub fn build_preview(&self) -> Applied {
        let (snapshot, affected) = (self.result.clone(), self.affected.clone());
        Applied { snapshot, affected, delta: Delta::default() }
    }

    /// Returns the operations that the preparation has applied.
    pub fn decode_prepared_operations(&self) -> Change {
        let is_prepared = |owner: Owner| match owner {
            Owner::User(id) => !self.deferred_users.contains(&id),
            owner => owner == Owner::Everyone,
        };
        let records = self.iter_records().zip(&self.owners);
        records
            .filter(|(_, owner)| is_prepared(**owner))
            .filter_map(|(record, _)| decode_operation(record))
            .collect()
    }

    /// Returns whether a prepared operation that stays valid with `remainder` sets a user's site.
    pub fn has_site_edit(&self, remainder: &Remainder) -> bool {
        self.relocated_users.iter().any(|id| !remainder.has_user(*id))
    }

    pub(crate) fn edits_rights(&self) -> bool {
        !self.edited_rights.is_empty()
    }

    fn iter_records(&self) -> impl Iterator<Item = &[u8]> {
        split_operations(&self.encoded).flatten()
    }

    /// Returns `None` if the changes from the base to `current` may alter a prepared result.
    pub fn select_remainder(&self, current: &Snapshot) -> Option<Remainder> {
        self.select_remainder_with(current, BTreeSet::new())
    }

    /// `users` are in the remainder whether or not they have changed.
    fn select_remainder_with(
        &self,
        current: &Snapshot,
        mut users: BTreeSet<UserId>,
    ) -> Option<Remainder> {
        let Self { base, result, .. } = self;
        let has_same_users = current.created.user_count == base.created.user_count
            && current.user_ids.is_shared_with(&base.user_ids)
            && current.number_ids.is_shared_with(&base.number_ids);
        let has_same_channels = current.created.channel_count == base.created.channel_count
            && current.channel_ids.is_shared_with(&base.channel_ids);
        let has_same_sites = (current.topology.sites.values().map(|site| (site.id, &site.name)))
            .eq(base.topology.sites.values().map(|site| (site.id, &site.name)));
        if current.revision.lineage != base.revision.lineage
            || current.revision < base.revision
            || !has_same_sites
            || (!has_same_users && result.created.user_count != base.created.user_count)
            || (!has_same_channels && result.created.channel_count != base.created.channel_count)
        {
            return None;
        }
        let changed = current.diff(base);
        for id in &changed.channels {
            let [old, new] = [base, current].map(|side| side.channels.get(id));
            let [old_settings, new_settings] = [old, new].map(|channel| {
                channel.map(|channel| {
                    (&channel.name, channel.site, channel.priority, channel.safety_critical)
                })
            });
            if self.named_channels.contains(id) && old_settings != new_settings {
                return None;
            }
            if let Some((old, new)) = old.zip(new) {
                users.extend(collect_changed_keys(&old.speakers, &new.speakers, true));
            }
        }
        users.extend(changed.users.iter().chain(&self.deferred_users));
        let (mut change, mut indexes) = (Change::default(), Vec::new());
        for (index, (record, owner)) in self.iter_records().zip(&self.owners).enumerate() {
            if !matches!(owner, Owner::User(id) if !users.contains(id)) {
                change.operations.push(decode_operation(record)?);
                indexes.push(index);
            }
        }
        Some(Remainder { change, indexes, users })
    }

    /// Returns the whole change, without the operations of `remainder` that `retained` omits.
    pub(crate) fn encode_retained(&self, remainder: &Remainder, retained: &Change) -> Bytes {
        if retained.operations.len() == remainder.indexes.len() {
            return self.encoded.clone();
        }
        let mut retained = retained.operations.iter().peekable();
        let operations = remainder.change.operations.iter().zip(&remainder.indexes);
        let mut omitted = operations
            .filter(|(operation, _)| retained.next_if_eq(operation).is_none())
            .map(|(_, index)| *index)
            .peekable();
        let mut encoded = Vec::with_capacity(self.encoded.len());
        for (index, record) in self.iter_records().enumerate() {
            if omitted.next_if_eq(&index).is_none() {
                encoded.extend_from_slice(record);
            }
        }
        encoded.into()
    }

    /// Returns the remainder of `committed`, if that is this change with or without some operations.
    pub(crate) fn select_committed_remainder(
        &self,
        current: &Snapshot,
        committed: &[u8],
    ) -> Option<Remainder> {
        let (mut omitted, mut users) = (BTreeSet::new(), BTreeSet::new());
        if *committed != self.encoded {
            (committed.len() >= self.encoded.len() / 2).then_some(())?;
            let mut rest = committed;
            for (index, (record, owner)) in self.iter_records().zip(&self.owners).enumerate() {
                if let Some(next) = rest.strip_prefix(record) {
                    rest = next;
                    continue;
                }
                omitted.insert(index);
                match *owner {
                    Owner::User(id) if id.0 <= self.base.created.user_count => _ = users.insert(id),
                    Owner::Unknown => {}
                    _ => return None,
                }
            }
            rest.is_empty().then_some(())?;
        }
        let mut remainder = self.select_remainder_with(current, users)?;
        let mut indexes = remainder.indexes.iter();
        remainder
            .change
            .operations
            .retain(|_| indexes.next().is_some_and(|index| !omitted.contains(index)));
        remainder.indexes.retain(|index| !omitted.contains(index));
        Some(remainder)
    }

    /// Adds the prepared results to `partial`, which is `current` after the remainder, at the change's
    /// version. Also returns the difference from `current`. `inspect` gets the prepared and the merged routes while they still share most parts.
    pub(crate) fn merge_results(
        self,
        remainder: &Remainder,
        [current, partial]: [&Snapshot; 2],
        inspect: impl FnOnce(&Snapshot, &Snapshot) -> bool,
    ) -> Option<(Snapshot, Affected)> {
        let Self { base, result, mut affected, mut edited_rights, .. } = self;
        let changed_users = collect_changed_keys(&current.users, &partial.users, true);
        changed_users.iter().all(|id| remainder.has_user(*id)).then_some(())?;
        let mut merged = Snapshot {
            users: result.users.clone(),
            channels: result.channels.clone(),
            ..partial.clone()
        };
        if result.created.user_count != base.created.user_count {
            merged.created.user_count = result.created.user_count;
            (merged.user_ids, merged.number_ids) =
                (result.user_ids.clone(), result.number_ids.clone());
        }
        let channel_ids = collect_changed_keys(&base.channels, &partial.channels, true);
        let mut members = BTreeMap::from_iter(channel_ids.into_iter().map(|id| (id, Vec::new())));
        edited_rights.retain(|(channel, user)| {
            let is_void = remainder.has_user(*user);
            if is_void {
                members.entry(*channel).or_default();
            }
            !is_void
        });
        for &id in &remainder.users {
            let sides = [&result, partial].map(|side| side.users.get(&id));
            for channel in sides.into_iter().flatten().flat_map(|user| user.iter_memberships()) {
                members.entry(channel).or_default().push(id);
            }
            match sides[1] {
                Some(user) => merged.users.insert(id, user.clone()),
                None => merged.users.remove(&id),
            };
        }
        for (&id, users) in &members {
            let is_prepared = affected.channels.binary_search(&id).is_ok();
            match partial.channels.get(&id) {
                Some(source) if is_prepared => {
                    merged.channels.insert(id, merge_channel(&result.channels[&id], source, users))
                }
                Some(source) => merged.channels.insert(id, source.clone()),
                None => merged.channels.remove(&id),
            };
        }
        inspect(&result, &merged).then_some(())?;
        // Unshared entities are edited in place.
        drop(result);
        affected.users.retain(|id| !remainder.has_user(*id));
        assign_version(&mut merged, &affected.users, &edited_rights);
        for ids in [&mut affected.channels, &mut affected.slices] {
            ids.retain(|id| !members.contains_key(id));
        }
        for id in members.into_keys() {
            let [old, new] = [current, &merged].map(|side| side.channels.get(&id));
            affected.channels.extend((old != new).then_some(id));
            let [old, new] = [old, new].map(|channel| channel.map(|channel| &channel.slice));
            affected.slices.extend((old != new).then_some(id));
        }
        affected.users.extend(changed_users);
        // A stable sort merges the two ascending runs.
        affected.users.sort();
        affected.channels.sort();
        affected.slices.sort();
        Some((merged, affected))
    }
}

/// Returns the settings of `source`, its entries for `users`, and the other entries of `prepared`.
fn merge_channel(prepared: &Channel, source: &Channel, users: &[UserId]) -> Arc<Channel> {
    let (mut listeners, mut speakers) = (prepared.listeners.clone(), prepared.speakers.clone());
    for user in users {
        match source.listeners.contains(user) {
            true => listeners.insert(*user),
            false => listeners.remove(user),
        };
        match source.speakers.get(user) {
            Some(speaker) => speakers.insert(*user, speaker.clone()),
            None => speakers.remove(user),
        };
    }
    let slice = Arc::new(ChannelSlice { speakers, ..ChannelSlice::clone(source) });
    Arc::new(Channel { slice, site: source.site, listeners })
}

/// Replaces [`PENDING_VERSION`] by the version of `snapshot`.
fn assign_version(snapshot: &mut Snapshot, ids: &[UserId], rights: &[(ChannelId, UserId)]) {
    let Snapshot { revision: Revision { version, .. }, users, channels, .. } = snapshot;
    let assign = |field: &mut Version| *field = (*version).min(*field);
    let mut assign_to_users = || {
        for id in ids {
            let user = Arc::make_mut(&mut users[id]);
            let ended = user.ended_right_id.as_mut().map(|id| &mut id.created_at);
            [&mut user.changed_at, &mut user.unmuted_since]
                .into_iter()
                .chain(ended)
                .for_each(assign);
        }
    };
    let has_assigned_users = std::thread::scope(|scope| {
        let builder = (ids.len() >= MIN_PARALLEL_USER_COUNT).then(std::thread::Builder::new);
        let thread =
            builder.and_then(|builder| builder.spawn_scoped(scope, &mut assign_to_users).ok());
        for rights in rights.chunk_by(|left, right| left.0 == right.0) {
            let slice = Arc::make_mut(&mut Arc::make_mut(&mut channels[&rights[0].0]).slice);
            slice.changed_at = *version;
            for (_, user) in rights {
                if slice.speakers.contains_key(user) {
                    let speaker = &mut slice.speakers[user];
                    assign(&mut speaker.speak_since);
                    assign(&mut speaker.right_id.created_at);
                }
            }
        }
        thread.is_some()
    });
    if !has_assigned_users {
        assign_to_users();
    }
}
