//! Datagrams of ordinary headsets that wait, unopened, while the forwarder is overloaded. The
//! socket's queue then stays short, so priority channels and trunks overtake them.

use std::collections::VecDeque;
use std::io::Read;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::time::LocalTime;

use super::Forwarder;
use crate::DropReason;

/// A frame that waits longer misses even the deadline between sites.
const MAX_DELAY: Duration = Duration::from_millis(100);
const MAX_BYTE_COUNT: usize = 4 << 20;
/// The overload lasts while datagrams wait this long.
const OVERLOAD_DELAY: Duration = Duration::from_millis(3);
/// Datagrams per call of `handle_timeout`, between which the shell receives and sends.
const BATCH_SIZE: usize = 128;

#[derive(Default)]
pub(super) struct Backlog {
    /// The arrival time, source and length of each datagram in `bytes`.
    datagrams: VecDeque<(LocalTime, SocketAddr, usize)>,
    bytes: VecDeque<u8>,
}

impl Backlog {
    pub fn get_oldest_arrival(&self) -> Option<LocalTime> {
        self.datagrams.front().map(|(arrived_at, ..)| *arrived_at)
    }

    pub fn push_datagram(
        &mut self,
        now: LocalTime,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        if datagram.len() > MAX_DATAGRAM_SIZE {
            return Err(DropReason::Malformed);
        }
        if self.bytes.len() + datagram.len() > MAX_BYTE_COUNT {
            return Err(DropReason::Overloaded);
        }
        self.datagrams.push_back((now, source, datagram.len()));
        self.bytes.extend(datagram);
        Ok(())
    }
}

impl Forwarder {
    pub(super) fn should_defer_input(&self, now: LocalTime, session_index: u32) -> bool {
        (self.scheduler.is_overloaded(now) || !self.backlog.datagrams.is_empty())
            && (self.table.listeners.get(session_index as usize))
                .is_some_and(|listener| !listener.has_priority)
    }

    pub(super) fn process_backlog(&mut self, now: LocalTime) {
        let mut processed_count = 0;
        while processed_count < BATCH_SIZE
            && let Some((arrived_at, source, length)) = self.backlog.datagrams.pop_front()
        {
            if now - arrived_at > OVERLOAD_DELAY {
                self.scheduler.report_overload(now);
            }
            let result = if now - arrived_at > MAX_DELAY {
                self.backlog.bytes.drain(..length);
                Err(DropReason::Overloaded)
            } else {
                processed_count += 1;
                let datagram = &mut [0; MAX_DATAGRAM_SIZE][..length];
                self.backlog.bytes.read_exact(datagram).expect("`bytes` holds each datagram");
                self.parse_session_index(datagram)
                    .and_then(|index| self.receive_from_headset(now, index, source, datagram))
            };
            self.counters.count_error(result);
        }
        self.forward_monitor_requests(now);
    }
}
