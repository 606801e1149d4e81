//! The one load level that decides what a forwarder sheds. See `journal/load-level.md`.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

/// A level lasts this long after its last sign.
const HOLD_TIME: Duration = Duration::from_millis(10);

/// Each level also sheds what the lower ones do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LoadLevel {
    Normal,
    /// Sheds additional copies.
    Busy,
    /// Sheds the repair of ordinary speech, which also waits behind priority speech until it expires.
    Overloaded,
    /// Priority speech itself waits. Sheds its repair.
    Critical,
}

impl LoadLevel {
    /// `is_priority` covers safety-critical speech too.
    pub fn permits_repair(self, is_priority: bool) -> bool {
        self < if is_priority { Self::Critical } else { Self::Overloaded }
    }
}

#[derive(Default)]
pub(super) struct LoadTracker {
    /// By level: until when that level, or a higher one, applies.
    end_times: [LocalTime; 4],
    overloaded_duration: Duration,
}

impl LoadTracker {
    pub fn raise_level(&mut self, now: LocalTime, level: LoadLevel) {
        if level >= LoadLevel::Overloaded {
            self.overloaded_duration +=
                (now + HOLD_TIME) - now.max(self.end_times[LoadLevel::Overloaded as usize]);
        }
        self.end_times[..=level as usize].fill(now + HOLD_TIME);
    }

    #[inline]
    pub fn get_level(&self, now: LocalTime) -> LoadLevel {
        let levels = [LoadLevel::Busy, LoadLevel::Overloaded, LoadLevel::Critical].into_iter();
        levels
            .take_while(|level| now < self.end_times[*level as usize])
            .last()
            .unwrap_or(LoadLevel::Normal)
    }

    /// Returns the time at or above `LoadLevel::Overloaded` since the previous call.
    pub fn take_overloaded_duration(&mut self) -> Duration {
        std::mem::take(&mut self.overloaded_duration)
    }
}
