//! Detects that this process repeatedly does not run, as on a starved host. Its headsets' pings
//! would sample too few of the stalls.

use std::time::Duration;

use quayvox_protocol::datagram::Deadline;
use quayvox_protocol::time::LocalTime;

use super::failure_detector::MESH_FAST_INTERVAL;

/// Ordinary scheduling delay, which makes no frame late.
const TOLERATED_LATENESS: Duration = Duration::from_millis(5);
/// One long pause says no more about the host than a stall of this length.
const MAX_STALL_COST: Duration = Deadline::OnSite.get_max_transit();
/// The time constant of the cost's exponential decay.
const DECAY_TIME: Duration = Duration::from_secs(8);
/// About 1% of `DECAY_TIME`, and more than four long stalls.
const SLOW_COST: Duration = Duration::from_millis(105);
/// Headsets leave for a partner whose cost is at most this fraction. Moving between two relays that
/// both stall would only add load.
const PARTNER_COST_DIVISOR: u32 = 4;
/// The longest silence on a monitored mesh trunk, for `RECENT_STALL_DURATION` after a stall, and
/// while that trunk loses datagrams.
pub(super) const SHORT_MAX_SILENCE: Duration = Duration::from_millis(2);
const RECENT_STALL_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct StallMonitor {
    /// The decayed sum of the stalls' costs at `stalled_at`.
    cost: Duration,
    stalled_at: LocalTime,
    /// The end of the latest time in which the process did not run. An overload delays timers too.
    resumed_at: Option<LocalTime>,
}

impl StallMonitor {
    pub fn record_timer_lateness(&mut self, now: LocalTime, lateness: Duration) {
        if lateness > TOLERATED_LATENESS {
            let cost = self.get_cost(now) + (lateness - TOLERATED_LATENESS).min(MAX_STALL_COST);
            (self.cost, self.stalled_at) = (cost, now);
        }
    }

    /// Records that the process had work, and did not run, for `stall` before `now`.
    pub fn record_stall(&mut self, now: LocalTime, stall: Duration) {
        if stall > TOLERATED_LATENESS {
            self.resumed_at = Some(now);
        }
    }

    /// Returns whether the input that is answered at `now` may have waited for a stall.
    #[inline]
    pub fn has_just_resumed(&self, now: LocalTime) -> bool {
        self.resumed_at.is_some_and(|time| now < time + TOLERATED_LATENESS)
    }

    pub fn get_cost(&self, now: LocalTime) -> Duration {
        self.cost.mul_f32((-(now - self.stalled_at).div_duration_f32(DECAY_TIME)).exp())
    }

    pub fn is_slow(&self, now: LocalTime) -> bool {
        self.cost > SLOW_COST && self.get_cost(now) > SLOW_COST
    }

    /// Returns whether headsets should prefer a relay that has reported `partner_cost`.
    #[inline]
    pub fn is_slower_than(&self, now: LocalTime, partner_cost: Duration) -> bool {
        let threshold = SLOW_COST * 2 + partner_cost * PARTNER_COST_DIVISOR;
        self.cost > threshold && self.get_cost(now) > threshold
    }

    /// Returns the longest silence to announce to mesh peers. A short one costs datagrams and
    /// wake-ups, so only a relay that has stalled recently offers it.
    pub fn get_max_silence(&self, now: LocalTime) -> Duration {
        if self.resumed_at.is_some_and(|time| now - time < RECENT_STALL_DURATION) {
            SHORT_MAX_SILENCE
        } else {
            MESH_FAST_INTERVAL
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a monitor after 12 stalls, and the time of the last one.
    fn record_stalls(stall_millis: u64, period_millis: u64) -> (StallMonitor, LocalTime) {
        let (mut monitor, mut now) = (StallMonitor::default(), LocalTime::MIN_START);
        for _ in 0..12 {
            now += Duration::from_millis(period_millis);
            monitor.record_timer_lateness(now, Duration::from_millis(stall_millis));
        }
        (monitor, now)
    }

    #[test]
    fn only_repeated_stalls_make_a_relay_slow() {
        for (stall_millis, period_millis, is_expected_slow) in
            [(35, 40, true), (20, 500, true), (2000, 10_000, false), (4, 10, false)]
        {
            let (monitor, now) = record_stalls(stall_millis, period_millis);
            assert_eq!(monitor.is_slow(now), is_expected_slow, "{stall_millis} ms");
            assert!(!monitor.is_slow(now + Duration::from_secs(15)));
        }
    }

    #[test]
    fn headsets_leave_only_for_a_partner_that_stalls_much_less() {
        let (monitor, now) = record_stalls(35, 40);
        assert!(monitor.is_slower_than(now, Duration::ZERO));
        assert!(!monitor.is_slower_than(now, monitor.get_cost(now) / 2));
    }

    #[test]
    fn a_stall_shortens_the_announced_silence_for_a_while() {
        let (mut monitor, now) = record_stalls(20, 500);
        assert_eq!(monitor.get_max_silence(now), MESH_FAST_INTERVAL, "only timers were late");
        monitor.record_stall(now, Duration::from_millis(20));
        assert_eq!(monitor.get_max_silence(now), SHORT_MAX_SILENCE);
        assert_eq!(monitor.get_max_silence(now + RECENT_STALL_DURATION), MESH_FAST_INTERVAL);
    }
}
