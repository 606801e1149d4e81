//! Binds each name in stored operations or roster rows to the user or channel that it first denotes.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_control::AuditRecord;
use quayvox_routing::*;
use serde::{Deserialize, Serialize};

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

    fn build_key(self) -> String {
        match self.number {
            Some(number) => fold_name(&qualify_name(self.name, number)),
            None => fold_name(self.name),
        }
    }

    fn find_id(self, snapshot: &Snapshot, resolver: &NameResolver) -> Option<u32> {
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

    /// Binds each of `references` that has no entity to the first one that has since got its name.
    pub fn bind_later_names(&mut self, state: &NodeState, references: &[Reference]) {
        let mut unbound = BTreeMap::<_, Vec<_>>::new();
        for reference in references.iter().filter(|reference| !self.is_bound(**reference)) {
            unbound
                .entry(NameKey::new(reference.kind, reference.name))
                .or_default()
                .push(*reference);
        }
        let Some(revision) = self.revision.filter(|_| !unbound.is_empty()) else { return };
        // The names that were assigned, together with the other names of their entities.
        let (mut assigned, mut first_revision) = (BTreeSet::new(), None);
        for record in
            state.audit.iter_from(revision).filter(|later| later.get_revision() > revision)
        {
            let changes = list_name_changes(&record);
            if let Some(first_revision) = first_revision
                && changes.iter().flatten().any(|key| assigned.contains(key))
            {
                return self.bind_by_replay(state, first_revision, &unbound);
            }
            for keys in changes {
                if keys.iter().any(|key| unbound.contains_key(key)) {
                    first_revision.get_or_insert(record.get_revision());
                    assigned.extend(keys);
                }
            }
        }
        let references = assigned.iter().filter_map(|key| unbound.get(key)).flatten();
        self.bind_new_names(&state.snapshot, references);
    }

    fn bind_by_replay(
        &mut self,
        state: &NodeState,
        first_revision: Revision,
        unbound: &BTreeMap<NameKey, Vec<Reference>>,
    ) {
        let mut previous: Option<Snapshot> = None;
        for record in state.audit.iter_from(first_revision) {
            let Some(snapshot) = previous
                .and_then(|snapshot| Some(snapshot.apply_delta(&record.delta).ok()?.snapshot))
                .or_else(|| state.snapshot_cache.rebuild_snapshot(state, record.get_revision()))
            else {
                return;
            };
            let keys = BTreeSet::from_iter(list_name_changes(&record).concat());
            self.bind_new_names(
                &snapshot,
                keys.iter().filter_map(|key| unbound.get(key)).flatten(),
            );
            previous = Some(snapshot);
        }
    }

    fn bind_new_names<'a>(
        &mut self,
        snapshot: &Snapshot,
        references: impl Iterator<Item = &'a Reference<'a>>,
    ) {
        let resolver = NameResolver::new(snapshot);
        for &reference @ Reference { kind, name, number } in references {
            // The number of a row for a new person may have gone to another person.
            let has_listed_name = |id: &u32| {
                NameKey::new(kind, &snapshot.users[&UserId(*id)].name) == NameKey::new(kind, name)
            };
            if !self.is_bound(reference)
                && let Some(id) = reference.find_id(snapshot, &resolver)
                && (number.is_none() || has_listed_name(&id))
            {
                self.set_id(reference, Some(id));
            }
        }
    }

    fn is_bound(&self, reference: Reference) -> bool {
        self.get_id(reference).is_some_and(|id| id != UNCREATED_ID)
    }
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
