//! The headsets that the restore of another cluster's backup removed. That restore also replaces the
//! audit log, so nothing else tells them from revoked ones.

use std::sync::Arc;

use quayvox_routing::{Revision, Snapshot};

use super::has_reached_revision;
use crate::State;

/// Holds the routes before that restore, without the headsets that it kept, which can be revoked later.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct DisplacedHeadsets(pub Snapshot);

impl DisplacedHeadsets {
    /// Returns `None` if `restored` has every headset of `running`.
    pub fn new(running: &Snapshot, restored: &Snapshot) -> Option<Self> {
        let mut displaced = running.clone();
        for user in running.users.keys() {
            Arc::make_mut(&mut displaced.users[user])
                .headsets
                .retain(|id| !restored.is_enrolled(*user, *id));
        }
        let has_headset = displaced.users.values().any(|user| !user.headsets.is_empty());
        has_headset.then_some(Self(displaced))
    }

    /// `backup` must be this cluster's, because other clusters have the same lineage numbers.
    pub fn covers_backup(&self, backup: &Snapshot) -> bool {
        backup.revision.lineage <= self.0.revision.lineage
    }

    /// Returns whether an id denotes the same user here and in this cluster's backup of `revision`.
    pub fn shares_user_ids(&self, revision: Revision, running: &State) -> bool {
        let mut restores = self.0.recovery.replaced_revisions.keys();
        has_reached_revision(&self.0, revision)
            && (revision.lineage == self.0.revision.lineage
                || !restores.any(|first| running.is_foreign_restore(*first)))
    }

    /// Skips each user who has a headset, because a pooled device has only one unit.
    pub fn revive_headsets(&self, restored: &mut Snapshot, shares_user_ids: bool) {
        for (id, user) in restored.users.clone() {
            let owner =
                if shares_user_ids { self.0.users.get(&id) } else { self.0.find_same_user(&user) };
            if let Some(owner) = owner.filter(|_| user.headsets.is_empty()) {
                Arc::make_mut(&mut restored.users[&id]).headsets = owner.headsets.clone();
            }
        }
    }
}
