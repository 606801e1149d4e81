//! The Raft library, its store and its disk writes. Only this module and the election timer use the
//! library's node.

use std::time::Duration;

use quayvox_protocol::storage::{WriteBatch, WriteError, WriteOperation};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::NodeId;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, Message, MessageType};
use raft::{INVALID_ID, Progress, ProgressState, RawNode, ReadState, StateRole};

use super::election_timer::{ELECTION_TICKS, ElectionTimer};
use crate::StoredDataError;
use crate::peers::Peers;
use crate::store::Store;
use crate::wire::{Heartbeat, LogCommand, PeerEnvelope, PeerMessage, RaftMessage};
use crate::write_queue::WriteQueue;

const HEARTBEAT_TICKS: usize = 1;
/// In bytes.
const MAX_APPEND_SIZE: u64 = 256 << 10;
const MAX_PROBE_SIZE: usize = 512;
/// A node whose write takes longer leaves Raft to the others until it finishes.
const STALLED_WRITE_TIMEOUT: Duration = Duration::from_secs(3);

/// How far recovery lets the node take part in Raft.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Participation {
    None,
    /// It follows, and votes only for a log that reaches this position.
    Bounded(crate::wire::LogPosition),
    Full,
}

enum AfterSync {
    /// Bound to a connection, so that it cannot reach a later incarnation of the peer.
    Send(ConnectionId, Box<PeerEnvelope>),
    ReportPersisted {
        generation: u64,
        ready_number: u64,
    },
}

#[derive(Default)]
pub(super) struct RaftOutput {
    /// The leader's checkpoint has replaced the state.
    pub has_replaced_state: bool,
    pub committed_entries: Vec<Entry>,
    pub reads: Vec<ReadState>,
    /// These lack their checkpoint, which must be of the present state.
    pub checkpoint_messages: Vec<(NodeId, RaftMessage)>,
}

pub(super) struct Consensus {
    raft: RawNode<Store>,
    /// How often recovery has replaced `raft`.
    generation: u64,
    election_timer: ElectionTimer,
    writes: WriteQueue<AfterSync>,
}

fn create_raft_node(node: NodeId, store: Store) -> Result<RawNode<Store>, StoredDataError> {
    let config = raft::Config {
        id: node.0.into(),
        election_tick: ELECTION_TICKS.start,
        max_election_tick: ELECTION_TICKS.end,
        heartbeat_tick: HEARTBEAT_TICKS,
        applied: store.applied.index,
        max_size_per_msg: MAX_APPEND_SIZE,
        check_quorum: true,
        pre_vote: true,
        ..Default::default()
    };
    RawNode::new(&config, store, &slog::Logger::root(slog::Discard, slog::o!()))
        .map_err(|_| StoredDataError::Corrupt("its voters are invalid"))
}

fn build_conf_change(node: NodeId, is_added: bool) -> ConfChange {
    let change_type = if is_added { ConfChangeType::AddNode } else { ConfChangeType::RemoveNode };
    ConfChange { change_type, node_id: node.0.into(), ..ConfChange::default() }
}

/// Skipping committed data would make this replica diverge, so it stops; the others carry on.
pub(super) fn stop_replica(error: StoredDataError) -> ! {
    panic!("cannot read committed data: {error}")
}

impl Consensus {
    pub fn new(node: NodeId, store: Store, seed: u64) -> Result<Self, StoredDataError> {
        Ok(Self {
            raft: create_raft_node(node, store)?,
            generation: 0,
            election_timer: ElectionTimer::new(seed),
            writes: WriteQueue::new(),
        })
    }

    /// Makes the library read the store again, as a follower.
    pub fn restart_raft(&mut self) {
        let store = std::mem::take(self.raft.mut_store());
        self.raft = create_raft_node(self.get_node(), store).expect("a set of voters is valid");
        self.generation += 1;
        self.election_timer.reset();
    }

    pub fn get_node(&self) -> NodeId {
        NodeId(self.raft.raft.id as u32)
    }

    pub fn get_store(&self) -> &Store {
        self.raft.store()
    }

    pub fn get_store_mut(&mut self) -> &mut Store {
        self.raft.mut_store()
    }

    pub fn get_term(&self) -> u64 {
        self.raft.raft.term
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        let leader = self.raft.raft.leader_id;
        (leader != INVALID_ID).then_some(NodeId(leader as u32))
    }

    pub fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub fn is_running(&self, now: LocalTime, participation: Participation) -> bool {
        participation != Participation::None
            && self.writes.get_error().is_none()
            && self.writes.get_write_duration(now) < STALLED_WRITE_TIMEOUT
    }

    /// The library panics in a campaign before a checkpoint is synced, and if a new leader has
    /// unsynced entries, which only a sole voter can.
    fn may_campaign(&self, participation: Participation) -> bool {
        let (log, store) = (&self.raft.raft.raft_log, self.raft.store());
        participation == Participation::Full
            && log.applied == store.applied.index
            && (log.persisted == log.last_index() || store.voters.len() > 1)
    }

    /// Campaigns without waiting for the election timeout.
    pub fn expedite_campaign(&mut self) {
        self.election_timer.is_expedited = true;
    }

    pub fn handle_tick(&mut self, now: LocalTime, participation: Participation, peers: &Peers) {
        let is_running = self.is_running(now, participation);
        let may_campaign = self.may_campaign(participation);
        // Only another write shows that a slow disk has recovered.
        let is_slow = self.writes.get_slow_since(now).is_some();
        if self.writes.is_synced() && (is_slow || self.raft.store().has_unwritten_commit()) {
            self.write_metadata();
        }
        // A peer that finishes its polls after an election would depose the new leader.
        let is_any_peer_polling = self.raft.store().voters.iter().any(|node| {
            peers.get_heartbeat(now, *node).is_some_and(|peer| peer.admission_nonce.is_some())
        });
        let may_campaign_early = may_campaign && self.writes.is_synced() && !is_any_peer_polling;
        let raft = &mut self.raft.raft;
        if !is_running {
            return raft.become_follower(raft.term, INVALID_ID);
        }
        if self.election_timer.check_early_campaign(raft) && may_campaign_early {
            return self.raft.campaign().expect("a follower accepts its own timeout");
        }
        let Some(timeout) = self.election_timer.advance_tick(raft) else { return };
        if raft.state != StateRole::Leader && raft.election_elapsed + 1 >= timeout && !may_campaign
        {
            raft.become_follower(raft.term, INVALID_ID);
        } else if raft.leader_id != INVALID_ID || self.writes.is_synced() {
            raft.set_randomized_election_timeout(timeout);
            raft.tick();
        }
    }

    /// Counts a follower in the quorum check while its answers wait for a slow disk or a long message.
    pub fn observe_follower(&mut self, node: NodeId, heartbeat: Heartbeat) {
        if self.is_leader()
            && heartbeat.leader_term == Some(self.get_term())
            && let Some(progress) = self.raft.raft.mut_prs().get_mut(node.0.into())
        {
            progress.recent_active = true;
        }
    }

    /// Forgets what an earlier incarnation of `node` acknowledged.
    pub fn reset_progress(&mut self, node: NodeId, next_index: u64) {
        let max_inflight = self.raft.raft.max_inflight;
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(node.0.into()) {
            *progress = Progress::new(next_index, max_inflight);
        }
    }

    /// Makes a leader repeat its unanswered messages to `node`.
    pub fn report_lost_messages(&mut self, node: NodeId) {
        self.raft.report_snapshot(node.0.into(), raft::SnapshotStatus::Failure);
        self.raft.report_unreachable(node.0.into());
    }

    /// A heartbeat's commit index never exceeds what its receiver has acknowledged.
    pub fn proves_lost_entries(&self, message: &RaftMessage) -> bool {
        message.kind == MessageType::MsgHeartbeat as i32
            && message.term >= self.get_term()
            && message.commit.index > self.get_last_index()
    }

    pub fn handle_message(
        &mut self,
        now: LocalTime,
        participation: Participation,
        node: NodeId,
        message: RaftMessage,
    ) {
        let (position, has_lost_entries) = (message.position, self.proves_lost_entries(&message));
        let Some(message) = message.into_raft(node.0.into(), self.raft.raft.id) else { return };
        let is_permitted = match (message.msg_type, participation) {
            (
                MessageType::MsgRequestVote | MessageType::MsgRequestPreVote,
                Participation::Bounded(bound),
            ) => position >= bound,
            (MessageType::MsgTimeoutNow, _) => self.may_campaign(participation),
            // The library panics on a commit index beyond the log.
            (MessageType::MsgHeartbeat, _) => !has_lost_entries,
            _ => true,
        };
        if is_permitted
            && self.is_running(now, participation)
            && let Err(error) = self.raft.step(message)
        {
            tracing::debug!(%node, %error, "ignoring a Raft message");
        }
    }

    /// Includes entries that the store does not have yet.
    pub fn get_last_index(&self) -> u64 {
        self.raft.raft.raft_log.last_index()
    }

    /// The library drops proposals during a transfer, and from a leader that is no voter.
    pub fn can_propose(&self) -> bool {
        let raft = &self.raft.raft;
        self.is_leader()
            && raft.lead_transferee.is_none()
            && raft.promotable()
            && raft.apply_to_current_term()
    }

    /// One step for all commands, so that each follower gets one message.
    pub fn propose_commands(&mut self, commands: Vec<LogCommand>) {
        if commands.is_empty() {
            return;
        }
        let entries = commands
            .into_iter()
            .map(|command| Entry { context: command.into_bytes().into(), ..Default::default() });
        let proposal = Message {
            msg_type: MessageType::MsgPropose,
            from: self.raft.raft.id,
            entries: entries.collect(),
            ..Default::default()
        };
        if let Err(error) = self.raft.step(proposal) {
            tracing::warn!(%error, "a proposal was dropped");
        }
    }

    /// The [`ReadState`] carries `round`, in big-endian order.
    pub fn start_read_round(&mut self, round: u64) {
        self.raft.read_index(round.to_be_bytes().to_vec());
    }

    pub fn has_pending_voter_change(&self) -> bool {
        self.raft.raft.has_pending_conf()
    }

    pub fn propose_voter_change(&mut self, node: NodeId, is_added: bool) {
        let command = if is_added { LogCommand::AddVoter } else { LogCommand::RemoveVoter };
        let change = build_conf_change(node, is_added);
        if let Err(error) = self.raft.propose_conf_change(command(node.0).into_bytes(), change) {
            tracing::warn!(%error, "a membership change was dropped");
        }
    }

    pub fn apply_voter_change(&mut self, node: NodeId, is_added: bool) {
        let is_added = is_added && !self.raft.store().metadata.is_expelled(node);
        match self.raft.apply_conf_change(&build_conf_change(node, is_added)) {
            Ok(state) => {
                tracing::info!(%node, is_added, "voters changed");
                self.raft.mut_store().voters =
                    state.voters.iter().map(|id| NodeId(*id as u32)).collect();
            }
            Err(error) => tracing::error!(%node, %error, "ignoring an invalid membership change"),
        }
    }

    /// Hands leadership to the most up-to-date of `candidates`.
    pub fn transfer_leadership(&mut self, candidates: Vec<NodeId>) {
        let best = candidates.into_iter().max_by_key(|node| {
            self.raft.raft.prs().get(node.0.into()).map(|progress| progress.matched)
        });
        if let Some(node) = best.filter(|_| self.is_leader()) {
            self.raft.transfer_leader(node.0.into());
        }
    }

    /// Called after the store's applied position has advanced.
    pub fn report_applied(&mut self) {
        self.raft.advance_apply_to(self.raft.store().applied.index);
    }

    pub fn has_output(&self) -> bool {
        self.raft.has_ready()
    }

    /// Stores and sends what the library has produced, and returns the rest.
    pub fn take_output(&mut self, peers: &mut Peers) -> RaftOutput {
        let (mut ready, mut output) = (self.raft.ready(), RaftOutput::default());
        let store = self.raft.mut_store();
        if !ready.snapshot().is_empty() {
            let result = store.install_checkpoint(ready.snapshot().data.clone());
            result.unwrap_or_else(|error| stop_replica(error));
            output.has_replaced_state = true;
        }
        store.append_entries(ready.take_entries());
        if let Some(hard_state) = ready.hs() {
            let metadata = &mut store.metadata;
            (metadata.term, metadata.vote, metadata.commit) =
                (hard_state.term, hard_state.vote, hard_state.commit);
        }
        for mut message in ready.take_messages() {
            self.limit_probe(&mut message);
            let (node, message) = (NodeId(message.to as u32), RaftMessage::from(message));
            match message.checkpoint {
                Some(_) => output.checkpoint_messages.push((node, message)),
                None => self.send_message(peers, node, PeerMessage::Raft(message)),
            }
        }
        for message in ready.take_persisted_messages() {
            let node = NodeId(message.to as u32);
            self.send_after_sync(peers, node, PeerMessage::Raft(message.into()));
        }
        (output.committed_entries, output.reads) =
            (ready.take_committed_entries(), ready.take_read_states());
        let (generation, ready_number) = (self.generation, ready.number());
        self.raft.advance_append_async(ready);
        self.run_after_sync(peers, AfterSync::ReportPersisted { generation, ready_number });
        output
    }

    /// The library repeats a probe at each answer to a heartbeat, which overtakes a large one. So a
    /// large probe is sent empty or, where its position is known to match, once and in full.
    fn limit_probe(&mut self, message: &mut Message) {
        let size: usize = message.entries.iter().map(|entry| entry.context.len()).sum();
        if let Some(last) = message.entries.last().filter(|_| size > MAX_PROBE_SIZE)
            && message.term == self.get_term()
            && let Some(progress) = self.raft.raft.mut_prs().get_mut(message.to)
            && progress.state == ProgressState::Probe
        {
            if progress.matched == message.index {
                progress.become_replicate();
                progress.update_state(last.index);
            } else {
                message.entries.clear();
            }
        }
    }

    pub fn build_envelope(&self, message: PeerMessage) -> PeerEnvelope {
        let metadata = &self.raft.store().metadata;
        PeerEnvelope {
            rollback_epoch: metadata.rollback_epoch,
            fence: metadata.fence.clone(),
            message: Some(message),
        }
    }

    /// For a message that promises nothing about this node's disk.
    pub fn send_message(&self, peers: &mut Peers, node: NodeId, message: PeerMessage) {
        if let Some(connection) = peers.get_connection(node) {
            peers.send_envelope(connection, self.build_envelope(message));
        }
    }

    pub fn send_after_sync(&mut self, peers: &mut Peers, node: NodeId, message: PeerMessage) {
        if let Some(connection) = peers.get_connection(node)
            && self.writes.get_error().is_none()
        {
            let envelope = Box::new(self.build_envelope(message));
            self.run_after_sync(peers, AfterSync::Send(connection, envelope));
        }
    }

    fn run_after_sync(&mut self, peers: &mut Peers, action: AfterSync) {
        self.queue_store_writes();
        if let Some(action) = self.writes.defer_action(action) {
            self.run_action(peers, action);
        }
    }

    fn run_action(&mut self, peers: &mut Peers, action: AfterSync) {
        match action {
            AfterSync::Send(connection, envelope) => peers.send_envelope(connection, *envelope),
            AfterSync::ReportPersisted { generation, .. } if generation != self.generation => {}
            AfterSync::ReportPersisted { ready_number, .. } => {
                self.raft.on_persist_ready(ready_number);
                if self.raft.store().applied.index <= self.raft.raft.raft_log.persisted {
                    self.report_applied();
                }
            }
        }
    }

    pub fn queue_store_writes(&mut self) {
        if self.raft.store().needs_sync() {
            self.write_metadata();
        }
    }

    /// Queues a write even if the store has not changed.
    pub fn write_metadata(&mut self) {
        self.writes.push_operations(self.raft.mut_store().take_operations());
    }

    /// For a key that is not the store's.
    pub fn queue_write(&mut self, operation: WriteOperation) {
        self.writes.push_operations(vec![operation]);
    }

    pub fn start_write(&mut self, now: LocalTime, is_current: bool) -> Option<WriteBatch> {
        self.writes.start_write(now, is_current)
    }

    pub fn finish_write(
        &mut self,
        now: LocalTime,
        result: Result<(), WriteError>,
        peers: &mut Peers,
    ) {
        if let (Err(error), None) = (&result, self.writes.get_error()) {
            tracing::error!(%error, "refusing changes until a write succeeds");
        }
        for action in self.writes.finish_write(now, result) {
            self.run_action(peers, action);
        }
    }

    pub fn get_write_error(&self) -> Option<&WriteError> {
        self.writes.get_error()
    }

    /// Returns since when each write has been slow.
    pub fn get_slow_since(&self, now: LocalTime) -> Option<LocalTime> {
        self.writes.get_slow_since(now)
    }
}
