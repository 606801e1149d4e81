//! The results of recent idempotency keys.

use std::collections::BTreeMap;

use imbl::{OrdMap, Vector};
use quayvox_protocol::distribution::RejectionDigests;
use quayvox_routing::Revision;

use super::CommandResult;
use super::digests::{
    SHORT_FINGERPRINT_MASK, combine_digests, compute_fingerprint, shorten_key_digest,
};
use crate::{Rejection, RejectionKind, Request};

/// A retry is recognized until this many later requests have committed.
const MAX_KEY_COUNT: usize = 200_000;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct KeyResult {
    pub fingerprint: u32,
    pub result: CommandResult,
}

impl KeyResult {
    pub fn matches_command(&self, request: &Request) -> bool {
        let fingerprint = compute_fingerprint(request);
        [fingerprint, fingerprint & SHORT_FINGERPRINT_MASK].contains(&self.fingerprint)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct KeyResults {
    /// Oldest first.
    results: Vector<(u64, KeyResult)>,
    /// Each digest's index in `results`, plus `dropped_count`.
    indexes: OrdMap<u64, usize>,
    dropped_count: usize,
    /// The request digests of the newest rejections since the last adopted one, oldest first.
    pub rejection_digests: Vector<u64>,
}

impl PartialEq for KeyResults {
    fn eq(&self, other: &Self) -> bool {
        self.results == other.results
    }
}

impl KeyResults {
    pub fn get(&self, digest: u64) -> Option<&KeyResult> {
        let find_adopted = || self.indexes.get(&shorten_key_digest(digest));
        let index = self.indexes.get(&digest).or_else(find_adopted)?;
        Some(&self.results.get(index - self.dropped_count)?.1)
    }

    /// Records a request of which only a relay's `request_digest` remains.
    pub fn insert_adopted(&mut self, request_digest: u64, result: CommandResult) {
        let fingerprint = request_digest as u32 & SHORT_FINGERPRINT_MASK;
        let digest = shorten_key_digest(request_digest);
        self.insert(digest, KeyResult { fingerprint, result });
    }

    /// Returns those of a relay's `request_digests` whose keys have no result.
    pub fn select_unknown(&self, mut request_digests: Vec<u64>) -> Vec<u64> {
        request_digests.retain(|digest| {
            let last = digest | u64::from(SHORT_FINGERPRINT_MASK);
            self.indexes.range(shorten_key_digest(*digest)..=last).next().is_none()
        });
        request_digests
    }

    pub fn adopt_rejections(&mut self, request_digests: Vec<u64>) {
        let message = "an earlier attempt with this key was rejected; use a new key";
        for digest in self.select_unknown(request_digests) {
            self.insert_adopted(digest, Err(RejectionKind::Invalid.with_message(message)));
        }
    }

    pub fn insert(&mut self, digest: u64, result: KeyResult) {
        let is_adopted =
            digest == shorten_key_digest(digest) && result.fingerprint <= SHORT_FINGERPRINT_MASK;
        if result.result.is_err() && is_adopted {
            // Relays are ahead of this list, whose digests would evict their newer ones.
            self.rejection_digests.clear();
        } else if result.result.is_err() {
            if self.rejection_digests.len() == RejectionDigests::MAX_COUNT {
                self.rejection_digests.pop_front();
            }
            self.rejection_digests.push_back(combine_digests(digest, result.fingerprint));
        }
        self.indexes.insert(digest, self.dropped_count + self.results.len());
        self.results.push_back((digest, result));
        if self.results.len() > MAX_KEY_COUNT
            && let Some((oldest, _)) = self.results.pop_front()
        {
            self.indexes.remove(&oldest);
            self.dropped_count += 1;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &KeyResult)> {
        self.results.iter().map(|(digest, result)| (*digest, result))
    }
}

/// The stored form of [`KeyResults`], with one element of each column for each key.
#[derive(prost::Message)]
pub(super) struct KeyColumns {
    #[prost(fixed64, repeated, tag = 1)]
    digests: Vec<u64>,
    #[prost(fixed32, repeated, tag = 2)]
    fingerprints: Vec<u32>,
    /// The difference from the previous key's version.
    #[prost(sint64, repeated, tag = 3)]
    version_steps: Vec<i64>,
    /// By the index of the first key in each lineage.
    #[prost(btree_map = "uint32, uint32", tag = 4)]
    lineages: BTreeMap<u32, u32>,
    /// By index.
    #[prost(btree_map = "uint32, message", tag = 5)]
    rejections: BTreeMap<u32, Rejection>,
}

impl From<&KeyResults> for KeyColumns {
    fn from(results: &KeyResults) -> Self {
        let (mut columns, mut previous) = (Self::default(), Revision::default());
        for (index, (digest, KeyResult { fingerprint, result })) in (0..).zip(results.iter()) {
            let revision = *result.as_ref().unwrap_or(&previous);
            columns.digests.push(digest);
            columns.fingerprints.push(*fingerprint);
            columns.version_steps.push(revision.version.0.wrapping_sub(previous.version.0) as i64);
            if revision.lineage != previous.lineage {
                columns.lineages.insert(index, revision.lineage.0);
            }
            columns.rejections.extend(result.clone().err().map(|rejection| (index, rejection)));
            previous = revision;
        }
        columns
    }
}

impl From<KeyColumns> for KeyResults {
    fn from(mut columns: KeyColumns) -> Self {
        let (mut results, mut lineage, mut version) = (Self::default(), 0, 0_u64);
        let rows = columns.digests.into_iter().zip(columns.fingerprints).zip(columns.version_steps);
        for (index, ((digest, fingerprint), step)) in (0..).zip(rows) {
            lineage = columns.lineages.remove(&index).unwrap_or(lineage);
            version = version.wrapping_add_signed(step);
            let result =
                columns.rejections.remove(&index).map_or(Ok(Revision::new(lineage, version)), Err);
            results.insert(digest, KeyResult { fingerprint, result });
        }
        results
    }
}
