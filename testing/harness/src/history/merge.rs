//! Merges the records of several load threads or machines into one history.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{HeadsetRecord, History, TimerStats};
use crate::network::WirelessUsage;

/// What one load thread or machine recorded, with times on its estimate of the scheduler's clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadRecord {
    pub headsets: Vec<HeadsetRecord>,
    pub wireless: WirelessUsage,
    pub timers: TimerStats,
    pub errors: Vec<String>,
    /// A bound on the error of that estimate; zero on the scheduler's machine.
    pub clock_error: Duration,
}

impl History {
    pub fn merge_record(&mut self, record: LoadRecord) {
        self.headsets.extend(record.headsets);
        self.resources.wireless += record.wireless;
        self.timers += record.timers;
        self.errors.extend(record.errors);
        // A talker's and a listener's machines may err in opposite directions.
        self.clock_error_us = self.clock_error_us.max(2 * record.clock_error.as_micros() as u64);
    }
}
