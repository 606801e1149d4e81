//! Brings a relay from any revision to a newer one.

use std::collections::VecDeque;

use bytes::Bytes;
use prost::Message;
use quayvox_routing::{Delta, Revision, Snapshot};

use crate::access::WireRevision;

/// Requests everything after `revision`.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct CatchUpRequest {
    #[prost(message, optional, tag = "1")]
    pub revision: Option<WireRevision>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Update {
    /// `Snapshot::encode`, applied before `deltas`.
    #[prost(bytes = "bytes", optional, tag = "1")]
    pub snapshot: Option<Bytes>,
    #[prost(message, repeated, tag = "2")]
    pub deltas: Vec<Delta>,
}

/// The consecutive deltas that lead to the newest snapshot.
#[derive(Default)]
pub struct DeltaLog {
    deltas: VecDeque<Delta>,
    size: usize,
}

impl DeltaLog {
    const MAX_SIZE: usize = 1 << 20;

    pub fn push(&mut self, delta: Delta) {
        while self.size > Self::MAX_SIZE
            && let Some(oldest) = self.deltas.pop_front()
        {
            self.size -= oldest.encoded_len();
        }
        self.size += delta.encoded_len();
        self.deltas.push_back(delta);
    }

    /// Returns the update from `base` to `head`: deltas if the log reaches back that far.
    pub fn build_update(&self, base: Option<Revision>, head: &Snapshot) -> Update {
        match self.deltas.binary_search_by_key(&base, |delta| Some(delta.get_base_revision())) {
            Ok(index) => {
                Update { snapshot: None, deltas: self.deltas.range(index..).cloned().collect() }
            }
            Err(_) => Update { snapshot: Some(head.encode().into()), deltas: Vec::new() },
        }
    }
}
