//! The on-time share that listeners report, per site.

use std::collections::BTreeMap;
use std::ops::Range;

use imbl::OrdMap;
use jiff::Timestamp;
use quayvox_api::types::{LatePeriod, QualityGap, QualitySample};
use quayvox_protocol::access::ListenerStatistics;
use quayvox_routing::SiteId;

pub const HISTORY_DURATION_S: i64 = 12 * 3600;
/// Equal to the interval between a headset's reports.
pub(super) const BUCKET_DURATION_S: i64 = 10;
const MAX_SAMPLE_COUNT: i64 = 360;
/// Twice the loss that repair is designed for.
pub const POOR_LOSS_PERCENT: f32 = 10.0;
const POOR_ON_TIME_PERCENT: f64 = 97.0;
/// Fewer frames than this say nothing about a link.
const MIN_FRAME_COUNT: u64 = 100;
/// The promised share.
pub const TARGET_ON_TIME_PERCENT: f64 = 99.0;
const CURRENT_WINDOW_S: i64 = 60;
/// With fewer frames in `CURRENT_WINDOW_S`, one roam would miss the target.
const MIN_SITE_FRAME_COUNT: u64 = 1000;

/// The stored form of a bucket: its start, and each site's expected and on-time frames.
pub type StoredBucket = (i64, Vec<(SiteId, u64, u64)>);
/// The stored form of an outage: its start and site, and its end.
pub type StoredOutage = ((i64, SiteId), i64);

#[derive(Clone, Copy, Default)]
pub struct FrameCounts {
    pub expected: u64,
    pub on_time: u64,
}

impl FrameCounts {
    pub(super) fn from_statistics(statistics: &ListenerStatistics) -> Self {
        let played = u64::from(statistics.played_frame_count);
        Self {
            expected: played
                + u64::from(
                    statistics.missed_frame_count.unwrap_or(statistics.concealed_frame_count),
                ),
            on_time: played.saturating_sub(statistics.overdue_frame_count.into()),
        }
    }

    pub(super) fn get_on_time_percent(self) -> f64 {
        100.0 * self.on_time as f64 / self.expected as f64
    }

    /// `start` is in Unix seconds.
    pub fn to_sample(self, start: i64) -> QualitySample {
        let (frame_count, on_time_percent) = (self.expected, self.get_on_time_percent());
        QualitySample { time: to_timestamp(start), frame_count, on_time_percent }
    }
}

impl std::ops::AddAssign for FrameCounts {
    fn add_assign(&mut self, other: Self) {
        self.expected += other.expected;
        self.on_time += other.on_time;
    }
}

/// What a headset's latest statistics say about its links and sound devices.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LinkState {
    pub is_poor: bool,
    pub is_first_lost: bool,
    pub is_second_lost: bool,
    pub has_power_save: bool,
    pub device_delay_ms: Option<u32>,
}

impl From<&ListenerStatistics> for LinkState {
    fn from(statistics: &ListenerStatistics) -> Self {
        Self {
            is_poor: is_poor_link(statistics),
            is_first_lost: statistics.is_first_link_lost,
            is_second_lost: statistics.is_second_link_lost,
            has_power_save: statistics.has_power_save,
            device_delay_ms: statistics
                .device_delay_micros
                .map(|micros| micros.saturating_add(500) / 1000),
        }
    }
}

fn is_poor_link(statistics: &ListenerStatistics) -> bool {
    let counts = FrameCounts::from_statistics(statistics);
    statistics.uplink_loss_percent.max(statistics.downlink_loss_percent) > POOR_LOSS_PERCENT
        || (counts.expected >= MIN_FRAME_COUNT
            && counts.get_on_time_percent() < POOR_ON_TIME_PERCENT)
}

fn to_timestamp(second: i64) -> Timestamp {
    Timestamp::from_second(second).unwrap_or_default()
}

#[derive(Clone, Default)]
pub struct QualityHistory {
    /// By start in Unix seconds. A bucket is absent only if this node was not running.
    buckets: OrdMap<i64, OrdMap<SiteId, FrameCounts>>,
    /// The seconds in which a site was out of service: each run's start and site, and its end.
    outages: OrdMap<(i64, SiteId), i64>,
    /// The start and end of each site's last run.
    last_outages: OrdMap<SiteId, (i64, i64)>,
    /// Since this node started.
    pub totals: OrdMap<SiteId, FrameCounts>,
}

impl QualityHistory {
    /// Creates the bucket of `time`, and returns its start.
    pub fn mark_running(&mut self, time: Timestamp) -> i64 {
        let start = time.as_second() / BUCKET_DURATION_S * BUCKET_DURATION_S;
        if !self.buckets.contains_key(&start) {
            self.buckets.insert(start, OrdMap::new());
            while let Some((&key, _)) = self.buckets.range(..start - HISTORY_DURATION_S).next() {
                self.buckets.remove(&key);
            }
        }
        start
    }

    /// Records that `site` has no relay and no headset in the second of `time`. No listener can report
    /// the speech that is lost then.
    pub fn record_outage(&mut self, time: Timestamp, site: SiteId) {
        let second = time.as_second();
        let last = self.last_outages.get(&site);
        // Each run lies within one hour, as does each file of the store.
        let continued = last.filter(|(start, end)| {
            (*start..=*end + 1).contains(&second) && start / 3600 == second / 3600
        });
        let start = continued.map_or(second, |(start, _)| *start);
        self.last_outages.insert(site, (start, second + 1));
        self.outages.insert((start, site), second + 1);
        while let Some(&(key, end)) = self.outages.get_min()
            && end < second - HISTORY_DURATION_S
        {
            self.outages.remove(&key);
        }
    }

    /// Returns whether an outage of `site` was recorded in the second of `time`, or the one before.
    pub fn has_outage(&self, site: SiteId, time: Timestamp) -> bool {
        self.last_outages
            .get(&site)
            .is_some_and(|(start, end)| (*start..=*end).contains(&time.as_second()))
    }

    pub fn export_outages(&self, starts: Range<i64>) -> Vec<StoredOutage> {
        let outages = self.outages.range((starts.start, SiteId(0))..(starts.end, SiteId(0)));
        outages.map(|(key, end)| (*key, *end)).collect()
    }

    pub fn import_outages(&mut self, outages: Vec<StoredOutage>) {
        self.outages.extend(outages);
    }

    pub fn collect_outages(&self, site: SiteId, now: Timestamp, window_s: i64) -> Vec<QualityGap> {
        let (mut periods, first) = (Vec::<QualityGap>::new(), now.as_second() - window_s);
        let runs = self.outages.iter().filter(|((_, other), end)| *other == site && **end > first);
        for (&(start, _), &end) in runs {
            let (from, until) = (to_timestamp(start.max(first)), to_timestamp(end).min(now));
            match periods.last_mut().filter(|last| last.until >= from) {
                Some(last) => last.until = last.until.max(until),
                None => periods.push(QualityGap { from, until }),
            }
        }
        periods
    }

    pub fn add_statistics(
        &mut self,
        time: Timestamp,
        site: SiteId,
        statistics: &ListenerStatistics,
    ) {
        let counts = FrameCounts::from_statistics(statistics);
        if counts.expected > 0 {
            let start = self.mark_running(time);
            *self.totals.entry(site).or_default() += counts;
            *self.buckets.entry(start).or_default().entry(site).or_default() += counts;
        }
    }

    pub fn export_buckets(&self, starts: Range<i64>) -> Vec<StoredBucket> {
        let buckets = self.buckets.range(starts).map(|(start, sites)| {
            let sites = sites.iter().map(|(site, counts)| (*site, counts.expected, counts.on_time));
            (*start, sites.collect())
        });
        buckets.collect()
    }

    pub fn import_buckets(&mut self, buckets: Vec<StoredBucket>) {
        for (start, sites) in buckets {
            let sites = sites
                .into_iter()
                .map(|(site, expected, on_time)| (site, FrameCounts { expected, on_time }));
            self.buckets.insert(start, sites.collect());
        }
    }

    /// Returns the interval that divides `window_s` into about `MAX_SAMPLE_COUNT` samples at most.
    pub fn get_interval_s(&self, window_s: i64) -> i64 {
        ((window_s - 1) / (MAX_SAMPLE_COUNT * BUCKET_DURATION_S) + 1) * BUCKET_DURATION_S
    }

    /// Returns each interval's start and counts. Omits intervals in which nobody listened.
    fn collect_intervals(
        &self,
        site: SiteId,
        now: Timestamp,
        window_s: i64,
    ) -> Vec<(i64, FrameCounts)> {
        let interval_s = self.get_interval_s(window_s);
        let mut intervals = BTreeMap::<i64, FrameCounts>::new();
        for (start, sites) in self.buckets.range(now.as_second() - window_s..=now.as_second()) {
            if let Some(counts) = sites.get(&site) {
                *intervals.entry(start / interval_s * interval_s).or_default() += *counts;
            }
        }
        intervals.into_iter().collect()
    }

    pub fn collect_samples(
        &self,
        site: SiteId,
        now: Timestamp,
        window_s: i64,
    ) -> Vec<QualitySample> {
        let intervals = self.collect_intervals(site, now, window_s);
        intervals.into_iter().map(|(start, counts)| counts.to_sample(start)).collect()
    }

    pub fn collect_late_periods(
        &self,
        site: SiteId,
        now: Timestamp,
        window_s: i64,
    ) -> Vec<LatePeriod> {
        find_late_periods(
            &self.collect_intervals(site, now, window_s),
            self.get_interval_s(window_s),
            now,
        )
    }

    /// Returns the last minute's on-time percentage, if it is below the target.
    pub fn find_current_miss(&self, site: SiteId, now: Timestamp) -> Option<f64> {
        let counts = sum_counts(&self.collect_intervals(site, now, CURRENT_WINDOW_S));
        let percent = counts.get_on_time_percent();
        (counts.expected >= MIN_SITE_FRAME_COUNT && percent < TARGET_ON_TIME_PERCENT)
            .then_some(percent)
    }

    pub fn collect_gaps(&self, now: Timestamp, window_s: i64) -> Vec<QualityGap> {
        let (mut gaps, mut covered_until) = (Vec::new(), now.as_second() - window_s);
        for (&start, _) in self.buckets.range(covered_until..=now.as_second()) {
            if start - covered_until >= BUCKET_DURATION_S {
                gaps.push(QualityGap {
                    from: to_timestamp(covered_until),
                    until: to_timestamp(start),
                });
            }
            covered_until = start + BUCKET_DURATION_S;
        }
        gaps
    }
}

/// `intervals` omits those in which nobody listened, so they end no period.
pub fn find_late_periods(
    intervals: &[(i64, FrameCounts)],
    interval_s: i64,
    now: Timestamp,
) -> Vec<LatePeriod> {
    let runs =
        intervals.split(|(_, counts)| counts.get_on_time_percent() >= TARGET_ON_TIME_PERCENT);
    let periods = runs.filter_map(|run| {
        Some(LatePeriod {
            from: to_timestamp(run.first()?.0),
            until: to_timestamp(run.last()?.0 + interval_s).min(now),
            on_time_percent: sum_counts(run).get_on_time_percent(),
        })
    });
    periods.collect()
}

fn sum_counts(intervals: &[(i64, FrameCounts)]) -> FrameCounts {
    let mut sum = FrameCounts::default();
    intervals.iter().for_each(|(_, counts)| sum += *counts);
    sum
}
