//! Continues a call that a change of a pooled device's holder would end, unless that device carried it.
//! See `journal/bugs/pooled-sign-in-ends-desk-call.md`.

use std::collections::BTreeSet;

use quayvox_routing::operation::{AnswerCall, StartCall, UpdateUser};
use quayvox_routing::{Applied, Change, ChannelId, Operation, User, fold_reference};

use crate::State;
use crate::state::headset_commands::ACTOR_PREFIX;

/// The number of recent changes that are searched for the start or the answer of a call.
const MAX_SEARCHED_RECORD_COUNT: usize = 10_000;

/// Returns the operations that start each such call again after `applied`.
pub(in crate::state) fn derive_continuations(state: &State, applied: &Applied) -> Vec<Operation> {
    let (before, after) = (&state.snapshot, &applied.snapshot);
    let has_lost_device = |user: &User| {
        let new = after.users.get(&user.id);
        user.device.is_some()
            && new.is_some_and(|new| new.holding_changed_at != user.holding_changed_at)
    };
    let users = applied.affected.users.iter().filter_map(|id| before.users.get(id));
    let ids = BTreeSet::from_iter(
        users.filter(|user| has_lost_device(user)).filter_map(|user| user.call),
    );
    let changes = ids.iter().filter_map(|id| {
        let call = before.channels[id].call?;
        let parties = [(call.caller, true), (call.callee, call.is_answered)];
        let has_lost_party = parties.iter().any(|(id, has_joined)| {
            let user = &before.users[id];
            has_lost_device(user)
                && (after.users[id].headsets.is_empty()
                    || *has_joined && !has_joined_on_own_headset(state, user))
        });
        let get_name =
            |id| Some(after.users.get(&id).filter(|_| !has_lost_party)?.name.to_string());
        let (caller, callee) = (get_name(call.caller)?, get_name(call.callee)?);
        let answer = call.is_answered.then(|| AnswerCall { user: callee.clone() }.into());
        let change = Change::from_iter(
            [Operation::from(StartCall { caller, callee })].into_iter().chain(answer),
        );
        after.apply_change(&change).is_ok().then_some(change)
    });
    changes.flat_map(|change| change.operations).collect()
}

/// Returns the present call of `user` if it continues the call `id`, and otherwise `id`.
pub fn follow_continuations(state: &State, user: &User, id: ChannelId) -> ChannelId {
    let Some(current) = user.call.filter(|current| id.is_call() && id < *current) else {
        return id;
    };
    let records = state.audit.iter().rev().take(MAX_SEARCHED_RECORD_COUNT);
    let starts = records.flat_map(|record| {
        let operations = record.delta.decode_change().unwrap_or_default().operations;
        let is_continuation = operations.len() > 1;
        operations.into_iter().rev().filter_map(move |operation| match operation {
            Operation::StartCall(start) => Some((start, is_continuation)),
            _ => None,
        })
    });
    // Each start takes the next id.
    let ids = (id.0..state.snapshot.get_next_call_id().0).rev().map(ChannelId);
    let mut parties = None;
    for (start_id, (start, is_continuation)) in ids.zip(starts).filter(|(id, _)| *id <= current) {
        if *parties.get_or_insert(start.clone()) != start {
            continue;
        } else if start_id == id {
            return current;
        } else if !is_continuation {
            break;
        }
    }
    id
}

/// Returns whether a personal headset requested the latest start or answer of a call by `user`.
fn has_joined_on_own_headset(state: &State, user: &User) -> bool {
    let mut folded_name = fold_reference(&user.name);
    for record in state.audit.iter().rev().take(MAX_SEARCHED_RECORD_COUNT) {
        let operations = record.delta.decode_change().unwrap_or_default().operations;
        if let [
            Operation::StartCall(StartCall { caller: name, .. })
            | Operation::AnswerCall(AnswerCall { user: name }),
        ] = &operations[..]
            && fold_reference(name) == folded_name
        {
            return record.actor.strip_prefix(ACTOR_PREFIX) == Some(name);
        }
        for operation in operations.iter().rev() {
            if let Operation::UpdateUser(UpdateUser { user, name: Some(name), .. }) = operation
                && fold_reference(name) == folded_name
            {
                folded_name = fold_reference(user);
            }
        }
    }
    false
}
