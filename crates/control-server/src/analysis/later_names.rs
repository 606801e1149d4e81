//! Finds the entity for a stored name that had no id yet, or that an earlier schedule gives to a new
//! entity. See `journal/stored-ids.md`.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_control::AuditRecord;
use quayvox_routing::*;

use super::name_ids::Reference;
use crate::state::NodeState;

pub struct OpenName<'a> {
    pub reference: Reference<'a>,
    /// The entity at the submission.
    initial_id: Option<u32>,
    /// How many times earlier schedules give the name to a new entity.
    replacement_count: usize,
    /// Each entity that has got the name since, oldest first.
    candidates: Vec<Candidate>,
}

struct Candidate {
    id: u32,
    /// `None` for a new entity.
    previous_name: Option<String>,
    /// What gave it the name was reverted.
    is_withdrawn: bool,
}

/// One version, or whatever lies between two snapshots that no audit records connect.
struct Step<'a> {
    before: &'a Snapshot,
    after: &'a Snapshot,
    /// Resolves names in `after`.
    resolver: NameResolver<'a>,
    /// An undo or a restore.
    is_reversal: bool,
    /// Each of these entities counts only while it has the name.
    unrelated: Option<&'a Snapshot>,
}

impl<'a> OpenName<'a> {
    /// Returns `None` if `initial_id` is final.
    pub fn new(
        reference: Reference<'a>,
        initial_id: Option<u32>,
        replacement_count: usize,
    ) -> Option<Self> {
        let name = Self { reference, initial_id, replacement_count, candidates: Vec::new() };
        (initial_id.is_none() || replacement_count > 0).then_some(name)
    }

    /// Returns the first entity that had the name, or the last of its scheduled replacements.
    pub fn select_id(&self) -> Option<u32> {
        let mut valid = self.candidates.iter().filter(|candidate| !candidate.is_withdrawn);
        let first_id = self.initial_id.or_else(|| Some(valid.next()?.id));
        let replacements = valid.filter(|candidate| candidate.previous_name.is_none());
        replacements.take(self.replacement_count).last().map(|last| last.id).or(first_id)
    }

    /// Returns the names that the candidates have after `step`.
    fn observe_step(&mut self, step: &Step) -> Vec<NameKey> {
        let Reference { kind, name, number } = self.reference;
        // The number of a row for a new person may have gone to another person.
        let has_listed_name = |id: &u32| {
            NameKey::new(kind, &step.after.users[&UserId(*id)].name) == NameKey::new(kind, name)
        };
        let owner = (self.reference.find_id(step.after, &step.resolver))
            .filter(|id| number.is_none() || has_listed_name(id));
        let mut keys = Vec::new();
        for candidate in &mut self.candidates {
            let [old_name, new_name] =
                [step.before, step.after].map(|side| find_qualified_name(side, kind, candidate.id));
            let is_unrelated = (step.unrelated)
                .is_some_and(|initial| find_qualified_name(initial, kind, candidate.id).is_some());
            if old_name.is_some() != new_name.is_some() {
                candidate.is_withdrawn = step.is_reversal && new_name.is_none();
            }
            if let Some(new_name) = new_name {
                keys.push(NameKey::new(kind, &new_name));
                candidate.is_withdrawn |= candidate.previous_name == Some(new_name)
                    || (is_unrelated && owner != Some(candidate.id));
            }
        }
        let is_known = |id: &u32| {
            let mut valid = self.candidates.iter().filter(|candidate| !candidate.is_withdrawn);
            self.initial_id == Some(*id) || valid.any(|candidate| candidate.id == *id)
        };
        if let Some(id) = owner.filter(|id| !is_known(id)) {
            let previous_name = find_qualified_name(step.before, kind, id);
            self.candidates.push(Candidate { id, previous_name, is_withdrawn: false });
            let own_name = find_qualified_name(step.after, kind, id);
            keys.extend(own_name.map(|name| NameKey::new(kind, &name)));
        }
        keys
    }
}

/// Builds only the snapshots around the records that change a name of interest.
struct Replay<'a, 'b> {
    names: &'a mut [OpenName<'b>],
    /// The indexes in `names` that each name concerns: their own, and those of their candidates.
    watchers: BTreeMap<NameKey, BTreeSet<usize>>,
    unrelated: Option<Snapshot>,
}

impl Replay<'_, '_> {
    fn collect_watchers(&self, record: &AuditRecord) -> BTreeSet<usize> {
        let operations = record.delta.decode_change().unwrap_or_default().operations;
        let keys = operations.iter().flat_map(Operation::list_changed_names);
        keys.filter_map(|key| self.watchers.get(&key)).flatten().copied().collect()
    }

    fn observe_step(
        &mut self,
        indexes: impl IntoIterator<Item = usize>,
        [before, after]: [&Snapshot; 2],
        is_reversal: bool,
    ) {
        let (resolver, unrelated) = (NameResolver::new(after), self.unrelated.as_ref());
        let step = Step { before, after, resolver, is_reversal, unrelated };
        for index in indexes {
            for key in self.names[index].observe_step(&step) {
                self.watchers.entry(key).or_default().insert(index);
            }
        }
    }
}

/// Collects the candidates of `names` after `revision`. With `creates_unbound`, an unbound name meant a
/// new entity, so one that is older than `revision` counts only while it has that name.
pub fn follow_open_names(
    state: &NodeState,
    revision: Revision,
    names: &mut [OpenName],
    creates_unbound: bool,
) {
    let rebuild = |revision| state.snapshot_cache.rebuild_snapshot(state, revision);
    let mut watchers = BTreeMap::<_, BTreeSet<_>>::new();
    for (index, OpenName { reference, .. }) in names.iter().enumerate() {
        watchers.entry(NameKey::new(reference.kind, reference.name)).or_default().insert(index);
    }
    let (all_indexes, mut replay) = (0..names.len(), Replay { names, watchers, unrelated: None });
    // The last snapshot that was built, and the deltas from there to `last_revision`.
    let (mut built, mut deltas, mut last_revision) = (None::<Snapshot>, Vec::new(), revision);
    let later = state.audit.iter_from(revision).filter(|later| later.get_revision() > revision);
    for record in later.map(Some).chain([None]) {
        let base = (record.as_ref())
            .map_or(state.snapshot.revision, |next| next.delta.get_base_revision());
        // A restore of a release up to 0.2.1, or a rollback, has left no records.
        let is_gap = base != last_revision;
        let has_watchers =
            record.as_ref().is_some_and(|next| !replay.collect_watchers(next).is_empty());
        if is_gap || has_watchers {
            if creates_unbound && replay.unrelated.is_none() {
                replay.unrelated = rebuild(revision);
            }
            let advanced =
                built.and_then(|built| built.apply_deltas(&std::mem::take(&mut deltas)).ok());
            built = advanced.map(|batch| batch.snapshot).or_else(|| rebuild(last_revision));
        }
        if is_gap {
            let before = std::mem::replace(&mut built, rebuild(base)).unwrap_or_default();
            if let Some(after) = &built {
                replay.observe_step(all_indexes.clone(), [&before, after], true);
            }
        }
        let Some(record) = record else { break };
        last_revision = record.get_revision();
        let Some(before) = built.as_ref() else { continue };
        if !is_gap && !has_watchers {
            deltas.push(record.delta.clone());
            continue;
        }
        let after = before.apply_delta(&record.delta).ok().map(|applied| applied.snapshot);
        if let Some(after) = &after {
            let is_reversal = record.undone_version.is_some() || record.restored_backup.is_some();
            replay.observe_step(replay.collect_watchers(&record), [before, after], is_reversal);
        }
        built = after;
    }
    // Where the log lacks a snapshot, the present owner is the only candidate that is known.
    replay.observe_step(all_indexes, [&state.snapshot, &state.snapshot], false);
}

fn find_qualified_name(snapshot: &Snapshot, kind: EntityKind, id: u32) -> Option<String> {
    match kind {
        EntityKind::User => Some(snapshot.users.get(&UserId(id))?.build_reference()),
        _ => Some(snapshot.channels.get(&ChannelId(id))?.name.to_string()),
    }
}
