//! The harness's clock on one machine.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::{Duration, Instant, SystemTime};

use quayvox_harness::HarnessTime;

/// The number of latest probes among which the shortest round trip gives the offset.
pub const PROBE_WINDOW: usize = 40;
/// At 20 probes a second, this follows a rate difference of up to 500 ppm.
const MAX_CORRECTION_US: i64 = 25;

/// The coordinator's monotonic clock, or a worker's estimate of it. Clones share one estimate.
#[derive(Clone)]
pub struct HarnessClock {
    origin: Instant,
    offset_us: Arc<AtomicI64>,
    max_error_us: Arc<AtomicU64>,
}

impl HarnessClock {
    pub fn new() -> Self {
        Self { origin: Instant::now(), offset_us: Arc::default(), max_error_us: Arc::default() }
    }

    /// On a worker, a correction can move the time back by `MAX_CORRECTION_US`.
    pub fn get_time(&self) -> HarnessTime {
        HarnessTime(self.get_raw_micros().saturating_add_signed(self.offset_us.load(Relaxed)))
    }

    /// Converts a recent timestamp of the kernel.
    pub fn convert_wall_time(&self, time: SystemTime) -> HarnessTime {
        // In this order, a preemption between the two reads makes the result later, never earlier.
        let age = time.elapsed().unwrap_or_default();
        self.get_time() - age
    }

    /// Returns this machine's time without the offset.
    pub fn get_raw_micros(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    /// Returns the greatest bound on the estimate's error since the previous call.
    pub fn take_max_error(&self) -> Duration {
        Duration::from_micros(self.max_error_us.swap(0, Relaxed))
    }
}

/// Steers a worker's clock to the coordinator's, from round trips.
pub struct ClockSynchronizer {
    clock: HarnessClock,
    /// Each probe's half round trip and offset, in microseconds.
    probes: VecDeque<(u64, i64)>,
}

impl ClockSynchronizer {
    pub fn new(clock: HarnessClock) -> Self {
        Self { clock, probes: VecDeque::new() }
    }

    /// `sent_us` and `received_us` are raw times. The first `PROBE_WINDOW` probes step the clock,
    /// and later ones slew it.
    pub fn add_probe(&mut self, sent_us: u64, answered_at: HarnessTime, received_us: u64) {
        let half_round_trip_us = received_us.saturating_sub(sent_us).div_ceil(2);
        let offset_us = answered_at.0 as i64 - (sent_us + half_round_trip_us) as i64;
        let is_slewing = self.probes.len() == PROBE_WINDOW;
        if is_slewing {
            self.probes.pop_front();
        }
        self.probes.push_back((half_round_trip_us, offset_us));

        let (error_us, best_us) = *self.probes.iter().min().expect("a probe was just added");
        let current_us = self.clock.offset_us.load(Relaxed);
        let limit_us = if is_slewing { MAX_CORRECTION_US } else { i64::MAX };
        let applied_us = current_us + (best_us - current_us).clamp(-limit_us, limit_us);
        self.clock.offset_us.store(applied_us, Relaxed);
        self.clock.max_error_us.fetch_max(error_us + applied_us.abs_diff(best_us), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use quayvox_harness::random::create_rng;
    use rand::RngExt;

    use super::*;

    #[test]
    fn stated_error_bounds_the_true_error_on_an_asymmetric_link() {
        let true_offset_us = 7_000_000;
        let clock = HarnessClock::new();
        let mut synchronizer = ClockSynchronizer::new(clock.clone());
        let mut rng = create_rng(1, "probes", 0);
        let mut stated_error = Duration::MAX;
        for sent_us in (0..1000).map(|index| index * 50_000) {
            let arrived_us = sent_us + rng.random_range(600..2000);
            let received_us = arrived_us + rng.random_range(100..300);
            synchronizer.add_probe(sent_us, HarnessTime(arrived_us + true_offset_us), received_us);
            let true_error_us = clock.offset_us.load(Relaxed).abs_diff(true_offset_us as i64);
            stated_error = clock.take_max_error();
            assert!(Duration::from_micros(true_error_us) <= stated_error);
        }
        assert!(stated_error < Duration::from_micros(600), "{stated_error:?}");
    }
}
