//! Makes the emergencies of a small random scenario escalate during its faults.

use rand::RngExt;

use super::{Event, EventAction, Scenario, UserEvent};
use crate::random::create_rng;

/// One seed in this many has escalations.
const ESCALATION_PERIOD: u32 = 4;

/// It has its own generator, so that a seed's other draws do not depend on it. The random faults last
/// `fault_phase_s`.
pub(super) fn add_escalations(scenario: &mut Scenario, fault_phase_s: f64) {
    let rng = &mut create_rng(scenario.seed, "escalations", 0);
    if rng.random_ratio(1, ESCALATION_PERIOD) {
        scenario.cluster.escalation_timeout_s = rng.random_range(1..=3);
        // No one acknowledges these.
        let users = UserEvent { site: None, count: 2, over_s: fault_phase_s / 2.0, for_s: 600.0 };
        let (at_s, action) = (fault_phase_s / 2.0, EventAction::RaiseEmergencies(users));
        scenario.events.push(Event { at_s, repeat_every_s: None, action });
    }
}
