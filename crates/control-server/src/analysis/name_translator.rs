//! Gives the operations of a stored batch the names that their users and channels have now.

use std::collections::HashMap;

use quayvox_routing::*;

use super::name_ids::{NameIds, Reference, UNCREATED_ID, find_entity_id, require_entity_name};

pub struct NameTranslator<'a> {
    ids: NameIds,
    /// The snapshot that the batch will apply to.
    initial: &'a Snapshot,
    resolver: NameResolver<'a>,
    /// `initial` with the additions, renames and removals of the translated operations.
    current: Snapshot,
    /// The ids of the names and numbers that those operations assigned. They override `ids`.
    assigned_names: HashMap<(EntityKind, String), u32>,
    assigned_numbers: HashMap<String, u32>,
}

impl<'a> NameTranslator<'a> {
    pub fn new(ids: NameIds, initial: &'a Snapshot) -> Self {
        let (resolver, current) = (NameResolver::new(initial), initial.clone());
        let (assigned_names, assigned_numbers) = Default::default();
        Self { ids, initial, resolver, current, assigned_names, assigned_numbers }
    }

    /// Call it on each operation in order. Fails if a user or channel no longer exists.
    pub fn translate_operation(&mut self, operation: &mut Operation) -> Result<(), String> {
        let mut result = Ok(());
        operation.visit_names_mut(|kind, name_use, name| {
            if name_use == NameUse::Reference && result.is_ok() {
                result = self.translate_name(kind, name);
            }
        });
        self.resolver.resolve_operation(operation);
        if affects_names(operation) {
            let kind = operation.get_name_change().map_or(EntityKind::User, |(kind, ..)| kind);
            let id = result.is_ok().then(|| self.apply_operation(kind, operation)).flatten();
            self.record_assignments(kind, operation, id.unwrap_or(UNCREATED_ID));
        }
        result
    }

    fn translate_name(&self, kind: EntityKind, name: &mut String) -> Result<(), String> {
        let is_user = kind == EntityKind::User;
        let assigned_id = (self.assigned_names.get(&build_key(kind, name)))
            .or_else(|| self.assigned_numbers.get(&fold_number(name)).filter(|_| is_user));
        let Some(id) = assigned_id.copied().or(self.ids.get_id(Reference::new(kind, name))) else {
            return match self.current.require_user(&self.resolver.resolve_reference(kind, name)) {
                Err(OperationError::UnknownName { .. }) if is_user => {
                    Err(format!("user {name:?} does not exist"))
                }
                _ => Ok(()),
            };
        };
        *name = require_entity_name(&self.current, kind, id, name)?.into();
        // Conflict checks look the name up in `initial`.
        if is_user && self.initial.users.get(&UserId(id)).is_some_and(|user| user.shares_name) {
            *name = self.current.users[&UserId(id)].build_reference();
        }
        Ok(())
    }

    /// Returns the id of the entity that `operation` adds or edits, unless it fails to add one.
    fn apply_operation(&mut self, kind: EntityKind, operation: &Operation) -> Option<u32> {
        let mut subject_id = None;
        operation.visit_names(|other_kind, name_use, name| {
            if (other_kind, name_use) == (kind, NameUse::Reference) {
                subject_id = find_entity_id(&self.current, kind, name);
            }
        });
        let Ok(Applied { snapshot, affected, .. }) =
            self.current.apply_change(&operation.clone().into())
        else {
            return subject_id;
        };
        self.current = snapshot;
        subject_id.or(match kind {
            EntityKind::User => affected.users.last().map(|id| id.0),
            _ => affected.channels.last().map(|id| id.0),
        })
    }

    fn record_assignments(&mut self, kind: EntityKind, operation: &Operation, id: u32) {
        let number = operation.get_assigned_number().filter(|number| !number.is_empty());
        self.assigned_numbers.extend(number.map(|number| (fold_number(number), id)));
        let name = operation.get_name_change().and_then(|(_, _, new_name)| new_name);
        let user = self.current.users.get(&UserId(id)).filter(|_| kind == EntityKind::User);
        let qualified_name = (user.map(|user| user.build_reference()))
            .or_else(|| Some(qualify_name(name?, number?)));
        self.assigned_names.extend(qualified_name.map(|name| (build_key(kind, &name), id)));
        let Some(name) = name else { return };
        let reference = Reference::new(kind, name);
        let previous_id = (self.assigned_names.insert(build_key(kind, name), id))
            .or(self.ids.get_id(reference))
            .filter(|previous_id| kind == EntityKind::User && *previous_id != id);
        // If the batch knows two people of this name, the name alone is ambiguous.
        if self.current.collect_namesakes(name).iter().any(|user| Some(user.id.0) == previous_id) {
            self.assigned_names.remove(&build_key(kind, name));
            self.ids.set_id(reference, (id == UNCREATED_ID).then_some(id));
        }
    }
}

/// Returns whether `operation` must apply for the names in later operations to resolve.
pub fn affects_names(operation: &Operation) -> bool {
    matches!(operation, Operation::AddSite(_)) || !operation.list_changed_names().is_empty()
}

fn build_key(kind: EntityKind, name: &str) -> (EntityKind, String) {
    let fold = if kind == EntityKind::User { fold_reference } else { fold_name };
    (kind, fold(&normalize_spacing(name)))
}
