//! Counters of one transport.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use quayvox_protocol::time::LocalTime;

use crate::monitoring::Metric;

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
    pub fn to_metrics(&self) -> Vec<Metric> {
        let count_handshakes = |result, value| {
            Metric::new_counter("quic_handshakes", "QUIC handshakes", value)
                .with_label("result", result)
        };
        let count_datagrams = |event, value| {
            Metric::new_counter("quic_datagrams", "QUIC datagrams", value)
                .with_label("event", event)
        };
        vec![
            Metric::new_gauge("quic_connections", "QUIC connections", self.connection_count as f64),
            count_handshakes("completed", self.completed_handshakes),
            count_handshakes("failed", self.failed_handshakes),
            count_datagrams("received", self.received_datagrams),
            count_datagrams("dropped", self.dropped_datagrams),
            count_datagrams("sent", self.sent_datagrams),
            Metric::new_counter("quic_sent_bytes", "UDP payload sent by QUIC", self.sent_bytes),
            Metric::new_gauge(
                "certificate_expiry_timestamp_seconds",
                "Unix time at which the node's certificate expires",
                self.certificate_expiry as f64,
            ),
        ]
    }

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
