//! What headsets report about their access points. It is kept in memory only.

use std::collections::BTreeMap;

use imbl::OrdMap;
use jiff::Timestamp;
use quayvox_api::types::AccessPointQuality;
use quayvox_control::Places;
use quayvox_protocol::access::{ListenerStatistics, format_bssid};
use quayvox_routing::{SiteId, Topology};

use super::quality::{BUCKET_DURATION_S as REPORT_INTERVAL_S, FrameCounts, HISTORY_DURATION_S};

const BUCKET_DURATION_S: i64 = 300;
/// Further access points in one bucket are ignored.
const MAX_ACCESS_POINT_COUNT: usize = 8192;
const MAX_RANKED_COUNT: usize = 20;
/// A link with less loss, contention and congestion makes no frame late.
const MIN_IMPAIRMENT_PERCENT: f32 = 1.0;
/// The part of the 60 ms deadline that the network may use.
const MAX_ROUND_TRIP_MICROS: u32 = 28_000;

/// What one report says about its headset's access point.
pub struct LinkFigures {
    pub frames: FrameCounts,
    /// 0 unless the headset's own link was impaired. A listener on a clean link misses frames because
    /// of the talker's access point.
    pub attributed_late_count: u64,
    /// Contended, congested, loss and power save.
    pub percents: [f32; 4],
}

impl From<&ListenerStatistics> for LinkFigures {
    fn from(statistics: &ListenerStatistics) -> Self {
        let percents = [
            statistics.contended_percent,
            statistics.congested_percent,
            statistics.uplink_loss_percent.max(statistics.downlink_loss_percent),
            100.0 * f32::from(statistics.has_power_save),
        ];
        let frames = FrameCounts::from_statistics(statistics);
        let is_impaired = percents.iter().any(|percent| *percent >= MIN_IMPAIRMENT_PERCENT)
            || statistics.round_trip_micros > MAX_ROUND_TRIP_MICROS;
        Self {
            frames,
            attributed_late_count: if is_impaired { frames.expected - frames.on_time } else { 0 },
            percents: percents
                .map(|percent| if percent.is_nan() { 0.0 } else { percent.clamp(0.0, 100.0) }),
        }
    }
}

/// Sums of [`LinkFigures`] over reports.
#[derive(Clone, Copy, Default)]
struct Totals {
    frames: FrameCounts,
    attributed_late_count: u64,
    report_count: u32,
    /// The report intervals that had a report.
    interval_count: u32,
    latest_interval: i64,
    percents: [f32; 4],
    signal_sum_dbm: i64,
    signal_count: u32,
}

impl std::ops::AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.frames += other.frames;
        self.attributed_late_count += other.attributed_late_count;
        self.report_count += other.report_count;
        if std::mem::replace(&mut self.latest_interval, other.latest_interval)
            != other.latest_interval
        {
            self.interval_count += other.interval_count;
        }
        self.percents = std::array::from_fn(|index| self.percents[index] + other.percents[index]);
        self.signal_sum_dbm += other.signal_sum_dbm;
        self.signal_count += other.signal_count;
    }
}

#[derive(Clone, Default)]
pub struct AccessPointHistory {
    /// By start in Unix seconds, and then by site and BSSID.
    buckets: OrdMap<i64, OrdMap<(SiteId, u64), Totals>>,
}

impl AccessPointHistory {
    pub fn add_statistics(
        &mut self,
        time: Timestamp,
        site: SiteId,
        statistics: &ListenerStatistics,
    ) {
        let Some(access_point) = statistics.access_point else { return };
        let start = time.as_second() / BUCKET_DURATION_S * BUCKET_DURATION_S;
        while let Some((&key, _)) = self.buckets.range(..start - HISTORY_DURATION_S).next() {
            self.buckets.remove(&key);
        }
        let (bucket, key) = (self.buckets.entry(start).or_default(), (site, access_point.bssid));
        if bucket.len() >= MAX_ACCESS_POINT_COUNT && !bucket.contains_key(&key) {
            return;
        }
        let LinkFigures { frames, attributed_late_count, percents } = statistics.into();
        *bucket.entry(key).or_default() += Totals {
            frames,
            attributed_late_count,
            report_count: 1,
            interval_count: 1,
            latest_interval: time.as_second() / REPORT_INTERVAL_S,
            percents,
            signal_sum_dbm: access_point.signal_dbm.unwrap_or(0).clamp(-128, 0).into(),
            signal_count: access_point.signal_dbm.is_some().into(),
        };
    }

    /// Returns the worst first: by the greatest of loss, congestion and attributed late speech, then by
    /// contention and all late speech.
    pub fn rank_access_points(
        &self,
        topology: &Topology,
        places: &Places,
        now: Timestamp,
        window_s: i64,
    ) -> Vec<AccessPointQuality> {
        let mut sums = BTreeMap::<_, Totals>::new();
        let buckets = self.buckets.range(now.as_second() - window_s - BUCKET_DURATION_S + 1..);
        for (key, totals) in buckets.flat_map(|(_, bucket)| bucket) {
            *sums.entry(*key).or_default() += *totals;
        }
        let mut rows = Vec::from_iter(sums.into_iter().filter_map(|((site, bssid), totals)| {
            let report_count = f64::from(totals.report_count);
            let [contended_percent, congested_percent, loss_percent, power_save_percent] =
                totals.percents.map(|sum| f64::from(sum) / report_count);
            let attributed_percent =
                100.0 * totals.attributed_late_count as f64 / totals.frames.expected.max(1) as f64;
            let row = AccessPointQuality {
                bssid: format_bssid(bssid),
                place: places.find_place(bssid).map(|place| place.name.clone()),
                site: topology.sites.get(&site)?.name.to_string(),
                headset_count: report_count / f64::from(totals.interval_count.max(1)),
                frame_count: totals.frames.expected,
                on_time_percent: (totals.frames.expected > 0)
                    .then(|| totals.frames.get_on_time_percent()),
                contended_percent,
                congested_percent,
                loss_percent,
                signal_dbm: totals.signal_sum_dbm.checked_div(totals.signal_count.into()),
                power_save_percent,
            };
            let severity = attributed_percent.max(loss_percent).max(congested_percent);
            let percents =
                [severity, contended_percent, 100.0 - row.on_time_percent.unwrap_or(100.0)];
            // Rounded, so that one lost datagram does not outrank a contended cell.
            Some((percents.map(|percent| (percent * 10.0).round() as u32), row))
        }));
        rows.sort_by_key(|(percents, _)| std::cmp::Reverse(*percents));
        rows.into_iter().take(MAX_RANKED_COUNT).map(|(_, row)| row).collect()
    }
}
