//! Replaces the first flight of a handshake, 1,200 bytes that QUIC repeats five times a second, with
//! probes of 12 bytes until the relay answers one. See `journal/handshake-airtime.md`.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::access::SESSION_TIMEOUT;
use quayvox_protocol::datagram::{LineProbe, LinkIndex};
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Node, NodeId};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::RelaySession;
use super::cell_sensor::CELL_TOKEN_BIT;

const PROBE_INTERVAL: Range<Duration> = Duration::from_millis(150)..Duration::from_millis(250);
/// Multiplies `PROBE_INTERVAL` in an outage, for a relay that pings test too.
const OUTAGE_INTERVAL_FACTOR: u32 = 3;
/// A reply within this time of the first probe shows that the relays have failed, and not the link.
const MAX_REPLY_TIME: Duration = Duration::from_millis(500);
/// After a reply, a silent session has this long to answer. A whole cell may have returned together.
const SESSION_GRACE: Duration = Duration::from_millis(300);
/// Exempts one ping from the budget.
const VERIFICATION_TIME: Duration = Duration::from_millis(1);

pub(super) struct DialProbe {
    node: NodeId,
    pub address: SocketAddr,
    started_at: LocalTime,
    /// No relay was answering at `started_at`, so the cause may be an outage of the link.
    is_link_silent: bool,
    /// When the next probe is due or, once `is_answered`, the handshake.
    pub due_at: LocalTime,
    pub is_answered: bool,
    pending_links: &'static [LinkIndex],
}

/// Returns whether the relay may still hold `session`.
fn may_answer(now: LocalTime, session: &RelaySession) -> bool {
    !session.is_reset && now - session.path.datagram_at < SESSION_TIMEOUT
}

impl DialProbe {
    pub fn new(now: LocalTime, relay: &Node, is_link_silent: bool) -> Self {
        Self {
            node: relay.id,
            address: relay.address,
            started_at: now,
            is_link_silent,
            due_at: now,
            is_answered: false,
            pending_links: &[],
        }
    }

    /// Returns whether a session that the handshake would replace has answered.
    pub fn is_obsolete(&self, sessions: &[RelaySession]) -> bool {
        sessions.iter().any(|session| {
            (self.is_link_silent || session.node == self.node)
                && session.path.datagram_at > self.started_at
        })
    }

    /// Makes the handshake due, after a ping to each session that may make it obsolete.
    pub fn handle_reply(&mut self, now: LocalTime, sessions: &mut [RelaySession]) {
        if std::mem::replace(&mut self.is_answered, true) {
            return;
        }
        self.due_at = now;
        let has_link_returned = self.is_link_silent && now - self.started_at > MAX_REPLY_TIME;
        let sessions = sessions.iter_mut().filter(|session| may_answer(now, session));
        for RelaySession { node, path, .. } in sessions {
            if has_link_returned || *node == self.node {
                self.due_at = now + SESSION_GRACE;
                path.advance_ping(now);
                path.verified_until = now + VERIFICATION_TIME;
            }
        }
    }

    /// Makes the handshake due at once: the relay is running, and has lost the session.
    pub fn handle_reset(&mut self, now: LocalTime) {
        (self.is_answered, self.due_at) = (true, now);
    }

    /// Queues a probe on each of `links`, if one is due.
    pub fn queue_probe(
        &mut self,
        now: LocalTime,
        links: &'static [LinkIndex],
        sessions: &[RelaySession],
        rng: &mut SmallRng,
    ) {
        if self.due_at <= now {
            let is_pinged = sessions
                .iter()
                .any(|session| session.node == self.node && may_answer(now, session));
            let interval = rng.random_range(PROBE_INTERVAL);
            self.due_at = now
                + match (self.is_link_silent, is_pinged) {
                    (true, true) => interval * OUTAGE_INTERVAL_FACTOR,
                    // A fallback waits for this reply.
                    (true, false) if now - self.started_at < PROBE_INTERVAL.start => interval / 4,
                    _ => interval,
                };
            self.pending_links = links;
        }
    }

    pub fn write_probe(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let link = *self.pending_links.split_off_first()?;
        // The `CellSensor` gets the reply too, and ignores a token that is not its own.
        let datagram = LineProbe { is_reply: false, token: CELL_TOKEN_BIT }.encode_for_link(link);
        buffer[..datagram.len()].copy_from_slice(&datagram);
        Some(Transmit { destination: self.address, length: datagram.len() })
    }
}
