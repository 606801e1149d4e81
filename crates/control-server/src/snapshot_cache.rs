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
    pub checkpoints: Arc<Checkpoints>,
}

impl SnapshotCache {
    pub fn record_snapshot(&mut self, now: Instant, snapshot: &Snapshot) {
        if !self.recent.contains_key(&snapshot.revision) {
            self.recent.insert(snapshot.revision, (now, snapshot.clone()));
        }
        while self.recent.len() > MIN_COUNT
            && let Some(&(oldest, (recorded_at, _))) = self.recent.get_min()
            && now - recorded_at > RETENTION
        {
            self.recent.remove(&oldest);
        }
    }

    /// Records the routes of `state` if a large change produced them, so that no reader replays it.
    pub fn record_large_change(&mut self, now: Instant, state: &State) {
        if state
            .audit
            .last()
            .is_some_and(|record| record.delta.encoded_len() >= MIN_LARGE_DELTA_SIZE)
        {
            self.record_snapshot(now, &state.snapshot);
        }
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
