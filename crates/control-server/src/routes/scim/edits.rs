//! Turns an edit of a SCIM user into one command, with the planner of `ctl user sync`.

use quayvox_api::types::ErrorCode;
use quayvox_control::{Command, Provision, ProvisionedUser, Request};
use quayvox_roster::scim::{Attribute, InvalidRequest, UserResource};
use quayvox_roster::{PersonEntry, PersonUpdate, SyncPlan, SyncPlanner, resembles_name};
use quayvox_routing::{User, UserId};
use serde_json::Value;

use super::http::{ScimError, ScimResult};
use crate::http::Caller;
use crate::people::{ClusterContext, hold_back_leavers};
use crate::state::NodeState;

/// A provider sends several requests at once, and may not repeat one that conflicts.
const MAX_ATTEMPT_COUNT: usize = 5;

pub enum Edit {
    Create(UserResource),
    Replace(UserResource),
    /// Holds the request's body.
    Patch(Value),
    Delete,
}

/// Returns the user as the provider reads it, and its person. One whose person was removed in
/// another way is inactive, so that the provider notices.
pub fn load_user<'a>(
    state: &'a NodeState,
    record: &ProvisionedUser,
) -> (UserResource, Option<&'a User>) {
    let mut resource: UserResource = serde_json::from_str(&record.attributes).unwrap_or_default();
    let snapshot = &state.snapshot;
    let person = record.user.and_then(|id| snapshot.users.get(&UserId(id))).or_else(|| {
        // An undo or a sync brings a removed person back with another id.
        let person = snapshot.find_user_by_number(resource.get_number()?)?;
        let is_unclaimed = state.provisioned_users.find_by_user(person.id).is_none();
        (is_unclaimed && resource.is_active()).then_some(person)
    });
    if person.is_none() {
        resource.deactivate();
    }
    (resource, person.map(AsRef::as_ref))
}

pub async fn submit_edit(caller: &Caller, id: &str, edit: Edit) -> ScimResult<()> {
    for attempt_count in 1.. {
        let state = caller.read_state().await?;
        let (request, leavers) =
            tokio::task::block_in_place(|| build_request(caller, &state, id, &edit))?;
        let key = request.key.clone();
        match caller.submit_request(request).await {
            Ok(_) => return Ok(hold_back_leavers(caller, &key, &leavers).await?),
            Err(error)
                if error.0.code == ErrorCode::Conflict && attempt_count < MAX_ATTEMPT_COUNT => {}
            Err(error) => return Err(error.into()),
        }
    }
    unreachable!("the last attempt returns")
}

/// Also returns the person, if that is a held-back leaver.
fn build_request(
    caller: &Caller,
    state: &NodeState,
    id: &str,
    edit: &Edit,
) -> ScimResult<(Request, Vec<UserId>)> {
    let stored = state.provisioned_users.records.get(id);
    let (previous, person) = stored.map(|record| load_user(state, record)).unwrap_or_default();
    let resource = match edit {
        Edit::Create(resource) => Some(resource.clone()),
        _ if stored.is_none() => return Err(ScimError::reject_unknown_id(id)),
        Edit::Replace(resource) => Some(resource.clone()),
        Edit::Patch(body) => {
            let mut resource = previous.clone();
            resource.apply_patch(body)?;
            Some(resource)
        }
        Edit::Delete => None,
    };
    let record = resource.as_ref().map(build_record);
    if let Some(record) = &record
        && let Some(other) = state.provisioned_users.find_by_user_name(&record.user_name)
        && other.id != id
    {
        return Err(ScimError::reject_duplicate(format!(
            "userName {:?} is in use",
            other.user_name
        )));
    }
    let entry = resource.as_ref().unwrap_or(&previous).build_entry(&previous);
    let is_active = resource.as_ref().is_some_and(UserResource::is_active);
    let context = ClusterContext::new(caller, state);
    let planner = SyncPlanner::new(&state.snapshot, &context);
    let person = match person {
        None => find_unclaimed_person(state, &planner, &entry, is_active)?,
        person => person,
    };
    let plan = plan_person(planner, person, is_active.then_some(&entry))?;
    let after = plan.applied.as_ref().map_or(&state.snapshot, |applied| &applied.snapshot);
    let person = match person {
        Some(person) => after.users.get(&person.id),
        None => after.users.get_max().map(|(_, added)| added).filter(|_| is_active),
    };
    let command = Command::Provision(Box::new(Provision {
        id: id.into(),
        base_serial: stored.map_or(0, |record| record.serial),
        record,
        change: context.build_change_command(&plan)?,
        person: person.map(|person| person.build_reference()),
    }));
    let superseded_reports = context.build_superseded_reports(&plan);
    let request =
        Request { superseded_reports, ..Request::new(quayvox_api::generate_key(), command) };
    Ok((request, plan.held_back_users))
}

fn build_record(resource: &UserResource) -> ProvisionedUser {
    ProvisionedUser {
        user_name: resource.get_text(Attribute::UserName).unwrap_or_default().into(),
        external_id: resource.get_text(Attribute::ExternalId).map(String::from),
        attributes: serde_json::to_string(resource).expect("a resource serializes to JSON"),
        ..ProvisionedUser::default()
    }
}

/// Finds a person who was added by hand, by a roster or by a sync.
fn find_unclaimed_person<'a>(
    state: &NodeState,
    planner: &SyncPlanner<'a>,
    entry: &PersonEntry,
    is_active: bool,
) -> ScimResult<Option<&'a User>> {
    // A name can recur and a number can be reused, so a leaver needs both.
    let person = planner.find_person(entry).filter(|person| {
        is_active || (person.number.is_some() && resembles_name(&entry.name, person))
    });
    let owner = person.and_then(|person| state.provisioned_users.find_by_user(person.id));
    match person.zip(owner) {
        None => Ok(person),
        // The earlier account of someone who was hired again.
        Some(_) if !is_active => Ok(None),
        Some((person, owner)) => Err(ScimError::reject_duplicate(format!(
            "SCIM user {:?} is already {:?}; each person needs an employeeNumber of their own",
            owner.user_name, person.name
        ))),
    }
}

/// With no `entry`, `person` is a leaver. The provider names each leaver, so none needs confirmation.
fn plan_person<'a>(
    mut planner: SyncPlanner<'a>,
    person: Option<&'a User>,
    entry: Option<&'a PersonEntry>,
) -> Result<SyncPlan, InvalidRequest> {
    match (entry, person) {
        (Some(entry), _) => planner.put_person(person, entry),
        (None, Some(person)) => planner.remove_person(person, None),
        (None, None) => {}
    }
    let plan = planner.finish_plan();
    if let Some(issue) = plan.preview.issues.first() {
        return Err(InvalidRequest::new("invalidValue", &issue.message));
    }
    // A file's next sync assigns a deferred badge, but a provider sends each value once.
    let mut updates = plan.preview.changes.iter().flat_map(|change| &change.updates);
    match updates.find(|update| matches!(update, PersonUpdate::DeferBadge { .. })) {
        Some(update) => Err(InvalidRequest::new("invalidValue", update)),
        None => Ok(plan),
    }
}
