//! Speech of ordinary headsets that waits, unopened, while the forwarder is overloaded. The
//! socket's queue then stays short, so priority channels and trunks overtake them.

use std::collections::VecDeque;
use std::io::Read;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::Deadline;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::time::LocalTime;

use crate::DropReason;

/// A frame that waits longer misses even the deadline between sites.
const MAX_DELAY: Duration = Deadline::CrossSite.get_max_transit();
/// A saturated worker drops as much with a longer queue, which only makes all frames later.
const MAX_SATURATED_DELAY: Duration = Duration::from_millis(10);
const MAX_BYTE_COUNT: usize = 4 << 20;
/// The overload lasts while datagrams wait this long.
const OVERLOAD_DELAY: Duration = Duration::from_millis(3);
/// Datagrams per call of `handle_timeout`, between which the shell receives and sends.
pub(super) const BATCH_SIZE: usize = 64;

/// The size of a datagram with a ping and a clock echo. One with a frame of speech is longer.
const MAX_SIGNALLING_SIZE: usize = 97;

pub(super) struct DeferredDatagram {
    arrived_at: LocalTime,
    pub index: u32,
    pub source: SocketAddr,
    pub length: usize,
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

    pub fn indicates_overload(&self, now: LocalTime) -> bool {
        self.get_oldest_arrival().is_some_and(|arrived_at| now - arrived_at > OVERLOAD_DELAY)
    }

    /// Drops the oldest datagram if it has waited too long, and returns whether it did.
    pub fn try_drop_expired(&mut self, now: LocalTime, is_saturated: bool) -> bool {
        let max_delay = if is_saturated { MAX_SATURATED_DELAY } else { MAX_DELAY };
        let expired = self.datagrams.pop_front_if(|front| now - front.arrived_at > max_delay);
        expired.inspect(|expired| drop(self.bytes.drain(..expired.length))).is_some()
    }

    pub fn iter_session_indices(&self) -> impl Iterator<Item = u32> {
        self.datagrams.iter().map(|datagram| datagram.index)
    }

    /// Moves the oldest datagram to the start of `buffer`.
    pub fn pop_datagram(
        &mut self,
        buffer: &mut [u8; MAX_DATAGRAM_SIZE],
    ) -> Option<DeferredDatagram> {
        let datagram = self.datagrams.pop_front()?;
        self.bytes.read_exact(&mut buffer[..datagram.length]).expect("`bytes` holds each datagram");
        Some(datagram)
    }
}

/// Pings and NACKs do not wait: a late pong causes probes, and speech would wait behind both.
pub(super) fn is_deferrable(datagram: &[u8]) -> bool {
    datagram.len() > MAX_SIGNALLING_SIZE
}
