//! The results of recent idempotency keys.

use imbl::{OrdMap, Vector};
use ring::digest;

use super::CommandResult;
use crate::{Command, Request};

/// A retry is recognized until this many later requests have committed.
const MAX_KEY_COUNT: usize = 200_000;

/// Keys are scoped to the actor, so two clients that number their requests do not collide.
pub(super) fn digest_key(actor: &str, key: &str) -> u128 {
    let mut context = digest::Context::new(&digest::SHA256);
    context.update(&(actor.len() as u64).to_be_bytes());
    context.update(actor.as_bytes());
    context.update(key.as_bytes());
    u128::from_be_bytes(*context.finish().as_ref().first_chunk().expect("SHA-256 yields 32 bytes"))
}

/// Identifies a routing change. Other commands hold expiry times, which differ between retries.
pub(super) fn compute_fingerprint(request: &Request) -> u64 {
    let Some(Command::Change(command)) = &request.command else { return 0 };
    let hash = digest::digest(&digest::SHA256, &command.change);
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("SHA-256 yields 32 bytes"))
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct KeyResult {
    pub fingerprint: u64,
    pub result: CommandResult,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct KeyResults {
    results: OrdMap<u128, KeyResult>,
    order: Vector<u128>,
}

impl KeyResults {
    pub fn get(&self, digest: u128) -> Option<&KeyResult> {
        self.results.get(&digest)
    }

    pub fn insert(&mut self, digest: u128, result: KeyResult) {
        if self.results.insert(digest, result).is_none() {
            self.order.push_back(digest);
        }
        if self.order.len() > MAX_KEY_COUNT
            && let Some(oldest) = self.order.pop_front()
        {
            self.results.remove(&oldest);
        }
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (u128, &KeyResult)> {
        self.order.iter().map(|digest| (*digest, &self.results[digest]))
    }
}
