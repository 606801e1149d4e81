//! [`Command::Restore`], with which releases up to 0.2.1 merged a whole backup into the running
//! state, and started a lineage. Nothing writes it any more.

mod ancestry;
mod badges;
pub(in crate::state) mod cancellations;
pub(in crate::state) mod displaced_headsets;
mod displaced_logs;
pub(in crate::state) mod lineage_restores;
mod merge;
#[cfg(test)]
mod tests;

use super::Rule;
use crate::state::records::retain_records;
use crate::state::validation::reject_as_invalid;
use crate::*;
use merge::{BackupMerge, BackupRelation};

pub(in crate::state) fn build_restored_state(
    current: &State,
    request: &Request,
    restore: &Restore,
) -> Result<State, Rejection> {
    if request.has_rule(Rule::OrdinaryRestores) {
        Err(reject_as_invalid("from rules version 4, a restore is a change"))
    } else if request.has_rule(Rule::CurrentCommands) {
        merge::build_restored_state(current, request, restore)
    } else {
        build_unrelated_state(current, request, restore)
    }
}

/// Below rules version 3, a restore takes the backup's version and audit log, and treats no backup
/// as an ancestor or as foreign.
fn build_unrelated_state(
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
