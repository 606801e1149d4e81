//! Connections from relays, and the distribution of committed deltas and rejections to them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use imbl::Vector;
use quayvox_protocol::distribution::*;
use quayvox_protocol::signing::SignedSnapshot;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, TransportCommand};
use quayvox_protocol::trunk::envelope::DecodeEnvelopeError;
use quayvox_routing::{NodeId, Revision};
use quayvox_staging::Staging;

use crate::Evidence;

/// Updates of at least this many bytes are paced, so that they cannot starve Raft's heartbeats.
const MIN_BULK_SIZE: usize = 4 << 10;
const BULK_BURST_SIZE: usize = 4 << 20;
/// 126 Mbit/s.
const BULK_SIZE_PER_TICK: usize = 768 << 10;
/// Above 40 changes a second, each tick sends one update, because a relay's cost is per update. See
/// `journal/relay-scale.md`.
const IMMEDIATE_UPDATES_PER_TICK: u32 = 2;
const IMMEDIATE_UPDATE_BURST: u32 = 10;
/// Closing a connection discards its unsent messages.
const REMOVAL_CLOSE_DELAY: Duration = Duration::from_secs(2);

struct RelayLink {
    connection: ConnectionId,
    report: Option<(RelayReport, LocalTime)>,
    heard_control_nodes: Vec<u32>,
    /// Each node that `heard_control_nodes` has listed on this connection.
    once_heard_control_nodes: BTreeSet<u32>,
    /// When the unanswered `Fetch` was sent. There is at most one, so an answer needs no id.
    fetch_sent_at: Option<LocalTime>,
    is_subscribed: bool,
    /// The newest revision that a subscriber holds or has been sent.
    sent: Option<Revision>,
    /// The digest of the newest rejection that a subscriber has been sent.
    sent_rejection: Option<u64>,
    sent_administration_time_ms: Option<i64>,
    /// The value of `Relays::bulk_count` at this relay's last paced update.
    bulk_sequence: u64,
}

#[derive(Default)]
pub(crate) struct Relays {
    links: BTreeMap<NodeId, RelayLink>,
    connections: BTreeMap<ConnectionId, (NodeId, SocketAddr)>,
    /// When to close each connection of a removed relay.
    removed_connections: VecDeque<(LocalTime, ConnectionId)>,
    pub deltas: DeltaLog,
    pub evidence: Evidence,
    /// `None` if a subscriber may be behind.
    distributed_revision: Option<Revision>,
    head_revision: Option<Revision>,
    /// A leaky bucket of the bytes in paced updates.
    bulk_size: usize,
    bulk_count: u64,
    /// An update with a whole snapshot, while subscribers wait for it.
    snapshot_message: Option<(Revision, Bytes)>,
    is_encoding_snapshot: bool,
    /// A leaky bucket of new revisions.
    revision_count: u32,
    counted_revision: Option<Revision>,
    has_distributed_in_tick: bool,
    /// The newest rejection that every subscriber has been sent.
    distributed_rejection: Option<u64>,
    has_sent_rejections_in_tick: bool,
    pub commands: VecDeque<TransportCommand>,
}

impl Relays {
    pub fn add_connection(
        &mut self,
        relay: NodeId,
        connection: ConnectionId,
        address: SocketAddr,
        status: ControlStatus,
    ) {
        self.connections.insert(connection, (relay, address));
        let message = ControlToRelay::Status(status).into_bytes();
        self.commands.push_back(TransportCommand::Send { connection, message });
    }

    pub fn report_removal(&mut self, now: LocalTime, connection: ConnectionId, revision: Revision) {
        let message = ControlToRelay::Removed(revision.into()).into_bytes();
        self.commands.push_back(TransportCommand::Send { connection, message });
        self.removed_connections.push_back((now + REMOVAL_CLOSE_DELAY, connection));
    }

    pub fn close_removed_connections(&mut self, now: LocalTime) {
        while let Some((_, connection)) =
            self.removed_connections.pop_front_if(|(time, _)| *time <= now)
        {
            self.commands.push_back(TransportCommand::Close { connection });
        }
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.connections.contains_key(&connection)
    }

    /// Returns the address from which a reachable `relay` reports.
    pub fn get_source(&self, now: LocalTime, relay: NodeId) -> Option<SocketAddr> {
        let link = self.links.get(&relay)?;
        link.report.filter(|(_, received_at)| now - *received_at < STATUS_TIMEOUT)?;
        Some(self.connections.get(&link.connection)?.1)
    }

    pub fn has_link(&self, relay: NodeId) -> bool {
        self.links.contains_key(&relay)
    }

    pub fn collect_heard_control_nodes(&self, now: LocalTime) -> BTreeSet<NodeId> {
        let links = self.iter_reports(now).map(|(relay, _)| &self.links[&relay]);
        links.flat_map(|link| &link.heard_control_nodes).copied().map(NodeId).collect()
    }

    /// Returns whether a relay reports, and has not stopped hearing `local`.
    pub fn has_two_way_link(&self, now: LocalTime, local: NodeId) -> bool {
        self.iter_reports(now).map(|(relay, _)| &self.links[&relay]).any(|link| {
            link.heard_control_nodes.contains(&local.0)
                || !link.once_heard_control_nodes.contains(&local.0)
        })
    }

    /// Asks `relay` for what follows `revision`. Returns false if it has not answered the last fetch.
    pub fn start_fetch(&mut self, now: LocalTime, relay: NodeId, revision: Revision) -> bool {
        let link = self.links.get_mut(&relay).filter(|link| link.fetch_sent_at.is_none());
        let Some(link) = link else { return false };
        link.fetch_sent_at = Some(now);
        let request = CatchUpRequest { revision: Some(revision.into()) };
        self.send_message(relay, ControlToRelay::Fetch(request));
        true
    }

    /// Returns when the fetch that `relay` has just answered was sent.
    pub fn finish_fetch(&mut self, relay: NodeId) -> Option<LocalTime> {
        self.links.get_mut(&relay)?.fetch_sent_at.take()
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = (ConnectionId, NodeId)> {
        self.connections.iter().map(|(connection, (relay, _))| (*connection, *relay))
    }

    /// Returns the relay whose active connection it was.
    pub fn remove_connection(&mut self, connection: ConnectionId) -> Option<NodeId> {
        let (relay, _) = self.connections.remove(&connection)?;
        self.links.get(&relay).filter(|link| link.connection == connection)?;
        self.evidence.mark_unreachable(relay);
        self.links.remove(&relay).map(|_| relay)
    }

    pub fn receive_bytes(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        bytes: &[u8],
    ) -> Option<(NodeId, RelayToControl)> {
        let (relay, _) = *self.connections.get(&connection)?;
        if self.links.get(&relay).is_none_or(|link| link.connection != connection) {
            self.evidence.record_connection(relay);
            let link = RelayLink {
                connection,
                report: None,
                heard_control_nodes: Vec::new(),
                once_heard_control_nodes: BTreeSet::new(),
                fetch_sent_at: None,
                is_subscribed: false,
                sent: None,
                sent_rejection: None,
                sent_administration_time_ms: None,
                bulk_sequence: 0,
            };
            if let Some(RelayLink { connection, .. }) = self.links.insert(relay, link) {
                self.connections.remove(&connection);
                self.commands.push_back(TransportCommand::Close { connection });
            }
        }
        let link = self.links.get_mut(&relay)?;
        let message = RelayToControl::decode(bytes);
        match &message {
            Ok(RelayToControl::Status(report)) => link.report = Some((*report, now)),
            Ok(RelayToControl::Health(health)) => {
                link.heard_control_nodes.clone_from(&health.heard_control_nodes);
                link.once_heard_control_nodes.extend(&health.heard_control_nodes);
            }
            Ok(RelayToControl::Subscribe(request)) => {
                (link.is_subscribed, link.sent) = (true, request.revision.map(Into::into));
                (self.distributed_revision, self.distributed_rejection) = (None, None);
            }
            Ok(RelayToControl::Unsubscribe(())) => link.is_subscribed = false,
            Ok(_) | Err(DecodeEnvelopeError::UnknownKind) => {}
            Err(error) => tracing::error!(%relay, %error, "ignoring a relay's message"),
        }
        let message = message.ok()?;
        self.evidence.record_message(now, relay, &message);
        Some((relay, message))
    }

    /// Returns the reports of the reachable relays.
    pub fn iter_reports(&self, now: LocalTime) -> impl Iterator<Item = (NodeId, RelayReport)> {
        self.links.iter().filter_map(move |(relay, link)| {
            let (report, received_at) = link.report?;
            (now - received_at < STATUS_TIMEOUT).then_some((*relay, report))
        })
    }

    /// Returns the reachable relays that get each delta from this node.
    pub fn iter_subscribers(&self, now: LocalTime) -> impl Iterator<Item = (NodeId, ConnectionId)> {
        let links = self.links.iter().filter(move |(_, link)| {
            link.is_subscribed && link.report.is_some_and(|(_, time)| now - time < STATUS_TIMEOUT)
        });
        links.map(|(relay, link)| (*relay, link.connection))
    }

    pub fn send_message(&mut self, relay: NodeId, message: ControlToRelay) {
        if let Some(link) = self.links.get(&relay) {
            self.commands.push_back(TransportCommand::Send {
                connection: link.connection,
                message: message.into_bytes(),
            });
        }
    }

    /// Like `send_message`, but it yields to speech.
    pub fn send_bulk_message(&mut self, relay: NodeId, message: ControlToRelay) {
        if let Some(&RelayLink { connection, .. }) = self.links.get(&relay) {
            let message = message.into_bytes();
            self.commands.push_back(TransportCommand::SendBulk { connection, message });
        }
    }

    pub fn broadcast_message(&mut self, message: ControlToRelay) {
        let message = message.into_bytes();
        for link in self.links.values() {
            self.commands.push_back(TransportCommand::Send {
                connection: link.connection,
                message: message.clone(),
            });
        }
    }

    /// Called once for each tick.
    pub fn replenish_budget(&mut self) {
        if self.bulk_size >= BULK_BURST_SIZE {
            self.distributed_revision = None;
        }
        self.bulk_size = self.bulk_size.saturating_sub(BULK_SIZE_PER_TICK);
        self.revision_count = self.revision_count.saturating_sub(IMMEDIATE_UPDATES_PER_TICK);
        (self.has_distributed_in_tick, self.has_sent_rejections_in_tick) = (false, false);
    }

    /// Sends each subscriber those of `digests` that it lacks, at most once in a tick.
    pub fn distribute_rejections(&mut self, digests: &Vector<u64>) {
        let newest = digests.last().copied();
        if self.has_sent_rejections_in_tick || self.distributed_rejection == newest {
            return;
        }
        (self.distributed_rejection, self.has_sent_rejections_in_tick) = (newest, true);
        for link in self.links.values_mut().filter(|link| link.is_subscribed) {
            let sent = std::mem::replace(&mut link.sent_rejection, newest);
            let unsent = digests.iter().rev().copied().take_while(|digest| Some(*digest) != sent);
            let mut digests = Vec::from_iter(unsent);
            digests.reverse();
            if !digests.is_empty() {
                let rejections = RejectionDigests { digests, administration_time_ms: None };
                let message = ControlToRelay::Rejections(rejections).into_bytes();
                self.commands
                    .push_back(TransportCommand::Send { connection: link.connection, message });
            }
        }
    }

    /// See [`RejectionDigests::administration_time_ms`].
    pub fn distribute_administration_time(&mut self, time_ms: i64) {
        let administration_time_ms = Some(time_ms);
        for link in self.links.values_mut() {
            if link.report.is_some_and(|(report, _)| report.is_current)
                && link.sent_administration_time_ms.replace(time_ms) != administration_time_ms
            {
                let rejections = RejectionDigests { digests: Vec::new(), administration_time_ms };
                let message = ControlToRelay::Rejections(rejections).into_bytes();
                self.commands
                    .push_back(TransportCommand::Send { connection: link.connection, message });
            }
        }
    }

    pub fn set_snapshot_message(&mut self, revision: Revision, message: Bytes) {
        (self.snapshot_message, self.is_encoding_snapshot) = (Some((revision, message)), false);
        self.distributed_revision = None;
    }

    /// Brings subscribers to `head`, those that have waited longest first. Subscribers at one
    /// revision share one encoded update. Returns whether the caller must pass the result of
    /// `encode_snapshot_message` to `set_snapshot_message`.
    pub fn distribute_snapshot(&mut self, head: &SignedSnapshot, staging: &mut Staging) -> bool {
        let revision = Some(head.revision);
        if std::mem::replace(&mut self.counted_revision, revision) != revision {
            self.revision_count = (self.revision_count + 1).min(2 * IMMEDIATE_UPDATE_BURST);
        }
        let awaits_tick =
            self.has_distributed_in_tick && self.revision_count > IMMEDIATE_UPDATE_BURST;
        if awaits_tick || std::mem::replace(&mut self.distributed_revision, revision) == revision {
            return false;
        }
        self.has_distributed_in_tick = true;
        self.evidence.remove_revoked(head);
        let previous_head = std::mem::replace(&mut self.head_revision, revision);
        let subscribers = self.links.values().filter(|link| link.is_subscribed);
        let sent = subscribers.filter_map(|link| link.sent).chain(previous_head).min();
        self.deltas.evict_sent(sent.unwrap_or_default());
        let mut links: Vec<_> = self
            .links
            .values_mut()
            .filter(|link| link.is_subscribed && link.sent < revision)
            .collect();
        links.sort_by_key(|link| link.bulk_sequence);
        let needs_snapshot = links.iter().any(|link| !self.deltas.has_successor(link.sent));
        self.snapshot_message.take_if(|(encoded, _)| {
            !links
                .iter()
                .any(|link| link.sent < Some(*encoded) && !self.deltas.has_successor(link.sent))
                || (*encoded != head.revision && !self.deltas.has_successor(Some(*encoded)))
        });
        let mut updates = BTreeMap::new();
        for link in links {
            let has_budget = self.bulk_size < BULK_BURST_SIZE;
            if !has_budget && link.sent != previous_head {
                continue;
            }
            let build_update = || {
                let update = self.deltas.build_update(link.sent, head, Some(head.get_signature()));
                ControlToRelay::Update(update).into_bytes()
            };
            let (sent, message) = match &self.snapshot_message {
                _ if self.deltas.has_successor(link.sent) => {
                    (head.revision, updates.entry(link.sent).or_insert_with(build_update).clone())
                }
                Some(encoded) if link.sent < Some(encoded.0) => encoded.clone(),
                _ => continue,
            };
            let message = staging.abbreviate_message(link.connection, message);
            if message.len() >= MIN_BULK_SIZE {
                if !has_budget {
                    continue;
                }
                self.bulk_size += message.len();
                self.bulk_count += 1;
                link.bulk_sequence = self.bulk_count;
            }
            link.sent = Some(sent);
            self.distributed_revision.take_if(|_| sent < head.revision);
            self.commands
                .push_back(TransportCommand::SendBulk { connection: link.connection, message });
        }
        needs_snapshot
            && self.snapshot_message.is_none()
            && !std::mem::replace(&mut self.is_encoding_snapshot, true)
    }
}

pub(crate) fn encode_snapshot_message(head: &SignedSnapshot) -> Bytes {
    let update = DeltaLog::default().build_update(None, head, Some(head.get_signature()));
    ControlToRelay::Update(update).into_bytes()
}
