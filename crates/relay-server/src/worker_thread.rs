//! The threads that run the workers. A wake-up is expensive, so the first thread runs all workers
//! while it can keep up; otherwise each has its own. See journal/relay-batching.md.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use quayvox_node::process::pin_thread;
use quayvox_node::{Clock, Waker};
use quayvox_protocol::confinement::LoopConfinement;
use quayvox_protocol::time::LocalTime;

use crate::load::{LoadMonitor, SharedLoad};
use crate::moderation::Moderation;
use crate::ticker::Ticker;
use crate::worker::{Round, Worker};

const MAX_WAIT: Duration = Duration::from_secs(10);
const SCHEDULER_SLICE: Duration = Duration::from_micros(500);
/// What arrives during a longer round is handled right after it, and does not wait for a tick.
const MAX_SINGLE_ROUND_DURATION: Duration = Duration::from_micros(400);

/// Starts one thread for each of `workers`, pinned to its entry in `cpus`, if any. The threads run
/// until the process exits.
pub(crate) fn spawn_threads(
    workers: Vec<Worker>,
    cpus: &[usize],
    batch_interval: Option<Duration>,
    load: &Arc<SharedLoad>,
    clock: Clock,
) -> io::Result<Vec<JoinHandle<()>>> {
    let create_channel = |worker: &Worker| {
        let (sender, receiver) = mpsc::channel();
        ((sender, worker.waker.clone()), receiver)
    };
    let (threads, receivers): (Vec<_>, Vec<_>) = workers.iter().map(create_channel).unzip();
    let mut handles = Vec::new();
    for (index, (worker, transferred_workers)) in workers.into_iter().zip(receivers).enumerate() {
        let thread = WorkerThread {
            index,
            clock,
            workers: vec![worker],
            transferred_workers,
            threads: threads.clone(),
            load: load.clone(),
            load_monitor: (index == 0).then(|| LoadMonitor::new(clock.now())),
            confinement: LoopConfinement::default(),
            moderation: Moderation::new(batch_interval),
            ticker: Ticker::new()?,
        };
        let cpu = cpus.get(index).copied();
        let handle =
            std::thread::Builder::new().name(format!("worker-{index}")).spawn(move || {
                cpu.into_iter().for_each(pin_thread);
                request_short_slice();
                let Err(error) = thread.run();
                tracing::error!(index, %error, "a worker failed");
                quayvox_node::logging::flush_log();
                std::process::exit(1);
            })?;
        handles.push(handle);
    }
    Ok(handles)
}

/// From Linux 6.12 on, a waking thread preempts one with a longer slice, such as the coordinator.
/// Its share of the CPU stays the same, so this needs no privileges.
fn request_short_slice() {
    // SAFETY: the type consists of integers, for which zero is valid, and both system calls access
    // at most `size` bytes of it. A failure only leaves the default slice.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&attributes);
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = SCHEDULER_SLICE.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

struct WorkerThread {
    index: usize,
    clock: Clock,
    workers: Vec<Worker>,
    transferred_workers: mpsc::Receiver<Worker>,
    threads: Vec<(mpsc::Sender<Worker>, Waker)>,
    load: Arc<SharedLoad>,
    load_monitor: Option<LoadMonitor>,
    moderation: Moderation,
    ticker: Ticker,
    confinement: LoopConfinement,
}

impl WorkerThread {
    fn run(mut self) -> io::Result<Infallible> {
        loop {
            if self.workers.is_empty() {
                self.workers.extend(self.transferred_workers.recv());
            }
            let wake_time = self.clock.now();
            let mut arrival_count = self.process_until_idle(wake_time)?;
            if self.clock.now() - wake_time > MAX_SINGLE_ROUND_DURATION {
                arrival_count += self.process_until_idle(wake_time)?;
            }
            let has_slack = self.workers.iter().all(|worker| worker.has_slack(wake_time));
            match self.moderation.select_interval(wake_time, arrival_count, has_slack) {
                _ if self.workers.is_empty() => {}
                Some(interval) => self.ticker.wait_for_tick(interval)?,
                None => self.wait_for_input()?,
            }
        }
    }

    /// Returns the number of arrivals.
    fn process_until_idle(&mut self, wake_time: LocalTime) -> io::Result<usize> {
        let (mut arrival_count, mut now) = (0, self.clock.now());
        loop {
            self.workers.extend(self.transferred_workers.try_iter());
            let mut round = Round::default();
            let result = self.confinement.run_iteration(|| -> io::Result<()> {
                self.workers.iter_mut().try_for_each(|worker| worker.receive_input(&mut round))?;
                self.workers.iter_mut().for_each(|worker| worker.send_output(&mut round));
                Ok(())
            });
            round.has_backlog |= result.transpose()?.is_none();
            arrival_count += round.arrival_count;

            let start_time = std::mem::replace(&mut now, self.clock.now());
            self.load.add_busy_time(now - start_time);
            self.workers
                .iter_mut()
                .for_each(|worker| worker.record_busy_time(now, now - start_time));
            if let Some(monitor) = &mut self.load_monitor {
                monitor.update_mode(&self.load, wake_time, now);
            }
            self.transfer_workers();
            if !round.has_backlog {
                return Ok(arrival_count);
            }
        }
    }

    fn transfer_workers(&mut self) {
        let is_parallel = self.load.is_parallel();
        let get_owner = |worker: &Worker| if is_parallel { worker.index } else { 0 };
        for worker in self.workers.extract_if(.., |worker| get_owner(worker) != self.index) {
            let (sender, waker) = &self.threads[get_owner(&worker)];
            sender.send(worker).expect("worker threads run until the process exits");
            waker.wake();
        }
    }

    fn wait_for_input(&self) -> io::Result<()> {
        let now = self.clock.now();
        let deadlines = self.workers.iter().filter_map(|worker| worker.get_deadline(now));
        let wakers = self.workers.iter().map(|worker| &worker.waker);
        let sockets = self.workers.iter().flat_map(Worker::iter_sockets);
        Waker::wait_for_any(wakers, sockets, deadlines.fold(now + MAX_WAIT, Ord::min) - now)
    }
}
