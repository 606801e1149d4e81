//! Replaces the routes: from a backup, or from a relay that is ahead of every control disk.

use std::sync::Arc;

use quayvox_protocol::distribution::Update;
use quayvox_routing::{Lineage, Revision, Snapshot};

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
        let summary = format!("restore {} as lineage {lineage}", restored.snapshot.revision);
        let mut snapshot = self.snapshot.restore_routes(&restored.snapshot, lineage);
        if request.rules_version > 0 {
            self.keep_running_headsets(&mut snapshot, restore.restores_removed_users);
        }
        restored.badges.keep_running_badges(
            &mut snapshot,
            (&self.badges, &self.snapshot),
            restore.restores_removed_users,
        );
        restored.voices = self.voices.clone();
        restored.results = self.results.clone();
        restored.alerts =
            restored.alerts.iter_records().chain(self.alerts.iter_records()).collect();
        if request.has_format_3_rules() {
            restored.administration_log.merge_records(&self.administration_log);
        }
        restored.removed_nodes = self.removed_nodes.clone();
        // A restore must not revive a revoked or used token, or repeat a schedule that has run.
        restored.principals.tokens = self.principals.tokens.clone();
        restored.sessions.records.extend(self.sessions.records.clone());
        restored.sessions.cutoffs.extend(self.sessions.cutoffs.clone());
        restored.enrolments.tokens.clear();
        restored.certificates.records.extend(self.certificates.records.clone());
        restored.enrolments.headsets.extend(self.enrolments.headsets.clone());
        restored.enrolments.revocation_count =
            self.enrolments.revocation_count + u64::from(request.has_format_3_rules());
        if !self.principals.accounts.is_empty() {
            restored.principals.accounts = self.principals.accounts.clone();
        }
        // A cluster with no users is a new one, in which nobody has cancelled or removed anything.
        let is_new_cluster =
            self.snapshot.users.len() == self.snapshot.iter_browser_users().count();
        if request.has_format_3_rules() && !is_new_cluster {
            restored.principals = self.principals.clone();
        }
        retain_records(&mut restored.schedules.records, |schedule| {
            let is_due = schedule.result.is_none() && schedule.due_at_ms <= request.time_ms;
            let is_cancelled =
                !is_new_cluster && !self.schedules.records.contains_key(&schedule.id);
            !(is_due || (is_cancelled && request.rules_version > 0))
        });
        for (id, running) in self.schedules.records.iter().filter(|_| request.has_format_3_rules())
        {
            if let Some(schedule) = restored.schedules.records.get_mut(id) {
                *schedule = running.clone();
            }
        }
        restored.snapshot.revision = snapshot.revision;
        snapshot.recovery = self.snapshot.recovery.clone();
        snapshot.recovery.replaced_revisions.insert(snapshot.revision, self.snapshot.revision);
        snapshot.recovery.apply_update(Some(&build_recovery_update(&restored, request, true)));
        restored.replace_snapshot(snapshot);
        restored.administration_log.append_record(request, summary);
        *self = restored;
        Ok(())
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
    pub(crate) fn start_lineage(&mut self, min_lineage: u32) {
        let (request, replaced) = (self.build_recovery_request(), self.snapshot.revision);
        let lineage = Lineage(replaced.lineage.0.saturating_add(1).max(min_lineage));
        let mut snapshot = self.snapshot.start_lineage(lineage);
        self.snapshot.revision = snapshot.revision;
        snapshot.recovery.replaced_revisions.insert(snapshot.revision, replaced);
        snapshot.recovery.apply_update(Some(&build_recovery_update(self, &request, true)));
        self.replace_snapshot(snapshot);
        let summary = format!("continue {replaced} as lineage {lineage}, after a forced recovery");
        self.administration_log.append_record(&request, summary);
    }

    pub(crate) fn record_audit_loss(&mut self, extent: &str) {
        let summary = format!("drop damaged audit records: {extent}");
        tracing::error!("{summary}");
        self.administration_log.append_record(&self.build_recovery_request(), summary);
    }

    /// Applies the part of a relay's `update` that is newer. Its actors and times are lost.
    pub(crate) fn adopt_update(&mut self, update: &Update) {
        let request = self.build_recovery_request();
        let base = self.snapshot.clone();
        let snapshot = update.snapshot.as_ref().and_then(|bytes| Snapshot::decode(bytes).ok());
        if let Some(snapshot) = snapshot.filter(|snapshot| snapshot.revision > base.revision) {
            self.replace_snapshot(snapshot);
        }
        for delta in &update.deltas {
            if let Ok(applied) = self.snapshot.apply_delta(delta) {
                self.install_change(&request, applied);
            }
        }
        if self.snapshot.revision != base.revision {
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
