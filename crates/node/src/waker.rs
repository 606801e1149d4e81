//! Blocks one thread until a socket is readable, a timeout elapses or another thread wakes it.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};
use smallvec::SmallVec;

const RUNNING: u8 = 0;
const BLOCKED: u8 = 1;
const NOTIFIED: u8 = 2;

/// Clones share one state. Any thread may call `wake`; one thread calls `wait`.
#[derive(Clone, Debug)]
pub struct Waker(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    event: EventFd,
    state: AtomicU8,
}

impl Waker {
    pub fn new() -> io::Result<Self> {
        let event = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        Ok(Self(Arc::new(Shared { event, state: AtomicU8::new(RUNNING) })))
    }

    /// Ends the current or next `wait`. Makes a system call only if the thread is blocked.
    pub fn wake(&self) {
        if self.0.state.swap(NOTIFIED, Ordering::AcqRel) == BLOCKED {
            // The write fails only if the counter is at its maximum, which also ends the wait.
            let _ = self.0.event.write(1);
        }
    }

    /// Blocks until `wake` is called, `socket` is readable or `timeout` elapses; may return early.
    pub fn wait(&self, socket: Option<BorrowedFd>, timeout: Duration) -> io::Result<()> {
        Self::wait_for_any(std::iter::once(self), socket, timeout)
    }

    /// Like `wait`, for any of `wakers` and `sockets`.
    pub fn wait_for_any<'a>(
        wakers: impl Iterator<Item = &'a Self> + Clone,
        sockets: impl IntoIterator<Item = BorrowedFd<'a>>,
        timeout: Duration,
    ) -> io::Result<()> {
        let mut result = Ok(0);
        if wakers.clone().all(|waker| waker.0.state.swap(BLOCKED, Ordering::AcqRel) != NOTIFIED)
            && !timeout.is_zero()
        {
            let events = wakers.clone().map(|waker| waker.0.event.as_fd());
            let mut descriptors: SmallVec<[_; 16]> =
                events.chain(sockets).map(|fd| PollFd::new(fd, PollFlags::POLLIN)).collect();
            result = ppoll(&mut descriptors, Some(timeout.into()), None);
            for (waker, descriptor) in wakers.clone().zip(&descriptors) {
                if descriptor.any() == Some(true) {
                    waker.0.event.read()?;
                }
            }
        }
        for waker in wakers {
            // A swap, unlike a store, synchronizes with the `wake` whose notification it consumes.
            waker.0.state.swap(RUNNING, Ordering::AcqRel);
        }
        match result {
            Ok(_) | Err(Errno::EINTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}
