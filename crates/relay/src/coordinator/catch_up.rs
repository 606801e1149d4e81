//! Subscriptions between relays.
//!
//! A few *distributors* of each site get deltas from the control group, and the site's other relays
//! subscribe to them. Any relay that lags behind a peer also subscribes to that peer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::distribution::CatchUpRequest;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::TrunkMessage;
use quayvox_routing::{NodeId, Revision};

use super::outbox::Outbox;
use super::peers::{Peer, Peers, Scope};
use super::replica::Replica;
use crate::rate_limit::RateLimiter;

const DISTRIBUTOR_COUNT: usize = 2;
/// A distributor is replaced once its trunk has been down this long.
const DISTRIBUTOR_TIMEOUT: Duration = Duration::from_millis(500);
const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(10);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(8);
/// A peer's newer revision normally arrives from the usual source within this time.
const LAG_TOLERANCE: Duration = Duration::from_millis(50);
/// An idle spare's next batch arrives within this time.
const BATCHED_LAG_TOLERANCE: Duration = Duration::from_millis(1500);
/// A relay that is slow, and not cut off, would otherwise get each delta from every peer.
const MAX_SUBSCRIPTION_COUNT: usize = DISTRIBUTOR_COUNT + 1;
const REQUEST_TIMEOUT: Duration = Duration::from_millis(250);

pub(super) fn get_lag_tolerance(peers: &Peers) -> Duration {
    if peers.is_idle_spare { BATCHED_LAG_TOLERANCE } else { LAG_TOLERANCE }
}

struct Subscription {
    is_batched: bool,
    sent_revision: Option<Revision>,
    expires_at: LocalTime,
}

#[derive(Default)]
pub(super) struct CatchUp {
    local: NodeId,
    subscribers: BTreeMap<NodeId, Subscription>,
    /// Paces the updates of batched subscriptions. See `journal/spare-relays.md`.
    batch_limiter: RateLimiter<1, 4>,
    /// This relay's own subscriptions are batched.
    is_batched: bool,
    /// When this relay last sent a request on its present connection to each peer.
    requested_at: BTreeMap<NodeId, LocalTime>,
    /// Peers whose last update failed verification: they are faulty, or predate signatures.
    refused_peers: BTreeSet<NodeId>,
    /// A peer's revision that this relay must reach by the catch-up timer's deadline.
    awaited_revision: Option<Revision>,
}

impl CatchUp {
    pub fn new(local: NodeId) -> Self {
        Self { local, ..Self::default() }
    }

    pub fn remove_peer(&mut self, node: NodeId) {
        self.subscribers.remove(&node);
        self.requested_at.remove(&node);
        self.refused_peers.remove(&node);
    }

    /// Returns whether this changed the peer's state.
    pub fn set_peer_refused(&mut self, node: NodeId, is_refused: bool) -> bool {
        if is_refused { self.refused_peers.insert(node) } else { self.refused_peers.remove(&node) }
    }

    pub fn add_subscriber(
        &mut self,
        now: LocalTime,
        node: NodeId,
        request: CatchUpRequest,
        is_batched: bool,
    ) {
        let sent_revision = self.subscribers.get(&node).and_then(|existing| existing.sent_revision);
        let sent_revision = sent_revision.max(request.revision.map(Into::into));
        let expires_at = now + SUBSCRIPTION_DURATION;
        self.subscribers.insert(node, Subscription { is_batched, sent_revision, expires_at });
    }

    pub fn iter_subscribers(&self) -> impl Iterator<Item = NodeId> {
        self.subscribers.keys().copied()
    }

    /// Returns the time for the next call, if a batched subscription waits.
    pub fn update_subscribers(
        &mut self,
        now: LocalTime,
        replica: &Replica,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> Option<LocalTime> {
        let revision = replica.get_verified_revision()?;
        let batched_bases = Some(replica.get_head()?.topology.revision)..Some(revision);
        let mut is_batch_due = None;
        self.subscribers.retain(|_, subscription| now < subscription.expires_at);
        let mut updates = BTreeMap::new();
        for (node, Subscription { is_batched, sent_revision, .. }) in &mut self.subscribers {
            if *is_batched
                && batched_bases.contains(sent_revision)
                && !*is_batch_due.get_or_insert_with(|| self.batch_limiter.try_acquire(now))
            {
                continue;
            }
            if *sent_revision < Some(revision)
                && let Some(link) =
                    peers.by_node.get(node).and_then(|peer| peer.connection.as_ref())
            {
                let base = sent_revision.replace(revision);
                let update = updates.entry(base).or_insert_with(|| {
                    TrunkMessage::Update(replica.build_update(base)).into_bytes()
                });
                outbox.send_bulk_message(link.handshake.connection, update.clone());
            }
        }
        (is_batch_due == Some(false)).then(|| self.batch_limiter.get_retry_time())
    }

    /// Returns whether a wait for `peer_revision` has started. `revision` is this relay's.
    pub fn await_revision(&mut self, peer_revision: Revision, revision: Option<Revision>) -> bool {
        let is_started = self.awaited_revision.is_none() && Some(peer_revision) > revision;
        if is_started {
            self.awaited_revision = Some(peer_revision);
        }
        is_started
    }

    /// Subscribes to one peer that is ahead of `revision`: the one asked least recently, on this
    /// site if possible. Returns the time for the next call.
    pub fn request_missing_revisions(
        &mut self,
        now: LocalTime,
        revision: Option<Revision>,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> Option<LocalTime> {
        // A second remote source would send the same bytes over lines that may be slow.
        let has_remote_source = self.requested_at.iter().any(|(node, requested_at)| {
            now - *requested_at < SUBSCRIPTION_DURATION
                && self.can_serve(*node, peers)
                && peers.by_node.get(node).is_some_and(|peer| {
                    peer.scope == Some(Scope::Remote) && peer.state.revision > revision
                })
        });
        let may_use_remote = !has_remote_source && self.is_distributor(now, peers);
        let is_overdue = self.awaited_revision.take() > revision;
        let sources = peers.by_node.iter().filter(|(node, peer)| {
            peer.state.revision > revision
                && self.can_serve(**node, peers)
                && (may_use_remote || peer.scope != Some(Scope::Remote))
        });
        let (&node, peer) = sources.min_by_key(|(node, peer)| {
            (self.requested_at.get(node), peer.scope == Some(Scope::Remote), **node)
        })?;
        self.awaited_revision = peer.state.revision;
        let subscriptions = self.requested_at.iter().filter(|(node, requested_at)| {
            now - **requested_at < SUBSCRIPTION_DURATION && self.can_serve(**node, peers)
        });
        if is_overdue && subscriptions.count() < MAX_SUBSCRIPTION_COUNT {
            peers.send_message(
                node,
                TrunkMessage::CatchUp(self.start_subscription(now, node, revision)),
                outbox,
            );
        }
        Some(now + if is_overdue { REQUEST_TIMEOUT } else { get_lag_tolerance(peers) })
    }

    /// Returns the first working relays of this site. This relay always counts as working.
    fn iter_distributors<'a>(
        &'a self,
        now: LocalTime,
        peers: &'a Peers,
    ) -> impl Iterator<Item = NodeId> {
        let ranking = Some(peers.get_own_ranking()).filter(|ranking| ranking.contains(&self.local));
        let ranking = ranking.unwrap_or(std::slice::from_ref(&self.local));
        let is_up = move |peer: &Peer| match peer.scope {
            Some(_) => peer.state.is_up || now - peer.state_since < DISTRIBUTOR_TIMEOUT,
            None => peer.connection.is_some() || !peer.has_dial_failed,
        };
        let is_working = move |node: &NodeId| {
            *node == self.local
                || (peers.by_node.get(node).is_some_and(is_up)
                    && !self.refused_peers.contains(node))
        };
        ranking.iter().copied().filter(is_working).take(DISTRIBUTOR_COUNT)
    }

    pub fn is_distributor(&self, now: LocalTime, peers: &Peers) -> bool {
        self.iter_distributors(now, peers).any(|node| node == self.local)
    }

    pub fn renew_subscriptions(
        &mut self,
        now: LocalTime,
        revision: Option<Revision>,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        if std::mem::replace(&mut self.is_batched, peers.is_idle_spare) != peers.is_idle_spare {
            self.requested_at.clear();
        }
        let is_due = |node: &NodeId| {
            self.can_serve(*node, peers)
                && self.requested_at.get(node).is_none_or(|at| now - *at >= RENEWAL_INTERVAL)
        };
        let mut sources = Vec::from_iter(self.iter_distributors(now, peers));
        if self.is_batched
            && sources.len() > 1
            && sources.iter().all(|node| self.can_serve(*node, peers))
        {
            sources = vec![sources[self.local.0 as usize % sources.len()]];
        } else if peers.own_site.is_none() {
            // With no trunks, no heartbeat shows which peer has routes.
            sources = peers
                .by_node
                .iter()
                .filter(|(_, peer)| peer.is_needed)
                .map(|(node, _)| *node)
                .collect();
        }
        sources.retain(is_due);
        let create_message =
            if self.is_batched { TrunkMessage::BatchedCatchUp } else { TrunkMessage::CatchUp };
        for node in sources {
            peers.send_message(
                node,
                create_message(self.start_subscription(now, node, revision)),
                outbox,
            );
        }
    }

    fn start_subscription(
        &mut self,
        now: LocalTime,
        node: NodeId,
        revision: Option<Revision>,
    ) -> CatchUpRequest {
        self.requested_at.insert(node, now);
        CatchUpRequest { revision: revision.map(Into::into) }
    }

    /// A relay with no topology has no trunks, and so cannot tell whether a peer is up.
    fn can_serve(&self, node: NodeId, peers: &Peers) -> bool {
        let is_connected =
            |peer: &Peer| peer.connection.is_some() && (peer.state.is_up || peer.scope.is_none());
        peers.by_node.get(&node).is_some_and(is_connected) && !self.refused_peers.contains(&node)
    }
}
