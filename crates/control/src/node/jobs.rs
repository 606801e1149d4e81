//! Work whose duration grows with the state or with a change. The shell runs it on other threads,
//! so that it cannot delay Raft's heartbeats.

use std::collections::VecDeque;

use bytes::Bytes;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{HashedSnapshot, Revision};

use super::application::AppliedBatch;
use super::revocation_fetcher::FetchedState;
use super::verification::CheckedUpdate;
use crate::checkpoint::DiskCheckpoint;
use crate::wire::PeerMessage;

pub struct Job {
    generation: u64,
    compute: Box<dyn FnOnce() -> JobOutput + Send>,
}

pub struct JobResult {
    generation: u64,
    output: JobOutput,
}

pub(super) enum JobOutput {
    Hashed(Box<HashedSnapshot>),
    Applied(Box<AppliedBatch>),
    Compacted(DiskCheckpoint),
    Encoded(ConnectionId, PeerMessage),
    RelaySnapshot(Revision, Bytes),
    Checked(Box<CheckedUpdate>),
    /// With the log index of the copied state. `None` if the update failed verification.
    Fetched(u64, Option<Box<FetchedState>>),
}

impl Job {
    pub fn run(self) -> JobResult {
        JobResult { generation: self.generation, output: (self.compute)() }
    }
}

#[derive(Default)]
pub(super) struct Jobs {
    queue: VecDeque<Job>,
    pub is_offloaded: bool,
    /// How often the state was replaced. A result that was computed from an earlier one is dropped.
    generation: u64,
}

impl Jobs {
    pub fn start_job(&mut self, compute: impl FnOnce() -> JobOutput + Send + 'static) {
        self.queue.push_back(Job { generation: self.generation, compute: Box::new(compute) });
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        self.queue.pop_front()
    }

    pub fn cancel_all(&mut self) {
        self.generation += 1;
    }

    /// Returns `None` for a cancelled job.
    pub fn accept_result(&self, result: JobResult) -> Option<JobOutput> {
        // A signed snapshot stays valid when the state is replaced.
        let is_signed = matches!(result.output, JobOutput::RelaySnapshot(..));
        (is_signed || result.generation == self.generation).then_some(result.output)
    }
}
