//! Turns a small random scenario into one in which most users raise an emergency at once.

use rand::RngExt;

use super::{Event, EventAction, Scenario, UserEvent};
use crate::random::SeededRng;

/// Call it before the random faults of `scenario` are drawn. They last `fault_phase_s`.
pub(super) fn add_mass_emergency(scenario: &mut Scenario, fault_phase_s: f64, rng: &mut SeededRng) {
    // A dispatcher gets more senders than a headset's routes list.
    let user_count = rng.random_range(28..=36) * scenario.cluster.sites.min(2);
    let population = &mut scenario.population;
    population.enrolled_users += user_count - population.online_users;
    population.online_users = user_count;
    let team = &mut scenario.channel_groups[0];
    (team.channel_count, team.member_count) = (user_count / 4, user_count);
    let action = EventAction::RaiseEmergencies(UserEvent {
        site: None,
        count: 2 * user_count,
        over_s: rng.random_range(0.0..2.0),
        for_s: rng.random_range(0.5..3.0),
    });
    let at_s = rng.random_range(0.0..fault_phase_s - 2.0);
    scenario.events.push(Event { at_s, repeat_every_s: None, action });
}
