//! Coalesces datagrams and timers with the wake-ups for audio blocks, because waking costs more CPU
//! than most of the work. See `journal/client-cpu.md`.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

/// A datagram waits in the socket for at most this long.
pub const MAX_RECEIVE_DELAY: Duration = Duration::from_millis(5);
/// A timer may be this late, to share the next audio block's wake-up.
const TIMER_SLACK: Duration = Duration::from_micros(2500);
/// Timers have no slack for this long after a NACK, so that its retry is on time.
const REPAIR_DURATION: Duration = Duration::from_millis(6);
/// Slower sound devices leave so little time for loss repair that nothing is coalesced.
const MAX_DEVICE_DELAY: Duration = Duration::from_millis(7);

#[derive(Debug, PartialEq, Eq)]
pub struct WakePlan {
    pub deadline: LocalTime,
    /// Whether a datagram ends the wait before `deadline`.
    pub wakes_for_datagram: bool,
}

#[derive(Default)]
pub struct WakePlanner {
    pub device_delay: Duration,
    sent_nack_count: u64,
    repair_ends_at: LocalTime,
}

impl WakePlanner {
    /// `sent_nack_count` is the engine's running total.
    pub fn record_nack_count(&mut self, now: LocalTime, sent_nack_count: u64) {
        if std::mem::replace(&mut self.sent_nack_count, sent_nack_count) != sent_nack_count {
            self.repair_ends_at = now + REPAIR_DURATION;
        }
    }

    pub fn plan_wake_up(
        &self,
        now: LocalTime,
        audio_deadline: LocalTime,
        timer_deadline: Option<LocalTime>,
    ) -> WakePlan {
        let is_device_slow = self.device_delay > MAX_DEVICE_DELAY;
        let is_urgent = |time: &LocalTime| {
            is_device_slow || *time < self.repair_ends_at || *time + TIMER_SLACK < audio_deadline
        };
        let deadline = timer_deadline.into_iter().filter(is_urgent).fold(audio_deadline, Ord::min);
        let wakes_for_datagram = is_device_slow || deadline - now > MAX_RECEIVE_DELAY;
        WakePlan { deadline, wakes_for_datagram }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(millis: u64) -> LocalTime {
        LocalTime::MIN_START + Duration::from_millis(millis)
    }

    #[test]
    fn delays_only_a_timer_that_is_near_the_block_and_follows_no_nack() {
        for (timer_millis, nack_count, expected_millis) in
            [(1, 0, 1), (3, 0, 5), (3, 1, 3), (9, 1, 5)]
        {
            let mut planner = WakePlanner::default();
            planner.record_nack_count(get_time(0), nack_count);
            let plan = planner.plan_wake_up(get_time(0), get_time(5), Some(get_time(timer_millis)));
            assert_eq!(
                plan,
                WakePlan { deadline: get_time(expected_millis), wakes_for_datagram: false }
            );
        }
    }

    #[test]
    fn coalesces_nothing_with_slow_devices() {
        let planner = WakePlanner { device_delay: Duration::from_millis(9), ..Default::default() };
        let plan = planner.plan_wake_up(get_time(0), get_time(5), Some(get_time(3)));
        assert_eq!(plan, WakePlan { deadline: get_time(3), wakes_for_datagram: true });
    }

    #[test]
    fn wakes_for_a_datagram_during_a_long_period() {
        assert!(
            WakePlanner::default().plan_wake_up(get_time(0), get_time(20), None).wakes_for_datagram
        );
    }
}
