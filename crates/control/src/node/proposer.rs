//! Requests at the leader. It proposes one only after a ReadIndex round that began after the request
//! arrived, so a leader with no majority can promise that a refused request never applies.

use std::collections::{BTreeSet, VecDeque};

use quayvox_protocol::signing::Keyring;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Change, NodeId, Operation};
use raft::ReadState;

use super::consensus::Consensus;
use super::copy_sender::build_key_entry;
use super::membership::Membership;
use crate::peers::SILENCE_TIMEOUT;
use crate::wire::{Forward, ForwardReply, LogCommand};
use crate::{Availability, Command, Refusal, Request};

/// Requests that arrive while this many rounds are open share the next round.
const MAX_OPEN_ROUND_COUNT: usize = 8;
/// In bytes. The Raft thread decodes no larger change, and assumes that it alters nodes.
const MAX_INSPECTED_SIZE: usize = 16 << 10;

/// Requests, each with the node that received it.
type Batch = Vec<(NodeId, Forward)>;

/// A request whose result depends on the nodes that are alive after its arrival.
struct ProbedRequest {
    probe_number: u64,
    deadline: LocalTime,
    origin: NodeId,
    forward: Forward,
}

#[derive(Default)]
pub(super) struct Proposer {
    /// `Some` while the node leads.
    term: Option<u64>,
    probed: VecDeque<ProbedRequest>,
    sent_probe_number: u64,
    queued: Batch,
    /// By round number.
    rounds: VecDeque<(u64, Batch)>,
    next_round: u64,
    /// The key and actor of each request of this term that has not applied yet.
    proposed_keys: BTreeSet<(String, String)>,
    replies: VecDeque<(NodeId, ForwardReply)>,
}

fn can_serve(consensus: &Consensus) -> bool {
    consensus.can_propose() && !consensus.get_store().is_unverified()
}

pub(super) fn may_alter_nodes(request: &Request) -> bool {
    let alters_node = |operation: &Operation| {
        matches!(operation, Operation::UpdateNode(_) | Operation::RemoveNode(_))
    };
    match &request.command {
        Some(Command::Change(command)) => {
            command.change.len() > MAX_INSPECTED_SIZE
                || Change::decode(&command.change)
                    .is_ok_and(|change| change.operations.iter().any(alters_node))
        }
        command => matches!(command, Some(Command::RunScheduled(_))),
    }
}

impl Proposer {
    /// Refuses the unproposed requests of the previous term. `term` is `None` for a follower.
    pub fn start_term(&mut self, term: Option<u64>) {
        self.term = term;
        self.proposed_keys.clear();
        let rounds = self.rounds.drain(..).flat_map(|(_, batch)| batch);
        let probed = self.probed.drain(..).map(|probed| (probed.origin, probed.forward));
        let unproposed = rounds.chain(self.queued.drain(..)).chain(probed).collect();
        self.refuse_batch(unproposed);
    }

    pub fn queue_request(&mut self, now: LocalTime, origin: NodeId, forward: Forward) {
        if self.term != Some(forward.term) {
            self.refuse_batch(vec![(origin, forward)]);
        } else if forward.request.as_deref().is_some_and(may_alter_nodes) {
            let (probe_number, deadline) = (self.sent_probe_number + 1, now + SILENCE_TIMEOUT);
            self.probed.push_back(ProbedRequest { probe_number, deadline, origin, forward });
        } else {
            self.queued.push((origin, forward));
        }
    }

    /// Returns the number of a probe for all peers.
    pub fn poll_probe(&mut self) -> Option<u64> {
        let number = self.probed.back()?.probe_number;
        (std::mem::replace(&mut self.sent_probe_number, number) < number).then_some(number)
    }

    /// Queues the requests whose probe is answered or overdue.
    pub fn finish_probes(&mut self, membership: Membership) {
        while let Some(mut probed) = self.probed.pop_front_if(|probed| {
            probed.deadline <= membership.now || !membership.awaits_probe_reply(probed.probe_number)
        }) {
            if let Some(request) = &mut probed.forward.request {
                request.availability = Some(membership.get_availability(probed.probe_number));
            }
            self.queued.push((probed.origin, probed.forward));
        }
    }

    pub fn has_queued_requests(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn start_round(&mut self, consensus: &mut Consensus) {
        if self.rounds.len() < MAX_OPEN_ROUND_COUNT && can_serve(consensus) {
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
        keyring: &dyn Keyring,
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
                request.availability.get_or_insert_with(|| availability.clone());
                // The origin of a retry gets its result from the first entry.
                if consensus.get_store().state.find_result(&request).is_none()
                    && self.proposed_keys.insert((request.key.clone(), request.actor.clone()))
                {
                    commands.extend(build_key_entry(
                        &consensus.get_store().state,
                        &request,
                        keyring,
                    ));
                    commands.push(LogCommand::Request(request));
                }
            } else {
                let reply = ForwardReply { id, refusal: None, read_index: read.index };
                self.replies.push_back((origin, reply));
            }
        }
        consensus.propose_commands(commands);
    }

    /// Called when an entry with `key` has applied.
    pub fn finish_key(&mut self, key: &str) {
        let range = (key.to_owned(), String::new())..(format!("{key}\0"), String::new());
        self.proposed_keys.extract_if(range, |_| true).for_each(drop);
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
