//! Work whose duration grows with the state or with a change. The shell runs it on other threads,
//! so that it cannot delay Raft's heartbeats.

use std::collections::VecDeque;

use super::job_output::JobOutput;

pub struct Job {
    is_urgent: bool,
    generation: u64,
    compute: Box<dyn FnOnce() -> JobOutput + Send>,
}

pub struct JobResult {
    generation: u64,
    output: JobOutput,
}

impl Job {
    /// Returns whether each later change waits for this job.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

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
        self.push_job(false, Box::new(compute));
    }

    pub fn start_urgent_job(&mut self, compute: impl FnOnce() -> JobOutput + Send + 'static) {
        self.push_job(true, Box::new(compute));
    }

    pub fn run_in_background(&mut self, work: impl FnOnce() + Send + 'static) {
        self.start_job(move || {
            work();
            JobOutput::Finished
        });
    }

    fn push_job(&mut self, is_urgent: bool, compute: Box<dyn FnOnce() -> JobOutput + Send>) {
        self.queue.push_back(Job { is_urgent, generation: self.generation, compute });
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        self.queue.pop_front()
    }

    pub fn cancel_all(&mut self) {
        self.generation += 1;
    }

    /// Returns `None` for a cancelled job.
    pub fn accept_result(&self, result: JobResult) -> Option<JobOutput> {
        // These stay valid when the state is replaced.
        let is_lasting =
            matches!(result.output, JobOutput::RelaySnapshot(..) | JobOutput::Staging(_));
        (is_lasting || result.generation == self.generation).then_some(result.output)
    }
}
