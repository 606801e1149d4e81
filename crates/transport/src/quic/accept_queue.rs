//! Incoming connections that wait for their handshake, which costs far more than queueing them.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quinn_proto::Incoming;

const MAX_LENGTH: usize = 4096;
/// Leaves 400 ms of the client's `CONNECT_TIMEOUT` for the handshake.
const MAX_WAIT: Duration = Duration::from_millis(2600);

/// Last in, first out: under overload, the newest clients are the ones that can still finish.
#[derive(Default)]
pub(super) struct AcceptQueue(VecDeque<(LocalTime, Incoming)>);

impl AcceptQueue {
    pub fn push(&mut self, now: LocalTime, incoming: Incoming) {
        self.0.push_back((now, incoming));
    }

    /// Returns an entry that exceeds `MAX_WAIT` or `MAX_LENGTH`.
    pub fn pop_expired(&mut self, now: LocalTime) -> Option<Incoming> {
        let is_full = self.0.len() > MAX_LENGTH;
        Some(self.0.pop_front_if(|(arrival_time, _)| is_full || now - *arrival_time > MAX_WAIT)?.1)
    }

    pub fn pop_newest(&mut self) -> Option<Incoming> {
        Some(self.0.pop_back()?.1)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
