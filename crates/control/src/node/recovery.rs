//! Recovery from a disk that may be old or empty: admission by a leader, or two polls of every
//! voter. `docs/control.md` states the rules, and `tests/recovery_model` checks them.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, Role};
use raft::Progress;
use rand::RngExt;

use super::consensus::create_raft_node;
use crate::agreement::Comparison;
use crate::poll::{Confirmation, PollProgress, PollResult, Poller};
use crate::wire::{Admission, Fence, LogCommand, LogPosition, PeerMessage, PollReply};
use crate::{Control, Event};

/// The pause between a finished pair of polls and the next, while there is no leader.
const REPOLL_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Recovery {
    poller: Poller,
    next_poll_at: LocalTime,
    /// The node runs no Raft until it has a lower bound, and is current once its log reaches it.
    bound: Option<LogPosition>,
    confirmation: Option<Confirmation>,
    /// The last polls found a majority of empty or damaged disks.
    pub needs_confirmation: bool,
}

impl Recovery {
    pub fn new(nonce: u64) -> Self {
        Self { poller: Poller::new(nonce), ..Self::default() }
    }
}

/// The leader's record of one recovering node.
pub(super) struct AdmissionProgress {
    nonce: u64,
    /// The index of the entry with `nonce`.
    index: u64,
}

impl Control {
    /// Stops waiting for the voters and sites that are unreachable now, and for lost data.
    /// Acknowledged changes may be lost, so a new lineage starts, of at least `min_lineage`. Call it
    /// on each reachable node until the group is ready.
    pub fn force_recovery(&mut self, now: LocalTime, min_lineage: u32) {
        self.now = now;
        // With no majority for any node's routes, the operator accepts the leader's.
        if self.agreement.is_disputed() && self.get_leader().is_some() && !self.is_leader() {
            self.restart_recovery();
        }
        let awaited = self.collect_awaited_nodes();
        tracing::warn!(nodes = ?awaited, sites = ?self.collect_awaited_sites(), "forcing recovery");
        if let Some(recovery) = &mut self.recovery {
            let confirmation = Confirmation { min_lineage, ..Confirmation::default() };
            recovery.confirmation.get_or_insert(confirmation).excluded.extend(awaited);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.verification.forced_epoch = self.raft.store().metadata.rollback_epoch;
            leadership.verification.forced_min_lineage = min_lineage;
        }
    }

    pub(super) fn is_raft_started(&self) -> bool {
        self.recovery.as_ref().is_none_or(|recovery| recovery.bound.is_some())
    }

    pub(super) fn may_vote_for(&self, position: LogPosition) -> bool {
        self.recovery
            .as_ref()
            .is_none_or(|recovery| recovery.bound.is_some_and(|bound| position >= bound))
    }

    pub(super) fn is_any_peer_polling(&self) -> bool {
        let heartbeats =
            self.peers.iter_nodes().map(|node| self.peers.get_heartbeat(self.now, node));
        heartbeats.flatten().any(|heartbeat| heartbeat.admission_nonce.is_some())
    }

    pub(super) fn collect_awaited_nodes(&self) -> Vec<NodeId> {
        let Some(recovery) = &self.recovery else { return Vec::new() };
        let mut voters = recovery.poller.collect_voters();
        if voters.is_empty() {
            voters.extend(self.get_topology().iter_nodes(Role::Control).map(|node| node.id));
        }
        let is_unreachable = |node: &NodeId| {
            *node != self.config.node && self.peers.get_heartbeat(self.now, *node).is_none()
        };
        voters.into_iter().filter(is_unreachable).collect()
    }

    pub(super) fn build_poll_reply(&self, nonce: u64) -> PollReply {
        let store = self.raft.store();
        PollReply {
            nonce,
            incarnation: self.incarnation,
            term: self.raft.raft.term,
            position: store.get_last_position(),
            voters: store.collect_possible_voters(),
            is_recovering: self.is_recovering(),
            is_leader: self.is_leader(),
            has_lost_data: store.metadata.has_lost_data,
            is_damaged: store.is_damaged,
            lost_segment_count: store.metadata.lost_segment_count,
        }
    }

    /// Sends the current poll to each peer that has not answered it.
    pub(super) fn tick_recovery(&mut self) {
        let Some(recovery) = &self.recovery else { return };
        if self.now < recovery.next_poll_at || self.get_leader().is_some() {
            return;
        }
        let nonce = recovery.poller.nonce;
        let silent: Vec<_> =
            self.peers.iter_nodes().filter(|node| !recovery.poller.has_reply(*node)).collect();
        for node in silent {
            self.send_message(node, PeerMessage::Poll(nonce));
        }
        self.handle_poll_reply(self.config.node, self.build_poll_reply(nonce));
    }

    pub(super) fn handle_poll_reply(&mut self, node: NodeId, reply: PollReply) {
        // A leader either admits this node, or loses its quorum and then answers as a follower.
        let Some(recovery) = self.recovery.as_mut().filter(|_| !reply.is_leader) else { return };
        recovery.poller.record_reply(node, reply);
        match recovery.poller.evaluate_replies(self.config.node, recovery.confirmation.as_ref()) {
            PollProgress::Waiting => {}
            PollProgress::NextPollStarted => self.tick_recovery(),
            PollProgress::Finished(result) => self.finish_polls(result),
        }
    }

    fn finish_polls(&mut self, result: PollResult) {
        let Some(recovery) = &mut self.recovery else { return };
        recovery.next_poll_at = self.now + REPOLL_INTERVAL;
        recovery.needs_confirmation = result.has_lost_majority && !result.is_forced;
        let store = self.raft.mut_store();
        // A damaged node keeps its intact records until a leader's checkpoint replaces them.
        let awaits_admission =
            store.is_damaged && result.has_undamaged_majority && !result.is_forced;
        if recovery.needs_confirmation || awaits_admission {
            return;
        }
        if store.is_damaged {
            let is_complete = store.metadata.lost_segment_count == 0 && !store.voters.is_empty();
            if result.is_forced && (is_complete || result.best_voter == Some(self.config.node)) {
                store.rewrite_disk();
            } else {
                store.discard_log();
            }
        }
        let previous_bound = recovery.bound.replace(result.bound);
        let metadata = &mut store.metadata;
        if (result.may_have_lost_commits || result.is_forced)
            && previous_bound != Some(result.bound)
        {
            metadata.rollback_epoch = metadata.rollback_epoch.max(result.highest_term) + 1;
            if let Some(confirmation) = recovery.confirmation.as_ref().filter(|_| result.is_forced)
            {
                metadata.fence = Some(Fence {
                    rollback_epoch: metadata.rollback_epoch,
                    excluded: confirmation.excluded.iter().map(|node| node.0).collect(),
                    min_lineage: confirmation.min_lineage,
                });
            }
        }
        if previous_bound.is_none() {
            (metadata.term, metadata.vote) = (result.highest_term + 1, self.config.node.0.into());
            self.restart_raft();
            self.election_timer.is_expedited = result.best_voter == Some(self.config.node);
            self.peers.broadcast_heartbeat(self.now, self.build_heartbeat());
        }
    }

    fn restart_raft(&mut self) {
        let store = std::mem::take(self.raft.mut_store());
        self.raft = create_raft_node(self.config.node, store).expect("a set of voters is valid");
        self.raft_generation += 1;
        self.reset_application();
        self.election_timer = Default::default();
        self.update_leadership();
    }

    /// The runtime record follows the sync of the log that reached the bound, and so does each vote.
    pub(super) fn advance_recovery(&mut self) {
        if self.is_recovering() && self.may_vote_for(self.raft.store().get_last_position()) {
            self.become_current();
        }
    }

    fn become_current(&mut self) {
        tracing::info!(node = %self.config.node, revision = %self.get_state().snapshot.revision, "recovered");
        self.recovery = None;
        let metadata = &mut self.raft.mut_store().metadata;
        (metadata.has_lost_data, metadata.lost_segment_count) = (false, 0);
        self.writes.push_operations(self.raft.mut_store().take_operations());
        self.events.push_back(Event::Recovered);
    }

    /// Proposes the nonce of `node`, once for each connection.
    pub(super) fn consider_admission(&mut self, node: NodeId) {
        let nonce = self
            .peers
            .get_heartbeat(self.now, node)
            .and_then(|heartbeat| heartbeat.admission_nonce);
        let nonce = nonce.filter(|_| self.can_propose() && !self.agreement.is_disputed());
        let (Some(nonce), Some(leadership)) = (nonce, &mut self.leadership) else { return };
        if leadership.admissions.get(&node).is_none_or(|admission| admission.nonce != nonce) {
            let index = self.raft.raft.raft_log.last_index() + 1;
            leadership.admissions.insert(node, AdmissionProgress { nonce, index });
            self.reset_progress(node, index);
            self.propose_commands(vec![LogCommand::Admit(nonce)]);
        }
    }

    /// Forgets what an earlier incarnation of `node` acknowledged.
    fn reset_progress(&mut self, node: NodeId, next_index: u64) {
        let max_inflight = self.raft.raft.max_inflight;
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(node.0.into()) {
            *progress = Progress::new(next_index, max_inflight);
        }
    }

    /// Called when the entry with `nonce` applies.
    pub(super) fn send_admission(&mut self, nonce: u64) {
        let index = self.raft.store().applied.index;
        let mut admissions = self.leadership.iter().flat_map(|leadership| &leadership.admissions);
        if let Some((&node, _)) = admissions.find(|(_, admission)| admission.index == index) {
            let term = self.raft.raft.term;
            self.reset_progress(node, index + 1);
            self.send_checkpoint(node, move |checkpoint| {
                PeerMessage::Admission(Admission { nonce, term, checkpoint })
            });
        }
    }

    pub(super) fn install_admission(&mut self, admission: Admission) {
        if self.is_raft_started() || admission.nonce != self.incarnation {
            return;
        }
        let store = self.raft.mut_store();
        if let Err(error) = store.install_checkpoint(admission.checkpoint) {
            return tracing::error!(%error, "cannot read the leader's checkpoint");
        }
        store.metadata.commit = store.applied.index;
        store.metadata.term = store.metadata.term.max(admission.term);
        store.metadata.vote = self.config.node.0.into();
        self.relays.deltas = Default::default();
        self.restart_raft();
        self.become_current();
    }

    /// Returns false if `node` was excluded from a forced recovery, and has not learned of it.
    pub(super) fn check_fence(&mut self, node: NodeId, fence: Option<Fence>) -> bool {
        let is_excluded = |fence: &Option<Fence>, node: NodeId| {
            fence.as_ref().is_some_and(|fence| fence.excluded.contains(&node.0))
        };
        let known = &mut self.raft.mut_store().metadata.fence;
        if fence <= *known {
            return fence == *known || !is_excluded(known, node);
        }
        *known = fence;
        if is_excluded(known, self.config.node) {
            self.restart_recovery();
        }
        true
    }

    /// A node whose routes differ from a majority's recovers, even the leader.
    pub(super) fn compare_hashes(&mut self) {
        self.agreement.set_voting(!self.is_recovering());
        if self.agreement.compare_hashes(self.now, &self.raft.store().voters)
            == Comparison::Outvoted
        {
            tracing::error!("this node's routes differ from a majority's at the same revision");
            self.has_found_damage = true;
            self.restart_recovery();
        }
        if let Some(report) = self.agreement.poll_report() {
            for node in Vec::from_iter(self.peers.iter_nodes()) {
                self.send_message(node, PeerMessage::Hashes(report.clone()));
            }
        }
        if let Some(operation) = self.agreement.poll_write(self.now) {
            self.writes.push_operations(vec![operation]);
        }
    }

    pub(super) fn restart_recovery(&mut self) {
        tracing::error!("this node's log may differ from the leader's; recovering from the leader");
        self.config.topology = self.get_topology().clone().into();
        self.raft.mut_store().discard_log();
        self.incarnation = self.rng.random();
        self.recovery = Some(Recovery::new(self.rng.random()));
        self.restart_raft();
    }
}
