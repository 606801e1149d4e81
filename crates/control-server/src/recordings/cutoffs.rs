//! The changes that took a headset from a user. Presence records show only that a session ended.

use std::collections::BTreeMap;

use quayvox_evidence::Interval;
use quayvox_routing::{Operation, Snapshot, UserId};

use super::route_history::{Transition, find_dated_revision, iter_transitions};
use crate::analysis::holders::get_released_name;
use crate::state::NodeState;

pub struct Cutoff {
    pub time_ms: i64,
    pub actor: String,
    /// The headset is no longer enrolled. Otherwise its holder was signed out.
    pub is_revocation: bool,
    /// The user who signed in on it instead.
    pub successor: Option<String>,
}

fn decode_operations(transition: &Transition) -> Vec<Operation> {
    let change = transition.record.as_ref().and_then(|record| record.delta.decode_change().ok());
    change.unwrap_or_default().operations
}

/// Returns the cutoffs that were requested in `interval`, by user id and oldest first.
pub fn collect_cutoffs(state: &NodeState, interval: &Interval) -> BTreeMap<u32, Vec<Cutoff>> {
    let mut cutoffs = BTreeMap::<_, Vec<_>>::new();
    let mut revision = find_dated_revision(state, interval.start).unwrap_or_default();
    // A rebuild replays the log, so it waits for a change that needs it.
    let mut snapshot = None::<Snapshot>;
    for transition in
        iter_transitions(state, revision).take_while(|next| next.time_ms < interval.end)
    {
        let operations = decode_operations(&transition);
        let may_cut_off = operations.iter().any(|operation| get_released_name(operation).is_some());
        if may_cut_off && snapshot.is_none() {
            snapshot = state.snapshot_cache.rebuild_snapshot(state, revision);
        }
        revision = transition.revision;
        let Some(before) = snapshot.take() else { continue };
        snapshot = transition.apply_to_snapshot(state, &before);
        let (true, Some(after), Some(record)) = (may_cut_off, &snapshot, &transition.record) else {
            continue;
        };
        for user in after.diff(&before).users.iter().filter_map(|id| before.users.get(id)) {
            let has_lost = |(owner, headset): &(UserId, _)| {
                before.resolve_headset(*owner, *headset) == Some(user.id)
                    && after.resolve_headset(*owner, *headset) != Some(user.id)
            };
            let Some((owner, headset)) = before.iter_headsets(user).find(has_lost) else {
                continue;
            };
            let successor =
                after.users.get(&owner).and_then(|device| after.users.get(&device.holder?));
            cutoffs.entry(user.id.0).or_default().push(Cutoff {
                time_ms: transition.time_ms,
                actor: record.actor.clone(),
                is_revocation: !after.is_enrolled(owner, headset),
                successor: successor.map(|user| user.name.to_string()),
            });
        }
    }
    cutoffs
}
