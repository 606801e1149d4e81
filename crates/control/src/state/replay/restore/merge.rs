//! Merges a backup with the running state.

use std::sync::Arc;

use quayvox_routing::{Lineage, SiteId, Snapshot, UserId, Version};

use super::displaced_headsets::DisplacedHeadsets;
use super::lineage_restores::LineageRestore;
use crate::state::records::retain_records;
use crate::state::relay_copy::build_recovery_update;
use crate::state::validation::reject_as_invalid;
use crate::*;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BackupRelation {
    /// The backup's routes are an earlier version of the running ones.
    Ancestor,
    /// It is no ancestor, and shares no credential with the running state.
    Foreign,
    Unknown,
}

pub(super) struct BackupMerge<'a> {
    current: &'a State,
    /// A copy of `current`; see `State::align_users`.
    running: State,
    /// Starts as the backup. Its `snapshot` stays the backup's until `finish_state`.
    pub restored: State,
    routes: Snapshot,
    relation: BackupRelation,
    restores_removed_users: bool,
}

pub(super) fn build_restored_state(
    current: &State,
    request: &Request,
    restore: &Restore,
) -> Result<State, Rejection> {
    let backup = BackupMerge::decode_backup(restore)?;
    let shares_credential = current.shares_credential(&backup);
    let is_ancestor = current.descends_from(&backup.snapshot, shares_credential);
    let relation = match (is_ancestor, shares_credential) {
        (true, _) => BackupRelation::Ancestor,
        (false, false) => BackupRelation::Foreign,
        (false, true) => BackupRelation::Unknown,
    };
    let displaces_log = !is_ancestor && (!shares_credential || current.has_other_origin(&backup));
    // A cluster with no users is a new one, in which nobody has cancelled or removed anything.
    let is_new_cluster = !(is_ancestor && shares_credential) && current.has_only_browser_users();
    let uncancelled_ids = current.collect_uncancelled_schedules(&backup);

    let mut merge = BackupMerge::new(current, backup, restore, relation)?;
    merge.routes.update_active_relay_counts();
    merge.merge_headsets_and_badges(request);
    merge.running.continue_versions(&mut merge.routes);
    merge.restored.map_site_limits(&merge.routes);
    merge.restored.certificates.remove_node_records();
    merge.keep_enrolment_tokens();
    if is_ancestor {
        merge.keep_history();
    }
    merge.keep_running_records();

    let restored = &mut merge.restored;
    restored.displaced_logs = match displaces_log {
        true => current.displace_log(request.time_ms),
        false => current.displaced_logs.clone(),
    };
    // The first record's times stay, and the running ones may have been corrected.
    restored.alerts =
        [&current.alerts, &restored.alerts].into_iter().flat_map(AlertLog::iter_records).collect();
    retain_records(&mut restored.schedules.records, |schedule| {
        let is_due = schedule.result.is_none() && schedule.due_at_ms <= request.time_ms;
        !is_due
            && (is_new_cluster
                || current.knows_schedule(&schedule.id)
                || uncancelled_ids.contains(&schedule.id))
    });
    restored.displaced_schedules = (current.schedules.iter_due(i64::MAX))
        .map(|schedule| (schedule.id.clone(), schedule.due_at_ms))
        .chain(current.displaced_schedules.clone())
        .filter(|(id, due_at_ms)| {
            *due_at_ms > request.time_ms && !restored.schedules.records.contains_key(id)
        })
        .collect();
    merge.keep_running_administration(is_new_cluster);
    Ok(merge.finish_state(request))
}

impl<'a> BackupMerge<'a> {
    pub fn decode_backup(restore: &Restore) -> Result<State, Rejection> {
        State::decode(&restore.backup).map_err(reject_as_invalid)
    }

    pub fn new(
        current: &'a State,
        backup: State,
        restore: &Restore,
        relation: BackupRelation,
    ) -> Result<Self, Rejection> {
        let newest = current.snapshot.revision.lineage.max(backup.snapshot.revision.lineage);
        let next = newest
            .0
            .checked_add(1)
            .ok_or_else(|| reject_as_invalid("the lineage is at its maximum"))?;
        let (mut running, restores_removed_users) =
            (current.clone(), restore.restores_removed_users);
        if relation == BackupRelation::Ancestor {
            running.align_users(&backup, restores_removed_users);
        }
        let lineage = Lineage(next.max(restore.min_lineage));
        let routes = running.snapshot.restore_routes(&backup.snapshot, lineage);
        Ok(Self { current, running, restored: backup, routes, relation, restores_removed_users })
    }

    pub fn merge_headsets_and_badges(&mut self, request: &Request) {
        let Self {
            current,
            ref mut running,
            ref mut restored,
            ref mut routes,
            relation,
            restores_removed_users,
        } = *self;
        let is_ancestor = relation == BackupRelation::Ancestor;
        let keeps_backup_credentials = restores_removed_users && !is_ancestor;
        let displaced_index = current.displaced_headsets.iter().position(|displaced| {
            current.shares_credential(restored) && displaced.covers_backup(&restored.snapshot)
        });
        let displaced = displaced_index.map(|index| {
            let displaced = &*current.displaced_headsets[index];
            (displaced, displaced.shares_user_ids(restored.snapshot.revision, current))
        });
        let revived = displaced.filter(|_| restores_removed_users);
        if request.has_rule(Rule::DurableRevocations) {
            running.keep_running_headsets(routes, keeps_backup_credentials && revived.is_none());
        }
        if let Some(((revived, shares_user_ids), index)) = revived.zip(displaced_index) {
            running.displaced_headsets.truncate(index);
            revived.reenrol_headsets(routes, shares_user_ids);
        }
        restored.displaced_headsets = running.displaced_headsets.clone();
        let records = &mut restored.displaced_headsets;
        match relation {
            BackupRelation::Foreign => {
                records.extend(
                    DisplacedHeadsets::new(&current.snapshot, &current.badges, routes)
                        .map(Arc::new),
                );
                records.drain(..records.len().saturating_sub(DisplacedHeadsets::MAX_COUNT));
            }
            BackupRelation::Unknown => records
                .iter_mut()
                .for_each(|displaced| Arc::make_mut(displaced).has_later_restore = true),
            BackupRelation::Ancestor => {}
        }
        let running = (&running.badges, &running.snapshot);
        restored.badges.keep_running_badges(routes, running, keeps_backup_credentials);
        if let Some(displaced) = displaced.filter(|_| !is_ancestor) {
            let last_restore = current.iter_restores().last();
            // A repeated restore of another cluster's backup is of an ancestor, and has no mark.
            let is_repaired = displaced.0.has_later_restore
                && last_restore.is_some_and(|(revision, _)| !current.is_foreign_restore(revision));
            restored.badges.keep_displaced_badges(
                routes,
                running,
                displaced,
                restores_removed_users,
                is_repaired,
            );
        }
    }

    /// Replaces the backup's tokens with the running ones whose user stays the same person.
    fn keep_enrolment_tokens(&mut self) {
        self.restored.enrolments.tokens = self.current.enrolments.tokens.clone();
        retain_records(&mut self.restored.enrolments.tokens, |token| {
            token.user.map(UserId).is_none_or(|id| {
                let is_running = self.current.snapshot.users.contains_key(&id);
                let user = self.routes.users.get(&id).filter(|_| is_running);
                user.is_some_and(|user| self.running.snapshot.find_same_user(user).is_some())
            })
        });
    }

    /// For an ancestor. Recordings are found through the audit log, so the undone changes stay in it.
    fn keep_history(&mut self) {
        self.restored.badges.keep_absent_users(&self.current.badges, &self.routes);
        // These users return with no badge, so no record of any backup may match their serial.
        for user in self.restored.snapshot.users.values() {
            if user.badge_serial > 0 && !self.running.snapshot.users.contains_key(&user.id) {
                Arc::make_mut(&mut self.routes.users[&user.id]).badge_serial =
                    self.routes.revision.version.0 as u32;
            }
        }
        self.restored.audit = self.current.audit.clone();
    }

    pub fn keep_running_records(&mut self) {
        let (current, restored) = (self.current, &mut self.restored);
        restored.rules_version = current.rules_version;
        restored.cancellations = current.cancellations.clone();
        restored.voices = current.voices.clone();
        restored.results = current.results.clone();
        restored.upgraded_nodes = current.upgraded_nodes.clone();
        restored.unenrolled_nodes = current.unenrolled_nodes.clone();
        restored.removed_nodes = current.removed_nodes.clone();
        // A restore must not revive a revoked or used token.
        restored.principals.tokens = current.principals.tokens.clone();
        restored.sessions.records.extend(current.sessions.records.clone());
        restored.sessions.cutoffs.extend(current.sessions.cutoffs.clone());
        restored.certificates.records.extend(current.certificates.records.clone());
        restored.enrolments.headsets.extend(current.enrolments.headsets.clone());
        restored.enrolments.revocation_count = current.enrolments.revocation_count;
        if !current.principals.accounts.is_empty() {
            restored.principals.accounts = current.principals.accounts.clone();
        }
    }

    /// Follows `keep_running_records`. A restore must not repeat a schedule that has run.
    pub fn keep_running_administration(&mut self, is_new_cluster: bool) {
        let (current, restored) = (self.current, &mut self.restored);
        restored.administration_log.merge_records(&current.administration_log);
        restored.enrolments.revocation_count += 1;
        if !is_new_cluster {
            restored.principals = current.principals.clone();
        }
        for (id, running) in &current.schedules.records {
            if let Some(schedule) = restored.schedules.records.get_mut(id) {
                *schedule = running.clone();
            }
        }
    }

    pub fn finish_state(self, request: &Request) -> State {
        let Self { current, mut restored, mut routes, relation, .. } = self;
        let (backup_revision, revision) = (restored.snapshot.revision, routes.revision);
        restored.snapshot.revision = routes.revision;
        restored.snapshot.recovery = current.snapshot.recovery.clone();
        routes.recovery = current.snapshot.recovery.clone();
        routes.recovery.replaced_revisions.insert(routes.revision, current.snapshot.revision);
        routes.recovery.apply_update(Some(&build_recovery_update(&restored, request, true)));
        restored.replace_snapshot(routes);
        let is_foreign = relation == BackupRelation::Foreign;
        let restore = LineageRestore::new(request, revision, backup_revision, is_foreign);
        restored.administration_log.append_record(request, restore.record.summary.clone());
        restored.lineage_restores = current.lineage_restores.update(revision, restore);
        restored
    }
}

impl State {
    pub(super) fn knows_schedule(&self, id: &str) -> bool {
        self.schedules.records.contains_key(id) || self.displaced_schedules.contains_key(id)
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
            let user = Arc::make_mut(&mut restored.users[&id]);
            let running = self.snapshot.users.get(&id);
            user.headset_profiles =
                running.map(|own| own.headset_profiles.clone()).unwrap_or_default();
            user.headset_profiles.retain(|(headset, _)| headsets.contains(headset));
            user.headsets = headsets;
        }
    }
}
