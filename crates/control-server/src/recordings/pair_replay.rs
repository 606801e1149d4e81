//! Replays the routes of two users, without the moves and mutes of the others, of which a shift change
//! has thousands. See `journal/history-index.md`.

use std::cell::RefCell;

use quayvox_control::AuditRecord;
use quayvox_routing::{Change, Operation, Snapshot, UserId, UserKind};

use super::route_history::{Transition, iter_selected_transitions};
use crate::analysis::topic_index::{Topic, TopicHash, is_member_edit};
use crate::state::NodeState;

/// Calls `visit` with each transition after `routes` and before `end_ms` that may concern `users`, and
/// with its result. Of that, the memberships and mutes of other users may be outdated.
pub fn replay_pair(
    state: &NodeState,
    mut routes: Snapshot,
    (users, end_ms): ([UserId; 2], i64),
    mut visit: impl FnMut(Transition, &Snapshot),
) {
    let is_complete = routes.revision.lineage == state.snapshot.revision.lineage
        && state.has_all_records_after(routes.revision);
    // `None` selects every operation. A device has the routes of whoever comes to hold it.
    let collect_topics = |routes: &Snapshot| {
        let users = users
            .iter()
            .map(|id| routes.users.get(id).filter(|user| user.kind != UserKind::Device));
        let topics = users.map(|user| Some(Topic::from_user(&user?.name).compute_hash()));
        let general = [Topic::Structure, Topic::Release, Topic::Call].map(Topic::compute_hash);
        topics.chain(general.map(Some)).collect::<Option<Vec<_>>>().filter(|_| is_complete)
    };
    let (topics, index) =
        (RefCell::new(collect_topics(&routes)), state.topic_index.load_segments(state));
    let transitions = iter_selected_transitions(state, routes.revision, |segment| {
        topics.borrow().as_ref().is_none_or(|topics| index.has_any_topic(segment, topics))
    });
    for transition in transitions.take_while(|next| next.time_ms < end_ms) {
        let operations = (transition.record.as_ref().zip(topics.borrow().as_ref()))
            .and_then(|(record, topics)| select_operations(record, topics));
        let result = match operations {
            Some(operations) if operations.is_empty() => continue,
            Some(operations) => {
                let mut base = routes.clone();
                base.revision = transition.base;
                let applied = base.apply_change(&Change { operations });
                applied.map(|applied| applied.snapshot).ok()
            }
            None => None,
        };
        // The hash of outdated routes matches no delta, so they are then rebuilt.
        routes = result.or_else(|| transition.apply_to_snapshot(state, &routes)).unwrap_or(routes);
        topics.replace(collect_topics(&routes));
        visit(transition, &routes);
    }
}

/// Returns `None` if `record` renames a user, whose later operations `topics` would then miss.
fn select_operations(record: &AuditRecord, topics: &[TopicHash]) -> Option<Vec<Operation>> {
    let mut operations = record.delta.decode_change().ok()?.operations;
    operations.retain(|operation| {
        let name = operation.get_user_name().filter(|_| is_member_edit(operation));
        name.is_none_or(|name| topics.contains(&Topic::from_user(name).compute_hash()))
    });
    let is_rename = |operation: &Operation| matches!(operation, Operation::UpdateUser(update) if update.name.is_some());
    (!operations.iter().any(is_rename)).then_some(operations)
}
