//! The headsets that the restore of another cluster's backup removed. That restore also replaces the
//! audit log, so nothing else tells them from revoked ones.

use std::sync::Arc;

use quayvox_routing::Snapshot;

/// Holds the routes before that restore.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct DisplacedHeadsets(pub Snapshot);

impl DisplacedHeadsets {
    /// Returns `None` if `restored` has every headset of `running`.
    pub fn new(running: &Snapshot, restored: &Snapshot) -> Option<Self> {
        let mut users = running.users.values();
        users
            .any(|user| user.headsets.iter().any(|id| !restored.is_enrolled(user.id, *id)))
            .then(|| Self(running.clone()))
    }

    /// `backup` must be this cluster's, because other clusters have the same lineage numbers.
    pub fn covers_backup(&self, backup: &Snapshot) -> bool {
        backup.revision.lineage <= self.0.revision.lineage
    }

    /// Skips each user who has a headset, because a pooled device has only one unit.
    pub fn revive_headsets(&self, restored: &mut Snapshot) {
        for (id, user) in restored.users.clone() {
            if let Some(owner) = self.0.find_same_user(&user).filter(|_| user.headsets.is_empty()) {
                Arc::make_mut(&mut restored.users[&id]).headsets = owner.headsets.clone();
            }
        }
    }
}
