//! What a restore changes besides routes and badges. Apart from SCIM users, who belong to the
//! restored people, it only adds what the cluster has none of.

use std::sync::Arc;

use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_routing::{HeadsetId, IdMap, Revision, SiteId, Snapshot, UserId, fold_name};

use super::matching::Relation;
use crate::*;

#[derive(Clone, PartialEq, Message)]
pub struct RestoredRecords {
    #[prost(message, required, tag = 1)]
    pub(crate) backup_revision: WireRevision,
    #[prost(bool, tag = 2)]
    is_foreign: bool,
    /// The ids of the returning users who have records of headsets from before their removal.
    #[prost(uint32, repeated, tag = 3)]
    returning_users: Vec<u32>,
    #[prost(message, repeated, tag = 4)]
    provisioned_users: Vec<ProvisionedUser>,
    #[prost(message, repeated, tag = 6)]
    places: Vec<Place>,
    #[prost(message, repeated, tag = 7)]
    site_assets: Vec<SiteAssetRecord>,
    /// This and the later fields are only for a new cluster.
    #[prost(message, repeated, tag = 8)]
    accounts: Vec<Account>,
    #[prost(message, repeated, tag = 9)]
    webhooks: Vec<Webhook>,
    /// Pending ones.
    #[prost(message, repeated, tag = 10)]
    pub schedules: Vec<ScheduledChange>,
}

impl RestoredRecords {
    /// An undo reverts only routes, so a SCIM user would lose its person.
    pub(in crate::state) fn allows_undo(&self) -> bool {
        self.provisioned_users.is_empty()
    }

    pub(super) fn has_site_ids(&self) -> bool {
        !self.accounts.is_empty() || !self.schedules.is_empty()
    }
}

impl State {
    /// `routes` are those after the restore.
    pub(super) fn collect_restored_records(
        &self,
        backup: &Self,
        (routes, ids): (&Snapshot, &IdMap),
        relation: &Relation,
    ) -> RestoredRecords {
        // Any other record stays. It reads as inactive while its person is absent.
        let provisioned = backup.provisioned_users.records.values().filter_map(|record| {
            let user = Some(ids.users.get(&UserId(record.user?))?.0);
            Some(ProvisionedUser { user, ..(**record).clone() })
        });
        let own_users = &self.provisioned_users.records;
        let places = backup.places.iter_places().filter(|_| self.places.count_places() == 0);
        let mut records = RestoredRecords {
            backup_revision: backup.snapshot.revision.into(),
            is_foreign: relation.is_foreign,
            returning_users: self.collect_returning_users(routes),
            provisioned_users: provisioned
                .filter(|record| own_users.get(&record.id).is_none_or(|own| **own != *record))
                .collect(),
            places: places.cloned().collect(),
            site_assets: self.site_assets.select_missing(&backup.site_assets),
            ..RestoredRecords::default()
        };
        // Nobody has removed or cancelled anything in such a cluster.
        if !relation.is_ancestor && self.has_only_browser_users() {
            let translate_sites = |ids: &[u32]| {
                let sites = ids.iter().map(|id| backup.snapshot.topology.sites.get(&SiteId(*id)));
                let sites = sites.map(|site| routes.topology.find_site(&site?.name));
                // A removed site keeps an unused id, because an empty list means all sites.
                sites.map(|site| site.map_or(u32::MAX, |site| site.id.0)).collect()
            };
            records.accounts = Vec::from_iter(backup.principals.accounts.values().map(|account| {
                Account { sites: translate_sites(&account.sites), ..(**account).clone() }
            }));
            records.schedules =
                Vec::from_iter(backup.schedules.iter_due(i64::MAX).map(|schedule| {
                    ScheduledChange {
                        sites: translate_sites(&schedule.sites),
                        ..(**schedule).clone()
                    }
                }));
            records.webhooks =
                backup.webhooks.iter_webhooks().map(|webhook| (**webhook).clone()).collect();
        }
        records
    }

    pub(in crate::state) fn has_only_browser_users(&self) -> bool {
        self.snapshot.users.len() == self.snapshot.iter_browser_users().count()
    }

    fn collect_returning_users(&self, routes: &Snapshot) -> Vec<u32> {
        let with_headset = self.enrolments.headsets.keys().map(|(id, _)| *id);
        let is_returning =
            |id: &UserId| !self.snapshot.users.contains_key(id) && routes.users.contains_key(id);
        let mut ids = Vec::from_iter(with_headset.filter(is_returning).map(|id| id.0));
        ids.dedup();
        ids
    }

    /// Precedes the restore's routing change. Returns whether it revoked anything.
    pub(in crate::state) fn apply_restored_records(
        &mut self,
        request: &Request,
        records: &RestoredRecords,
    ) -> bool {
        let is_revocation = self.enrolments.revoke_tokens_of_absent_users(&self.snapshot);
        for id in records.returning_users.iter().copied().map(UserId) {
            let headsets = self.enrolments.headsets.clone();
            for (key, _) in headsets.range((id, HeadsetId(0))..=(id, HeadsetId(u32::MAX))) {
                self.enrolments.headsets.remove(key);
            }
        }
        self.provisioned_users.replace_records(&records.provisioned_users);
        if self.places.count_places() == 0 {
            self.places = records.places.iter().cloned().collect();
        }
        self.site_assets.add_missing(&records.site_assets);
        if self.principals.accounts.is_empty() {
            let accounts = records.accounts.iter().cloned();
            self.principals.accounts =
                accounts.map(|account| (fold_name(&account.name), Arc::new(account))).collect();
        }
        if self.webhooks.is_empty() {
            // A receiver gets no event from before its addition.
            let (webhooks, added_at_ms) = (records.webhooks.iter().cloned(), request.time_ms);
            self.webhooks = webhooks.map(|webhook| Webhook { added_at_ms, ..webhook }).collect();
        }
        for schedule in records.schedules.iter().filter(|item| item.due_at_ms > request.time_ms) {
            self.schedules.records.entry(schedule.id.clone()).or_insert(schedule.clone().into());
        }
        let origin = if records.is_foreign { "another cluster's" } else { "the" };
        let summary =
            format!("restore {origin} backup of {}", Revision::from(records.backup_revision));
        self.administration_log.append_record(request, summary);
        is_revocation
    }
}
