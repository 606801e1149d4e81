//! One term as leader. It proposes a request only after a ReadIndex round that began after the
//! request arrived, so a leader with no majority can promise that a refused request never applies.

use std::collections::{BTreeMap, VecDeque};

use quayvox_routing::NodeId;
use raft::ReadState;

use super::consensus::Consensus;
use super::verification::Verification;
use crate::wire::{Forward, LogCommand};

/// Requests that arrive while this many rounds are open share the next round.
const MAX_OPEN_ROUND_COUNT: usize = 8;

/// Requests, each with the node that received it.
pub(super) type Batch = Vec<(NodeId, Forward)>;

/// The entry that admits one recovering node.
struct AdmissionEntry {
    nonce: u64,
    index: u64,
}

#[derive(Default)]
pub(super) struct Leadership {
    term: u64,
    queued: Batch,
    /// By round number.
    rounds: VecDeque<(u64, Batch)>,
    next_round: u64,
    admissions: BTreeMap<NodeId, AdmissionEntry>,
    pub verification: Verification,
}

impl Leadership {
    pub fn new(term: u64) -> Self {
        Self { term, ..Self::default() }
    }

    pub fn get_term(&self) -> u64 {
        self.term
    }

    pub fn queue_request(&mut self, origin: NodeId, forward: Forward) {
        self.queued.push((origin, forward));
    }

    pub fn into_unproposed_requests(self) -> Batch {
        self.rounds.into_iter().flat_map(|(_, batch)| batch).chain(self.queued).collect()
    }

    pub fn start_round(&mut self, consensus: &mut Consensus) {
        if !self.queued.is_empty() && self.rounds.len() < MAX_OPEN_ROUND_COUNT {
            self.next_round += 1;
            self.rounds.push_back((self.next_round, std::mem::take(&mut self.queued)));
            consensus.start_read_round(self.next_round);
        }
    }

    /// Returns the requests of the round of `read`, and of earlier rounds.
    pub fn finish_round(&mut self, read: &ReadState) -> Batch {
        let index =
            self.rounds.iter().position(|(round, _)| read.request_ctx == round.to_be_bytes());
        let round_count = index.map_or(0, |index| index + 1);
        self.rounds.drain(..round_count).flat_map(|(_, batch)| batch).collect()
    }

    /// Proposes the nonce of `node`, once for each connection.
    pub fn propose_admission(&mut self, node: NodeId, nonce: u64, consensus: &mut Consensus) {
        if self.admissions.get(&node).is_none_or(|admission| admission.nonce != nonce) {
            let index = consensus.get_last_index() + 1;
            self.admissions.insert(node, AdmissionEntry { nonce, index });
            consensus.reset_progress(node, index);
            consensus.propose_commands(vec![LogCommand::Admit(nonce)]);
        }
    }

    /// Returns the node that the entry at `index` admits.
    pub fn find_admitted_node(&self, index: u64) -> Option<NodeId> {
        self.admissions
            .iter()
            .find(|(_, admission)| admission.index == index)
            .map(|(node, _)| *node)
    }

    pub fn forget_admission(&mut self, node: NodeId) {
        self.admissions.remove(&node);
    }
}
