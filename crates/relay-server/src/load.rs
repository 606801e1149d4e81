//! Measures the busy time of the workers, and decides whether they need a thread each.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

const WINDOW: Duration = Duration::from_millis(100);
const REPORT_WINDOW: Duration = Duration::from_secs(5);
/// Several threads need more time for the same load, which provides the hysteresis.
const MAX_SERIAL_UTILIZATION: f64 = 0.75;
/// A longer backlog ends the serial mode at once, before listeners start to send NACKs.
const MAX_SERIAL_BUSY_TIME: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(crate) struct SharedLoad {
    /// The sum over all threads in the current window.
    busy_micros: AtomicU64,
    /// The sum since the last report.
    unreported_micros: AtomicU64,
    is_parallel: AtomicBool,
}

impl SharedLoad {
    pub fn add_busy_time(&self, duration: Duration) {
        self.busy_micros.fetch_add(duration.as_micros() as u64, Relaxed);
        // A longer round is a pause of the process.
        self.unreported_micros.fetch_add(duration.min(WINDOW).as_micros() as u64, Relaxed);
    }

    pub fn is_parallel(&self) -> bool {
        self.is_parallel.load(Relaxed)
    }
}

/// Runs on the coordinator's thread.
pub(crate) struct BusyMeter {
    pub load: Arc<SharedLoad>,
    pub window_start: LocalTime,
}

impl BusyMeter {
    /// At the end of each window, returns the busy time as a percentage of one core.
    pub fn sample_percent(&mut self, now: LocalTime) -> Option<u32> {
        (now - self.window_start >= REPORT_WINDOW).then(|| {
            let elapsed = now - std::mem::replace(&mut self.window_start, now);
            (100 * self.load.unreported_micros.swap(0, Relaxed) / elapsed.as_micros() as u64) as u32
        })
    }
}

/// Runs on the first thread.
pub(crate) struct LoadMonitor {
    window_start: LocalTime,
}

impl LoadMonitor {
    pub fn new(now: LocalTime) -> Self {
        Self { window_start: now }
    }

    /// The caller has been busy since `wake_time`.
    pub fn update_mode(&mut self, load: &SharedLoad, wake_time: LocalTime, now: LocalTime) {
        let mut is_parallel = load.is_parallel();
        if now - self.window_start >= WINDOW {
            let busy_time = Duration::from_micros(load.busy_micros.swap(0, Relaxed));
            let elapsed = now - std::mem::replace(&mut self.window_start, now);
            is_parallel = busy_time > elapsed.mul_f64(MAX_SERIAL_UTILIZATION);
        }
        load.is_parallel.store(is_parallel || now - wake_time > MAX_SERIAL_BUSY_TIME, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_the_busy_time_of_each_window_without_pauses() {
        let start = LocalTime::MIN_START;
        let mut meter = BusyMeter { load: Arc::default(), window_start: start };
        (0..75).for_each(|_| meter.load.add_busy_time(WINDOW));
        assert_eq!(meter.sample_percent(start + REPORT_WINDOW / 2), None);
        assert_eq!(meter.sample_percent(start + REPORT_WINDOW), Some(150));
        meter.load.add_busy_time(REPORT_WINDOW);
        assert_eq!(meter.sample_percent(start + REPORT_WINDOW * 2), Some(2));
    }

    #[test]
    fn runs_in_parallel_only_during_high_utilization_or_after_a_backlog() {
        let (mut now, load) = (LocalTime::MIN_START, SharedLoad::default());
        let mut monitor = LoadMonitor::new(now);
        for (busy_percent, expects_parallel) in [(70, false), (80, true), (300, true), (10, false)]
        {
            now += WINDOW;
            load.add_busy_time(WINDOW * busy_percent / 100);
            monitor.update_mode(&load, now, now);
            assert_eq!(load.is_parallel(), expects_parallel);
        }
        monitor.update_mode(&load, now, now + 2 * MAX_SERIAL_BUSY_TIME);
        assert!(load.is_parallel());
    }
}
