//! Work whose duration grows with the state or with a change. The shell runs it on other threads,
//! so that it cannot delay Raft's heartbeats.

use std::collections::VecDeque;

use quayvox_protocol::time::LocalTime;

use crate::Control;

pub struct Job(Box<dyn FnOnce() -> JobResult + Send>);

pub struct JobResult(Box<dyn FnOnce(&mut Control) + Send>);

impl Job {
    pub fn run(self) -> JobResult {
        self.0()
    }
}

#[derive(Default)]
pub(super) struct Jobs {
    queue: VecDeque<Job>,
    is_offloaded: bool,
    /// How often the state was replaced. A result that was computed from an earlier one is dropped.
    generation: u64,
}

impl Jobs {
    pub fn cancel_all(&mut self) {
        self.generation += 1;
    }
}

impl Control {
    /// Leaves all further jobs to [`Self::poll_job`]. Until this call, the node runs them itself.
    pub fn offload_jobs(&mut self) {
        self.jobs.is_offloaded = true;
    }

    /// Jobs may run concurrently, and finish in any order.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.queue.pop_front()
    }

    pub fn handle_job_result(&mut self, now: LocalTime, result: JobResult) {
        self.now = now;
        result.0(self);
        self.process_pending_work();
    }

    pub(super) fn start_job<T: Send + 'static>(
        &mut self,
        compute: impl FnOnce() -> T + Send + 'static,
        finish: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        let generation = self.jobs.generation;
        self.jobs.queue.push_back(Job(Box::new(move || {
            let output = compute();
            JobResult(Box::new(move |control| {
                if control.jobs.generation == generation {
                    finish(control, output);
                }
            }))
        })));
    }

    /// Returns whether it ran one.
    pub(super) fn run_inline_job(&mut self) -> bool {
        let job = self.jobs.queue.pop_front_if(|_| !self.jobs.is_offloaded);
        job.map(|job| job.run().0(self)).is_some()
    }
}
