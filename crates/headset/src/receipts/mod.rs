//! What the headset played and sent, and its alarms, until a recorder has stored them. See
//! `journal/receipts.md`.

mod dating;
mod outbox;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::datagram::Stamp;
use quayvox_protocol::recording::{
    AlarmRecord, ClockOffset, EvidenceLevel, FRAME_MS, Receipt, ReceiptBatch, ReceiptStatus, Span,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, TransportCommand};
use quayvox_routing::{UserId, View};

use self::dating::{ReceiptClock, shift_times};
use self::outbox::Outbox;
use crate::stored_state::StateStore;

/// A receipt is final this long after its last frame. A client detects a lost earpiece sooner.
const BURST_TIMEOUT_MS: i64 = 1400;
/// Receipts leave in a datagram of their own only after this long without speech.
const QUIET_DELAY: Duration = Duration::from_millis(BURST_TIMEOUT_MS as u64 + 100);
/// A frame that started this long before `Headset::set_suspected_faults` may not have been heard whole.
const SUSPICION_WINDOW: Duration = Duration::from_millis(100 + FRAME_MS as u64);
/// Spreads the receipts of a large channel's listeners.
const MAX_JITTER_MS: u32 = 500;
const MIN_SEND_INTERVAL: Duration = Duration::from_secs(5);
/// Final receipts that speech keeps from being sent are stored at this interval.
const STORE_INTERVAL: Duration = Duration::from_secs(2);
/// The records of each kind that wait for the cluster's time, which never comes without recorders.
const MAX_UNDATED_COUNT: usize = 2500;

/// How a frame reached the ear.
#[derive(Clone, Copy, Default)]
pub(crate) struct FrameOutcome {
    pub is_late: bool,
    pub is_inaudible: bool,
    /// When the frame starts in the earpiece; `None` for a frame that the headset sent.
    pub heard_at: Option<LocalTime>,
}

/// Until they enter the outbox, records are on the headset's monotonic clock.
#[derive(Default)]
pub(crate) struct ReceiptLog {
    user: UserId,
    view: Option<Arc<View>>,
    clock: ReceiptClock,
    /// One from each earlier process that never knew the cluster's time.
    undated_batches: VecDeque<ReceiptBatch>,
    is_suspended: bool,
    is_earpiece_lost: bool,
    is_earpiece_suspected: bool,
    /// The audible frames of the latest `SUSPICION_WINDOW`, and when each was heard.
    recent_frames: VecDeque<(LocalTime, Span)>,
    receipts: VecDeque<Receipt>,
    alarms: VecDeque<AlarmRecord>,
    outbox: Outbox,
    jitter: Duration,
    /// The earliest time for a datagram that carries only receipts.
    quiet_at: LocalTime,
    store_at: Option<LocalTime>,
    is_flush_pending: bool,
}

impl ReceiptLog {
    pub fn new(user: UserId, seed: u64, stored: &[ReceiptBatch]) -> Self {
        let random_bits = (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        let jitter = Duration::from_millis((random_bits % MAX_JITTER_MS).into());
        let (undated, dated): (Vec<_>, Vec<_>) =
            stored.iter().cloned().partition(|batch| batch.is_undated);
        Self {
            user,
            outbox: Outbox::new(random_bits, &dated),
            undated_batches: undated.into(),
            jitter,
            ..Self::default()
        }
    }

    pub fn set_wall_clock(&mut self, now: LocalTime, time_ms: i64) {
        (self.clock.started_at, self.clock.wall_offset) =
            (Some(now), ClockOffset::from_sample(now, time_ms));
    }

    pub fn apply_view(&mut self, view: &Arc<View>) {
        (self.user, self.view) = (view.user.id, Some(view.clone()));
    }

    /// Counts a frame that the headset has played, or has sent.
    pub fn record_frame(&mut self, captured_at: LocalTime, stamp: &Stamp, outcome: FrameOutcome) {
        self.quiet_at = self.quiet_at.max(captured_at + QUIET_DELAY + self.jitter);
        let get_channel = |id| self.view.as_ref()?.get_channel(id).map(Arc::as_ref);
        if EvidenceLevel::from_route(&stamp.route, get_channel) == EvidenceLevel::Nothing {
            return;
        }
        let span = Span::from_stamp(stamp, ClockOffset::default().convert_time(captured_at));
        let (user, max_gap) = (self.user.0, (BURST_TIMEOUT_MS / FRAME_MS) as u32);
        let newest = self.receipts.iter().rposition(|receipt| receipt.span.source == span.source);
        let extended = newest.filter(|index| {
            let receipt = &mut self.receipts[*index];
            receipt.user == user && receipt.span.try_extend(&span, max_gap)
        });
        let index = extended.unwrap_or_else(|| {
            let receipt = Receipt { span, user, ..Receipt::default() };
            push_record(&mut self.receipts, receipt, self.clock.time.offset);
            self.receipts.len() - 1
        });
        let receipt = &mut self.receipts[index];
        receipt.played_count += 1;
        receipt.late_count += u32::from(outcome.is_late);
        let is_inaudible = outcome.is_inaudible
            || self.is_earpiece_lost
            || self.is_earpiece_suspected && outcome.heard_at.is_some();
        receipt.inaudible_count += u32::from(is_inaudible);
        if let Some(heard_at) = outcome.heard_at.filter(|_| !is_inaudible) {
            self.recent_frames.retain(|(time, _)| captured_at - *time < SUSPICION_WINDOW);
            self.recent_frames.push_back((heard_at, span));
        }
        self.store_at.get_or_insert(captured_at + STORE_INTERVAL);
        self.is_flush_pending = true;
    }

    /// While the earpiece is suspected, and from its last sign of working, frames count as inaudible.
    pub fn set_earpiece_suspected(&mut self, now: LocalTime, is_suspected: bool) {
        self.is_earpiece_suspected = is_suspected;
        if !is_suspected {
            return;
        }
        for (_, span) in
            self.recent_frames.drain(..).filter(|(time, _)| now - *time < SUSPICION_WINDOW)
        {
            let has_frame = |receipt: &&mut Receipt| {
                receipt.span.source == span.source
                    && span.first_sequence.wrapping_sub(receipt.span.first_sequence)
                        < receipt.span.frame_count
            };
            if let Some(receipt) = self.receipts.iter_mut().rfind(has_frame) {
                receipt.inaudible_count = (receipt.inaudible_count + 1).min(receipt.played_count);
            }
        }
    }

    /// `subject` is the member who dropped out, or who raised the emergency.
    pub fn record_alarm(
        &mut self,
        now: LocalTime,
        cue: Cue,
        is_active: bool,
        subject: Option<UserId>,
    ) {
        if cue == Cue::EarpieceLost {
            self.is_earpiece_lost = is_active;
            let failed_after_ms = ClockOffset::default().convert_time(now) - BURST_TIMEOUT_MS;
            for receipt in self.receipts.iter_mut().filter(|_| is_active) {
                let count = (receipt.span.get_end_ms() - failed_after_ms).max(0) / FRAME_MS;
                receipt.inaudible_count =
                    (receipt.inaudible_count + count as u32).min(receipt.played_count);
            }
        }
        let alarm = AlarmRecord {
            time_ms: ClockOffset::default().convert_time(now),
            user: self.user.0,
            headset: 0,
            cue: format!("{cue:?}"),
            is_active,
            subject: subject.unwrap_or_default().0,
            is_time_estimated: false,
        };
        // The cause of an alarm names its subject at the same instant at which the alarm starts.
        let is_same = |last: &&mut AlarmRecord| {
            (last.time_ms, &last.cue, last.is_active) == (alarm.time_ms, &alarm.cue, is_active)
                && last.subject.min(alarm.subject) == 0
        };
        match self.alarms.back_mut().filter(is_same) {
            Some(last) => last.subject = last.subject.max(alarm.subject),
            None => push_record(&mut self.alarms, alarm, self.clock.time.offset),
        }
        if !std::mem::replace(&mut self.is_flush_pending, true) {
            self.quiet_at = self.quiet_at.max(now + self.jitter);
        }
    }

    pub fn handle_status(
        &mut self,
        now: LocalTime,
        status: &ReceiptStatus,
        store: &mut StateStore,
    ) {
        self.clock.record_sample(now, status.time_ms);
        for mut batch in self.undated_batches.drain(..) {
            self.clock.date_batch(now, &mut batch);
            self.outbox.add_records(batch);
        }
        self.is_suspended = status.is_suspended;
        self.outbox.remove_stored(&status.stored_ids, store);
        self.is_flush_pending |= self.outbox.has_unsent_batch();
        self.quiet_at = self.quiet_at.max(now + self.jitter);
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let timeout = self.store_at.map_or(self.quiet_at, |time| time.min(self.quiet_at));
        (self.is_flush_pending && self.clock.time.offset.is_some()).then_some(timeout)
    }

    /// `primary` is `None` while the link is down or congested. Receipts are then stored instead.
    pub fn handle_timeout(
        &mut self,
        now: LocalTime,
        primary: Option<ConnectionId>,
        store: &mut StateStore,
        commands: &mut VecDeque<TransportCommand>,
    ) {
        self.seal_records(now);
        if now < self.quiet_at {
            if self.outbox.has_unsent_batch() {
                self.outbox.store_batches(store);
                self.is_flush_pending = true;
            }
            // Limits the rate at which the flash memory is written while batches accumulate.
            let factor = self.outbox.count_batches().div_ceil(4).max(1);
            self.store_at = Some(now + STORE_INTERVAL * factor as u32);
            return;
        }
        self.store_at = None;
        let primary = primary.filter(|_| !self.is_suspended);
        match primary {
            Some(connection) => {
                self.outbox.send_batches(now, connection, true, commands);
                self.quiet_at = now + MIN_SEND_INTERVAL;
            }
            None => {
                self.outbox.store_batches(store);
                // Limits the rate at which the flash memory is written.
                self.quiet_at = now + QUIET_DELAY * self.outbox.count_batches().max(1) as u32;
            }
        }
        self.is_flush_pending |= primary.is_some() && self.outbox.has_unsent_batch();
    }

    /// Adds receipts to the datagram of the statistics that were just queued for `connection`.
    pub fn send_with_statistics(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        store: &mut StateStore,
        commands: &mut VecDeque<TransportCommand>,
    ) {
        if self.clock.time.offset.is_some() && !self.is_suspended {
            self.seal_records(now);
            if self.outbox.has_overdue_batch(now) {
                self.outbox.store_batches(store);
            }
            self.outbox.send_batches(now, connection, now >= self.quiet_at, commands);
        }
    }

    /// Stores all unconfirmed records, before a power-off.
    pub fn store_records(&mut self, now: LocalTime, store: &mut StateStore) {
        self.seal_records(now + QUIET_DELAY);
        self.outbox.store_batches(store);
        let mut batches = self.undated_batches.clone();
        if self.clock.time.offset.is_none() && !(self.receipts.is_empty() && self.alarms.is_empty())
        {
            let (receipts, alarms) = (self.receipts.clone().into(), self.alarms.clone().into());
            let mut batch = ReceiptBatch { id: 0, receipts, alarms, is_undated: true };
            shift_times(&mut batch, self.clock.wall_offset.0);
            batches.push_back(batch);
        }
        let mut free_counts = [MAX_UNDATED_COUNT; 2];
        for batch in batches.iter_mut().rev() {
            keep_newest(&mut batch.receipts, &mut free_counts[0]);
            keep_newest(&mut batch.alarms, &mut free_counts[1]);
        }
        batches.retain(|batch| !(batch.receipts.is_empty() && batch.alarms.is_empty()));
        if !batches.is_empty() {
            store.edit_record(|record| record.receipts.extend(batches));
        }
    }

    /// Moves the alarms, and the receipts of bursts that have ended at `now`, to the outbox.
    fn seal_records(&mut self, now: LocalTime) {
        let Some(ClockOffset(offset_ms)) = self.clock.time.offset else { return };
        let ended_before_ms = ClockOffset::default().convert_time(now) - BURST_TIMEOUT_MS;
        self.receipts.retain(|receipt| {
            let has_ended = receipt.span.get_end_ms() <= ended_before_ms;
            if has_ended {
                let span = Span {
                    time_ms: receipt.span.time_ms.saturating_add(offset_ms),
                    ..receipt.span
                };
                self.outbox.get_open_batch().receipts.push(Receipt { span, ..*receipt });
            }
            !has_ended
        });
        for alarm in self.alarms.drain(..) {
            let time_ms = alarm.time_ms.saturating_add(offset_ms);
            self.outbox.get_open_batch().alarms.push(AlarmRecord { time_ms, ..alarm });
        }
        self.is_flush_pending = !self.receipts.is_empty();
    }
}

impl crate::Headset {
    /// States the host's Unix time, at the start. It need not be right: it measures the time since
    /// receipts that the previous process stored before it knew the cluster's time, and since an
    /// emergency that it could not deliver.
    pub fn set_wall_clock(&mut self, now: LocalTime, time_ms: i64) {
        self.outputs.receipts.set_wall_clock(now, time_ms);
        self.emergencies.set_wall_clock(now, time_ms);
    }
}

fn keep_newest<T>(records: &mut Vec<T>, free_count: &mut usize) {
    records.drain(..records.len().saturating_sub(*free_count));
    *free_count -= records.len();
}

fn push_record<T>(records: &mut VecDeque<T>, record: T, clock_offset: Option<ClockOffset>) {
    if clock_offset.is_none() && records.len() == MAX_UNDATED_COUNT {
        records.pop_front();
    }
    records.push_back(record);
}
