//! The names that each user and channel has had, derived from the audit log.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use quayvox_control::{AuditLog, AuditRecord};
use quayvox_routing::{EntityKind, NameResolver, Revision, Snapshot, fold_name};

const ALL_REVISIONS: RangeInclusive<Revision> =
    Revision::new(0, 0)..=Revision::new(u32::MAX, u64::MAX);

/// An addition, a rename or a removal.
struct NameChange {
    revision: Revision,
    kind: EntityKind,
    old_name: Option<Arc<str>>,
    new_name: Option<Arc<str>>,
}

#[derive(Clone)]
pub struct Alias {
    pub name: Arc<str>,
    /// From the change that assigned the name to the one that freed it.
    pub revisions: RangeInclusive<Revision>,
}

#[derive(Clone)]
pub struct EntityHistory {
    pub kind: EntityKind,
    /// Oldest first.
    pub aliases: Vec<Alias>,
    pub removed_at: Option<Revision>,
}

impl EntityHistory {
    /// `name` is `None` for an entity that does not exist at the start of the audit log.
    fn new(kind: EntityKind, name: Option<Arc<str>>) -> Self {
        let aliases = Vec::from_iter(name.map(|name| Alias { name, revisions: ALL_REVISIONS }));
        Self { kind, aliases, removed_at: None }
    }

    /// Returns `None` if the entity does not exist at `revision`.
    pub fn get_name_at(&self, revision: Revision) -> Option<&str> {
        let alias = self.aliases.iter().rfind(|alias| *alias.revisions.start() <= revision)?;
        self.removed_at.is_none_or(|removed_at| revision < removed_at).then_some(&*alias.name)
    }
}

/// The name changes in each audit segment, by its digest, so that each is decoded once.
#[derive(Default)]
pub struct NameChangeCache(Mutex<HashMap<u64, Vec<NameChange>>>);

impl NameChangeCache {
    /// Returns the history of each entity that `audit` adds, renames or removes.
    pub fn collect_histories(&self, audit: &AuditLog) -> Vec<EntityHistory> {
        let mut cache = self.0.lock().expect("no panic while locked");
        let mut previous = std::mem::take(&mut *cache);
        for segment in audit.get_segments() {
            let decode_segment = || collect_name_changes(segment.decode_records());
            cache.insert(
                segment.digest,
                previous.remove(&segment.digest).unwrap_or_else(decode_segment),
            );
        }
        let recent = collect_name_changes(audit.iter_selected(|_| false));
        let sealed = audit.get_segments().iter().flat_map(|segment| &cache[&segment.digest]);
        let (mut existing, mut removed) = (HashMap::new(), Vec::new());
        for &NameChange { revision, kind, ref old_name, ref new_name } in sealed.chain(&recent) {
            let known =
                old_name.as_ref().and_then(|name| existing.remove(&(kind, fold_name(name))));
            let mut history = known.unwrap_or_else(|| EntityHistory::new(kind, old_name.clone()));
            if let Some(alias) = history.aliases.last_mut() {
                alias.revisions = *alias.revisions.start()..=revision;
            }
            match new_name {
                Some(name) => {
                    let revisions = revision..=*ALL_REVISIONS.end();
                    history.aliases.push(Alias { name: name.clone(), revisions });
                    existing.insert((kind, fold_name(name)), history);
                }
                None => removed.push(EntityHistory { removed_at: Some(revision), ..history }),
            }
        }
        removed.into_iter().chain(existing.into_values()).collect()
    }
}

fn collect_name_changes(records: impl IntoIterator<Item = Arc<AuditRecord>>) -> Vec<NameChange> {
    let mut changes = Vec::new();
    for record in records {
        let operations = record.delta.decode_change().unwrap_or_default().operations;
        changes.extend(operations.iter().filter_map(|operation| {
            let (kind, old_name, new_name) = operation.get_name_change()?;
            let [old_name, new_name] = [old_name, new_name].map(|name| name.map(Arc::from));
            Some(NameChange { revision: record.get_revision(), kind, old_name, new_name })
        }));
    }
    changes
}

/// Returns the history of the user who has `name` in `snapshot`, or else of the last who had it.
pub fn find_user_history(
    histories: &[EntityHistory],
    snapshot: &Snapshot,
    name: &str,
) -> Option<EntityHistory> {
    let name = NameResolver::new(snapshot).resolve_name(EntityKind::User, name);
    let folded_name = fold_name(&name);
    let is_match = |other: &str| fold_name(other) == folded_name;
    let mut users = histories.iter().filter(|history| history.kind == EntityKind::User);
    if let Some(user) = snapshot.find_user(&name) {
        let history =
            users.find(|history| history.get_name_at(snapshot.revision).is_some_and(is_match));
        return history
            .cloned()
            .or(Some(EntityHistory::new(EntityKind::User, Some(user.name.clone()))));
    }
    let holders = users.filter_map(|history| {
        Some((
            history.aliases.iter().rfind(|alias| is_match(&alias.name))?.revisions.end(),
            history,
        ))
    });
    holders.max_by_key(|(end, _)| *end).map(|(_, history)| history.clone())
}
