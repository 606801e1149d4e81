//! Compressed snapshots at intervals of the audit log, so that a past revision needs a bounded
//! replay. They are derived, and kept in memory only. See `journal/history-index.md`.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use quayvox_control::State;
use quayvox_routing::{Revision, Snapshot, Version};

/// The bytes of audit records between two checkpoints: about 3,500 moves.
const MIN_INTERVAL_SIZE: usize = 512 << 10;
/// The interval is at least this multiple of a checkpoint's size, which bounds their memory by
/// that fraction of `MAX_AUDIT_SIZE`.
const INTERVAL_SIZE_FACTOR: usize = 2;
/// One request reads several nearby revisions, and a person asks several related questions.
const LATEST_RETENTION: Duration = Duration::from_secs(10);

/// The snapshot after the last record of one segment.
struct Checkpoint {
    segment_digest: u64,
    /// Deflated. Empty if the audit log cannot give the snapshot.
    data: Arc<[u8]>,
}

#[derive(Default)]
struct Table {
    checkpoints: BTreeMap<Revision, Checkpoint>,
    /// The latest result of `rebuild_snapshot`.
    latest: Option<(Instant, Snapshot)>,
}

#[derive(Default)]
pub struct Checkpoints(Mutex<Table>);

impl Checkpoints {
    fn lock_table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("no panic while locked")
    }

    /// Like `State::rebuild_revision`, which it falls back on.
    pub fn rebuild_snapshot(&self, state: &State, revision: Revision) -> Option<Snapshot> {
        if revision >= state.snapshot.revision {
            return state.rebuild_revision(revision);
        }
        let table = self.lock_table();
        let checkpoint = (table.checkpoints.range(..=revision).next_back())
            .map(|(revision, checkpoint)| (*revision, checkpoint.data.clone()));
        let first_useful = checkpoint.as_ref().map(|(revision, _)| *revision).unwrap_or_default();
        let latest = (table.latest.as_ref().map(|(_, snapshot)| snapshot))
            .filter(|snapshot| (first_useful..=revision).contains(&snapshot.revision))
            .cloned();
        drop(table);
        let snapshot = (latest.and_then(|latest| replay_records(state, latest, revision)))
            .or_else(|| replay_records(state, decode_snapshot(&checkpoint?.1)?, revision))
            .or_else(|| state.rebuild_revision(revision))?;
        let previous = self.lock_table().latest.replace((Instant::now(), snapshot.clone()));
        drop(previous);
        Some(snapshot)
    }

    pub fn release_unused_snapshot(&self) {
        let unused =
            self.lock_table().latest.take_if(|(time, _)| time.elapsed() > LATEST_RETENTION);
        drop(unused);
    }

    /// Drops the checkpoints that the audit log of `state` has lost, and adds those that it lacks.
    /// `rebuild_snapshot` may use any other source of snapshots.
    pub fn synchronize_with_log(
        &self,
        state: &State,
        rebuild_snapshot: impl Fn(Revision) -> Option<Snapshot>,
    ) {
        let segments = state.audit.get_segments();
        self.lock_table().checkpoints.retain(|revision, checkpoint| {
            let index =
                segments.binary_search_by_key(revision, |segment| segment.get_last_revision());
            index.is_ok_and(|index| segments[index].digest == checkpoint.segment_digest)
        });
        let (mut record_size, mut checkpoint_size) = (0, 0);
        for segment in segments {
            let revision = segment.get_last_revision();
            record_size += segment.plain_size as usize;
            let stored = self.lock_table().checkpoints.get(&revision).map(|entry| entry.data.len());
            if let Some(size) = stored {
                (record_size, checkpoint_size) = (0, size);
            } else if record_size >= MIN_INTERVAL_SIZE.max(INTERVAL_SIZE_FACTOR * checkpoint_size) {
                let data =
                    rebuild_snapshot(revision).as_ref().map(encode_snapshot).unwrap_or_default();
                (record_size, checkpoint_size) = (0, data.len());
                let checkpoint = Checkpoint { segment_digest: segment.digest, data: data.into() };
                self.lock_table().checkpoints.insert(revision, checkpoint);
            }
        }
    }

    #[cfg(test)]
    pub fn list_revisions(&self) -> Vec<Revision> {
        self.lock_table().checkpoints.keys().copied().collect()
    }
}

/// Advances `snapshot` to `revision`, which precedes the current one. Returns `None` unless both are
/// of the history that `state` has, which a forced recovery can replace.
pub fn replay_records(
    state: &State,
    mut snapshot: Snapshot,
    revision: Revision,
) -> Option<Snapshot> {
    if snapshot.revision.lineage != revision.lineage {
        return None;
    }
    let version = Version(snapshot.revision.version.0 + 1);
    let mut records = state.audit.iter_from(Revision { version, ..revision });
    if snapshot.revision == revision {
        return (records.next()?.delta.get_base_hash() == Ok(snapshot.hash)).then_some(snapshot);
    }
    while snapshot.revision != revision {
        snapshot = snapshot.apply_delta(&records.next()?.delta).ok()?.snapshot;
    }
    Some(snapshot)
}

fn encode_snapshot(snapshot: &Snapshot) -> Vec<u8> {
    let mut encoder = DeflateEncoder::new(Vec::new(), Compression::new(3));
    let data =
        encoder.write_all(&snapshot.clone().omit_copy().encode()).and_then(|()| encoder.finish());
    data.expect("a Vec grows as needed")
}

fn decode_snapshot(data: &[u8]) -> Option<Snapshot> {
    let mut encoded = Vec::new();
    DeflateDecoder::new(data).read_to_end(&mut encoded).ok().filter(|size| *size > 0)?;
    Snapshot::decode(&encoded).ok()
}
