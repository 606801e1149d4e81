//! The results of recent idempotency keys.

use imbl::{OrdMap, Vector};
use quayvox_routing::Revision;
use ring::digest;

use super::CommandResult;
use crate::{Command, Request};

/// A retry is recognized until this many later requests have committed.
const MAX_KEY_COUNT: usize = 200_000;
const SHORT_FINGERPRINT_MASK: u64 = 0xffff;

/// Keys are scoped to the actor, so two clients that number their requests do not collide.
pub(super) fn digest_key(actor: &str, key: &str) -> u128 {
    let mut context = digest::Context::new(&digest::SHA256);
    context.update(&(actor.len() as u64).to_be_bytes());
    context.update(actor.as_bytes());
    context.update(key.as_bytes());
    u128::from_be_bytes(*context.finish().as_ref().first_chunk().expect("SHA-256 yields 32 bytes"))
}

/// Identifies a command. It omits expiry times and what else may differ between retries.
pub(super) fn compute_fingerprint(request: &Request) -> u64 {
    let Some(mut command) = request.command.clone() else { return 0 };
    match &mut command {
        Command::Change(change) => (change.expected_version, change.base_version) = (None, None),
        Command::AddToken(token) => token.expires_at_ms = None,
        Command::AddEnrolmentToken(token) => token.expires_at_ms = 0,
        Command::Schedule(schedule) => schedule.due_at_ms = 0,
        Command::Restore(restore) => restore.min_lineage = 0,
        _ => {}
    }
    let mut bytes = Vec::new();
    command.encode(&mut bytes);
    digest_bytes(&bytes)
}

/// Returns the digest that relays hold: the start of the key's, and the end of the fingerprint.
pub(super) fn digest_request(request: &Request) -> u64 {
    shorten_key_digest(digest_key(&request.actor, &request.key))
        | compute_fingerprint(request) & SHORT_FINGERPRINT_MASK
}

fn shorten_key_digest(digest: u128) -> u64 {
    (digest >> 64) as u64 & !SHORT_FINGERPRINT_MASK
}

pub(super) fn digest_bytes(bytes: &[u8]) -> u64 {
    let hash = digest::digest(&digest::SHA256, bytes);
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("SHA-256 yields 32 bytes"))
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct KeyResult {
    pub fingerprint: u64,
    pub result: CommandResult,
}

impl KeyResult {
    pub fn matches_command(&self, request: &Request) -> bool {
        let fingerprint = compute_fingerprint(request);
        [fingerprint, fingerprint & SHORT_FINGERPRINT_MASK].contains(&self.fingerprint)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct KeyResults {
    /// Oldest first.
    results: Vector<(u128, KeyResult)>,
    /// Each digest's index in `results`, plus `dropped_count`.
    indexes: OrdMap<u128, usize>,
    dropped_count: usize,
}

impl PartialEq for KeyResults {
    fn eq(&self, other: &Self) -> bool {
        self.results == other.results
    }
}

impl KeyResults {
    pub fn get(&self, digest: u128) -> Option<&KeyResult> {
        let find_adopted = || self.indexes.get(&u128::from(shorten_key_digest(digest)));
        let index = self.indexes.get(&digest).or_else(find_adopted)?;
        Some(&self.results.get(index - self.dropped_count)?.1)
    }

    /// Records a request of which only a relay's `request_digest` remains.
    pub fn insert_adopted(&mut self, request_digest: u64, revision: Revision) {
        let fingerprint = request_digest & SHORT_FINGERPRINT_MASK;
        let digest = request_digest & !SHORT_FINGERPRINT_MASK;
        self.insert(digest.into(), KeyResult { fingerprint, result: Ok(revision) });
    }

    pub fn insert(&mut self, digest: u128, result: KeyResult) {
        self.indexes.insert(digest, self.dropped_count + self.results.len());
        self.results.push_back((digest, result));
        if self.results.len() > MAX_KEY_COUNT
            && let Some((oldest, _)) = self.results.pop_front()
        {
            self.indexes.remove(&oldest);
            self.dropped_count += 1;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (u128, &KeyResult)> {
        self.results.iter().map(|(digest, result)| (*digest, result))
    }
}
