//! Requests at the leader. It proposes one only after a ReadIndex round that began after the
//! request arrived, so a leader with no majority can promise that a refused request never applies.

use std::collections::{BTreeMap, VecDeque};

use quayvox_routing::NodeId;
use raft::ReadState;

use super::recovery::AdmissionProgress;
use super::verification::Verification;
use crate::wire::{Forward, ForwardReply, LogCommand, PeerMessage};
use crate::{Control, Refusal};

/// Requests that arrive while this many rounds are open share the next round.
const MAX_OPEN_ROUND_COUNT: usize = 8;

type Batch = Vec<(NodeId, Forward)>;

#[derive(Default)]
pub(super) struct Leadership {
    term: u64,
    queued: Batch,
    /// By round number.
    rounds: VecDeque<(u64, Batch)>,
    next_round: u64,
    pub admissions: BTreeMap<NodeId, AdmissionProgress>,
    pub verification: Verification,
}

impl Control {
    /// Refuses the unproposed requests of a leadership that has ended.
    pub(super) fn update_leadership(&mut self) {
        let term = self.is_leader().then_some(self.raft.raft.term);
        if term == self.leadership.as_ref().map(|leadership| leadership.term) {
            return;
        }
        let started = term.map(|term| Leadership { term, ..Leadership::default() });
        if let Some(ended) = std::mem::replace(&mut self.leadership, started) {
            for batch in ended.rounds.into_iter().map(|(_, batch)| batch).chain([ended.queued]) {
                self.refuse_batch(batch);
            }
        }
    }

    pub(super) fn handle_forward(&mut self, origin: NodeId, forward: Forward) {
        match &mut self.leadership {
            Some(leadership) if leadership.term == forward.term => {
                leadership.queued.push((origin, forward))
            }
            _ => self.refuse_batch(vec![(origin, forward)]),
        }
    }

    /// The library drops proposals during a transfer, and from a leader that is no voter.
    pub(super) fn can_propose(&self) -> bool {
        let raft = &self.raft.raft;
        self.is_leader()
            && raft.lead_transferee.is_none()
            && raft.promotable()
            && raft.apply_to_current_term()
    }

    pub(super) fn advance_leadership(&mut self) {
        let can_start = self.can_propose() && !self.raft.store().is_unverified();
        if let Some(leadership) = &mut self.leadership
            && can_start
            && !leadership.queued.is_empty()
            && leadership.rounds.len() < MAX_OPEN_ROUND_COUNT
        {
            leadership.next_round += 1;
            leadership
                .rounds
                .push_back((leadership.next_round, std::mem::take(&mut leadership.queued)));
            self.raft.read_index(leadership.next_round.to_be_bytes().to_vec());
        }
    }

    pub(super) fn finish_round(&mut self, read: ReadState) {
        let Some(leadership) = &mut self.leadership else { return };
        let index =
            leadership.rounds.iter().position(|(round, _)| read.request_ctx == round.to_be_bytes());
        let Some(index) = index else { return };
        let batch: Batch = leadership.rounds.drain(..=index).flat_map(|(_, batch)| batch).collect();
        if !self.can_propose() || self.raft.store().is_unverified() {
            return self.refuse_batch(batch);
        }
        let mut commands = Vec::new();
        for (origin, Forward { id, request, .. }) in batch {
            match request {
                Some(request) => commands.push(LogCommand::Request(request)),
                None => self
                    .send_reply(origin, ForwardReply { id, refusal: None, read_index: read.index }),
            }
        }
        self.propose_commands(commands);
    }

    /// One step for all commands, so that each follower gets one message.
    pub(super) fn propose_commands(&mut self, commands: Vec<LogCommand>) {
        if commands.is_empty() {
            return;
        }
        let entries = commands.into_iter().map(|command| raft::eraftpb::Entry {
            context: command.into_bytes().into(),
            ..Default::default()
        });
        let proposal = raft::eraftpb::Message {
            msg_type: raft::eraftpb::MessageType::MsgPropose,
            from: self.raft.raft.id,
            entries: entries.collect(),
            ..Default::default()
        };
        if let Err(error) = self.raft.step(proposal) {
            tracing::warn!(%error, "a proposal was dropped");
        }
    }

    fn refuse_batch(&mut self, batch: Batch) {
        for (origin, forward) in batch {
            let refusal = Some(Refusal::NoMajority.into());
            self.send_reply(origin, ForwardReply { id: forward.id, refusal, read_index: 0 });
        }
    }

    fn send_reply(&mut self, origin: NodeId, reply: ForwardReply) {
        if origin == self.config.node {
            self.handle_forward_reply(reply);
        } else {
            self.send_message(origin, PeerMessage::ForwardReply(reply));
        }
    }

    pub(super) fn tick_leadership(&mut self) {
        self.update_leadership();
        if self.can_propose() {
            self.reconcile_voters();
            self.advance_verification();
        }
    }
}
