//! Applies committed entries, and compacts the log. Both run as jobs, one of each at a time.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::signing::CopyKey;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Delta, HashedSnapshot, Revision};
use raft::eraftpb::Entry;

use super::commit_times::AppliedChange;
use super::consensus::stop_replica;
use super::job_output::{AppliedBatch, JobOutput};
use super::jobs::Jobs;
use super::large_requests::{LargeRequests, MIN_STAGED_SIZE};
use crate::agreement::RevisionHash;
use crate::store::Store;
use crate::wire::{LogCommand, LogPosition};
use crate::{Config, PreparedRequest, State};

/// After an entry of this many bytes, the changes that have waited for it precede any checkpoint.
const MIN_SLOW_ENTRY_SIZE: usize = 1 << 20;
const COMPACTION_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Application {
    compaction_entry_count: u64,
    min_compaction_interval: Duration,
    committed: VecDeque<Entry>,
    /// The state's snapshot; `None` until a job has hashed it.
    hashed: Option<HashedSnapshot>,
    is_applying: bool,
    is_compacting: bool,
    next_compaction_at: LocalTime,
    /// A compaction that is due is delayed only once.
    is_compaction_delayed: bool,
}

/// Returns whether hashing all routes costs less than finding those that `delta` has changed.
fn is_pervasive(delta: &Delta, state: &State) -> bool {
    const MIN_BYTES_PER_USER: usize = 12;
    delta.get_encoded_change().len()
        > MIN_STAGED_SIZE.max(MIN_BYTES_PER_USER * state.snapshot.users.len())
}

/// Stops early after a command for the node, or at `end_revision`. That one is signed already, so
/// no peer needs the hash of an earlier one, which is half the cost of a replay.
fn apply_batch(
    state: State,
    hashed: HashedSnapshot,
    entries: VecDeque<Entry>,
    mut prepared: Option<PreparedRequest>,
    end_revision: Option<Revision>,
) -> AppliedBatch {
    let mut batch = AppliedBatch { state, hashed, remaining: entries, ..AppliedBatch::default() };
    let mut needs_rebuild = false;
    while let Some(entry) = batch.remaining.pop_front_if(|_| batch.node_command.is_none()) {
        batch.position = LogPosition { term: entry.term, index: entry.index };
        let (base_routes, state) = (batch.state.snapshot.clone(), &mut batch.state);
        let base = base_routes.revision;
        match LogCommand::from_bytes(&entry.context) {
            Ok(Some(LogCommand::Request(request))) => {
                // The state keeps the result under the request's key.
                let _ = state.apply_prepared_request(&request, prepared.take());
                let (position, revision) = (batch.position, state.snapshot.revision);
                if revision != base {
                    let request_time_ms = request.time_ms;
                    batch.changes.push(AppliedChange { position, revision, request_time_ms });
                }
                batch.keys.push(request.key);
            }
            Ok(Some(LogCommand::RecordCommitTime(commit))) => {
                state.audit.set_commit_time(commit.revision.into(), commit.time_ms)
            }
            Ok(Some(LogCommand::Adopt(update))) => state.adopt_update(&update),
            Ok(Some(LogCommand::AdoptRejections(rejections))) => {
                state.results.adopt_rejections(rejections.digests)
            }
            Ok(Some(LogCommand::StartLineage(min_lineage))) => {
                state.start_lineage(min_lineage, false)
            }
            Ok(Some(LogCommand::StartLineageWithNewCallIds(min_lineage))) => {
                state.start_lineage(min_lineage, true)
            }
            Ok(Some(LogCommand::EndFork(min_lineage))) => state.end_fork(min_lineage),
            Ok(Some(LogCommand::ResumeWithoutRelays(min_lineage))) => {
                state.resume_without_relays(min_lineage)
            }
            Ok(Some(LogCommand::SetCopyKey(key))) => {
                CopyKey::from_slice(&key).into_iter().for_each(|key| state.set_copy_key(key))
            }
            Ok(command) => batch.node_command = command,
            Err(error) => stop_replica(error.into()),
        }
        if state.snapshot.revision != base {
            let delta = state.build_relay_delta(&base_routes);
            needs_rebuild |= delta.as_ref().is_none_or(|delta| is_pervasive(delta, state));
            let revision = Some(state.snapshot.revision);
            batch.deltas.push(delta);
            if revision >= end_revision {
                batch.hash_state(std::mem::take(&mut needs_rebuild));
            }
            if revision == end_revision {
                break;
            }
        }
    }
    if batch.hashed.revision != batch.state.snapshot.revision {
        batch.hash_state(needs_rebuild);
    }
    batch
}

impl AppliedBatch {
    fn hash_state(&mut self, needs_rebuild: bool) {
        let snapshot = self.state.snapshot.clone();
        self.hashed = match needs_rebuild {
            true => HashedSnapshot::new(snapshot),
            false => self.hashed.hash_successor(snapshot),
        };
        self.hashes.push(RevisionHash::new(&self.hashed));
    }
}

impl Application {
    pub fn new(&Config { compaction_entry_count, min_compaction_interval, .. }: &Config) -> Self {
        Self { compaction_entry_count, min_compaction_interval, ..Self::default() }
    }

    /// Drops the work in progress.
    pub fn reset(&mut self) {
        let Self { compaction_entry_count, min_compaction_interval, .. } = *self;
        *self = Self { compaction_entry_count, min_compaction_interval, ..Self::default() };
    }

    pub fn get_hashed(&self) -> Option<&HashedSnapshot> {
        self.hashed.as_ref()
    }

    pub fn queue_entries(&mut self, entries: Vec<Entry>) {
        self.committed.extend(entries);
    }

    /// A batch that reaches `end_revision` ends there.
    pub fn start_jobs(
        &mut self,
        now: LocalTime,
        store: &Store,
        end_revision: Option<Revision>,
        large_requests: &mut LargeRequests,
        jobs: &mut Jobs,
    ) {
        if !self.is_applying && (self.hashed.is_none() || !self.committed.is_empty()) {
            self.is_applying = true;
            let state = store.state.clone();
            if let Some(hashed) = self.hashed.clone() {
                // A large entry is a batch by itself, so that no earlier entry waits for it.
                let is_small = |entry: &&Entry| entry.context.len() < MIN_STAGED_SIZE;
                let small_count = self.committed.iter().take_while(is_small).count();
                let entries = VecDeque::from_iter(self.committed.drain(..small_count.max(1)));
                let large = entries.front().filter(|_| small_count == 0);
                if large.is_some_and(|entry| entry.context.len() >= MIN_SLOW_ENTRY_SIZE)
                    && !std::mem::replace(&mut self.is_compaction_delayed, true)
                {
                    self.next_compaction_at = self.next_compaction_at.max(now + COMPACTION_DELAY);
                }
                let key =
                    large.and_then(|entry| LogCommand::read_request_key(entry.context.clone()));
                let prepared = key.and_then(|key| large_requests.take_prepared(&key));
                jobs.start_urgent_job(move || {
                    JobOutput::Applied(
                        apply_batch(state, hashed, entries, prepared, end_revision).into(),
                    )
                });
            } else {
                jobs.start_urgent_job(|| {
                    JobOutput::Hashed(HashedSnapshot::new(state.snapshot).into())
                });
            }
        }
        let is_due = !self.is_compacting && now >= self.next_compaction_at;
        self.is_compaction_delayed &= !is_due;
        if is_due && store.needs_compaction(self.compaction_entry_count) {
            self.is_compacting = true;
            let source = store.capture_checkpoint();
            jobs.start_job(|| JobOutput::Compacted(source.encode_for_disk()));
        }
    }

    /// `remaining` are the entries that the job did not apply.
    pub fn finish_application(&mut self, hashed: HashedSnapshot, mut remaining: VecDeque<Entry>) {
        remaining.append(&mut self.committed);
        (self.hashed, self.committed, self.is_applying) = (Some(hashed), remaining, false);
    }

    pub fn finish_compaction(&mut self, now: LocalTime) {
        (self.is_compacting, self.next_compaction_at) = (false, now + self.min_compaction_interval);
    }
}
