//! Drives the Raft library: its inputs, its writes, and its committed entries.

use std::time::Duration;

use bytes::Bytes;
use quayvox_protocol::distribution::DeltaLog;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::NodeId;
use raft::eraftpb::MessageType;
use raft::{INVALID_ID, RawNode, StateRole};

use super::election_timer::ELECTION_TICKS;
use crate::store::Store;
use crate::wire::{Heartbeat, PeerEnvelope, PeerMessage, RaftMessage};
use crate::{Control, StoredDataError};

const HEARTBEAT_TICKS: usize = 1;
/// In bytes.
const MAX_APPEND_SIZE: u64 = 256 << 10;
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
        // Only another write shows that a slow disk has recovered.
        let is_slow = self.writes.get_slow_since(self.now).is_some();
        if self.writes.is_synced() && (is_slow || self.raft.store().has_unwritten_commit()) {
            self.writes.push_operations(self.raft.mut_store().take_operations());
        }
        let is_receiving = self
            .get_leader()
            .is_some_and(|leader| self.peers.is_receiving_fragments(self.now, leader));
        // A peer that finishes its polls after an election would depose the new leader.
        let may_campaign_early =
            may_campaign && self.writes.is_synced() && !self.is_any_peer_polling();
        let raft = &mut self.raft.raft;
        if !is_running {
            return raft.become_follower(raft.term, INVALID_ID);
        }
        if is_receiving {
            raft.election_elapsed = 0;
        }
        if self.election_timer.check_early_campaign(raft) && may_campaign_early {
            return self.raft.campaign().expect("a follower accepts its own timeout");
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
            if !ready.snapshot().is_empty() {
                self.raft
                    .mut_store()
                    .install_checkpoint(ready.snapshot().data.clone())
                    .unwrap_or_else(|error| stop_replica(error));
                self.relays.deltas = DeltaLog::default();
                self.requests.repeat_attempts();
                self.reset_application();
            }
            let store = self.raft.mut_store();
            store.append_entries(ready.take_entries());
            if let Some(hard_state) = ready.hs() {
                let metadata = &mut store.metadata;
                (metadata.term, metadata.vote, metadata.commit) =
                    (hard_state.term, hard_state.vote, hard_state.commit);
            }
            for message in ready.take_messages() {
                self.send_raft_message(NodeId(message.to as u32), message.into());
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
            self.application.committed.extend(entries);
            reads.into_iter().for_each(|read| self.finish_round(read));
        }
    }

    fn send_raft_message(&mut self, node: NodeId, message: RaftMessage) {
        if message.checkpoint.is_none() {
            return self.send_message(node, PeerMessage::Raft(message));
        }
        self.send_checkpoint(node, move |checkpoint| {
            PeerMessage::Raft(RaftMessage { checkpoint: Some(checkpoint), ..message })
        });
    }

    /// Sends the present state on the present connection, once a job has encoded it.
    pub(super) fn send_checkpoint(
        &mut self,
        node: NodeId,
        build_message: impl FnOnce(Bytes) -> PeerMessage + Send + 'static,
    ) {
        let Some(connection) = self.peers.get_connection(node) else { return };
        let source = self.raft.store().capture_checkpoint();
        self.start_job(
            || build_message(source.encode_for_peer()),
            move |control, message| {
                control.peers.send_envelope(connection, control.build_envelope(message));
            },
        );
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
pub(super) fn stop_replica(error: StoredDataError) -> ! {
    panic!("cannot read committed data: {error}")
}
