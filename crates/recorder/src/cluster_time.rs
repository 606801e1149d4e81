//! The cluster's time, so that recordings line up with the audit log whatever this host's clock says.

use std::collections::VecDeque;

use quayvox_protocol::recording::ClockOffset;
use quayvox_protocol::time::LocalTime;

const SAMPLE_COUNT: usize = 15;
/// A smaller difference may be the delay of the samples.
const TOLERANCE_MS: u64 = 200;

pub(crate) struct ClusterTime {
    offset: ClockOffset,
    samples: VecDeque<i64>,
    is_confirmed: bool,
}

impl ClusterTime {
    /// Starts from the host's wall clock.
    pub fn new(now: LocalTime, wall_time_ms: i64) -> Self {
        Self {
            offset: ClockOffset::from_sample(now, wall_time_ms),
            samples: VecDeque::new(),
            is_confirmed: false,
        }
    }

    pub fn get_time_ms(&self, now: LocalTime) -> i64 {
        self.offset.convert_time(now)
    }

    /// Returns whether a majority of the control nodes has confirmed the time.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// See [`ClockOffset::from_round_trip`].
    pub fn record_sample(&mut self, sent_at: LocalTime, now: LocalTime, time_ms: i64) {
        let Some((sample, _)) = ClockOffset::from_round_trip(sent_at, now, time_ms) else { return };
        self.is_confirmed = true;
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample.0);
        let mut samples = Vec::from(self.samples.clone());
        let median = *samples.select_nth_unstable(self.samples.len() / 2).1;
        if median.abs_diff(self.offset.0) > TOLERANCE_MS {
            self.offset = ClockOffset(median);
        }
    }
}
