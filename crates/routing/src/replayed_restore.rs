//! The routes after a restore in the log of a release up to 0.2.1. Only its replay uses this.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::*;

impl Snapshot {
    /// Returns the users and channels of `backup` with this snapshot's sites and nodes, in
    /// `lineage`. Sites are matched by name, and missing ones are added. Calls end, and
    /// devices keep their present holders.
    pub fn restore_routes(&self, backup: &Self, lineage: Lineage) -> Self {
        let mut restored = Self { topology: self.topology.clone(), ..backup.clone() };
        restored.hash = backup.hash.extend_with(&self.hash.0);
        let created = &mut restored.created;
        (created.site_count, created.node_count) =
            (self.created.site_count, self.created.node_count);
        created.user_count = created.user_count.max(self.created.user_count);
        created.channel_count = created.channel_count.max(self.created.channel_count);
        created.call_count = created.call_count.max(self.created.call_count);
        let mut site_ids = BTreeMap::new();
        for site in backup.topology.sites.values() {
            let id = self.topology.find_site(&site.name).map(|site| site.id).unwrap_or_else(|| {
                let id = SiteId(created.site_count);
                created.site_count += 1;
                Arc::make_mut(&mut restored.topology).sites.insert(id, Site { id, ..site.clone() });
                id
            });
            site_ids.insert(Some(site.id), id);
        }
        for user in backup.users.values() {
            let site = site_ids.get(&user.site).copied();
            let running = self.find_same_user(user);
            let is_kept = |id: &UserId| backup.find_same_user(&self.users[id]).is_some();
            let holder = running.and_then(|device| device.holder).filter(is_kept);
            let device = running.and_then(|holder| holder.device).filter(is_kept);
            let mut user = User { site, holder, device, call: None, ..User::clone(user) };
            if holder.or(device).is_some() {
                user.holding_changed_at = backup.revision.version;
            }
            restored.users.insert(user.id, Arc::new(user));
        }
        restored.channels.clear();
        for channel in backup.iter_channels() {
            let site = site_ids.get(&channel.site).copied();
            restored
                .channels
                .insert(channel.id, Arc::new(Channel { site, ..Channel::clone(channel) }));
        }
        restored.start_lineage(lineage)
    }

    /// Returns this snapshot's record of `user`, which is from a backup or its target. In another
    /// cluster's backup, the id can belong to a different person.
    pub fn find_same_user(&self, user: &User) -> Option<&Arc<User>> {
        self.users.get(&user.id).filter(|own| {
            own.kind == user.kind
                && match (&own.number, &user.number) {
                    (Some(own), Some(other)) => fold_number(own) == fold_number(other),
                    _ => fold_name(own.get_plain_name()) == fold_name(user.get_plain_name()),
                }
        })
    }
}
