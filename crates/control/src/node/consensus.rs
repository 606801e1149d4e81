//! Drives the Raft library: its inputs, its writes, and its committed entries.

use std::time::Duration;

use quayvox_protocol::distribution::DeltaLog;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{NodeId, Revision};
use raft::eraftpb::{Entry, MessageType};
use raft::{INVALID_ID, RawNode, StateRole};

use super::election_timer::ELECTION_TICKS;
use crate::store::Store;
use crate::wire::{Heartbeat, LogCommand, LogPosition, PeerEnvelope, PeerMessage, RaftMessage};
use crate::{Control, StoredDataError};

const HEARTBEAT_TICKS: usize = 1;
/// In bytes.
const MAX_APPEND_SIZE: u64 = 256 << 10;
/// In bytes. The log is compacted past it.
const MAX_LOG_SIZE: usize = 32 << 20;
/// A node whose write takes longer leaves Raft to the others until it finishes.
const STALLED_WRITE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) enum AfterSync {
    /// Bound to a connection, so that it cannot reach a later incarnation of the peer.
    Send(ConnectionId, Box<PeerEnvelope>),
    ReportPersisted {
        raft_generation: u64,
        ready_number: u64,
    },
}

pub(super) fn create_raft_node(
    node: NodeId,
    store: Store,
) -> Result<RawNode<Store>, StoredDataError> {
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

impl Control {
    fn is_raft_running(&self) -> bool {
        self.is_raft_started()
            && self.writes.get_error().is_none()
            && self.writes.get_write_duration(self.now) < STALLED_WRITE_TIMEOUT
    }

    /// The library panics in a campaign before a checkpoint is synced, and if a new leader has
    /// unsynced entries, which only a sole voter can.
    fn may_campaign(&self) -> bool {
        let log = &self.raft.raft.raft_log;
        !self.is_recovering()
            && log.applied == self.raft.store().applied.index
            && (log.persisted == log.last_index() || self.raft.store().voters.len() > 1)
    }

    pub(super) fn tick_raft(&mut self) {
        let (is_running, may_campaign) = (self.is_raft_running(), self.may_campaign());
        if self.writes.is_synced() && self.raft.store().has_unwritten_commit() {
            self.writes.push_operations(self.raft.mut_store().take_operations());
        }
        let is_receiving = self
            .get_leader()
            .is_some_and(|leader| self.peers.is_receiving_fragments(self.now, leader));
        let raft = &mut self.raft.raft;
        if !is_running {
            return raft.become_follower(raft.term, INVALID_ID);
        }
        if is_receiving {
            raft.election_elapsed = 0;
        }
        let Some(timeout) = self.election_timer.advance_tick(raft, &mut self.rng) else { return };
        if raft.state != StateRole::Leader && raft.election_elapsed + 1 >= timeout && !may_campaign
        {
            raft.become_follower(raft.term, INVALID_ID);
        } else if raft.leader_id != INVALID_ID || self.writes.is_synced() {
            raft.set_randomized_election_timeout(timeout);
            raft.tick();
        }
    }

    /// Counts a follower in the quorum check while its answers wait for a slow disk or a long message.
    pub(super) fn observe_follower(&mut self, node: NodeId, heartbeat: Heartbeat) {
        if self.is_leader()
            && heartbeat.leader_term == Some(self.raft.raft.term)
            && let Some(progress) = self.raft.raft.mut_prs().get_mut(node.0.into())
        {
            progress.recent_active = true;
        }
    }

    pub(super) fn step_raft(&mut self, node: NodeId, message: RaftMessage) {
        let position = message.position;
        let Some(message) = message.into_raft(node.0.into(), self.raft.raft.id) else { return };
        let is_permitted = match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                self.may_vote_for(position)
            }
            MessageType::MsgTimeoutNow => self.may_campaign(),
            // The library panics on a commit index beyond the log.
            MessageType::MsgHeartbeat => {
                message.term < self.raft.raft.term
                    || message.commit <= self.raft.raft.raft_log.last_index()
            }
            _ => true,
        };
        if is_permitted
            && self.is_raft_running()
            && let Err(error) = self.raft.step(message)
        {
            tracing::debug!(%node, %error, "ignoring a Raft message");
        }
    }

    pub(super) fn process_raft_output(&mut self) {
        while self.raft.has_ready() {
            self.update_leadership();
            let mut ready = self.raft.ready();
            let store = self.raft.mut_store();
            if !ready.snapshot().is_empty() {
                store
                    .install_checkpoint(ready.snapshot().data.clone())
                    .unwrap_or_else(|error| stop_replica(error));
                self.relays.deltas = DeltaLog::default();
                self.requests.repeat_attempts();
            }
            store.append_entries(ready.take_entries());
            if let Some(hard_state) = ready.hs() {
                let metadata = &mut store.metadata;
                (metadata.term, metadata.vote, metadata.commit) =
                    (hard_state.term, hard_state.vote, hard_state.commit);
            }
            for message in ready.take_messages() {
                self.send_message(NodeId(message.to as u32), PeerMessage::Raft(message.into()));
            }
            for message in ready.take_persisted_messages() {
                self.send_after_sync(NodeId(message.to as u32), PeerMessage::Raft(message.into()));
            }
            let (entries, reads) = (ready.take_committed_entries(), ready.take_read_states());
            let ready_number = ready.number();
            self.raft.advance_append_async(ready);
            self.run_after_sync(AfterSync::ReportPersisted {
                raft_generation: self.raft_generation,
                ready_number,
            });
            self.apply_entries(entries);
            reads.into_iter().for_each(|read| self.finish_round(read));
        }
    }

    fn apply_entries(&mut self, entries: Vec<Entry>) {
        let Some(last_index) = entries.last().map(|entry| entry.index) else { return };
        for entry in entries {
            self.raft.mut_store().applied = LogPosition { term: entry.term, index: entry.index };
            if let Some(command) = LogCommand::from_bytes(&entry.context)
                .unwrap_or_else(|error| stop_replica(error.into()))
            {
                let base = self.get_state().snapshot.revision;
                self.apply_command(command);
                self.record_delta(base);
            }
        }
        self.raft.advance_apply_to(last_index);
        let store = self.raft.mut_store();
        if store.needs_compaction(self.config.compaction_entry_count, MAX_LOG_SIZE) {
            store.compact_log();
        }
    }

    fn apply_command(&mut self, command: LogCommand) {
        let store = self.raft.mut_store();
        match command {
            LogCommand::Request(request) => {
                // The state keeps the result under the request's key.
                let _ = store.state.apply_request(&request);
                self.finish_requests(&request.key);
            }
            LogCommand::Admit(nonce) => self.send_admission(nonce),
            LogCommand::AddVoter(node) => self.apply_voter_change(NodeId(node), true),
            LogCommand::RemoveVoter(node) => self.apply_voter_change(NodeId(node), false),
            LogCommand::Adopt(update) => store.state.adopt_update(&update),
            LogCommand::Verify(epoch) => store.verified_epoch = store.verified_epoch.max(epoch),
        }
    }

    /// Keeps the relays' delta log leading from its start to the applied snapshot.
    fn record_delta(&mut self, base: Revision) {
        let state = &self.raft.store().state;
        let revision = state.snapshot.revision;
        match state.audit.last().map(|record| &record.delta) {
            _ if revision == base => {}
            Some(delta)
                if (delta.get_base_revision(), delta.get_revision()) == (base, revision) =>
            {
                self.relays.deltas.push(delta.clone());
            }
            _ => self.relays.deltas = DeltaLog::default(),
        }
    }

    pub(super) fn queue_store_writes(&mut self) {
        if self.raft.store().needs_sync() {
            self.writes.push_operations(self.raft.mut_store().take_operations());
        }
    }

    pub(super) fn send_after_sync(&mut self, node: NodeId, message: PeerMessage) {
        if let Some(connection) = self.peers.get_connection(node)
            && self.writes.get_error().is_none()
        {
            self.run_after_sync(AfterSync::Send(
                connection,
                Box::new(self.build_envelope(message)),
            ));
        }
    }

    fn run_after_sync(&mut self, action: AfterSync) {
        self.queue_store_writes();
        if let Some(action) = self.writes.defer_action(action) {
            self.run_action(action);
        }
    }

    pub(super) fn run_action(&mut self, action: AfterSync) {
        match action {
            AfterSync::Send(connection, envelope) => {
                self.peers.send_envelope(connection, *envelope)
            }
            AfterSync::ReportPersisted { raft_generation, ready_number } => {
                if raft_generation == self.raft_generation {
                    self.raft.on_persist_ready(ready_number);
                    let applied_index = self.raft.store().applied.index;
                    if applied_index <= self.raft.raft.raft_log.persisted {
                        self.raft.advance_apply_to(applied_index);
                    }
                }
            }
        }
    }
}

/// Skipping committed data would make this replica diverge, so it stops; the others carry on.
fn stop_replica(error: StoredDataError) -> ! {
    panic!("cannot read committed data: {error}")
}
