//! Whether each affected online headset has applied a change.

use std::collections::BTreeSet;
use std::sync::Arc;

use quayvox_api::types::{Effect, LaggingHeadset};
use quayvox_routing::{HeadsetId, Revision, SiteId, User, Version};

use crate::soft_state::Session;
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
        // `before` has the headsets that the change revokes; one that it enrols holds no older view.
        let user_ids = after.diff(&before).collect_view_users(&after);
        let users = user_ids.iter().filter_map(|id| before.users.get(id));
        let headsets = users.flat_map(|user| user.headsets.iter().map(|id| (user.clone(), *id)));
        Some(Self { revision: after.revision, lagging: headsets.collect() })
    }

    /// Drops the headsets that no longer lag, and returns whether none is left.
    pub fn update_lagging(&mut self, state: &NodeState) -> bool {
        let unreachable_sites = state.soft.collect_unreachable_sites(&state.snapshot.topology);
        self.lagging.retain(|(user, headset)| {
            let sessions = state.soft.iter_sessions(user.id);
            let sessions = sessions.filter(|session| session.headset == *headset);
            match sessions.map(|session| session.applied).max() {
                Some(applied) => applied < Some(self.revision),
                None => may_be_at_sites(state, user, *headset, &unreachable_sites, self.revision),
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

/// Returns whether a headset that no reachable relay hears may be online at one of `sites`, with a
/// view older than `revision`. A cut-off site keeps talking, so silence does not mean offline.
fn may_be_at_sites(
    state: &NodeState,
    user: &User,
    headset: HeadsetId,
    sites: &BTreeSet<SiteId>,
    revision: Revision,
) -> bool {
    if sites.is_empty() {
        return false;
    }
    let sessions = state.soft.iter_last_sessions(user.id);
    let sessions: Vec<&Session> = sessions.filter(|session| session.headset == headset).collect();
    let is_located_there = user.site.is_none_or(|home| sites.contains(&home))
        || sessions.iter().any(|session| sites.contains(&session.site));
    is_located_there && sessions.iter().all(|session| session.applied < Some(revision))
}
