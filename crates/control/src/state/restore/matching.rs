//! Decides which running user or channel each one of a backup is.

use std::collections::BTreeSet;

use quayvox_routing::{ChannelId, IdMap, Snapshot, User, UserId, UserKind, fold_name};

use crate::State;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Relation {
    /// An earlier version of the running routes, so an id denotes the same entity in both.
    Ancestor,
    /// This cluster's, with changes that the running routes lack, as after a rebuild from an older backup.
    Divergent,
    Foreign,
}

impl Relation {
    pub fn new(running: &State, backup: &State, is_foreign: bool) -> Self {
        match is_foreign {
            true => Self::Foreign,
            false if running.descends_from(&backup.snapshot, true) => Self::Ancestor,
            false => Self::Divergent,
        }
    }

    /// Returns whether the backup's `id` is kept for an entity that the running routes lack.
    /// `created_count` is the greatest id that they have assigned.
    pub fn keeps_id(self, id: u32, created_count: u32) -> bool {
        self == Self::Ancestor || (self == Self::Divergent && id > created_count)
    }

    /// Returns the function that gives the ids to the entities that the running routes lack.
    fn create_allocator(self, [running_count, backup_count]: [u32; 2]) -> impl FnMut(u32) -> u32 {
        let mut last_id = running_count.max(if self == Self::Foreign { 0 } else { backup_count });
        move |id| {
            if self.keeps_id(id, running_count) {
                return id;
            }
            last_id += 1;
            last_id
        }
    }
}

/// Returns whether a restore brings `user` back. A guest's access, once ended, stays so.
pub(super) fn is_permanent(user: &User) -> bool {
    user.is_employee() || user.kind == UserKind::Device
}

/// Maps each channel and permanent user of `backup`, and each guest that `running` still has.
pub(super) fn match_entities(running: &Snapshot, backup: &Snapshot, relation: Relation) -> IdMap {
    let mut ids = IdMap::default();
    if relation == Relation::Ancestor {
        let users = backup.users.values().filter(|user| super::is_restored(user));
        let users = users.map(|user| user.id).filter(|id| running.users.contains_key(id));
        ids.users.extend(users.map(|id| (id, id)));
        let channels = backup.iter_channels().map(|channel| channel.id);
        let channels = channels.filter(|id| running.channels.contains_key(id));
        ids.channels.extend(channels.map(|id| (id, id)));
    }

    let mut matched = BTreeSet::from_iter(ids.channels.values().copied());
    let mut allocate_id =
        relation.create_allocator([running, backup].map(Snapshot::get_created_channel_count));
    for channel in backup.iter_channels() {
        ids.channels.entry(channel.id).or_insert_with(|| {
            let namesake = running.find_channel(&channel.name).map(|own| own.id);
            let namesake = namesake.filter(|id| matched.insert(*id));
            namesake.unwrap_or_else(|| ChannelId(allocate_id(channel.id.0)))
        });
    }

    let mut matched = BTreeSet::from_iter(ids.users.values().copied());
    let mut allocate_id =
        relation.create_allocator([running, backup].map(Snapshot::get_created_user_count));
    let iter_users = || backup.users.values().filter(|user| is_permanent(user));
    for find_user in [find_by_number, find_by_name] {
        for user in iter_users() {
            if !ids.users.contains_key(&user.id)
                && let Some(own) = find_user(running, user, relation)
                && own.kind == user.kind
                && is_permanent(own)
                && matched.insert(own.id)
            {
                ids.users.insert(user.id, own.id);
            }
        }
    }
    for user in iter_users() {
        ids.users.entry(user.id).or_insert_with(|| UserId(allocate_id(user.id.0)));
    }
    ids
}

/// Where ids are shared, a later user with the number is the same person only with the same name.
fn find_by_number<'a>(running: &'a Snapshot, user: &User, relation: Relation) -> Option<&'a User> {
    let own = running.find_user_by_number(user.number.as_ref()?)?;
    let has_same_name = || fold_name(own.get_plain_name()) == fold_name(user.get_plain_name());
    (relation != Relation::Ancestor || has_same_name()).then_some(own)
}

/// Where ids are shared, a later namesake is another person, but a label still denotes its device.
fn find_by_name<'a>(running: &'a Snapshot, user: &User, relation: Relation) -> Option<&'a User> {
    let [own] = running.collect_namesakes(user.get_plain_name())[..] else { return None };
    let is_unambiguous = !user.shares_name && (own.number.is_none() || user.number.is_none());
    (is_unambiguous && (relation != Relation::Ancestor || user.kind == UserKind::Device))
        .then_some(own)
}
