//! Binds each name in stored operations or roster rows to the user or channel that it first denotes.

use std::collections::BTreeMap;

use quayvox_control::ScheduledChange;
use quayvox_routing::*;
use serde::{Deserialize, Serialize};

use super::former_ids::collect_first_ids;
use super::later_names::{OpenName, follow_open_names};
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
    /// and follows scheduled replacements. A change that was reverted does not count. See
    /// [`follow_open_names`] for `creates_unbound`.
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
        let references = BTreeMap::from_iter(references);
        let mut names = Vec::from_iter(references.iter().filter_map(|(key, reference)| {
            let id = self.get_id(*reference).filter(|id| *id != UNCREATED_ID);
            OpenName::new(*reference, id, self.replacing_schedules.get(key).map_or(0, Vec::len))
        }));
        if !names.is_empty() {
            follow_open_names(state, revision, &mut names, creates_unbound);
        }
        for name in names {
            self.set_id(name.reference, name.select_id().or(self.get_id(name.reference)));
        }
        self.follow_former_ids(state, revision);
    }

    /// Binds each entity that is absent to its other id, if an undo of an earlier release gave it one.
    fn follow_former_ids(&mut self, state: &NodeState, revision: Revision) {
        for (kind, ids) in
            [(EntityKind::User, &mut self.users), (EntityKind::Channel, &mut self.channels)]
        {
            let exists = |id: u32| require_entity_name(&state.snapshot, kind, id, "").is_ok();
            if ids.values().all(|id| exists(*id)) {
                continue;
            }
            let first_ids = collect_first_ids(state, kind, revision);
            let existing = first_ids.iter().filter(|(id, _)| exists(**id));
            let current_ids = BTreeMap::from_iter(existing.map(|(id, first_id)| (first_id, *id)));
            for id in ids.values_mut().filter(|id| !exists(**id)) {
                *id = first_ids
                    .get(id)
                    .and_then(|first_id| current_ids.get(first_id))
                    .map_or(*id, |id| *id);
            }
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
