//! The headsets and badges that a restore gives to users who have none. It ends and replaces none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use quayvox_routing::operation::{AddHeadset, ChangeBadge, SetHeadsetProfile};
use quayvox_routing::{HeadsetId, IdMap, Operation, Snapshot, User, UserId};

use super::RestoreOptions;
use super::matching::{Relation, is_permanent};
use crate::{AuditRecord, BadgeHashes, State};

#[derive(Default)]
pub(super) struct Revival {
    pub operations: Vec<Operation>,
    pub badges: Option<BadgeHashes>,
}

impl Revival {
    /// Gives `user` the headsets of `source`, which is an earlier record of that user.
    fn add_headsets(&mut self, user: &User, source: &User) {
        for &id in &source.headsets {
            let (user, headset, profile) =
                (user.build_reference(), id.0, source.get_headset_profile(id));
            self.operations.push(AddHeadset { user: user.clone(), headset }.into());
            if profile != source.profile {
                let profile = profile.into();
                self.operations.push(SetHeadsetProfile { user, headset, profile }.into());
            }
        }
    }

    fn add_badge(&mut self, user: &User, key: &Bytes, hash: &Bytes) {
        self.operations.push(ChangeBadge { user: user.build_reference() }.into());
        let create_hashes = || BadgeHashes { key: key.clone(), hashes: Vec::new() };
        self.badges.get_or_insert_with(create_hashes).hashes.push(hash.clone());
    }
}

/// What the removals of one user have ended.
#[derive(Default)]
struct Removals {
    /// The user at the last removal that ended a headset, unless another has been enrolled since.
    last_enrolled: Option<Arc<User>>,
    badge_serials: BTreeSet<u32>,
}

impl State {
    /// Gives each returning user who has had a badge a serial that no old record of it matches.
    pub(super) fn assign_badge_serials(&self, operations: &mut [Operation], target: &Snapshot) {
        for operation in operations {
            if let Operation::AddUser(add) = operation
                && let Some(id) = add.id.filter(|id| *id <= self.snapshot.get_created_user_count())
            {
                let record = self.badges.records.get(&UserId(id));
                let serial = target.users[&UserId(id)].badge_serial;
                let serial = serial.max(record.map_or(0, |record| record.serial));
                if serial > 0 {
                    let version = self.snapshot.revision.version.0 as u32;
                    add.badge_serial = serial.max(version).wrapping_add(1);
                }
            }
        }
    }

    /// `target` is `backup` after the translation by `ids`.
    pub(super) fn derive_revival(
        &self,
        backup: &Self,
        (target, ids): (&Snapshot, &IdMap),
        relation: &Relation,
        RestoreOptions { revives_removed_users, .. }: RestoreOptions,
    ) -> Revival {
        let mut revival = Revival::default();
        if let Some(ancestor) = relation.common_routes.as_ref().filter(|_| revives_removed_users) {
            self.revive_removed_users(&mut revival, ancestor, target);
        }
        let created_count = self.snapshot.get_created_user_count();
        let has_same_key = self.badges.key.is_empty() || self.badges.key == backup.badges.key;
        for (source, user) in ids.users.iter().map(|(id, own)| (id, &target.users[own])) {
            let source = &backup.snapshot.users[source];
            // This cluster has never held that user, and so has revoked nothing.
            let is_revived = revives_removed_users
                && !relation.is_foreign
                && source.id == user.id
                && user.id.0 > created_count;
            if is_revived {
                revival.add_headsets(user, source);
            }
            // The other cluster's hashes need its key, which only a cluster without badges can take.
            let takes_badge =
                (is_revived && has_same_key) || (relation.is_foreign && self.badges.key.is_empty());
            if let Some(hash) = backup.badges.find_hash(source).filter(|_| takes_badge)
                && self.badges.find_owner(hash, &self.snapshot).is_none()
            {
                revival.add_badge(user, &backup.badges.key, hash);
            }
        }
        revival
    }

    fn revive_removed_users(&self, revival: &mut Revival, ancestor: &Snapshot, target: &Snapshot) {
        for (id, removals) in self.collect_removals(ancestor) {
            let Some(user) = target.users.get(&id).filter(|user| is_permanent(user)) else {
                continue;
            };
            if let Some(source) = &removals.last_enrolled {
                revival.add_headsets(user, source);
            }
            // A record stays after its user's removal, until the user or the badge gets another.
            let has_badge =
                self.snapshot.users.get(&id).is_some_and(|own| self.badges.has_badge(own));
            if let Some(record) = self.badges.records.get(&id).filter(|_| !has_badge)
                && removals.badge_serials.contains(&record.serial)
            {
                revival.add_badge(user, &self.badges.key, &record.hash);
            }
        }
    }

    /// Replays the audit log from `ancestor`. It omits the removals before a gap in the log, which
    /// may hide a revocation.
    fn collect_removals(&self, ancestor: &Snapshot) -> BTreeMap<UserId, Removals> {
        let (mut removals, mut snapshot) = (BTreeMap::new(), ancestor.clone());
        let later_bases = self.audit.iter_bases().filter(|base| base.revision > ancestor.revision);
        for base in std::iter::once(ancestor).chain(later_bases) {
            if base.recovery.replaced_revisions.get(&base.revision) == Some(&snapshot.revision) {
                record_step(&mut removals, [&snapshot, base], ancestor.users.keys(), None);
            } else {
                removals.clear();
            }
            snapshot = base.clone();
            let records = self.audit.iter_from(base.revision);
            for record in records.filter(|record| record.get_revision() > base.revision) {
                let Ok(applied) = snapshot.apply_delta(&record.delta) else { break };
                let ids = applied.affected.users.iter();
                record_step(&mut removals, [&snapshot, &applied.snapshot], ids, Some(&record));
                snapshot = applied.snapshot;
            }
        }
        removals.retain(|_, _| snapshot.revision == self.snapshot.revision);
        removals
    }
}

/// `ids` includes each user that differs between `before` and `after`, which `record` leads to.
fn record_step<'a>(
    removals: &mut BTreeMap<UserId, Removals>,
    [before, after]: [&Snapshot; 2],
    ids: impl Iterator<Item = &'a UserId>,
    record: Option<&AuditRecord>,
) {
    let revoked_headsets = std::cell::LazyCell::new(|| {
        let change = record.and_then(|record| record.delta.decode_change().ok());
        let operations = change.unwrap_or_default().operations.into_iter();
        BTreeSet::from_iter(operations.filter_map(|operation| match operation {
            Operation::RevokeHeadset(revocation) => Some(HeadsetId(revocation.headset)),
            _ => None,
        }))
    });
    for id in ids {
        match (before.users.get(id), after.users.get(id)) {
            (Some(user), None) => {
                let entry = removals.entry(*id).or_default();
                entry.badge_serials.insert(user.badge_serial);
                if !user.headsets.is_empty() {
                    let user = Arc::make_mut(entry.last_enrolled.insert(user.clone()));
                    user.headsets.retain(|headset| !revoked_headsets.contains(headset));
                }
            }
            (_, Some(user)) if !user.headsets.is_empty() => {
                removals.entry(*id).and_modify(|entry| entry.last_enrolled = None);
            }
            _ => {}
        }
    }
}
