//! One term as leader: the admission of recovering nodes, and the verification after a rollback.

use std::collections::BTreeMap;

use quayvox_routing::NodeId;

use super::consensus::Consensus;
use super::divergence::DivergenceDetector;
use super::verification::Verification;
use crate::wire::LogCommand;

/// The entry that admits one recovering node.
struct AdmissionEntry {
    nonce: u64,
    index: u64,
}

#[derive(Default)]
pub(super) struct Leadership {
    term: u64,
    admissions: BTreeMap<NodeId, AdmissionEntry>,
    pub verification: Verification,
    pub divergence: DivergenceDetector,
    pub copy_sender: super::copy_sender::CopySender,
    pub loss_proposal_counts: super::discarded_routes::LossProposalCounts,
}

impl Leadership {
    pub fn new(term: u64) -> Self {
        Self { term, ..Self::default() }
    }

    pub fn get_term(&self) -> u64 {
        self.term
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
