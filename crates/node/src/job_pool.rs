//! The threads that run a state machine's jobs.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};

use crate::Waker;
use crate::logging::log_if_slow;
use crate::process::{lower_thread_priority, unpin_thread};

type Job<R> = Box<dyn FnOnce() -> Option<R> + Send>;

/// The first thread runs only urgent jobs, so that none of them waits for another kind.
pub struct JobPool<R> {
    /// Each thread's queue, and its number of unfinished jobs.
    threads: Vec<(Sender<Job<R>>, usize)>,
    results: Receiver<(usize, Option<R>)>,
}

impl<R: Send + 'static> JobPool<R> {
    /// Starts the threads, which call `waker` after each result.
    pub fn spawn(waker: &Waker, background_thread_count: usize) -> io::Result<Self> {
        let (result_sender, results) = channel();
        let threads = (0..=background_thread_count).map(|index| {
            let (sender, jobs) = channel::<Job<R>>();
            let (result_sender, waker) = (result_sender.clone(), waker.clone());
            let name = if index == 0 { "urgent-job" } else { "job" };
            std::thread::Builder::new().name(name.into()).spawn(move || {
                unpin_thread();
                if index > 0 {
                    lower_thread_priority();
                }
                for job in jobs {
                    let result = log_if_slow(name, job);
                    // The state machine's thread may have stopped.
                    let _ = result_sender.send((index, result));
                    waker.wake();
                }
            })?;
            Ok((sender, 0))
        });
        Ok(Self { threads: threads.collect::<io::Result<_>>()?, results })
    }

    pub fn submit_job(&mut self, is_urgent: bool, job: impl FnOnce() -> R + Send + 'static) {
        self.queue_job(is_urgent, Box::new(|| Some(job())));
    }

    /// For work that has no result.
    pub fn run_in_background(&mut self, work: impl FnOnce() + Send + 'static) {
        self.queue_job(
            false,
            Box::new(|| {
                work();
                None
            }),
        );
    }

    fn queue_job(&mut self, is_urgent: bool, job: Job<R>) {
        let (urgent, others) = self.threads.split_first_mut().expect("there is an urgent thread");
        let others = others.iter_mut().filter(|_| !is_urgent);
        let (sender, job_count) = others.min_by_key(|(_, job_count)| *job_count).unwrap_or(urgent);
        *job_count += 1;
        sender.send(job).expect("a panic in a job aborts the process");
    }

    pub fn poll_result(&mut self) -> Option<R> {
        self.results.try_iter().find_map(|(index, result)| {
            self.threads[index].1 -= 1;
            result
        })
    }
}
