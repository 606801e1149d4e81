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
    pub fn get_usage(&mut self, snapshot: &Snapshot) -> &Usage {
        self.0.take_if(|(hash, _)| *hash != snapshot.hash);
        &self.0.get_or_insert_with(|| (snapshot.hash, Usage::new(snapshot))).1
    }

    pub fn set_usage(&mut self, snapshot: &Snapshot, usage: Usage) {
        self.0 = Some((snapshot.hash, usage));
    }

    pub fn admit_change(&mut self, before: &Snapshot, applied: &Applied) -> Result<(), LimitError> {
        let usage = self.get_usage(before).check_limits(before, applied)?;
        self.set_usage(&applied.snapshot, usage);
        Ok(())
    }
}
