//! Sums stored hours into the rows and samples of a report.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

use jiff::Timestamp;
use quayvox_api::types::*;
use quayvox_control::Places;
use quayvox_protocol::access::format_bssid;
use quayvox_routing::{TextSearch, fold_name};

use super::hour::{AccessPointCounts, ChannelCounts, Hour, Merge, RelayCounts, SiteCounts};
use super::{HOUR_S, HistoryStore, RETENTION_S};
use crate::http::{HttpError, HttpResult};
use crate::soft_state::{POOR_LOSS_PERCENT, TARGET_ON_TIME_PERCENT};

const DEFAULT_DURATION_S: i64 = 7 * 24 * HOUR_S;
/// Each divides a day, so a shift keeps its position.
const INTERVALS_H: [i64; 6] = [1, 2, 4, 8, 12, 24];
const MAX_SAMPLE_COUNT: i64 = 360;
const MAX_ACCESS_POINT_COUNT: usize = 20;
const MAX_CHANNEL_COUNT: usize = 20;
/// With fewer frames, one roam would make an hour bad.
const MIN_FRAME_COUNT: u64 = 1000;

/// A validated query.
pub struct Selection {
    /// In Unix seconds; both ends are whole hours.
    pub times: Range<i64>,
    pub interval_s: i64,
    /// Folded.
    site: Option<String>,
    search: Option<TextSearch>,
    places: Places,
}

/// A site and a name.
pub type RowKey = (String, String);

/// The counts of one row over some hours, and what only single hours show.
#[derive(Default)]
pub struct Summary<C> {
    pub counts: C,
    bad_hour_count: u32,
    first_bad_s: Option<i64>,
    /// The greatest [`Subject::measure_load`] of an hour.
    peak_load: f64,
}

impl<C: Subject> Summary<C> {
    fn add_hour(&mut self, start: i64, counts: &C) {
        self.counts.merge_counts(counts);
        self.peak_load = self.peak_load.max(counts.measure_load());
        if counts.is_bad() {
            self.bad_hour_count += 1;
            self.first_bad_s.get_or_insert(start);
        }
    }
}

/// What one table has a row for.
pub trait Subject: Merge {
    type Figures: serde::Serialize + Default;
    const IS_SEARCHED: bool = false;

    fn collect_rows(hour: &mut Hour, places: &Places) -> Vec<(RowKey, Self)>;
    fn describe_summary(summary: &Summary<Self>) -> Self::Figures;

    /// For the counts of one hour.
    fn is_bad(&self) -> bool {
        false
    }

    /// For the counts of one hour, in percent.
    fn measure_load(&self) -> f64 {
        0.0
    }
}

pub fn to_time(second: i64) -> Timestamp {
    Timestamp::from_second(second).unwrap_or_default()
}

/// Rounded to three decimals.
fn compute_percent(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| (100_000.0 * part / whole).round() / 1000.0)
}

/// Assumes that an outage had as much speech as the other time, and lost all of it.
fn count_outages(frame_count: u64, late_count: u64, served_s: u64, outage_s: u64) -> Option<f64> {
    if frame_count == 0 && outage_s == 0 {
        return None;
    }
    let on_time_share = 1.0 - late_count as f64 / frame_count.max(1) as f64;
    compute_percent(
        on_time_share * served_s.max(u64::from(outage_s == 0)) as f64,
        (served_s + outage_s).max(1) as f64,
    )
}

impl SiteCounts {
    fn compute_on_time_percent(&self) -> Option<f64> {
        let served_s = self.observed_s.saturating_sub(self.outage_s);
        count_outages(self.frame_count, self.late_frame_count, served_s, self.outage_s)
    }
}

impl Subject for SiteCounts {
    type Figures = SiteFigures;

    fn collect_rows(hour: &mut Hour, _: &Places) -> Vec<(RowKey, Self)> {
        let sites = std::mem::take(&mut hour.sites).into_iter();
        sites.map(|(name, counts)| ((name.clone(), name), counts)).collect()
    }

    fn is_bad(&self) -> bool {
        (self.frame_count >= MIN_FRAME_COUNT || self.outage_s > 0)
            && self
                .compute_on_time_percent()
                .is_some_and(|percent| percent < TARGET_ON_TIME_PERCENT)
    }

    fn describe_summary(summary: &Summary<Self>) -> SiteFigures {
        let counts = &summary.counts;
        let on_time_count = counts.frame_count.saturating_sub(counts.late_frame_count);
        SiteFigures {
            on_time_percent: counts.compute_on_time_percent(),
            reported_on_time_percent: compute_percent(
                on_time_count as f64,
                counts.frame_count as f64,
            ),
            frame_count: counts.frame_count,
            outage_count: counts.outages.len() as u64,
            outage_s: counts.outage_s,
            bad_hour_count: summary.bad_hour_count,
            first_bad_hour: summary.first_bad_s.map(to_time),
            peak_user_count: counts.peak_user_count,
            peak_time: (counts.peak_user_count > 0).then(|| to_time(counts.peak_time_s)),
            peak_talker_count: counts.peak_talker_count,
        }
    }
}

impl AccessPointCounts {
    pub fn compute_mean_percent(&self, permille_sum: u64) -> f64 {
        compute_percent(permille_sum as f64, 1000.0 * self.report_count as f64).unwrap_or(0.0)
    }

    pub fn compute_on_time_percent(&self) -> Option<f64> {
        count_outages(self.frame_count, self.late_frame_count, self.connected_s, self.dropout_s)
    }
}

impl Subject for AccessPointCounts {
    type Figures = AccessPointFigures;
    const IS_SEARCHED: bool = true;

    /// The BSSIDs of one name are one row.
    fn collect_rows(hour: &mut Hour, places: &Places) -> Vec<(RowKey, Self)> {
        let mut rows = BTreeMap::<RowKey, Self>::new();
        for (bssid, counts) in std::mem::take(&mut hour.access_points) {
            let key = match places.find_place(bssid) {
                Some(place) => (place.site.clone(), place.name.clone()),
                None => (counts.site.clone(), format_bssid(bssid)),
            };
            rows.entry(key).or_default().merge_counts(&counts);
        }
        Vec::from_iter(rows)
    }

    /// An access point with only a talker shows no late frames, but its loss.
    fn is_bad(&self) -> bool {
        self.compute_mean_percent(self.loss_permille) > POOR_LOSS_PERCENT.into()
            || (self.frame_count >= MIN_FRAME_COUNT || self.dropout_s > 0)
                && self
                    .compute_on_time_percent()
                    .is_some_and(|percent| percent < TARGET_ON_TIME_PERCENT)
    }

    fn measure_load(&self) -> f64 {
        self.compute_mean_percent(self.contended_permille)
    }

    fn describe_summary(summary: &Summary<Self>) -> AccessPointFigures {
        let counts = &summary.counts;
        AccessPointFigures {
            on_time_percent: counts.compute_on_time_percent(),
            frame_count: counts.frame_count,
            loss_percent: counts.compute_mean_percent(counts.loss_permille),
            congested_percent: counts.compute_mean_percent(counts.congested_permille),
            dropout_count: counts.dropout_count,
            dropout_s: counts.dropout_s,
            bad_hour_count: summary.bad_hour_count,
            first_bad_hour: summary.first_bad_s.map(to_time),
            peak_headset_count: counts.peak_headset_count,
            headroom_percent: (100.0 - summary.peak_load).round(),
        }
    }
}

impl Subject for ChannelCounts {
    type Figures = ChannelFigures;
    const IS_SEARCHED: bool = true;

    fn collect_rows(hour: &mut Hour, _: &Places) -> Vec<(RowKey, Self)> {
        let channels = std::mem::take(&mut hour.channels).into_iter();
        channels.map(|(name, counts)| ((counts.site.clone(), name), counts)).collect()
    }

    fn measure_load(&self) -> f64 {
        compute_percent(self.talk_s as f64, HOUR_S as f64).unwrap_or(0.0)
    }

    fn describe_summary(summary: &Summary<Self>) -> ChannelFigures {
        ChannelFigures { talk_s: summary.counts.talk_s, busiest_hour_percent: summary.peak_load }
    }
}

impl Subject for RelayCounts {
    type Figures = RelayFigures;

    fn collect_rows(hour: &mut Hour, _: &Places) -> Vec<(RowKey, Self)> {
        let relays = std::mem::take(&mut hour.relays).into_iter();
        relays.map(|(name, counts)| ((counts.site.clone(), name), counts)).collect()
    }

    fn describe_summary(Summary { counts, .. }: &Summary<Self>) -> RelayFigures {
        RelayFigures {
            peak_listener_count: counts.peak_listener_count,
            peak_datagrams_per_s: counts.peak_datagrams_per_s,
            headroom_percent: counts.peak_load_percent.map(|load| 100u32.saturating_sub(load)),
            overloaded_s: counts.overloaded_s,
            unreachable_s: counts.unreachable_s,
        }
    }
}

impl Selection {
    pub fn new(query: &HistoryQuery, places: Places, now: Timestamp) -> HttpResult<Self> {
        let until_s =
            query.until.map_or(i64::MAX, |until| until.as_second()).min(now.as_second() + 1);
        let from_s = query.from.map_or(until_s - DEFAULT_DURATION_S, |from| from.as_second());
        if from_s >= until_s || until_s - from_s > RETENTION_S + 24 * HOUR_S {
            return Err(HttpError::invalid(format!(
                "from must be in the past, and at most 90 days before until, got {} and {}",
                to_time(from_s),
                to_time(until_s)
            )));
        }
        let times =
            from_s.div_euclid(HOUR_S) * HOUR_S..(until_s - 1).div_euclid(HOUR_S) * HOUR_S + HOUR_S;
        let hour_count = (times.end - times.start) / HOUR_S;
        let fitting_h =
            INTERVALS_H.into_iter().find(|hours| hour_count <= hours * MAX_SAMPLE_COUNT);
        let interval_h = query.interval_h.or(fitting_h).unwrap_or(24);
        if !INTERVALS_H.contains(&interval_h) {
            let message = format!("interval_h must be one of {INTERVALS_H:?}, got {interval_h}");
            return Err(HttpError::invalid(message));
        }
        let (site, search) = (query.site.as_deref(), query.search.as_deref());
        let (site, search) = (site.map(fold_name), search.map(TextSearch::new));
        Ok(Self { times, interval_s: interval_h * HOUR_S, site, search, places })
    }

    pub fn iter_intervals(&self) -> impl Iterator<Item = Range<i64>> + use<> {
        let (end, interval_s) = (self.times.end, self.interval_s);
        self.times
            .clone()
            .step_by(interval_s as usize)
            .map(move |start| start..end.min(start + interval_s))
    }

    /// Moves the selected rows of `hour` into `table`.
    pub fn add_rows<C: Subject>(
        &self,
        table: &mut BTreeMap<RowKey, Summary<C>>,
        (start, hour): &mut (i64, Hour),
    ) {
        for (key, counts) in C::collect_rows(hour, &self.places) {
            if let Some(summary) = table.get_mut(&key) {
                summary.add_hour(*start, &counts);
            } else if self.is_selected::<C>(&key) {
                table.entry(key).or_default().add_hour(*start, &counts);
            }
        }
    }

    /// A channel of all sites is part of each.
    fn is_selected<C: Subject>(&self, (site, name): &RowKey) -> bool {
        let search = self.search.as_ref().filter(|_| C::IS_SEARCHED);
        self.site.as_ref().is_none_or(|selected| site.is_empty() || *selected == fold_name(site))
            && search.is_none_or(|search| search.matches_text(name))
    }
}

#[derive(Default)]
pub struct Tables {
    pub sites: BTreeMap<RowKey, Summary<SiteCounts>>,
    pub access_points: BTreeMap<RowKey, Summary<AccessPointCounts>>,
    channels: BTreeMap<RowKey, Summary<ChannelCounts>>,
    relays: BTreeMap<RowKey, Summary<RelayCounts>>,
    /// The hours with no record, joined.
    pub gaps: Vec<QualityGap>,
}

impl Tables {
    fn add_hour(&mut self, selection: &Selection, mut hour: (i64, Hour)) {
        selection.add_rows(&mut self.sites, &mut hour);
        selection.add_rows(&mut self.access_points, &mut hour);
        selection.add_rows(&mut self.channels, &mut hour);
        selection.add_rows(&mut self.relays, &mut hour);
    }

    pub fn read_totals(store: &HistoryStore, selection: &Selection) -> Self {
        let (mut tables, mut covered_until) = (Self::default(), selection.times.start);
        for hour in store.iter_hours(selection.times.clone()) {
            tables.add_gap(covered_until..hour.0);
            covered_until = hour.0 + HOUR_S;
            tables.add_hour(selection, hour);
        }
        tables.add_gap(covered_until..selection.times.end);
        tables
    }

    fn add_gap(&mut self, times: Range<i64>) {
        if !times.is_empty() {
            self.gaps.push(QualityGap { from: to_time(times.start), until: to_time(times.end) });
        }
    }

    /// Returns the worst first: by bad hours, then by late speech or loss, then by load.
    pub fn rank_access_points(&self) -> Vec<&RowKey> {
        let mut ranks = Vec::from_iter(self.access_points.iter().map(|(key, summary)| {
            let figures = AccessPointCounts::describe_summary(summary);
            let late_percent = 100.0 - figures.on_time_percent.unwrap_or(100.0);
            let percents = [late_percent.max(figures.loss_percent), summary.peak_load];
            ((figures.bad_hour_count, percents.map(|percent| (10.0 * percent).round() as u32)), key)
        }));
        ranks.sort_by_key(|(rank, _)| std::cmp::Reverse(*rank));
        ranks.into_iter().take(MAX_ACCESS_POINT_COUNT).map(|(_, key)| key).collect()
    }

    fn rank_channels(&self) -> Vec<&RowKey> {
        let mut keys = Vec::from_iter(self.channels.keys());
        keys.sort_by_key(|key| std::cmp::Reverse(self.channels[*key].counts.talk_s));
        keys.into_iter().take(MAX_CHANNEL_COUNT).collect()
    }

    /// Returns the keys that a report lists: the worst, and for each site the one with the least headroom.
    fn select_access_points(&self) -> Vec<&RowKey> {
        let (mut keys, mut fullest) = (self.rank_access_points(), BTreeMap::new());
        for (key, summary) in &self.access_points {
            let entry = fullest.entry(&key.0).or_insert((key, summary.peak_load));
            if summary.peak_load > entry.1 {
                *entry = (key, summary.peak_load);
            }
        }
        let ranked = BTreeSet::from_iter(keys.clone());
        keys.extend(fullest.into_values().map(|(key, _)| key).filter(|key| !ranked.contains(key)));
        keys
    }
}

fn create_rows<'a, C: Subject>(
    keys: impl IntoIterator<Item = &'a RowKey>,
    totals: &BTreeMap<RowKey, Summary<C>>,
) -> Vec<HistoryRow<C::Figures>> {
    let create_row = |key: &RowKey| {
        let ((site, name), total) = (key.clone(), C::describe_summary(&totals[key]));
        HistoryRow { site, name, total, samples: Vec::new() }
    };
    keys.into_iter().map(create_row).collect()
}

fn add_samples<C: Subject>(
    rows: &mut [HistoryRow<C::Figures>],
    start: i64,
    table: &BTreeMap<RowKey, Summary<C>>,
) {
    for row in rows {
        if let Some(summary) = table.get(&(row.site.clone(), row.name.clone())) {
            row.samples.push(HistorySample {
                time: to_time(start),
                figures: C::describe_summary(summary),
            });
        }
    }
}

fn collect_bssids(rows: &[HistoryRow<AccessPointFigures>], places: &Places) -> HashSet<u64> {
    let names = HashSet::<&str>::from_iter(rows.iter().map(|row| &*row.name));
    let named = places.iter_places().filter(|place| names.contains(&*place.name));
    let unnamed =
        names.iter().filter_map(|name| u64::from_str_radix(&name.replace(':', ""), 16).ok());
    named.map(|place| place.bssid).chain(unnamed).collect()
}

/// Reads the hours twice, so that only the listed rows hold samples.
pub fn build_history(store: &HistoryStore, selection: &Selection) -> History {
    let totals = Tables::read_totals(store, selection);
    let mut history = History {
        from: to_time(selection.times.start),
        until: to_time(selection.times.end),
        interval_s: selection.interval_s,
        sites: create_rows(totals.sites.keys(), &totals.sites),
        access_points: create_rows(totals.select_access_points(), &totals.access_points),
        access_point_count: totals.access_points.len(),
        channels: create_rows(totals.rank_channels(), &totals.channels),
        channel_count: totals.channels.len(),
        relays: create_rows(totals.relays.keys(), &totals.relays),
        gaps: totals.gaps,
    };
    let channels =
        HashSet::<String>::from_iter(history.channels.iter().map(|row| row.name.clone()));
    let bssids = collect_bssids(&history.access_points, &selection.places);
    for interval in selection.iter_intervals() {
        let mut tables = Tables::default();
        for (start, mut hour) in store.iter_hours(interval.clone()) {
            hour.channels.retain(|name, _| channels.contains(name));
            hour.access_points.retain(|bssid, _| bssids.contains(bssid));
            tables.add_hour(selection, (start, hour));
        }
        add_samples(&mut history.sites, interval.start, &tables.sites);
        add_samples(&mut history.access_points, interval.start, &tables.access_points);
        add_samples(&mut history.channels, interval.start, &tables.channels);
        add_samples(&mut history.relays, interval.start, &tables.relays);
    }
    history
}
