//! Replaces the routes: from a backup, or from a relay that is ahead of every control disk.

use quayvox_protocol::distribution::Update;
use quayvox_routing::{Lineage, Snapshot};

use super::apply::reject_as_invalid;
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
        restored.replace_snapshot(self.snapshot.restore_routes(&restored.snapshot, lineage));
        restored.results = self.results.clone();
        restored.removed_nodes = self.removed_nodes.clone();
        // A restore must not revive a revoked or used token, or repeat a schedule that has run.
        restored.tokens = self.tokens.clone();
        restored.enrolment_tokens.clear();
        if !self.accounts.is_empty() {
            restored.accounts = self.accounts.clone();
        }
        for schedule in restored.clone().iter_due_schedules(request.time_ms) {
            restored.schedules.remove(&schedule.id);
        }
        restored.log_administration(request, summary);
        *self = restored;
        Ok(())
    }

    /// Applies the part of a relay's `update` that is newer. Its actors, times and keys are lost.
    pub(crate) fn adopt_update(&mut self, update: &Update) {
        let time_ms = self.audit.last().map_or(0, |record| record.time_ms);
        let request = Request { actor: "recovery".into(), time_ms, ..Request::default() };
        let base = self.snapshot.revision;
        let snapshot = update.snapshot.as_ref().and_then(|bytes| Snapshot::decode(bytes).ok());
        if let Some(snapshot) = snapshot.filter(|snapshot| snapshot.revision > base) {
            self.replace_snapshot(snapshot);
        }
        for delta in &update.deltas {
            if let Ok(applied) = self.snapshot.apply_delta(delta) {
                self.install_change(&request, applied);
            }
        }
        if self.snapshot.revision != base {
            self.log_administration(
                &request,
                format!("adopt {} from a relay, after {base}", self.snapshot.revision),
            );
        }
    }
}
