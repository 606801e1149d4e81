//! The time for which a relay was off, which the monotonic age of a stored alert lacks.

use std::time::Duration;

use quayvox_protocol::access::Alert;
use quayvox_protocol::time::LocalTime;

/// A smaller downtime is not corrected.
pub(super) const AGE_TOLERANCE_MS: u64 = 1000;
/// A wall clock that has advanced more across a restart was set meanwhile.
const MAX_DOWNTIME_MS: u64 = 30 * 86_400_000;
/// Exceeds the interval at which a holder that kept running repeats its offer.
const RUNNING_HOLDER_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) struct Downtime {
    /// By the host's wall clock before the restart.
    pressed_at_ms: i64,
    was_open: bool,
    /// When the wall clock corrects the audit log. `None` if the log had the alert, or another holder
    /// knows a greater age, because a wall clock can be wrong.
    pub corrects_at: Option<LocalTime>,
    /// The log took its time from an age that lacked an earlier downtime.
    pub is_log_late: bool,
}

impl Downtime {
    pub fn new(now: LocalTime, stored: &Alert, pressed_at_ms: i64, was_pending: bool) -> Self {
        let corrects_at = (was_pending || !stored.is_logged).then(|| now + RUNNING_HOLDER_TIMEOUT);
        let is_log_late = was_pending && stored.is_logged;
        Self { pressed_at_ms, was_open: stored.is_open(), corrects_at, is_log_late }
    }

    /// Returns `alert` with its age at the wall time `time_ms`, if that adds a plausible downtime.
    pub fn extend_age(&self, alert: &Alert, time_ms: i64) -> Option<Alert> {
        let age_ms = u64::try_from(time_ms.saturating_sub(self.pressed_at_ms)).ok()?;
        (AGE_TOLERANCE_MS..MAX_DOWNTIME_MS).contains(&age_ms.checked_sub(alert.age_ms)?).then(
            || {
                let mut alert = alert.clone();
                if self.was_open {
                    alert.set_measured_age(age_ms);
                }
                Alert { age_ms, is_age_measured: false, ..alert }
            },
        )
    }
}
