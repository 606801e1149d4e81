//! A routing change below rules version 3.

use quayvox_routing::{Applied, RecoveryUpdate};

use crate::state::changes::{
    check_enrolments_and_nodes, check_sites, decode_expected_change, reject_change,
};
use crate::state::merge::{check_later_edits, merge_change};
use crate::state::relay_copy::build_recovery_update;
use crate::*;

/// From this rules version, rights get ids, sites are sized, and limits and later edits are checked.
const FIRST_CHECKED_VERSION: u32 = 2;

pub(in crate::state) fn execute_change(
    state: &mut State,
    request: &Request,
    command: &ChangeCommand,
) -> Result<(), Rejection> {
    let is_revocation = state.begin_change(request, command)?;
    let recovery = build_recovery_update(state, request, is_revocation);
    let applied = prepare_change(state, request, command, recovery)?;
    let mut badges = state.badges.clone();
    let removed =
        applied.affected.users.iter().filter(|id| !applied.snapshot.users.contains_key(*id));
    removed.for_each(|id| badges.remove_record(*id));
    let badges = badges.apply_change(&applied, command.badges.as_deref())?;
    if request.rules_version >= FIRST_CHECKED_VERSION {
        state.admit_change(request, &applied)?;
    }
    state.badges = badges;
    state.install_change(request, applied);
    Ok(())
}

fn prepare_change(
    state: &State,
    request: &Request,
    command: &ChangeCommand,
    recovery: RecoveryUpdate,
) -> Result<Applied, Rejection> {
    let (before, is_checked) = (&state.snapshot, request.rules_version >= FIRST_CHECKED_VERSION);
    let mut change = decode_expected_change(before, command)?;
    // Any `base_version` is taken as one of the current lineage.
    if let Some(base) = command.base_version.filter(|base| *base < before.revision.version.0) {
        change = merge_change(state, change, base, (command.conflict_rule(), true), |_| true)?;
        if is_checked {
            check_later_edits(state, &change, base, command.conflict_rule())?;
        }
    }
    if change.operations.is_empty() && command.revoked_user.is_some() {
        return Ok(before.apply_empty_change(recovery));
    }
    let applied = match is_checked {
        true => before.apply_requested_change(&change, Some(recovery)),
        false => before.replay_change_without_right_ids(&change, Some(recovery)),
    };
    let applied = applied.map_err(|error| reject_change(&change, error))?;
    check_sites(request, &change, before, &applied)?;
    check_enrolments_and_nodes(request, before, &applied)?;
    Ok(applied)
}
