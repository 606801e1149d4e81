//! Numbers a relay's evidence in batches, and keeps each until its recorders have stored it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use prost::Message;
use quayvox_protocol::access::RelayMessage;
use quayvox_protocol::datagram::Delivery;
use quayvox_protocol::recording::{
    Batch, ClockOffset, Coverage, Evidence, EvidenceLevel, FromRecorder, ReceiptBatch,
    ReceiptStatus, RevisionRecord, RunBuilder, Span, ToRecorder,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_routing::{HeadsetId, NodeId, Revision, Snapshot, UserId, UserKind};

use super::burst_offsets::BurstOffsets;
use super::feed_clock::FeedClock;
use super::presence_log::{PresenceLog, SessionPresence};
use super::recorder_link::RecorderLink;
use crate::rate_limit::RateLimiter;
use crate::worker::StoredFrame;

/// About 90 s of 100 recorded talkers. Past it the oldest batch is dropped, and becomes a hole.
const MAX_BACKLOG_SIZE: u64 = 32 << 20;
/// An hour of batches.
const MAX_BACKLOG_LENGTH: usize = 14_400;
/// The bytes that a recorder may have received and not stored. It bounds the memory of both ends.
const WINDOW_SIZE: u64 = 2 << 20;
/// A recorder that is this many batches behind, or 15 s, gets no more receipts.
const MAX_LAG: u64 = 60;
const MAX_STORED_ID_COUNT: usize = 32;

struct QueuedBatch {
    number: u64,
    /// The size of all earlier batches.
    start_offset: u64,
    evidence: Bytes,
    /// Fixed at the first transmission, so that both recorders store the same times.
    clock_offset: Option<ClockOffset>,
    receipt_ids: Vec<(ConnectionId, u32)>,
}

#[derive(Default)]
struct ReceiptSender {
    limiter: RateLimiter<1, 8>,
    stored_ids: Vec<u32>,
}

#[derive(Default)]
pub(crate) struct RecorderFeed {
    relay: NodeId,
    incarnation: u64,
    links: BTreeMap<NodeId, RecorderLink>,
    clock: FeedClock,
    burst_offsets: BurstOffsets,
    presence: PresenceLog,
    senders: BTreeMap<ConnectionId, ReceiptSender>,
    /// The contents of the next batch.
    runs: RunBuilder,
    evidence: Evidence,
    receipt_ids: Vec<(ConnectionId, u32)>,
    sealed_at: LocalTime,
    sealed_count: u64,
    sealed_size: u64,
    backlog: VecDeque<QueuedBatch>,
    commands: VecDeque<TransportCommand>,
}

impl RecorderFeed {
    pub fn new(relay: NodeId, incarnation: u64, now: LocalTime) -> Self {
        Self { relay, incarnation, sealed_at: now, ..Self::default() }
    }

    pub fn set_wall_clock(&mut self, now: LocalTime, time_ms: i64) {
        self.clock.host_offsets.insert(self.relay, ClockOffset::from_sample(now, time_ms));
    }

    pub fn poll_transport(&mut self) -> Option<TransportCommand> {
        self.commands.pop_front()
    }

    pub fn add_frames(&mut self, now: LocalTime, frames: &[(StoredFrame, EvidenceLevel)]) {
        for (frame, level) in frames {
            let time_ms = ClockOffset::default().convert_time(frame.capture.estimate);
            let payload = frame.as_frame(now, Delivery::First).payload;
            let payload = if *level == EvidenceLevel::Audio { payload } else { &[] };
            self.runs.push_frame(Span::from_stamp(&frame.stamp, time_ms), payload);
        }
    }

    /// Drops a batch that exceeds the headset's rate, which then repeats it.
    pub fn add_receipts(
        &mut self,
        now: LocalTime,
        (connection, user, headset): (ConnectionId, UserId, HeadsetId),
        mut batch: ReceiptBatch,
        snapshot: Option<&Snapshot>,
    ) {
        if self.is_suspended()
            || batch.encoded_len() > ReceiptBatch::MAX_SIZE
            || !self.senders.entry(connection).or_default().limiter.try_acquire(now)
        {
            return;
        }
        // A pooled device may still hold the receipts of its previous holder.
        let is_pooled = (snapshot.and_then(|snapshot| snapshot.users.get(&user)))
            .is_some_and(|user| user.kind == UserKind::Device || user.device.is_some());
        batch.receipts.retain(|receipt| is_pooled || receipt.user == user.0);
        batch.alarms.retain(|alarm| is_pooled || alarm.user == user.0);
        batch.receipts.iter_mut().for_each(|receipt| receipt.headset = headset.0);
        batch.alarms.iter_mut().for_each(|alarm| alarm.headset = headset.0);
        self.evidence.receipts.extend(batch.receipts);
        self.evidence.alarms.extend(batch.alarms);
        self.receipt_ids.push((connection, batch.id));
    }

    /// Sends a headset nothing in a cluster without recorders, and until the time is known.
    pub fn send_status(&mut self, now: LocalTime, connection: ConnectionId) {
        let Some(clock_offset) = self.clock.time.offset else { return };
        let sender = self.senders.get_mut(&connection);
        let status = RelayMessage::ReceiptStatus(ReceiptStatus {
            time_ms: clock_offset.convert_time(now),
            stored_ids: sender.map_or(Vec::new(), |sender| std::mem::take(&mut sender.stored_ids)),
            is_suspended: self.is_suspended(),
        });
        self.commands
            .push_back(TransportCommand::Send { connection, message: status.into_bytes() });
    }

    fn is_suspended(&self) -> bool {
        self.links.values().all(|link| link.stored_number + MAX_LAG < self.sealed_count)
    }

    pub fn remove_headset(&mut self, connection: ConnectionId) {
        self.senders.remove(&connection);
    }

    /// Seals and sends one batch.
    pub fn run_maintenance(
        &mut self,
        now: LocalTime,
        Snapshot { topology, revision, .. }: &Snapshot,
        sessions: impl Iterator<Item = SessionPresence>,
    ) {
        let recorders = topology.select_recorders(self.relay);
        let is_replaced = |id: &NodeId, _: &mut _| recorders.iter().all(|node| node.id != *id);
        for (_, link) in self.links.extract_if(.., is_replaced) {
            let close = link.connection.map(|connection| TransportCommand::Close { connection });
            self.commands.extend(close);
        }
        if recorders.is_empty() {
            let (commands, sealed_count) = (std::mem::take(&mut self.commands), self.sealed_count);
            let host_offsets = std::mem::take(&mut self.clock.host_offsets);
            *self = Self { commands, sealed_count, ..Self::new(self.relay, self.incarnation, now) };
            self.clock.host_offsets = host_offsets;
            return;
        }
        let site = topology.nodes.get(&self.relay).map(|relay| relay.site);
        for recorder in recorders {
            let link = self.links.entry(recorder.id).or_default();
            link.is_remote = Some(recorder.site) != site;
            link.maintain_connection(now, recorder, &mut self.commands);
        }
        self.seal_batch(now, *revision, sessions);
        self.send_batches();
    }

    /// Returns `event` unless it belongs to a recorder's connection.
    pub fn filter_event(
        &mut self,
        now: LocalTime,
        event: TransportEvent,
    ) -> Option<TransportEvent> {
        let find_recorder = |connection| {
            let mut links = self.links.iter();
            links.find(|(_, link)| link.connection == Some(connection)).map(|(node, _)| *node)
        };
        match &event {
            &TransportEvent::Connected { connection, peer: Identity::Recorder(node), .. } => {
                match self.links.get_mut(&node).filter(|link| link.connection.is_none()) {
                    Some(link) => link.set_connection(now, Some(connection)),
                    None => self.commands.push_back(TransportCommand::Close { connection }),
                }
            }
            TransportEvent::Message { connection, message }
                if let Some(node) = find_recorder(*connection) =>
            {
                self.handle_message(now, node, message)
            }
            TransportEvent::Closed { connection }
                if let Some(node) = find_recorder(*connection) =>
            {
                self.links.entry(node).or_default().set_connection(now, None)
            }
            _ => return Some(event),
        }
        None
    }

    fn handle_message(&mut self, now: LocalTime, node: NodeId, message: &[u8]) {
        let link = self.links.entry(node).or_default();
        link.heard_at = now;
        match FromRecorder::decode(message) {
            Ok(FromRecorder::ClockReply(reply)) => self.clock.handle_reply(now, node, reply),
            Ok(FromRecorder::Stored(number)) => {
                link.stored_number = number.clamp(link.stored_number, link.sent_number);
                let number = link.stored_number;
                self.confirm_receipts(number);
            }
            _ => {}
        }
        self.send_batches();
    }

    fn confirm_receipts(&mut self, stored_number: u64) {
        let batches = self.backlog.iter_mut().take_while(|batch| batch.number <= stored_number);
        for (connection, id) in batches.flat_map(|batch| batch.receipt_ids.drain(..)) {
            if let Some(sender) = self.senders.get_mut(&connection)
                && sender.stored_ids.len() < MAX_STORED_ID_COUNT
            {
                sender.stored_ids.push(id);
            }
        }
    }

    fn seal_batch(
        &mut self,
        now: LocalTime,
        revision: Revision,
        sessions: impl Iterator<Item = SessionPresence>,
    ) {
        let interval = [std::mem::replace(&mut self.sealed_at, now), now];
        let [from_ms, until_ms] = interval.map(|time| ClockOffset::default().convert_time(time));
        self.sealed_count += 1;
        let coverage = vec![Coverage {
            relay: self.relay.0,
            incarnation: self.incarnation,
            first_number: self.sealed_count,
            last_number: self.sealed_count,
            from_ms,
            until_ms,
            presence: self.presence.collect_records(until_ms, sessions),
            revisions: vec![RevisionRecord { revision: revision.into(), since_ms: until_ms }],
            late_minutes: Vec::new(),
        }];
        let runs = self.runs.take_runs();
        let evidence = Evidence { runs, coverage, ..std::mem::take(&mut self.evidence) };
        let batch = QueuedBatch {
            number: self.sealed_count,
            start_offset: self.sealed_size,
            evidence: evidence.encode_to_vec().into(),
            clock_offset: None,
            receipt_ids: std::mem::take(&mut self.receipt_ids),
        };
        self.sealed_size += batch.evidence.len() as u64;
        self.backlog.push_back(batch);
        let stored_number = self.links.values().map(|link| link.stored_number).min();
        while let Some(oldest) = self.backlog.front()
            && (Some(oldest.number) <= stored_number
                || self.sealed_size - oldest.start_offset > MAX_BACKLOG_SIZE
                || self.backlog.len() > MAX_BACKLOG_LENGTH)
        {
            self.backlog.pop_front();
        }
    }

    fn send_batches(&mut self) {
        let Some(clock_offset) = self.clock.time.offset else { return };
        for link in self.links.values_mut() {
            let Some(connection) = link.connection else { continue };
            let [unstored_index, unsent_index] = [link.stored_number, link.sent_number]
                .map(|number| self.backlog.partition_point(|batch| batch.number <= number));
            let Some(unstored) = self.backlog.get(unstored_index) else { continue };
            let window_end = unstored.start_offset + WINDOW_SIZE;
            let unsent = self.backlog.range_mut(unsent_index..);
            for batch in unsent.take_while(|batch| batch.start_offset < window_end) {
                link.sent_number = batch.number;
                if batch.clock_offset.is_none() {
                    self.burst_offsets.adjust_runs(&mut batch.evidence, clock_offset);
                }
                let message = ToRecorder::Batch(Batch {
                    number: batch.number,
                    clock_offset_ms: batch.clock_offset.get_or_insert(clock_offset).0,
                    evidence: batch.evidence.clone(),
                })
                .into_bytes();
                self.commands.push_back(if link.is_remote {
                    TransportCommand::SendBulk { connection, message }
                } else {
                    TransportCommand::Send { connection, message }
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends each frame in its own batch, with the given offset. Returns the times that are stored.
    fn collect_stored_times(frames: &[(Span, i64)]) -> Vec<i64> {
        let now = LocalTime::MIN_START;
        let mut feed = RecorderFeed::new(NodeId(0), 1, now);
        feed.links.entry(NodeId(1)).or_default().connection = Some(ConnectionId(1));
        Vec::from_iter(frames.iter().map(|&(span, offset_ms)| {
            feed.runs.push_frame(span, &[1]);
            feed.seal_batch(now, Revision::default(), std::iter::empty());
            feed.clock.time.offset = Some(ClockOffset(offset_ms));
            feed.send_batches();
            let Some(TransportCommand::Send { message, .. }) = feed.poll_transport() else {
                panic!("expected a message");
            };
            let Ok(ToRecorder::Batch(batch)) = ToRecorder::decode(&message[..]) else {
                panic!("expected a batch");
            };
            Evidence::decode(batch.evidence).unwrap().runs[0].span.time_ms + batch.clock_offset_ms
        }))
    }

    #[test]
    fn a_small_clock_step_applies_from_the_next_burst() {
        let time_ms = ClockOffset::default().convert_time(LocalTime::MIN_START);
        let first = Span { frame_count: 1, time_ms, ..Span::default() };
        let frames = [
            (first, 0),
            (first.get_frame(1), 800),
            (first.get_frame(300), 800),
            (Span { burst_index: 1, ..first.get_frame(400) }, 800),
            (Span { burst_index: 2, ..first.get_frame(401) }, 90_000),
        ];
        let expected = [0, 20, 6000, 8800, 98_020].map(|elapsed_ms| time_ms + elapsed_ms);
        assert_eq!(collect_stored_times(&frames), expected);
    }
}
