//! Finds the sites that have no service, for the quality history.

use std::time::{Duration, Instant};

use jiff::Timestamp;
use quayvox_protocol::distribution::STATUS_TIMEOUT;
use quayvox_routing::{Role, Topology};

use super::SoftState;

const MAX_CALL_INTERVAL: Duration = Duration::from_secs(1);

impl SoftState {
    /// Returns whether relays have had the time to report since this node started, or was paused.
    pub fn has_settled(&self) -> bool {
        self.observed_times.is_some_and(|(first, last)| last - first >= STATUS_TIMEOUT)
    }

    pub fn record_outages(&mut self, now: Instant, time: Timestamp, topology: &Topology) {
        let continued = self.observed_times.filter(|(_, last)| now - *last < MAX_CALL_INTERVAL);
        let started_at = continued.map_or(now, |(first, _)| first);
        self.observed_times = Some((started_at, now));
        if !self.has_settled() {
            return;
        }
        for &site in topology.sites.keys() {
            let relays = topology.iter_nodes(Role::Relay).filter(|relay| relay.site == site);
            let is_reachable = relays.map(|relay| self.relays.contains_key(&relay.id)).max();
            let has_fallback = || {
                let mut sessions = self.sessions.values();
                sessions
                    .any(|session| session.site == site && self.relays.contains_key(&session.relay))
            };
            if is_reachable == Some(false) && !has_fallback() {
                self.quality.record_outage(time, site);
            }
        }
    }
}
