//! The on-time share that listeners report, per site.

use imbl::OrdMap;
use jiff::Timestamp;
use quayvox_api::types::QualitySample;
use quayvox_protocol::access::ListenerStatistics;
use quayvox_routing::SiteId;

pub const HISTORY_DURATION_S: i64 = 12 * 3600;
/// Equal to the interval between a headset's reports.
const BUCKET_DURATION_S: i64 = 10;
const MAX_SAMPLE_COUNT: i64 = 360;
/// Twice the loss that repair is designed for.
const POOR_LOSS_PERCENT: f32 = 10.0;
const POOR_ON_TIME_PERCENT: f64 = 97.0;
/// Fewer frames than this say nothing about a link.
const MIN_FRAME_COUNT: u64 = 100;

#[derive(Clone, Copy, Default)]
pub struct FrameCounts {
    pub expected: u64,
    pub on_time: u64,
}

impl FrameCounts {
    fn from_statistics(statistics: &ListenerStatistics) -> Self {
        let played = u64::from(statistics.played_frame_count);
        Self {
            expected: played
                + u64::from(
                    statistics.missed_frame_count.unwrap_or(statistics.concealed_frame_count),
                ),
            on_time: played.saturating_sub(statistics.overdue_frame_count.into()),
        }
    }

    fn get_on_time_percent(self) -> f64 {
        100.0 * self.on_time as f64 / self.expected as f64
    }
}

impl std::ops::AddAssign for FrameCounts {
    fn add_assign(&mut self, other: Self) {
        self.expected += other.expected;
        self.on_time += other.on_time;
    }
}

pub fn is_poor_link(statistics: &ListenerStatistics) -> bool {
    let counts = FrameCounts::from_statistics(statistics);
    statistics.uplink_loss_percent.max(statistics.downlink_loss_percent) > POOR_LOSS_PERCENT
        || (counts.expected >= MIN_FRAME_COUNT
            && counts.get_on_time_percent() < POOR_ON_TIME_PERCENT)
}

#[derive(Clone, Default)]
pub struct QualityHistory {
    /// By site and the bucket's start in Unix seconds.
    buckets: OrdMap<(SiteId, i64), FrameCounts>,
    /// Since this node started.
    pub totals: OrdMap<SiteId, FrameCounts>,
}

impl QualityHistory {
    pub fn add_statistics(
        &mut self,
        time: Timestamp,
        site: SiteId,
        statistics: &ListenerStatistics,
    ) {
        let counts = FrameCounts::from_statistics(statistics);
        if counts.expected == 0 {
            return;
        }
        let start = time.as_second() / BUCKET_DURATION_S * BUCKET_DURATION_S;
        *self.totals.entry(site).or_default() += counts;
        *self.buckets.entry((site, start)).or_default() += counts;
        let expired = (site, i64::MIN)..(site, start - HISTORY_DURATION_S);
        while let Some((&key, _)) = self.buckets.range(expired.clone()).next() {
            self.buckets.remove(&key);
        }
    }

    /// Returns the interval that divides `window_s` into about `MAX_SAMPLE_COUNT` samples at most.
    pub fn get_interval_s(&self, window_s: i64) -> i64 {
        ((window_s - 1) / (MAX_SAMPLE_COUNT * BUCKET_DURATION_S) + 1) * BUCKET_DURATION_S
    }

    /// Omits intervals in which nobody listened.
    pub fn collect_samples(
        &self,
        site: SiteId,
        now: Timestamp,
        window_s: i64,
    ) -> Vec<QualitySample> {
        let interval_s = self.get_interval_s(window_s);
        let mut intervals = std::collections::BTreeMap::<i64, FrameCounts>::new();
        let window = (site, now.as_second() - window_s)..=(site, now.as_second());
        for ((_, start), counts) in self.buckets.range(window) {
            *intervals.entry(start / interval_s * interval_s).or_default() += *counts;
        }
        let samples = intervals.into_iter().map(|(start, counts)| QualitySample {
            time: Timestamp::from_second(start).unwrap_or_default(),
            frame_count: counts.expected,
            on_time_percent: counts.get_on_time_percent(),
        });
        samples.collect()
    }
}
