//! Answers whether a change is in effect, with names and times.

use quayvox_api::types::{Effect, LaggingHeadset, LastSeen};
use quayvox_control::{EffectTracker, LastContact};
use quayvox_routing::Version;

use crate::state::NodeState;

const MAX_LISTED_COUNT: usize = 100;

/// Returns `None` if the audit log does not cover `version`.
pub fn create_tracker(state: &NodeState, version: Version) -> Option<EffectTracker> {
    let revision = state.resolve_version(version);
    if state.snapshot.recovery.replaced_revisions.contains_key(&revision) {
        return Some(EffectTracker::from_restore(
            &state.snapshot_cache.rebuild_snapshot(state, revision)?,
            &state.evidence,
        ));
    }
    let delta = &state.find_audit_record(version)?.delta;
    let before = state.snapshot_cache.rebuild_snapshot(state, delta.get_base_revision())?;
    let after = state.snapshot_cache.rebuild_snapshot(state, delta.get_revision())?;
    let mut tracker =
        EffectTracker::new(&before, &after, &delta.decode_change().ok()?, &state.evidence);
    tracker.include_revoked(
        state.enrolments.headsets.keys().copied(),
        &state.snapshot,
        &state.evidence,
    );
    Some(tracker)
}

pub fn build_effect(state: &NodeState, version: Version, mut tracker: EffectTracker) -> Effect {
    let mut enrolled = (*state.snapshot.topology).clone();
    let relays = state.snapshot.topology.iter_nodes(quayvox_routing::Role::Relay);
    let served_sites = Vec::from_iter(
        relays.filter(|relay| !state.unenrolled_nodes.contains(&relay.id)).map(|relay| relay.site),
    );
    // The predecessors of a site's only relays may still serve its headsets.
    enrolled.nodes.retain(|id, node| {
        !state.unenrolled_nodes.contains(id) || !served_sites.contains(&node.site)
    });
    let (evidence, topology) = (&state.evidence, &enrolled);
    let in_effect = tracker.check_effect(evidence, topology);
    let describe_contact = |contact: LastContact| LastSeen {
        time: state.clock.get_time() - (evidence.get_capture_time() - contact.time),
        site: state.get_site_name(contact.site),
        relay: topology.nodes.get(&contact.relay).map(|relay| relay.name.to_string()),
    };
    let headsets = tracker.iter_lagging_headsets().map(|tracked| LaggingHeadset {
        user: tracked.user.name.to_string(),
        headset: tracked.headset,
        last_seen: evidence
            .find_last_contact(tracked.user.id, tracked.headset)
            .map(describe_contact),
    });
    let relays = tracker.iter_lagging_relays(evidence, topology);
    let sites = evidence.collect_unreachable_sites(topology);
    Effect {
        version,
        in_effect,
        lagging_headset_count: tracker.iter_lagging_headsets().count(),
        lagging_headsets: headsets.take(MAX_LISTED_COUNT).collect(),
        lagging_relays: relays.take(MAX_LISTED_COUNT).map(|relay| relay.name.to_string()).collect(),
        unreachable_sites: sites.into_iter().map(|site| state.get_site_name(site)).collect(),
    }
}
