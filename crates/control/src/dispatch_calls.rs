//! Ranks the dispatchers for a headset's `call-dispatch`. See `journal/calls-and-patches.md`.

use quayvox_protocol::access::DispatchCall;
use quayvox_routing::{SiteId, Snapshot, User, UserId};

use crate::Evidence;

/// Bounds the size of the log entry.
const MAX_CANDIDATE_COUNT: usize = 16;

/// Returns the online dispatchers who would get an emergency of `caller`, best first. The log calls
/// the first one who is free then, so that simultaneous callers reach different dispatchers.
pub(crate) fn rank_dispatchers(
    snapshot: &Snapshot,
    evidence: &Evidence,
    caller: UserId,
    call: DispatchCall,
) -> Vec<UserId> {
    let (caller, site) = (snapshot.get_acting_user(caller), SiteId(call.site));
    let can_converse = |user: &User| {
        !user.muted && [user.id].into_iter().chain(user.device).any(|id| evidence.can_converse(id))
    };
    let mut dispatchers = Vec::from_iter(snapshot.users.values().filter(|user| {
        user.dispatcher
            && user.id != caller
            && snapshot.is_dispatcher_alerted(user, caller, site)
            && can_converse(user)
    }));
    dispatchers.sort_by_key(|user| {
        let partner = snapshot.find_call_partner(user).map(|partner| partner.id);
        (
            partner != Some(caller),
            partner.is_some(),
            [user.id].into_iter().chain(user.device).any(|id| evidence.is_answering_emergency(id)),
            call.unanswered_user == Some(user.id.0),
            user.site != Some(site),
            user.site.is_some(),
            // Each call raises it, so the dispatchers take turns.
            user.changed_at,
        )
    });
    dispatchers.iter().take(MAX_CANDIDATE_COUNT).map(|user| user.id).collect()
}
