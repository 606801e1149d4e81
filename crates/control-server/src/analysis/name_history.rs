//! The names that each user and channel has had, derived from the audit log.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use quayvox_control::{AuditRecord, State};
use quayvox_routing::{
    EntityKind, NameResolver, Revision, Snapshot, fold_name, fold_reference, qualify_name,
};

use super::segment_cache::SegmentCache;

const ALL_REVISIONS: RangeInclusive<Revision> =
    Revision::new(0, 0)..=Revision::new(u32::MAX, u64::MAX);

/// An addition, a rename, a new employee number or a removal.
struct NameChange {
    revision: Revision,
    kind: EntityKind,
    old_name: Option<Arc<str>>,
    /// `None` keeps the name.
    new_name: Option<Arc<str>>,
    /// `None` keeps the employee number, and an empty one clears it.
    new_number: Option<Arc<str>>,
    is_removal: bool,
}

#[derive(Clone, PartialEq)]
pub struct Alias {
    /// Includes the employee number, if there is one.
    pub name: Arc<str>,
    /// Denotes the entity whenever no other has it.
    pub plain_name: Arc<str>,
    number: Option<Arc<str>>,
    /// From the change that assigned the name to the one that freed it.
    pub revisions: RangeInclusive<Revision>,
}

impl Alias {
    fn new(plain_name: Arc<str>, number: Option<Arc<str>>, start: Revision) -> Self {
        let number = number.filter(|number| !number.is_empty());
        let qualified =
            number.as_ref().map(|number| qualify_name(&plain_name, number.trim()).into());
        let revisions = start..=*ALL_REVISIONS.end();
        Self { name: qualified.unwrap_or(plain_name.clone()), plain_name, number, revisions }
    }
}

#[derive(Clone)]
pub struct EntityHistory {
    pub kind: EntityKind,
    /// Oldest first.
    pub aliases: Vec<Alias>,
    /// The last removal, which a restore may have undone.
    pub removed_at: Option<Revision>,
}

impl EntityHistory {
    /// `name` is `None` for an entity that does not exist at the start of the audit log.
    fn new(kind: EntityKind, name: Option<Arc<str>>) -> Self {
        let aliases =
            Vec::from_iter(name.map(|name| Alias::new(name, None, *ALL_REVISIONS.start())));
        Self { kind, aliases, removed_at: None }
    }

    /// Returns `None` if the entity does not exist at `revision`.
    pub fn get_name_at(&self, revision: Revision) -> Option<&str> {
        self.find_alias(revision).map(|alias| &*alias.name)
    }

    fn find_alias(&self, revision: Revision) -> Option<&Alias> {
        let alias = self.aliases.iter().rfind(|alias| *alias.revisions.start() <= revision)?;
        (revision < *alias.revisions.end()).then_some(alias)
    }

    /// Gives the entity, from `revision` on, the name that it had at `backup`.
    fn restore_alias(&mut self, backup: Revision, revision: Revision) {
        let [restored, current] =
            [backup, revision].map(|revision| self.find_alias(revision).cloned());
        if restored == current {
            return;
        }
        if let Some(alias) = current.and(self.aliases.last_mut()) {
            alias.revisions = *alias.revisions.start()..=revision;
        }
        match restored {
            Some(alias) => self.aliases.push(Alias::new(alias.plain_name, alias.number, revision)),
            None => self.removed_at = Some(revision),
        }
    }
}

#[derive(Default)]
pub struct NameChangeCache(SegmentCache<NameChange>);

impl NameChangeCache {
    pub fn load_segments(&self, state: &State) {
        self.0.collect_chunks(state, collect_name_changes);
    }

    /// Returns the history of each entity that the audit log adds, renames or removes.
    pub fn collect_histories(&self, state: &State) -> Vec<EntityHistory> {
        let chunks = self.0.collect_chunks(state, collect_name_changes);
        let mut histories = Vec::<EntityHistory>::new();
        // The indexes of the existing entities that have each name, qualified or plain.
        let mut existing = HashMap::<(EntityKind, String), Vec<usize>>::new();
        let list_keys = |kind, alias: &Alias| {
            [&alias.name, &alias.plain_name].map(|name| (kind, fold_reference(name)))
        };
        let mut restores = state.iter_restores().map(|(revision, _)| revision).peekable();
        for change in chunks.iter().flat_map(|chunk| &chunk[..]).map(Some).chain([None]) {
            while let Some(revision) =
                restores.next_if(|restore| change.is_none_or(|change| *restore < change.revision))
            {
                let Some(backup) = state.find_backup_revision(revision) else { continue };
                existing.clear();
                for (index, history) in histories.iter_mut().enumerate() {
                    history.restore_alias(backup, revision);
                    let alias = history.find_alias(revision).into_iter();
                    for key in alias.flat_map(|alias| list_keys(history.kind, alias)) {
                        existing.entry(key).or_default().push(index);
                    }
                }
            }
            let Some(change) = change else { break };
            let NameChange { revision, kind, .. } = *change;
            let known = change
                .old_name
                .as_ref()
                .and_then(|name| existing.get(&(kind, fold_reference(name)))?.first().copied());
            let index = known.unwrap_or_else(|| {
                histories.push(EntityHistory::new(kind, change.old_name.clone()));
                histories.len() - 1
            });
            let history = &mut histories[index];
            let (mut name, mut number) = (change.new_name.clone(), change.new_number.clone());
            if let Some(alias) = history.aliases.last_mut() {
                alias.revisions = *alias.revisions.start()..=revision;
                name.get_or_insert(alias.plain_name.clone());
                number = number.or(alias.number.clone());
                for key in list_keys(kind, alias) {
                    existing.entry(key).or_default().retain(|other| *other != index);
                }
            }
            let Some(name) = name.filter(|_| !change.is_removal) else {
                history.removed_at = Some(revision);
                continue;
            };
            let alias = Alias::new(name, number, revision);
            list_keys(kind, &alias)
                .into_iter()
                .for_each(|key| existing.entry(key).or_default().push(index));
            history.aliases.push(alias);
        }
        histories
    }
}

fn collect_name_changes(record: &AuditRecord) -> Vec<NameChange> {
    let operations = record.delta.decode_change().unwrap_or_default().operations;
    Vec::from_iter(operations.iter().filter_map(|operation| {
        let new_number = operation.get_assigned_number().map(Arc::from);
        let (kind, old_name, new_name) = operation.get_name_change().or_else(|| {
            new_number.as_ref().map(|_| (EntityKind::User, operation.get_user_name(), None))
        })?;
        let [old_name, new_name] = [old_name, new_name].map(|name| name.map(Arc::from));
        let (revision, is_removal) =
            (record.get_revision(), new_name.is_none() && new_number.is_none());
        Some(NameChange { revision, kind, old_name, new_name, new_number, is_removal })
    }))
}

/// Returns the history of the user who has `name` in `snapshot`, or else of the last who had it.
/// Returns `None` if several users share `name` in `snapshot`.
pub fn find_user_history(
    histories: &[EntityHistory],
    snapshot: &Snapshot,
    name: &str,
) -> Option<EntityHistory> {
    let name = NameResolver::new(snapshot).resolve_reference(EntityKind::User, name);
    let mut users = histories.iter().filter(|history| history.kind == EntityKind::User);
    if let Some(user) = snapshot.find_user(&name) {
        let keys = [&*user.build_reference(), &user.name].map(fold_reference);
        let history = users.find(|history| {
            let name = history.get_name_at(snapshot.revision);
            name.is_some_and(|name| keys.contains(&fold_reference(name)))
        });
        return history.cloned().or_else(|| {
            let (name, start) = (user.get_plain_name().into(), *ALL_REVISIONS.start());
            let aliases = vec![Alias::new(name, user.number.clone(), start)];
            Some(EntityHistory { kind: EntityKind::User, aliases, removed_at: None })
        });
    }
    snapshot.collect_namesakes(&name).is_empty().then_some(())?;
    let key = fold_reference(&name);
    let is_match = |alias: &&Alias| {
        fold_reference(&alias.name) == key
            || alias.number.iter().chain([&alias.plain_name]).any(|text| fold_name(text) == key)
    };
    let holders = users.filter_map(|history| {
        Some((history.aliases.iter().rfind(is_match)?.revisions.end(), history))
    });
    holders.max_by_key(|(end, _)| *end).map(|(_, history)| history.clone())
}
