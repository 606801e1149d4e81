//! Roster import and export. A request's body is the CSV or XLSX file itself.

mod apply;

use std::collections::{BTreeMap, BTreeSet};

use axum::http::header::CONTENT_TYPE;
use quayvox_api::types::{ErrorCode, Schedule};
use quayvox_api::{generate_key, parse_time};
use quayvox_roster::{
    ChannelFlags, ExportFormat, Plan, PlanOptions, Roster, RosterPreview, UserChange,
    resembles_name,
};
use quayvox_routing::{Operation, Snapshot, Version};
use serde::Deserialize;
use tokio::sync::SemaphorePermit;
use tokio::task::block_in_place;
use utoipa::IntoParams;

use super::changes::reject_as_conflict;
use super::prelude::*;
use super::schedules::add_schedule;
use super::uploads::{find_base_snapshot, join_first_items, parse_upload};
use crate::analysis::name_ids::{NameIds, Reference, find_entity_id, require_entity_name};
use crate::analysis::safety::SafetyRisks;
use crate::http::Body;
use crate::scheduled_work::{RunReport, ScheduledWork, get_roster_scope, update_listed_name};
use crate::scheduler::earlier_runs::Assignments;

/// A roster with more names keeps the parser's permit until its request ends.
const MAX_CONCURRENT_NAME_COUNT: usize = 50_000;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(preview_roster))
        .routes(routes!(apply::apply_roster))
        .routes(routes!(schedule_roster))
        .routes(routes!(export_roster))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct RosterQuery {
    create_users: bool,
    create_channels: bool,
    /// The new channels of the Channel columns are safety-critical.
    safety_critical: bool,
    /// The new channels of the Channel columns are recorded; admins only.
    recorded: bool,
    /// People who have no row leave the channels that the rows name, except priority and
    /// evacuation channels.
    replace: bool,
    /// The worksheet, if several hold a roster.
    sheet: Option<String>,
    /// The idempotency key: a repeated request with the same file gets the first one's result.
    key: Option<String>,
    /// For `apply`: a conflict unless this is the current version.
    expected_version: Option<u64>,
    /// For `apply`: the preview's version. A row that changed nothing then is ignored. Another
    /// row is a conflict if its user's site or channels have changed since. For `schedule`: a
    /// conflict if a name no longer denotes the user or channel that the preview showed.
    base_version: Option<u64>,
    /// For `apply`: leaves out the conflicting rows, instead of failing.
    skip_conflicts: bool,
    /// For `apply`: allows taking users out of safety-critical channels that are in use, and
    /// cancelling held-back moves with rows that change no channel. For `apply` and
    /// `schedule`: allows rows with a `mismatched_name`.
    confirmed: bool,
    /// For `schedule`: a time with a UTC offset, or a local time such as `2027-03-28 06:00`.
    at: Option<String>,
    /// For `schedule`: the IANA zone of a local time; default: the control node's.
    time_zone: Option<String>,
    /// For `schedule`: shown in the description.
    file_name: Option<String>,
}

impl RosterQuery {
    fn get_options(&self) -> PlanOptions {
        PlanOptions { create_users: self.create_users, create_channels: self.create_channels }
    }

    async fn parse_roster(
        &self,
        file: &[u8],
    ) -> HttpResult<(Option<SemaphorePermit<'static>>, Roster)> {
        let (permit, mut roster) =
            parse_upload(|| Roster::parse(file, self.sheet.as_deref())).await?;
        roster.replaces_members = self.replace;
        roster.new_channel_flags =
            ChannelFlags { safety_critical: self.safety_critical, recorded: self.recorded };
        let is_large = roster.iter_names().nth(MAX_CONCURRENT_NAME_COUNT).is_some();
        Ok((is_large.then_some(permit), roster))
    }

    /// `confirmed` also accepts the risks that `describe_risks` returns, so the error lists them.
    /// `cancellation` is one more reason to require it.
    fn require_matching_names(
        &self,
        preview: &RosterPreview,
        cancellation: Option<String>,
        describe_risks: impl FnOnce() -> Option<String>,
    ) -> HttpResult<()> {
        let mismatches = preview.changes.iter().filter_map(UserChange::describe_name_mismatch);
        let mut message = join_first_items(cancellation.into_iter().chain(mismatches), "; ");
        if message.is_empty() || self.confirmed {
            return Ok(());
        }
        message.extend(block_in_place(describe_risks).map(|risks| format!("; {risks}")));
        Err(HttpError::new(ErrorCode::ConfirmationRequired, message))
    }

    fn plan_change(&self, caller: &Caller, roster: &Roster, state: &NodeState) -> Plan {
        let authorize_operation = |operation: &Operation| {
            caller
                .get_site_limit()
                .check_operation(&state.snapshot, operation)
                .map_err(|error| error.message)
        };
        block_in_place(|| {
            roster.plan_change(&state.snapshot, self.get_options(), authorize_operation)
        })
    }

    /// Returns `Request::superseded_reports`. A run after `base_version` is kept, as any later
    /// change is.
    fn build_superseded_reports(
        &self,
        caller: &Caller,
        roster: &Roster,
        state: &NodeState,
        plan: &Plan,
        omitted_users: &BTreeSet<String>,
    ) -> BTreeMap<String, Vec<u8>> {
        let mut users = plan.listed_users.clone();
        for user in omitted_users.iter().filter_map(|name| state.snapshot.find_user(name)) {
            users.remove(&user.id);
        }
        let next_record =
            self.base_version.and_then(|base| state.find_audit_record(Version(base + 1)));
        let end_ms = next_record.map_or(i64::MAX, |record| record.time_ms);
        Assignments::Roster(users, &plan.replaced_channels, get_roster_scope(roster))
            .build_superseded_reports(
                state,
                caller.get_site_limit(),
                &format!("a roster of {:?}", caller.actor),
                |run| run.result.as_ref().is_some_and(|result| result.time_ms < end_ms),
            )
    }

    /// Plans `roster` for the users and channels that it denoted in `base`. Also returns the users
    /// whose rows conflict with a later change; the plan omits them.
    fn plan_previewed_change(
        &self,
        caller: &Caller,
        roster: &Roster,
        base: &Snapshot,
        state: &NodeState,
    ) -> HttpResult<(Plan, BTreeSet<String>)> {
        let (ids, current) =
            (NameIds::new(base, &Reference::collect_from_roster(roster)), &state.snapshot);
        let (mut renamed, mut row_user, mut users) =
            (roster.clone(), String::new(), BTreeSet::new());
        let mut conflicts = renamed.update_names(|kind, name, number| {
            if kind == quayvox_routing::EntityKind::User {
                row_user.clone_from(number.as_ref().filter(|_| name.is_empty()).unwrap_or(name));
            }
            let number_owner = number.as_ref().and_then(|number| base.find_user_by_number(number));
            let reference = Reference { kind, name, number: number.as_deref() };
            // The name and the number denote two people, which is an issue and not a conflict.
            if number_owner.is_some() && ids.get_id(reference).is_none() {
                return Ok(());
            }
            // The plan must still report a name that differs from that of the number's owner.
            let mismatched_name =
                number_owner.filter(|owner| !resembles_name(name, owner)).map(|_| name.clone());
            let was_new = number.is_none() && ids.get_id(Reference::new(kind, name)).is_none();
            let owner = find_entity_id(current, kind, name).filter(|_| was_new);
            let mut result = match owner.map(|id| require_entity_name(base, kind, id, name)) {
                Some(Ok(old_name)) => Err(format!("{kind} {old_name:?} was renamed to {name:?}")),
                _ => update_listed_name(&ids, current, kind, name, number),
            };
            if let Some(listed_name) = mismatched_name {
                if result.is_ok()
                    && number
                        .as_ref()
                        .and_then(|number| current.find_user_by_number(number))
                        .is_none()
                {
                    result = Err(format!("{name:?} no longer has a number"));
                }
                *name = listed_name;
            }
            users.extend(result.is_err().then(|| row_user.clone()));
            result
        });
        let mut plan = self.plan_change(caller, &renamed, state);
        plan.preview.check_issues().map_err(HttpError::invalid)?;
        for UserChange { row, user, .. } in plan.remove_concurrent_changes(roster, base, current) {
            conflicts.push(format!("row {row}: {user}"));
            users.insert(user);
        }
        for user in plan.remove_concurrent_departures(base, current) {
            conflicts.push(format!("no row: {user}"));
            users.insert(user);
        }
        if conflicts.is_empty() || self.skip_conflicts {
            return Ok((plan, users));
        }
        Err(reject_as_conflict(format!(
            "these users were reassigned after version {}; preview again, or skip the conflicts:\n{}",
            base.revision.version,
            join_first_items(conflicts.into_iter(), "\n")
        )))
    }
}

/// Returns one line for each outstanding operation that `superseded_reports` cancel.
fn list_cancelled_moves(superseded_reports: &BTreeMap<String, Vec<u8>>) -> Vec<String> {
    let reports = superseded_reports.values().map(|json| serde_json::from_slice::<RunReport>(json));
    reports.flatten().flat_map(|report| report.skipped).collect()
}

/// Compare a roster with the current routes
#[utoipa::path(post, path = "/v1/rosters/preview", params(RosterQuery),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = RosterPreview)))]
async fn preview_roster(
    caller: Dispatcher,
    Query(query): Query<RosterQuery>,
    Body(file): Body,
) -> HttpResult<Response> {
    let (_permit, roster) = query.parse_roster(&file).await?;
    let state = caller.read_state().await?;
    block_in_place(|| caller.server.previews.record_snapshot(&state.snapshot));
    let mut plan = query.plan_change(&caller, &roster, &state);
    Ok(block_in_place(|| {
        let names =
            SafetyRisks::from_operations(&state, plan.get_operations()).collect_user_names();
        let is_at_risk = |name: &str| {
            state.snapshot.find_user(name).is_some_and(|user| names.contains(&*user.name))
        };
        for change in &mut plan.preview.changes {
            change.needs_confirmation = is_at_risk(&change.user);
        }
        for departure in &mut plan.preview.departures {
            departure.needs_confirmation = is_at_risk(&departure.user);
        }
        let reports =
            query.build_superseded_reports(&caller, &roster, &state, &plan, &BTreeSet::new());
        plan.preview.cancelled_moves = list_cancelled_moves(&reports);
        Json(plan.preview).into_response()
    }))
}

/// Fails unless each name in `roster` denotes what it did in `base`, or was unknown there and denotes
/// a newer entity.
fn require_previewed_entities(
    roster: &Roster,
    base: &Snapshot,
    current: &Snapshot,
) -> HttpResult<()> {
    let references = Reference::collect_from_roster(roster);
    let [old_ids, new_ids] = [base, current].map(|snapshot| NameIds::new(snapshot, &references));
    let changed = references.into_iter().filter(|reference| {
        match (old_ids.get_id(*reference), new_ids.get_id(*reference)) {
            (None, Some(id)) => {
                require_entity_name(base, reference.kind, id, reference.name).is_ok()
            }
            (old_id, new_id) => old_id != new_id,
        }
    });
    let names = BTreeSet::from_iter(changed.map(|Reference { kind, name, number }| {
        format!("{kind} {:?}", number.filter(|_| name.is_empty()).unwrap_or(name))
    }));
    if names.is_empty() {
        return Ok(());
    }
    Err(reject_as_conflict(format!(
        "these names or numbers were changed after version {}; preview again: {}",
        base.revision.version,
        join_first_items(names.into_iter(), ", ")
    )))
}

/// Schedule a roster; it is compared with the routes when it is due
#[utoipa::path(post, path = "/v1/rosters/schedule", params(RosterQuery),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = Schedule)))]
async fn schedule_roster(
    caller: Dispatcher,
    Query(query): Query<RosterQuery>,
    Body(file): Body,
) -> JsonResult<Schedule> {
    let at = query.at.as_deref().ok_or_else(|| HttpError::invalid("at is required"))?;
    let at = parse_time(at, query.time_zone.as_deref()).map_err(HttpError::invalid)?;
    let (_permit, roster) = query.parse_roster(&file).await?;
    let (state, key) = (caller.read_state().await?, query.key.clone().unwrap_or_else(generate_key));
    let preview = query.plan_change(&caller, &roster, &state).preview;
    if !state.has_key(&caller.actor, &key) {
        if let Some(version) = query.base_version.map(Version) {
            block_in_place(|| {
                let base = find_base_snapshot(&caller, &state, version)?;
                require_previewed_entities(&roster, &base, &state.snapshot)
            })?;
        }
        preview.check_issues().map_err(HttpError::invalid)?;
        query.require_matching_names(&preview, None, || None)?;
    }
    let prefix = query.file_name.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
    let mut description = format!("{prefix}roster of {} users", preview.row_count);
    if preview.hidden_row_count > 0 {
        description += &format!(", {} of them in hidden rows", preview.hidden_row_count);
    }
    if query.replace {
        description += ", which replaces the other members of its channels";
    }
    if query.recorded {
        caller.require_role(quayvox_control::AccessRole::Admin)?;
    }
    let work = ScheduledWork::Roster(roster, query.get_options());
    add_schedule(&caller, &state, &key, at, description, work).await.map(Json)
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ExportQuery {
    #[param(inline)]
    format: ExportFormat,
}

/// Export every user's site and channels
#[utoipa::path(get, path = "/v1/rosters/export", params(ExportQuery),
    responses((status = OK, description = "An XLSX or CSV file")))]
async fn export_roster(
    caller: Caller,
    Query(ExportQuery { format }): Query<ExportQuery>,
) -> HttpResult<Response> {
    let state = caller.read_state().await?;
    let file = block_in_place(|| quayvox_roster::export_roster(&state.snapshot, format))
        .map_err(HttpError::invalid)?;
    let content_type = match format {
        ExportFormat::Xlsx => "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
        ExportFormat::Csv => "text/csv; charset=utf-8",
    };
    Ok(([(CONTENT_TYPE, content_type)], file).into_response())
}
