//! Replaces the routes with those of a relay that is ahead of every control disk.

use quayvox_protocol::distribution::Update;
use quayvox_routing::{Lineage, NodeId, Revision, Snapshot};

use super::relay_copy::build_recovery_update;
use super::replay::ADOPTION_RULES_VERSION;
use super::replay::credential_list::adopt_revocations;
use crate::*;

impl State {
    pub(crate) fn build_recovery_request(&self) -> Request {
        let time_ms = self.audit.last().map_or(0, |record| record.time_ms);
        Request {
            actor: RECOVERY_ACTOR.into(),
            time_ms,
            rules_version: ADOPTION_RULES_VERSION,
            ..Request::default()
        }
    }

    /// Keeps the routes and the version. Whoever holds a lost change then follows the new lineage,
    /// and no other change gets the lost one's revision.
    pub(crate) fn start_lineage(&mut self, min_lineage: u32, skips_call_ids: bool) {
        self.continue_in_lineage(min_lineage, skips_call_ids, "a forced recovery");
    }

    pub(crate) fn resume_without_relays(&mut self, min_lineage: u32) {
        self.continue_in_lineage(
            min_lineage,
            true,
            "a reboot that some relays did not return from",
        );
    }

    /// Like `start_lineage`, with the `cause` that the administration log names.
    pub(super) fn continue_in_lineage(
        &mut self,
        min_lineage: u32,
        skips_call_ids: bool,
        cause: &str,
    ) {
        let (request, replaced) = (self.build_recovery_request(), self.snapshot.revision);
        let before = self.clone();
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
        self.update_relay_copy(&before, &request);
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
            let ids = (1..).map(NodeId).filter(|id| !snapshot.topology.nodes.contains_key(id));
            self.removed_nodes.extend(ids.take_while(|id| snapshot.has_removed_node(*id)));
            self.replace_snapshot(snapshot);
        }
        for delta in &update.deltas {
            if let Ok(mut applied) = self.snapshot.apply_delta(delta) {
                applied.delta = delta.with_copy_update(Default::default());
                self.install_change(&request, applied);
            }
        }
        if self.snapshot.revision != base.revision {
            // An adopted version may be an enrolment.
            self.unenrolled_nodes.clear();
            self.adopt_keys(base.revision);
            match self.snapshot.recovery.copy.is_empty() {
                true => adopt_revocations(self, &base),
                false => self.adopt_relay_copy(),
            }
            self.administration_log.append_record(
                &request,
                format!("adopt {} from a relay, after {}", self.snapshot.revision, base.revision),
            );
            self.compare_whole_copy();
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
