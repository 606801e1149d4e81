//! Compares this node's content hashes with the other voters', and signs the revisions on which a
//! majority agrees. See `journal/signed-revisions.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_protocol::signing::{Keyring, RevisionSignature, SignedSnapshot, VerifyRevisionError};
use quayvox_protocol::storage::{Entries, WriteOperation};
use quayvox_routing::{ContentHash, HashedSnapshot, NodeId, Revision};

use crate::State;

const SIGNATURE_KEY: &[u8] = b"control/signature";
const MAX_CANDIDATE_COUNT: usize = 1024;
const MAX_PEER_HASH_COUNT: usize = 16_384;

/// The content hashes of revisions that the sender has applied.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct HashReport {
    /// Replaces the sender's earlier reports.
    #[prost(bool, tag = 1)]
    is_complete: bool,
    #[prost(message, repeated, tag = 2)]
    hashes: Vec<RevisionHash>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct RevisionHash {
    #[prost(message, required, tag = 1)]
    revision: WireRevision,
    #[prost(bytes, tag = 2)]
    hash: Vec<u8>,
}

impl RevisionHash {
    pub fn new(snapshot: &HashedSnapshot) -> Self {
        Self { revision: snapshot.revision.into(), hash: snapshot.compute_content_hash().0.into() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Comparison {
    NoConflict,
    /// A voter has another hash for an unsigned revision, and no hash has a majority.
    Disputed,
    /// A majority has another hash.
    Outvoted,
}

pub(crate) struct Agreement {
    local: NodeId,
    keyring: Arc<dyn Keyring>,
    signed: Option<SignedSnapshot>,
    /// Applied after `signed`, oldest first.
    candidates: VecDeque<(HashedSnapshot, ContentHash)>,
    peer_hashes: BTreeMap<NodeId, BTreeMap<Revision, ContentHash>>,
    comparison: Comparison,
    unsent: HashReport,
    /// A recovering node's state may be old or discarded, so it has no vote.
    is_voting: bool,
    /// Lets a node that restarts without a majority serve relays.
    stored_signature: Option<RevisionSignature>,
    has_unwritten_signature: bool,
}

impl Agreement {
    pub fn new(local: NodeId, keyring: Arc<dyn Keyring>, disk: &Entries) -> Self {
        let stored = disk.get(SIGNATURE_KEY).cloned();
        Self {
            local,
            keyring,
            signed: None,
            candidates: VecDeque::new(),
            peer_hashes: BTreeMap::new(),
            comparison: Comparison::NoConflict,
            unsent: HashReport::default(),
            is_voting: false,
            stored_signature: stored.and_then(|bytes| RevisionSignature::decode(bytes).ok()),
            has_unwritten_signature: false,
        }
    }

    /// Returns the routes for relays. They are committed, so a recovering node may supply them too.
    pub fn get_published_routes(&self, state: &State) -> Option<&SignedSnapshot> {
        // The lineage that a forced recovery has replaced may differ from what relays hold.
        let lineage = state.snapshot.revision.lineage;
        self.signed.as_ref().filter(|signed| signed.revision.lineage == lineage)
    }

    pub fn get_signed_revision(&self) -> Option<Revision> {
        self.signed.as_ref().map(|signed| signed.revision)
    }

    /// Returns the revision at which a replay of the log must offer a candidate.
    pub fn get_stored_revision(&self) -> Option<Revision> {
        self.stored_signature.as_ref().map(RevisionSignature::get_revision)
    }

    pub fn is_disputed(&self) -> bool {
        self.comparison != Comparison::NoConflict
    }

    /// Withdraws this node's hashes, after its state was replaced.
    pub fn clear_local_hashes(&mut self) {
        (self.signed, self.comparison) = (None, Comparison::NoConflict);
        self.candidates.clear();
        self.unsent = self.build_complete_report();
    }

    /// `hashes` has each revision since the previous call, because peers apply other batches.
    pub fn add_candidate(&mut self, snapshot: HashedSnapshot, hashes: Vec<RevisionHash>) {
        self.unsent.hashes.extend(hashes.into_iter().filter(|_| self.is_voting));
        let stored =
            self.stored_signature.take_if(|stored| stored.get_revision() == snapshot.revision);
        let get_snapshot = || Ok::<_, VerifyRevisionError>(snapshot.clone());
        if let Some(Ok(signed)) =
            stored.map(|stored| stored.verify_snapshot(&*self.keyring, get_snapshot))
        {
            self.signed = Some(signed);
            return self.candidates.clear();
        }
        if self.candidates.len() == MAX_CANDIDATE_COUNT {
            self.candidates.pop_back();
        }
        let hash = snapshot.compute_content_hash();
        self.candidates.push_back((snapshot, hash));
    }

    pub fn set_voting(&mut self, is_voting: bool) {
        if std::mem::replace(&mut self.is_voting, is_voting) != is_voting {
            self.unsent = self.build_complete_report();
        }
    }

    /// Returns the next report for all connected peers.
    pub fn poll_report(&mut self) -> Option<HashReport> {
        Some(std::mem::take(&mut self.unsent)).filter(|report| *report != HashReport::default())
    }

    /// Returns the first report for a new connection.
    pub fn build_complete_report(&self) -> HashReport {
        let candidates = self.candidates.iter().map(|(snapshot, _)| snapshot);
        let snapshots = self.signed.as_deref().into_iter().chain(candidates);
        let hashes = snapshots.filter(|_| self.is_voting).map(RevisionHash::new).collect();
        HashReport { is_complete: true, hashes }
    }

    pub fn record_report(&mut self, node: NodeId, report: HashReport) {
        let signed_revision = self.get_signed_revision();
        let hashes = self.peer_hashes.entry(node).or_default();
        if report.is_complete {
            hashes.clear();
        }
        hashes.extend(report.hashes.into_iter().filter_map(|RevisionHash { revision, hash }| {
            Some((Revision::from(revision), ContentHash(hash.try_into().ok()?)))
        }));
        while let Some((&oldest, _)) = hashes.first_key_value()
            && (hashes.len() > MAX_PEER_HASH_COUNT || Some(oldest) < signed_revision)
        {
            hashes.pop_first();
        }
    }

    /// Signs the newest candidate whose hash a majority of `voters` has, and compares the newer ones.
    pub fn compare_hashes(&mut self, voters: &BTreeSet<NodeId>) -> Comparison {
        self.comparison = Comparison::NoConflict;
        for index in (0..self.candidates.len()).rev().filter(|_| self.is_voting) {
            let (snapshot, own_hash) = &self.candidates[index];
            let votes =
                Vec::from_iter(voters.iter().filter_map(|voter| match *voter == self.local {
                    true => Some(own_hash),
                    false => self.peer_hashes.get(voter)?.get(&snapshot.revision),
                }));
            let has_majority =
                |hash| votes.iter().filter(|vote| **vote == hash).count() * 2 > voters.len();
            if has_majority(own_hash) {
                self.signed = Some(SignedSnapshot::sign(snapshot.clone(), &*self.keyring));
                self.has_unwritten_signature = true;
                self.candidates.drain(..=index);
                break;
            } else if votes.iter().any(|vote| has_majority(*vote)) {
                self.comparison = Comparison::Outvoted;
            } else if votes.iter().any(|vote| *vote != own_hash) {
                self.comparison = self.comparison.max(Comparison::Disputed);
            }
        }
        self.comparison
    }

    pub fn poll_write(&mut self) -> Option<WriteOperation> {
        std::mem::take(&mut self.has_unwritten_signature).then_some(())?;
        let value = self.signed.as_ref()?.get_signature().encode_to_vec().into();
        Some(WriteOperation::Put { key: SIGNATURE_KEY.to_vec(), value })
    }
}
