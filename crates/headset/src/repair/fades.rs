//! Detects short, frequent outages from runs of lost downlink datagrams. Hidden talkers lose runs
//! too, but only on the uplink. See `journal/slow-devices.md`.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

/// An independent loss of 5% gives such a run about once in an hour of listening.
const MIN_RUN_LENGTH: u64 = 4;
/// Both relays' datagrams show the same outage within this time.
const MIN_INTERVAL: Duration = Duration::from_millis(200);
/// One outage alone is probably a roam.
const WINDOW: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct FadeDetector {
    /// The ends of the latest outage, and of the one before it.
    end_times: [LocalTime; 2],
}

impl FadeDetector {
    /// Records a timely datagram that follows `lost_count` missing ones.
    pub fn record_gap(&mut self, now: LocalTime, lost_count: u64) {
        if lost_count >= MIN_RUN_LENGTH && now - self.end_times[0] > MIN_INTERVAL {
            self.end_times = [now, self.end_times[0]];
        }
    }

    pub(super) fn has_fades(&self, now: LocalTime) -> bool {
        now - self.end_times[1] < WINDOW
    }
}

#[test]
fn two_separate_runs_within_a_minute_show_fades() {
    let mut detector = FadeDetector::default();
    let results = [(0, 3), (500, 9), (600, 9), (1000, 4), (60_400, 0), (60_600, 0)].map(
        |(millis, lost_count)| {
            let now = LocalTime::MIN_START + WINDOW + Duration::from_millis(millis);
            detector.record_gap(now, lost_count);
            detector.has_fades(now)
        },
    );
    assert_eq!(results, [false, false, false, true, true, false]);
}
