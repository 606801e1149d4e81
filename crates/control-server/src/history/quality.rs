//! Answers a quality query whose window exceeds the detailed history, in whole hours.

use std::collections::BTreeMap;

use quayvox_api::types::*;
use quayvox_control::Places;
use quayvox_protocol::access::format_bssid;

use super::HistoryStore;
use super::hour::SiteCounts;
use super::report::{RowKey, Selection, Summary, Tables, to_time};
use crate::soft_state::{FrameCounts, find_late_periods};

pub fn build_quality(
    store: &HistoryStore,
    selection: &Selection,
    places: &Places,
    now: jiff::Timestamp,
) -> Quality {
    let totals = Tables::read_totals(store, selection);
    let mut intervals = BTreeMap::<RowKey, Vec<(i64, FrameCounts)>>::new();
    for interval in selection.iter_intervals() {
        let mut sites = BTreeMap::<RowKey, Summary<SiteCounts>>::new();
        store
            .iter_hours(interval.clone())
            .for_each(|mut hour| selection.add_rows(&mut sites, &mut hour));
        for (key, Summary { counts, .. }) in
            sites.into_iter().filter(|(_, site)| site.counts.frame_count > 0)
        {
            let on_time = counts.frame_count.saturating_sub(counts.late_frame_count);
            let frames = FrameCounts { expected: counts.frame_count, on_time };
            intervals.entry(key).or_default().push((interval.start, frames));
        }
    }
    let sites = totals.sites.iter().map(|(key, summary)| {
        let intervals = intervals.remove(key).unwrap_or_default();
        let outages = summary.counts.outages.iter();
        SiteQuality {
            site: key.0.clone(),
            late_periods: find_late_periods(&intervals, selection.interval_s, now),
            samples: intervals.into_iter().map(|(start, frames)| frames.to_sample(start)).collect(),
            outages: outages
                .map(|outage| QualityGap {
                    from: to_time(outage.start_s),
                    until: to_time(outage.end_s),
                })
                .collect(),
        }
    });
    let sites = sites.collect();
    let access_points = totals.rank_access_points().into_iter().map(|key| {
        let ((site, name), counts) = (key.clone(), &totals.access_points[key].counts);
        let place = places.iter_places().find(|place| (&place.site, &place.name) == (&site, &name));
        AccessPointQuality {
            bssid: place.map_or(name.clone(), |place| format_bssid(place.bssid)),
            place: place.map(|_| name),
            site,
            headset_count: counts.connected_s as f64 / counts.occupied_s.max(1) as f64,
            frame_count: counts.frame_count,
            on_time_percent: counts.compute_on_time_percent(),
            contended_percent: counts.compute_mean_percent(counts.contended_permille),
            congested_percent: counts.compute_mean_percent(counts.congested_permille),
            loss_percent: counts.compute_mean_percent(counts.loss_permille),
            power_save_percent: counts.compute_mean_percent(counts.power_save_permille),
            ..AccessPointQuality::default()
        }
    });
    let access_points = access_points.collect();
    Quality {
        interval_s: selection.interval_s,
        sites,
        access_points,
        gaps: totals.gaps,
        sound_devices: Default::default(),
    }
}
