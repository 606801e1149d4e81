//! Whether each site would keep its speech after the loss of any one room.

use quayvox_api::types::{Problem, ProblemKind as Kind};
use quayvox_routing::Site;

use crate::site_load::SiteLoad;
use crate::state::NodeState;

pub fn check_rooms(state: &NodeState, problems: &mut Vec<Problem>) {
    problems.extend(state.get_topology().sites.values().filter_map(|site| check_site(state, site)));
}

/// A site with fewer than two serving relays has a problem of its own.
fn check_site(state: &NodeState, Site { id, name, .. }: &Site) -> Option<Problem> {
    let load = SiteLoad::measure(state, *id).filter(|load| load.relays.len() >= 2)?;
    let (capacity, relay) = load.compute_remaining_capacity(load.relays.len());
    let has_rooms = state.get_topology().iter_site_relays(*id).any(|relay| relay.room.is_some());
    let unit = match &relay.room {
        Some(room) => format!("room {room}"),
        None if has_rooms => "the unnamed room".into(),
        None => relay.name.to_string(),
    };
    if has_rooms
        && load.relays.iter().all(|(other, _)| other.get_room_key() == relay.get_room_key())
    {
        let message =
            format!("All working relays of {name} are in {unit}: its loss would stop them all.");
        return Some(Problem::new(Kind::SingleRoom, name, message));
    }
    (capacity < load.busy_percent).then(|| {
        let message = format!(
            "Without {unit}, the relays of {name} could carry {}% of its present load. Add relays \
             or workers in another room.",
            100 * u64::from(capacity) / u64::from(load.busy_percent)
        );
        Problem::new(Kind::RoomCapacity, name, message)
    })
}
