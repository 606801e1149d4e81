//! Batches of receipts that no recorder has confirmed yet.

use std::collections::VecDeque;
use std::time::Duration;

use prost::Message;
use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::recording::ReceiptBatch;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, TransportCommand};

use crate::stored_state::StateStore;

/// Exceeds the encoded size of a receipt, and of an alarm.
const MAX_RECORD_SIZE: usize = 100;
/// About 2,500 receipts. Past it the oldest batch is dropped.
const MAX_BATCH_COUNT: usize = 128;
/// A confirmation comes with the reply to the next statistics, or to those after them.
const RETRY_INTERVAL: Duration = Duration::from_secs(25);
/// Stays below the relay's limit of one batch a second.
const MAX_SENT_BATCH_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Outbox {
    /// Each batch, and where and when it was last sent.
    batches: VecDeque<(ReceiptBatch, Option<(ConnectionId, LocalTime)>)>,
    next_id: u32,
}

impl Outbox {
    pub fn new(first_id: u32, stored: &[ReceiptBatch]) -> Self {
        let batches = stored.iter().map(|batch| (batch.clone(), None)).collect();
        Self { batches, next_id: first_id }
    }

    /// Returns an unsent batch with room for one record.
    pub fn get_open_batch(&mut self) -> &mut ReceiptBatch {
        let is_open = self.batches.back().is_some_and(|(batch, sent)| {
            sent.is_none() && batch.encoded_len() + MAX_RECORD_SIZE <= ReceiptBatch::MAX_SIZE
        });
        if !is_open {
            if self.batches.len() >= MAX_BATCH_COUNT {
                self.batches.pop_front();
            }
            self.next_id = self.next_id.wrapping_add(1);
            self.batches.push_back((ReceiptBatch { id: self.next_id, ..Default::default() }, None));
        }
        &mut self.batches.back_mut().expect("a batch is open").0
    }

    pub fn count_batches(&self) -> usize {
        self.batches.len()
    }

    pub fn has_unsent_batch(&self) -> bool {
        self.batches.iter().any(|(_, sent)| sent.is_none())
    }

    pub fn has_overdue_batch(&self, now: LocalTime) -> bool {
        self.batches
            .iter()
            .flat_map(|(_, sent)| sent)
            .any(|(_, time)| now >= *time + RETRY_INTERVAL)
    }

    /// Sends one batch during speech, unless speech has lasted until the outbox is half full.
    pub fn send_batches(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        is_quiet: bool,
        commands: &mut VecDeque<TransportCommand>,
    ) {
        self.requeue_batches(|(sent_on, time)| {
            sent_on != connection || now >= time + RETRY_INTERVAL
        });
        let is_urgent = self.batches.len() > MAX_BATCH_COUNT / 2;
        let count = if is_quiet || is_urgent { MAX_SENT_BATCH_COUNT } else { 1 };
        for (batch, sent) in self.batches.iter_mut().filter(|(_, sent)| sent.is_none()).take(count)
        {
            *sent = Some((connection, now));
            let message = HeadsetMessage::Receipts(batch.clone()).into_bytes();
            commands.push_back(TransportCommand::Send { connection, message });
        }
    }

    /// Packs the records of the batches whose transmission `has_failed` into full, unsent batches.
    fn requeue_batches(&mut self, has_failed: impl Fn((ConnectionId, LocalTime)) -> bool) {
        let failed: VecDeque<_>;
        (failed, self.batches) =
            self.batches.drain(..).partition(|(_, sent)| sent.is_some_and(&has_failed));
        failed.into_iter().for_each(|(batch, _)| self.add_records(batch));
    }

    pub fn add_records(&mut self, ReceiptBatch { receipts, alarms, .. }: ReceiptBatch) {
        receipts.into_iter().for_each(|receipt| self.get_open_batch().receipts.push(receipt));
        alarms.into_iter().for_each(|alarm| self.get_open_batch().alarms.push(alarm));
    }

    pub fn remove_stored(&mut self, ids: &[u32], store: &mut StateStore) {
        self.batches.retain(|(batch, _)| !ids.contains(&batch.id));
        if !ids.is_empty() && !store.get_record().receipts.is_empty() {
            self.store_batches(store);
        }
    }

    pub fn store_batches(&self, store: &mut StateStore) {
        let batches = self.batches.iter().map(|(batch, _)| batch);
        if !batches.clone().eq(&store.get_record().receipts) {
            store.edit_record(|record| record.receipts = batches.cloned().collect());
        }
    }
}
