//! Large concurrent changes in a random-fault run.

use rand::RngExt;

use super::{Event, EventAction, Scenario};
use crate::random::SeededRng;

/// A batch of this many operations is large enough to be staged and prepared.
const BATCH_SIZE: usize = 400;

/// Adds two pairs of batches, each just before one of the scenario's events.
pub(super) fn add_staged_batches(scenario: &mut Scenario, rng: &mut SeededRng) {
    let population = &mut scenario.population;
    population.enrolled_users = population.online_users + 2 * BATCH_SIZE;
    let times = Vec::from_iter(scenario.events.iter().map(|event| event.at_s));
    for _ in 0..times.len().min(2) {
        let event_s = times[rng.random_range(0..times.len())];
        let at_s = (event_s - f64::from(rng.random_range(20..400)) / 1e3).max(0.0);
        // The second takes the users whom the first has left.
        for (count, delay_s) in [(BATCH_SIZE, 0.0), (2 * BATCH_SIZE, 0.02)] {
            let action = EventAction::ApplyBatch { count };
            scenario.events.push(Event { at_s: at_s + delay_s, repeat_every_s: None, action });
        }
    }
}
