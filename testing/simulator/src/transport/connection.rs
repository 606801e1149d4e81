//! Retransmission and reordering for one end of one connection.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use quayvox_harness::HarnessTime;
use quayvox_protocol::best_effort::BestEffortWindow;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transfer::{MessageClass, TransferPiece, TransferQueue};
use quayvox_protocol::transport::{CONNECT_TIMEOUT, Identity};

use super::stream::{Chunk, CongestionWindow, Item, SendQueue};

const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(30);
const MAX_ACK_DELAY: Duration = Duration::from_millis(5);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// How long a peer may leave data unacknowledged.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub struct Acknowledgement {
    sequence: u64,
    /// Of the acknowledged transmission.
    sent_at: HarnessTime,
    /// Each chunk with a lower sequence number has arrived too.
    contiguous_count: u64,
}

pub struct Connection {
    pub address: SocketAddr,
    /// Set at the initiator until the handshake completes.
    pub dialed_peer: Option<Identity>,
    pub is_established: bool,
    pub best_effort: BestEffortWindow,
    next_send_sequence: u64,
    pub received_fragments: Vec<u8>,
    transfers: TransferQueue,
    unsent: SendQueue,
    window: CongestionWindow,
    unacknowledged: BTreeMap<u64, (Chunk, HarnessTime)>,
    next_receive_sequence: u64,
    reordered: BTreeMap<u64, Chunk>,
    round_trip: Option<Duration>,
    round_trip_deviation: Duration,
    probe_count: u32,
    probe_deadline: Option<HarnessTime>,
    /// `probe_deadline` is that of the transport's probe, which precedes QUIC's own timeout.
    is_probe_added: bool,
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
            best_effort: BestEffortWindow::new(convert_to_local(now)),
            next_send_sequence: 0,
            received_fragments: Vec::new(),
            transfers: TransferQueue::default(),
            unsent: SendQueue::default(),
            window: CongestionWindow::new(),
            unacknowledged: BTreeMap::new(),
            next_receive_sequence: 0,
            reordered: BTreeMap::new(),
            round_trip: None,
            round_trip_deviation: Duration::ZERO,
            probe_count: 0,
            probe_deadline: None,
            is_probe_added: false,
            progressed_at: now,
            newest_sent_at: HarnessTime(0),
        }
    }

    pub fn queue_item(&mut self, item: Item) {
        self.unsent.push_item(item);
    }

    pub fn queue_paced_message(&mut self, message: Bytes, class: MessageClass) {
        if let Some(message) = self.transfers.push_message(message, class) {
            self.queue_item(Item::Message(message));
        }
    }

    /// Returns the new chunks that the congestion window allows, with their sequence numbers.
    pub fn send_chunks(&mut self, now: HarnessTime) -> Vec<(u64, Chunk)> {
        while let Some(piece) = self.transfers.poll_piece(convert_to_local(now)) {
            self.queue_item(match piece {
                TransferPiece::Message(message) => Item::Message(message),
                TransferPiece::Fragment { data, is_last } => Item::Fragment { data, is_last },
            });
        }
        let mut chunks = Vec::new();
        while !self.window.is_full()
            && let Some(chunk) = self.unsent.pop_chunk()
        {
            self.window.bytes_in_flight += chunk.byte_count;
            self.unacknowledged.insert(self.next_send_sequence, (chunk.clone(), now));
            chunks.push((self.next_send_sequence, chunk));
            self.next_send_sequence += 1;
        }
        if self.probe_deadline.is_none() {
            self.progressed_at = now;
            self.schedule_probe(now);
        }
        chunks
    }

    /// Follows the peer to the source address of its newest segment.
    pub fn update_address(&mut self, source: SocketAddr, sent_at: HarnessTime) {
        if sent_at > self.newest_sent_at {
            if source != self.address {
                self.best_effort.record_migration(convert_to_local(sent_at));
            }
            (self.address, self.newest_sent_at) = (source, sent_at);
        }
    }

    /// Returns the acknowledgement, and the items that are now complete and in order.
    pub fn receive_chunk(
        &mut self,
        sequence: u64,
        sent_at: HarnessTime,
        chunk: Chunk,
    ) -> (Acknowledgement, Vec<Item>) {
        if sequence >= self.next_receive_sequence {
            self.reordered.insert(sequence, chunk);
        }
        let mut items = Vec::new();
        while let Some(chunk) = self.reordered.remove(&self.next_receive_sequence) {
            items.extend(chunk.items);
            self.next_receive_sequence += 1;
        }
        (Acknowledgement { sequence, sent_at, contiguous_count: self.next_receive_sequence }, items)
    }

    /// Returns the chunks that the acknowledgement of a later transmission shows to be lost, then new ones.
    pub fn receive_ack(
        &mut self,
        now: HarnessTime,
        acknowledgement: Acknowledgement,
    ) -> Vec<(u64, Chunk)> {
        let Acknowledgement { sequence, sent_at, contiguous_count } = acknowledgement;
        let newest = self.unacknowledged.remove(&sequence);
        let earlier =
            self.unacknowledged.extract_if(..contiguous_count, |_, _| true).map(|(_, entry)| entry);
        let byte_count: usize = earlier.chain(newest).map(|(chunk, _)| chunk.byte_count).sum();
        if byte_count == 0 {
            return Vec::new();
        }
        self.transfers.record_acknowledgement(
            convert_to_local(now),
            convert_to_local(sent_at),
            byte_count,
        );
        let sample = now - sent_at;
        self.window.handle_acknowledgement(byte_count, sample);
        self.round_trip_deviation = self
            .round_trip
            .map_or(sample / 2, |time| (self.round_trip_deviation * 3 + time.abs_diff(sample)) / 4);
        self.round_trip = Some((self.round_trip.unwrap_or(sample) * 7 + sample) / 8);
        (self.progressed_at, self.probe_count) = (now, 0);
        self.schedule_probe(now);
        let mut chunks = Vec::new();
        for (sequence, chunk, lost_at) in
            Vec::from_iter(self.retransmit_chunks(now, ..sequence, sent_at - sample / 8))
        {
            self.window.handle_loss(now, lost_at);
            self.transfers.record_loss(convert_to_local(now), convert_to_local(lost_at), 1);
            chunks.push((sequence, chunk));
        }
        chunks.extend(self.send_chunks(now));
        chunks
    }

    pub fn get_deadline(&self) -> Option<HarnessTime> {
        let pacing_deadline = self
            .transfers
            .poll_timeout()
            .map(|time| HarnessTime(0) + (time - LocalTime::MIN_START));
        self.probe_deadline
            .map(|time| time.min(self.get_expiry()))
            .into_iter()
            .chain(pacing_deadline)
            .min()
    }

    pub fn get_expiry(&self) -> HarnessTime {
        self.progressed_at + if self.is_established { DEAD_PEER_TIMEOUT } else { CONNECT_TIMEOUT }
    }

    /// Returns the chunks to send at the deadline: probes, or the next of a bulk message.
    pub fn handle_timeout(&mut self, now: HarnessTime) -> Vec<(u64, Chunk)> {
        if self.probe_deadline.is_none_or(|deadline| deadline > now) {
            return self.send_chunks(now);
        }
        if self.is_probe_added {
            self.best_effort.record_probe();
        }
        self.probe_count = (self.probe_count + 1).min(8);
        self.schedule_probe(now);
        self.retransmit_chunks(now, ..u64::MAX, now)
            .take(2)
            .map(|(sequence, chunk, _)| (sequence, chunk))
            .collect()
    }

    /// Each element also has the time of the chunk's previous transmission.
    fn retransmit_chunks(
        &mut self,
        now: HarnessTime,
        sequences: std::ops::RangeTo<u64>,
        sent_before: HarnessTime,
    ) -> impl Iterator<Item = (u64, Chunk, HarnessTime)> {
        let entries = self.unacknowledged.range_mut(sequences);
        entries.filter(move |(_, (_, sent_at))| *sent_at < sent_before).map(
            move |(sequence, (chunk, sent_at))| {
                (*sequence, chunk.clone(), std::mem::replace(sent_at, now))
            },
        )
    }

    fn schedule_probe(&mut self, now: HarnessTime) {
        let timeout = self.round_trip.map_or(INITIAL_ROUND_TRIP * 3, |time| {
            time + self.round_trip_deviation * 4 + MAX_ACK_DELAY
        });
        let mut interval = timeout * (1 << self.probe_count);
        // The real transport adds probes to QUIC's backoff, but not in an answered handshake.
        if self.is_established || self.dialed_peer.is_some() && self.round_trip.is_none() {
            interval =
                interval.min(MAX_PROBE_INTERVAL.max(self.round_trip.unwrap_or_default() * 4));
        }
        self.is_probe_added = interval < timeout * (1 << self.probe_count);
        let is_waiting = !self.unacknowledged.is_empty() || !self.is_established;
        self.probe_deadline = is_waiting.then_some(now + interval);
    }
}

pub fn convert_to_local(time: HarnessTime) -> LocalTime {
    LocalTime::MIN_START + Duration::from_micros(time.0)
}
