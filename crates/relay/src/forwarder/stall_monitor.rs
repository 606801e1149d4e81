//! Detects that this process repeatedly does not run, as on a starved host. Its headsets' pings
//! would sample too few of the stalls.

use std::time::Duration;

use quayvox_protocol::datagram::Deadline;
use quayvox_protocol::time::LocalTime;

/// Ordinary scheduling delay, which makes no frame late.
const TOLERATED_LATENESS: Duration = Duration::from_millis(5);
/// The standby takes over during a longer stall, so the rest of it makes no frame late.
const MAX_STALL_COST: Duration = Deadline::OnSite.get_max_transit();
/// Stalls are tolerated for one part in this many of the time.
const TOLERATED_SHARE_DIVISOR: u32 = 100;
/// A few stalls often hit both relays, and moving all headsets would only add load.
const TOLERATED_STALL_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct StallMonitor {
    /// A leaky bucket: when the cost of the stalls so far has drained.
    drained_at: LocalTime,
    slow_until: LocalTime,
}

impl StallMonitor {
    pub fn record_timer_lateness(&mut self, now: LocalTime, lateness: Duration) {
        let cost = lateness.saturating_sub(TOLERATED_LATENESS).min(MAX_STALL_COST);
        let capacity = MAX_STALL_COST * TOLERATED_STALL_COUNT * TOLERATED_SHARE_DIVISOR;
        let level = (self.drained_at - now + cost * TOLERATED_SHARE_DIVISOR).min(capacity * 3 / 2);
        self.drained_at = now + level;
        if level > capacity {
            self.slow_until = self.drained_at;
        }
    }

    pub fn is_slow(&self, now: LocalTime) -> bool {
        now < self.slow_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_stalls_make_a_relay_slow() {
        for (stall_millis, period_millis, is_expected_slow) in
            [(35, 40, true), (20, 500, true), (2000, 10_000, false), (4, 10, false)]
        {
            let (mut monitor, mut now) = (StallMonitor::default(), LocalTime::MIN_START);
            for _ in 0..12 {
                now += Duration::from_millis(period_millis);
                monitor.record_timer_lateness(now, Duration::from_millis(stall_millis));
            }
            assert_eq!(monitor.is_slow(now), is_expected_slow, "{stall_millis} ms");
            assert!(!monitor.is_slow(now + Duration::from_secs(15)));
        }
    }
}
