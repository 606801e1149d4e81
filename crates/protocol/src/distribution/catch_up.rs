//! Brings a relay from any revision to a newer one.

use std::collections::VecDeque;

use bytes::Bytes;
use prost::Message;
use quayvox_routing::{
    AppliedBatch, ApplyDeltaError, DecodeError, Delta, HashedSnapshot, PreparedChange, Revision,
    Snapshot,
};

use crate::access::WireRevision;
use crate::signing::{Keyring, RevisionSignature, SignedSnapshot, VerifyRevisionError};

/// Requests everything after `revision`.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct CatchUpRequest {
    #[prost(message, optional, tag = "1")]
    pub revision: Option<WireRevision>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Update {
    /// `Snapshot::encode`. If it is present, `deltas` is empty.
    #[prost(bytes = "bytes", optional, tag = "1")]
    pub snapshot: Option<Bytes>,
    #[prost(message, repeated, tag = "2")]
    pub deltas: Vec<Delta>,
    /// Covers the resulting revision. Absent from nodes that predate signatures.
    #[prost(message, optional, boxed, tag = "3")]
    pub signature: Option<Box<RevisionSignature>>,
}

pub struct VerifiedUpdate {
    pub head: SignedSnapshot,
    /// The deltas from the base to `head`, and their effect. `None` for a whole snapshot.
    pub steps: Option<(Vec<Delta>, AppliedBatch)>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyUpdateError {
    #[error("the update has no signature")]
    Unsigned,
    #[error("the update has deltas, but this node has no verified snapshot")]
    NoBase,
    #[error(transparent)]
    Revision(#[from] VerifyRevisionError),
    #[error(transparent)]
    Snapshot(#[from] DecodeError),
    #[error(transparent)]
    Delta(#[from] ApplyDeltaError),
}

impl Update {
    /// Applies the update to `base`, and checks the result against the control group's signature.
    pub fn apply_verified(
        &self,
        base: Option<&HashedSnapshot>,
        keyring: &dyn Keyring,
    ) -> Result<VerifiedUpdate, VerifyUpdateError> {
        self.apply_prepared(base, keyring, &mut Vec::new())
    }

    /// Like [`Self::apply_verified`]. It uses up the items of `prepared` that the update commits.
    pub fn apply_prepared(
        &self,
        base: Option<&HashedSnapshot>,
        keyring: &dyn Keyring,
        prepared: &mut Vec<PreparedChange>,
    ) -> Result<VerifiedUpdate, VerifyUpdateError> {
        let signature = self.signature.as_ref().ok_or(VerifyUpdateError::Unsigned)?;
        let mut steps = None;
        let head = signature.verify_snapshot::<VerifyUpdateError>(keyring, || {
            if let Some(encoded) = &self.snapshot {
                return Ok(HashedSnapshot::new(Snapshot::decode(encoded)?));
            }
            let base = base.ok_or(VerifyUpdateError::NoBase)?;
            let is_stale = |delta: &&Delta| delta.get_base_revision() < base.revision;
            let deltas = &self.deltas[self.deltas.iter().take_while(is_stale).count()..];
            let (_, batch) =
                steps.insert((deltas.to_vec(), base.apply_prepared_deltas(deltas, prepared)?));
            Ok(base.hash_affected(batch.snapshot.clone(), &batch.affected))
        })?;
        Ok(VerifiedUpdate { head, steps })
    }
}

/// The consecutive deltas that lead to the newest snapshot.
#[derive(Default)]
pub struct DeltaLog {
    deltas: VecDeque<Delta>,
    size: usize,
}

impl DeltaLog {
    /// A delta stays, whatever its own size, until this many bytes of newer ones follow it.
    const RETAINED_SIZE: usize = 1 << 20;
    /// The same for a delta that a subscriber has not been sent.
    const UNSENT_RETAINED_SIZE: usize = 64 << 20;

    pub fn push(&mut self, delta: Delta) {
        self.size += delta.encoded_len();
        self.deltas.push_back(delta);
        self.evict_oldest(Self::UNSENT_RETAINED_SIZE, |_| true);
    }

    /// Evicts old deltas up to `sent_revision`, which every subscriber has been sent.
    pub fn evict_sent(&mut self, sent_revision: Revision) {
        self.evict_oldest(Self::RETAINED_SIZE, |delta| delta.get_revision() <= sent_revision);
    }

    fn evict_oldest(&mut self, retained_size: usize, is_evictable: impl Fn(&Delta) -> bool) {
        while let Some(oldest) = self.deltas.pop_front_if(|oldest| {
            self.size - oldest.encoded_len() > retained_size && is_evictable(oldest)
        }) {
            self.size -= oldest.encoded_len();
        }
    }

    /// Returns whether `build_update` from `base` needs no snapshot.
    pub fn has_successor(&self, base: Option<Revision>) -> bool {
        self.find_successor(base).is_some()
    }

    /// Returns the newest deltas up to `head` that fit into `max_size` bytes, oldest first.
    pub fn collect_newest(&self, head: Revision, max_size: usize) -> Vec<Delta> {
        let mut size = 0;
        let older = self.deltas.iter().rev().skip_while(|delta| delta.get_revision() > head);
        let newest = older.take_while(|delta| {
            size += delta.encoded_len();
            size <= max_size
        });
        let mut deltas = Vec::from_iter(newest.cloned());
        deltas.reverse();
        deltas
    }

    fn find_successor(&self, base: Option<Revision>) -> Option<usize> {
        self.deltas.binary_search_by_key(&base, |delta| Some(delta.get_base_revision())).ok()
    }

    /// Returns the update from `base` to `head`: deltas if the log reaches back that far.
    pub fn build_update(
        &self,
        base: Option<Revision>,
        head: &Snapshot,
        signature: Option<&RevisionSignature>,
    ) -> Update {
        let mut update =
            Update { signature: signature.cloned().map(Box::new), ..Update::default() };
        match self.find_successor(base) {
            Some(index) => {
                let is_included = |delta: &&Delta| delta.get_revision() <= head.revision;
                update.deltas.extend(self.deltas.range(index..).take_while(is_included).cloned());
            }
            None => update.snapshot = Some(head.encode().into()),
        }
        update
    }
}
