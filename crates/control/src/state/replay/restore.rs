//! A restore below rules version 3. It takes the backup's version and audit log, and treats no
//! backup as an ancestor or as foreign.

use super::Rule;
use crate::state::backup_merge::{BackupMerge, BackupRelation};
use crate::state::revocations::retain_records;
use crate::*;

pub(in crate::state) fn build_restored_state(
    current: &State,
    request: &Request,
    restore: &Restore,
) -> Result<State, Rejection> {
    let backup = BackupMerge::decode_backup(restore)?;
    let mut merge = BackupMerge::new(current, backup, restore, BackupRelation::Unknown)?;
    merge.merge_headsets_and_badges(request);
    merge.keep_running_records();
    let (restored, is_new_cluster) = (&mut merge.restored, current.has_only_browser_users());
    restored.displaced_logs = current.displaced_logs.clone();
    restored.enrolments.tokens.clear();
    restored.alerts =
        [&restored.alerts, &current.alerts].into_iter().flat_map(AlertLog::iter_records).collect();
    retain_records(&mut restored.schedules.records, |schedule| {
        let is_due = schedule.result.is_none() && schedule.due_at_ms <= request.time_ms;
        let is_cancelled = !(is_new_cluster || current.knows_schedule(&schedule.id));
        !(is_due || (is_cancelled && request.has_rule(Rule::DurableRevocations)))
    });
    if request.rules_version >= 2 {
        merge.keep_running_administration(is_new_cluster);
    }
    Ok(merge.finish_state(request))
}
