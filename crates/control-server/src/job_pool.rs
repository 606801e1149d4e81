//! The threads that run the state machine's jobs.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};

use quayvox_control::{Job, JobResult};
use quayvox_node::Waker;

/// Entries continue to apply while a checkpoint is encoded.
const THREAD_COUNT: usize = 2;

pub struct JobPool {
    /// Each thread's queue, and its number of unfinished jobs.
    threads: Vec<(Sender<Job>, usize)>,
    results: Receiver<(usize, JobResult)>,
}

impl JobPool {
    /// Starts the threads, which call `waker` after each result.
    pub fn spawn(waker: &Waker) -> io::Result<Self> {
        let (result_sender, results) = channel();
        let threads = (0..THREAD_COUNT).map(|index| {
            let (sender, jobs) = channel::<Job>();
            let (result_sender, waker) = (result_sender.clone(), waker.clone());
            std::thread::Builder::new().name("job".into()).spawn(move || {
                for job in jobs {
                    // The driver may have stopped.
                    let _ = result_sender.send((index, job.run()));
                    waker.wake();
                }
            })?;
            Ok((sender, 0))
        });
        Ok(Self { threads: threads.collect::<io::Result<_>>()?, results })
    }

    pub fn submit_job(&mut self, job: Job) {
        let thread = self.threads.iter_mut().min_by_key(|(_, job_count)| *job_count);
        let (sender, job_count) = thread.expect("THREAD_COUNT is positive");
        *job_count += 1;
        sender.send(job).expect("a panic in a job aborts the process");
    }

    pub fn poll_result(&mut self) -> Option<JobResult> {
        let (index, result) = self.results.try_recv().ok()?;
        self.threads[index].1 -= 1;
        Some(result)
    }
}
