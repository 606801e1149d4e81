//! Incoming connections that wait for their handshake, which costs far more than queueing them.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quinn_proto::Incoming;

const MAX_LENGTH: usize = 4096;
/// Leaves 400 ms of the client's `CONNECT_TIMEOUT` for the handshake.
const MAX_WAIT: Duration = Duration::from_millis(2600);
const MAX_UNVALIDATED_HOST_COUNT: usize = 32;

/// Last in, first out: under overload, the newest clients are the ones that can still finish.
#[derive(Default)]
pub(super) struct AcceptQueue {
    /// The entries of hosts that had no other entry at their arrival.
    first_attempts: VecDeque<(LocalTime, Incoming)>,
    /// Accepted last and dropped first, so that one host cannot exclude the others.
    further_attempts: VecDeque<(LocalTime, Incoming)>,
    entry_counts: HashMap<IpAddr, usize>,
}

impl AcceptQueue {
    /// Returns whether `incoming` must first prove its address, so that forged ones exclude no client.
    pub fn needs_validation(&self, incoming: &Incoming) -> bool {
        self.first_attempts.len() >= MAX_UNVALIDATED_HOST_COUNT
            && !incoming.remote_address_validated()
    }

    pub fn push(&mut self, now: LocalTime, incoming: Incoming) {
        let count = self.entry_counts.entry(incoming.remote_address().ip()).or_default();
        *count += 1;
        let queue = if *count == 1 { &mut self.first_attempts } else { &mut self.further_attempts };
        queue.push_back((now, incoming));
    }

    /// Returns an entry that exceeds `MAX_WAIT` or `MAX_LENGTH`.
    pub fn pop_expired(&mut self, now: LocalTime) -> Option<Incoming> {
        let is_full = self.len() > MAX_LENGTH;
        let queues = [&mut self.further_attempts, &mut self.first_attempts];
        let (_, incoming) = queues.into_iter().find_map(|queue| {
            queue.pop_front_if(|(arrival_time, _)| is_full || now - *arrival_time > MAX_WAIT)
        })?;
        Some(self.release_entry(incoming))
    }

    pub fn pop_newest(&mut self) -> Option<Incoming> {
        let (_, incoming) =
            self.first_attempts.pop_back().or_else(|| self.further_attempts.pop_back())?;
        Some(self.release_entry(incoming))
    }

    pub fn len(&self) -> usize {
        self.first_attempts.len() + self.further_attempts.len()
    }

    fn release_entry(&mut self, incoming: Incoming) -> Incoming {
        let host = incoming.remote_address().ip();
        match self.entry_counts.get_mut(&host) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.entry_counts.remove(&host),
        }
        incoming
    }
}
