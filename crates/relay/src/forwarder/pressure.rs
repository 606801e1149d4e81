//! Sheds work on ordinary speech when a worker nears saturation, for as few listeners as suffice.
//!
//! A queue is too late a sign: after 8 ms of it, listeners' NACKs triple the input. So this
//! integrates the worker's utilization instead. See `journal/relay-fast-path.md`.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

/// Longer than a large fan-out or an ordinary stall.
const WINDOW: Duration = Duration::from_millis(50);
const TARGET_UTILIZATION: f32 = 0.95;
/// Applies for `RESERVE_DURATION` after input has queued on a saturated worker. Input has no
/// priority, so the worker needs idle time for the NACKs that follow each stall.
const RESERVE_TARGET_UTILIZATION: f32 = 0.78;
const RESERVE_DURATION: Duration = Duration::from_secs(30);
/// Batching makes frames late, so it starts only after a window with almost no idle time.
const SATURATED_UTILIZATION: f32 = 0.98;
/// In stages per window, for each unit of utilization above and below the target. A saturated worker
/// reaches the last stage in 0.5 s. It leaves slowly, because a listener's delay changes each time.
const RISING_GAIN: f32 = 4.0;
const FALLING_GAIN: f32 = 0.5;

/// Each stage also sheds what the lower ones do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shedding {
    None,
    Copies,
    /// Two frames of a stream share a datagram, and the next one repeats them in place of any repair.
    /// They are late, but play.
    Datagrams,
}

#[derive(Default)]
pub(super) struct PressureController {
    window_start: LocalTime,
    busy_time: Duration,
    /// The mean stage of all listeners, as an index into `Shedding`.
    pressure: f32,
    reserve_until: LocalTime,
}

impl PressureController {
    pub fn record_busy_time(&mut self, now: LocalTime, duration: Duration) {
        self.busy_time += duration;
        let elapsed = now - self.window_start;
        if elapsed < WINDOW {
            return;
        }
        let utilization = self.busy_time.div_duration_f32(elapsed).min(1.0);
        let has_reserve = now < self.reserve_until && self.exceeds(Shedding::Copies);
        let target = if has_reserve { RESERVE_TARGET_UTILIZATION } else { TARGET_UTILIZATION };
        // A pause of the process counts as one busy window, however long it is.
        let change = match utilization - target {
            error @ 0.0.. => error * RISING_GAIN,
            error => error * FALLING_GAIN * elapsed.div_duration_f32(WINDOW),
        };
        let is_saturated = utilization > SATURATED_UTILIZATION || self.exceeds(Shedding::Copies);
        let max_stage = if is_saturated { Shedding::Datagrams } else { Shedding::Copies };
        let pressure = (self.pressure + change).clamp(0.0, f32::from(max_stage as u8));
        *self = Self { window_start: now, busy_time: Duration::ZERO, pressure, ..*self };
    }

    pub fn record_input_backlog(&mut self, now: LocalTime) {
        if self.exceeds(Shedding::Copies) {
            self.reserve_until = now + RESERVE_DURATION;
        }
    }

    /// Returns whether any listener is at a later stage than `stage`.
    #[inline]
    pub fn exceeds(&self, stage: Shedding) -> bool {
        self.pressure > f32::from(stage as u8)
    }

    /// Keys reach each stage in one pseudorandom order, which is the same on all relays.
    #[inline]
    pub fn get_shedding(&self, key: u32) -> Shedding {
        let rank = (key.wrapping_mul(0x9e37_79b9) >> 16) as f32 / 65536.0;
        match (self.pressure + rank) as u8 {
            0 => Shedding::None,
            1 => Shedding::Copies,
            _ => Shedding::Datagrams,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `window_count` windows of a worker whose load is `demand`, and of which each stage sheds
    /// a fifth. Returns the last utilization.
    fn run_windows(controller: &mut PressureController, demand: f32, window_count: u32) -> f32 {
        let mut utilization = 0.0;
        for _ in 0..window_count {
            let stages = (0..600).map(|key| f32::from(controller.get_shedding(key) as u8));
            utilization = (demand * (1.0 - stages.sum::<f32>() / 3000.0)).min(1.0);
            let now = controller.window_start + WINDOW;
            controller.record_busy_time(now, WINDOW.mul_f32(utilization));
        }
        utilization
    }

    #[test]
    fn sheds_only_as_much_as_the_load_requires() {
        for (demand, expected_stage) in [
            (0.8, Shedding::None),
            (0.97, Shedding::Copies),
            (1.05, Shedding::Copies),
            (1.4, Shedding::Datagrams),
        ] {
            let mut controller = PressureController::default();
            let utilization = run_windows(&mut controller, demand, 200);
            assert!(
                (0.79..SATURATED_UTILIZATION).contains(&utilization),
                "{demand}: {utilization}"
            );
            let stage = (0..600).map(|key| controller.get_shedding(key)).max();
            assert_eq!(stage, Some(expected_stage), "{demand}");
            run_windows(&mut controller, 0.5, 40);
            assert!(!controller.exceeds(Shedding::None), "{demand}");
        }
    }

    #[test]
    fn keeps_a_reserve_for_a_while_after_an_input_backlog() {
        let mut controller = PressureController::default();
        run_windows(&mut controller, 1.25, 100);
        controller.record_input_backlog(controller.window_start);
        assert!(run_windows(&mut controller, 1.25, 500) < 0.8);
        assert!(run_windows(&mut controller, 1.25, 500) > 0.9);
    }

    #[test]
    fn one_long_pause_sheds_only_copies() {
        let (mut controller, pause) = (PressureController::default(), Duration::from_secs(5));
        controller.record_busy_time(LocalTime::default() + pause, pause);
        assert!(controller.exceeds(Shedding::None) && !controller.exceeds(Shedding::Copies));
    }
}
