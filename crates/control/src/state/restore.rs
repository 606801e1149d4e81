//! Replaces the routes: from a backup, or from a relay that is ahead of every control disk.

use std::sync::Arc;

use quayvox_protocol::distribution::Update;
use quayvox_routing::{Lineage, NodeId, Revision, SiteId, Snapshot, UserId, Version};

use super::displaced_headsets::DisplacedHeadsets;
use super::revocations::{adopt_revocations, build_recovery_update, retain_records};
use super::validation::reject_as_invalid;
use crate::*;

impl State {
    pub(super) fn restore_backup(
        &mut self,
        request: &Request,
        restore: &Restore,
    ) -> Result<(), Rejection> {
        let mut restored = Self::decode(&restore.backup).map_err(reject_as_invalid)?;
        let newest = self.snapshot.revision.lineage.max(restored.snapshot.revision.lineage);
        let next = newest
            .0
            .checked_add(1)
            .ok_or_else(|| reject_as_invalid("the lineage is at its maximum"))?;
        let lineage = Lineage(next.max(restore.min_lineage));
        let is_ancestor = request.has_version_3_rules() && self.descends_from(&restored);
        let is_own_backup = is_ancestor && self.shares_credential(&restored);
        let is_foreign =
            request.has_version_3_rules() && !is_ancestor && !self.shares_credential(&restored);
        let origin = if is_foreign { Self::FOREIGN_BACKUP_MARK } else { "" };
        let summary =
            format!("restore {origin}{} as lineage {lineage}", restored.snapshot.revision);
        let uncancelled_ids = self.collect_uncancelled_schedules(&restored);
        let mut running = self.clone();
        if is_ancestor {
            running.align_users(&restored, restore.restores_removed_users);
        }
        let keeps_backup_credentials = restore.restores_removed_users && !is_ancestor;
        let mut snapshot = running.snapshot.restore_routes(&restored.snapshot, lineage);
        if request.has_version_3_rules() {
            snapshot.update_active_relay_counts();
        }
        let displaced_index = self.displaced_headsets.iter().position(|displaced| {
            self.shares_credential(&restored) && displaced.covers_backup(&restored.snapshot)
        });
        let displaced = displaced_index.map(|index| {
            let displaced = &*self.displaced_headsets[index];
            (displaced, displaced.shares_user_ids(restored.snapshot.revision, self))
        });
        let revived = displaced.filter(|_| restore.restores_removed_users);
        if request.rules_version > 0 {
            running.keep_running_headsets(
                &mut snapshot,
                keeps_backup_credentials && revived.is_none(),
            );
        }
        if let Some(((revived, shares_user_ids), index)) = revived.zip(displaced_index) {
            running.displaced_headsets.truncate(index);
            revived.revive_headsets(&mut snapshot, shares_user_ids);
        }
        let displaces_log = is_foreign
            || request.has_version_3_rules() && !is_ancestor && self.has_other_origin(&restored);
        restored.displaced_logs = match displaces_log {
            true => self.displace_log(request.time_ms),
            false => self.displaced_logs.clone(),
        };
        restored.displaced_headsets = running.displaced_headsets.clone();
        if is_foreign {
            let records = &mut restored.displaced_headsets;
            records.extend(
                DisplacedHeadsets::new(&self.snapshot, &self.badges, &snapshot).map(Arc::new),
            );
            records.drain(..records.len().saturating_sub(DisplacedHeadsets::MAX_COUNT));
        } else if !is_ancestor {
            for displaced in &mut restored.displaced_headsets {
                Arc::make_mut(displaced).2 = true;
            }
        }
        restored.badges.keep_running_badges(
            &mut snapshot,
            (&running.badges, &running.snapshot),
            keeps_backup_credentials,
        );
        if let Some(displaced) = displaced.filter(|_| !is_ancestor) {
            let last_restore = self.iter_restores().last();
            // A repeated restore of another cluster's backup is of an ancestor, and has no mark.
            let is_repaired = displaced.0.2
                && last_restore.is_some_and(|(revision, _)| !self.is_foreign_restore(revision));
            restored.badges.keep_displaced_badges(
                &mut snapshot,
                (&running.badges, &running.snapshot),
                displaced,
                restore.restores_removed_users,
                is_repaired,
            );
        }
        restored.enrolments.tokens.clear();
        if request.has_version_3_rules() {
            running.continue_versions(&mut snapshot);
            restored.map_site_limits(&snapshot);
            restored.certificates.remove_node_records();
            restored.enrolments.tokens = self.enrolments.tokens.clone();
            retain_records(&mut restored.enrolments.tokens, |token| {
                token.user.map(UserId).is_none_or(|id| {
                    let user =
                        snapshot.users.get(&id).filter(|_| self.snapshot.users.contains_key(&id));
                    user.is_some_and(|user| running.snapshot.find_same_user(user).is_some())
                })
            });
        }
        if is_ancestor {
            restored.badges.keep_absent_users(&self.badges, &snapshot);
            // These users return with no badge, so no record of any backup may match their serial.
            for id in restored
                .snapshot
                .users
                .values()
                .filter(|user| user.badge_serial > 0)
                .map(|user| &user.id)
                .filter(|id| !running.snapshot.users.contains_key(*id))
            {
                Arc::make_mut(&mut snapshot.users[id]).badge_serial =
                    snapshot.revision.version.0 as u32;
            }
            // Recordings are found through the audit log, so the undone changes stay in it.
            restored.audit = self.audit.clone();
        }
        restored.rules_version = self.rules_version;
        restored.cancellations = self.cancellations.clone();
        restored.voices = self.voices.clone();
        restored.results = self.results.clone();
        let mut alert_logs = [&restored.alerts, &self.alerts];
        if request.has_version_3_rules() {
            // The first record's times stay, and the running ones may have been corrected.
            alert_logs.reverse();
        }
        restored.alerts = alert_logs.into_iter().flat_map(AlertLog::iter_records).collect();
        if request.has_format_3_rules() {
            restored.administration_log.merge_records(&self.administration_log);
        }
        restored.upgraded_nodes = self.upgraded_nodes.clone();
        restored.unenrolled_nodes = self.unenrolled_nodes.clone();
        restored.removed_nodes = self.removed_nodes.clone();
        // A restore must not revive a revoked or used token, or repeat a schedule that has run.
        restored.principals.tokens = self.principals.tokens.clone();
        restored.sessions.records.extend(self.sessions.records.clone());
        restored.sessions.cutoffs.extend(self.sessions.cutoffs.clone());
        restored.certificates.records.extend(self.certificates.records.clone());
        restored.enrolments.headsets.extend(self.enrolments.headsets.clone());
        restored.enrolments.revocation_count =
            self.enrolments.revocation_count + u64::from(request.has_format_3_rules());
        if !self.principals.accounts.is_empty() {
            restored.principals.accounts = self.principals.accounts.clone();
        }
        // A cluster with no users is a new one, in which nobody has cancelled or removed anything.
        let is_new_cluster = !is_own_backup
            && self.snapshot.users.len() == self.snapshot.iter_browser_users().count();
        if request.has_format_3_rules() && !is_new_cluster {
            restored.principals = self.principals.clone();
        }
        retain_records(&mut restored.schedules.records, |schedule| {
            let is_due = schedule.result.is_none() && schedule.due_at_ms <= request.time_ms;
            let is_cancelled = !(is_new_cluster
                || self.schedules.records.contains_key(&schedule.id)
                || self.displaced_schedules.contains_key(&schedule.id)
                || (request.has_version_3_rules() && uncancelled_ids.contains(&schedule.id)));
            !(is_due || (is_cancelled && request.rules_version > 0))
        });
        for (id, running) in self.schedules.records.iter().filter(|_| request.has_format_3_rules())
        {
            if let Some(schedule) = restored.schedules.records.get_mut(id) {
                *schedule = running.clone();
            }
        }
        if request.has_version_3_rules() {
            let pending = self.schedules.iter_due(i64::MAX);
            restored.displaced_schedules = pending
                .map(|schedule| (schedule.id.clone(), schedule.due_at_ms))
                .chain(self.displaced_schedules.clone())
                .filter(|(id, due_at_ms)| {
                    *due_at_ms > request.time_ms && !restored.schedules.records.contains_key(id)
                })
                .collect();
        }
        restored.snapshot.revision = snapshot.revision;
        restored.snapshot.recovery = self.snapshot.recovery.clone();
        snapshot.recovery = self.snapshot.recovery.clone();
        snapshot.recovery.replaced_revisions.insert(snapshot.revision, self.snapshot.revision);
        snapshot.recovery.apply_update(Some(&build_recovery_update(&restored, request, true)));
        restored.replace_snapshot(snapshot);
        restored.administration_log.append_record(request, summary);
        *self = restored;
        Ok(())
    }

    /// Prepares a copy of the running state for a merge with `ancestor`: each user gets the name and
    /// number that it has there, by which the merge identifies users.
    fn align_users(&mut self, ancestor: &Self, restores_removed_users: bool) {
        if restores_removed_users {
            for (id, mut user) in self.collect_removed_users(&ancestor.snapshot) {
                self.badges.recover_record(&ancestor.badges, &user);
                let revived = Arc::make_mut(&mut user);
                (revived.holder, revived.device) = (None, None);
                revived.holding_changed_at = self.snapshot.revision.version;
                self.snapshot.users.insert(id, user);
            }
        }
        for user in ancestor.snapshot.users.values() {
            match self.snapshot.users.get_mut(&user.id).map(Arc::make_mut) {
                Some(own) => {
                    (own.name, own.number, own.shares_name) =
                        (user.name.clone(), user.number.clone(), user.shares_name);
                }
                None => self.badges.remove_record(user.id),
            }
        }
    }

    /// Gives `restored` a version after both histories. A holding keeps its version unless the
    /// restore ends it, because a headset takes any other version for a sign-in or a sign-out.
    fn continue_versions(&self, restored: &mut Snapshot) {
        let version = Version(restored.revision.version.max(self.snapshot.revision.version).0 + 1);
        restored.revision.version = version;
        Arc::make_mut(&mut restored.topology).revision = restored.revision;
        for (id, user) in restored.users.clone() {
            let running = self.snapshot.find_same_user(&user);
            let unchanged =
                running.filter(|own| (own.holder, own.device) == (user.holder, user.device));
            let user = Arc::make_mut(&mut restored.users[&id]);
            user.holding_changed_at = unchanged.map_or(version, |own| own.holding_changed_at);
            if user.holding_changed_at > user.changed_at {
                user.edited_at = Some(user.get_edit_version());
                user.changed_at = user.holding_changed_at;
            }
        }
    }

    /// Replaces the site ids of this backup's accounts and schedules with those of `target`.
    fn map_site_limits(&mut self, target: &Snapshot) {
        let map_sites = |ids: &mut [u32]| {
            for id in ids {
                let site = self.snapshot.topology.sites.get(&SiteId(*id));
                let site = site.and_then(|site| target.topology.find_site(&site.name));
                // A removed site keeps an unused id, because an empty list means all sites.
                *id = site.map_or(u32::MAX, |site| site.id.0);
            }
        };
        for name in self.principals.accounts.clone().keys() {
            map_sites(&mut Arc::make_mut(&mut self.principals.accounts[name]).sites);
        }
        for id in self.schedules.records.clone().keys() {
            map_sites(&mut Arc::make_mut(&mut self.schedules.records[id]).sites);
        }
    }

    /// Leaves in `restored` only headsets that are enrolled now. A user's removal revokes them too.
    fn keep_running_headsets(&self, restored: &mut Snapshot, restores_removed_users: bool) {
        for (id, user) in restored.users.clone() {
            let mut headsets = match self.snapshot.users.get(&id) {
                Some(running) => running.headsets.clone(),
                None if restores_removed_users => continue,
                None => Vec::new(),
            };
            // In another cluster's backup, the id can belong to a different person.
            if self.snapshot.find_same_user(&user).is_none() {
                headsets.retain(|headset| user.headsets.contains(headset));
            }
            Arc::make_mut(&mut restored.users[&id]).headsets = headsets;
        }
    }

    pub(crate) fn build_recovery_request(&self) -> Request {
        let time_ms = self.audit.last().map_or(0, |record| record.time_ms);
        Request { actor: RECOVERY_ACTOR.into(), time_ms, rules_version: 2, ..Request::default() }
    }

    /// Keeps the routes and the version. Whoever holds a lost change then follows the new lineage,
    /// and no other change gets the lost one's revision.
    pub(crate) fn start_lineage(&mut self, min_lineage: u32, skips_call_ids: bool) {
        self.continue_in_lineage(min_lineage, skips_call_ids, "a forced recovery");
    }

    /// Like `start_lineage`, with the `cause` that the administration log names.
    pub(super) fn continue_in_lineage(
        &mut self,
        min_lineage: u32,
        skips_call_ids: bool,
        cause: &str,
    ) {
        let (request, replaced) = (self.build_recovery_request(), self.snapshot.revision);
        let lineage = Lineage(replaced.lineage.0.saturating_add(1).max(min_lineage));
        let mut snapshot = self.snapshot.start_lineage(lineage);
        if skips_call_ids {
            snapshot.skip_call_ids();
        }
        self.snapshot.revision = snapshot.revision;
        snapshot.recovery.replaced_revisions.insert(snapshot.revision, replaced);
        snapshot.recovery.apply_update(Some(&build_recovery_update(self, &request, true)));
        self.replace_snapshot(snapshot);
        let summary = format!("continue {replaced} as lineage {lineage}, after {cause}");
        self.administration_log.append_record(&request, summary);
    }

    pub(crate) fn record_audit_loss(&mut self, extent: &str) {
        let summary = format!("drop damaged audit records: {extent}");
        tracing::error!("{summary}");
        self.administration_log.append_record(&self.build_recovery_request(), summary);
    }

    /// Records that this backup's audit log was trimmed to fit into one log entry.
    pub fn record_audit_omission(&mut self) {
        let first = self.audit.iter().next();
        let last = first.map_or(self.snapshot.revision, |record| record.delta.get_base_revision());
        let summary = format!(
            "omit the backup's audit records up to {last}, which exceed the size of a restore; keep that backup"
        );
        self.administration_log.append_record(&self.build_recovery_request(), summary);
    }

    /// Applies the part of a relay's `update` that is newer. Its actors and times are lost.
    pub(crate) fn adopt_update(&mut self, update: &Update) {
        let request = self.build_recovery_request();
        let base = self.snapshot.clone();
        let snapshot = update.snapshot.as_ref().and_then(|bytes| Snapshot::decode(bytes).ok());
        if let Some(snapshot) = snapshot.filter(|snapshot| snapshot.revision > base.revision) {
            let ids = (1..).map(NodeId).filter(|id| !snapshot.topology.nodes.contains_key(id));
            self.removed_nodes.extend(ids.take_while(|id| snapshot.has_removed_node(*id)));
            self.replace_snapshot(snapshot);
        }
        for delta in &update.deltas {
            if let Ok(applied) = self.snapshot.apply_delta(delta) {
                self.install_change(&request, applied);
            }
        }
        if self.snapshot.revision != base.revision {
            // An adopted version may be an enrolment.
            self.unenrolled_nodes.clear();
            self.adopt_keys(base.revision);
            adopt_revocations(self, &base);
            self.administration_log.append_record(
                &request,
                format!("adopt {} from a relay, after {}", self.snapshot.revision, base.revision),
            );
        }
    }

    /// Records the request of each version after `base`, so that its retry does not apply again.
    fn adopt_keys(&mut self, base: Revision) {
        let requests = self.snapshot.recovery.iter_requests(self.snapshot.revision);
        let adopted = Vec::from_iter(requests.take_while(|(revision, _)| *revision > base));
        for (revision, digest) in adopted.into_iter().rev() {
            self.results.insert_adopted(digest, Ok(revision));
        }
    }
}
