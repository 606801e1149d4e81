//! The recorder's connections, and the order of its writes and confirmations.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use quayvox_protocol::machine::{MessageEndpoint, Timed};
use quayvox_protocol::recording::{
    BackfillPage, Batch, ClockOffset, ClockReply, Evidence, FromRecorder, GapRequest, Query,
    QueryResult, RecorderHealth, StatusRequest, ToRecorder,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::time_estimator::TimeEstimator;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_routing::{Node, NodeId, Role, Topology};

use crate::intake::Intake;
use crate::partner::{PartnerLink, iter_partners, iter_sending_relays};
use crate::store::{BackfillProgress, Gap, ReceivedPage, RecordSources, SourceKind};

/// A smaller difference would only move records in time.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(200);
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// A write that takes longer counts as failed.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Exceeds a relay's restart.
const RELAY_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a partner's backfill waits for a relay that has gone silent.
const BACKLOG_TIMEOUT_MS: i64 = 10 * 60_000;
/// In bytes. Past it, batches wait on their relays.
const MAX_INTAKE_SIZE: usize = 24 << 20;
const MAX_PENDING_QUERY_COUNT: usize = 16;

/// The shell runs jobs one at a time, in order.
pub enum Job {
    /// Stores `evidence`, and whatever earlier writes have failed to store.
    Write {
        evidence: Evidence,
        time_ms: i64,
        /// Control nodes have confirmed `time_ms`, so it is safe to delete by.
        removes_expired: bool,
        /// Only with a confirmed `time_ms`.
        backfill_page: Option<Box<ReceivedPage>>,
        sources: RecordSources,
        removed_key_hashes: BTreeSet<Vec<u8>>,
    },
    Query(ConnectionId, Query),
    ReadBackfillPage(ConnectionId, i64),
    ReadGapPage(ConnectionId, GapRequest),
}

pub enum JobResult {
    Written(StoreHealth),
    Answered(ConnectionId, QueryResult),
    BackfillPageRead(ConnectionId, std::io::Result<BackfillPage>),
}

/// The fields of the same names in [`RecorderHealth`].
#[derive(Clone, Debug, Default)]
pub struct StoreHealth {
    pub write_error: Option<String>,
    pub is_full: bool,
    pub is_nearly_full: bool,
    pub free_bytes: u64,
    /// Only what is synced.
    pub backfill: BackfillProgress,
    pub gaps: Vec<Gap>,
}

struct Peer {
    identity: Identity,
    heard_at: LocalTime,
    received_number: Option<u64>,
    /// A batch was ignored. The relay repeats it on its next connection.
    has_gap: bool,
    /// The last `BackfillRequest` or `GapRequest` of this recorder.
    page_request: Option<ToRecorder>,
}

struct PendingWrite {
    started_at: LocalTime,
    confirmations: Vec<(ConnectionId, u64)>,
}

pub struct Recorder {
    node: NodeId,
    topology: Arc<Topology>,
    /// The cluster's time, once a majority of the control nodes has confirmed it.
    time: TimeEstimator<ConnectionId>,
    wall_offset: ClockOffset,
    peers: BTreeMap<ConnectionId, Peer>,
    /// When each relay that selects this recorder counts as silent.
    relay_deadlines: BTreeMap<NodeId, LocalTime>,
    intake: Intake,
    intake_size: usize,
    next_write_at: LocalTime,
    pending_writes: VecDeque<PendingWrite>,
    pending_query_count: usize,
    store_health: StoreHealth,
    has_found_damage: bool,
    /// See [`StatusRequest::removed_key_hashes`].
    removed_key_hashes: BTreeSet<Vec<u8>>,
    partner: PartnerLink,
    /// Waits for the next write.
    backfill_page: Option<ReceivedPage>,
    /// Until then, any gap is reported. Most later ones are restarts of relays, with nothing to copy.
    gaps_reported_until: LocalTime,
    /// The partner that has sent records of a gap, until no gap is left to ask it for.
    gap_source: Option<NodeId>,
    jobs: VecDeque<Job>,
    commands: VecDeque<TransportCommand>,
}

impl Recorder {
    pub fn new(node: NodeId, topology: Arc<Topology>, now: LocalTime, wall_time_ms: i64) -> Self {
        Self {
            node,
            relay_deadlines: collect_relay_deadlines(node, &topology, now),
            topology,
            time: TimeEstimator::default(),
            wall_offset: ClockOffset::from_sample(now, wall_time_ms),
            peers: BTreeMap::new(),
            intake: Intake::default(),
            intake_size: 0,
            next_write_at: now,
            pending_writes: VecDeque::new(),
            pending_query_count: 0,
            store_health: StoreHealth {
                backfill: BackfillProgress::Unstarted,
                ..StoreHealth::default()
            },
            has_found_damage: false,
            removed_key_hashes: BTreeSet::new(),
            partner: PartnerLink::default(),
            backfill_page: None,
            gaps_reported_until: now + RELAY_TIMEOUT,
            gap_source: None,
            jobs: VecDeque::new(),
            commands: VecDeque::new(),
        }
    }

    pub fn get_topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// Ignores a `topology` that is not newer.
    pub fn adopt_topology(&mut self, now: LocalTime, topology: Arc<Topology>) {
        if topology.revision > self.topology.revision {
            self.relay_deadlines = collect_relay_deadlines(self.node, &topology, now);
            self.topology = topology;
            self.gap_source.take_if(|source| !self.topology.nodes.contains_key(source));
            self.close_unlisted_connections();
        }
    }

    pub fn has_control_connection(&self) -> bool {
        self.peers.values().any(|peer| matches!(peer.identity, Identity::Control(_)))
    }

    pub fn get_health(&self, now: LocalTime) -> RecorderHealth {
        let StoreHealth { write_error, is_full, is_nearly_full, free_bytes, .. } =
            self.store_health.clone();
        let stalled =
            self.pending_writes.front().filter(|write| now > write.started_at + WRITE_TIMEOUT);
        let silent = self.relay_deadlines.iter().filter(|(_, deadline)| now > **deadline);
        let is_unstarted = self.store_health.backfill == BackfillProgress::Unstarted
            && !self.relay_deadlines.is_empty()
            && iter_partners(self.node, &self.topology).next().is_some();
        RecorderHealth {
            topology: self.topology.revision.into(),
            write_error: write_error
                .or(stalled.map(|_| format!("a write has taken over {WRITE_TIMEOUT:?}"))),
            is_full,
            is_nearly_full,
            free_bytes,
            has_found_damage: self.has_found_damage,
            silent_relays: silent.map(|(relay, _)| relay.0).collect(),
            sent_at_micros: now.as_micros(),
            software_version: Some(quayvox_protocol::access::SoftwareVersion::CURRENT),
            is_backfilling: is_unstarted
                || !self.collect_backfill_sources(&self.topology).is_empty()
                || (now < self.gaps_reported_until || self.partner.is_unreachable)
                    && !self.store_health.gaps.is_empty()
                || self.gap_source.is_some(),
        }
    }

    /// States that the time of `source` was `time_ms` at some instant from `sent_at` to `now`.
    pub fn confirm_time(
        &mut self,
        source: ConnectionId,
        sent_at: LocalTime,
        now: LocalTime,
        time_ms: i64,
    ) {
        if let Some(sample) = ClockOffset::from_round_trip(sent_at, now, time_ms) {
            self.time.record_round_trip(now, source, sample);
            self.time.update_estimate(now, CLOCK_TOLERANCE);
        }
    }

    fn get_time_ms(&self, now: LocalTime) -> i64 {
        self.time.offset.unwrap_or(self.wall_offset).convert_time(now)
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.pop_front()
    }

    pub fn handle_job_result(&mut self, result: JobResult) {
        match result {
            JobResult::Written(health) => {
                let write = self.pending_writes.pop_front().expect("each result follows its job");
                if health.write_error.is_none() {
                    for (connection, number) in write.confirmations {
                        self.send_message(connection, FromRecorder::Stored(number));
                    }
                    self.close_connections(|peer| peer.has_gap);
                }
                self.gap_source
                    .take_if(|source| health.gaps.iter().all(|gap| gap.partner != source.0));
                self.store_health = health;
                self.request_backfill_page();
            }
            JobResult::BackfillPageRead(connection, result) => {
                self.pending_query_count -= 1;
                match result {
                    Ok(page) => {
                        self.has_found_damage |= page.has_damage;
                        let message = FromRecorder::BackfillPage(page).into_bytes();
                        self.commands.push_back(TransportCommand::SendBulk { connection, message });
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot read recordings for another recorder");
                        self.peers.entry(connection).and_modify(|peer| peer.page_request = None);
                    }
                }
            }
            JobResult::Answered(connection, result) => {
                self.pending_query_count -= 1;
                self.has_found_damage |= !result.damage.is_empty();
                let message = FromRecorder::QueryResult(result).into_bytes();
                self.commands.push_back(TransportCommand::SendBulk { connection, message });
            }
        }
    }

    fn classify_source(&self, source: NodeId) -> SourceKind {
        let get_site = |id| self.topology.nodes.get(&id).map(|node| node.site);
        if get_site(source) == get_site(self.node) {
            SourceKind::SameSite
        } else if iter_partners(self.node, &self.topology).any(|partner| partner.id == source) {
            SourceKind::RemotePartner
        } else {
            SourceKind::Other
        }
    }

    /// Returns each recorder that has records left to copy, with the end of its next page.
    fn collect_backfill_sources<'a>(&self, topology: &'a Topology) -> Vec<(&'a Node, i64)> {
        let get_source = |partner: &'a Node| {
            Some((partner, self.store_health.backfill.get_position(partner.id)?))
        };
        if !self.store_health.backfill.has_remote_history() {
            return iter_partners(self.node, topology).filter_map(get_source).collect();
        }
        let others = topology.iter_nodes(Role::Recorder).filter(|other| other.id != self.node);
        others.filter_map(get_source).collect()
    }

    /// Returns whether each relay has delivered its backlog up to `until_ms`, or counts as down.
    fn has_received_backlogs(&self, now: LocalTime, until_ms: i64) -> bool {
        let time_ms = self.get_time_ms(now);
        let until_ms = until_ms.min(time_ms - WRITE_INTERVAL.as_millis() as i64);
        // A recorder that cannot write takes no backlog.
        self.store_health.write_error.is_some()
            || self.relay_deadlines.iter().all(|(relay, deadline)| {
                let covered_ms = self.intake.covered_until_ms.get(relay).copied();
                covered_ms >= Some(until_ms)
                    || (now > *deadline && covered_ms < Some(time_ms - BACKLOG_TIMEOUT_MS))
            })
    }

    /// Older records never take the disk space that new ones need.
    fn request_backfill_page(&mut self) {
        let health = &self.store_health;
        let find_request = |partner: &Node| {
            let gap = health.gaps.iter().find(|gap| gap.partner == partner.id.0);
            let position = health.backfill.get_position(partner.id);
            (gap.map(|gap| ToRecorder::GapRequest(gap.to_request())))
                .or(position.map(ToRecorder::BackfillRequest))
        };
        // Other recorders are asked only once no partner has shown the relays' earlier batches.
        let mut others = self.collect_backfill_sources(&self.topology);
        if others.iter().any(|(node, _)| self.classify_source(node.id) != SourceKind::Other) {
            others.clear();
        }
        if (health.backfill != BackfillProgress::Complete || !health.gaps.is_empty())
            && let partners = iter_partners(self.node, &self.topology)
                .chain(others.into_iter().map(|(node, _)| node))
            && let sources =
                Vec::from_iter(partners.filter_map(|node| Some((node, find_request(node)?))))
            && let Some((partner, request)) =
                sources.get(self.partner.failure_count % sources.len().max(1))
            && health.write_error.is_none()
            && !health.is_nearly_full
            && self.time.offset.is_some()
        {
            let is_open = |connection: &ConnectionId| self.peers.contains_key(connection);
            let command = self.partner.request_page(partner, request.clone(), is_open);
            self.commands.extend(command);
        }
    }

    fn send_message(&mut self, connection: ConnectionId, message: FromRecorder) {
        self.commands
            .push_back(TransportCommand::Send { connection, message: message.into_bytes() });
    }

    fn close_connections(&mut self, should_close: impl Fn(&Peer) -> bool) {
        let closed = self.peers.extract_if(.., |_, peer| should_close(peer));
        self.commands.extend(closed.map(|(connection, _)| TransportCommand::Close { connection }));
    }

    /// A certificate stays valid after its node is removed.
    fn close_unlisted_connections(&mut self) {
        let topology = self.topology.clone();
        self.close_connections(|peer| {
            let listed = peer.identity.get_node().and_then(|node| topology.nodes.get(&node));
            listed.map(Identity::from) != Some(peer.identity)
        });
    }

    fn handle_message(&mut self, now: LocalTime, connection: ConnectionId, message: &[u8]) {
        let Some(peer) = self.peers.get_mut(&connection) else { return };
        peer.heard_at = now;
        match (peer.identity, ToRecorder::decode(message)) {
            (Identity::Relay(relay), Ok(ToRecorder::ClockRequest(requested_at_micros))) => {
                self.relay_deadlines.entry(relay).and_modify(|time| *time = now + RELAY_TIMEOUT);
                let reply = ClockReply {
                    requested_at_micros,
                    time_ms: self.get_time_ms(now),
                    is_unconfirmed: self.time.offset.is_none(),
                };
                self.send_message(connection, FromRecorder::ClockReply(reply));
            }
            (Identity::Relay(relay), Ok(ToRecorder::Batch(batch))) => {
                self.accept_batch(connection, relay, batch)
            }
            (Identity::Control(_), Ok(ToRecorder::StatusRequest(request))) => {
                self.answer_status_request(now, connection, request)
            }
            (Identity::Control(_), Ok(ToRecorder::Query(query))) => {
                self.accept_query(now, connection, query)
            }
            (Identity::Recorder(source), _) if self.partner.is_connection(connection) => {
                if let Ok(FromRecorder::BackfillPage(page)) = FromRecorder::decode(message) {
                    if page.gap.is_some() && !page.evidence.coverage.is_empty() {
                        self.gap_source = Some(source);
                    }
                    let is_last_source = self
                        .collect_backfill_sources(&self.topology)
                        .iter()
                        .all(|(partner, _)| partner.id == source);
                    let source_kind = self.classify_source(source);
                    self.backfill_page =
                        Some(ReceivedPage { page, source, is_last_source, source_kind });
                    self.start_write(now);
                }
            }
            (Identity::Recorder(_), Ok(request @ ToRecorder::BackfillRequest(until_ms))) => {
                let job = (self.has_received_backlogs(now, until_ms))
                    .then_some(Job::ReadBackfillPage(connection, until_ms));
                self.accept_page_request(now, connection, request, job)
            }
            (Identity::Recorder(_), Ok(request @ ToRecorder::GapRequest(gap))) => {
                let job = Job::ReadGapPage(connection, gap);
                self.accept_page_request(now, connection, request, Some(job))
            }
            _ => {}
        }
    }

    /// Answers with `Health` if `job` is `None`, or if `request` is a repeat.
    fn accept_page_request(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        request: ToRecorder,
        job: Option<Job>,
    ) {
        if let Some(job) = job
            && self.pending_query_count < MAX_PENDING_QUERY_COUNT
            && let Some(peer) = self.peers.get_mut(&connection)
            && peer.page_request.replace(request.clone()) != Some(request)
        {
            self.pending_query_count += 1;
            self.start_write(now);
            self.jobs.push_back(job);
        } else {
            self.send_message(connection, FromRecorder::Health(self.get_health(now)));
        }
    }

    fn accept_batch(&mut self, connection: ConnectionId, relay: NodeId, batch: Batch) {
        let Some(peer) = self.peers.get_mut(&connection) else { return };
        peer.has_gap |=
            self.store_health.write_error.is_some() || self.intake_size > MAX_INTAKE_SIZE;
        if peer.has_gap {
            return;
        }
        peer.received_number = Some(batch.number);
        self.intake_size += batch.evidence.len();
        match Evidence::decode(batch.evidence) {
            Ok(evidence) => self.intake.add_batch(relay, batch.clock_offset_ms, evidence),
            Err(error) => tracing::warn!(%relay, %error, "dropping a malformed batch"),
        }
    }

    fn answer_status_request(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        request: StatusRequest,
    ) {
        if let Some(sent_at) = request.echoed_micros.map(LocalTime::from_micros) {
            self.confirm_time(connection, sent_at, now, request.time_ms);
        }
        self.removed_key_hashes.extend(request.removed_key_hashes.into_iter().map(Vec::from));
        if let Some(topology) = request.topology.and_then(|bytes| Topology::decode(&bytes).ok()) {
            self.adopt_topology(now, topology.into());
        }
        self.send_message(connection, FromRecorder::Health(self.get_health(now)));
    }

    fn accept_query(&mut self, now: LocalTime, connection: ConnectionId, query: Query) {
        if self.pending_query_count == MAX_PENDING_QUERY_COUNT {
            let error = Some(format!("{MAX_PENDING_QUERY_COUNT} queries are waiting for its disk"));
            let result = QueryResult { id: query.id, error, ..QueryResult::default() };
            return self.send_message(connection, FromRecorder::QueryResult(result));
        }
        self.pending_query_count += 1;
        self.start_write(now);
        self.jobs.push_back(Job::Query(connection, query));
    }

    fn start_write(&mut self, now: LocalTime) {
        let peers = self.peers.iter();
        let confirmations =
            peers.filter_map(|(connection, peer)| Some((*connection, peer.received_number?)));
        self.pending_writes
            .push_back(PendingWrite { started_at: now, confirmations: confirmations.collect() });
        self.intake_size = 0;
        self.jobs.push_back(Job::Write {
            evidence: self.intake.take_evidence(),
            time_ms: self.get_time_ms(now),
            removes_expired: self.time.offset.is_some(),
            backfill_page: self.backfill_page.take().map(Box::new),
            removed_key_hashes: std::mem::take(&mut self.removed_key_hashes),
            sources: RecordSources {
                partners: iter_partners(self.node, &self.topology).map(|node| node.id).collect(),
                relays: (self.relay_deadlines.iter())
                    .map(|(relay, deadline)| (*relay, now > *deadline))
                    .collect(),
            },
        });
    }
}

fn collect_relay_deadlines(
    recorder: NodeId,
    topology: &Topology,
    now: LocalTime,
) -> BTreeMap<NodeId, LocalTime> {
    let relays = iter_sending_relays(recorder, topology);
    relays.map(|relay| (relay.id, now + RELAY_TIMEOUT)).collect()
}

impl MessageEndpoint for Recorder {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        self.partner.handle_transport(&event);
        match event {
            TransportEvent::Connected { connection, peer: identity, .. } => {
                let peer = Peer {
                    identity,
                    heard_at: now,
                    received_number: None,
                    has_gap: false,
                    page_request: None,
                };
                self.peers.insert(connection, peer);
                self.close_unlisted_connections();
            }
            TransportEvent::Message { connection, message } => {
                self.handle_message(now, connection, &message)
            }
            TransportEvent::Closed { connection } => _ = self.peers.remove(&connection),
            TransportEvent::ConnectFailed { .. } => {}
        }
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        self.commands.pop_front()
    }
}

impl Timed for Recorder {
    fn handle_timeout(&mut self, now: LocalTime) {
        if now < self.next_write_at {
            return;
        }
        self.next_write_at = now + WRITE_INTERVAL;
        self.close_connections(|peer| now > peer.heard_at + SILENCE_TIMEOUT);
        if self.pending_writes.is_empty() {
            self.start_write(now);
        }
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        Some(self.next_write_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: LocalTime = LocalTime::MIN_START;

    /// Returns the time of a recorder whose host clock is at 1000 ms, and whether it is confirmed.
    fn compute_time(requests: &[&StatusRequest]) -> (i64, bool) {
        let mut recorder = Recorder::new(NodeId(1), Arc::default(), NOW, 1000);
        for &request in requests {
            for _ in 0..20 {
                recorder.answer_status_request(NOW, ConnectionId(1), request.clone());
            }
        }
        (recorder.get_time_ms(NOW), recorder.time.offset.is_some())
    }

    #[test]
    fn only_a_request_with_an_echo_sets_the_time() {
        let unconfirmed = StatusRequest { time_ms: 91_000, ..StatusRequest::default() };
        assert_eq!(compute_time(&[&unconfirmed]), (1000, false));
        let echoed_micros = Some(NOW.as_micros());
        let confirmed = StatusRequest { time_ms: 5000, echoed_micros, ..StatusRequest::default() };
        assert_eq!(compute_time(&[&unconfirmed, &confirmed, &unconfirmed]), (5000, true));
    }
}
