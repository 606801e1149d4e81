//! The interfaces through which a shell drives a state machine. After any `handle_*` call, the
//! shell drains each `poll_*` method, then waits for input or for `poll_timeout`.

use std::net::SocketAddr;

use crate::storage::{WriteBatch, WriteError};
use crate::time::LocalTime;
use crate::transport::{TransportCommand, TransportEvent};

/// The largest UDP payload of a voice datagram.
pub const MAX_DATAGRAM_SIZE: usize = 1200;

pub trait Timed {
    /// Processes timers with deadlines at or before `now`. It may be called early or late.
    fn handle_timeout(&mut self, now: LocalTime);
    /// Returns the next deadline, in constant time. After `handle_timeout(now)` it is after `now`.
    fn poll_timeout(&self) -> Option<LocalTime>;
}

pub trait MessageEndpoint {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent);
    fn poll_transport(&mut self) -> Option<TransportCommand>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub destination: SocketAddr,
    pub length: usize,
}

pub trait DatagramEndpoint {
    /// Decrypts `datagram` in place, and processes it or counts it as dropped.
    fn handle_datagram(&mut self, now: LocalTime, source: SocketAddr, datagram: &mut [u8]);
    /// Writes the next datagram to `buffer`, which has at least `MAX_DATAGRAM_SIZE` bytes.
    fn poll_transmit(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit>;
    /// Returns whether the latest result of `poll_transmit` must be sent with DSCP 0 instead of EF.
    fn is_last_transmit_best_effort(&self) -> bool {
        false
    }
}

pub trait Persistent {
    /// Returns the next batch; `None` while the previous batch's result is outstanding.
    fn poll_write(&mut self) -> Option<WriteBatch>;
    fn handle_write_result(&mut self, now: LocalTime, result: Result<(), WriteError>);
}
