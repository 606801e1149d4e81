//! Applies committed entries, and compacts the log. Both run as jobs, one of each at a time.

use std::collections::VecDeque;

use quayvox_protocol::distribution::DeltaLog;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Delta, HashedSnapshot, NodeId};
use raft::eraftpb::Entry;

use super::consensus::stop_replica;
use crate::agreement::RevisionHash;
use crate::wire::{LogCommand, LogPosition};
use crate::{Control, State};

#[derive(Default)]
pub(super) struct Application {
    pub committed: VecDeque<Entry>,
    /// The state's snapshot; `None` until a job has hashed it.
    pub hashed: Option<HashedSnapshot>,
    is_applying: bool,
    is_compacting: bool,
    next_compaction_at: LocalTime,
}

#[derive(Default)]
struct AppliedBatch {
    state: State,
    hashed: HashedSnapshot,
    /// One for each new revision.
    hashes: Vec<RevisionHash>,
    position: LogPosition,
    keys: Vec<String>,
    /// `None` where the snapshot was replaced.
    deltas: Vec<Option<Delta>>,
    /// The last entry's command, if it is for the node instead of the state.
    node_command: Option<LogCommand>,
    remaining: VecDeque<Entry>,
}

fn apply_batch(state: State, hashed: HashedSnapshot, entries: VecDeque<Entry>) -> AppliedBatch {
    let mut batch = AppliedBatch { state, hashed, remaining: entries, ..AppliedBatch::default() };
    while let Some(entry) = batch.remaining.pop_front_if(|_| batch.node_command.is_none()) {
        batch.position = LogPosition { term: entry.term, index: entry.index };
        let (base, state) = (batch.state.snapshot.revision, &mut batch.state);
        match LogCommand::from_bytes(&entry.context) {
            Ok(Some(LogCommand::Request(request))) => {
                // The state keeps the result under the request's key.
                let _ = state.apply_request(&request);
                batch.keys.push(request.key);
            }
            Ok(Some(LogCommand::Adopt(update))) => state.adopt_update(&update),
            Ok(Some(LogCommand::AdoptRejections(rejections))) => {
                state.results.adopt_rejections(rejections.digests)
            }
            Ok(Some(LogCommand::StartLineage(min_lineage))) => state.start_lineage(min_lineage),
            Ok(command) => batch.node_command = command,
            Err(error) => stop_replica(error.into()),
        }
        if state.snapshot.revision != base {
            let delta = state.audit.last().map(|record| record.delta.clone());
            let step = (base, state.snapshot.revision);
            let delta =
                delta.filter(|delta| (delta.get_base_revision(), delta.get_revision()) == step);
            batch.hashed = match delta {
                Some(_) => batch.hashed.hash_successor(state.snapshot.clone()),
                None => HashedSnapshot::new(state.snapshot.clone()),
            };
            batch.hashes.push(RevisionHash::new(&batch.hashed));
            batch.deltas.push(delta);
        }
    }
    batch
}

impl Control {
    /// Drops the work in progress, after the state or the Raft node was replaced.
    pub(super) fn reset_application(&mut self) {
        self.application = Application::default();
        self.agreement.clear_local_hashes();
        self.jobs.cancel_all();
    }

    pub(super) fn advance_application(&mut self) {
        match &self.application.hashed {
            _ if self.application.is_applying => {}
            None => self.start_hashing(),
            Some(_) if self.application.committed.is_empty() => {}
            Some(hashed) => {
                let (state, hashed) = (self.get_state().clone(), hashed.clone());
                let entries = std::mem::take(&mut self.application.committed);
                self.application.is_applying = true;
                self.start_job(|| apply_batch(state, hashed, entries), Self::finish_batch);
            }
        }
        if !self.application.is_compacting
            && self.now >= self.application.next_compaction_at
            && self.raft.store().needs_compaction(self.config.compaction_entry_count)
        {
            self.start_compaction();
        }
    }

    fn start_hashing(&mut self) {
        self.application.is_applying = true;
        let snapshot = self.get_state().snapshot.clone();
        self.start_job(
            || HashedSnapshot::new(snapshot),
            |control, hashed| {
                control.agreement.add_candidate(hashed.clone(), vec![RevisionHash::new(&hashed)]);
                (control.application.hashed, control.application.is_applying) =
                    (Some(hashed), false);
            },
        );
    }

    fn finish_batch(&mut self, mut batch: AppliedBatch) {
        if !batch.hashes.is_empty() {
            self.agreement.add_candidate(batch.hashed.clone(), batch.hashes);
        }
        self.application.hashed = Some(batch.hashed);
        batch.remaining.append(&mut self.application.committed);
        (self.application.committed, self.application.is_applying) = (batch.remaining, false);
        let store = self.raft.mut_store();
        (store.state, store.applied) = (batch.state, batch.position);
        match batch.node_command {
            Some(LogCommand::Admit(nonce)) => self.send_admission(nonce),
            Some(LogCommand::AddVoter(node)) => self.apply_voter_change(NodeId(node), true),
            Some(LogCommand::RemoveVoter(node)) => self.apply_voter_change(NodeId(node), false),
            Some(LogCommand::Verify(epoch)) => {
                store.verified_epoch = store.verified_epoch.max(epoch)
            }
            Some(
                LogCommand::Request(_)
                | LogCommand::Adopt(_)
                | LogCommand::AdoptRejections(_)
                | LogCommand::StartLineage(_),
            )
            | None => {}
        }
        self.raft.advance_apply_to(batch.position.index);
        for delta in batch.deltas {
            match delta {
                Some(delta) => self.relays.deltas.push(delta),
                None => self.relays.deltas = DeltaLog::default(),
            }
        }
        batch.keys.iter().for_each(|key| self.finish_requests(key));
    }

    fn start_compaction(&mut self) {
        self.application.is_compacting = true;
        let source = self.raft.store().capture_checkpoint();
        self.start_job(
            || source.encode_for_disk(),
            |control, checkpoint| {
                control.raft.mut_store().compact_log(checkpoint);
                control.application.is_compacting = false;
                control.application.next_compaction_at =
                    control.now + control.config.min_compaction_interval;
            },
        );
    }
}
