//! Runs scheduled changes on the leader. The replicated state accepts only the first run of each,
//! so a leader's crash neither loses nor repeats one.

use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use quayvox_control::{
    ChangeCommand, Command, ConflictRule, Request, ScheduledChange, ScheduledRun,
};
use quayvox_routing::{Change, Operation};
use serde::{Deserialize, Serialize};

use crate::Server;
use crate::analysis::safety::SafetyRisks;
use crate::state::NodeState;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A schedule's payload. It is stored as JSON, so variants may be added, but not changed.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScheduledWork {
    Operations(Vec<Operation>),
    Roster(quayvox_roster::Roster, quayvox_roster::PlanOptions),
}

pub async fn run_due_schedules(server: Arc<Server>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let state = server.control.get_state();
        let due = state.iter_due_schedules(Timestamp::now().as_millisecond());
        let Some(schedule) = due.min_by_key(|schedule| schedule.due_at_ms) else { continue };
        if !state.status.is_leader() {
            continue;
        }
        let Ok(current_state) = server.control.read_state().await else { continue };
        let run = tokio::task::block_in_place(|| prepare_run(&current_state, schedule));
        let request = Request::new(quayvox_api::generate_key(), Command::RunScheduled(run));
        match server.control.submit_request(request).await {
            Ok(revision) => tracing::info!(id = schedule.id, %revision, "ran a scheduled change"),
            Err(error) => tracing::debug!(id = schedule.id, error = error.0.message, "will retry"),
        }
    }
}

fn derive_operations(
    state: &NodeState,
    schedule: &ScheduledChange,
) -> Result<(Vec<Operation>, ConflictRule), String> {
    match serde_json::from_slice(&schedule.payload).map_err(|error| error.to_string())? {
        ScheduledWork::Operations(operations) => Ok((operations, ConflictRule::AnyChange)),
        ScheduledWork::Roster(roster, options) => {
            let plan = roster.plan_change(&state.snapshot, options, |_| Ok(()));
            let operations = plan.into_operations().map_err(|error| error.to_string())?;
            // A move that commits while the run is in flight counts as made just after it.
            Ok((operations, ConflictRule::SkipSuperseded))
        }
    }
}

fn prepare_run(state: &NodeState, schedule: &ScheduledChange) -> ScheduledRun {
    let mut run = ScheduledRun { id: schedule.id.clone(), ..ScheduledRun::default() };
    let (operations, conflict_rule) = match derive_operations(state, schedule) {
        Ok(derived) => derived,
        Err(error) => return ScheduledRun { error: Some(error), ..run },
    };
    let (operations, held_back) =
        SafetyRisks::from_operations(state, &operations).split_operations(operations);
    if !held_back.is_empty() {
        run.held_back = Some(Change { operations: held_back }.encode().into());
    }
    if !operations.is_empty() {
        let base_version = Some(state.snapshot.revision.version.0);
        let conflict_rule = conflict_rule.into();
        run.change = Some(ChangeCommand {
            base_version,
            conflict_rule,
            ..ChangeCommand::new(&Change { operations })
        });
    }
    run
}
