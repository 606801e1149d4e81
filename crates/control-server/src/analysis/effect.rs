//! Whether each affected online headset has applied a change.

use std::sync::Arc;

use quayvox_api::types::{Effect, LaggingHeadset};
use quayvox_routing::{HeadsetId, Revision, Snapshot, User, Version};

use crate::state::NodeState;

const MAX_LISTED_COUNT: usize = 100;

pub struct EffectTracker {
    revision: Revision,
    lagging: Vec<(Arc<User>, HeadsetId)>,
}

impl EffectTracker {
    /// Returns `None` if the audit log does not cover `version`.
    pub fn new(state: &NodeState, version: Version) -> Option<Self> {
        let delta = &state.find_audit_record(version)?.delta;
        let before = state.checkpoints.rebuild_snapshot(state, delta.get_base_revision())?;
        let after = match state.snapshot.revision == delta.get_revision() {
            true => state.snapshot.clone(),
            false => before.apply_delta(delta).ok()?.snapshot,
        };
        Some(Self::from_snapshots(&before, &after))
    }

    pub fn from_snapshots(before: &Snapshot, after: &Snapshot) -> Self {
        // `before` has the headsets that the change revokes; one that it enrols holds no older view.
        let user_ids = after.diff(before).collect_view_users(after);
        let users = user_ids.iter().filter_map(|id| before.users.get(id));
        let headsets = users.flat_map(|user| user.headsets.iter().map(|id| (user.clone(), *id)));
        Self { revision: after.revision, lagging: headsets.collect() }
    }

    /// Drops the headsets that no longer lag, and returns whether none is left.
    pub fn update_lagging(&mut self, state: &NodeState) -> bool {
        let unreachable_sites = state.soft.collect_unreachable_sites(&state.snapshot.topology);
        self.lagging.retain(|(user, headset)| {
            let sessions = state.soft.iter_possible_sessions(user.id);
            let sessions = sessions.filter(|session| session.headset == *headset);
            match sessions.map(|session| session.applied).max() {
                Some(applied) => applied < Some(self.revision),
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
            version: self.revision.version,
            in_effect: self.lagging.is_empty(),
            lagging_headset_count: self.lagging.len(),
            lagging_headsets: listed
                .map(|(user, headset)| LaggingHeadset {
                    user: user.name.to_string(),
                    headset: *headset,
                })
                .collect(),
            unreachable_sites: sites.into_iter().map(|site| state.get_site_name(site)).collect(),
        }
    }
}
