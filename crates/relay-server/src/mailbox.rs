//! A thread's lossless, ordered input queue. The receiver of a `std::sync::mpsc` channel spins while
//! a sender is preempted, and with real-time priority it would keep that sender from running.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use quayvox_node::Waker;

pub(crate) struct Mailbox<T> {
    queue: Arc<Mutex<VecDeque<T>>>,
    pub waker: Waker,
}

impl<T> Mailbox<T> {
    pub fn new(waker: Waker) -> Self {
        Self { queue: Arc::default(), waker }
    }

    pub fn send(&self, input: T) {
        self.send_without_waking(input);
        self.waker.wake();
    }

    /// Like `send`, but `input` waits until the thread wakes for another reason.
    pub fn send_without_waking(&self, input: T) {
        self.queue.lock().expect("no code panics under this lock").push_back(input);
    }

    pub fn pop_input(&self) -> Option<T> {
        self.queue.lock().expect("no code panics under this lock").pop_front()
    }

    /// Like `pop_input`, but returns `None` during a `send`, which then wakes the thread.
    pub fn try_pop_input(&self) -> Option<T> {
        self.queue.try_lock().ok()?.pop_front()
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self { queue: self.queue.clone(), waker: self.waker.clone() }
    }
}
