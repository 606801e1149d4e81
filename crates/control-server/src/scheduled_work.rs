//! What a schedule stores, and how its names follow renames and removals until it runs.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use quayvox_control::{RosterScope, ScheduledChange};
use quayvox_roster::{PlanOptions, Roster};
use quayvox_routing::*;
use serde::{Deserialize, Serialize};

use crate::analysis::name_ids::{NameIds, Reference, UNCREATED_ID, require_entity_name};
use crate::analysis::name_translator::NameTranslator;
use crate::state::NodeState;

/// A schedule's payload. It is stored as JSON, so variants may be added, but not changed.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScheduledWork {
    Operations(Vec<Operation>),
    Roster(Roster, PlanOptions),
}

impl ScheduledWork {
    /// Fills the fields of a schedule that depend on its contents.
    pub fn into_schedule(self, state: &NodeState, due_at_ms: i64) -> ScheduledChange {
        let references = self.list_references();
        let mut ids = NameIds::new(&state.snapshot, &references);
        let mut replaced_names = collect_replaced_names(state, due_at_ms);
        ids.replacing_schedules = (references.iter())
            .filter_map(|reference| replaced_names.remove_entry(&reference.build_replacement_key()))
            .collect();
        let needs_admin = match &self {
            Self::Operations(operations) => operations.iter().any(Operation::needs_admin),
            Self::Roster(roster, _) => roster.new_channel_flags.recorded,
        };
        let has_roster_options = matches!(&self, Self::Roster(roster, _)
            if roster.replaces_members || !roster.new_channel_flags.is_empty());
        let (payload, name_ids) = (encode_json(&self), encode_json(&ids));
        ScheduledChange {
            due_at_ms,
            payload,
            name_ids,
            needs_admin,
            has_roster_options,
            ..Default::default()
        }
    }

    /// Returns the work of a pending `schedule` with the current names, and one line for each
    /// row or operation that it omits because its user or channel was removed.
    pub fn load(
        schedule: &ScheduledChange,
        state: &NodeState,
    ) -> serde_json::Result<(Self, Vec<String>)> {
        let mut work: Self = serde_json::from_slice(&schedule.payload)?;
        let mut ids: NameIds = serde_json::from_slice(&schedule.name_ids).unwrap_or_default();
        let (references, snapshot) = (work.list_references(), &state.snapshot);
        let mut new_channels = references.clone();
        new_channels.retain(|reference| {
            matches!((&work, reference.kind), (Self::Roster(..), EntityKind::Channel))
                && ids.get_id(*reference).is_none()
        });
        ids.bind_later_names(state, &references, matches!(work, Self::Roster(..)));
        let blocked_keys = collect_blocked_replacements(state, &ids);
        for reference in references {
            if blocked_keys.contains(&reference.build_replacement_key()) {
                ids.set_id(reference, Some(UNCREATED_ID));
            }
        }
        // A roster that was to create a channel still does, though one of that name has come and gone.
        for reference in new_channels {
            let id = ids.get_id(reference);
            ids.set_id(reference, id.filter(|id| snapshot.channels.contains_key(&ChannelId(*id))));
        }
        let skipped = match &mut work {
            Self::Operations(operations) => update_operations(ids, snapshot, operations),
            Self::Roster(roster, _) => roster.update_names(|kind, name, number| {
                update_listed_name(&ids, snapshot, kind, name, number)
            }),
        };
        Ok((work, skipped))
    }

    fn list_references(&self) -> Vec<Reference<'_>> {
        match self {
            Self::Operations(operations) => Reference::collect_from(operations),
            Self::Roster(roster, _) => Reference::collect_from_roster(roster),
        }
    }

    pub fn describe_contents(&self) -> Vec<String> {
        match self {
            Self::Operations(operations) => operations.iter().map(describe_operation).collect(),
            Self::Roster(roster, _) => roster.describe_rows(),
        }
    }
}

pub fn get_roster_scope(roster: &Roster) -> RosterScope {
    let &Roster { sets_talk_channels, sets_listen_channels, .. } = roster;
    RosterScope { sets_talk_channels, sets_listen_channels }
}

/// Returns [`NameIds::replacing_schedules`] for each name that the batches due by `due_at_ms` free,
/// and then give to a new entity.
fn collect_replaced_names(state: &NodeState, due_at_ms: i64) -> BTreeMap<String, Vec<String>> {
    let (mut replaced_names, mut freed_names) = (BTreeMap::<_, Vec<_>>::new(), HashSet::new());
    let mut schedules = Vec::from_iter(state.schedules.iter_due(due_at_ms));
    schedules.sort_by_key(|schedule| schedule.get_sort_key());
    for schedule in schedules {
        let Ok(ScheduledWork::Operations(operations)) = serde_json::from_slice(&schedule.payload)
        else {
            continue;
        };
        for operation in &operations {
            match build_replacement_keys(operation) {
                [None, Some(added)] if freed_names.remove(&added) => {
                    replaced_names.entry(added).or_default().push(schedule.id.clone());
                }
                [freed, _] => freed_names.extend(freed),
            }
        }
    }
    replaced_names
}

/// Returns the keys of the name that `operation` frees, and of the one that it assigns.
fn build_replacement_keys(operation: &Operation) -> [Option<String>; 2] {
    let Some((kind, old_name, new_name)) = operation.get_name_change() else { return [None, None] };
    [old_name, new_name].map(|name| Some(Reference::new(kind, name?).build_replacement_key()))
}

/// Returns the keys of the names whose last replacement is suspended or held back.
fn collect_blocked_replacements(state: &NodeState, ids: &NameIds) -> HashSet<String> {
    let (mut blocked_keys, mut held_back_keys) = (HashSet::new(), BTreeMap::new());
    for (key, schedule_ids) in &ids.replacing_schedules {
        let last = schedule_ids.iter().rev().find_map(|id| state.schedules.records.get(id));
        let Some(schedule) = last else { continue };
        let keys: &mut HashSet<_> = held_back_keys.entry(&schedule.id).or_insert_with(|| {
            let operations = decode_held_back(schedule).into_iter();
            operations
                .filter_map(|operation| build_replacement_keys(&operation)[1].take())
                .collect()
        });
        if keys.contains(key) || schedule.is_suspended(&state.principals) {
            blocked_keys.insert(key.clone());
        }
    }
    blocked_keys
}

fn decode_held_back(schedule: &ScheduledChange) -> Vec<Operation> {
    let held_back = schedule.result.as_ref().and_then(|result| result.held_back.as_ref());
    held_back.and_then(|bytes| Change::decode(bytes).ok()).unwrap_or_default().operations
}

/// Gives a roster's cells the current name and number of the entity that they were bound to.
pub fn update_listed_name(
    ids: &NameIds,
    snapshot: &Snapshot,
    kind: EntityKind,
    name: &mut String,
    number: &mut Option<String>,
) -> Result<(), String> {
    let Some(listed_number) = number.clone() else {
        if let Some(id) = ids.get_id(Reference::new(kind, name)) {
            *name = require_entity_name(snapshot, kind, id, name)?.into();
        }
        return Ok(());
    };
    let owner = snapshot.find_user_by_number(&listed_number);
    let id = match ids.revision {
        Some(_) => ids.get_id(Reference { kind, name, number: Some(&listed_number) }),
        // The name alone was bound, so a user with another number may be a namesake.
        None => ids.get_id(Reference::new(kind, name)).filter(|id| {
            let user = snapshot.users.get(&UserId(*id));
            user.is_none_or(|user| user.number.is_none() || owner == Some(user))
        }),
    };
    let Some(id) = id else {
        return match owner.filter(|_| ids.revision.is_some()) {
            Some(owner) if NameKey::new(kind, &owner.name) != NameKey::new(kind, name) => {
                Err(format!("number {listed_number:?} now belongs to {:?}", owner.name))
            }
            _ => Ok(()),
        };
    };
    require_entity_name(snapshot, kind, id, if name.is_empty() { &listed_number } else { name })?;
    let user = &snapshot.users[&UserId(id)];
    *name = user.get_plain_name().into();
    *number = user.number.as_deref().map(String::from).or(owner.is_none().then_some(listed_number));
    Ok(())
}

/// Returns one line for each operation that it removes.
fn update_operations(
    ids: NameIds,
    snapshot: &Snapshot,
    operations: &mut Vec<Operation>,
) -> Vec<String> {
    let (mut skipped, mut translator) = (Vec::new(), NameTranslator::new(ids, snapshot));
    operations.retain_mut(|operation| {
        let cause = translator.translate_operation(operation).err();
        skipped.extend(
            cause.iter().map(|cause| format!("{}: {cause}", describe_operation(operation))),
        );
        cause.is_none()
    });
    skipped
}

/// The details of a run, which a finished schedule stores as JSON.
#[derive(Default, Serialize, Deserialize)]
pub struct RunReport {
    pub skipped: Vec<String>,
    pub held_back_ids: NameIds,
    /// The indexes of the held-back listen-only joins that add a member, in ascending order.
    #[serde(default)]
    pub new_listener_indexes: Vec<usize>,
    /// The indexes of the held-back operations that later runs or rosters have superseded.
    #[serde(default)]
    pub superseded_indexes: BTreeSet<usize>,
    /// The schedules whose held-back operations must apply before these, in the order of their runs.
    #[serde(default)]
    pub prerequisite_ids: Vec<String>,
}

impl RunReport {
    pub fn load(schedule: &ScheduledChange) -> Self {
        let Some(result) = &schedule.result else { return Self::default() };
        let decode_report = |json: &[u8]| serde_json::from_slice::<Self>(json).unwrap_or_default();
        let mut report = decode_report(&result.report);
        for addition in result.report_additions.iter().map(|json| decode_report(json)) {
            report.skipped.extend(addition.skipped);
            report.superseded_indexes.extend(addition.superseded_indexes);
        }
        report
    }

    /// `before` and `after` are the routes around the operations that are not in `held_back`.
    pub fn record_held_back(
        &mut self,
        held_back: &[Operation],
        before: &Snapshot,
        mut after: Snapshot,
    ) {
        self.held_back_ids = NameIds::from_operations(&after, held_back);
        self.held_back_ids.retain_existing(before);
        for (index, operation) in held_back.iter().enumerate() {
            self.new_listener_indexes.extend(adds_listener(&after, operation).then_some(index));
            if let Ok(applied) = after.apply_change(&operation.clone().into()) {
                after = applied.snapshot;
            }
        }
    }
}

fn adds_listener(snapshot: &Snapshot, operation: &Operation) -> bool {
    let Operation::Join(join) = operation else { return false };
    let membership = snapshot.find_user(&join.user).zip(snapshot.find_channel(&join.channel));
    join.listen_only
        && membership.is_some_and(|(user, channel)| !user.channels.contains(&channel.id))
}

pub fn encode_json(value: &impl Serialize) -> bytes::Bytes {
    serde_json::to_vec(value).expect("stored types serialize to JSON").into()
}

/// Returns the operations that `schedule` held back, and that still alter the routes once its
/// prerequisites are confirmed.
pub fn list_outstanding_operations(
    schedule: &ScheduledChange,
    state: &NodeState,
) -> Vec<Operation> {
    apply_held_back(schedule, state, &mut apply_prerequisites(schedule, state), |_| ())
}

/// Returns the schedule that must be confirmed before the outstanding operations of `schedule` apply.
pub fn find_blocking_schedule<'a>(
    schedule: &ScheduledChange,
    state: &'a NodeState,
) -> Option<&'a ScheduledChange> {
    let earlier = iter_prerequisites(schedule, state)
        .find(|earlier| !list_outstanding_operations(earlier, state).is_empty())?;
    let applicable = apply_held_back(schedule, state, &mut state.snapshot.clone(), |_| ());
    (applicable != list_outstanding_operations(schedule, state)).then_some(earlier)
}

fn iter_prerequisites<'a>(
    schedule: &ScheduledChange,
    state: &'a NodeState,
) -> impl Iterator<Item = &'a ScheduledChange> {
    let ids = has_held_back(schedule).then(|| RunReport::load(schedule).prerequisite_ids);
    ids.into_iter().flatten().filter_map(|id| Some(&**state.schedules.records.get(&id)?))
}

pub fn has_held_back(schedule: &ScheduledChange) -> bool {
    schedule.result.as_ref().is_some_and(|result| result.held_back.is_some())
}

/// Returns the routes that the confirmation of the prerequisites of `schedule` would give.
pub fn apply_prerequisites(schedule: &ScheduledChange, state: &NodeState) -> Snapshot {
    let mut snapshot = state.snapshot.clone();
    for earlier in iter_prerequisites(schedule, state) {
        apply_held_back(earlier, state, &mut snapshot, |_| ());
    }
    snapshot
}

/// A held-back operation that is not superseded, with the names of `before`.
pub struct HeldBackStep<'a> {
    pub index: usize,
    pub operation: &'a Operation,
    pub before: &'a Snapshot,
    pub is_outstanding: bool,
}

/// Applies the held-back operations of `schedule` to `snapshot`, and returns those that alter it.
pub fn apply_held_back(
    schedule: &ScheduledChange,
    state: &NodeState,
    snapshot: &mut Snapshot,
    mut visit_step: impl FnMut(HeldBackStep),
) -> Vec<Operation> {
    let operations = decode_held_back(schedule);
    if operations.is_empty() {
        return operations;
    }
    let RunReport { mut held_back_ids, new_listener_indexes, superseded_indexes, .. } =
        RunReport::load(schedule);
    held_back_ids.bind_later_names(state, &Reference::collect_from(&operations), false);
    let (initial, mut outstanding) = (snapshot.clone(), Vec::new());
    let mut translator = NameTranslator::new(held_back_ids, &initial);
    for (index, mut operation) in operations.into_iter().enumerate() {
        if superseded_indexes.contains(&index)
            || translator.translate_operation(&mut operation).is_err()
        {
            continue;
        }
        // A listen-only join that was to end a speak right must not bring back a user who has left.
        let may_apply = new_listener_indexes.binary_search(&index).is_ok()
            || !adds_listener(snapshot, &operation);
        let applied = snapshot.apply_change(&operation.clone().into()).ok();
        let applied =
            applied.filter(|applied| may_apply && applied.affected != Affected::default());
        let is_outstanding = applied.is_some();
        visit_step(HeldBackStep { index, operation: &operation, before: snapshot, is_outstanding });
        if let Some(applied) = applied {
            *snapshot = applied.snapshot;
            outstanding.push(operation);
        }
    }
    outstanding
}
