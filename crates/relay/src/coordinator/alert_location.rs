//! When a relay passes a sender's newer location to the control nodes. The sender reports it each
//! second, which is too often for a line between sites in a mass emergency.

use std::time::Duration;

use quayvox_protocol::access::Location;
use quayvox_protocol::time::LocalTime;

/// For each `AlertTable::run_maintenance`, the most overdue first.
pub(super) const MAX_LOCATION_REPORT_COUNT: usize = 4;
const MOVE_INTERVAL: Duration = Duration::from_secs(1);
/// For a report that only renews the age.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

/// The location that was last passed on.
pub(super) struct LocationReport {
    pub location: Option<Location>,
    pub sent_at: LocalTime,
}

impl LocationReport {
    /// Returns `None` unless `current` is newer.
    pub fn find_due_time(&self, current: Option<Location>) -> Option<LocalTime> {
        let current = current.filter(|current| Some(*current) != self.location)?;
        let has_moved = self.location.is_none_or(|sent| current.has_moved_from(&sent));
        Some(self.sent_at + if has_moved { MOVE_INTERVAL } else { REFRESH_INTERVAL })
    }
}
