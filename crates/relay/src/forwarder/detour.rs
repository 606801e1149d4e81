//! The path on which a trunk's datagrams arrive: directly, or through a third relay. The receiver
//! chooses it, and names it in its heartbeats. See "Detours" in `docs/development/wan.md`.

use std::collections::VecDeque;
use std::io::Read;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;

use super::failure_detector::REMOTE_FAST_INTERVAL;
use crate::DropReason;

/// A path that has been silent this long yields to one that delivers.
const PATH_TIMEOUT: Duration = REMOTE_FAST_INTERVAL.saturating_mul(2);
/// The direct path is used again once this many of its probes arrive in a row.
const MIN_DIRECT_PROBE_COUNT: u32 = 3;
/// A trunk that has been down this long has probably lost its peer, and seeks a detour slowly.
const FAST_SEARCH_DURATION: Duration = Duration::from_secs(2);
const SLOW_SEARCH_INTERVAL: Duration = Duration::from_millis(900);
const MAX_QUEUED_SIZE: usize = 1 << 20;

#[derive(Default)]
pub(super) struct InboundPath {
    /// `None` for the direct path.
    pub via: Option<NodeId>,
    arrived_at: LocalTime,
    direct_count: u32,
    /// The heartbeats that the detour has delivered since the latest direct datagram.
    unmatched_count: u32,
}

impl InboundPath {
    /// Records a datagram that came through `via`. Returns whether the chosen path has changed.
    pub fn record_datagram(
        &mut self,
        now: LocalTime,
        via: Option<NodeId>,
        has_heartbeat: bool,
        was_receiving: bool,
    ) -> bool {
        if via.is_none() {
            (self.direct_count, self.unmatched_count) = (self.direct_count.saturating_add(1), 0);
        } else if has_heartbeat {
            self.unmatched_count += 1;
            if self.unmatched_count > 1 {
                self.direct_count = 0;
            }
        }
        let is_changed = via != self.via
            && (!was_receiving
                || now - self.arrived_at > PATH_TIMEOUT
                || via.is_none() && self.direct_count >= MIN_DIRECT_PROBE_COUNT);
        if is_changed {
            (self.via, self.direct_count) = (via, 0);
        }
        if via == self.via {
            self.arrived_at = now;
        }
        is_changed
    }
}

/// Paces the probes of a trunk that is down.
#[derive(Default)]
pub(super) struct DetourSearch {
    started_at: Option<LocalTime>,
    probed_at: LocalTime,
    attempt_count: usize,
}

impl DetourSearch {
    /// Returns the index of the attempt, if one is due.
    pub fn start_attempt(&mut self, now: LocalTime) -> Option<usize> {
        if now - *self.started_at.get_or_insert(now) > FAST_SEARCH_DURATION
            && now - self.probed_at < SLOW_SEARCH_INTERVAL
        {
            return None;
        }
        (self.probed_at, self.attempt_count) = (now, self.attempt_count + 1);
        Some(self.attempt_count - 1)
    }
}

/// Sealed datagrams that wait for the socket: probes, their replies, and those of other relays.
#[derive(Default)]
pub(super) struct DatagramQueue {
    transmits: VecDeque<Transmit>,
    bytes: VecDeque<u8>,
}

impl DatagramQueue {
    pub fn push_datagram(
        &mut self,
        destination: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        if self.bytes.len() > MAX_QUEUED_SIZE {
            return Err(DropReason::QueueFull);
        }
        self.transmits.push_back(Transmit { destination, length: datagram.len() });
        self.bytes.extend(datagram);
        Ok(())
    }

    #[inline]
    pub fn pop_datagram(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let transmit = self.transmits.pop_front()?;
        self.bytes.read_exact(&mut buffer[..transmit.length]).expect("`bytes` holds each datagram");
        Some(transmit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the path after heartbeats through a detour, each with or without its direct probe.
    fn choose_path(probes: &[bool]) -> Option<NodeId> {
        let mut path = InboundPath::default();
        for (index, has_probe) in (0..).zip(probes) {
            let now = LocalTime::MIN_START + REMOTE_FAST_INTERVAL * index;
            path.record_datagram(now, Some(NodeId(7)), true, index > 0);
            if *has_probe {
                path.record_datagram(now, None, true, true);
            }
        }
        path.via
    }

    #[test]
    fn a_lossy_direct_path_does_not_end_a_detour() {
        assert_eq!(choose_path(&[false, true, true, false, true, true]), Some(NodeId(7)));
        assert_eq!(choose_path(&[false, true, true, true]), None);
    }
}
