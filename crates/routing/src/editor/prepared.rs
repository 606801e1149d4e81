//! Applies a large change before its version is known, so that little is left to do at its commit.
//! See `journal/large-changes.md`.
//!
//! The operations of a roster each read and write one user. So the result for a user whom no other
//! change has touched since the preparation is already known, apart from its version. The
//! operations of the other users, the *remainder*, apply at the commit as any change does. The
//! outcome equals that of [`Snapshot::apply_delta`], so no node needs to know whether another has
//! prepared a change.
//!
//! *Identities* are the exception: a name depends on its namesakes, an id on earlier additions, and a
//! badge on its other owners. The preparation settles them for all users, and is void if another
//! change edits one.

mod remainder;
mod resolution;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::*;
use crate::operation::{AddDevice, AddUser, RemoveChannel, RemovePatch};
use crate::records::{decode_operation, split_operations};
use crate::snapshot::collect_changed_keys;
pub use remainder::Remainder;
use resolution::{Resolution, edits_channel, edits_identity, is_deferred, resolve_records};

/// Stands for the change's version until its commit.
const PENDING_VERSION: Version = Version(u64::MAX);
/// Fewer users take less time than the start of a thread.
const MIN_PARALLEL_USER_COUNT: usize = 2000;

#[derive(Clone, Copy, PartialEq)]
enum Owner {
    User(UserId),
    /// It adds, edits or removes a channel, and applies both in the preparation and in the remainder.
    Everyone,
    /// It applies only in the remainder.
    Unknown,
}

pub struct PreparedChange {
    base: Snapshot,
    /// `base` after the change, at [`PENDING_VERSION`]. Of `deferred_users`, only the identities are valid.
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
    edits_identities: bool,
    /// An operation updates, patches or removes a channel.
    edits_existing_channels: bool,
    /// An operation may have edited another user, or a speaker without its right.
    has_side_effects: bool,
    /// For each operation whose name denotes another user in `base`: that user, and the owner.
    aliased_users: Vec<UserId>,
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
                edits_identities: false,
                edits_existing_channels: false,
                has_side_effects: false,
                aliased_users: Vec::new(),
            };
            // A failed operation may have left edits. Its user is deferred in the second attempt.
            if prepared.apply_operations(&records, &resolutions, max_version)? {
                prepared.affected = prepared.result.diff(base);
                prepared.record_side_effects();
                return Some(prepared);
            }
            deferred_users = prepared.deferred_users;
        }
    }

    /// Returns whether each operation that it tried has applied.
    fn apply_operations(
        &mut self,
        records: &[&[u8]],
        resolutions: &[Resolution],
        max_version: Version,
    ) -> Option<bool> {
        self.result.revision.version = PENDING_VERSION;
        let (mut edits, mut has_failed) = (RightEdits::default(), false);
        // A rename or a removal may give a name of the base to another user or channel.
        let mut are_resolutions_valid = true;
        for (record, resolution) in records.iter().zip(resolutions) {
            let user = resolution.user.map(|(id, _)| id);
            let (owner, has_applied) = match user.zip(resolution.operation) {
                Some((id, operation)) if are_resolutions_valid => {
                    let is_deferred = self.deferred_users.contains(&id);
                    self.named_channels.extend(operation.get_channels());
                    let mut apply_operation =
                        || operation.apply_to(&mut self.result, id, &mut edits);
                    (Owner::User(id), is_deferred || apply_operation())
                }
                _ => {
                    let operation = decode_operation(record)?;
                    let outcome =
                        self.apply_named_operation(&operation, max_version, &mut edits)?;
                    are_resolutions_valid &= !self.may_have_freed_name(&operation, outcome.0);
                    outcome
                }
            };
            self.owners.push(owner);
            if let (Some(named), Owner::User(id)) = (user, owner)
                && named != id
            {
                self.aliased_users.extend([named, id]);
            }
            match owner {
                _ if has_applied => {}
                Owner::User(id) if self.base.users.contains_key(&id) => {
                    has_failed |= self.deferred_users.insert(id)
                }
                _ => return None,
            }
        }
        self.edited_rights = edits.collect_rights();
        edits.assign_ids(&mut self.result);
        Some(!has_failed)
    }

    /// An added user frees a name by qualifying that of its only namesake.
    fn may_have_freed_name(&self, operation: &Operation, owner: Owner) -> bool {
        match (operation, owner) {
            (Operation::AddUser(_), Owner::User(id)) => self.result.users[&id].shares_name,
            (Operation::AddDevice(_) | Operation::ChangeBadge(_), _) => false,
            (Operation::UpdateChannel(_) | Operation::RemoveChannel(_), _) => true,
            _ => edits_identity(operation),
        }
    }

    /// Returns the operation's owner, and false if it has failed. Returns `None` if it has failed to
    /// edit an identity.
    fn apply_named_operation(
        &mut self,
        operation: &Operation,
        max_version: Version,
        edits: &mut RightEdits,
    ) -> Option<(Owner, bool)> {
        let Self { base, result, .. } = self;
        let is_identity_edit = edits_identity(operation);
        let id = match operation {
            Operation::AddChannel(_) => None,
            Operation::UpdateChannel(_) | Operation::AllowPages(_) | Operation::AddPatch(_) => {
                self.edits_existing_channels = true;
                None
            }
            Operation::RemoveChannel(RemoveChannel { channel })
            | Operation::RemovePatch(RemovePatch { channel, .. }) => {
                // Either edits the audience. The remainder does so too, starting from the base's members.
                let channel = result.find_channel(channel)?;
                let ids = channel.patches.iter().map(|link| link.channel).chain([channel.id]);
                let members = ids.filter_map(|id| base.channels.get(&id));
                self.deferred_users.extend(members.flat_map(|old| &old.listeners));
                if !channel.patches.is_empty() {
                    for id in result.iter_audience(channel) {
                        self.deferred_users.insert(base.users.get(&id)?.id);
                    }
                }
                self.edits_existing_channels = true;
                None
            }
            Operation::AddUser(AddUser { id, .. }) | Operation::AddDevice(AddDevice { id, .. }) => {
                Some(UserId(id.unwrap_or(result.created.user_count + 1)))
            }
            _ => match result.find_user(operation.get_user_name()?) {
                Some(user) => Some(user.id),
                None => return (!is_identity_edit).then_some((Owner::Unknown, true)),
            },
        };
        let owner = id.map_or(Owner::Everyone, Owner::User);
        if let Some(user) = id.and_then(|id| base.users.get(&id))
            && (is_deferred(user, max_version) || self.deferred_users.contains(&user.id))
        {
            self.deferred_users.insert(user.id);
            if !is_identity_edit {
                return Some((owner, true));
            }
        }
        self.edits_identities |= is_identity_edit;
        self.has_side_effects |= is_identity_edit
            || self.edits_existing_channels
            || matches!(
                operation,
                Operation::Mute(_) | Operation::Unmute(_) | Operation::RevokeHeadset(_)
            );
        self.relocated_users.extend(id.filter(|_| operation.affects_site_sizes()));
        operation.visit_names(|kind, _, name| {
            if kind == EntityKind::Channel {
                self.named_channels.extend(base.channel_ids.get(&fold_name(name)));
            }
        });
        let has_applied = result.apply_operation(operation, edits).is_ok();
        (has_applied || !is_identity_edit).then_some((owner, has_applied))
    }

    /// Defers the users whose call or holding the change has affected, and records the rights whose
    /// speaker it has renamed, muted or unmuted.
    fn record_side_effects(&mut self) {
        if !self.has_side_effects {
            return;
        }
        let users = self.affected.users.iter().filter_map(|id| self.base.users.get(id));
        let get_links = |user: &Arc<User>| (user.holder, user.device);
        for old in users {
            let new = self.result.users.get(&old.id);
            if old.call.is_some() || get_links(old) != new.map(get_links).unwrap_or_default() {
                self.deferred_users.insert(old.id);
            }
            if let Some(user) = new.filter(|new| {
                has_new_name(old, new)
                    || (old.muted, old.unmuted_since) != (new.muted, new.unmuted_since)
            }) {
                let channels = user.iter_memberships();
                let is_speaker =
                    |id: &ChannelId| self.result.get_speak_right(user.id, *id).is_some();
                self.edited_rights.extend(channels.filter(is_speaker).map(|id| (id, user.id)));
            }
        }
        self.edited_rights.sort_unstable();
        // A removal does not name the channels that its checks read.
        self.named_channels.extend(self.affected.channels.iter().filter(|id| !id.is_call()));
    }

    /// Returns the prepared result of user `id` of the base, if the change has assigned its name.
    fn find_renamed_user(&self, id: UserId) -> Option<&Arc<User>> {
        let (old, new) = self.base.users.get(&id).zip(self.result.users.get(&id))?;
        has_new_name(old, new).then_some(new)
    }

    /// Returns whether an operation's name passes to or from a user of `remainder` within the change.
    /// A check by the base's names then needs the whole change.
    pub fn has_aliased_user(&self, remainder: &Remainder) -> bool {
        self.aliased_users.iter().any(|id| remainder.has_user(*id))
    }

    pub fn edits_identities(&self) -> bool {
        self.edits_identities
    }

    pub fn edits_existing_channels(&self) -> bool {
        self.edits_existing_channels
    }

    pub fn get_encoded_change(&self) -> &Bytes {
        &self.encoded
    }

    /// Returns the effect of the prepared operations, for checks. Its versions mean nothing, and its
    /// delta has only the whole change.
    pub fn build_preview(&self) -> Applied {
        let (snapshot, affected) = (self.result.clone(), self.affected.clone());
        Applied { snapshot, affected, delta: Delta::from_encoded_change(self.encoded.clone()) }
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
        let base = &self.base;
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
            || (!has_same_users && self.edits_identities)
            || (!has_same_channels && self.owners.contains(&Owner::Everyone))
        {
            return None;
        }
        let changed = current.diff(base);
        let has_new_badge = |id: &UserId| {
            let [old, new] = [base, current].map(|side| Some(side.users.get(id)?.badge_serial));
            old != new
        };
        if self.edits_identities && changed.users.iter().any(has_new_badge) {
            return None;
        }
        for id in &changed.channels {
            let [old, new] = [base, current].map(|side| side.channels.get(id));
            let [old_settings, new_settings] = [old, new].map(|channel| {
                channel.map(|channel| {
                    (&channel.name, channel.site, channel.priority, channel.safety_critical)
                })
            });
            let [old_patches, new_patches] = [old, new].map(|side| side.map(|side| &side.patches));
            let has_conflict = old_settings != new_settings
                || (self.edits_existing_channels && old_patches != new_patches);
            if has_conflict && self.named_channels.contains(id) {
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
        let operations = remainder.match_retained(retained);
        let mut omitted = operations
            .filter_map(|(index, _, is_retained)| (!is_retained).then_some(index))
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
                (!edits_identity(&decode_operation(record)?)).then_some(())?;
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
        let Self { base, result, mut affected, mut edited_rights, edits_identities, .. } = self;
        let changed_users = collect_changed_keys(&current.users, &partial.users, true);
        changed_users.iter().all(|id| remainder.has_user(*id)).then_some(())?;
        let mut merged = Snapshot {
            users: result.users.clone(),
            channels: result.channels.clone(),
            ..partial.clone()
        };
        if edits_identities {
            merged.created.user_count = result.created.user_count;
        }
        // The remainder may return a channel to its state in the base, as when it ends a newer call.
        let channel_ids = [&base, current]
            .into_iter()
            .flat_map(|side| collect_changed_keys(&side.channels, &partial.channels, true));
        let mut members = BTreeMap::from_iter(channel_ids.map(|id| (id, Vec::new())));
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

/// An assignment allocates a name even if it repeats the old one.
fn has_new_name(old: &User, new: &User) -> bool {
    !Arc::ptr_eq(&old.name, &new.name)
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
            let Some(user) = users.get_mut(id).map(Arc::make_mut) else { continue };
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
            let Some(channel) = channels.get_mut(&rights[0].0) else { continue };
            let slice = Arc::make_mut(&mut Arc::make_mut(channel).slice);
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
