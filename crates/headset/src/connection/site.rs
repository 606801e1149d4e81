//! Which site's relays to use: the rendezvous order, fallback, and discovery of the nearest site.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::access::Alert;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Node, NodeId, Role, SiteId, Topology};

use super::{Connections, RelaySession};
use crate::outputs::Outputs;
use crate::{Event, HeadsetConfig};

/// A best round trip above this means that the relay is behind a WAN link.
const REMOTE_ROUND_TRIP: Duration = Duration::from_millis(10);
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(300);
const FIRST_HOME_PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// An alert that is still unlogged at this age may not have left its site.
const ALERT_LOG_TIMEOUT_MS: u64 = 2000;
/// A logged alert that is still open at this age may have reached no dispatcher.
const ALERT_ACKNOWLEDGEMENT_TIMEOUT_MS: u64 = 12_000;
const MAX_ALERT_DISCOVERY_DELAY: Duration = Duration::from_secs(55);
/// While the user's alert is open, and either overdue or behind a remote or isolated primary.
const ALERT_DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct SiteSelector {
    pub topology: Arc<Topology>,
    /// The site where the headset is.
    pub site: SiteId,
    /// The site of the primary relay.
    pub serving_site: SiteId,
    /// The relays of `site` that are not draining, in rendezvous order.
    pub ranked_relays: Vec<NodeId>,
    /// All relays in order of preference. Draining ones are included, because the headset may have
    /// missed the end of a drain.
    pub all_relays: Vec<NodeId>,
    /// The relays of `site` that are not spares.
    pub active_relay_count: u32,
    /// The relays of other sites that discovery has yet to measure.
    pub discovery_queue: Vec<NodeId>,
    /// `None` if discovery is off.
    next_discovery_at: Option<LocalTime>,
    /// Replaces `next_discovery_at` if no relay of a site answers. The interval doubles with each
    /// consecutive failure.
    discovery_retry_at: LocalTime,
    discovery_retry_interval: Duration,
    /// No relay of some site has answered since the latest discovery began.
    has_discovery_failed: bool,
    next_alert_discovery_at: LocalTime,
    /// The configured site, which the headset prefers whenever it is near.
    home_site: SiteId,
    /// When discovery last left `home_site`, and when it measures that site again.
    left_home_at: LocalTime,
    next_home_probe_at: LocalTime,
    is_fallback: bool,
    rendezvous_key: u64,
}

impl SiteSelector {
    pub fn new(config: &HeadsetConfig) -> Self {
        let mut selector = Self {
            topology: config.topology.clone(),
            site: config.site,
            serving_site: config.site,
            ranked_relays: Vec::new(),
            all_relays: Vec::new(),
            active_relay_count: 0,
            discovery_queue: Vec::new(),
            next_discovery_at: config.discovers_site.then(LocalTime::default),
            discovery_retry_at: LocalTime::default(),
            discovery_retry_interval: FIRST_HOME_PROBE_INTERVAL,
            has_discovery_failed: false,
            next_alert_discovery_at: LocalTime::default(),
            home_site: config.site,
            left_home_at: LocalTime::default(),
            next_home_probe_at: LocalTime::default(),
            is_fallback: false,
            rendezvous_key: config.user.0.into(),
        };
        selector.set_topology(config.topology.clone());
        selector
    }

    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        // A removed site is replaced by the one that serves the headset, or by any with a relay.
        let relay_sites = topology.iter_nodes(Role::Relay).map(|relay| relay.site);
        let mut candidates = [self.site, self.serving_site].into_iter().chain(relay_sites);
        let site = candidates.find(|site| topology.sites.contains_key(site)).unwrap_or(self.site);
        drop(candidates);
        if !topology.sites.contains_key(&self.home_site) {
            self.home_site = site;
        }
        self.topology = topology;
        self.set_site(site);
    }

    fn set_site(&mut self, site: SiteId) {
        self.site = site;
        // With an older revision, the next attachment gets the slice for `site`.
        if self.topology.sites.get(&site).is_some_and(|site| site.is_partial) {
            let version = &mut Arc::make_mut(&mut self.topology).revision.version;
            version.0 = version.0.saturating_sub(1);
        }
        self.ranked_relays = self.rank_relays(site);
        self.active_relay_count = self.topology.partition_relays(site).0.len() as u32;
        let draining = self.topology.iter_nodes(Role::Relay).filter(|relay| relay.draining);
        let (local, remote): (Vec<_>, Vec<_>) = draining.partition(|relay| relay.site == site);
        let draining = local.into_iter().chain(remote).map(|relay| relay.id);
        let relays = self.ranked_relays.iter().copied().chain(self.iter_other_sites().flatten());
        self.all_relays = relays.chain(draining).collect();
    }

    pub fn rank_relays(&self, site: SiteId) -> Vec<NodeId> {
        let relays = self.topology.rank_relays(site, self.rendezvous_key);
        relays.iter().filter(|node| !node.draining).map(|node| node.id).collect()
    }

    pub fn get_rank(&self, node: NodeId) -> usize {
        self.ranked_relays.iter().position(|ranked| *ranked == node).unwrap_or(usize::MAX)
    }

    /// Returns the ranked relays of each other site. All headsets of a site get the same order of
    /// sites, so a crew falls back together.
    fn iter_other_sites(&self) -> impl Iterator<Item = Vec<NodeId>> {
        let sites = &self.topology.sites;
        let rotated = sites.range(self.site..).chain(sites.range(..self.site));
        rotated.filter(|(site, _)| **site != self.site).map(|(site, _)| self.rank_relays(*site))
    }

    /// Yields the relays of other sites that are not draining, in order of preference.
    pub fn iter_fallback_relays(&self) -> impl Iterator<Item = NodeId> {
        let relays = self.all_relays[self.ranked_relays.len()..].iter().copied();
        relays.take_while(|node| !self.topology.nodes[node].draining)
    }

    /// Returns whether the loss of one room would take both `first` and `second`.
    pub fn share_room(&self, first: Option<NodeId>, second: NodeId) -> bool {
        let get_room = |node| Some(self.topology.nodes.get(&node)?.get_room_key());
        first.and_then(get_room) == get_room(second)
    }

    pub fn find_relay(&self, address: SocketAddr) -> Option<&Node> {
        let get_key = |address: SocketAddr| (address.ip().to_canonical(), address.port());
        let mut relays = self.topology.iter_nodes(Role::Relay);
        relays.find(|relay| get_key(relay.address) == get_key(address))
    }

    /// Continues the discovery of the site of `failed_relay` with the next relay.
    pub fn queue_next_discovery(&mut self, failed_relay: NodeId) {
        let Some(failed) = self.topology.nodes.get(&failed_relay) else { return };
        let relays = self.rank_relays(failed.site).into_iter();
        match relays.skip_while(|relay| *relay != failed_relay).nth(1) {
            Some(relay) => self.discovery_queue.push(relay),
            None => {
                self.has_discovery_failed = true;
                self.next_discovery_at =
                    self.next_discovery_at.map(|time| time.min(self.discovery_retry_at))
            }
        }
    }

    fn queue_other_sites(&mut self) {
        self.discovery_queue =
            self.iter_other_sites().filter_map(|relays| relays.first().copied()).collect();
    }

    /// Reports a change of site or fallback state. Returns whether `serving_site` changed.
    pub fn set_serving_site(&mut self, site: SiteId, outputs: &mut Outputs) -> bool {
        let is_fallback = site != self.site;
        let is_changed = site != self.serving_site;
        if is_changed || is_fallback != self.is_fallback {
            (self.serving_site, self.is_fallback) = (site, is_fallback);
            outputs.emit_event(Event::SiteChanged { site, is_fallback });
            if is_fallback {
                outputs.play_cue(Cue::SiteFallback);
            }
        }
        is_changed
    }
}

impl Connections {
    /// If the primary seems remote, measures the other sites and moves to one that is local. A lower
    /// round trip alone proves nothing, because the Wi-Fi delay may have changed in between.
    pub(super) fn discover_site(&mut self, now: LocalTime) {
        if self.sites.site != self.sites.home_site {
            self.probe_home_site(now);
        }
        let (Some(next_discovery_at), Some(primary)) =
            (self.sites.next_discovery_at, self.get_primary())
        else {
            return;
        };
        let Some(current) = get_round_trip(primary).filter(|time| *time > REMOTE_ROUND_TRIP) else {
            return;
        };
        let nearer = self.iter_active().find(|session| {
            session.site != primary.site
                && get_recent_round_trip(session)
                    .is_some_and(|time| time < REMOTE_ROUND_TRIP.min(current / 2))
        });
        if let Some(site) = nearer.map(|session| session.site) {
            if self.sites.site == self.sites.home_site {
                self.sites.left_home_at = now;
                self.sites.next_home_probe_at = now + FIRST_HOME_PROBE_INTERVAL;
            }
            self.sites.set_site(site);
            self.sites.discovery_queue.clear();
            self.sites.next_discovery_at = Some(now);
            self.sites.has_discovery_failed = false;
        } else if now >= next_discovery_at {
            self.sites.next_discovery_at = Some(now + DISCOVERY_INTERVAL);
            if !std::mem::take(&mut self.sites.has_discovery_failed) {
                self.sites.discovery_retry_interval = FIRST_HOME_PROBE_INTERVAL;
            }
            let interval = (self.sites.discovery_retry_interval * 2).min(DISCOVERY_INTERVAL);
            (self.sites.discovery_retry_at, self.sites.discovery_retry_interval) =
                (now + interval, interval);
            self.sites.queue_other_sites();
        }
    }

    /// Prepares an offer of the user's own open `alert`, so that it reaches the local dispatchers.
    pub fn locate_alert(&mut self, now: LocalTime, alert: &mut Alert) {
        let Some(primary) = self.get_primary() else { return };
        let round_trip = self.sites.next_discovery_at.and(get_round_trip(primary));
        // A visitor whose home site is cut off cannot tell that from a fallback to a near site.
        if primary.site != self.sites.site
            && round_trip.is_some_and(|time| time < REMOTE_ROUND_TRIP)
        {
            alert.later_sites.push(primary.site.0);
        }
        // A session of a discovery gets the alert too.
        let is_overdue = !alert.is_logged && alert.age_ms >= ALERT_LOG_TIMEOUT_MS;
        if is_overdue
            || primary.is_isolated
            || round_trip.is_some_and(|time| time > REMOTE_ROUND_TRIP)
        {
            self.start_alert_discovery(now, Duration::ZERO);
        } else if alert.age_ms >= ALERT_ACKNOWLEDGEMENT_TIMEOUT_MS {
            // The majority that logged it may be cut off from each dispatcher.
            let delay = Duration::from_millis(alert.age_ms / 2).min(MAX_ALERT_DISCOVERY_DELAY);
            self.start_alert_discovery(now, delay);
        }
    }

    /// Returns the site of the primary relay, if that is near.
    pub fn find_near_site(&self) -> Option<SiteId> {
        let primary = self.sites.next_discovery_at.and(self.get_primary())?;
        (get_recent_round_trip(primary)? < REMOTE_ROUND_TRIP).then_some(primary.site)
    }

    /// Lets a dispatcher behind an isolated relay exchange alerts with the other sites.
    pub fn poll_remote_alerts(&mut self, now: LocalTime) {
        if self.is_primary_isolated() {
            self.start_alert_discovery(now, Duration::ZERO);
        }
    }

    pub(super) fn is_primary_isolated(&self) -> bool {
        self.get_primary().is_some_and(|primary| primary.is_isolated)
    }

    /// `delay` extends `ALERT_DISCOVERY_INTERVAL`.
    fn start_alert_discovery(&mut self, now: LocalTime, delay: Duration) {
        if now >= self.sites.next_alert_discovery_at + delay
            && self.sites.discovery_queue.is_empty()
        {
            self.sites.next_alert_discovery_at = now + ALERT_DISCOVERY_INTERVAL;
            self.sites.queue_other_sites();
        }
    }

    /// Returns to the home site if it is near: it may have been down or slow when discovery left it.
    /// The interval between probes doubles, up to `DISCOVERY_INTERVAL`.
    fn probe_home_site(&mut self, now: LocalTime) {
        let sites = &mut self.sites;
        // An older session's best round trip may predate a move of the headset.
        let home_sessions = self.sessions.iter().filter(|session| {
            !session.is_dormant
                && session.site == sites.home_site
                && session.attached_at > sites.left_home_at
        });
        if home_sessions.filter_map(get_recent_round_trip).any(|time| time < REMOTE_ROUND_TRIP) {
            sites.set_site(sites.home_site);
        } else if now >= sites.next_home_probe_at {
            sites.next_home_probe_at = now + (now - sites.left_home_at).min(DISCOVERY_INTERVAL);
            sites.discovery_queue.extend(sites.rank_relays(sites.home_site).first());
        }
    }
}

/// The best round trip of a session that was dormant may predate a move of the headset.
fn get_recent_round_trip(session: &RelaySession) -> Option<Duration> {
    let recent = session.path.get_recent_round_trip();
    get_round_trip(session)
        .map(|best| if session.connected_at < session.attached_at { recent } else { best })
}

fn get_round_trip(session: &RelaySession) -> Option<Duration> {
    session.link.clock.get_best_round_trip().filter(|_| session.path.is_synchronized())
}
