//! Merges a backup's badges with the running ones.

use quayvox_routing::{Snapshot, User};

use super::displaced_headsets::DisplacedHeadsets;
use crate::Badges;

impl Badges {
    /// Merges `running_badges` into a backup's, so that a restore revives no badge that was replaced
    /// or whose user was removed. `restored` holds the backup's users.
    pub(super) fn keep_running_badges(
        &mut self,
        restored: &mut Snapshot,
        (running_badges, running): (&Self, &Snapshot),
        restores_removed_users: bool,
    ) {
        if self.key.is_empty() {
            self.key = running_badges.key.clone();
        }
        for (id, user) in restored.users.clone() {
            let (is_removed, has_same_key) =
                (!running.users.contains_key(&id), self.key == running_badges.key);
            let record = running_badges.records.get(&id);
            if let Some(own) = running.find_same_user(&user).filter(|_| has_same_key) {
                std::sync::Arc::make_mut(&mut restored.users[&id]).badge_serial = own.badge_serial;
                self.remove_record(id);
                record.into_iter().for_each(|record| self.insert_record(record.clone()));
            } else if has_same_key
                && self.records.get(&id) != record
                && !(is_removed && restores_removed_users)
            {
                self.remove_record(id);
            }
        }
    }

    /// Follows `keep_running_badges` for the users of `restored` that it left with the backup's badges.
    /// Each gets the badge of the time of the displacement; one who had been removed by then, only
    /// with `revives_users`. After a repair, a missing user was removed by an operator, and needs it too.
    pub(super) fn keep_displaced_badges(
        &mut self,
        restored: &mut Snapshot,
        (running_badges, running): (&Self, &Snapshot),
        (displaced, shares_user_ids): (&DisplacedHeadsets, bool),
        revives_users: bool,
        is_repaired: bool,
    ) {
        let displaced_badges = &displaced.badges;
        if self.key != displaced_badges.key {
            if displaced_badges.key.is_empty() || self.key != running_badges.key {
                return;
            }
            // The backup predates the first badge, so it has taken the other cluster's key.
            *self = Self { key: displaced_badges.key.clone(), ..Self::default() };
        }
        let mut records = Vec::new();
        for (id, user) in restored.users.clone() {
            if self.key == running_badges.key && running.find_same_user(&user).is_some() {
                continue;
            }
            let owner = displaced.find_owner(&user, shares_user_ids);
            let record = displaced_badges.records.get(&id).filter(|record| match owner {
                Some(owner) => owner.badge_serial == record.serial,
                None => shares_user_ids && revives_users,
            });
            let record = record.filter(|_| revives_users || !is_repaired);
            records.extend(record.cloned());
            self.remove_record(id);
            if let Some(serial) =
                owner.map(|owner| owner.badge_serial).or(record.map(|record| record.serial))
            {
                std::sync::Arc::make_mut(&mut restored.users[&id]).badge_serial = serial;
            }
        }
        for record in records {
            if self.find_owner(&record.hash, restored).is_none() {
                self.insert_record(record);
            }
        }
    }

    /// Takes the record of the removed `user` from `backup`, if it was the last one and is unassigned.
    pub(super) fn recover_record(&mut self, backup: &Self, user: &User) {
        if self.key == backup.key
            && !self.records.contains_key(&user.id)
            && backup.has_badge(user)
            && !self.owners.contains_key(&backup.records[&user.id].hash)
        {
            self.insert_record(backup.records[&user.id].clone());
        }
    }

    /// Copies the records of users whom `restored` lacks, for a later restore that revives them.
    pub(super) fn keep_absent_users(&mut self, running: &Self, restored: &Snapshot) {
        for (id, record) in &running.records {
            if self.key == running.key && !restored.users.contains_key(id) {
                self.insert_record(record.clone());
            }
        }
    }
}
