//! Connections to the control nodes, and subscriptions to their deltas.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::distribution::{
    CatchUpRequest, ControlStatus, ControlToRelay, RelayToControl, STATUS_INTERVAL, STATUS_TIMEOUT,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand};
use quayvox_protocol::trunk::envelope::DecodeEnvelopeError;
use quayvox_routing::{NodeId, Revision, Role, compute_rendezvous_score};

use super::Coordinator;
use super::backoff::Backoff;
use super::deferral::MAX_DEFERRAL;

/// A relay that is behind subscribes to one more node per this interval, so that it does not
/// receive a whole snapshot from each.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection that has been silent this long yields to a new one.
const STALE_THRESHOLD: Duration = STATUS_INTERVAL.saturating_add(Duration::from_millis(500));

const DELTA_SOURCE_COUNT: usize = 2;
/// A relay that is behind a control node, and receives nothing for this long, subscribes to it.
const STALL_TIMEOUT: Duration = MAX_DEFERRAL.saturating_add(Duration::from_millis(150));
const MEMBER_STALL_TIMEOUT: Duration = Duration::from_secs(10);
const FALLBACK_DURATION: Duration = Duration::from_secs(5);
/// The silence after which a relay of a large site, other than a distributor, reconnects. An
/// overloaded control node is silent too, and must not get a handshake from every relay.
const MEMBER_RECONNECT_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_SMALL_SITE_SIZE: usize = 4;

struct Control {
    address: SocketAddr,
    connection: Option<ControlConnection>,
    backoff: Backoff,
}

struct ControlConnection {
    id: ConnectionId,
    last_received: LocalTime,
    /// After this much silence, the relay tries to open another connection.
    timeout: Duration,
    /// `None` unless the node is current.
    revision: Option<Revision>,
    is_subscribed: bool,
    fallback_until: LocalTime,
}

#[derive(Default)]
pub(super) struct Controls {
    nodes: BTreeMap<NodeId, Control>,
    next_catch_up_at: LocalTime,
    /// Since when the relay has been behind a control node, and the revision that it holds.
    lagging_since: Option<(LocalTime, Option<Revision>)>,
}

impl Controls {
    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.nodes.values().filter_map(|control| Some(control.connection.as_ref()?.id))
    }

    fn iter_connections_mut(&mut self) -> impl Iterator<Item = &mut ControlConnection> {
        self.nodes.values_mut().filter_map(|control| control.connection.as_mut())
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        for control in self.nodes.values_mut() {
            let closed = control.connection.take_if(|connection| connection.id == id);
            // A restarted node resets its old connections, and may be waiting for this relay's report.
            if closed.is_some_and(|connection| connection.revision.is_some()) {
                control.backoff = Backoff::default();
            }
        }
    }

    /// Called when a partition may have healed.
    pub fn expedite_reconnection(&mut self) {
        self.nodes.values_mut().for_each(|control| control.backoff.shorten_delay());
    }
}

impl Coordinator {
    pub(super) fn update_control_addresses(&mut self) {
        let addresses = match &self.snapshot {
            Some(snapshot) => snapshot
                .topology
                .iter_nodes(Role::Control)
                .map(|node| (node.id, node.address))
                .collect(),
            None => Vec::new(),
        };
        // An old disk may list only control nodes that have been replaced.
        let seeds =
            self.config.seed_controls.iter().copied().filter(|_| !self.replica.is_current());
        let mut previous = std::mem::take(&mut self.controls.nodes);
        for (node, address) in BTreeMap::from_iter(seeds.chain(addresses)) {
            let control = previous.remove(&node).unwrap_or(Control {
                address,
                connection: None,
                backoff: Backoff::default(),
            });
            self.controls.nodes.insert(node, Control { address, ..control });
        }
        for connection in previous.into_values().filter_map(|control| control.connection) {
            self.outbox.close_connection(connection.id);
        }
    }

    pub(super) fn maintain_controls(&mut self, now: LocalTime) {
        let min_timeout =
            if self.is_large_site_member(now) { MEMBER_RECONNECT_TIMEOUT } else { STATUS_TIMEOUT };
        for (&node, control) in &mut self.controls.nodes {
            let is_silent = control.connection.as_ref().is_none_or(|connection| {
                now - connection.last_received > connection.timeout.max(min_timeout)
            });
            if is_silent && control.backoff.try_attempt(now) {
                let command = TransportCommand::Connect {
                    peer: Identity::Control(node),
                    address: control.address,
                };
                self.outbox.transport.push_back(command);
            }
        }
        self.update_control_subscriptions(now);
        self.send_periodic_status(now);
    }

    pub(super) fn accept_control(&mut self, now: LocalTime, node: NodeId, id: ConnectionId) {
        let control = self.controls.nodes.get_mut(&node).filter(|control| {
            control
                .connection
                .as_ref()
                .is_none_or(|existing| now - existing.last_received > STALE_THRESHOLD)
        });
        let Some(control) = control else { return self.outbox.close_connection(id) };
        // The old connection may have been silent because a snapshot was crossing a slow link.
        let timeout =
            control.connection.as_ref().map_or(STATUS_TIMEOUT, |replaced| replaced.timeout * 2);
        let connection = ControlConnection {
            id,
            last_received: now,
            timeout,
            revision: None,
            is_subscribed: false,
            fallback_until: now,
        };
        if let Some(replaced) = control.connection.replace(connection) {
            self.outbox.close_connection(replaced.id);
        }
        self.send_complete_report(now, id);
    }

    /// Returns whether this is one of the many relays that leave the control group to distributors.
    fn is_large_site_member(&self, now: LocalTime) -> bool {
        let site_size = self.peers.own_site.map_or(0, |site| self.peers.get_ranking(site).len());
        site_size > MAX_SMALL_SITE_SIZE && !self.is_distributor(now)
    }

    /// Returns the connections from which this relay normally takes deltas.
    fn select_delta_sources(&self, now: LocalTime) -> Vec<ConnectionId> {
        if !self.is_distributor(now) {
            return Vec::new();
        }
        let get_site = |node| Some(self.snapshot.as_ref()?.topology.nodes.get(node)?.site);
        let candidates = self.controls.nodes.iter().filter_map(|(node, control)| {
            let connection =
                control.connection.as_ref().filter(|connection| connection.revision.is_some())?;
            let is_silent = now - connection.last_received > STATUS_TIMEOUT;
            let score = compute_rendezvous_score(self.config.node.0.into(), *node);
            Some((is_silent, get_site(node) != self.peers.own_site, score, connection.id))
        });
        BTreeSet::from_iter(candidates)
            .into_iter()
            .take(DELTA_SOURCE_COUNT)
            .map(|(.., id)| id)
            .collect()
    }

    fn update_control_subscriptions(&mut self, now: LocalTime) {
        let revision = self.replica.get_revision();
        let sources = self.select_delta_sources(now);
        let newest =
            self.controls.iter_connections_mut().filter_map(|connection| connection.revision).max();
        if newest <= revision
            || self.controls.lagging_since.is_none_or(|(_, held)| held != revision)
        {
            self.controls.lagging_since = (newest > revision).then_some((now, revision));
        }
        let stall_timeout =
            if self.is_large_site_member(now) { MEMBER_STALL_TIMEOUT } else { STALL_TIMEOUT };
        let is_stalled =
            self.controls.lagging_since.is_some_and(|(since, _)| now - since >= stall_timeout);

        let mut next_catch_up_at = self.controls.next_catch_up_at;
        for connection in self.controls.iter_connections_mut() {
            let is_behind = connection.revision > revision;
            if is_behind && is_stalled && now >= next_catch_up_at {
                connection.fallback_until = now + FALLBACK_DURATION;
            }
            let is_needed = sources.contains(&connection.id) || now < connection.fallback_until;
            if is_needed == connection.is_subscribed || (is_behind && now < next_catch_up_at) {
                continue;
            }
            if is_behind {
                next_catch_up_at = now + CATCH_UP_TIMEOUT;
            }
            connection.is_subscribed = is_needed;
            let message = if is_needed {
                RelayToControl::Subscribe(CatchUpRequest { revision: revision.map(Into::into) })
            } else {
                RelayToControl::Unsubscribe(())
            };
            self.outbox.send_message(connection.id, message.into_bytes());
        }
        self.controls.next_catch_up_at = next_catch_up_at;
    }

    pub(super) fn handle_control_message(
        &mut self,
        now: LocalTime,
        id: ConnectionId,
        message: &[u8],
    ) {
        let Some(connection) =
            self.controls.iter_connections_mut().find(|connection| connection.id == id)
        else {
            return;
        };
        connection.last_received = now;
        match ControlToRelay::decode(message) {
            Ok(ControlToRelay::Status(status)) => {
                connection.revision = status.is_current.then(|| status.revision.into());
                if connection.revision <= self.replica.get_revision() {
                    connection.timeout = STATUS_TIMEOUT;
                }
                self.observe_control_status(now, status);
            }
            Ok(ControlToRelay::Update(update)) => self.apply_update(now, &update),
            Ok(ControlToRelay::Fetch(request)) => {
                let update = self.build_update(request.revision.map(Into::into));
                self.outbox.send_message(id, RelayToControl::Update(update).into_bytes());
            }
            Ok(ControlToRelay::Rejections(rejections)) => {
                self.replica.store.add_rejections(rejections)
            }
            Ok(ControlToRelay::FetchRejections(())) => {
                let rejections = self.replica.store.get_rejections().clone();
                self.outbox.send_message(id, RelayToControl::Rejections(rejections).into_bytes());
            }
            Ok(ControlToRelay::Alert(alert)) => self.merge_node_alert(now, None, alert),
            Err(DecodeEnvelopeError::UnknownKind) => {}
            Err(error) => tracing::error!(%error, "ignoring a control node's message"),
        }
    }

    fn observe_control_status(&mut self, now: LocalTime, status: ControlStatus) {
        if status.is_current {
            let revision = Revision::from(status.revision);
            let head = self.replica.head.as_ref().filter(|head| head.revision == revision);
            if head.is_some_and(|head| head.hash.get_prefix() != status.hash_prefix) {
                self.replica.report_fork(revision);
            } else {
                self.observe_revision(now, revision, true);
            }
        }
        self.update_control_subscriptions(now);
    }
}

#[test]
fn reconnects_at_once_only_if_the_closing_node_was_current() {
    for revision in [None, Some(Revision::new(1, 1))] {
        let (now, id, node) = (LocalTime::MIN_START, ConnectionId(1), NodeId(1));
        let connection = Some(ControlConnection {
            id,
            last_received: now,
            timeout: STATUS_TIMEOUT,
            revision,
            is_subscribed: false,
            fallback_until: now,
        });
        let (mut controls, mut backoff) = (Controls::default(), Backoff::default());
        backoff.try_attempt(now);
        let address = ([192, 0, 2, 1], 7400).into();
        controls.nodes.insert(node, Control { address, connection, backoff });
        controls.remove_connection(id);
        let is_due = controls.nodes[&node].backoff.get_next_attempt_time() <= now;
        assert_eq!(is_due, revision.is_some());
    }
}
