//! The headsets and badges that the restore of another cluster's backup removed. That restore also
//! replaces the audit log, so nothing else tells them from revoked ones.

use std::sync::Arc;

use quayvox_routing::{Revision, Snapshot, User};

use crate::{Badges, State};

#[derive(Clone, Debug, PartialEq)]
pub(in crate::state) struct DisplacedHeadsets {
    /// Those before that restore, without the headsets that it kept, which can be revoked later.
    pub routes: Snapshot,
    pub badges: Badges,
    /// A backup that is no ancestor has been restored since.
    pub has_later_restore: bool,
}

impl DisplacedHeadsets {
    /// Each is a copy of the routes, so the state drops the oldest past it.
    pub const MAX_COUNT: usize = 4;

    /// Returns `None` if `restored` has every headset of `running`, and nobody has a badge.
    pub fn new(running: &Snapshot, badges: &Badges, restored: &Snapshot) -> Option<Self> {
        let mut displaced = running.clone();
        for user in running.users.keys() {
            Arc::make_mut(&mut displaced.users[user])
                .headsets
                .retain(|id| !restored.is_enrolled(*user, *id));
        }
        let has_credential = |user: &Arc<User>| !user.headsets.is_empty() || user.badge_serial > 0;
        displaced.users.values().any(has_credential).then(|| Self {
            routes: displaced,
            badges: badges.clone(),
            has_later_restore: false,
        })
    }

    /// `backup` must be this cluster's, because other clusters have the same lineage numbers.
    pub fn covers_backup(&self, backup: &Snapshot) -> bool {
        backup.revision.lineage <= self.routes.revision.lineage
    }

    /// Returns whether an id denotes the same user here and in this cluster's backup of `revision`.
    pub fn shares_user_ids(&self, revision: Revision, running: &State) -> bool {
        let mut restores = self.routes.recovery.replaced_revisions.keys();
        self.routes.has_reached_revision(revision)
            && (revision.lineage == self.routes.revision.lineage
                || !restores.any(|first| running.is_foreign_restore(*first)))
    }

    /// Returns the displaced record of the backup's `user`.
    pub fn find_owner(&self, user: &User, shares_user_ids: bool) -> Option<&Arc<User>> {
        if shares_user_ids {
            self.routes.users.get(&user.id)
        } else {
            self.routes.find_same_user(user)
        }
    }

    /// Skips each user who has a headset, because a pooled device has only one unit.
    pub fn reenrol_headsets(&self, restored: &mut Snapshot, shares_user_ids: bool) {
        for (id, user) in restored.users.clone() {
            let owner = self.find_owner(&user, shares_user_ids);
            if let Some(owner) = owner.filter(|_| user.headsets.is_empty()) {
                let user = Arc::make_mut(&mut restored.users[&id]);
                user.headsets = owner.headsets.clone();
                user.headset_profiles = owner.headset_profiles.clone();
            }
        }
    }
}
