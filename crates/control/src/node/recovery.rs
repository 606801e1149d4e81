//! Recovery from a disk that may be old, empty or damaged: admission by a leader, or two polls of
//! every voter. `docs/development/control.md` states the rules, and `tests/recovery_model` checks
//! them.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_protocol::storage::DiskState;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::consensus::{Consensus, Participation};
use crate::peers::Peers;
use crate::poll::{Confirmation, PollProgress, PollResult, Poller};
use crate::store::{RESTORED_TERM, Store};
use crate::wire::{Admission, BackupId, Fence, NodeAddress, PeerMessage, PollReply};

/// The pause between a finished pair of polls and the next, while there is no leader.
const REPOLL_INTERVAL: Duration = Duration::from_millis(300);
/// An unused confirmation expires, so that it cannot apply to a later loss.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether recovery has replaced the Raft node, which ends its leadership and its jobs.
#[derive(Clone, Copy, PartialEq)]
#[must_use]
pub(super) enum RaftChange {
    None,
    Restarted,
}

pub(super) struct Recovery {
    rng: SmallRng,
    /// Identifies this run of the process, until it discards its log.
    incarnation: u64,
    participation: Participation,
    poller: Poller,
    next_poll_at: LocalTime,
    confirmation: Option<Confirmation>,
    confirmed_at: LocalTime,
    /// The backup with which the process started.
    backup: Option<BackupId>,
    /// The last polls found a majority of empty or damaged disks.
    pub needs_confirmation: bool,
    pub has_found_damage: bool,
    pub has_damaged_files: bool,
    /// The node started on a copy of a data directory, and has not been current since.
    pub has_copied_disk: bool,
}

impl Recovery {
    pub fn new(store: &Store, is_current: bool, disk: &DiskState, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            incarnation: rng.random(),
            participation: if is_current { Participation::Full } else { Participation::None },
            poller: Poller::new(rng.random()),
            next_poll_at: LocalTime::default(),
            confirmation: None,
            confirmed_at: LocalTime::default(),
            backup: store.compute_backup_id(),
            needs_confirmation: false,
            has_found_damage: store.is_damaged,
            has_damaged_files: disk.has_damaged_files,
            has_copied_disk: disk.is_copy,
            rng,
        }
    }

    pub fn get_participation(&self) -> Participation {
        self.participation
    }

    pub fn is_recovering(&self) -> bool {
        self.participation != Participation::Full
    }

    /// Returns `Some` while the node runs no Raft, and asks to be admitted.
    pub fn get_admission_nonce(&self) -> Option<u64> {
        (self.participation == Participation::None).then_some(self.incarnation)
    }

    /// Returns the voters according to the best log that has answered the current poll.
    pub fn collect_polled_voters(&self) -> BTreeSet<NodeId> {
        self.poller.collect_voters()
    }

    /// Returns the control nodes in the topology of the best log that has answered the current poll.
    pub fn collect_listed_nodes(&self) -> BTreeSet<NodeId> {
        self.poller.collect_listed_nodes()
    }

    /// Returns whether every node has answered, and none has a checkpoint.
    pub fn needs_backup(&self, local: NodeId, peers: &Peers) -> bool {
        peers.iter_nodes().chain([local]).all(|node| self.poller.has_reply(node))
            && self.collect_polled_voters().is_empty()
    }

    /// Polls `node` again, because it may have restarted on another disk.
    pub fn forget_reply(&mut self, node: NodeId) {
        self.poller.forget_reply(node);
    }

    fn set_participation(&mut self, participation: Participation) {
        self.participation = participation;
        self.poller.restart_polls();
        (self.next_poll_at, self.confirmation, self.needs_confirmation) = Default::default();
    }

    /// A current node starts to poll, and keeps its log.
    pub fn accept_confirmation(&mut self, now: LocalTime, confirmation: Confirmation) {
        if !self.is_recovering() {
            self.set_participation(Participation::None);
        }
        (self.confirmation, self.confirmed_at) = (Some(confirmation), now);
    }

    /// Returns `None` while committed entries, which may add or remove nodes, have not applied.
    pub fn build_poll_reply(&self, nonce: u64, consensus: &Consensus) -> Option<PollReply> {
        let store = consensus.get_store();
        store.has_applied_commits().then(|| PollReply {
            nonce,
            incarnation: self.incarnation,
            term: consensus.get_term(),
            position: store.get_last_position(),
            voters: store.collect_possible_voters(),
            is_recovering: self.is_recovering(),
            is_leader: consensus.is_leader(),
            has_lost_data: store.metadata.has_lost_data,
            is_damaged: store.is_damaged,
            lost_segment_count: store.metadata.lost_segment_count,
            listed_nodes: store.iter_listed_nodes().map(|node| node.0).collect(),
            backup: self.backup.clone().filter(|_| store.get_last_position().term <= RESTORED_TERM),
        })
    }

    /// Sends the current poll to each peer that has not answered it.
    pub fn send_polls(
        &mut self,
        now: LocalTime,
        consensus: &mut Consensus,
        peers: &mut Peers,
    ) -> RaftChange {
        if !self.is_recovering()
            || now < self.next_poll_at
            || consensus.get_leader().is_some()
            || consensus.get_store().metadata.is_expelled(consensus.get_node())
        {
            return RaftChange::None;
        }
        let nonce = self.poller.nonce;
        for node in Vec::from_iter(peers.iter_nodes().filter(|node| !self.poller.has_reply(*node)))
        {
            consensus.send_message(peers, node, PeerMessage::Poll(nonce));
        }
        let Some(reply) = self.build_poll_reply(nonce, consensus) else { return RaftChange::None };
        self.handle_poll_reply(now, consensus.get_node(), reply, consensus, peers)
    }

    pub fn handle_poll_reply(
        &mut self,
        now: LocalTime,
        node: NodeId,
        reply: PollReply,
        consensus: &mut Consensus,
        peers: &mut Peers,
    ) -> RaftChange {
        // A leader either admits this node, or loses its quorum and then answers as a follower.
        if !self.is_recovering() || reply.is_leader {
            return RaftChange::None;
        }
        if self.participation == Participation::None {
            // An excluded voter that answers may hold the only copy of the log.
            self.confirmation.take_if(|confirmation| {
                confirmation.excluded.contains(&node)
                    || now - self.confirmed_at >= CONFIRMATION_TIMEOUT
            });
        }
        self.poller.record_reply(node, reply);
        let metadata = &consensus.get_store().metadata;
        let reachable = peers.iter_heartbeats(now).map(|(node, _)| node);
        let reachable = reachable.filter(|node| !metadata.is_expelled(*node));
        match self.poller.evaluate_replies(
            consensus.get_node(),
            reachable,
            self.confirmation.as_ref(),
        ) {
            PollProgress::Waiting => RaftChange::None,
            PollProgress::NextPollStarted => self.send_polls(now, consensus, peers),
            PollProgress::Finished(result) => {
                self.next_poll_at = now + REPOLL_INTERVAL;
                self.finish_polls(result, consensus, peers)
            }
        }
    }

    fn finish_polls(
        &mut self,
        result: PollResult,
        consensus: &mut Consensus,
        peers: &Peers,
    ) -> RaftChange {
        self.needs_confirmation = result.has_lost_majority && !result.is_forced;
        let (local, store) = (consensus.get_node(), consensus.get_store_mut());
        // A damaged node keeps its intact records until a leader's checkpoint replaces them.
        let awaits_admission =
            store.is_damaged && result.has_undamaged_majority && !result.is_forced;
        if self.needs_confirmation || awaits_admission {
            return RaftChange::None;
        }
        let has_best_log = result.best_voter == Some(local);
        if store.is_damaged {
            let is_complete = store.metadata.lost_segment_count == 0 && !store.voters.is_empty();
            if result.is_forced && (is_complete || has_best_log) {
                store.rewrite_disk();
            } else {
                store.discard_log();
            }
        }
        // Raft would take different backups for equal logs.
        let is_superseded = result.has_superseded_backup;
        if is_superseded {
            tracing::warn!("another node's state replaces the backup that this node restored");
            store.discard_superseded_log();
        }
        let previous =
            std::mem::replace(&mut self.participation, Participation::Bounded(result.bound));
        let is_new_result = previous != self.participation || result.needs_rebuild;
        if (result.may_have_lost_commits || result.is_forced) && is_new_result {
            let epoch = store.metadata.rollback_epoch.max(result.highest_term) + 1;
            store.metadata.rollback_epoch = epoch;
            if let Some(confirmation) = self.confirmation.as_ref().filter(|_| result.is_forced) {
                store.set_fence(build_fence(store, confirmation, result.needs_rebuild, peers));
            }
        }
        if previous != Participation::None && !result.needs_rebuild && !is_superseded {
            return RaftChange::None;
        }
        store.metadata.term = store.metadata.term.max(result.highest_term) + 1;
        store.metadata.vote = local.0.into();
        consensus.restart_raft();
        if has_best_log {
            consensus.expedite_campaign();
        }
        RaftChange::Restarted
    }

    /// Returns whether the node has just become current. The runtime record follows the sync of the
    /// log that reached the bound, and so does each vote.
    pub fn finish_if_caught_up(&mut self, consensus: &mut Consensus) -> bool {
        let store = consensus.get_store_mut();
        if !matches!(self.participation, Participation::Bounded(bound) if store.get_last_position() >= bound)
        {
            return false;
        }
        self.set_participation(Participation::Full);
        // The leader's checkpoint may have replaced the backup.
        self.backup = store.compute_backup_id();
        (store.metadata.has_lost_data, store.metadata.lost_segment_count) = (false, 0);
        // The disk counts as an original after this write.
        store.metadata.has_rollback_sign |= std::mem::take(&mut self.has_copied_disk);
        consensus.write_metadata();
        true
    }

    pub fn install_admission(
        &mut self,
        admission: Admission,
        consensus: &mut Consensus,
    ) -> RaftChange {
        let (local, store) = (consensus.get_node(), consensus.get_store_mut());
        if self.get_admission_nonce() != Some(admission.nonce) || store.metadata.is_expelled(local)
        {
            return RaftChange::None;
        }
        if let Err(error) = store.install_checkpoint(admission.checkpoint) {
            tracing::error!(%error, "cannot read the leader's checkpoint");
            return RaftChange::None;
        }
        store.metadata.commit = store.applied.index;
        store.metadata.term = store.metadata.term.max(admission.term);
        store.metadata.vote = local.0.into();
        self.participation = Participation::Bounded(store.applied);
        consensus.restart_raft();
        RaftChange::Restarted
    }

    /// Adopts a peer's newer `fence`.
    pub fn adopt_fence(&mut self, fence: Fence, consensus: &mut Consensus) -> RaftChange {
        let (local, store) = (consensus.get_node(), consensus.get_store_mut());
        let (is_excluded, voter_count) = (fence.excluded.contains(&local.0), store.voters.len());
        store.set_fence(fence);
        if store.metadata.is_expelled(local) {
            tracing::error!(
                "the control group was rebuilt without this node, which now serves nothing"
            );
            self.set_participation(Participation::None);
        } else if is_excluded {
            return self.discard_log(consensus);
        } else if store.voters.len() == voter_count {
            return RaftChange::None;
        }
        consensus.restart_raft();
        RaftChange::Restarted
    }

    pub fn discard_log(&mut self, consensus: &mut Consensus) -> RaftChange {
        tracing::error!("this node's log may differ from the leader's; recovering from the leader");
        consensus.get_store_mut().discard_log();
        self.start_incarnation(consensus)
    }

    /// Undoes polls that missed a voter which was added later. That voter's log has every request
    /// of this one, whose later entries only began a verification.
    pub fn yield_to_added_node(&mut self, node: NodeId, consensus: &mut Consensus) -> RaftChange {
        tracing::warn!(%node, "a control node that was added after this disk has a newer log");
        consensus.get_store_mut().discard_superseded_log();
        self.start_incarnation(consensus)
    }

    /// Recovers as after a reboot, although the runtime record matched the disk.
    pub fn handle_lost_entries(&mut self, consensus: &mut Consensus) -> RaftChange {
        tracing::error!("this node lacks entries that it has acknowledged; recovering");
        // The write deletes the runtime record.
        consensus.write_metadata();
        self.start_incarnation(consensus)
    }

    fn start_incarnation(&mut self, consensus: &mut Consensus) -> RaftChange {
        self.incarnation = self.rng.random();
        self.set_participation(Participation::None);
        consensus.restart_raft();
        RaftChange::Restarted
    }
}

pub(super) fn build_fence(
    store: &Store,
    confirmation: &Confirmation,
    needs_rebuild: bool,
    peers: &Peers,
) -> Fence {
    let mut expelled = store.metadata.get_expelled_voters().to_vec();
    if needs_rebuild {
        let nodes = confirmation.excluded.iter().filter(|node| !store.metadata.is_expelled(**node));
        expelled.extend(nodes.map(|node| NodeAddress::new(*node, peers.get_address(*node))));
    }
    Fence {
        rollback_epoch: store.metadata.rollback_epoch,
        excluded: confirmation.excluded.iter().map(|node| node.0).collect(),
        min_lineage: confirmation.min_lineage,
        expelled,
    }
}
