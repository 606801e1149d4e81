//! Interrupt moderation for a worker. A wake-up costs more than the datagram that causes it, so a
//! busy worker polls at a fixed interval. See journal/relay-batching.md.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

/// Five frame periods, over which the arrival rate is measured.
const WINDOW: Duration = Duration::from_millis(100);

pub(crate) struct Moderation {
    interval: Duration,
    window_start: LocalTime,
    arrival_count: u32,
    is_polling: bool,
}

impl Moderation {
    pub fn new(interval: Duration, now: LocalTime) -> Self {
        Self { interval, window_start: now, arrival_count: 0, is_polling: false }
    }

    /// Records a wake-up at `wake_time` that handled `arrival_count` inputs. Returns the time of
    /// the next poll, or `None` if waking on each arrival takes fewer wake-ups.
    pub fn schedule_poll(&mut self, wake_time: LocalTime, arrival_count: u32) -> Option<LocalTime> {
        self.arrival_count = self.arrival_count.saturating_add(arrival_count);
        let elapsed = wake_time - self.window_start;
        if elapsed >= WINDOW {
            self.is_polling = self.interval * std::mem::take(&mut self.arrival_count) > elapsed;
            self.window_start = wake_time;
        }
        self.is_polling.then(|| wake_time + self.interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_only_while_more_than_one_input_arrives_per_interval() {
        let mut now = LocalTime::MIN_START;
        let mut moderation = Moderation::new(Duration::from_micros(300), now);
        for (arrivals_per_millisecond, expects_polling) in [(3, false), (4, true), (0, false)] {
            for _ in 0..200 {
                now += Duration::from_millis(1);
                moderation.schedule_poll(now, arrivals_per_millisecond);
            }
            assert_eq!(moderation.schedule_poll(now, 0).is_some(), expects_polling);
        }
    }
}
