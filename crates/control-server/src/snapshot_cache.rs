//! Recent snapshots, so that reading a recent version replays only a few deltas.

use std::time::{Duration, Instant};

use imbl::OrdMap;
use prost::Message;
use quayvox_control::State;
use quayvox_routing::{Revision, Snapshot, Version};

const RETENTION: Duration = Duration::from_secs(30);
/// This many are kept whatever their age.
const MIN_COUNT: usize = 16;
/// In bytes. A replay takes about 0.1 ms for each KiB.
const MIN_LARGE_DELTA_SIZE: usize = 32 << 10;

#[derive(Clone, Default)]
pub struct SnapshotCache(OrdMap<Revision, (Instant, Snapshot)>);

impl SnapshotCache {
    pub fn record_snapshot(&mut self, now: Instant, snapshot: &Snapshot) {
        if !self.0.contains_key(&snapshot.revision) {
            self.0.insert(snapshot.revision, (now, snapshot.clone()));
        }
        while self.0.len() > MIN_COUNT
            && let Some(&(oldest, (recorded_at, _))) = self.0.get_min()
            && now - recorded_at > RETENTION
        {
            self.0.remove(&oldest);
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
        self.replay_from_cache(state, revision).or_else(|| state.rebuild_revision(revision))
    }

    /// Returns `None` for the current revision, and for one that precedes the cache.
    pub fn replay_from_cache(&self, state: &State, revision: Revision) -> Option<Snapshot> {
        let current = state.snapshot.revision;
        let mut snapshot = self.0.get_prev(&revision)?.1.1.clone();
        if revision >= current || snapshot.revision.lineage != current.lineage {
            return None;
        }
        let version = Version(snapshot.revision.version.0 + 1);
        let mut records = state.audit.iter_from(Revision { version, ..current });
        loop {
            let delta = &records.next()?.delta;
            if snapshot.revision == revision {
                // A forced recovery can replace the history that a cached snapshot came from.
                return (delta.get_base_hash() == Ok(snapshot.hash)).then_some(snapshot);
            }
            snapshot = snapshot.apply_delta(delta).ok()?.snapshot;
        }
    }
}
