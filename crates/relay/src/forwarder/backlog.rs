//! Speech of ordinary headsets that waits, unopened, while the forwarder is overloaded. The
//! socket's queue then stays short, so priority channels and trunks overtake them.

use std::collections::VecDeque;
use std::io::Read;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::Deadline;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::time::LocalTime;

use super::Forwarder;
use super::load::LoadLevel;
use crate::DropReason;

/// A frame that waits longer misses even the deadline between sites.
const MAX_DELAY: Duration = Deadline::CrossSite.get_max_transit();
const MAX_BYTE_COUNT: usize = 4 << 20;
/// The overload lasts while datagrams wait this long.
const OVERLOAD_DELAY: Duration = Duration::from_millis(3);
/// Datagrams per call of `handle_timeout`, between which the shell receives and sends.
const BATCH_SIZE: usize = 64;

/// The size of a datagram with a ping and a clock echo. One with a frame of speech is longer.
const MAX_SIGNALLING_SIZE: usize = 97;

struct DeferredDatagram {
    arrived_at: LocalTime,
    index: u32,
    source: SocketAddr,
    length: usize,
}

#[derive(Default)]
pub(super) struct Backlog {
    datagrams: VecDeque<DeferredDatagram>,
    bytes: VecDeque<u8>,
}

impl Backlog {
    pub fn get_oldest_arrival(&self) -> Option<LocalTime> {
        self.datagrams.front().map(|datagram| datagram.arrived_at)
    }

    pub fn push_datagram(
        &mut self,
        now: LocalTime,
        index: u32,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        if datagram.len() > MAX_DATAGRAM_SIZE {
            return Err(DropReason::Malformed);
        }
        if self.bytes.len() + datagram.len() > MAX_BYTE_COUNT {
            return Err(DropReason::Overloaded);
        }
        self.datagrams.push_back(DeferredDatagram {
            arrived_at: now,
            index,
            source,
            length: datagram.len(),
        });
        self.bytes.extend(datagram);
        Ok(())
    }
}

/// Pings and NACKs do not wait: a late pong causes probes, and speech would wait behind both.
pub(super) fn is_deferrable(datagram: &[u8]) -> bool {
    datagram.len() > MAX_SIGNALLING_SIZE
}

impl Forwarder {
    pub(super) fn should_defer_input(
        &self,
        now: LocalTime,
        session_index: u32,
        datagram: &[u8],
    ) -> bool {
        is_deferrable(datagram)
            && (self.scheduler.is_overloaded(now) || !self.backlog.datagrams.is_empty())
            && (self.table.listeners.get(session_index as usize))
                .is_some_and(|listener| !listener.has_priority)
    }

    pub(super) fn process_backlog(&mut self, now: LocalTime) {
        let Some(oldest_arrival) = self.backlog.get_oldest_arrival() else { return };
        if now - oldest_arrival > OVERLOAD_DELAY {
            self.scheduler.load.raise_level(now, LoadLevel::Overloaded);
        }
        let Backlog { datagrams, bytes } = &mut self.backlog;
        while let Some(expired) = datagrams.pop_front_if(|front| now - front.arrived_at > MAX_DELAY)
        {
            bytes.drain(..expired.length);
            self.counters.count_drop(DropReason::Overloaded);
        }
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        for position in 0..BATCH_SIZE {
            if position % Self::PREFETCH_COUNT == 0 {
                let next_datagrams = self.backlog.datagrams.iter().take(Self::PREFETCH_COUNT);
                self.prefetch_senders(next_datagrams.map(|datagram| datagram.index));
            }
            let Some(deferred) = self.backlog.datagrams.pop_front() else { break };
            let datagram = &mut buffer[..deferred.length];
            self.backlog.bytes.read_exact(datagram).expect("`bytes` holds each datagram");
            let result = self.receive_from_headset(now, deferred.index, deferred.source, datagram);
            self.counters.count_error(result);
        }
        self.forward_monitor_requests(now);
    }
}
