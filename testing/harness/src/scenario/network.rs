//! The `[network]` tables.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    pub wifi: LinkConfig,
    pub wan: LinkConfig,
    /// Without it, Wi-Fi has unlimited capacity.
    pub access_points: Option<AccessPointConfig>,
    pub cellular: Option<CellularConfig>,
}

impl NetworkConfig {
    pub fn get_link(&self, kind: LinkKind) -> LinkConfig {
        match kind {
            LinkKind::Wifi => self.wifi,
            LinkKind::Wan => self.wan,
            LinkKind::Cellular => self.cellular.map(|cellular| cellular.link).unwrap_or_default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkKind {
    Wifi,
    Wan,
    Cellular,
}

/// The impairments of one direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkConfig {
    pub loss_percent: f64,
    /// The mean length of an outage; 0 means independent loss.
    pub loss_burst_ms: f64,
    pub delay_median_ms: f64,
    /// 0 means a constant delay.
    pub delay_p99_ms: f64,
    pub late_percent: f64,
    pub late_extra_ms: [f64; 2],
    pub duplicate_percent: f64,
    /// WAN only, like `queue_ms`; 0 means unlimited.
    pub capacity_mbit_s: f64,
    /// The longest wait in the tail-drop queue.
    pub queue_ms: f64,
}

impl Default for LinkConfig {
    fn default() -> Self {
        Self {
            loss_percent: 0.0,
            loss_burst_ms: 0.0,
            delay_median_ms: 0.0,
            delay_p99_ms: 0.0,
            late_percent: 0.0,
            late_extra_ms: [0.0; 2],
            duplicate_percent: 0.0,
            capacity_mbit_s: 0.0,
            queue_ms: 100.0,
        }
    }
}

/// The link keys that a `set_network` event replaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkOverride {
    pub loss_percent: Option<f64>,
    pub loss_burst_ms: Option<f64>,
    pub delay_median_ms: Option<f64>,
    pub delay_p99_ms: Option<f64>,
    pub late_percent: Option<f64>,
    pub late_extra_ms: Option<[f64; 2]>,
    pub duplicate_percent: Option<f64>,
    pub capacity_mbit_s: Option<f64>,
    pub queue_ms: Option<f64>,
}

impl LinkOverride {
    /// Returns whether a key exceeds the loss or delay under which speech is promised to pass.
    pub fn is_severe(&self) -> bool {
        let limits = [
            (self.loss_percent, 5.0),
            (self.loss_burst_ms, 100.0),
            (self.delay_median_ms, 50.0),
            (self.delay_p99_ms, 100.0),
            (self.late_extra_ms.map(|[_, max_ms]| max_ms), 100.0),
            (self.capacity_mbit_s, 0.0),
            (self.queue_ms, 100.0),
        ];
        limits.into_iter().any(|(value, limit)| value > Some(limit))
    }

    pub fn apply_to(&self, base: LinkConfig) -> LinkConfig {
        LinkConfig {
            loss_percent: self.loss_percent.unwrap_or(base.loss_percent),
            loss_burst_ms: self.loss_burst_ms.unwrap_or(base.loss_burst_ms),
            delay_median_ms: self.delay_median_ms.unwrap_or(base.delay_median_ms),
            delay_p99_ms: self.delay_p99_ms.unwrap_or(base.delay_p99_ms),
            late_percent: self.late_percent.unwrap_or(base.late_percent),
            late_extra_ms: self.late_extra_ms.unwrap_or(base.late_extra_ms),
            duplicate_percent: self.duplicate_percent.unwrap_or(base.duplicate_percent),
            capacity_mbit_s: self.capacity_mbit_s.unwrap_or(base.capacity_mbit_s),
            queue_ms: self.queue_ms.unwrap_or(base.queue_ms),
        }
    }
}

/// A second link for some headsets.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CellularConfig {
    #[serde(default = "get_number::<f64, 100>")]
    pub headset_percent: f64,
    #[serde(flatten)]
    pub link: LinkConfig,
}

/// 802.11n cells of 20 MHz that do not interfere with each other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessPointConfig {
    pub headsets_per_access_point: f64,
    /// The Zipf exponent of headsets over a site's access points.
    #[serde(default)]
    pub size_skew: f64,
    /// Each headset draws its rate from this inclusive range.
    #[serde(default = "get_default_mcs")]
    pub mcs: [usize; 2],
    #[serde(default)]
    pub access_category: AccessCategory,
    /// For each attempt, apart from collisions.
    #[serde(default = "get_number::<f64, 10>")]
    pub frame_error_percent: f64,
    #[serde(default)]
    pub ampdu: bool,
    /// Access points that also have one saturated best-effort upload.
    #[serde(default)]
    pub bulk_upload_percent: f64,
    /// Headset `i` senses only group `i % hidden_groups` and the access point.
    #[serde(default = "get_number::<usize, 1>")]
    pub hidden_groups: usize,
    /// Headsets with outages in which each attempt fails.
    #[serde(default)]
    pub weak_headset_percent: f64,
    /// The idle time after which a headset dozes; 0 disables power save.
    #[serde(default)]
    pub power_save_timeout_ms: f64,
    /// A dozing headset receives one beacon of this many.
    #[serde(default = "get_number::<u64, 2>")]
    pub dtim_period: u64,
}

impl AccessPointConfig {
    /// Every other key has its default.
    pub fn new(headsets_per_access_point: f64) -> Self {
        let table = toml::toml! { headsets_per_access_point = headsets_per_access_point };
        table.try_into().expect("every other key has a default")
    }
}

fn get_number<T: From<u8>, const VALUE: u8>() -> T {
    VALUE.into()
}

fn get_default_mcs() -> [usize; 2] {
    [3, 3]
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccessCategory {
    #[default]
    Voice,
    Video,
    BestEffort,
}
