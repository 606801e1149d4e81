//! Finds the relays that headsets should use, and have never reached.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_api::types::{Problem, ProblemKind};
use quayvox_routing::{NodeId, SiteId};

use crate::state::NodeState;

/// One headset may have a fault of its own.
const MIN_HEADSET_COUNT: usize = 2;
/// A primary and a standby.
const SESSION_COUNT: usize = 2;

/// Adds a problem for each relay that has no headset, although connected ones rank it first or second.
pub(super) fn check_unreached_relays(state: &NodeState, problems: &mut Vec<Problem>) {
    let topology = state.get_topology();
    let has_stable_occupancy = |relay: NodeId, has_headsets: bool| {
        state.soft.get_relay_health(relay).is_some_and(|health| {
            health.is_occupancy_stable && health.has_reachable_headsets == has_headsets
        })
    };
    let is_reported = |relay: NodeId| {
        let name = state.get_node_name(relay);
        problems.iter().any(|problem| {
            problem.kind == ProblemKind::RelayLostHeadsets && problem.subject == name
        })
    };
    let (mut sites, mut headsets_by_relay) = (BTreeSet::<SiteId>::new(), BTreeMap::new());
    for site in topology.sites.keys() {
        let relays = topology.partition_relays(*site).0;
        if relays.iter().any(|relay| has_stable_occupancy(relay.id, true)) {
            for relay in relays {
                if has_stable_occupancy(relay.id, false) && !is_reported(relay.id) {
                    sites.insert(*site);
                    headsets_by_relay.insert(relay.id, BTreeSet::new());
                }
            }
        }
    }
    if sites.is_empty() {
        return;
    }
    let sessions = state.snapshot.users.keys().flat_map(|user| state.soft.iter_sessions(*user));
    for session in sessions.filter(|session| {
        sites.contains(&session.site) && has_stable_occupancy(session.relay, true)
    }) {
        let relays = topology.rank_relays(session.site, session.user.0.into());
        for relay in relays.iter().take(SESSION_COUNT) {
            if let Some(headsets) = headsets_by_relay.get_mut(&relay.id) {
                headsets.insert(session.headset);
            }
        }
    }
    for (relay, headsets) in headsets_by_relay {
        if headsets.len() >= MIN_HEADSET_COUNT {
            let (name, site) =
                (state.get_node_name(relay), state.get_site_name(topology.nodes[&relay].site));
            let message = format!(
                "No headset reaches {name} at {site}, although {} of those online should use it. \
                 Check its firewall, NAT and routes.",
                headsets.len()
            );
            problems.push(Problem::new(ProblemKind::RelayLostHeadsets, &name, message));
        }
    }
}
