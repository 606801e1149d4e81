//! A control node's connections to the recorders, without I/O.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayvox_protocol::machine::{MessageEndpoint, Timed};
use quayvox_protocol::recording::{
    FromRecorder, Query, QueryResult, RecorderHealth, StatusRequest, ToRecorder,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_routing::{NodeId, Role};
use tokio::sync::oneshot;

use crate::state::NodeState;

const STATUS_INTERVAL: Duration = Duration::from_millis(500);
const SILENCE_TIMEOUT: Duration = Duration::from_millis(2500);

enum Link {
    Dialling,
    Open(OpenLink),
}

struct OpenLink {
    connection: ConnectionId,
    heard_at: LocalTime,
    health: Option<RecorderHealth>,
    health_received_at: LocalTime,
    /// By query id. Dropping a sender fails its query.
    replies: BTreeMap<u64, oneshot::Sender<QueryResult>>,
}

#[derive(Default)]
pub(super) struct RecorderConnections {
    links: BTreeMap<NodeId, Link>,
    query_count: u64,
    next_status_at: LocalTime,
    is_status_due: bool,
    commands: VecDeque<TransportCommand>,
}

impl RecorderConnections {
    pub fn collect_reports(&self) -> BTreeMap<NodeId, RecorderHealth> {
        let get_report = |(node, link): (&NodeId, &Link)| match link {
            Link::Open(link) => Some((*node, link.health.clone()?)),
            Link::Dialling => None,
        };
        self.links.iter().filter_map(get_report).collect()
    }

    /// Drops `reply` if `recorder` is unreachable, now or before it answers.
    pub fn send_query(
        &mut self,
        recorder: NodeId,
        query: Query,
        reply: oneshot::Sender<QueryResult>,
    ) {
        let Some(Link::Open(link)) = self.links.get_mut(&recorder) else { return };
        self.query_count += 1;
        link.replies.insert(self.query_count, reply);
        let message = ToRecorder::Query(Query { id: self.query_count, ..query }).into_bytes();
        self.commands.push_back(TransportCommand::Send { connection: link.connection, message });
    }

    /// If it is due, dials each recorder, or sends it the time and any newer topology.
    pub fn request_statuses(&mut self, now: LocalTime, state: &NodeState) {
        if !std::mem::take(&mut self.is_status_due) {
            return;
        }
        let (topology, clock) = (state.get_topology(), &state.clock);
        self.links.retain(|node, link| {
            let &mut Link::Open(OpenLink { connection, heard_at, .. }) = link else { return true };
            let is_kept = topology.nodes.contains_key(node) && now < heard_at + SILENCE_TIMEOUT;
            self.commands.extend((!is_kept).then_some(TransportCommand::Close { connection }));
            is_kept
        });
        for recorder in topology.iter_nodes(Role::Recorder) {
            let link = self.links.entry(recorder.id).or_insert_with(|| {
                let (peer, address) = (recorder.into(), recorder.address);
                self.commands.push_back(TransportCommand::Connect { peer, address });
                Link::Dialling
            });
            if let &mut Link::Open(OpenLink {
                connection, ref health, health_received_at, ..
            }) = link
            {
                let is_behind =
                    |health: &&RecorderHealth| topology.revision > health.topology.into();
                let topology = health
                    .as_ref()
                    .filter(is_behind)
                    .map(|_| topology.omit_bridges().encode().into());
                let echoed_micros = clock.get_majority_time().and(health.as_ref()).map(|health| {
                    (LocalTime::from_micros(health.sent_at_micros) + (now - health_received_at))
                        .as_micros()
                });
                let time_ms = clock.get_time().as_millisecond();
                let is_unconfirmed = echoed_micros.is_none();
                let removed_key_hashes =
                    state.certificates.collect_removed_recorder_keys(&state.snapshot);
                let request = StatusRequest {
                    time_ms,
                    topology,
                    echoed_micros,
                    is_unconfirmed,
                    removed_key_hashes,
                };
                let message = ToRecorder::StatusRequest(request).into_bytes();
                self.commands.push_back(TransportCommand::Send { connection, message });
            }
        }
    }

    fn find_link(&mut self, connection: ConnectionId) -> Option<(NodeId, &mut OpenLink)> {
        self.links.iter_mut().find_map(|(node, link)| match link {
            Link::Open(link) if link.connection == connection => Some((*node, link)),
            _ => None,
        })
    }
}

impl MessageEndpoint for RecorderConnections {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        match event {
            TransportEvent::Connected {
                connection,
                peer: Identity::Recorder(node),
                is_initiator: true,
                ..
            } => {
                let link = OpenLink {
                    connection,
                    heard_at: now,
                    health: None,
                    health_received_at: now,
                    replies: BTreeMap::new(),
                };
                self.links.insert(node, Link::Open(link));
            }
            TransportEvent::Connected { connection, .. } => {
                self.commands.push_back(TransportCommand::Close { connection })
            }
            TransportEvent::ConnectFailed { peer, .. } => {
                self.links.retain(|node, _| Some(*node) != peer.get_node())
            }
            TransportEvent::Closed { connection } => {
                if let Some((node, _)) = self.find_link(connection) {
                    self.links.remove(&node);
                }
            }
            TransportEvent::Message { connection, message } => {
                let Some((_, link)) = self.find_link(connection) else { return };
                link.heard_at = now;
                match FromRecorder::decode(&message) {
                    Ok(FromRecorder::Health(health)) => {
                        (link.health, link.health_received_at) = (Some(health), now)
                    }
                    Ok(FromRecorder::QueryResult(result)) => {
                        if let Some(reply) = link.replies.remove(&result.id) {
                            // The client may have disconnected.
                            let _ = reply.send(result);
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        self.commands.pop_front()
    }
}

impl Timed for RecorderConnections {
    fn handle_timeout(&mut self, now: LocalTime) {
        if now >= self.next_status_at {
            (self.next_status_at, self.is_status_due) = (now + STATUS_INTERVAL, true);
        }
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        Some(self.next_status_at)
    }
}
