//! When and where a headset that reaches no relay asks for a newer topology.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Node, Role, SiteId, Topology};

const FIRST_ROUND_DELAY: Duration = Duration::from_secs(2);
/// Replaces `FIRST_ROUND_DELAY` once a relay has answered. The cause is then more likely a congested
/// cell, which further handshakes would keep congested.
const OUTAGE_DELAY: Duration = Duration::from_secs(15);
const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(4);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(30);
const RELAYS_PER_ROUND: usize = 4;

pub(super) struct Discovery {
    next_round_at: LocalTime,
    asked_count: usize,
}

impl Discovery {
    pub fn new(now: LocalTime) -> Self {
        Self { next_round_at: now + FIRST_ROUND_DELAY, asked_count: 0 }
    }

    pub fn postpone_rounds(&mut self, now: LocalTime) {
        *self = Self { next_round_at: now + OUTAGE_DELAY, asked_count: 0 };
    }

    /// Returns the relays to ask, if a round is due. Those of `site` come first, and the interval
    /// grows with each pass through all relays.
    pub fn poll_round<'a>(
        &mut self,
        now: LocalTime,
        topology: &'a Topology,
        site: SiteId,
    ) -> Option<Vec<&'a Node>> {
        if now < self.next_round_at {
            return None;
        }
        let mut relays = Vec::from_iter(topology.iter_nodes(Role::Relay));
        relays.sort_by_key(|relay| relay.site != site);
        let relay_count = relays.len().max(1);
        let interval = MIN_ROUND_INTERVAL * (self.asked_count / relay_count + 1) as u32;
        self.next_round_at =
            now + interval.min(MAX_ROUND_INTERVAL).mul_f32(rand::random_range(0.8..1.2));
        relays.rotate_left(self.asked_count % relay_count);
        relays.truncate(RELAYS_PER_ROUND);
        self.asked_count += relays.len();
        Some(relays)
    }
}
