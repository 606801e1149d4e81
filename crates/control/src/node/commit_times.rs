//! An audit record has the time of its request. If an outage delays the commit, the leader that
//! commits the change adds that time in a later entry.

use std::collections::VecDeque;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::Revision;

use super::consensus::Consensus;
use crate::peers::Peers;
use crate::wire::{CommitTime, LogCommand, LogPosition};

/// Exceeds the difference between two nodes' estimates of the cluster's time.
const MIN_RECORDED_DELAY_MS: i64 = 5000;

pub(super) struct AppliedChange {
    pub position: LogPosition,
    pub revision: Revision,
    pub request_time_ms: i64,
}

struct LeaderTerm {
    /// The term of the last entry before the election. An earlier leader may have committed
    /// entries of older terms at an unknown time.
    previous_term: u64,
    /// This term, and its commit index.
    commit: LogPosition,
    /// Each commit index that has not applied yet, with its Unix time.
    times: VecDeque<(u64, i64)>,
    late_changes: Vec<(LogPosition, CommitTime)>,
}

#[derive(Default)]
pub(super) struct CommitTimes {
    /// A local time, and the cluster's Unix time then.
    pub clock_sample: Option<(LocalTime, i64)>,
    /// See [`crate::wire::Heartbeat::final_commit`].
    pub final_commit: Option<LogPosition>,
    term: Option<LeaderTerm>,
}

impl CommitTimes {
    /// Call it before the store gets the first entry of a new term.
    pub fn handle_leadership_change(&mut self, consensus: &Consensus) {
        self.final_commit = self.term.take().map(|term| term.commit).or(self.final_commit);
        let store = consensus.get_store();
        self.term = consensus.is_leader().then(|| LeaderTerm {
            previous_term: store.get_last_position().term,
            commit: LogPosition { term: consensus.get_term(), index: store.metadata.commit },
            times: VecDeque::new(),
            late_changes: Vec::new(),
        });
    }

    pub fn record_commit_index(&mut self, now: LocalTime, index: u64) {
        let Some(term) = self.term.as_mut().filter(|term| index > term.commit.index) else {
            return;
        };
        term.commit.index = index;
        if let Some((taken_at, time_ms)) = self.clock_sample {
            term.times.push_back((index, time_ms + (now - taken_at).as_millis() as i64));
        }
    }

    pub fn record_changes(&mut self, changes: &[AppliedChange], applied_index: u64) {
        let Some(term) = &mut self.term else { return };
        for &AppliedChange { position, revision, request_time_ms } in changes {
            if let Some(&(_, time_ms)) =
                term.times.iter().find(|(index, _)| *index >= position.index)
                && time_ms - request_time_ms >= MIN_RECORDED_DELAY_MS
                && position.term >= term.previous_term
            {
                term.late_changes
                    .push((position, CommitTime { revision: revision.into(), time_ms }));
            }
        }
        term.times.retain(|(index, _)| *index > applied_index);
    }

    /// A change of the previous term waits for its leader's report that it did not commit it.
    pub fn propose_times(&mut self, now: LocalTime, consensus: &mut Consensus, peers: &Peers) {
        let Some(term) = &mut self.term else { return };
        let confirmed = term.late_changes.extract_if(.., |(position, _)| {
            let reports = peers.iter_heartbeats(now).filter_map(|(_, peer)| peer.final_commit);
            position.term == term.commit.term
                || (reports.chain(self.final_commit))
                    .any(|commit| commit.term == position.term && commit.index < position.index)
        });
        let commands = confirmed.map(|(_, time)| LogCommand::RecordCommitTime(time)).collect();
        consensus.propose_commands(commands);
    }
}
