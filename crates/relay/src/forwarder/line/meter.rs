//! What a forwarder has recently sent on one line.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

/// IPv4 and UDP.
pub(in crate::forwarder) const IP_HEADER_SIZE: usize = 28;
const RESOLUTION: Duration = Duration::from_millis(5);
const HISTORY_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RateMeter {
    byte_count: u64,
    /// Send times, each with the value of `byte_count` before that datagram.
    history: VecDeque<(LocalTime, u64)>,
}

impl RateMeter {
    pub fn record_bytes(&mut self, now: LocalTime, size: usize) {
        if self.history.back().is_none_or(|(time, _)| now - *time >= RESOLUTION) {
            while self.history.pop_front_if(|(time, _)| now - *time > HISTORY_DURATION).is_some() {}
            self.history.push_back((now, self.byte_count));
        }
        self.byte_count += size as u64;
    }

    /// Returns the bytes per second between the first and the last datagram in `start..=end`.
    pub fn compute_rate(&self, start: LocalTime, end: LocalTime) -> Option<f32> {
        let first = self.history.get(self.history.partition_point(|(time, _)| *time < start))?;
        let end_index = self.history.partition_point(|(time, _)| *time <= end);
        let last = self.history.get(end_index.checked_sub(1)?).filter(|last| last.0 > first.0)?;
        Some((last.1 - first.1) as f32 / (last.0 - first.0).as_secs_f32())
    }
}
