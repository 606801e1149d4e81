//! Interrupt moderation for a worker thread. A wake-up costs more than the datagram that causes it,
//! so the thread polls at a fixed interval during a burst. See journal/relay-batching.md.

use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

pub(crate) struct Moderation {
    interval: Duration,
    /// The end of the last period that had an arrival.
    last_activity: LocalTime,
    is_polling: bool,
}

impl Moderation {
    pub fn new(interval: Duration) -> Self {
        Self { interval, last_activity: LocalTime::default(), is_polling: false }
    }

    /// Records `arrival_count` inputs in the `busy` period from a wake-up to the last read of the
    /// sockets. Returns the time of the next poll, or `None` if an arrival should wake the thread.
    pub fn schedule_poll(
        &mut self,
        busy: Range<LocalTime>,
        arrival_count: usize,
    ) -> Option<LocalTime> {
        if arrival_count == 0 {
            self.is_polling = false;
        } else {
            self.is_polling |= busy.start - self.last_activity < self.interval;
            self.last_activity = busy.end;
        }
        self.is_polling.then(|| busy.end + self.interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_from_two_close_arrivals_until_an_empty_poll() {
        let mut now = LocalTime::MIN_START;
        let mut moderation = Moderation::new(Duration::from_micros(600));
        for (elapsed_us, arrival_count, expects_polling) in
            [(0, 1, false), (700, 1, false), (500, 1, true), (650, 1, true), (650, 0, false)]
        {
            now += Duration::from_micros(elapsed_us);
            assert_eq!(
                moderation.schedule_poll(now..now, arrival_count).is_some(),
                expects_polling
            );
        }
    }
}
