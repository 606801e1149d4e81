//! Whether each affected online headset has applied a change.

use std::collections::BTreeSet;
use std::sync::Arc;

use quayvox_api::types::{Effect, LaggingHeadset};
use quayvox_routing::{
    Change, HeadsetId, Operation, Revision, Snapshot, User, UserId, Version, View,
};

use crate::state::NodeState;

const MAX_LISTED_COUNT: usize = 100;

pub struct EffectTracker {
    version: Version,
    /// Each headset with the revision that its view must reach.
    lagging: Vec<(Arc<User>, HeadsetId, Revision)>,
}

/// Returns the users whose view the change alters, and those whose headset may still hold an older
/// route of a user that it names. So a repeated mute, which alters nothing, waits for the first.
fn collect_affected_users(
    state: &NodeState,
    before: &Snapshot,
    after: &Snapshot,
    change: &Change,
) -> BTreeSet<UserId> {
    let names = change.operations.iter().filter_map(Operation::get_user_name);
    let named: BTreeSet<_> = names.filter_map(|name| Some(before.find_user(name)?.id)).collect();
    let mut affected = after.diff(before);
    let unaltered = named.iter().filter(|id| affected.users.binary_search(id).is_err());
    let talk_channels = unaltered.flat_map(|id| {
        before
            .iter_user_channels(&before.users[id])
            .filter(|channel| channel.speakers.contains_key(id))
    });
    affected.slices.extend(BTreeSet::from_iter(talk_channels.map(|channel| channel.id)));
    let mut users = affected.collect_view_users(after);
    users.extend(&named);

    let hears_named_user = |view: &Arc<View>| {
        view.channels
            .iter()
            .flat_map(|channel| channel.speakers.keys())
            .any(|id| named.contains(id))
    };
    for session in state.soft.iter_all_sessions().filter(|_| !named.is_empty()) {
        if session.applied.is_some()
            && session.applied < before.build_view(session.user).map(|view| view.revision)
            && session.view.as_ref().is_none_or(hears_named_user)
        {
            users.insert(session.user);
        }
    }
    users
}

impl EffectTracker {
    /// Returns `None` if the audit log does not cover `version`.
    pub fn new(state: &NodeState, version: Version) -> Option<Self> {
        let delta = &state.find_audit_record(version)?.delta;
        let before = state.snapshot_cache.rebuild_snapshot(state, delta.get_base_revision())?;
        let after = state.snapshot_cache.rebuild_snapshot(state, delta.get_revision())?;
        Some(Self::from_snapshots(state, &before, &after, &delta.decode_change().ok()?))
    }

    pub fn from_snapshots(
        state: &NodeState,
        before: &Snapshot,
        after: &Snapshot,
        change: &Change,
    ) -> Self {
        // `before` has the headsets that the change revokes; one that it enrols holds no older view.
        let user_ids = collect_affected_users(state, before, after, change);
        let users = user_ids.iter().filter_map(|id| before.users.get(id));
        let headsets = users.flat_map(|user| {
            let required = after.build_view(user.id).map_or(after.revision, |view| view.revision);
            user.headsets.iter().map(move |id| (user.clone(), *id, required))
        });
        Self { version: after.revision.version, lagging: headsets.collect() }
    }

    /// Drops the headsets that no longer lag, and returns whether none is left.
    pub fn update_lagging(&mut self, state: &NodeState) -> bool {
        let unreachable_sites = state.soft.collect_unreachable_sites(&state.snapshot.topology);
        self.lagging.retain(|(user, headset, required)| {
            let sessions = state.soft.iter_possible_sessions(user.id);
            let sessions = sessions.filter(|session| session.headset == *headset);
            match sessions.map(|session| session.applied).max() {
                Some(applied) => applied < Some(*required),
                // The headset may have been switched on after its site was cut off.
                None => {
                    unreachable_sites.iter().any(|site| user.site.is_none_or(|home| home == *site))
                }
            }
        });
        self.lagging.is_empty()
    }

    pub fn build_effect(&self, state: &NodeState) -> Effect {
        let sites = state.soft.collect_unreachable_sites(&state.snapshot.topology);
        let listed = self.lagging.iter().take(MAX_LISTED_COUNT);
        Effect {
            version: self.version,
            in_effect: self.lagging.is_empty(),
            lagging_headset_count: self.lagging.len(),
            lagging_headsets: listed
                .map(|(user, headset, _)| LaggingHeadset {
                    user: user.name.to_string(),
                    headset: *headset,
                })
                .collect(),
            unreachable_sites: sites.into_iter().map(|site| state.get_site_name(site)).collect(),
        }
    }
}
