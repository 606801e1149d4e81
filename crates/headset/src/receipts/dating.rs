//! The cluster's time on a headset, and the times of records from before it was known.

use std::time::Duration;

use quayvox_protocol::recording::{ClockOffset, ReceiptBatch};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::time_estimator::TimeEstimator;

/// A wall clock that has advanced more across a restart was set meanwhile.
const MAX_DOWNTIME_MS: i64 = 365 * 86_400_000;

#[derive(Default)]
pub(super) struct ReceiptClock {
    /// It has no offset until a relay with a recorder has sent the time.
    pub time: TimeEstimator<()>,
    /// The offset of the host's wall clock, which measures only the time across a restart.
    pub wall_offset: ClockOffset,
    pub started_at: Option<LocalTime>,
}

impl ReceiptClock {
    pub fn record_sample(&mut self, now: LocalTime, time_ms: i64) {
        self.time.record_one_way_sample(now, (), time_ms);
        self.time.update_estimate(now, Duration::ZERO);
    }

    /// Converts the times of `batch`, which an earlier process stored undated, to the cluster's.
    pub fn date_batch(&self, now: LocalTime, batch: &mut ReceiptBatch) {
        let started_at = self.started_at.unwrap_or(now);
        let wall_start_ms = self.wall_offset.convert_time(started_at);
        let newest_ms = iter_times(batch).map(|time_ms| *time_ms).max().unwrap_or(wall_start_ms);
        // A wall clock that was reset or set measures nothing, so the restart counts as immediate.
        let is_continuous = (0..MAX_DOWNTIME_MS).contains(&wall_start_ms.saturating_sub(newest_ms));
        let start_ms = self.time.offset.unwrap_or_default().convert_time(started_at);
        shift_times(
            batch,
            start_ms.saturating_sub(if is_continuous { wall_start_ms } else { newest_ms }),
        );
        batch.receipts.iter_mut().for_each(|receipt| receipt.is_time_estimated = true);
        batch.alarms.iter_mut().for_each(|alarm| alarm.is_time_estimated = true);
    }
}

pub(super) fn shift_times(batch: &mut ReceiptBatch, offset_ms: i64) {
    iter_times(batch).for_each(|time_ms| *time_ms = time_ms.saturating_add(offset_ms));
}

fn iter_times(batch: &mut ReceiptBatch) -> impl Iterator<Item = &mut i64> {
    let receipt_times = batch.receipts.iter_mut().map(|receipt| &mut receipt.span.time_ms);
    receipt_times.chain(batch.alarms.iter_mut().map(|alarm| &mut alarm.time_ms))
}
