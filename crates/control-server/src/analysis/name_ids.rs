//! Binds each name in stored operations or roster rows to the user or channel that it first denotes.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_control::{AuditRecord, ScheduledChange};
use quayvox_routing::*;
use serde::{Deserialize, Serialize};

use super::name_binding::{NameBinding, Transition};
use crate::state::NodeState;

/// The id of a name whose entity has not been created. Real ids start at 1.
pub const UNCREATED_ID: u32 = 0;

/// How an operation or a roster row refers to an entity.
#[derive(Clone, Copy)]
pub struct Reference<'a> {
    pub kind: EntityKind,
    pub name: &'a str,
    /// The employee number in a roster row.
    pub number: Option<&'a str>,
}

impl<'a> Reference<'a> {
    pub fn new(kind: EntityKind, name: &'a str) -> Self {
        Self { kind, name, number: None }
    }

    pub fn collect_from(operations: &'a [Operation]) -> Vec<Self> {
        let mut references = Vec::new();
        for operation in operations {
            operation.visit_names(|kind, _, name| references.push(Self::new(kind, name)));
        }
        references
            .retain(|Self { kind, .. }| matches!(kind, EntityKind::User | EntityKind::Channel));
        references
    }

    pub fn collect_from_roster(roster: &'a quayvox_roster::Roster) -> Vec<Self> {
        roster.iter_names().map(|(kind, name, number)| Self { kind, name, number }).collect()
    }

    pub fn build_replacement_key(self) -> String {
        let prefix = if self.kind == EntityKind::User { "user" } else { "channel" };
        format!("{prefix}:{}", self.build_key())
    }

    fn build_key(self) -> String {
        match self.number {
            Some(number) => fold_name(&qualify_name(self.name, number)),
            None => fold_name(self.name),
        }
    }

    pub(super) fn find_id(self, snapshot: &Snapshot, resolver: &NameResolver) -> Option<u32> {
        let Some(number) = self.number else {
            let name = resolver.resolve_reference(self.kind, self.name);
            return find_entity_id(snapshot, self.kind, &name);
        };
        Some(quayvox_roster::find_listed_user(self.name, number, snapshot, resolver)?.id.0)
    }
}

/// The ids of folded references. It is stored as JSON, so a new field must be optional.
#[derive(Default, Serialize, Deserialize)]
pub struct NameIds {
    users: BTreeMap<String, u32>,
    channels: BTreeMap<String, u32>,
    /// When the names were bound. Release 0.2.0 stored none, and bound a roster row by its name only.
    pub revision: Option<Revision>,
    /// The ids of the earlier schedules that give a name to a new entity, in the order of their
    /// runs. The key is that of [`Reference::build_replacement_key`].
    #[serde(default)]
    pub replacing_schedules: BTreeMap<String, Vec<String>>,
}

impl NameIds {
    /// A reference that denotes nothing in `snapshot` gets no id.
    pub fn new(snapshot: &Snapshot, references: &[Reference]) -> Self {
        let mut ids = Self { revision: Some(snapshot.revision), ..Self::default() };
        let resolver = NameResolver::new(snapshot);
        for reference in references {
            ids.set_id(*reference, reference.find_id(snapshot, &resolver));
        }
        ids
    }

    pub fn from_operations(snapshot: &Snapshot, operations: &[Operation]) -> Self {
        Self::new(snapshot, &Reference::collect_from(operations))
    }

    pub fn get_id(&self, reference: Reference) -> Option<u32> {
        let ids = match reference.kind {
            EntityKind::User => &self.users,
            EntityKind::Channel => &self.channels,
            EntityKind::Site | EntityKind::Node => return None,
        };
        ids.get(&reference.build_key()).copied()
    }

    /// `reference` must be to a user or a channel.
    pub fn set_id(&mut self, reference: Reference, id: Option<u32>) {
        let ids =
            if reference.kind == EntityKind::User { &mut self.users } else { &mut self.channels };
        match id {
            Some(id) => ids.insert(reference.build_key(), id),
            None => ids.remove(&reference.build_key()),
        };
    }

    /// Drops the ids that `snapshot` has not assigned yet, which a concurrent change could take.
    /// [`Self::bind_later_names`] finds them.
    pub fn retain_existing(&mut self, snapshot: &Snapshot) {
        self.users.retain(|_, id| snapshot.users.contains_key(&UserId(*id)));
        self.channels.retain(|_, id| snapshot.channels.contains_key(&ChannelId(*id)));
        self.revision = Some(snapshot.revision);
    }

    /// Binds each of `references` that has no entity to the first one that has since got its name,
    /// and follows scheduled replacements. A change that was reverted does not count. With
    /// `creates_unbound`, an unbound name meant a new entity, so an older one is bound only while
    /// it has that name.
    pub fn bind_later_names(
        &mut self,
        state: &NodeState,
        references: &[Reference],
        creates_unbound: bool,
    ) {
        let Some(revision) = self.revision else {
            return self.rebind_removed_channels(&state.snapshot, references);
        };
        let references = references.iter().map(|item| (item.build_replacement_key(), *item));
        let mut bindings =
            Vec::from_iter(BTreeMap::from_iter(references).into_iter().map(|(key, reference)| {
                let id = self.get_id(reference).filter(|id| *id != UNCREATED_ID);
                NameBinding::new(
                    reference,
                    id,
                    self.replacing_schedules.get(&key).map_or(0, Vec::len),
                )
            }));
        bindings.retain(|binding| {
            binding.accepts_assignment() || binding.find_name(&state.snapshot).is_none()
        });
        if bindings.is_empty() {
            return;
        }
        match collect_final_assignments(state, revision, &bindings) {
            Some(keys) => {
                let transition = Transition::new(None, &state.snapshot, &state.snapshot);
                let assigned = bindings.iter_mut().filter(|binding| keys.contains(&binding.key));
                assigned.for_each(|binding| binding.bind_owner(&transition));
            }
            None => bind_by_replay(state, revision, &mut bindings, creates_unbound),
        }
        for binding in bindings.iter().filter(|binding| binding.get_id().is_some()) {
            self.set_id(binding.reference, binding.get_id());
        }
    }

    /// The rule of release 0.2.0, which stored no revision to follow changes from: a new channel
    /// replaces a removed one of its name. A channel with a lower id than a bound one is not new.
    fn rebind_removed_channels(&mut self, snapshot: &Snapshot, references: &[Reference]) {
        let max_id = self.channels.values().copied().max();
        for reference in references.iter().filter(|item| item.kind == EntityKind::Channel) {
            if let Some(id) = self.get_id(*reference)
                && !snapshot.channels.contains_key(&ChannelId(id))
                && let new_id = find_entity_id(snapshot, reference.kind, reference.name)
                && new_id > max_id
            {
                self.set_id(*reference, new_id);
            }
        }
    }
}

/// Binds a schedule of a backup to the entities that its restore into `running` creates.
pub fn translate_schedule_ids(schedule: &mut ScheduledChange, ids: &IdMap, running: &Snapshot) {
    let Ok(mut bound) = serde_json::from_slice::<NameIds>(&schedule.name_ids) else { return };
    for id in bound.users.values_mut() {
        *id = ids.users.get(&UserId(*id)).map_or(UNCREATED_ID, |own| own.0);
    }
    for id in bound.channels.values_mut() {
        *id = ids.channels.get(&ChannelId(*id)).map_or(UNCREATED_ID, |own| own.0);
    }
    bound.revision = Some(running.revision);
    schedule.name_ids = serde_json::to_vec(&bound).expect("its keys are strings").into();
}

/// Returns the unbound names that were assigned after `revision`, together with the other names of
/// their entities. Returns `None` if the current snapshot does not determine all `bindings`.
fn collect_final_assignments(
    state: &NodeState,
    revision: Revision,
    bindings: &[NameBinding],
) -> Option<BTreeSet<NameKey>> {
    let [unbound, replaced] = [false, true].map(|is_bound| {
        let bindings = bindings.iter().filter(|binding| {
            binding.accepts_assignment() && binding.get_id().is_some() == is_bound
        });
        BTreeSet::from_iter(bindings.map(|binding| &binding.key))
    });
    let has_bound_name = bindings.iter().any(|binding| binding.get_id().is_some());
    let mut assigned = BTreeSet::new();
    for record in state.audit.iter_from(revision).filter(|later| later.get_revision() > revision) {
        let changes = list_name_changes(&record);
        let may_revert_removal = has_bound_name && record.undone_version.is_some();
        if record.restored_backup.is_some()
            || (changes.iter().flatten())
                .any(|key| may_revert_removal || assigned.contains(key) || replaced.contains(key))
        {
            return None;
        }
        let changes = changes.into_iter();
        assigned
            .extend(changes.filter(|keys| keys.iter().any(|key| unbound.contains(key))).flatten());
    }
    (revision.lineage == state.snapshot.revision.lineage).then_some(assigned)
}

fn bind_by_replay(
    state: &NodeState,
    revision: Revision,
    bindings: &mut [NameBinding],
    creates_unbound: bool,
) {
    let follow_restore = |bindings: &mut [NameBinding], before: &Snapshot, after: &Snapshot| {
        // A forced recovery keeps the routes and the version.
        if before.revision.version != after.revision.version {
            let transition = Transition::new(None, before, after);
            bindings.iter_mut().for_each(|binding| binding.follow_restore(&transition));
        }
    };
    let mut previous = state.snapshot_cache.rebuild_snapshot(state, revision);
    let unrelated = previous.clone().filter(|_| creates_unbound);
    for record in state.audit.iter_from(revision).filter(|later| later.get_revision() > revision) {
        let base = record.delta.get_base_revision();
        let before = (previous.clone().filter(|snapshot| snapshot.revision == base))
            .or_else(|| state.snapshot_cache.rebuild_snapshot(state, base));
        let Some(before) = before else { return };
        previous.inspect(|previous| follow_restore(bindings, previous, &before));
        let Ok(Applied { snapshot, affected, .. }) = before.apply_delta(&record.delta) else {
            return;
        };
        let keys = BTreeSet::from_iter(list_name_changes(&record).concat());
        if record.restored_backup.is_some() {
            follow_restore(bindings, &before, &snapshot);
        } else if !keys.is_empty() {
            let transition = Transition::new(Some(&record), &before, &snapshot);
            for binding in &mut *bindings {
                let is_affected = binding.get_id().is_some_and(|id| match binding.reference.kind {
                    EntityKind::User => affected.users.binary_search(&UserId(id)).is_ok(),
                    _ => affected.channels.binary_search(&ChannelId(id)).is_ok(),
                });
                if is_affected || record.undone_version.is_some() {
                    binding.follow_change(&transition, unrelated.as_ref());
                }
                if keys.contains(&binding.key) {
                    binding.bind_owner(&transition);
                }
            }
        }
        previous = Some(snapshot);
    }
    previous.inspect(|previous| follow_restore(bindings, previous, &state.snapshot));
}

/// Returns [`Operation::list_changed_names`] for each operation of `record`.
fn list_name_changes(record: &AuditRecord) -> Vec<Vec<NameKey>> {
    let operations = record.delta.decode_change().unwrap_or_default().operations;
    operations.iter().map(Operation::list_changed_names).collect()
}

/// Returns `None` for a site or a node.
pub fn find_entity_id(snapshot: &Snapshot, kind: EntityKind, name: &str) -> Option<u32> {
    match kind {
        EntityKind::User => Some(snapshot.find_user(name)?.id.0),
        EntityKind::Channel => Some(snapshot.find_channel(name)?.id.0),
        EntityKind::Site | EntityKind::Node => None,
    }
}

/// Returns the name of a user or channel in `snapshot`. The error refers to it as `stored_name`.
pub fn require_entity_name<'a>(
    snapshot: &'a Snapshot,
    kind: EntityKind,
    id: u32,
    stored_name: &str,
) -> Result<&'a str, String> {
    let name = match kind {
        EntityKind::User => snapshot.users.get(&UserId(id)).map(|user| &*user.name),
        _ => snapshot.channels.get(&ChannelId(id)).map(|channel| &*channel.name),
    };
    let cause = if id == UNCREATED_ID { "was not created" } else { "was removed" };
    name.ok_or_else(|| format!("{kind} {stored_name:?} {cause}"))
}
