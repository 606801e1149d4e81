//! Follows the entity of one stored name through later changes, undos and restores.

use quayvox_control::AuditRecord;
use quayvox_routing::*;

use super::name_ids::{Reference, find_entity_id};

pub struct NameBinding<'a> {
    pub reference: Reference<'a>,
    pub key: NameKey,
    /// The entity at the submission.
    initial_id: Option<u32>,
    /// How many times earlier schedules give the name to a new entity.
    replacement_count: usize,
    /// The later entities, oldest first. One is removed if the change that bound it is reverted.
    assignments: Vec<Assignment>,
    /// The new entities that restores have removed, oldest first.
    displaced_assignments: Vec<Assignment>,
    /// The version that removed each bound entity, and the name that it had then.
    removals: Vec<(u64, String)>,
}

#[derive(Default)]
struct Assignment {
    id: u32,
    /// `None` for a restore.
    version: Option<u64>,
    /// `None` for a new entity.
    previous_name: Option<String>,
    is_replacement: bool,
}

/// One audit record or, if `record` is `None`, any other transition such as a restore.
pub struct Transition<'a> {
    pub record: Option<&'a AuditRecord>,
    pub before: &'a Snapshot,
    pub after: &'a Snapshot,
    /// Resolves names in `after`.
    resolver: NameResolver<'a>,
}

impl<'a> Transition<'a> {
    pub fn new(record: Option<&'a AuditRecord>, before: &'a Snapshot, after: &'a Snapshot) -> Self {
        Self { record, before, after, resolver: NameResolver::new(after) }
    }
}

impl<'a> NameBinding<'a> {
    pub fn new(
        reference: Reference<'a>,
        initial_id: Option<u32>,
        replacement_count: usize,
    ) -> Self {
        let (assignments, displaced_assignments, removals) = Default::default();
        let key = NameKey::new(reference.kind, reference.name);
        Self {
            reference,
            key,
            initial_id,
            replacement_count,
            assignments,
            displaced_assignments,
            removals,
        }
    }

    pub fn get_id(&self) -> Option<u32> {
        self.assignments.last().map(|assignment| assignment.id).or(self.initial_id)
    }

    /// Returns whether another entity that gets the name can be bound.
    pub fn accepts_assignment(&self) -> bool {
        let replacements = self.assignments.iter().filter(|assignment| assignment.is_replacement);
        self.get_id().is_none() || replacements.count() < self.replacement_count
    }

    /// Returns the name and number of the bound entity, if `snapshot` has it.
    pub fn find_name(&self, snapshot: &Snapshot) -> Option<String> {
        find_qualified_name(snapshot, self.reference.kind, self.get_id()?)
    }

    /// Binds the entity that has the name after `transition`, if the name is unbound or replaced.
    pub fn bind_owner(&mut self, transition: &Transition) {
        let Transition { record, before, after, resolver } = transition;
        let Reference { kind, number, .. } = self.reference;
        // The number of a row for a new person may have gone to another person.
        let has_listed_name = |id| NameKey::new(kind, &after.users[&UserId(id)].name) == self.key;
        if self.accepts_assignment()
            && let Some(id) = self.reference.find_id(after, resolver)
            && Some(id) != self.get_id()
            && (number.is_none() || has_listed_name(id))
        {
            let previous_name = record.and_then(|_| find_qualified_name(before, kind, id));
            let is_replacement = self.get_id().is_some();
            if !is_replacement || previous_name.is_none() {
                let version = record.map(|record| record.get_revision().version.0);
                self.assignments.push(Assignment { id, version, previous_name, is_replacement });
            }
        }
    }

    /// An entity of `unrelated` is bound only while it has the name.
    pub fn follow_change(&mut self, transition: &Transition, unrelated: Option<&Snapshot>) {
        let Transition { record, before, after, resolver } = transition;
        let version = after.revision.version.0;
        let undone_version = record.and_then(|record| record.undone_version);
        let name = self.find_name(after);
        if name.is_none() {
            self.removals.extend(self.find_name(before).map(|name| (version, name)));
        }
        let has_lost_name = name.is_some()
            && unrelated.is_some_and(|snapshot| self.find_name(snapshot).is_some())
            && self.reference.find_id(after, resolver) != self.get_id();
        self.assignments.pop_if(|last| {
            has_lost_name
                || (undone_version.is_some() && last.version == undone_version)
                || (name.is_some() && last.previous_name == name)
        });
        // The undo of a removal adds the entity again, with another id.
        let removal = self.removals.iter().find(|(version, _)| Some(*version) == undone_version);
        let id = removal.and_then(|(_, name)| find_entity_id(after, self.reference.kind, name));
        let version = Some(version);
        self.assignments.extend(id.map(|id| Assignment { id, version, ..Default::default() }));
    }

    pub fn follow_restore(&mut self, transition: &Transition) {
        let kind = self.reference.kind;
        let is_kept = |Assignment { id, previous_name, .. }: &Assignment| {
            let name = find_qualified_name(transition.after, kind, *id);
            name.is_some() && name != *previous_name
        };
        let displaced = self.assignments.extract_if(.., |assignment| !is_kept(assignment));
        self.displaced_assignments
            .extend(displaced.filter(|assignment| assignment.previous_name.is_none()));
        self.bind_owner(transition);
        // A newer backup undoes an earlier restore.
        if self.find_name(transition.after).is_none()
            && let Some(index) = self.displaced_assignments.iter().rposition(is_kept)
        {
            self.assignments.push(self.displaced_assignments.remove(index));
        }
    }
}

fn find_qualified_name(snapshot: &Snapshot, kind: EntityKind, id: u32) -> Option<String> {
    match kind {
        EntityKind::User => Some(snapshot.users.get(&UserId(id))?.build_reference()),
        _ => Some(snapshot.channels.get(&ChannelId(id))?.name.to_string()),
    }
}
