//! Revisions between relays.
//!
//! A few *distributors* of each site get deltas from the control group, and the site's other relays
//! subscribe to them. Any relay that lags behind a peer also subscribes to that peer.

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::distribution::{CatchUpRequest, DeltaLog, Update};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::TrunkMessage;
use quayvox_routing::{NodeId, Revision};

use super::Coordinator;
use super::peers::{Peer, Scope};
use super::timers::Timer;
use crate::worker::TrunkState;

const DISTRIBUTOR_COUNT: usize = 2;
/// A distributor is replaced once its trunk has been down this long.
const DISTRIBUTOR_TIMEOUT: Duration = Duration::from_millis(500);
const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(10);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(8);
/// A peer's newer revision normally arrives from the usual source within this time.
const LAG_TOLERANCE: Duration = Duration::from_millis(50);
/// A relay that is slow, and not cut off, would otherwise get each delta from every peer.
const MAX_SUBSCRIPTION_COUNT: usize = DISTRIBUTOR_COUNT + 1;
const REQUEST_TIMEOUT: Duration = Duration::from_millis(250);

struct Subscription {
    sent_revision: Option<Revision>,
    expires_at: LocalTime,
}

#[derive(Default)]
pub(super) struct CatchUp {
    log: DeltaLog,
    subscribers: BTreeMap<NodeId, Subscription>,
    /// When this relay last sent a request on its present connection to each peer.
    requested_at: BTreeMap<NodeId, LocalTime>,
    /// A peer's revision that this relay must reach by the catch-up timer's deadline.
    awaited_revision: Option<Revision>,
}

impl CatchUp {
    pub fn remove_peer(&mut self, node: NodeId) {
        self.subscribers.remove(&node);
        self.requested_at.remove(&node);
    }
}

impl Coordinator {
    /// Takes an update from any source, and passes it to the subscribers.
    pub(super) fn apply_update(&mut self, now: LocalTime, update: &Update) {
        if update
            .snapshot
            .as_ref()
            .is_some_and(|encoded| self.replica.receive_snapshot(now, encoded))
        {
            self.catch_up.log = DeltaLog::default();
            self.release_deltas(now);
        }
        let deferred_count = self.replica.deferred.len();
        for delta in self.replica.receive_deltas(&update.deltas) {
            self.catch_up.log.push(delta);
        }
        if self.replica.deferred.len() > deferred_count {
            self.schedule_release(now, deferred_count);
        }
    }

    pub(super) fn serve_catch_up(&mut self, now: LocalTime, node: NodeId, request: CatchUpRequest) {
        let sent_revision =
            self.catch_up.subscribers.get(&node).and_then(|existing| existing.sent_revision);
        let sent_revision = sent_revision.max(request.revision.map(Into::into));
        self.catch_up
            .subscribers
            .insert(node, Subscription { sent_revision, expires_at: now + SUBSCRIPTION_DURATION });
        self.update_subscribers(now);
    }

    /// Returns an empty update if this relay holds nothing newer than `base`.
    pub(super) fn build_update(&self, base: Option<Revision>) -> Update {
        let head = self.replica.head.as_ref().filter(|head| base < Some(head.revision));
        head.map(|head| self.catch_up.log.build_update(base, head)).unwrap_or_default()
    }

    pub(super) fn update_subscribers(&mut self, now: LocalTime) {
        let Some(head) = &self.replica.head else { return };
        self.catch_up.subscribers.retain(|_, subscription| now < subscription.expires_at);
        for (node, Subscription { sent_revision, .. }) in &mut self.catch_up.subscribers {
            if *sent_revision < Some(head.revision)
                && let Some(connection) =
                    self.peers.by_node.get(node).and_then(|peer| peer.connection.as_ref())
            {
                let update =
                    self.catch_up.log.build_update(sent_revision.replace(head.revision), head);
                self.outbox.send_message(
                    connection.handshake.connection,
                    TrunkMessage::Update(update).into_bytes(),
                );
            }
        }
    }

    pub(super) fn observe_peer_revision(&mut self, now: LocalTime, state: TrunkState) {
        let Some(revision) = state.revision else { return };
        self.observe_revision(now, revision, state.readiness.is_current);
        if self.catch_up.awaited_revision.is_none() && Some(revision) > self.replica.get_revision()
        {
            self.catch_up.awaited_revision = Some(revision);
            if self.readiness.is_current {
                self.timers.schedule(Timer::CatchUp, now + LAG_TOLERANCE);
            } else {
                self.request_missing_revisions(now);
            }
        }
    }

    pub(super) fn observe_revision(
        &mut self,
        now: LocalTime,
        revision: Revision,
        is_node_current: bool,
    ) {
        self.replica.observe_revision(revision, is_node_current);
        if !self.readiness.is_current && self.replica.is_current() {
            self.update_readiness(now);
        }
    }

    /// Subscribes to one peer that is ahead: the one asked least recently, on this site if possible.
    pub(super) fn request_missing_revisions(&mut self, now: LocalTime) {
        let revision = self.replica.get_revision();
        let may_use_remote = self.is_distributor(now);
        let sources = self.peers.by_node.iter().filter(|(_, peer)| {
            can_serve(peer)
                && peer.state.revision > revision
                && (may_use_remote || peer.scope != Some(Scope::Remote))
        });
        let source = sources.min_by_key(|(node, peer)| {
            (self.catch_up.requested_at.get(node), peer.scope == Some(Scope::Remote), **node)
        });
        let is_overdue = self.catch_up.awaited_revision.take() > revision;
        let Some((&node, peer)) = source else { return };
        self.catch_up.awaited_revision = peer.state.revision;
        let subscription_count = self
            .catch_up
            .requested_at
            .iter()
            .filter(|(node, at)| {
                now - **at < SUBSCRIPTION_DURATION
                    && self.peers.by_node.get(node).is_some_and(can_serve)
            })
            .count();
        if is_overdue && subscription_count < MAX_SUBSCRIPTION_COUNT {
            self.subscribe_to_peer(now, node);
        }
        self.timers.schedule(
            Timer::CatchUp,
            now + if is_overdue { REQUEST_TIMEOUT } else { LAG_TOLERANCE },
        );
    }

    /// Returns the first working relays of this site. This relay always counts as working.
    fn iter_distributors(&self, now: LocalTime) -> impl Iterator<Item = NodeId> {
        let ranking = self
            .peers
            .own_site
            .map_or(std::slice::from_ref(&self.config.node), |site| self.peers.get_ranking(site));
        let is_working = move |node: &NodeId| {
            *node == self.config.node
                || self.peers.by_node.get(node).is_some_and(|peer| {
                    peer.state.is_up || now - peer.state_since < DISTRIBUTOR_TIMEOUT
                })
        };
        ranking.iter().copied().filter(is_working).take(DISTRIBUTOR_COUNT)
    }

    pub(super) fn is_distributor(&self, now: LocalTime) -> bool {
        self.iter_distributors(now).any(|node| node == self.config.node)
    }

    pub(super) fn renew_subscriptions(&mut self, now: LocalTime) {
        let is_due = |node: &NodeId| {
            self.peers.by_node.get(node).is_some_and(can_serve)
                && self
                    .catch_up
                    .requested_at
                    .get(node)
                    .is_none_or(|at| now - *at >= RENEWAL_INTERVAL)
        };
        for node in self.iter_distributors(now).filter(is_due).collect::<Vec<_>>() {
            self.subscribe_to_peer(now, node);
        }
    }

    fn subscribe_to_peer(&mut self, now: LocalTime, node: NodeId) {
        self.catch_up.requested_at.insert(node, now);
        let request = CatchUpRequest { revision: self.replica.get_revision().map(Into::into) };
        self.send_to_peer(node, TrunkMessage::CatchUp(request));
    }
}

/// A relay with no topology has no trunks, and so cannot tell whether a peer is up.
fn can_serve(peer: &Peer) -> bool {
    peer.connection.is_some() && (peer.state.is_up || peer.scope.is_none())
}
