//! Interrupt moderation for a worker thread. A wake-up costs more than the datagram that causes it,
//! so a busy thread wakes only at ticks. See journal/relay-batching.md.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

/// With repair on 5% loss, 2 ms would save 6% of the CPU time, but cause 4% more Wi-Fi datagrams
/// and twice the late frames. Neither interval divides the kernel's tick, whose samples would then
/// show a busy CPU as idle.
const SHORT_INTERVAL: Duration = Duration::from_micros(770);
const LONG_INTERVAL: Duration = Duration::from_micros(2030);
/// Ticks end after one fewer than this many empty ones.
const MAX_CREDIT_COUNT: u32 = 3;

pub(crate) struct Moderation {
    /// `None` follows the frames' slack.
    fixed_interval: Option<Duration>,
    /// A leaky bucket to which each arrival adds one interval.
    drained_at: LocalTime,
}

impl Moderation {
    pub fn new(fixed_interval: Option<Duration>) -> Self {
        Self { fixed_interval, drained_at: LocalTime::default() }
    }

    /// Records the `arrival_count` inputs of one wake-up. Returns the interval of the ticks, or
    /// `None` if an arrival should wake the thread.
    pub fn select_interval(
        &mut self,
        now: LocalTime,
        arrival_count: usize,
        has_slack: bool,
    ) -> Option<Duration> {
        let interval =
            self.fixed_interval.unwrap_or(if has_slack { LONG_INTERVAL } else { SHORT_INTERVAL });
        let credit = (self.drained_at - now + interval * arrival_count as u32)
            .min(interval * MAX_CREDIT_COUNT);
        self.drained_at = now + credit;
        (credit > interval).then_some(interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_from_two_close_arrivals_until_two_empty_ticks() {
        let (mut now, mut moderation) = (LocalTime::MIN_START, Moderation::new(None));
        for (elapsed_us, arrival_count, expects_ticks) in [
            (0, 1, false),
            (800, 1, false),
            (700, 1, true),
            (770, 50, true),
            (770, 0, true),
            (770, 0, false),
        ] {
            now += Duration::from_micros(elapsed_us);
            let expected = expects_ticks.then_some(SHORT_INTERVAL);
            assert_eq!(moderation.select_interval(now, arrival_count, false), expected);
        }
    }

    #[test]
    fn slack_lengthens_only_the_default_interval() {
        let intervals = [None, Some(SHORT_INTERVAL), Some(Duration::ZERO)]
            .map(|fixed| Moderation::new(fixed).select_interval(LocalTime::MIN_START, 9, true));
        assert_eq!(intervals, [Some(LONG_INTERVAL), Some(SHORT_INTERVAL), None]);
    }
}
