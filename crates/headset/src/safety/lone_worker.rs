//! Raises an emergency for a user who does not respond to a warning, after a fall or a long
//! inactivity.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

const WARNING_DURATION: Duration = Duration::from_secs(15);
/// The bounds of the time between writes of `LoneWorkerRecord::elapsed_s`.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);

/// A restart, which a fall can cause, ends neither the timer nor a warning.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct LoneWorkerRecord {
    #[prost(uint32, optional, tag = 1)]
    pub interval_s: Option<u32>,
    #[prost(bool, tag = 2)]
    pub is_warning: bool,
    /// The holder of a pooled device has set `interval_s`, in place of `device_interval_s`.
    #[prost(bool, tag = 3)]
    is_set_by_holder: bool,
    #[prost(uint32, optional, tag = 4)]
    device_interval_s: Option<u32>,
    /// Of the warning, or else of the inactivity. It is `None` once the user has been active since the
    /// start, because the next start is then probably the user's own.
    #[prost(uint32, optional, tag = 5)]
    elapsed_s: Option<u32>,
}

pub(crate) struct LoneWorkerTimer {
    record: LoneWorkerRecord,
    /// The start of the warning, or else of the inactivity.
    started_at: LocalTime,
    /// The part of it that passed in earlier runs.
    restored_duration: Duration,
}

impl LoneWorkerTimer {
    pub fn new(now: LocalTime, mut record: LoneWorkerRecord) -> Self {
        let elapsed_s = record.elapsed_s.unwrap_or(0);
        record.elapsed_s = (record.is_warning || record.interval_s.is_some()).then_some(elapsed_s);
        Self { record, started_at: now, restored_duration: Duration::from_secs(elapsed_s.into()) }
    }

    fn start_period(&mut self, now: LocalTime) {
        (self.started_at, self.restored_duration) = (now, Duration::ZERO);
        self.record.elapsed_s = self.record.elapsed_s.and(Some(0));
    }

    pub fn get_record(&self) -> LoneWorkerRecord {
        self.record
    }

    /// A running warning continues.
    pub fn set_interval(&mut self, now: LocalTime, interval_s: Option<u32>, is_by_holder: bool) {
        let record = &mut self.record;
        if !std::mem::replace(&mut record.is_set_by_holder, is_by_holder) && is_by_holder {
            record.device_interval_s = record.interval_s;
        }
        if std::mem::replace(&mut record.interval_s, interval_s) != interval_s && !record.is_warning
        {
            self.start_period(now);
        }
    }

    pub fn set_device_interval(&mut self, now: LocalTime, interval_s: Option<u32>) {
        if self.record.is_set_by_holder {
            self.record.device_interval_s = interval_s;
        } else {
            self.set_interval(now, interval_s, false);
        }
    }

    pub fn restore_device_interval(&mut self, now: LocalTime) {
        if self.record.is_set_by_holder {
            self.set_interval(now, self.record.device_interval_s, false);
        }
    }

    /// A press that waited in a queue does not cancel a warning that started after its `time`.
    pub fn record_activity(&mut self, time: LocalTime) {
        if time >= self.started_at {
            (self.record.is_warning, self.record.elapsed_s) = (false, None);
            self.start_period(time);
        }
    }

    /// Like `record_activity`, for a command whose `time` is only a lower bound.
    pub fn record_acknowledgement(&mut self, time: LocalTime) {
        self.record_activity(time.max(self.started_at));
    }

    /// A sensor that repeats its report does not postpone the emergency.
    pub fn start_warning(&mut self, now: LocalTime) {
        if !std::mem::replace(&mut self.record.is_warning, true) {
            self.start_period(now);
        }
    }

    fn get_period(&self) -> Option<Duration> {
        let interval = self.record.interval_s.map(|seconds| Duration::from_secs(seconds.into()));
        self.record.is_warning.then_some(WARNING_DURATION).or(interval)
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let period = self.get_period()?;
        let checkpoint = self.record.elapsed_s.map(|seconds| {
            let elapsed = Duration::from_secs(seconds.into());
            // The interval grows with the run, so that a short one counts too.
            let step = elapsed.saturating_sub(self.restored_duration) / 4;
            elapsed + step.clamp(MIN_CHECKPOINT_INTERVAL, MAX_CHECKPOINT_INTERVAL)
        });
        let due = checkpoint.unwrap_or(period).min(period);
        Some(self.started_at + due.saturating_sub(self.restored_duration))
    }

    /// Returns whether to raise the emergency. Inactivity counts only if `has_wearer`.
    pub fn handle_timeout(&mut self, now: LocalTime, has_wearer: bool) -> bool {
        if self.poll_timeout().is_none_or(|deadline| now < deadline) {
            return false;
        }
        let (elapsed, was_warning) =
            (now - self.started_at + self.restored_duration, self.record.is_warning);
        if Some(elapsed) < self.get_period() {
            self.record.elapsed_s = (has_wearer || was_warning).then_some(elapsed.as_secs() as u32);
            return false;
        }
        self.record.is_warning = has_wearer && !was_warning;
        self.start_period(now);
        was_warning
    }
}
