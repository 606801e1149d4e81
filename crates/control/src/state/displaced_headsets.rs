//! The headsets that the restore of another cluster's backup removed. That restore also replaces the
//! audit log, so nothing else tells them from revoked ones.

use std::sync::Arc;

use prost::Message;
use quayvox_routing::{HeadsetId, Snapshot, UserId};

use crate::HeadsetRecord;

#[derive(Clone, PartialEq, Message)]
pub(super) struct DisplacedHeadsets {
    /// The last lineage in which the ids denote these users.
    #[prost(uint32, tag = 1)]
    lineage: u32,
    #[prost(message, repeated, tag = 2)]
    records: Vec<HeadsetRecord>,
}

impl DisplacedHeadsets {
    /// Returns `None` if `restored` has every headset of `running`.
    pub fn new(running: &Snapshot, restored: &Snapshot) -> Option<Self> {
        let records = Vec::from_iter(running.users.values().flat_map(|user| {
            let ids = user.headsets.iter().filter(|id| !restored.is_enrolled(user.id, **id));
            ids.map(|id| HeadsetRecord { user: user.id.0, headset: id.0, ..Default::default() })
        }));
        (!records.is_empty()).then_some(Self { lineage: running.revision.lineage.0, records })
    }

    pub fn covers_backup(&self, backup: &Snapshot) -> bool {
        backup.revision.lineage.0 <= self.lineage
    }

    /// Skips each user who has a headset, because a pooled device has only one unit.
    pub fn revive_headsets(&self, restored: &mut Snapshot) {
        let users = restored.users.clone();
        for record in &self.records {
            let id = UserId(record.user);
            if users.get(&id).is_some_and(|user| user.headsets.is_empty()) {
                Arc::make_mut(&mut restored.users[&id]).headsets.push(HeadsetId(record.headset));
            }
        }
    }
}
