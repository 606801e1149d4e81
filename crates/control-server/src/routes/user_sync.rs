//! Makes the people agree with an HR export. A request's body is the CSV or XLSX file itself.

use quayvox_api::types::{ErrorCode, SyncAcknowledgement};
use quayvox_control::ChangeCommand;
use quayvox_roster::{
    PersonChange, PersonUpdate, StaffList, StatusValues, SyncPlan, SyncPlanner, SyncPreview,
};
use quayvox_routing::{Snapshot, User, UserId, Version};
use serde::Deserialize;
use tokio::sync::SemaphorePermit;
use tokio::task::block_in_place;
use utoipa::IntoParams;

use super::changes::reject_as_conflict;
use super::file_request::{FileRequest, check_expected_version};
use super::prelude::*;
use super::uploads::{find_base_snapshot, join_first_items, parse_upload};
use crate::http::Body;
use crate::people::{ClusterContext, hold_back_leavers};

/// A list with more rows keeps the parser's permit until its request ends.
const MAX_CONCURRENT_ROW_COUNT: usize = 25_000;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(preview_sync)).routes(routes!(sync_users))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct SyncQuery {
    /// The worksheet, if several hold a staff list.
    sheet: Option<String>,
    /// The file lists only some people, so someone who has no row is no leaver.
    partial: bool,
    /// Further Status values of employees, separated by commas.
    active_statuses: String,
    /// Further Status values of leavers, separated by commas.
    leaver_statuses: String,
    /// The idempotency key: a repeated request with the same file gets the first one's result.
    key: Option<String>,
    /// A conflict unless this is the current version.
    expected_version: Option<u64>,
    /// The preview's version. It is a conflict if the sync changes someone who has since been added
    /// or removed, or got another name, number, site or badge.
    base_version: Option<u64>,
    /// Accepts the preview's `confirmation_reasons`. Leavers are held back even so.
    confirmed: bool,
}

impl SyncQuery {
    async fn parse_list(
        &self,
        file: &[u8],
    ) -> HttpResult<(Option<SemaphorePermit<'static>>, StaffList)> {
        let (permit, list) = parse_upload(|| StaffList::parse(file, self.sheet.as_deref())).await?;
        Ok(((list.get_row_count() > MAX_CONCURRENT_ROW_COUNT).then_some(permit), list))
    }

    fn plan_sync(&self, list: &StaffList, caller: &Caller, state: &NodeState) -> SyncPlan {
        let [active, leaver] = [&self.active_statuses, &self.leaver_statuses]
            .map(|values| values.split_terminator(',').map(String::from).collect());
        let context = ClusterContext::new(caller, state);
        let limit = caller.get_site_limit();
        // The list of a dispatcher who is limited to sites covers only those.
        let is_covered =
            |user: &User| !self.partial && limit.check_site("user", &user.name, user.site).is_ok();
        let planner = SyncPlanner::new(&state.snapshot, &context);
        list.plan_sync(planner, &StatusValues { active, leaver }, is_covered)
    }

    fn check_plan(
        &self,
        preview: &SyncPreview,
        caller: &Caller,
        state: &NodeState,
    ) -> HttpResult<()> {
        preview.check_issues().map_err(HttpError::invalid)?;
        if let Some(version) = self.base_version.map(Version) {
            let base = find_base_snapshot(caller, state, version)?;
            require_previewed_people(preview, &base, &state.snapshot)?;
        }
        let reasons = &preview.confirmation_reasons;
        if !self.confirmed && !reasons.is_empty() {
            return Err(HttpError::new(ErrorCode::ConfirmationRequired, reasons.join("; ")));
        }
        check_expected_version(self.expected_version, state.snapshot.revision.version)
    }
}

/// Compare an HR export with the current people
#[utoipa::path(post, path = "/v1/users/sync/preview", params(SyncQuery),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = SyncPreview)))]
async fn preview_sync(
    caller: Dispatcher,
    Query(query): Query<SyncQuery>,
    Body(file): Body,
) -> HttpResult<Response> {
    let (_permit, list) = query.parse_list(&file).await?;
    let state = caller.read_state().await?;
    Ok(block_in_place(|| {
        caller.server.previews.record_snapshot(&state.snapshot);
        Json(query.plan_sync(&list, &caller, &state).preview).into_response()
    }))
}

/// Add, update and remove people atomically, as an HR export states
///
/// A file that alters nothing is acknowledged with the current version.
#[utoipa::path(post, path = "/v1/users/sync", params(SyncQuery),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = SyncAcknowledgement)))]
async fn sync_users(
    caller: Dispatcher,
    Query(query): Query<SyncQuery>,
    Body(file): Body,
) -> JsonResult<SyncAcknowledgement> {
    let (permit, list) = query.parse_list(&file).await?;
    let action = if query.partial { "sync some users with" } else { "sync users with" };
    let request =
        FileRequest::new(&caller, query.key.clone(), action, (&file, query.sheet.as_deref()));
    let state = caller.read_state().await?;
    let plan = block_in_place(|| query.plan_sync(&list, &caller, &state));
    let attempt = async {
        let context = ClusterContext::new(&caller, &state);
        let (command, reports) = block_in_place(|| {
            query.check_plan(&plan.preview, &caller, &state)?;
            HttpResult::Ok((
                context.build_change_command(&plan)?,
                context.build_superseded_reports(&plan),
            ))
        })?;
        let (intent, expected_version) = (request.template.intent.clone(), query.expected_version);
        let command = command.map(|command| ChangeCommand { intent, expected_version, ..command });
        Ok((request.submit_command(command, reports).await?, plan.preview.summarize_changes()))
    };
    let (outcome, summary) = request.run_once(&state, attempt).await?;
    let (mut leavers, version) = (plan.held_back_users.clone(), outcome.revision.version);
    // The first attempt did not see a person whom a later change added.
    let get_user = |id: &UserId| &state.snapshot.users[id];
    leavers.retain(|id| summary.is_some() || get_user(id).unmuted_since <= version);
    hold_back_leavers(&caller, &request.key, &leavers).await?;
    let answer = SyncAcknowledgement {
        acknowledgement: request.build_acknowledgement(outcome),
        is_empty: outcome.is_empty,
        summary,
        held_back_users: leavers.iter().map(|id| get_user(id).name.to_string()).collect(),
        warnings: plan.preview.warnings.clone(),
        ignored_columns: plan.preview.ignored_columns.clone(),
        hidden_columns: plan.preview.hidden_columns.clone(),
        hidden_row_count: plan.preview.hidden_row_count,
    };
    // A large plan holds a whole snapshot, which takes 0.1 s to free.
    tokio::task::spawn_blocking(|| drop((plan, list, permit)));
    Ok(Json(answer))
}

/// Fails if `preview`, which is of `current`, has a change that the preview of `base` did not show.
fn require_previewed_people(
    preview: &SyncPreview,
    base: &Snapshot,
    current: &Snapshot,
) -> HttpResult<()> {
    let get_fields = |user: &User| (user.build_reference(), user.site, user.badge_serial);
    let is_changed = |PersonChange { user, number, updates, .. }: &&PersonChange| {
        if updates.contains(&PersonUpdate::Add) {
            let owner = number.as_ref().and_then(|number| base.find_user_by_number(number));
            return owner.is_some_and(|owner| !current.users.contains_key(&owner.id));
        }
        current.find_user(user).is_none_or(|user| {
            base.users.get(&user.id).is_none_or(|old| get_fields(old) != get_fields(user))
        })
    };
    let names = preview.changes.iter().filter(is_changed).map(|change| change.user.clone());
    let names = join_first_items(names, ", ");
    if names.is_empty() {
        return Ok(());
    }
    Err(reject_as_conflict(format!(
        "these people were changed after version {}; preview again: {names}",
        base.revision.version
    )))
}
