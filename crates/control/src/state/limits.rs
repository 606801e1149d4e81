//! Refuses a change that would make the routes too large to distribute or restore.

use quayvox_routing::{Applied, ChainHash, LimitError, Snapshot, Usage};

/// Spares each change a pass over all routes. It is derived, so it is no part of the state's value.
#[derive(Clone, Debug, Default)]
pub(super) struct UsageCache(Option<(ChainHash, Usage)>);

impl PartialEq for UsageCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl UsageCache {
    pub fn admit_change(&mut self, before: &Snapshot, applied: &Applied) -> Result<(), LimitError> {
        self.0.take_if(|(hash, _)| *hash != before.hash);
        let (_, usage) = self.0.get_or_insert_with(|| (before.hash, Usage::new(before)));
        self.0 = Some((applied.snapshot.hash, usage.check_limits(before, applied)?));
        Ok(())
    }
}
