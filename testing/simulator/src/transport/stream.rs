//! Packs one direction of a connection into packets, within a congestion window.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use quayvox_harness::HarnessTime;
use quayvox_protocol::transport::{Identity, compute_min_window};

/// QUIC's short header, frame header and authentication tag.
pub const OVERHEAD_SIZE: usize = 32;
const MAX_PACKET_SIZE: usize = 1200;
const MAX_CHUNK_SIZE: usize = MAX_PACKET_SIZE - OVERHEAD_SIZE;
const LENGTH_PREFIX_SIZE: usize = 4;
/// A certificate, its signature and the rest of one side's TLS flight.
const CERTIFICATE_SIZE: usize = 1000;
/// CUBIC's multiplicative decrease.
const DECREASE_FACTOR: f64 = 0.7;

/// The handshake is the first items of each direction, so it is retransmitted like messages.
#[derive(Clone)]
pub enum Item {
    ClientHello,
    /// With the responder's nonce, which the initiator echoes.
    Certificate(Identity, u64),
    Message(Bytes),
    Fragment {
        data: Bytes,
        is_last: bool,
    },
    Ping,
}

impl Item {
    fn count_bytes(&self) -> usize {
        match self {
            Self::ClientHello => MAX_CHUNK_SIZE,
            Self::Certificate(..) => CERTIFICATE_SIZE,
            Self::Message(data) | Self::Fragment { data, .. } => LENGTH_PREFIX_SIZE + data.len(),
            Self::Ping => 1,
        }
    }
}

/// The stream bytes of one packet.
#[derive(Clone, Default)]
pub struct Chunk {
    pub byte_count: usize,
    /// The items whose last byte it has.
    pub items: Vec<Item>,
}

#[derive(Default)]
pub struct SendQueue {
    items: VecDeque<Item>,
    /// Of the first item.
    sent_byte_count: usize,
}

impl SendQueue {
    pub fn push_item(&mut self, item: Item) {
        self.items.push_back(item);
    }

    pub fn pop_chunk(&mut self) -> Option<Chunk> {
        let mut chunk = Chunk::default();
        while let Some(item) = self.items.front() {
            let (remaining_count, free_count) =
                (item.count_bytes() - self.sent_byte_count, MAX_CHUNK_SIZE - chunk.byte_count);
            chunk.byte_count += remaining_count.min(free_count);
            if remaining_count > free_count {
                self.sent_byte_count += free_count;
                break;
            }
            self.sent_byte_count = 0;
            chunk.items.extend(self.items.pop_front());
        }
        (chunk.byte_count > 0).then_some(chunk)
    }
}

/// Slow start, then additive increase, above the real transport's minimum window.
pub struct CongestionWindow {
    pub bytes_in_flight: usize,
    window: usize,
    min_round_trip: Option<Duration>,
    /// `None` during slow start.
    decreased_at: Option<HarnessTime>,
}

impl CongestionWindow {
    pub fn new() -> Self {
        Self {
            bytes_in_flight: 0,
            window: compute_min_window(Duration::ZERO) as usize,
            min_round_trip: None,
            decreased_at: None,
        }
    }

    pub fn is_full(&self) -> bool {
        let min_window = compute_min_window(self.min_round_trip.unwrap_or_default());
        self.bytes_in_flight >= self.window.max(min_window as usize)
    }

    pub fn handle_acknowledgement(&mut self, byte_count: usize, round_trip: Duration) {
        self.min_round_trip =
            Some(self.min_round_trip.map_or(round_trip, |minimum| minimum.min(round_trip)));
        if self.is_full() {
            self.window += if self.decreased_at.is_none() {
                byte_count
            } else {
                (byte_count * MAX_PACKET_SIZE).div_ceil(self.window)
            };
        }
        self.bytes_in_flight -= byte_count;
    }

    pub fn handle_loss(&mut self, now: HarnessTime, sent_at: HarnessTime) {
        if self.decreased_at.is_none_or(|time| sent_at > time) {
            self.window =
                ((self.window as f64 * DECREASE_FACTOR) as usize).max(2 * MAX_PACKET_SIZE);
            self.decreased_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_large_message_and_coalesces_small_ones() {
        let mut queue = SendQueue::default();
        for length in [96, 2996, 96] {
            queue.push_item(Item::Message(vec![0; length].into()));
        }
        let chunks = std::iter::from_fn(|| queue.pop_chunk())
            .map(|chunk| (chunk.byte_count, chunk.items.len()));
        assert_eq!(Vec::from_iter(chunks), [(1168, 1), (1168, 0), (864, 2)]);
    }
}
