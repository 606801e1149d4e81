//! Runs scheduled changes on the leader. The replicated state accepts only the first run of each,
//! so a leader's crash neither loses nor repeats one.

pub mod earlier_runs;

use std::sync::Arc;
use std::time::Duration;

use quayvox_api::types::ErrorCode;
use quayvox_control::{
    ChangeCommand, Command, ConflictRule, Request, ScheduledChange, ScheduledRun, SiteLimit,
    describe_change_error,
};
use quayvox_protocol::distribution::STATUS_TIMEOUT;
use quayvox_routing::{Change, Operation, Role};

use self::earlier_runs::{Assignments, find_prerequisites};
use crate::Server;
use crate::analysis::audit_format::RUN_KEY_PREFIX;
use crate::analysis::safety::SafetyRisks;
use crate::people::collect_emergency_senders;
use crate::scheduled_work::{RunReport, ScheduledWork, encode_json, get_roster_scope};
use crate::state::NodeState;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY_AFTER_REFUSAL: Duration = Duration::from_secs(1);
const MAX_SKIPPED_LINE_COUNT: usize = 1000;

pub async fn run_due_schedules(server: Arc<Server>) {
    // Until relays report, every safety-critical channel counts as in use.
    let reports = server.control.wait_until(|state| {
        state
            .get_topology()
            .iter_nodes(Role::Relay)
            .all(|relay| state.evidence.is_reachable(relay.id))
    });
    let _ = tokio::time::timeout(STATUS_TIMEOUT, reports).await;
    let mut has_just_run = false;
    loop {
        if !std::mem::take(&mut has_just_run) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let state = server.control.get_state();
        if !state.status.is_leader() || find_next_due(&server, &state).is_none() {
            continue;
        }
        let Ok(state) = server.control.read_state().await else { continue };
        let Some(schedule) = find_next_due(&server, &state) else { continue };
        let id = schedule.id.clone();
        let build_failure =
            |error| ScheduledRun { id: id.clone(), error: Some(error), ..Default::default() };
        let submit_run = |run| {
            let key = format!("{RUN_KEY_PREFIX}{id}/{}", quayvox_api::generate_key());
            server.control.submit_request(Request::new(key, Command::RunScheduled(run)))
        };
        let run = tokio::task::block_in_place(|| prepare_run(&state, schedule));
        let result =
            match submit_run(run.unwrap_or_else(|error| build_failure(error.to_string()))).await {
                Err(error) if error.0.code == ErrorCode::TooLarge => {
                    submit_run(build_failure(error.0.message)).await
                }
                result => result,
            };
        has_just_run = result.is_ok();
        match result {
            Ok(revision) => tracing::info!(id, %revision, "ran a scheduled change"),
            Err(error) if error.0.code == ErrorCode::Refused => {
                tracing::warn!(id, error = error.0.message, "a scheduled change is delayed");
                tokio::time::sleep(RETRY_DELAY_AFTER_REFUSAL).await;
            }
            Err(error) => {
                tracing::warn!(id, error = error.0.message, "will retry a scheduled change")
            }
        }
    }
}

fn find_next_due<'a>(server: &Server, state: &'a NodeState) -> Option<&'a Arc<ScheduledChange>> {
    let due = state.schedules.iter_due(server.control.get_time().as_millisecond());
    due.filter(|schedule| !schedule.is_suspended(&state.principals))
        .min_by_key(|schedule| schedule.get_sort_key())
}

fn prepare_run(state: &NodeState, schedule: &ScheduledChange) -> anyhow::Result<ScheduledRun> {
    let snapshot = &state.snapshot;
    let limit = SiteLimit { actor: &schedule.actor, sites: &schedule.sites };
    let (work, mut skipped) = ScheduledWork::load(schedule, state)?;
    let (mut roster_scope, mut prerequisites) = (None, None);
    let replaced_channels;
    let (assignments, operations, conflict_rule) = match work {
        ScheduledWork::Operations(operations) => {
            prerequisites = find_prerequisites(state, &operations);
            let assignments = Assignments::from_batch(snapshot, &operations);
            (assignments, operations, ConflictRule::SameMembership)
        }
        ScheduledWork::Roster(roster, options) => {
            let scope = *roster_scope.insert(get_roster_scope(&roster));
            let (plan, omitted_rows) = roster.plan_valid_rows(snapshot, options, |operation| {
                limit.check_operation(snapshot, operation).map_err(|error| error.message)
            });
            skipped.extend(omitted_rows);
            replaced_channels = plan.replaced_channels.clone();
            let assignments =
                Assignments::Roster(plan.listed_users.clone(), &replaced_channels, scope);
            // A move that commits while the run is in flight counts as made just after it.
            (assignments, plan.into_operations()?, ConflictRule::SkipSuperseded)
        }
    };
    if skipped.len() > MAX_SKIPPED_LINE_COUNT {
        let omitted_count = skipped.drain(MAX_SKIPPED_LINE_COUNT..).count();
        skipped.push(format!("and {omitted_count} more"));
    }
    let mut report = RunReport { skipped, ..RunReport::default() };
    let (mut operations, mut held_back) = match prerequisites {
        Some((ids, after)) => {
            report.prerequisite_ids = ids;
            SafetyRisks::from_snapshot(state, &after).split_in_order(operations)
        }
        None => SafetyRisks::from_operations(state, &operations).split_operations(operations),
    };
    // Other operations could depend on a removal, so only a batch of leavers waits for an emergency.
    if operations.iter().all(|operation| matches!(operation, Operation::RemoveUser(_))) {
        let senders = collect_emergency_senders(state);
        held_back.extend(operations.extract_if(.., |removal| {
            let user = removal.get_user_name().and_then(|name| snapshot.find_user(name));
            user.is_some_and(|user| senders.contains(&user.id))
        }));
    }
    let change = Change { operations };
    let mut run = ScheduledRun { id: schedule.id.clone(), ..ScheduledRun::default() };
    // An invalid change was not checked for risks, so it must not apply if it becomes valid.
    let after = match snapshot.apply_change(&change) {
        Ok(applied) => applied.snapshot,
        Err(_) if change.operations.is_empty() => snapshot.clone(),
        Err(error) => {
            let error = Some(describe_change_error(&change, error));
            return Ok(ScheduledRun { error, report: encode_json(&report), ..run });
        }
    };
    let mut command = ChangeCommand::new(&change);
    SafetyRisks::from_snapshot(state, &after).guard_command(&mut command);
    if !held_back.is_empty() {
        report.record_held_back(&held_back, snapshot, after);
        run.held_back = Some(Change { operations: held_back }.encode().into());
    }
    let source = format!("scheduled change {}", schedule.id);
    run.superseded_reports =
        assignments.build_superseded_reports(state, limit, &source, |earlier| {
            !report.prerequisite_ids.contains(&earlier.id)
        });
    run.change = (!change.operations.is_empty()).then(|| ChangeCommand {
        base_version: Some(snapshot.revision.version.0),
        conflict_rule: conflict_rule.into(),
        roster_scope,
        ..command
    });
    Ok(ScheduledRun { report: encode_json(&report), ..run })
}

#[cfg(test)]
mod tests;
