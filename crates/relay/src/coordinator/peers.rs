//! The other relays, and the choice of those that this relay needs.
//!
//! A relay needs each relay of its own site, and two ingress relays of each other site. Any relay
//! can serve as an ingress, so each sender chooses by itself, with no agreement protocol.
//! An idle spare needs only the active relays of its site; see `journal/spare-relays.md`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::Hello;
use quayvox_protocol::trunk::TrunkMessage;
use quayvox_routing::{MIN_ACTIVE_RELAY_COUNT, NodeId, Role, SiteId, Topology};
use rustc_hash::FxHashMap;

use super::Handshake;
use super::backoff::Backoff;
use super::ingress::rank_ingresses;
use super::outbox::Outbox;
use crate::RelayConfig;
use crate::worker::{INGRESS_COUNT, IngressRank, TrunkState};

/// A trunk that was down this long gets a new connection, because the peer may have restarted, and
/// the old connection's retransmission timer has backed off.
const MIN_RECONNECT_THRESHOLD: Duration = Duration::from_secs(1);
/// The threshold grows with the number of peers, so that congestion causes no handshake storm.
const RECONNECT_THRESHOLD_PER_PEER: Duration = Duration::from_millis(60);
/// Congestion of a line may keep its trunks down this long.
pub(super) const MAX_CONGESTION_OUTAGE: Duration = Duration::from_secs(3);
/// How long a substitute ingress has to come up before the next one is tried.
const CANDIDATE_TIMEOUT: Duration = Duration::from_secs(5);
/// In a larger cluster, speech from other sites reaches a site's last relay up to 0.5 s later.
const MAX_REMOTE_SENDER_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scope {
    /// This relay's site.
    Mesh,
    Remote,
}

pub(super) struct PeerConnection {
    pub handshake: Handshake,
    pub hello: Hello,
    pub established_at: LocalTime,
    /// The trunk worker has this connection's keys.
    pub is_installed: bool,
    /// The connection has been through an outage longer than the reconnect threshold.
    pub is_stale: bool,
}

#[derive(Default)]
pub(super) struct Peer {
    pub address: Option<SocketAddr>,
    pub site: SiteId,
    /// `IngressRank::index`.
    pub rank: usize,
    /// `None` until the topology lists both relays.
    pub scope: Option<Scope>,
    pub connection: Option<Box<PeerConnection>>,
    /// The datagram link outlives the connection, so speech resumes as soon as a partition heals.
    pub state: TrunkState,
    /// The last change of `state.is_up`.
    pub state_since: LocalTime,
    pub is_needed: bool,
    /// The peer needs this relay.
    pub is_subscriber: bool,
    /// The presence table holds the peer's users.
    pub has_presence: bool,
    pub last_used_at: LocalTime,
    pub backoff: Backoff,
    pub is_dialing: bool,
    pub has_dial_failed: bool,
    pub is_line_limited: bool,
}

impl Peer {
    /// On a limited line, an outage is more likely congestion, which handshakes would prolong.
    pub fn extend_threshold(&self, threshold: Duration) -> Duration {
        threshold.max(MAX_CONGESTION_OUTAGE * self.is_line_limited.into())
    }

    pub fn needs_connection(&self, now: LocalTime, reconnect_threshold: Duration) -> bool {
        self.is_needed
            && self.connection.as_ref().is_none_or(|connection| {
                let down_since = self.state_since.max(connection.established_at);
                // With no topology no trunk is installed, so none comes up.
                let is_down = connection.is_installed && !self.state.is_up;
                connection.is_stale
                    || (is_down && now - down_since > self.extend_threshold(reconnect_threshold))
            })
    }

    pub fn is_healthy(&self) -> bool {
        self.state.is_up && self.state.readiness.accepts_ingress
    }
}

/// Numbers the connections to one relay, so that a datagram names the keys that open it.
#[derive(Default)]
pub(super) struct TrunkGenerations {
    last_allocated: u8,
    pub installed: u8,
}

impl TrunkGenerations {
    pub fn allocate_generation(&mut self) -> u8 {
        let next = self.last_allocated.wrapping_add(1);
        self.last_allocated = next.wrapping_add(u8::from(next == self.installed));
        self.last_allocated
    }
}

#[derive(Default)]
struct SiteRanking {
    relays: Vec<NodeId>,
    /// The relays from this index on are spares.
    active_count: usize,
    /// Since when the site has had fewer than `INGRESS_COUNT` healthy trunks.
    degraded_since: Option<LocalTime>,
    has_been_healthy: bool,
}

#[derive(Default)]
pub(super) struct Peers {
    pub own_site: Option<SiteId>,
    pub is_spare: bool,
    /// This relay is a spare that no headset and no other site uses.
    pub is_idle_spare: bool,
    /// In the whole cluster.
    pub relay_count: usize,
    seeds: Vec<NodeId>,
    pub by_node: FxHashMap<NodeId, Peer>,
    pub by_connection: FxHashMap<ConnectionId, NodeId>,
    pub trunk_generations: FxHashMap<NodeId, TrunkGenerations>,
    rankings: BTreeMap<SiteId, SiteRanking>,
    ingress_ranks: FxHashMap<NodeId, IngressRank>,
}

impl Peers {
    pub fn new(config: &RelayConfig) -> Self {
        let seeds = config.seed_relays.iter().map(|(node, _)| *node).collect();
        Self { seeds, relay_count: config.seed_relay_count, ..Self::default() }
    }

    /// Like `get_ranking` for this relay's site, with the seeds standing in for a missing topology.
    pub fn get_own_ranking(&self) -> &[NodeId] {
        self.own_site.map_or(&self.seeds, |site| self.get_ranking(site))
    }

    /// Drops `message` if `node` has no connection.
    pub fn send_message(&self, node: NodeId, message: TrunkMessage, outbox: &mut Outbox) {
        if let Some(connection) = self.by_node.get(&node).and_then(|peer| peer.connection.as_ref())
        {
            outbox.send_message(connection.handshake.connection, message.into_bytes());
        }
    }

    pub fn get_reconnect_threshold(&self) -> Duration {
        MIN_RECONNECT_THRESHOLD.max(RECONNECT_THRESHOLD_PER_PEER * self.by_node.len() as u32)
    }

    /// Unlike `get_ranking`, this ignores draining, which the forwarder learns from heartbeats.
    pub fn get_ingress_rank(&self, node: NodeId) -> IngressRank {
        self.ingress_ranks.get(&node).copied().unwrap_or_default()
    }

    /// Returns the relays of `site` in order of preference, this relay included.
    pub fn get_ranking(&self, site: SiteId) -> &[NodeId] {
        self.rankings.get(&site).map_or(&[], |ranking| &ranking.relays)
    }

    pub fn is_site_up(&self, site: SiteId) -> bool {
        self.get_ranking(site)
            .iter()
            .filter_map(|node| self.by_node.get(node))
            .any(|peer| peer.state.is_up)
    }

    /// Returns the other sites that have relays, none of them with a trunk that is up.
    pub fn iter_unreachable_sites(&self) -> impl Iterator<Item = SiteId> {
        self.rankings.keys().copied().filter(|&site| {
            Some(site) != self.own_site
                && !self.is_idle_spare
                && !self.get_ranking(site).is_empty()
                && !self.is_site_up(site)
        })
    }

    /// Returns the relays of this site whose trunk is down.
    pub fn iter_unreachable_mesh_peers(&self) -> impl Iterator<Item = NodeId> {
        let is_down =
            |peer: &Peer| peer.scope == Some(Scope::Mesh) && peer.is_needed && !peer.state.is_up;
        self.by_node.iter().filter(move |(_, peer)| is_down(peer)).map(|(node, _)| *node)
    }

    pub fn iter_bypassed_peers(&self) -> impl Iterator<Item = NodeId> {
        self.by_node.iter().filter(|(_, peer)| peer.state.detour.is_some()).map(|(node, _)| *node)
    }

    pub fn rank_relays(&mut self, topology: &Topology, own_node: NodeId) {
        let own_node = topology.nodes.get(&own_node);
        self.own_site = own_node.map(|node| node.site);
        self.rankings.values_mut().for_each(|ranking| ranking.relays.clear());
        self.ingress_ranks.clear();
        let Some(own_node) = own_node else { return };
        let own_relays = topology.rank_site_relays(own_node.site);
        let (own_active_relays, own_spares) = topology.partition_relays(own_node.site);
        self.is_spare = own_spares.contains(&own_node);
        self.relay_count = topology.iter_nodes(Role::Relay).count();
        for &site in topology.sites.keys() {
            let (active_relays, spares) = topology.partition_relays(site);
            let ranks = if site == own_node.site {
                let create_rank = |index| IngressRank { index, is_exclusive: false };
                own_relays.iter().map(|node| node.id).zip((0..).map(create_rank)).collect()
            } else {
                rank_ingresses(own_node, &own_active_relays, &active_relays, &spares)
            };
            let mut relays = Vec::from_iter(ranks.iter().map(|(node, _)| *node));
            self.ingress_ranks.extend(ranks);
            relays.sort_by_key(|node| topology.nodes[node].draining);
            let ranking = self.rankings.entry(site).or_default();
            (ranking.relays, ranking.active_count) = (relays, active_relays.len());
        }
    }

    /// Returns the relays to stay connected to, in id order.
    pub fn select_needed(&mut self, now: LocalTime, has_sessions: bool) -> Vec<NodeId> {
        let is_remote_sender = |peer: &Peer| {
            let is_new =
                |connection: &PeerConnection| now - connection.established_at < CANDIDATE_TIMEOUT;
            peer.scope == Some(Scope::Remote)
                && peer.is_subscriber
                && (peer.state.is_up || peer.connection.as_deref().is_some_and(is_new))
        };
        self.is_idle_spare =
            self.is_spare && !has_sessions && !self.by_node.values().any(is_remote_sender);
        let mut needed = match self.own_site.and_then(|site| self.rankings.get(&site)) {
            None => self.select_seeds(),
            Some(ranking) if self.is_idle_spare => ranking.relays[..ranking.active_count].to_vec(),
            Some(_) => self.select_mesh_and_ingresses(now),
        };
        needed.sort_unstable();
        needed.dedup();
        needed
    }

    /// Returns the active relays of other sites, unless they are too many. A relay that may have to
    /// take over its site needs a trunk from each, before their ingresses fail.
    pub fn select_remote_senders(&self) -> Vec<NodeId> {
        let remote = self.rankings.iter().filter(|(site, _)| Some(**site) != self.own_site);
        let relays =
            remote.flat_map(|(_, ranking)| ranking.relays.iter().take(ranking.active_count));
        Some(Vec::from_iter(relays.copied().take(MAX_REMOTE_SENDER_COUNT + 1)))
            .filter(|relays| relays.len() <= MAX_REMOTE_SENDER_COUNT)
            .unwrap_or_default()
    }

    /// Returns the first seeds, and one more for each that has failed.
    fn select_seeds(&self) -> Vec<NodeId> {
        let failed_count = self.by_node.values().filter(|peer| peer.has_dial_failed).count();
        self.seeds.iter().copied().take(MIN_ACTIVE_RELAY_COUNT + failed_count).collect()
    }

    fn select_mesh_and_ingresses(&mut self, now: LocalTime) -> Vec<NodeId> {
        let mut needed = Vec::new();
        for (site, ranking) in &mut self.rankings {
            if Some(*site) == self.own_site || ranking.relays.len() <= INGRESS_COUNT {
                needed.extend(&ranking.relays);
                continue;
            }
            let (preferred, substitutes) = ranking.relays.split_at(INGRESS_COUNT);
            let is_healthy = |node: &&NodeId| self.by_node.get(node).is_some_and(Peer::is_healthy);
            let healthy = ranking.relays.iter().filter(is_healthy).take(INGRESS_COUNT);
            needed.extend(preferred.iter().chain(healthy.clone()));
            if healthy.count() == INGRESS_COUNT {
                (ranking.degraded_since, ranking.has_been_healthy) = (None, true);
                continue;
            }
            let is_up =
                |node: &&NodeId| self.by_node.get(node).is_some_and(|peer| peer.state.is_up);
            needed.extend(ranking.relays.iter().filter(is_up).take(INGRESS_COUNT));
            // One substitute at a time, so that a partition does not cause a connection to every relay.
            let attempt_index = (now - *ranking.degraded_since.get_or_insert(now))
                .div_duration_f32(CANDIDATE_TIMEOUT) as usize;
            let has_failed = |node| self.by_node.get(node).is_some_and(|peer| peer.has_dial_failed);
            if ranking.has_been_healthy || preferred.iter().any(has_failed) {
                let mut candidates = substitutes.iter().filter(|node| !is_healthy(node)).cycle();
                needed.extend(candidates.nth(attempt_index % substitutes.len()));
                // If all active relays have failed, the site's headsets are on its first spare.
                if !preferred.iter().any(|node| is_up(&node)) {
                    needed.extend(ranking.relays.get(ranking.active_count));
                }
            }
        }
        needed
    }
}
