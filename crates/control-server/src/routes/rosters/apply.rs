//! Applies a roster now, and reports what it has left out.

use quayvox_api::types::{ChangeRequest, RosterAcknowledgement};
use quayvox_control::{ChangeCommand, ConflictRule, EffectTracker};
use quayvox_routing::{Change, Revision, UserId};

use super::*;
use crate::analysis::effect::create_tracker;
use crate::routes::changes::build_change_command;
use crate::routes::file_request::{FileRequest, Outcome, check_expected_version};

/// The number of earlier changes whose effect a roster that alters nothing checks.
const MAX_CHECKED_VERSION_COUNT: usize = 8;

/// What only the first attempt of a request knows.
#[derive(Default)]
struct Omissions {
    skipped_users: Option<BTreeSet<String>>,
    cancelled_moves: Vec<String>,
    kept_users: Vec<String>,
}

struct Application<'a> {
    caller: &'a Dispatcher,
    query: &'a RosterQuery,
    roster: &'a Roster,
    request: FileRequest<'a>,
}

/// Apply a roster atomically
///
/// A roster that alters nothing is acknowledged with the current version.
#[utoipa::path(post, path = "/v1/rosters/apply", params(RosterQuery),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = RosterAcknowledgement)))]
pub(super) async fn apply_roster(
    caller: Dispatcher,
    Query(query): Query<RosterQuery>,
    Body(file): Body,
) -> JsonResult<RosterAcknowledgement> {
    if query.at.is_some() {
        return Err(HttpError::invalid("at is a parameter of /v1/rosters/schedule"));
    }
    let (_permit, roster) = query.parse_roster(&file).await?;
    let action = if query.replace { "replace members with roster" } else { "apply roster" };
    let mut request =
        FileRequest::new(&caller, query.key.clone(), action, (&file, query.sheet.as_deref()));
    request.template.roster_scope = Some(get_roster_scope(&roster));
    let application = Application { caller: &caller, query: &query, roster: &roster, request };
    let state = caller.read_state().await?;
    let (outcome, omissions) =
        application.request.run_once(&state, application.submit_plan(&state)).await?;
    Ok(Json(block_in_place(|| {
        let Omissions { skipped_users, cancelled_moves, kept_users } =
            omissions.unwrap_or_else(|| Omissions {
                skipped_users: application.derive_skipped_users(outcome),
                ..Omissions::default()
            });
        let find_lagging_version =
            || find_lagging_version(&caller.get_state(), &roster, outcome.revision);
        RosterAcknowledgement {
            acknowledgement: application.request.build_acknowledgement(outcome),
            is_empty: outcome.is_empty,
            lagging_version: outcome.is_empty.then(find_lagging_version).flatten(),
            skipped_users,
            cancelled_moves,
            kept_users,
            hidden_row_count: roster.get_hidden_row_count(),
        }
    })))
}

impl Application<'_> {
    async fn submit_plan(&self, state: &NodeState) -> HttpResult<(Outcome, Omissions)> {
        let Self { caller, query, roster, request } = self;
        let (plan, mut skipped_users) = block_in_place(|| self.plan_change(state))?;
        let reports = block_in_place(|| {
            query.build_superseded_reports(caller, roster, state, &plan, &skipped_users)
        });
        let cancelled_moves = list_cancelled_moves(&reports);
        let describe_cancellation =
            || block_in_place(|| self.describe_cancellation(state, &plan, &skipped_users));
        let cancellation = (!cancelled_moves.is_empty()).then(describe_cancellation).flatten();
        query.require_matching_names(&plan.preview, cancellation, || {
            SafetyRisks::from_operations(state, plan.get_operations()).describe_risks()
        })?;
        let kept_users = plan.preview.kept_users.clone();
        let operations = plan.into_operations().map_err(HttpError::invalid)?;
        let command = self.build_command(operations, state.snapshot.revision.version).await?;
        let submitted = command.as_ref().map(|command| command.change.clone());
        let outcome = request.submit_command(command, reports).await?;
        if let Some(submitted) = submitted {
            skipped_users.extend(list_omitted_users(
                &caller.get_state(),
                outcome.revision.version,
                &submitted,
            ));
        }
        Ok((outcome, Omissions { skipped_users: Some(skipped_users), cancelled_moves, kept_users }))
    }

    /// Also returns the users whose rows conflict with a change after the preview.
    fn plan_change(&self, state: &NodeState) -> HttpResult<(Plan, BTreeSet<String>)> {
        let Self { caller, query, roster, .. } = self;
        let (plan, skipped_users) = match query.base_version.map(Version) {
            Some(version) => {
                let base = find_base_snapshot(caller, state, version)?;
                query.plan_previewed_change(caller, roster, &base, state)?
            }
            None => (query.plan_change(caller, roster, state), BTreeSet::new()),
        };
        plan.preview.check_issues().map_err(HttpError::invalid)?;
        Ok((plan, skipped_users))
    }

    /// Describes the held-back moves that unchanged rows would cancel: an edited export has many rows
    /// that their author did not look at.
    fn describe_cancellation(
        &self,
        state: &NodeState,
        plan: &Plan,
        skipped_users: &BTreeSet<String>,
    ) -> Option<String> {
        let moved = plan.preview.changes.iter().filter(|UserChange { before, after, .. }| {
            before.len() != after.len() || before.iter().any(|old| !after.contains(old))
        });
        let users = moved.map(|change| change.user.clone()).chain(skipped_users.clone()).collect();
        let reports =
            self.query.build_superseded_reports(self.caller, self.roster, state, plan, &users);
        let lines = join_first_items(list_cancelled_moves(&reports).into_iter(), "; ");
        (!lines.is_empty()).then(|| {
            format!("rows that change no channel would cancel held-back moves ({lines}); to keep those, remove their rows")
        })
    }

    /// `operations` are planned on `version`. Returns `None` if there are none.
    async fn build_command(
        &self,
        operations: Vec<Operation>,
        version: Version,
    ) -> HttpResult<Option<ChangeCommand>> {
        let Self { caller, query, request, .. } = self;
        if operations.is_empty() {
            return check_expected_version(query.expected_version, version).map(|()| None);
        }
        let change = ChangeRequest {
            key: request.key.clone(),
            operations,
            badges: Vec::new(),
            expected_version: query.expected_version.map(Version),
            base_version: Some(version),
            confirmed: query.confirmed,
        };
        let conflict_rule = match query.base_version {
            Some(_) if !query.skip_conflicts => ConflictRule::SameMembership,
            _ => ConflictRule::SkipSuperseded,
        };
        let template =
            ChangeCommand { conflict_rule: conflict_rule.into(), ..request.template.clone() };
        build_change_command(caller, change, template).await.map(Some)
    }

    /// Plans the roster again, on the routes that its first attempt met. A replay of the whole audit log
    /// could outlast each retry, so it needs a cached base.
    fn derive_skipped_users(
        &self,
        Outcome { revision, is_empty }: Outcome,
    ) -> Option<BTreeSet<String>> {
        let Self { caller, query, roster, .. } = self;
        let version = query.base_version.filter(|_| query.skip_conflicts)?;
        let before = Revision::new(
            revision.lineage.0,
            revision.version.0.saturating_sub(u64::from(!is_empty)),
        );
        let mut state = NodeState::clone(&caller.get_state());
        let base =
            caller.server.previews.find_snapshot(&state, Version(version)).or_else(|| {
                state
                    .snapshot_cache
                    .replay_from_cache(&state, Revision::new(before.lineage.0, version))
            })?;
        let mut later = (state.audit.iter_from(base.revision))
            .filter(|record| record.get_revision() > base.revision)
            .take_while(|record| record.get_revision() <= before);
        let snapshot = later.try_fold(base.clone(), |snapshot, record| {
            Some(snapshot.apply_delta(&record.delta).ok()?.snapshot)
        })?;
        drop(later);
        state.replicated.snapshot =
            Some(snapshot).filter(|snapshot| snapshot.revision == before)?;
        Some(query.plan_previewed_change(caller, roster, &base, &state).ok()?.1)
    }
}

/// Returns the newest version up to `revision` that edited a user of `roster`, and is not in effect.
fn find_lagging_version(state: &NodeState, roster: &Roster, revision: Revision) -> Option<Version> {
    let (snapshot, mut references) = (&state.snapshot, Reference::collect_from_roster(roster));
    references.retain(|reference| reference.kind == quayvox_routing::EntityKind::User);
    let ids = NameIds::new(snapshot, &references);
    let users = references
        .iter()
        .filter_map(|reference| snapshot.users.get(&UserId(ids.get_id(*reference)?)));
    let is_lagging =
        |mut tracker: EffectTracker| !tracker.check_effect(&state.evidence, &snapshot.topology);
    // A repeated mute waits for all earlier changes to its user, and needs no earlier snapshot.
    let mutes = Change::from_iter(users.clone().map(|user| Operation::mute_user(&user.name)));
    if revision.lineage != snapshot.revision.lineage
        || !is_lagging(EffectTracker::new(snapshot, snapshot, &mutes, &state.evidence))
    {
        return None;
    }
    let versions = BTreeSet::from_iter(users.map(|user| user.get_edit_version()));
    let mut newest = versions.range(..=revision.version).rev().take(MAX_CHECKED_VERSION_COUNT);
    newest.find(|version| create_tracker(state, **version).is_some_and(is_lagging)).copied()
}

/// Returns the users of the operations in the encoded change `submitted` that the change `version` does not include.
fn list_omitted_users(state: &NodeState, version: Version, submitted: &[u8]) -> Vec<String> {
    let record = state.find_audit_record(version);
    let committed = record.as_ref().map_or(&[][..], |record| record.delta.get_encoded_change());
    if committed == submitted {
        return Vec::new();
    }
    let decode_change = |encoded| Change::decode(encoded).unwrap_or_default();
    let [change, submitted] = block_in_place(|| [committed, submitted].map(decode_change));
    let mut applied = change.operations.iter().peekable();
    let omitted =
        submitted.operations.iter().filter(|operation| applied.next_if_eq(operation).is_none());
    omitted.filter_map(Operation::get_user_name).map(String::from).collect()
}
