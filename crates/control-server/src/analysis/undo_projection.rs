//! Finds an undo's conflict by a replay of only the operations that can cause one. The routes of
//! other users become outdated, and are not examined. See `journal/history-index.md`.

use std::cell::RefCell;

use quayvox_routing::{Change, EntityKind, NameKey, Operation, Snapshot};

use super::topic_index::{Topic, TopicHash, is_call, is_routine};
use super::undo::UndoneChange;
use crate::state::NodeState;

/// An operation that the replay needs depends on one that it has omitted.
pub(super) struct InvalidProjection;

impl UndoneChange {
    /// Returns the names in `routes` of this change's users, and of the channels that it has added.
    fn collect_topics(&self, routes: &Snapshot) -> Vec<TopicHash> {
        let users = self.affected.users.iter().filter_map(|id| routes.users.get(id));
        let added =
            self.affected.channels.iter().filter(|id| !self.before.channels.contains_key(*id));
        let channels = (added.filter_map(|id| routes.channels.get(id)))
            .map(|channel| Topic::Reference(NameKey::new(EntityKind::Channel, &channel.name)));
        let topics = users.map(|user| Topic::from_user(&user.name)).chain(channels);
        let mut hashes = Vec::from_iter(topics.chain([Topic::Structure]).map(Topic::compute_hash));
        hashes.sort_unstable();
        hashes
    }
}

/// A namesake of a watched user is watched too, which only adds operations.
fn is_related(operation: &Operation, topics: &[TopicHash]) -> bool {
    let mut has_topic = false;
    operation.visit_names(|kind, _, name| {
        let hash = Topic::Reference(NameKey::new(kind, name)).compute_hash();
        has_topic |= topics.binary_search(&hash).is_ok();
    });
    !is_routine(operation) || has_topic && !is_call(operation)
}

fn apply_operations(
    routes: &Snapshot,
    operations: &[Operation],
) -> Result<Snapshot, InvalidProjection> {
    if operations.is_empty() {
        return Ok(routes.clone());
    }
    let applied = routes.apply_change(&Change { operations: operations.to_vec() });
    applied.map(|applied| applied.snapshot).or(Err(InvalidProjection))
}

/// The audit log must have each version after `undone`, all in one lineage.
pub(super) fn replay_related_changes(
    state: &NodeState,
    undone: &UndoneChange,
) -> Result<Option<String>, InvalidProjection> {
    let (revision, index) = (undone.after.revision, state.topic_index.load_segments(state));
    let mut routes = undone.after.clone();
    // The filter sees each segment after the records of the previous one, and so its renames.
    let topics = RefCell::new(undone.collect_topics(&routes));
    let records = state.audit.iter_selected(|segment| {
        segment.get_last_revision() > revision && index.has_any_topic(segment, &topics.borrow())
    });
    for later in records.filter(|later| later.get_revision() > revision) {
        let (previous, mut related, mut applied_count) = (routes.clone(), Vec::new(), 0);
        for operation in later.delta.decode_change().unwrap_or_default().operations {
            if !is_related(&operation, &topics.borrow()) {
                continue;
            }
            let is_rename = matches!(operation.get_name_change(), Some((_, Some(_), Some(_))));
            related.push(operation);
            if is_rename {
                routes = apply_operations(&routes, &related[applied_count..])?;
                applied_count = related.len();
                topics.replace(undone.collect_topics(&routes));
            }
        }
        routes = apply_operations(&routes, &related[applied_count..])?;
        let conflict = (undone.find_conflict(&routes.diff(&previous), &routes))
            .or_else(|| undone.find_repetition(&later, related, previous));
        if conflict.is_some() {
            return Ok(conflict);
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests;
