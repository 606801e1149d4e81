//! The other relays, and the choice of those that this relay needs.
//!
//! A relay needs each relay of its own site, and two ingress relays of each other site. Any relay
//! can serve as an ingress, so each sender chooses by itself, with no agreement protocol.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::Hello;
use quayvox_protocol::trunk::TrunkMessage;
use quayvox_routing::{NodeId, SiteId, Topology};
use rustc_hash::FxHashMap;

use super::Handshake;
use super::backoff::Backoff;
use super::ingress::rank_ingresses;
use super::outbox::Outbox;
use crate::worker::{INGRESS_COUNT, IngressRank, TrunkState};

/// A trunk that was down this long gets a new connection, because the peer may have restarted, and
/// the old connection's retransmission timer has backed off.
const MIN_RECONNECT_THRESHOLD: Duration = Duration::from_secs(1);
/// The threshold grows with the number of peers, so that congestion causes no handshake storm.
const RECONNECT_THRESHOLD_PER_PEER: Duration = Duration::from_millis(60);
/// How long a substitute ingress has to come up before the next one is tried.
const CANDIDATE_TIMEOUT: Duration = Duration::from_secs(5);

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
}

impl Peer {
    pub fn needs_connection(&self, now: LocalTime, reconnect_threshold: Duration) -> bool {
        self.is_needed
            && self.connection.as_ref().is_none_or(|connection| {
                let down_since = self.state_since.max(connection.established_at);
                connection.is_stale || (!self.state.is_up && now - down_since > reconnect_threshold)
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
    /// Since when the site has had fewer than `INGRESS_COUNT` healthy trunks.
    degraded_since: Option<LocalTime>,
    has_been_healthy: bool,
}

#[derive(Default)]
pub(super) struct Peers {
    pub own_site: Option<SiteId>,
    pub by_node: FxHashMap<NodeId, Peer>,
    pub by_connection: FxHashMap<ConnectionId, NodeId>,
    pub trunk_generations: FxHashMap<NodeId, TrunkGenerations>,
    rankings: BTreeMap<SiteId, SiteRanking>,
    ingress_ranks: FxHashMap<NodeId, IngressRank>,
}

impl Peers {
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
        self.by_node.iter().filter(|(_, peer)| peer.state.is_bypassed).map(|(node, _)| *node)
    }

    pub fn rank_relays(&mut self, topology: &Topology, own_node: NodeId) {
        let own_node = topology.nodes.get(&own_node);
        self.own_site = own_node.map(|node| node.site);
        self.rankings.values_mut().for_each(|ranking| ranking.relays.clear());
        self.ingress_ranks.clear();
        let Some(own_node) = own_node else { return };
        let own_relays = topology.rank_relays(own_node.site, own_node.site.0.into());
        for &site in topology.sites.keys() {
            let ranks = if site == own_node.site {
                let create_rank = |index| IngressRank { index, is_exclusive: false };
                own_relays.iter().map(|node| node.id).zip((0..).map(create_rank)).collect()
            } else {
                let remote_relays = Vec::from_iter(topology.iter_site_relays(site));
                rank_ingresses(own_node, &own_relays, &remote_relays)
            };
            let mut relays = Vec::from_iter(ranks.iter().map(|(node, _)| *node));
            self.ingress_ranks.extend(ranks);
            relays.sort_by_key(|node| topology.nodes[node].draining);
            self.rankings.entry(site).or_default().relays = relays;
        }
    }

    /// Returns the relays to stay connected to, in id order.
    pub fn select_needed(&mut self, now: LocalTime) -> Vec<NodeId> {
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
            }
        }
        needed.sort_unstable();
        needed.dedup();
        needed
    }
}
