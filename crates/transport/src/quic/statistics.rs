//! Counters of one transport.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use quayvox_protocol::time::LocalTime;

const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Statistics {
    /// Includes connections that are handshaking or closing.
    pub connection_count: usize,
    pub completed_handshakes: u64,
    pub failed_handshakes: u64,
    pub received_datagrams: u64,
    /// Datagrams that were malformed, for no connection, or over a limit.
    pub dropped_datagrams: u64,
    pub sent_datagrams: u64,
    pub sent_bytes: u64,
    /// The expiry of the local certificate, in seconds since the Unix epoch.
    pub certificate_expiry: u64,
    #[serde(skip)]
    next_warning_time: LocalTime,
}

impl Statistics {
    pub(super) fn set_certificate_expiry(&mut self, expires_at: SystemTime) {
        self.certificate_expiry =
            expires_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    }

    /// Counts the failure, and logs it unless another was logged within `MIN_WARNING_INTERVAL`.
    pub(super) fn record_failed_handshake(
        &mut self,
        now: LocalTime,
        address: SocketAddr,
        reason: &str,
    ) {
        self.failed_handshakes += 1;
        if now >= self.next_warning_time {
            self.next_warning_time = now + MIN_WARNING_INTERVAL;
            tracing::warn!(%address, reason, total = self.failed_handshakes, "handshake failed");
        }
    }
}
