//! The threads that run calls. Each call has a block every 20 ms, at a phase of its own.

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, TryRecvError};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use quayvox_audio::FRAME_DURATION;
use quayvox_node::{Clock, Waker};
use quayvox_protocol::confinement::confine_panic;
use quayvox_protocol::time::LocalTime;

use super::bridged_call::BridgedCall;

/// One core carries this many calls that all talk at once.
const CALLS_PER_THREAD: usize = 40;
/// Blocks and timers fall on this grid, so that one wake-up serves several calls.
const TICK_MICROS: u64 = 2000;
const PHASE_COUNT: u64 = FRAME_DURATION.as_micros() as u64 / TICK_MICROS;
/// After a longer stall, the blocks that were due are skipped.
const MAX_LAG: Duration = Duration::from_millis(60);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

struct ThreadHandle {
    calls: Sender<BridgedCall>,
    waker: Waker,
    call_count: Arc<AtomicUsize>,
    thread: JoinHandle<()>,
}

/// Dropping it ends all calls.
pub(super) struct AudioThreads(Vec<ThreadHandle>);

impl AudioThreads {
    pub fn start(clock: Clock, max_calls: usize) -> std::io::Result<Self> {
        let core_count = std::thread::available_parallelism()?.get();
        let start_thread = |_| {
            let (sender, new_calls) = mpsc::channel();
            let (waker, call_count) = (Waker::new()?, Arc::<AtomicUsize>::default());
            let audio_thread = AudioThread {
                clock,
                new_calls,
                waker: waker.clone(),
                call_count: call_count.clone(),
                epoll: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
                calls: BTreeMap::new(),
            };
            let builder = std::thread::Builder::new().name("call-audio".into());
            let thread = builder.spawn(|| audio_thread.serve_calls())?;
            Ok(ThreadHandle { calls: sender, waker, call_count, thread })
        };
        let thread_count = max_calls.div_ceil(CALLS_PER_THREAD).min(core_count);
        (0..thread_count).map(start_thread).collect::<Result<_, _>>().map(Self)
    }

    pub fn add_call(&mut self, call: BridgedCall) {
        let handle = self.0.iter().min_by_key(|handle| handle.call_count.load(Ordering::Relaxed));
        let handle = handle.expect("max_calls is at least 1");
        handle.call_count.fetch_add(1, Ordering::Relaxed);
        let _ = handle.calls.send(call);
        handle.waker.wake();
    }
}

impl Drop for AudioThreads {
    fn drop(&mut self) {
        for ThreadHandle { calls, waker, thread, .. } in self.0.drain(..) {
            drop(calls);
            waker.wake();
            let _ = thread.join();
        }
    }
}

struct ScheduledCall {
    call: Box<BridgedCall>,
    block_due_at: LocalTime,
    /// The next block or timer; the origin if a datagram has arrived.
    due_at: LocalTime,
}

impl ScheduledCall {
    fn run_due_work(&mut self, now: LocalTime) {
        while now - self.block_due_at > MAX_LAG {
            self.call.skip_block();
            self.block_due_at += FRAME_DURATION;
        }
        if self.block_due_at <= now {
            self.call.process_block(now, self.block_due_at);
            self.block_due_at += FRAME_DURATION;
        } else {
            self.call.headset.exchange_datagrams();
        }
        let timer = self.call.headset.get_deadline().map(|time| round_up_to_tick(time.max(now)));
        self.due_at = timer.map_or(self.block_due_at, |time| time.min(self.block_due_at));
    }
}

fn round_up_to_tick(time: LocalTime) -> LocalTime {
    LocalTime::from_micros(time.as_micros().next_multiple_of(TICK_MICROS))
}

struct AudioThread {
    clock: Clock,
    new_calls: Receiver<BridgedCall>,
    waker: Waker,
    call_count: Arc<AtomicUsize>,
    /// Has each headset's socket, with its key in `calls`.
    epoll: Epoll,
    calls: BTreeMap<u64, ScheduledCall>,
}

impl AudioThread {
    fn serve_calls(mut self) {
        let mut events = [EpollEvent::empty(); 256];
        loop {
            match self.new_calls.try_recv() {
                Ok(call) => self.insert_call(call),
                Err(TryRecvError::Disconnected) => break,
                Err(TryRecvError::Empty) => {
                    let due_at = self.calls.values().map(|entry| entry.due_at).min();
                    let timeout = due_at.map_or(IDLE_TIMEOUT, |time| time - self.clock.now());
                    let _ = self.waker.wait(Some(self.epoll.0.as_fd()), timeout);
                }
            }
            let event_count = self.epoll.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
            for event in &events[..event_count] {
                if let Some(entry) = self.calls.get_mut(&event.data()) {
                    entry.due_at = LocalTime::default();
                }
            }
            self.run_due_calls();
        }
        self.calls.into_values().for_each(|entry| entry.call.end_call());
    }

    /// The lowest free key sets the phase, so the calls stay spread over the block.
    fn insert_call(&mut self, call: BridgedCall) {
        let key = (0..).find(|key| !self.calls.contains_key(key)).unwrap_or_default();
        if let Err(error) =
            self.epoll.add(call.headset.as_fd(), EpollEvent::new(EpollFlags::EPOLLIN, key))
        {
            self.call_count.fetch_sub(1, Ordering::Relaxed);
            return call.headset.close(&format!("cannot poll its socket: {error}"));
        }
        let now = self.clock.now();
        let block_start = now.as_micros().next_multiple_of(PHASE_COUNT * TICK_MICROS);
        let block_due_at = LocalTime::from_micros(block_start + key % PHASE_COUNT * TICK_MICROS);
        self.calls.insert(key, ScheduledCall { call: Box::new(call), block_due_at, due_at: now });
    }

    fn run_due_calls(&mut self) {
        let (clock, start_time) = (self.clock, self.clock.now());
        let ended_calls = self.calls.extract_if(.., |_, entry| {
            entry.due_at <= start_time
                && (confine_panic(|| entry.run_due_work(clock.now())).is_none()
                    || entry.call.has_ended())
        });
        for (_, entry) in ended_calls {
            let _ = self.epoll.delete(entry.call.headset.as_fd());
            self.call_count.fetch_sub(1, Ordering::Relaxed);
            confine_panic(|| entry.call.end_call());
        }
    }
}
