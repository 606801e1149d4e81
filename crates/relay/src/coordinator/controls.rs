//! Connections to the control nodes, and subscriptions to their deltas.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::distribution::{
    CatchUpRequest, ControlToRelay, RelayToControl, STATUS_INTERVAL, STATUS_TIMEOUT,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{CONNECT_TIMEOUT, ConnectionId, Identity, TransportCommand};
use quayvox_protocol::trunk::envelope::DecodeEnvelopeError;
use quayvox_routing::{NodeId, Revision, Role, SiteId, Topology, compute_rendezvous_score};

use super::backoff::{Backoff, MIN_DELAY};
use super::outbox::Outbox;
use super::revisions::MAX_DEFERRAL;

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
const MAX_MEMBER_RETRY_DELAY: Duration = Duration::from_secs(12);
const MAX_SMALL_CLUSTER_SIZE: usize = 64;
const MAX_SMALL_SITE_SIZE: usize = 4;

/// What determines this relay's use of the control nodes.
#[derive(Clone, Copy)]
pub(super) struct RelayPosition {
    pub node: NodeId,
    pub site: Option<SiteId>,
    /// The number of relays at `site`.
    pub site_size: usize,
    /// In the whole cluster.
    pub relay_count: usize,
    pub is_distributor: bool,
    /// The newest verified revision.
    pub revision: Option<Revision>,
}

impl RelayPosition {
    /// Returns whether this is one of the many relays that leave the control group to distributors.
    fn is_large_site_member(&self) -> bool {
        self.site_size > MAX_SMALL_SITE_SIZE && !self.is_distributor
    }
}

struct Control {
    address: SocketAddr,
    /// `None` for a seed that the topology does not list.
    site: Option<SiteId>,
    connection: Option<ControlConnection>,
    backoff: Backoff,
}

struct ControlConnection {
    id: ConnectionId,
    last_received: LocalTime,
    /// After this much silence, the relay tries to open another connection.
    timeout: Duration,
    /// The newest revision that the node can supply.
    revision: Option<Revision>,
    is_current: bool,
    has_majority: bool,
    is_subscribed: bool,
    fallback_until: LocalTime,
    /// An update was incomplete at the last message, and no new connection has been refused since.
    may_resume: bool,
}

impl ControlConnection {
    /// `revision` is this relay's.
    fn is_transferring(&self, revision: Option<Revision>) -> bool {
        self.is_subscribed && self.revision > revision
    }
}

#[derive(Default)]
pub(super) struct Controls {
    nodes: BTreeMap<NodeId, Control>,
    next_catch_up_at: LocalTime,
    /// Since when the relay has been behind a control node, and the revision that it holds.
    lagging_since: Option<(LocalTime, Option<Revision>)>,
}

impl Controls {
    pub fn has_node(&self, node: NodeId) -> bool {
        self.nodes.contains_key(&node)
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.nodes.values().filter_map(|control| Some(control.connection.as_ref()?.id))
    }

    fn iter_live_connections(&self, now: LocalTime) -> impl Iterator<Item = &ControlConnection> {
        let connections = self.nodes.values().filter_map(|control| control.connection.as_ref());
        connections.filter(move |connection| now - connection.last_received <= STATUS_TIMEOUT)
    }

    /// Returns whether a reachable control node follows a leader.
    pub fn has_majority(&self, now: LocalTime) -> bool {
        self.iter_majority_connections(now).next().is_some()
    }

    pub fn iter_majority_connections(&self, now: LocalTime) -> impl Iterator<Item = ConnectionId> {
        self.iter_live_connections(now)
            .filter(|connection| connection.has_majority)
            .map(|connection| connection.id)
    }

    pub fn is_node_current(&self, now: LocalTime, id: ConnectionId) -> bool {
        self.iter_live_connections(now)
            .any(|connection| connection.id == id && connection.is_current)
    }

    /// Returns the newest revision of the current nodes, if they are a majority or `accepts_minority`.
    /// Any minority may lag behind a revision that this relay has confirmed.
    pub fn find_recovery_target(&self, now: LocalTime, accepts_minority: bool) -> Option<Revision> {
        let iter_current =
            || self.iter_live_connections(now).filter(|connection| connection.is_current);
        let node_count = match self.nodes.values().filter(|control| control.site.is_some()).count()
        {
            0 => self.nodes.len(),
            listed_count => listed_count,
        };
        let newest = iter_current().filter_map(|connection| connection.revision).max();
        newest.filter(|_| accepts_minority || iter_current().count() * 2 > node_count)
    }

    pub fn iter_heard_nodes(&self, now: LocalTime) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter_map(move |(node, control)| {
            (now - control.connection.as_ref()?.last_received < STATUS_TIMEOUT).then_some(*node)
        })
    }

    fn iter_connections_mut(&mut self) -> impl Iterator<Item = &mut ControlConnection> {
        self.nodes.values_mut().filter_map(|control| control.connection.as_mut())
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        for control in self.nodes.values_mut() {
            let closed = control.connection.take_if(|connection| connection.id == id);
            // A restarted node resets its old connections, and may be waiting for this relay's report.
            if closed.is_some_and(|connection| connection.is_current) {
                control.backoff = Backoff::default();
            }
        }
    }

    /// Called when a partition may have healed.
    pub fn expedite_reconnection(&mut self) {
        self.nodes.values_mut().for_each(|control| control.backoff.shorten_delay());
    }

    /// Replaces the nodes by those of `topology` and `seeds`. The topology's address wins.
    pub fn set_addresses(
        &mut self,
        topology: Option<&Topology>,
        seeds: &[(NodeId, SocketAddr)],
        outbox: &mut Outbox,
    ) {
        let listed = topology.into_iter().flat_map(|topology| topology.iter_nodes(Role::Control));
        let listed = listed.map(|node| (node.id, (node.address, Some(node.site))));
        let seeds = seeds.iter().map(|(node, address)| (*node, (*address, None)));
        let mut previous = std::mem::take(&mut self.nodes);
        for (node, (address, site)) in BTreeMap::from_iter(seeds.chain(listed)) {
            let retained =
                previous.remove(&node).map(|control| (control.connection, control.backoff));
            let (connection, backoff) = retained.unwrap_or_default();
            self.nodes.insert(node, Control { address, site, connection, backoff });
        }
        for connection in previous.into_values().filter_map(|control| control.connection) {
            outbox.close_connection(connection.id);
        }
    }

    pub fn connect_silent_nodes(
        &mut self,
        now: LocalTime,
        position: RelayPosition,
        outbox: &mut Outbox,
    ) {
        let min_timeout =
            if position.is_large_site_member() { MEMBER_RECONNECT_TIMEOUT } else { STATUS_TIMEOUT };
        // The attempts of a large cluster neither overlap nor follow each other at once.
        let delays =
            if position.relay_count > MAX_SMALL_CLUSTER_SIZE && position.is_large_site_member() {
                CONNECT_TIMEOUT * 3 / 2..=MAX_MEMBER_RETRY_DELAY
            } else {
                MIN_DELAY..=CONNECT_TIMEOUT
            };
        for (&node, control) in &mut self.nodes {
            let is_silent = control.connection.as_ref().is_none_or(|connection| {
                now - connection.last_received > connection.timeout.max(min_timeout)
            });
            if is_silent && control.backoff.try_attempt(now, node, delays.clone()) {
                let command = TransportCommand::Connect {
                    peer: Identity::Control(node),
                    address: control.address,
                };
                outbox.transport.push_back(command);
            }
        }
    }

    /// Returns false if it closed the connection, because the node is unknown or has a live one.
    pub fn accept_connection(
        &mut self,
        now: LocalTime,
        node: NodeId,
        id: ConnectionId,
        outbox: &mut Outbox,
    ) -> bool {
        let control = self.nodes.get_mut(&node).filter(|control| {
            control
                .connection
                .as_ref()
                .is_none_or(|existing| now - existing.last_received > STALE_THRESHOLD)
        });
        let Some(control) = control else {
            outbox.close_connection(id);
            return false;
        };
        // The outage has ended, so the old connection is about to continue its transfer.
        if control.connection.as_mut().is_some_and(|old| std::mem::take(&mut old.may_resume)) {
            outbox.close_connection(id);
            return false;
        }
        // The old connection may have been silent because a snapshot was crossing a slow link.
        let timeout =
            control.connection.as_ref().map_or(STATUS_TIMEOUT, |replaced| replaced.timeout * 2);
        let connection = ControlConnection {
            id,
            last_received: now,
            timeout,
            revision: None,
            is_current: false,
            has_majority: false,
            is_subscribed: false,
            fallback_until: now,
            may_resume: false,
        };
        if let Some(replaced) = control.connection.replace(connection) {
            outbox.close_connection(replaced.id);
        }
        true
    }

    /// Returns the connections from which this relay normally takes deltas.
    fn select_delta_sources(&self, now: LocalTime, position: RelayPosition) -> Vec<ConnectionId> {
        if !position.is_distributor {
            return Vec::new();
        }
        let candidates = self.nodes.iter().filter_map(|(node, control)| {
            let connection =
                control.connection.as_ref().filter(|connection| connection.is_current)?;
            let is_silent = now - connection.last_received > STATUS_TIMEOUT;
            let score = compute_rendezvous_score(position.node.0.into(), *node);
            Some((is_silent, control.site != position.site, score, connection.id))
        });
        BTreeSet::from_iter(candidates)
            .into_iter()
            .take(DELTA_SOURCE_COUNT)
            .map(|(.., id)| id)
            .collect()
    }

    /// Makes the next `update_subscriptions` state this relay's revision again.
    pub fn restart_subscriptions(&mut self, outbox: &mut Outbox) {
        for connection in self.iter_connections_mut() {
            if std::mem::take(&mut connection.is_subscribed) {
                outbox.send_message(connection.id, RelayToControl::Unsubscribe(()).into_bytes());
            }
        }
    }

    pub fn update_subscriptions(
        &mut self,
        now: LocalTime,
        position: RelayPosition,
        outbox: &mut Outbox,
    ) {
        let (revision, sources) = (position.revision, self.select_delta_sources(now, position));
        let newest = self.iter_connections_mut().filter_map(|connection| connection.revision).max();
        if newest <= revision || self.lagging_since.is_none_or(|(_, held)| held != revision) {
            self.lagging_since = (newest > revision).then_some((now, revision));
        }
        // A source that answers is sending, and a second one would only share its slow line.
        let is_transferring = self.nodes.values().any(|control| {
            control.site != position.site
                && control.connection.as_ref().is_some_and(|connection| {
                    connection.is_transferring(revision)
                        && now - connection.last_received <= STALE_THRESHOLD
                })
        });
        let stall_timeout = if position.is_large_site_member() || is_transferring {
            MEMBER_STALL_TIMEOUT
        } else {
            STALL_TIMEOUT
        };
        let is_stalled = self.lagging_since.is_some_and(|(since, _)| now - since >= stall_timeout);

        let mut next_catch_up_at = self.next_catch_up_at;
        for connection in self.iter_connections_mut() {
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
            outbox.send_message(connection.id, message.into_bytes());
        }
        self.next_catch_up_at = next_catch_up_at;
    }

    /// Decodes a message on connection `id`. `revision` is this relay's.
    pub fn receive_bytes(
        &mut self,
        now: LocalTime,
        id: ConnectionId,
        bytes: &[u8],
        revision: Option<Revision>,
    ) -> Option<ControlToRelay> {
        // A recovering node's history may have been abandoned by a group that serves.
        let accepts_recovering =
            self.iter_live_connections(now).all(|other| other.id == id || !other.has_majority);
        let connection = self.iter_connections_mut().find(|connection| connection.id == id)?;
        connection.last_received = now;
        let message = ControlToRelay::decode(bytes);
        match &message {
            Ok(ControlToRelay::Status(status)) => {
                connection.revision = Some(Revision::from(status.revision)).filter(|revision| {
                    status.is_current || (accepts_recovering && *revision != Revision::default())
                });
                (connection.is_current, connection.has_majority) =
                    (status.is_current, status.has_majority);
                if connection.revision <= revision {
                    connection.timeout = STATUS_TIMEOUT;
                }
            }
            Ok(_) | Err(DecodeEnvelopeError::UnknownKind) => {}
            Err(error) => tracing::error!(%error, "ignoring a control node's message"),
        }
        connection.may_resume = connection.is_transferring(revision);
        message.ok()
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
            is_current: revision.is_some(),
            has_majority: false,
            is_subscribed: false,
            fallback_until: now,
            may_resume: false,
        });
        let (mut controls, mut backoff) = (Controls::default(), Backoff::default());
        backoff.try_attempt(now, node, MIN_DELAY..=CONNECT_TIMEOUT);
        let address = ([192, 0, 2, 1], 7400).into();
        controls.nodes.insert(node, Control { address, site: None, connection, backoff });
        controls.remove_connection(id);
        let is_due = controls.nodes[&node].backoff.get_next_attempt_time() <= now;
        assert_eq!(is_due, revision.is_some());
    }
}

#[test]
fn recovery_target_is_the_newest_revision_of_a_current_majority() {
    use quayvox_protocol::distribution::ControlStatus;
    let (now, mut controls, mut outbox) =
        (LocalTime::MIN_START, Controls::default(), Outbox::new(1));
    let seeds = [1, 2, 3].map(|id| (NodeId(id), ([192, 0, 2, 1], 7400).into()));
    controls.set_addresses(None, &seeds, &mut outbox);
    let targets = [(1, 7, true), (2, 9, false), (3, 5, true)].map(|(node, version, is_current)| {
        let (id, revision) = (ConnectionId(node.into()), Revision::new(1, version).into());
        controls.accept_connection(now, NodeId(node), id, &mut outbox);
        let status = ControlStatus { revision, is_current, ..ControlStatus::default() };
        controls.receive_bytes(now, id, &ControlToRelay::Status(status).into_bytes(), None);
        assert_eq!(controls.find_recovery_target(now, true), Some(Revision::new(1, 7)));
        controls.find_recovery_target(now, false)
    });
    assert_eq!(targets, [None, None, Some(Revision::new(1, 7))]);
}
