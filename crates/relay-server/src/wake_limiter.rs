//! Limits the coordinator's wake-ups while routes change rapidly.
//!
//! Each change causes views, acknowledgements and reports, and a wake-up for each costs more than
//! handling them. See journal/relay-scale.md.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

const WAKE_INTERVAL: Duration = Duration::from_millis(10);
/// Revisions fill a leaky bucket that drains at 40 a second.
const BACKLOG_PER_REVISION: Duration = Duration::from_millis(25);
const BACKLOG_THRESHOLD: Duration = Duration::from_secs(2);
const MAX_BACKLOG: Duration = Duration::from_millis(2250);
/// After an iteration with this much work, a wake-up is cheap in comparison, and more work may wait.
const MAX_LIMITED_CPU_TIME: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(crate) struct WakeLimiter {
    drained_at: LocalTime,
    next_wake_at: LocalTime,
    cpu_time: Duration,
}

impl WakeLimiter {
    pub fn record_revisions(&mut self, now: LocalTime, count: usize) {
        let drained_at = self.drained_at.max(now) + BACKLOG_PER_REVISION * count as u32;
        self.drained_at = drained_at.min(now + MAX_BACKLOG);
    }

    /// Returns how long to sleep before the next iteration. `cpu_time` is the thread's total.
    pub fn compute_delay(&mut self, now: LocalTime, cpu_time: Duration) -> Duration {
        let iteration_time = cpu_time - std::mem::replace(&mut self.cpu_time, cpu_time);
        let is_limited =
            self.drained_at - now > BACKLOG_THRESHOLD && iteration_time < MAX_LIMITED_CPU_TIME;
        let delay = if is_limited { self.next_wake_at - now } else { Duration::ZERO };
        self.next_wake_at = now + delay + WAKE_INTERVAL;
        delay
    }
}

pub(crate) fn read_thread_cpu_time() -> Duration {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("Linux has this clock").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_only_short_iterations_during_rapid_changes() {
        let (mut now, mut cpu_time) = (LocalTime::MIN_START, Duration::ZERO);
        let mut limiter = WakeLimiter::default();
        for (elapsed_ms, revision_count, work_ms, expected_delay_ms) in [
            (1, 70, 0, 0),
            (1, 30, 0, 9),
            (19, 1, 5, 0),
            (1, 1, 0, 9),
            (300, 0, 0, 0),
            (1, 0, 0, 0),
        ] {
            now += Duration::from_millis(elapsed_ms);
            cpu_time += Duration::from_millis(work_ms);
            limiter.record_revisions(now, revision_count);
            assert_eq!(limiter.compute_delay(now, cpu_time).as_millis(), expected_delay_ms);
        }
    }
}
