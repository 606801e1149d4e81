//! Requests at the leader. It proposes one only after a ReadIndex round that began after the request
//! arrived, so a leader with no majority can promise that a refused request never applies.

use std::collections::VecDeque;

use quayvox_routing::NodeId;
use raft::ReadState;

use super::consensus::Consensus;
use crate::wire::{Forward, ForwardReply, LogCommand};
use crate::{Availability, Refusal};

/// Requests that arrive while this many rounds are open share the next round.
const MAX_OPEN_ROUND_COUNT: usize = 8;

/// Requests, each with the node that received it.
type Batch = Vec<(NodeId, Forward)>;

#[derive(Default)]
pub(super) struct Proposer {
    /// `Some` while the node leads.
    term: Option<u64>,
    queued: Batch,
    /// By round number.
    rounds: VecDeque<(u64, Batch)>,
    next_round: u64,
    replies: VecDeque<(NodeId, ForwardReply)>,
}

fn can_serve(consensus: &Consensus) -> bool {
    consensus.can_propose() && !consensus.get_store().is_unverified()
}

impl Proposer {
    /// Refuses the unproposed requests of the previous term. `term` is `None` for a follower.
    pub fn start_term(&mut self, term: Option<u64>) {
        self.term = term;
        let rounds = self.rounds.drain(..).flat_map(|(_, batch)| batch);
        let unproposed = rounds.chain(self.queued.drain(..)).collect();
        self.refuse_batch(unproposed);
    }

    pub fn queue_request(&mut self, origin: NodeId, forward: Forward) {
        if self.term == Some(forward.term) {
            self.queued.push((origin, forward));
        } else {
            self.refuse_batch(vec![(origin, forward)]);
        }
    }

    pub fn start_round(&mut self, consensus: &mut Consensus) {
        if !self.queued.is_empty()
            && self.rounds.len() < MAX_OPEN_ROUND_COUNT
            && can_serve(consensus)
        {
            self.next_round += 1;
            self.rounds.push_back((self.next_round, std::mem::take(&mut self.queued)));
            consensus.start_read_round(self.next_round);
        }
    }

    /// Proposes or answers the requests of the round of `read`, and of earlier rounds.
    pub fn finish_round(
        &mut self,
        read: &ReadState,
        availability: &Availability,
        consensus: &mut Consensus,
    ) {
        let index =
            self.rounds.iter().position(|(round, _)| read.request_ctx == round.to_be_bytes());
        let round_count = index.map_or(0, |index| index + 1);
        let batch = self.rounds.drain(..round_count).flat_map(|(_, batch)| batch).collect();
        if !can_serve(consensus) {
            return self.refuse_batch(batch);
        }
        let mut commands = Vec::new();
        for (origin, Forward { id, request, .. }) in batch {
            if let Some(mut request) = request {
                request.availability = Some(availability.clone());
                commands.push(LogCommand::Request(request));
            } else {
                let reply = ForwardReply { id, refusal: None, read_index: read.index };
                self.replies.push_back((origin, reply));
            }
        }
        consensus.propose_commands(commands);
    }

    /// Returns a reply, and the node that received its request.
    pub fn poll_reply(&mut self) -> Option<(NodeId, ForwardReply)> {
        self.replies.pop_front()
    }

    fn refuse_batch(&mut self, batch: Batch) {
        let refusal = Some(Refusal::NoMajority.into());
        for (origin, Forward { id, .. }) in batch {
            self.replies.push_back((origin, ForwardReply { id, refusal, read_index: 0 }));
        }
    }
}
