//! How a restore recognized a backup of its own cluster, and the users whom it revived.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayvox_routing::{HeadsetId, Operation, Snapshot, User, UserId};

use crate::State;

impl State {
    /// Returns whether `backup` holds an API token or a node key of this cluster.
    pub(super) fn shares_credential(&self, backup: &Self) -> bool {
        let has_same_key = |node| {
            let records =
                self.certificates.find_record(node).zip(backup.certificates.find_record(node));
            records.is_some_and(|(own, other)| own.key_hashes == other.key_hashes)
        };
        self.principals.tokens.keys().any(|hash| backup.principals.tokens.contains_key(hash))
            || self.snapshot.topology.nodes.values().map(Into::into).any(has_same_key)
    }

    /// Returns the last record of each user of `ancestor` who has been removed since. It omits a
    /// user whose removal is not in the audit log, because a revocation may be missing too.
    pub(super) fn collect_removed_users(&self, ancestor: &Snapshot) -> BTreeMap<UserId, Arc<User>> {
        let is_removed =
            |id: &UserId| ancestor.users.contains_key(id) && !self.snapshot.users.contains_key(id);
        let (mut removed_users, mut snapshot) = (BTreeMap::new(), ancestor.clone());
        let later_bases = self.audit.iter_bases().filter(|base| base.revision > ancestor.revision);
        for base in std::iter::once(ancestor).chain(later_bases) {
            if base.recovery.replaced_revisions.get(&base.revision) == Some(&snapshot.revision) {
                removed_users.extend(snapshot.users.into_iter().filter(|(id, _)| is_removed(id)));
            } else {
                removed_users.retain(|id, _| !snapshot.users.contains_key(id));
            }
            snapshot = base.clone();
            let records = self.audit.iter_from(base.revision);
            for record in records.filter(|record| record.get_revision() > base.revision) {
                let Ok(applied) = snapshot.apply_delta(&record.delta) else { break };
                let ids = applied.affected.users.iter();
                let ids =
                    ids.filter(|id| is_removed(id) && !applied.snapshot.users.contains_key(*id));
                let users = Vec::from_iter(ids.filter_map(|id| snapshot.users.get(id).cloned()));
                if !users.is_empty() {
                    let operations = record.delta.decode_change().unwrap_or_default().operations;
                    let revoked = Vec::from_iter(operations.iter().filter_map(get_revoked_headset));
                    for mut user in users {
                        Arc::make_mut(&mut user).headsets.retain(|id| !revoked.contains(id));
                        removed_users.insert(user.id, user);
                    }
                }
                snapshot = applied.snapshot;
            }
        }
        removed_users
    }
}

fn get_revoked_headset(operation: &Operation) -> Option<HeadsetId> {
    match operation {
        Operation::RevokeHeadset(revocation) => Some(HeadsetId(revocation.headset)),
        _ => None,
    }
}
