//! One attached relay: its encrypted link, its heartbeat and the records that wait for it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::{Delivery, FrameId, Link, Pong};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{NodeId, SiteId};

use super::LinkEstimator;
use super::heartbeat::Heartbeat;

/// A session with a ping unanswered for this long is not live, whatever the cause.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// After this long, a headset with no other relay starts a handshake that it would otherwise defer.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_QUEUED_RECORDS: usize = 256;

/// A record to send. Frames are named by sequence, and read from the uplink cache when sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outgoing {
    Frame { sequence: u32, delivery: Delivery },
    Nack(FrameId),
    End(FrameId),
    Ping,
}

#[derive(Debug)]
pub(crate) struct Session {
    pub node: NodeId,
    pub site: SiteId,
    pub address: SocketAddr,
    pub connection: ConnectionId,
    /// The `SessionAddress::index` in datagrams from the relay.
    pub local_index: u32,
    pub link: Link,
    pub outbox: VecDeque<Outgoing>,
    pub is_draining: bool,
    pub(super) is_isolated: bool,
    pub(super) attached_at: LocalTime,
    /// See `Attached::standby_delay_ms`.
    pub(super) standby_delay: Duration,
    pub(super) heartbeat: Heartbeat,
    /// Set while the session is neither primary nor standby.
    pub(super) closes_at: Option<LocalTime>,
    /// The (received, expected) datagram counts at the latest pong: uplink, then downlink.
    pub(super) reported_counts: [(u32, u32); 2],
}

impl Session {
    pub fn enqueue(&mut self, record: Outgoing) {
        if self.outbox.len() < MAX_QUEUED_RECORDS {
            self.outbox.push_back(record);
        }
    }

    pub fn record_overload(&mut self, now: LocalTime) {
        self.heartbeat.record_overload(now);
    }

    pub fn try_record_nack(&mut self, now: LocalTime, is_paced: bool) -> bool {
        self.heartbeat.try_record_nack(now, is_paced)
    }

    pub(super) fn is_live(&self, now: LocalTime) -> bool {
        self.heartbeat.is_usable() && !self.is_silent(now)
    }

    pub(super) fn can_serve_site(&self, now: LocalTime, site: SiteId) -> bool {
        self.site == site
            && !self.is_draining
            && self.is_live(now)
            && self.heartbeat.get_unanswered_duration(now) < SUSPICION_TIMEOUT
    }

    pub(super) fn is_silent(&self, now: LocalTime) -> bool {
        self.heartbeat.has_failed() || self.heartbeat.get_unanswered_duration(now) > SILENCE_TIMEOUT
    }

    /// Adds the datagram counts since the previous pong to `estimator`.
    pub(super) fn record_loss(
        &mut self,
        now: LocalTime,
        pong: &Pong,
        estimator: &mut LinkEstimator,
    ) {
        let counts = [
            (pong.received_count, pong.expected_count),
            (self.link.get_received_count() as u32, self.link.get_expected_count() as u32),
        ];
        let previous_counts = std::mem::replace(&mut self.reported_counts, counts);
        // Datagrams lost at attachment, to a relay's fault or overload, or in a long roam are not
        // link loss.
        if !self.is_live(now) || self.heartbeat.has_overload_since_pong() {
            return;
        }
        let directions = [&mut estimator.uplink_loss, &mut estimator.downlink_loss];
        for ((loss, current), previous) in directions.into_iter().zip(counts).zip(previous_counts) {
            loss.record_counts(
                current.0.wrapping_sub(previous.0),
                current.1.wrapping_sub(previous.1),
            );
        }
    }
}
