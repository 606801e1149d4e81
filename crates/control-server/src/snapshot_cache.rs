//! Recent snapshots, so that reading a recent version replays only a few deltas.

use std::sync::Arc;
use std::time::{Duration, Instant};

use imbl::OrdMap;
use prost::Message;
use quayvox_control::State;
use quayvox_routing::{Revision, Snapshot};

use crate::checkpoints::{Checkpoints, replay_records};

const RETENTION: Duration = Duration::from_secs(30);
/// This many are kept whatever their age.
const MIN_COUNT: usize = 16;
/// In bytes. A replay takes about 0.1 ms for each KiB.
const MIN_LARGE_DELTA_SIZE: usize = 32 << 10;

#[derive(Clone, Default)]
pub struct SnapshotCache {
    recent: OrdMap<Revision, (Instant, Snapshot)>,
    /// The result of the latest large change.
    large_revision: Revision,
    pub checkpoints: Arc<Checkpoints>,
}

impl SnapshotCache {
    /// Returns the snapshots that leave the cache. Freeing them can take tens of milliseconds.
    pub fn record_snapshot(&mut self, now: Instant, snapshot: &Snapshot) -> Vec<Snapshot> {
        if !self.recent.contains_key(&snapshot.revision) {
            self.recent.insert(snapshot.revision, (now, snapshot.clone()));
        }
        self.remove_oldest(|count, _, recorded_at| {
            count > MIN_COUNT && now - recorded_at > RETENTION
        })
    }

    /// Records the routes of `state` if a large change produced them, so that no reader replays it.
    /// Routes share little memory across such a change, so those before the previous one are dropped.
    pub fn record_large_change(&mut self, now: Instant, state: &State) -> Vec<Snapshot> {
        let revision = state.snapshot.revision;
        let size = state.audit.last().map_or(0, |record| record.delta.encoded_len());
        if size < MIN_LARGE_DELTA_SIZE || self.recent.contains_key(&revision) {
            return Vec::new();
        }
        self.recent.insert(revision, (now, state.snapshot.clone()));
        let previous = std::mem::replace(&mut self.large_revision, revision);
        self.remove_oldest(|_, revision, _| revision < previous)
    }

    /// Drops the routes that the commit of a change of `size` bytes will drop, so that its
    /// preparation reuses their memory.
    pub fn anticipate_change(&mut self, size: usize) -> Vec<Snapshot> {
        let large_revision = self.large_revision;
        self.remove_oldest(|_, revision, _| {
            size >= MIN_LARGE_DELTA_SIZE && revision < large_revision
        })
    }

    fn remove_oldest(
        &mut self,
        is_removed: impl Fn(usize, Revision, Instant) -> bool,
    ) -> Vec<Snapshot> {
        let mut removed = Vec::new();
        while let Some(&(oldest, (recorded_at, _))) = self.recent.get_min()
            && is_removed(self.recent.len(), oldest, recorded_at)
        {
            removed.extend(self.recent.remove(&oldest).map(|(_, snapshot)| snapshot));
        }
        removed
    }

    /// Returns `None` if the audit log of `state` does not cover `revision`.
    pub fn rebuild_snapshot(&self, state: &State, revision: Revision) -> Option<Snapshot> {
        self.replay_from_cache(state, revision)
            .or_else(|| self.checkpoints.rebuild_snapshot(state, revision))
    }

    /// Returns `None` for the current revision, and for one that precedes the cache.
    pub fn replay_from_cache(&self, state: &State, revision: Revision) -> Option<Snapshot> {
        let snapshot = self.recent.get_prev(&revision)?.1.1.clone();
        (revision < state.snapshot.revision).then(|| replay_records(state, snapshot, revision))?
    }
}
