//! Decides which running user or channel each one of a backup is.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_routing::{ChannelId, IdMap, Snapshot, User, UserId, UserKind, fold_name};

use crate::State;

/// How the ids of a backup relate to the running ones.
pub(super) struct Relation {
    pub is_foreign: bool,
    /// The backup is an earlier version of the running routes.
    pub is_ancestor: bool,
    /// The last routes that both histories have. After a rebuild from an older backup, or in a copy
    /// of the cluster, later ids can denote different entities.
    pub common_routes: Option<Snapshot>,
}

impl Relation {
    pub fn new(running: &State, backup: &State, is_foreign: bool) -> Self {
        let is_ancestor = !is_foreign && running.descends_from(&backup.snapshot, true);
        let common_routes = match is_ancestor {
            true => Some(backup.snapshot.clone()),
            false if is_foreign => None,
            false => running.find_common_routes(backup),
        };
        Self { is_foreign, is_ancestor, common_routes }
    }

    /// `get_count` returns the greatest id that a snapshot has assigned to the kind of entity.
    fn create_id_rule(&self, sides: [&Snapshot; 2], get_count: fn(&Snapshot) -> u32) -> IdRule {
        let [running_count, backup_count] = sides.map(get_count);
        IdRule {
            shared_count: self.common_routes.as_ref().map_or(0, get_count),
            unused_after: if self.is_foreign { u32::MAX } else { running_count },
            last_id: running_count.max(if self.is_foreign { 0 } else { backup_count }),
        }
    }
}

/// For the users, or for the channels.
struct IdRule {
    /// An id up to this denotes the same entity in the backup and in the running routes.
    shared_count: u32,
    /// The backup's ids above this have had no meaning here.
    unused_after: u32,
    last_id: u32,
}

impl IdRule {
    fn is_shared(&self, id: u32) -> bool {
        id <= self.shared_count
    }

    /// Returns the id for the backup's entity `id`, which the running routes lack.
    fn allocate_id(&mut self, id: u32) -> u32 {
        if self.is_shared(id) || id > self.unused_after {
            return id;
        }
        self.last_id += 1;
        self.last_id
    }
}

/// Returns whether a restore brings `user` back. A guest's access, once ended, stays so.
pub(super) fn is_permanent(user: &User) -> bool {
    user.is_employee() || user.kind == UserKind::Device
}

/// Maps each channel and permanent user of `backup`, and each guest that `running` still has.
pub(super) fn match_entities(running: &Snapshot, backup: &Snapshot, relation: &Relation) -> IdMap {
    let create_rule = |get_count| relation.create_id_rule([running, backup], get_count);
    IdMap {
        users: match_users(running, backup, create_rule(Snapshot::get_created_user_count)),
        channels: match_channels(running, backup, create_rule(Snapshot::get_created_channel_count)),
    }
}

fn match_channels(
    running: &Snapshot,
    backup: &Snapshot,
    mut rule: IdRule,
) -> BTreeMap<ChannelId, ChannelId> {
    let ids = backup.iter_channels().map(|channel| channel.id);
    let shared = ids.filter(|id| rule.is_shared(id.0) && running.channels.contains_key(id));
    let mut matched = BTreeSet::from_iter(shared);
    let mut ids = BTreeMap::from_iter(matched.iter().map(|id| (*id, *id)));
    for channel in backup.iter_channels() {
        ids.entry(channel.id).or_insert_with(|| {
            let namesake = running.find_channel(&channel.name).map(|own| own.id);
            let namesake = namesake.filter(|id| matched.insert(*id));
            namesake.unwrap_or_else(|| ChannelId(rule.allocate_id(channel.id.0)))
        });
    }
    ids
}

fn match_users(
    running: &Snapshot,
    backup: &Snapshot,
    mut rule: IdRule,
) -> BTreeMap<UserId, UserId> {
    let ids = backup.users.values().filter(|user| super::is_restored(user)).map(|user| user.id);
    let shared = ids.filter(|id| rule.is_shared(id.0) && running.users.contains_key(id));
    let mut matched = BTreeSet::from_iter(shared);
    let mut ids = BTreeMap::from_iter(matched.iter().map(|id| (*id, *id)));
    let iter_users = || backup.users.values().filter(|user| is_permanent(user));
    for find_user in [find_by_number, find_by_name] {
        for user in iter_users() {
            if !ids.contains_key(&user.id)
                && let Some(own) = find_user(running, user)
                && own.kind == user.kind
                && is_permanent(own)
                && (!rule.is_shared(own.id.min(user.id).0) || is_added_again(own, user))
                && matched.insert(own.id)
            {
                ids.insert(user.id, own.id);
            }
        }
    }
    for user in iter_users() {
        ids.entry(user.id).or_insert_with(|| UserId(rule.allocate_id(user.id.0)));
    }
    ids
}

fn find_by_number<'a>(running: &'a Snapshot, user: &User) -> Option<&'a User> {
    Some(running.find_user_by_number(user.number.as_ref()?)?)
}

fn find_by_name<'a>(running: &'a Snapshot, user: &User) -> Option<&'a User> {
    let [own] = running.collect_namesakes(user.get_plain_name())[..] else { return None };
    (!user.shares_name && (own.number.is_none() || user.number.is_none())).then_some(own)
}

/// For a match whose ids are known to differ. A person needs both the name and the number, because
/// either can pass to someone else. A label always denotes its device.
fn is_added_again(own: &User, user: &User) -> bool {
    fold_name(own.get_plain_name()) == fold_name(user.get_plain_name())
        && (user.kind == UserKind::Device || (own.number.is_some() && user.number.is_some()))
}
