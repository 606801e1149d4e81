//! Retransmission and reordering for one end of one connection.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use quayvox_harness::HarnessTime;
use quayvox_protocol::transport::{CONNECT_TIMEOUT, Identity};

const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(30);
const MAX_ACK_DELAY: Duration = Duration::from_millis(5);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// How long a peer may leave data unacknowledged.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(30);

/// The handshake is the first items of each direction, so it is retransmitted like messages.
#[derive(Clone)]
pub enum Item {
    ClientHello,
    Certificate(Identity),
    Message(Bytes),
    Ping,
}

pub struct Connection {
    pub address: SocketAddr,
    /// Set at the initiator until the handshake completes.
    pub dialed_peer: Option<Identity>,
    pub is_established: bool,
    next_send_sequence: u64,
    unacknowledged: BTreeMap<u64, (Item, HarnessTime)>,
    next_receive_sequence: u64,
    reordered: BTreeMap<u64, Item>,
    round_trip: Option<Duration>,
    probe_count: u32,
    probe_deadline: Option<HarnessTime>,
    /// The last acknowledgement, or when data became outstanding.
    progressed_at: HarnessTime,
    newest_sent_at: HarnessTime,
}

impl Connection {
    pub fn new(now: HarnessTime, address: SocketAddr, dialed_peer: Option<Identity>) -> Self {
        Self {
            address,
            dialed_peer,
            is_established: false,
            next_send_sequence: 0,
            unacknowledged: BTreeMap::new(),
            next_receive_sequence: 0,
            reordered: BTreeMap::new(),
            round_trip: None,
            probe_count: 0,
            probe_deadline: None,
            progressed_at: now,
            newest_sent_at: HarnessTime(0),
        }
    }

    /// Returns the item's sequence number.
    pub fn send_item(&mut self, now: HarnessTime, item: Item) -> u64 {
        self.unacknowledged.insert(self.next_send_sequence, (item, now));
        if self.probe_deadline.is_none() {
            self.progressed_at = now;
            self.schedule_probe(now);
        }
        self.next_send_sequence += 1;
        self.next_send_sequence - 1
    }

    /// Follows the peer to the source address of its newest segment.
    pub fn update_address(&mut self, source: SocketAddr, sent_at: HarnessTime) {
        if sent_at > self.newest_sent_at {
            (self.address, self.newest_sent_at) = (source, sent_at);
        }
    }

    pub fn receive_item(&mut self, sequence: u64, item: Item) {
        if sequence >= self.next_receive_sequence {
            self.reordered.insert(sequence, item);
        }
    }

    pub fn pop_received_item(&mut self) -> Option<Item> {
        let item = self.reordered.remove(&self.next_receive_sequence)?;
        self.next_receive_sequence += 1;
        Some(item)
    }

    /// Returns the items that the acknowledgement of a later transmission shows to be lost.
    pub fn receive_ack(
        &mut self,
        now: HarnessTime,
        sequence: u64,
        sent_at: HarnessTime,
    ) -> Vec<(u64, Item)> {
        if self.unacknowledged.remove(&sequence).is_none() {
            return Vec::new();
        }
        let sample = now - sent_at;
        self.round_trip = Some((self.round_trip.unwrap_or(sample) * 7 + sample) / 8);
        (self.progressed_at, self.probe_count) = (now, 0);
        self.schedule_probe(now);
        self.retransmit_items(now, ..sequence, sent_at - sample / 8).collect()
    }

    pub fn get_deadline(&self) -> Option<HarnessTime> {
        Some(self.probe_deadline?.min(self.get_expiry()))
    }

    pub fn get_expiry(&self) -> HarnessTime {
        self.progressed_at + if self.is_established { DEAD_PEER_TIMEOUT } else { CONNECT_TIMEOUT }
    }

    /// Returns the items to send again at the probe deadline.
    pub fn send_probe(&mut self, now: HarnessTime) -> Vec<(u64, Item)> {
        self.probe_count = (self.probe_count + 1).min(8);
        self.schedule_probe(now);
        self.retransmit_items(now, ..u64::MAX, now).take(2).collect()
    }

    fn retransmit_items(
        &mut self,
        now: HarnessTime,
        sequences: std::ops::RangeTo<u64>,
        sent_before: HarnessTime,
    ) -> impl Iterator<Item = (u64, Item)> {
        let entries = self.unacknowledged.range_mut(sequences);
        entries.filter(move |(_, (_, sent_at))| *sent_at < sent_before).map(
            move |(sequence, (item, sent_at))| {
                *sent_at = now;
                (*sequence, item.clone())
            },
        )
    }

    fn schedule_probe(&mut self, now: HarnessTime) {
        let interval = self.round_trip.unwrap_or(INITIAL_ROUND_TRIP) * 2 + MAX_ACK_DELAY;
        let interval = (interval * (1 << self.probe_count)).min(MAX_PROBE_INTERVAL);
        let is_waiting = !self.unacknowledged.is_empty() || !self.is_established;
        self.probe_deadline = is_waiting.then_some(now + interval);
    }
}
