//! Whether each site would keep its speech after the loss of any one room.

use std::collections::BTreeMap;

use quayvox_api::types::{Problem, ProblemKind as Kind};
use quayvox_routing::Site;

use super::NodeState;

pub fn check_rooms(state: &NodeState, problems: &mut Vec<Problem>) {
    problems.extend(state.get_topology().sites.values().filter_map(|site| check_site(state, site)));
}

/// Nothing is known about a site whose relays have no rooms, and one with fewer than two serving
/// relays has a problem of its own.
fn check_site(state: &NodeState, Site { id, name, .. }: &Site) -> Option<Problem> {
    let relays = || state.get_topology().iter_site_relays(*id);
    relays().find(|relay| relay.room.is_some())?;
    let (mut rooms, mut listener_count, mut serving_count) = (BTreeMap::new(), 0, 0);
    for relay in relays() {
        let Some(report) = state.soft.get_relay_report(relay.id) else { continue };
        listener_count += u64::from(report.primary_listener_count);
        if !relay.draining {
            let (capacity, _) = rooms.entry(relay.get_room_key()).or_insert((0, &relay.room));
            *capacity += u64::from(report.listener_capacity);
            serving_count += 1;
        }
    }
    let (largest_capacity, room) = rooms.values().max().filter(|_| serving_count >= 2)?;
    let room = room.as_ref().map_or("the unnamed room".into(), |room| format!("room {room}"));
    if rooms.len() == 1 {
        let message =
            format!("All working relays of {name} are in {room}: its loss would stop them all.");
        return Some(Problem::new(Kind::SingleRoom, name, message));
    }
    let capacity = rooms.values().map(|(capacity, _)| capacity).sum::<u64>() - largest_capacity;
    (capacity < listener_count).then(|| {
        let message = format!(
            "Without {room}, the relays of {name} can carry {capacity} of its {listener_count} \
             headsets. Add relays or workers in another room."
        );
        Problem::new(Kind::RoomCapacity, name, message)
    })
}
