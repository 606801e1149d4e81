//! 90 days of quality and usage, and the names of access points.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::QualityGap;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// Rounded down to an hour; at most 90 days before `until`. Default: 7 days before it.
    #[param(value_type = Option<String>, format = DateTime)]
    pub from: Option<Timestamp>,
    /// Rounded up to an hour. Default: now.
    #[param(value_type = Option<String>, format = DateTime)]
    pub until: Option<Timestamp>,
    pub site: Option<String>,
    /// Selects access points and channels by a part of the name.
    pub search: Option<String>,
    /// For a CSV export: 1, 2, 4, 8, 12 or 24. Default: the least that gives at most 360 intervals.
    pub interval_h: Option<i64>,
    /// For a CSV export: an IANA zone. The file then has local times, semicolons and decimal commas.
    pub time_zone: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum HistoryTable {
    Sites,
    AccessPoints,
    Channels,
    Relays,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct History {
    #[schema(value_type = String, format = DateTime)]
    pub from: Timestamp,
    #[schema(value_type = String, format = DateTime)]
    pub until: Timestamp,
    /// The duration of a sample.
    pub interval_s: i64,
    pub sites: Vec<HistoryRow<SiteFigures>>,
    /// The 20 worst, the worst first, and then each site's one with the least headroom.
    pub access_points: Vec<HistoryRow<AccessPointFigures>>,
    /// Includes those that are not listed.
    pub access_point_count: usize,
    /// The 20 with the most talk time.
    pub channels: Vec<HistoryRow<ChannelFigures>>,
    /// Includes those that are not listed.
    pub channel_count: usize,
    pub relays: Vec<HistoryRow<RelayFigures>>,
    /// The hours with no record.
    pub gaps: Vec<QualityGap>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryRow<F> {
    /// Empty for a channel of all sites.
    pub site: String,
    /// An access point with no name has its BSSID.
    pub name: String,
    pub total: F,
    /// Oldest first; intervals with no record are omitted.
    pub samples: Vec<HistorySample<F>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistorySample<F> {
    /// The start of the interval.
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    pub figures: F,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteFigures {
    /// The time of an outage counts as lost speech. Null with no speech and no outage.
    pub on_time_percent: Option<f64>,
    /// Of the frames that listeners reported, and so without outages.
    pub reported_on_time_percent: Option<f64>,
    pub frame_count: u64,
    /// The times that the site had no relay, and no other relay heard a headset there.
    pub outage_count: u64,
    pub outage_s: u64,
    /// The hours under 99% on time.
    pub bad_hour_count: u32,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub first_bad_hour: Option<Timestamp>,
    /// Online at once.
    pub peak_user_count: u32,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub peak_time: Option<Timestamp>,
    pub peak_talker_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AccessPointFigures {
    /// Counts dropouts as lost speech, but not the late frames of a listener whose own link is clean.
    pub on_time_percent: Option<f64>,
    pub frame_count: u64,
    /// Datagram loss apart from congestion, in each headset's worse direction.
    pub loss_percent: f64,
    /// The share of the time in which a queue made frames late.
    pub congested_percent: f64,
    /// The times that one of its headsets went silent without shutting down.
    pub dropout_count: u64,
    /// Summed over the headsets that returned within 10 minutes.
    pub dropout_s: u64,
    /// The hours under 99% on time, or over 10% loss.
    pub bad_hour_count: u32,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub first_bad_hour: Option<Timestamp>,
    /// On one BSSID.
    pub peak_headset_count: u32,
    /// The share of its busiest hour with no queue or collisions.
    pub headroom_percent: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChannelFigures {
    /// The time in which anyone talked.
    pub talk_s: u64,
    /// Its share of the busiest hour.
    pub busiest_hour_percent: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelayFigures {
    pub peak_listener_count: u32,
    pub peak_datagrams_per_s: u32,
    /// The unused share of its listener capacity at the peak, and 0 if it was overloaded. Null for a
    /// release before 0.3.0.
    pub headroom_percent: Option<u32>,
    pub overloaded_s: u64,
    pub unreachable_s: u64,
}

/// The name of one BSSID of an access point.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Place {
    /// Such as `02:00:5e:10:00:01`.
    pub bssid: String,
    pub name: String,
    pub site: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PlaceImportQuery {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// Also removes each BSSID that the file lacks.
    #[serde(default)]
    pub replace: bool,
    /// Needed only if several worksheets have a table of places.
    pub sheet: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PlaceImport {
    /// The BSSIDs in the file.
    pub imported_count: usize,
    /// The named BSSIDs afterwards.
    pub total_count: usize,
}
