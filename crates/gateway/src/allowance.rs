//! How long a tunnel of either kind stays open, and how fast it may send.

use std::time::{Duration, Instant};

use quayvox_protocol::datagram::SESSION_RESET;
use quayvox_protocol::time::LocalTime;
use quayvox_relay::rate_limit::RateLimiter;
use quayvox_transport::quic::is_quic_datagram;

/// The relay sends voice datagrams only to a headset that it has authenticated. A tunnel closes this
/// long after it opened without one, and `IDLE_TIMEOUT` after the last one.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(8);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_UNAUTHENTICATED_DATAGRAMS_PER_SECOND: u64 = 50;
/// Above the relay's own limit for a headset.
const MAX_DATAGRAMS_PER_SECOND: u64 = 2500;
const MAX_DATAGRAM_BURST_COUNT: u64 = 200;

pub(crate) struct Allowance {
    limiter: RateLimiter<MAX_DATAGRAMS_PER_SECOND, MAX_DATAGRAM_BURST_COUNT>,
    unauthenticated_limiter:
        RateLimiter<MAX_UNAUTHENTICATED_DATAGRAMS_PER_SECOND, MAX_DATAGRAM_BURST_COUNT>,
    pub is_authenticated: bool,
    pub expires_at: Instant,
}

impl Allowance {
    pub fn new(now: Instant) -> Self {
        Self {
            limiter: RateLimiter::default(),
            unauthenticated_limiter: RateLimiter::default(),
            is_authenticated: false,
            expires_at: now + AUTHENTICATION_TIMEOUT,
        }
    }

    /// Counts a datagram of the browser, unless it would exceed a limit.
    pub fn admit_datagram(&mut self, now: LocalTime) -> bool {
        (self.is_authenticated || self.unauthenticated_limiter.try_acquire(now))
            && self.limiter.try_acquire(now)
    }

    pub fn record_relay_datagram(&mut self, now: Instant, datagram: &[u8]) {
        // The relay sends a bare header to anyone: a session's reset, or the reply to a line probe.
        if !is_quic_datagram(datagram) && datagram.len() > SESSION_RESET.len() {
            self.expires_at = now + IDLE_TIMEOUT;
            self.is_authenticated = true;
        }
    }
}
