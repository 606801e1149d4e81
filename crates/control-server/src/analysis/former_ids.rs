//! Up to 0.2.1, the undo of a removal gave its user or channel a new id. A later undo keeps the id, so
//! only the audit records of those releases need this module.

use std::collections::BTreeMap;

use quayvox_routing::{EntityKind, Revision};

use super::name_ids::find_entity_id;
use crate::state::NodeState;

/// Maps each id that an entity of `kind` has had to its first, for the undos of removals after `after`.
pub fn collect_first_ids(
    state: &NodeState,
    kind: EntityKind,
    after: Revision,
) -> BTreeMap<u32, u32> {
    let mut first_ids = BTreeMap::new();
    let rebuild = |revision| state.snapshot_cache.rebuild_snapshot(state, revision);
    // A later restore returns to the ids of its backup.
    let restores = state.iter_restores().filter(|(revision, _)| *revision > after);
    let backups = restores.filter_map(|(revision, _)| state.find_backup_revision(revision));
    for undo in state.audit.iter_from(backups.fold(after, Revision::min)) {
        let Some(version) = undo.undone_version else { continue };
        let operations = undo.delta.decode_change().unwrap_or_default().operations;
        let additions =
            operations.iter().filter(|operation| operation.get_requested_id().is_none());
        let names = Vec::from_iter(additions.filter_map(|operation| {
            let (other_kind, None, Some(name)) = operation.get_name_change()? else { return None };
            let number = operation.get_assigned_number();
            let qualified = number.map(|number| quayvox_routing::qualify_name(name, number));
            (other_kind == kind).then(|| qualified.unwrap_or(name.into()))
        }));
        let revision = undo.get_revision();
        if !names.is_empty()
            && let Some(before) =
                rebuild(Revision::new(revision.lineage.0, version.saturating_sub(1)))
            && let Some(after) = rebuild(revision)
        {
            for name in names {
                if let [Some(old), Some(new)] =
                    [&before, &after].map(|side| find_entity_id(side, kind, &name))
                {
                    let first_id = *first_ids.entry(old).or_insert(old);
                    first_ids.insert(new, first_id);
                }
            }
        }
    }
    first_ids
}
