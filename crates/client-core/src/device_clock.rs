//! Maps a device's sample positions to the CPU's clock.
//!
//! Scheduling only ever delays a callback, so the earliest callbacks show the device's true timing.
//! The mapping slews toward the earliest one of the last 2 s, which also tracks drift.

use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

const WINDOW_DURATION: Duration = Duration::from_millis(250);
const WINDOW_COUNT: usize = 8;
/// 0.2%: well above a crystal's drift, and well inside what playout corrects by resampling.
const SLEW_DIVISOR: u32 = 500;
/// A greater error means that samples were lost or the device restarted, so the mapping steps.
const STEP_THRESHOLD: Duration = Duration::from_millis(8);
const LATENCY_SMOOTHING_COUNT: u32 = 64;

pub struct DeviceClock {
    sample_rate: u32,
    /// The time of position 0; `None` before the first report.
    origin: Option<LocalTime>,
    /// The earliest origin that each recent window's reports imply, newest first.
    window_origins: [LocalTime; WINDOW_COUNT],
    window_end: LocalTime,
    latency: Option<Duration>,
}

impl DeviceClock {
    pub fn new(sample_rate: u32) -> Self {
        Self {
            sample_rate,
            origin: None,
            window_origins: Default::default(),
            window_end: LocalTime::default(),
            latency: None,
        }
    }

    /// Records that the device had transferred `positions` by `time`.
    pub fn record_transfer(&mut self, time: LocalTime, positions: Range<u64>) {
        let observed_origin = time - self.convert_to_duration(positions.end);
        let Some(origin) = self.origin.filter(|origin| *origin - observed_origin < STEP_THRESHOLD)
        else {
            return self.step_origin(observed_origin, time);
        };
        if time >= self.window_end {
            if self.window_origins[0] - origin > STEP_THRESHOLD {
                return self.step_origin(self.window_origins[0].min(observed_origin), time);
            }
            self.window_end = time + WINDOW_DURATION;
            self.window_origins.rotate_right(1);
            self.window_origins[0] = observed_origin;
        }
        self.window_origins[0] = self.window_origins[0].min(observed_origin);
        let earliest_origin = self.window_origins.into_iter().fold(observed_origin, Ord::min);
        let max_slew = self.convert_to_duration(positions.end - positions.start) / SLEW_DIVISOR;
        self.origin = Some(earliest_origin.clamp(origin - max_slew, origin + max_slew));
    }

    /// Forgets all reports, after a dropout has shifted positions against time.
    pub fn reset_origin(&mut self) {
        self.origin = None;
    }

    fn step_origin(&mut self, origin: LocalTime, now: LocalTime) {
        self.origin = Some(origin);
        self.window_origins = [origin; WINDOW_COUNT];
        self.window_end = now + WINDOW_DURATION;
    }

    /// Returns the earliest time of a callback that ends at `position`.
    pub fn get_time(&self, position: u64) -> Option<LocalTime> {
        Some(self.origin? + self.convert_to_duration(position))
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let mean = self.latency.unwrap_or(latency);
        self.latency =
            Some((mean * (LATENCY_SMOOTHING_COUNT - 1) + latency) / LATENCY_SMOOTHING_COUNT);
    }

    pub fn get_latency(&self) -> Duration {
        self.latency.unwrap_or_default()
    }

    fn convert_to_duration(&self, sample_count: u64) -> Duration {
        Duration::from_secs(sample_count) / self.sample_rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds 5 ms callbacks with up to 4 ms of scheduling delay. Returns each mapping error in µs.
    fn measure_errors(get_true_micros: impl Fn(u64) -> u64) -> Vec<i64> {
        let mut clock = DeviceClock::new(48_000);
        let measure_error = |index: u64| {
            let true_time = LocalTime::MIN_START + Duration::from_micros(get_true_micros(index));
            let time = true_time + Duration::from_micros(index * 7 % 20 * 200);
            clock.record_transfer(time, index * 240..(index + 1) * 240);
            clock.get_time((index + 1) * 240).unwrap().signed_micros_since(true_time)
        };
        (0..20_000).map(measure_error).collect()
    }

    #[test]
    fn follows_drift_smoothly_through_scheduling_jitter() {
        for period_micros in [4_999, 5_000, 5_001] {
            let errors = measure_errors(|index| index * period_micros);
            assert!(errors.iter().all(|error| error.abs() < 500));
            assert!(errors.windows(2).all(|pair| pair[0].abs_diff(pair[1]) <= 12));
        }
    }

    #[test]
    fn recovers_within_half_a_second_of_lost_samples() {
        let errors = measure_errors(|index| index * 5_000 + if index > 1_010 { 70_000 } else { 0 });
        assert!(errors[1_111..].iter().all(|error| error.abs() < 500));
    }
}
