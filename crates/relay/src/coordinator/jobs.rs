//! Work whose duration grows with the routes or with a change. The shell runs it on other threads,
//! so that it delays no alert, presence or small change.

use std::collections::VecDeque;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::PreparedChange;
use quayvox_staging::{Payload, PayloadId};

use super::Coordinator;
use super::store::Compaction;
use super::updates::CheckedUpdate;

pub struct Job {
    is_urgent: bool,
    compute: Box<dyn FnOnce() -> JobOutput + Send>,
}

pub struct JobResult(JobOutput);

pub(super) enum JobOutput {
    Unpacked(PayloadId, Option<Payload>),
    Prepared(PayloadId, Option<Box<PreparedChange>>),
    /// With the preparations that it did not use.
    Checked(Box<CheckedUpdate>, Vec<PreparedChange>),
    Compacted(Compaction),
    Dropped,
}

impl Job {
    /// Returns whether later changes wait for this job. At most one such job exists at a time.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub fn run(self) -> JobResult {
        JobResult((self.compute)())
    }
}

#[derive(Default)]
pub(super) struct Jobs {
    queue: VecDeque<Job>,
    is_offloaded: bool,
}

impl Jobs {
    pub fn start_job(&mut self, compute: impl FnOnce() -> JobOutput + Send + 'static) {
        self.queue.push_back(Job { is_urgent: false, compute: Box::new(compute) });
    }

    pub fn start_urgent_job(&mut self, compute: impl FnOnce() -> JobOutput + Send + 'static) {
        self.queue.push_back(Job { is_urgent: true, compute: Box::new(compute) });
    }

    pub fn drop_in_background(&mut self, value: impl Send + 'static) {
        self.start_job(move || {
            drop(value);
            JobOutput::Dropped
        });
    }
}

impl Coordinator {
    /// Leaves all further jobs to [`Self::poll_job`]. Until this call, the coordinator runs them itself.
    pub fn offload_jobs(&mut self) {
        self.jobs.is_offloaded = true;
    }

    /// Jobs may run concurrently, and finish in any order.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.queue.pop_front()
    }

    pub fn handle_job_result(&mut self, now: LocalTime, result: JobResult) {
        self.finish_job(now, result);
        self.advance_jobs(now);
        self.refresh_dirty_channels(now);
    }

    /// Runs after each input.
    pub(super) fn advance_jobs(&mut self, now: LocalTime) {
        self.handle_staging_events();
        while let Some(job) = self.jobs.queue.pop_front_if(|_| !self.jobs.is_offloaded) {
            self.finish_job(now, job.run());
        }
    }

    fn finish_job(&mut self, now: LocalTime, JobResult(output): JobResult) {
        match output {
            JobOutput::Unpacked(_, Some(payload)) => self.stage_change(now, payload),
            JobOutput::Unpacked(id, None) => self.staging.discard_payload(id),
            JobOutput::Prepared(id, prepared) => {
                self.updates
                    .restore_preparations(prepared.map(|prepared| *prepared), &mut self.jobs);
                self.staging.finish_work(now, id);
            }
            JobOutput::Checked(checked, unused) => {
                self.updates.restore_preparations(unused, &mut self.jobs);
                self.finish_check(now, *checked);
            }
            JobOutput::Compacted(compaction) => self.replica.store.finish_compaction(compaction),
            JobOutput::Dropped => {}
        }
    }
}
