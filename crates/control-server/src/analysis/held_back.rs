//! The operations that a schedule holds back, and which later ones cannot apply before them.

use std::collections::{BTreeSet, HashSet};

use quayvox_routing::operation::{UpdateChannel, UpdateUser};
use quayvox_routing::{ChannelId, EntityKind, NameKey, NameUse, Operation, Snapshot};

use super::name_ids::{find_entity_id, require_entity_name};

type Entity = (EntityKind, u32);

/// The part of an entity that an operation sets.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Field {
    Membership(Entity),
    Mute,
    Patch,
    Settings,
}

/// Each `snapshot` parameter is the result of the operations so far that are not held back.
#[derive(Default)]
pub struct DeferredOperations {
    pub operations: Vec<Operation>,
    referenced_entities: HashSet<Entity>,
    /// Those that a held-back operation renames or removes, so that their names may denote others.
    displaced_entities: HashSet<Entity>,
    changed_names: BTreeSet<NameKey>,
    fields: HashSet<(Entity, Field)>,
}

impl DeferredOperations {
    /// Returns whether the result can differ if `operation` applies before the held-back ones.
    pub fn blocks_operation(&self, snapshot: &Snapshot, operation: &Operation) -> bool {
        let entities = list_entities(snapshot, operation);
        let blocked_entities = match operation {
            Operation::RemoveUser(_) | Operation::RemoveChannel(_) => &self.referenced_entities,
            _ => &self.displaced_entities,
        };
        entities.iter().any(|entity| blocked_entities.contains(entity))
            || operation.list_changed_names().iter().any(|key| self.changed_names.contains(key))
            || list_fields(operation, &entities).iter().any(|field| self.fields.contains(field))
    }

    pub fn push_operation(&mut self, snapshot: &Snapshot, operation: Operation) {
        let (entities, names) =
            (list_entities(snapshot, &operation), operation.list_changed_names());
        self.fields.extend(list_fields(&operation, &entities));
        self.displaced_entities.extend(entities.iter().filter(|_| !names.is_empty()));
        self.referenced_entities.extend(entities);
        self.changed_names.extend(names);
        self.operations.push(operation);
    }

    /// Replaces the names of `before` with those of `after`.
    pub fn follow_renames(&mut self, before: &Snapshot, after: &Snapshot) {
        for operation in &mut self.operations {
            operation.visit_names_mut(|kind, name_use, name| {
                if name_use == NameUse::Reference
                    && let Some(id) = find_entity_id(before, kind, name)
                    && find_entity_id(after, kind, name) != Some(id)
                    && let Ok(new_name) = require_entity_name(after, kind, id, name)
                {
                    *name = new_name.into();
                }
            });
        }
    }
}

/// Returns the users and then the channels that `operation` refers to; for a patch, all its channels.
fn list_entities(snapshot: &Snapshot, operation: &Operation) -> Vec<Entity> {
    let mut entities = Vec::new();
    operation.visit_names(|kind, name_use, name| {
        if let (NameUse::Reference, Some(id)) = (name_use, find_entity_id(snapshot, kind, name)) {
            entities.push((kind, id));
            if let Operation::AddPatch(_) | Operation::RemovePatch(_) = operation {
                let links = &snapshot.channels[&ChannelId(id)].patches;
                entities.extend(links.iter().map(|link| (kind, link.channel.0)));
            }
        }
    });
    entities
}

fn list_fields(operation: &Operation, entities: &[Entity]) -> Vec<(Entity, Field)> {
    let field = match (operation, entities) {
        (Operation::Join(_) | Operation::Leave(_) | Operation::Move(_), [user, channels @ ..]) => {
            return channels.iter().map(|channel| (*user, Field::Membership(*channel))).collect();
        }
        (Operation::Mute(_) | Operation::Unmute(_), _) => Field::Mute,
        (Operation::AddPatch(_) | Operation::RemovePatch(_), _) => Field::Patch,
        (Operation::UpdateUser(_) | Operation::UpdateChannel(_), _) if !is_rename(operation) => {
            Field::Settings
        }
        _ => return Vec::new(),
    };
    entities.iter().map(|entity| (*entity, field)).collect()
}

fn is_rename(operation: &Operation) -> bool {
    match operation {
        Operation::UpdateUser(UpdateUser { site: None, dispatcher: None, .. }) => true,
        Operation::UpdateChannel(update) => {
            let (channel, name) = (update.channel.clone(), update.name.clone());
            *update == UpdateChannel { channel, name, ..UpdateChannel::default() }
        }
        _ => false,
    }
}
