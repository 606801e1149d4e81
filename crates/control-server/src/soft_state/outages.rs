//! Finds the sites that have no service, for the quality history.

use std::time::{Duration, Instant};

use jiff::Timestamp;
use quayvox_protocol::distribution::STATUS_TIMEOUT;
use quayvox_routing::{Role, Topology};

use super::SoftState;

const MAX_CALL_INTERVAL: Duration = Duration::from_secs(1);

impl SoftState {
    pub fn record_outages(&mut self, now: Instant, time: Timestamp, topology: &Topology) {
        let continued = self.observed_times.filter(|(_, last)| now - *last < MAX_CALL_INTERVAL);
        let started_at = continued.map_or(now, |(first, _)| first);
        self.observed_times = Some((started_at, now));
        // Relays need this long to report to a node that has just started, or was paused.
        if now - started_at < STATUS_TIMEOUT {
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
