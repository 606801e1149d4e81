//! Raises an emergency for a user who does not respond to a warning, after a fall or a long
//! inactivity.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

const WARNING_DURATION: Duration = Duration::from_secs(15);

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
}

pub(crate) struct LoneWorkerTimer {
    record: LoneWorkerRecord,
    /// The start of the warning, or else of the inactivity.
    started_at: LocalTime,
}

impl LoneWorkerTimer {
    pub fn new(now: LocalTime, record: LoneWorkerRecord) -> Self {
        Self { record, started_at: now }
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
            self.started_at = now;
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
            (self.record.is_warning, self.started_at) = (false, time);
        }
    }

    /// Like `record_activity`, for a command whose `time` is only a lower bound.
    pub fn record_acknowledgement(&mut self, time: LocalTime) {
        self.record_activity(time.max(self.started_at));
    }

    /// A sensor that repeats its report does not postpone the emergency.
    pub fn start_warning(&mut self, now: LocalTime) {
        if !std::mem::replace(&mut self.record.is_warning, true) {
            self.started_at = now;
        }
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let interval = self.record.interval_s.map(|seconds| Duration::from_secs(seconds.into()));
        Some(self.started_at + self.record.is_warning.then_some(WARNING_DURATION).or(interval)?)
    }

    /// Returns whether to raise the emergency. Inactivity counts only if `has_wearer`.
    pub fn handle_timeout(&mut self, now: LocalTime, has_wearer: bool) -> bool {
        if self.poll_timeout().is_none_or(|deadline| now < deadline) {
            return false;
        }
        let was_warning = self.record.is_warning;
        (self.record.is_warning, self.started_at) = (has_wearer && !was_warning, now);
        was_warning
    }
}
