//! Tells the headsets of this relay's previous process that their sessions are gone. To them, a
//! restart otherwise looks like a collapsed cell, which their handshakes would keep collapsed.

use std::net::SocketAddr;

use quayvox_protocol::access::DORMANT_SESSION_TIMEOUT;
use quayvox_protocol::datagram::SESSION_RESET;
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;

use crate::rate_limit::RateLimiter;

pub(super) struct ResetQueue {
    /// No headset keeps a session of the previous process after this time.
    ends_at: LocalTime,
    limiter: RateLimiter<20_000, 2000>,
    destinations: Vec<SocketAddr>,
}

impl ResetQueue {
    pub fn new(started_at: LocalTime) -> Self {
        Self {
            ends_at: started_at + DORMANT_SESSION_TIMEOUT,
            limiter: RateLimiter::default(),
            destinations: Vec::new(),
        }
    }

    /// Answers a datagram of `length` bytes that no session could open. `source` is unproved, so the
    /// answer must be the shorter one.
    pub fn answer_datagram(&mut self, now: LocalTime, source: SocketAddr, length: usize) {
        if now < self.ends_at && length > SESSION_RESET.len() && self.limiter.try_acquire(now) {
            self.destinations.push(source);
        }
    }

    #[inline]
    pub fn poll_transmit(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let destination = self.destinations.pop()?;
        buffer[..SESSION_RESET.len()].copy_from_slice(&SESSION_RESET);
        Some(Transmit { destination, length: SESSION_RESET.len() })
    }
}

#[test]
fn only_a_longer_datagram_soon_after_the_start_gets_a_reset() {
    let (start, source) = (LocalTime::MIN_START, SocketAddr::from(([192, 0, 2, 1], 1)));
    for (now, length, expected) in
        [(start, 60, true), (start, 12, false), (start + DORMANT_SESSION_TIMEOUT, 60, false)]
    {
        let mut queue = ResetQueue::new(start);
        queue.answer_datagram(now, source, length);
        assert_eq!(queue.poll_transmit(&mut [0; 12]).is_some(), expected, "{now:?}, {length}");
    }
}
