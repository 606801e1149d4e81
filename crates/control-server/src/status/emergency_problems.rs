//! The open emergencies that no one is handling.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_api::types::{Problem, ProblemKind as Kind};
use quayvox_protocol::access::Alert;
use quayvox_routing::{Role, SiteId, User, UserId};

use crate::state::NodeState;

const MAX_LISTED_NAME_COUNT: usize = 5;

/// Adds at most one problem of each kind for each site.
pub(super) fn check_emergencies(state: &NodeState, problems: &mut Vec<Problem>) {
    let records = state.unlogged_alerts.collect_records(&state.alerts, i64::MAX);
    if records.is_empty() {
        return;
    }
    let users = state.snapshot.users.values().map(|user| &**user);
    let dispatchers =
        Vec::from_iter(users.filter(|user| user.dispatcher && can_hear(state, user.id)));
    // Only relays know who has kept an alert after a move or its sender's removal.
    let relays = state.get_topology().iter_nodes(Role::Relay);
    let reports = relays.filter_map(|relay| state.soft.get_relay_health(relay.id));
    let heard_senders = BTreeSet::from_iter(reports.flat_map(|health| &health.heard_alert_senders));
    let mut senders = BTreeMap::<_, BTreeSet<_>>::new();
    for record in records {
        let alert = &state.build_current_alert(record);
        let site = state.find_alert_site(alert);
        let is_heard = heard_senders.contains(&alert.id.user)
            || has_listener(state, alert, site, &dispatchers);
        let kind = if !is_heard {
            Kind::EmergencyUnheard
        } else if alert.is_escalated {
            Kind::EmergencyUnacknowledged
        } else {
            continue;
        };
        senders.entry((kind, site)).or_default().insert(record.alert.user_name.as_str());
    }
    for ((kind, site), names) in senders {
        let mut list = Vec::from_iter(names.iter().copied().take(MAX_LISTED_NAME_COUNT)).join(", ");
        if names.len() > MAX_LISTED_NAME_COUNT {
            list += &format!(" and {} more", names.len() - MAX_LISTED_NAME_COUNT);
        }
        let cause = match kind {
            Kind::EmergencyUnheard => "No headset of its dispatchers or its crew is online",
            _ => "No one has acknowledged it in time, so it has escalated to all dispatchers",
        };
        let site = state.get_site_name(site);
        problems.push(Problem::new(
            kind,
            &site,
            format!("Emergency at {site}: {list}. {cause}. Send help."),
        ));
    }
}

fn can_hear(state: &NodeState, user: UserId) -> bool {
    state.soft.iter_sessions(user).any(|session| !session.device_faults.is_earpiece_lost)
}

/// Judges by the present routes, which need no report from a relay. `dispatchers` are those who can hear, and `current_site` is where the sender is.
fn has_listener(
    state: &NodeState,
    alert: &Alert,
    current_site: SiteId,
    dispatchers: &[&User],
) -> bool {
    let (snapshot, sender) = (&state.snapshot, UserId(alert.id.user));
    let is_alerted = |user: &&User| {
        let mut sites = alert.iter_sites().chain([current_site]);
        user.id != sender
            && (alert.is_escalated
                || sites.any(|site| snapshot.is_dispatcher_alerted(user, sender, site)))
    };
    dispatchers.iter().any(is_alerted)
        || snapshot
            .collect_crew(sender)
            .into_iter()
            .any(|user| user != sender && can_hear(state, user))
}
