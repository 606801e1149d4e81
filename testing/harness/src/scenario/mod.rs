//! Scenario files: a cluster, its users, their networks and timed events. See
//! `docs/development/scenarios.md`.

mod crowded_cell;
mod devices;
mod escalation;
mod event;
mod generator;
mod mass_emergency;
mod network;
mod overrides;
mod shares;
mod staged_batches;
#[cfg(test)]
pub(crate) mod tests;
mod validation;

use quayvox_headset::RepairConfig;
use serde::{Deserialize, Serialize};

pub use devices::{DeviceDelays, SlowDevices};
pub use event::{
    ControlTarget, DiskMode, EvacuationOrigin, Event, EventAction, NodeRole, PeerClass, UserEvent,
};
pub use generator::{RandomFaults, generate_small_scenario};
pub use network::{
    AccessCategory, AccessPointConfig, CellularConfig, LinkConfig, LinkKind, LinkOverride,
    NetworkConfig,
};
pub(crate) use shares::apportion_by_zipf;

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("{key} must be {requirement}, got {value}")]
    InvalidValue { key: String, requirement: String, value: String },
    #[error("cannot apply override `{assignment}`: {reason}")]
    InvalidOverride { assignment: String, reason: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    /// Talk runs this long before measured time.
    #[serde(default)]
    pub warm_up_s: f64,
    pub duration_s: f64,
    /// The length of the final phase in which the cluster must work again; 0 disables the check.
    #[serde(default)]
    pub liveness_s: f64,
    /// The least share of pairs that must be on time in each whole second of that phase.
    #[serde(default)]
    pub liveness_on_time_percent: f64,
    pub cluster: ClusterConfig,
    pub population: PopulationConfig,
    pub channel_groups: Vec<ChannelGroup>,
    #[serde(default)]
    pub network: NetworkConfig,
    /// The headsets' loss repair switches.
    #[serde(default)]
    pub repair: RepairConfig,
    /// Adds events that are drawn from `seed`.
    pub random_faults: Option<RandomFaults>,
    #[serde(default)]
    pub events: Vec<Event>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub sites: usize,
    pub relays_per_site: usize,
    /// The relays of each site that take headsets; 0 lets the product choose.
    #[serde(default)]
    pub active_relays_per_site: u32,
    /// A site's relays go to its rooms round-robin.
    #[serde(default = "event::get_default_count")]
    pub rooms_per_site: usize,
    /// The load test sizes each relay for this many dead relays at its site. The default is the
    /// most that the events kill together, and at least 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sized_relay_failures: Option<usize>,
    pub control_nodes: usize,
    #[serde(default)]
    pub recorders_per_site: usize,
    /// In the simulator, each server's CPU as a share of one core; 0 is unlimited.
    #[serde(default)]
    pub cpu_percent: f64,
    /// Of each site.
    #[serde(default = "get_default_escalation_timeout_s")]
    pub escalation_timeout_s: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PopulationConfig {
    pub enrolled_users: usize,
    pub online_users: usize,
    /// Online users who also have a second headset, which only listens.
    #[serde(default)]
    pub second_headset_percent: f64,
    /// Online users whose first headset is a worker's page. Every second one ignores its limits.
    #[serde(default)]
    pub page_percent: f64,
    /// Online users who are guests.
    #[serde(default)]
    pub guest_percent: f64,
    /// Online users who are a bridge's lines.
    #[serde(default)]
    pub line_percent: f64,
    #[serde(default)]
    pub site_skew: f64,
    #[serde(default)]
    pub clock_drift_ppm: f64,
    #[serde(default)]
    pub clock_drift_extremes: bool,
    #[serde(default = "get_default_device_delay_ms")]
    pub device_delay_ms: f64,
    /// Users who have other sound devices.
    #[serde(default)]
    pub slow_devices: SlowDevices,
    /// The duration of one output block of the sound device.
    #[serde(default = "get_default_mix_tick_ms")]
    pub mix_tick_ms: f64,
    /// An emergency opens its sender's microphone.
    #[serde(default)]
    pub emergency_voice: bool,
}

fn get_default_escalation_timeout_s() -> u32 {
    quayvox_routing::DEFAULT_ESCALATION_TIMEOUT_S
}

fn get_default_device_delay_ms() -> f64 {
    5.0
}

fn get_default_mix_tick_ms() -> f64 {
    2.5
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChannelGroup {
    pub name: String,
    pub channel_count: usize,
    pub member_count: usize,
    #[serde(default)]
    pub size_skew: f64,
    #[serde(default)]
    pub cross_site_percent: f64,
    /// 0 means all members.
    #[serde(default)]
    pub talkers_per_channel: usize,
    pub active_talkers: f64,
    #[serde(default)]
    pub activity_skew: f64,
    #[serde(default = "get_default_max_overlap")]
    pub max_overlap: usize,
    #[serde(default)]
    pub safety_critical: bool,
    #[serde(default)]
    pub priority: bool,
    #[serde(default)]
    pub recorded: bool,
    pub spurt_median_s: f64,
    pub spurt_p99_s: f64,
}

fn get_default_max_overlap() -> usize {
    3
}

impl Scenario {
    /// Parses and validates `text`, after applying `overrides` such as `network.wifi.loss_percent=2`.
    pub fn parse(text: &str, overrides: &[String]) -> Result<Self, ScenarioError> {
        // Errors carry line numbers only when they come straight from `text`.
        let scenario: Self = if overrides.is_empty() {
            toml::from_str(text)?
        } else {
            overrides::apply_overrides(toml::from_str(text)?, overrides)?.try_into()?
        };
        scenario.validate()?;
        Ok(scenario)
    }

    /// Returns the text of a scenario file that parses to `self`.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every scenario field has a TOML representation")
    }

    /// Returns each occurrence of each event in time order, repeated and random ones included.
    pub fn expand_events(&self) -> Vec<Event> {
        let mut occurrences = generator::draw_events(self);
        for event in &self.events {
            occurrences.extend((0..event.count_occurrences(self.duration_s)).map(|index| Event {
                at_s: event.at_s + index as f64 * event.repeat_every_s.unwrap_or(0.0),
                repeat_every_s: None,
                action: event.action.clone(),
            }));
        }
        occurrences.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        occurrences
    }

    /// Returns whether the executor must copy data directories when measured time begins.
    pub fn uses_stale_disks(&self) -> bool {
        self.expand_events().iter().any(|event| {
            event.action.get_relay_disk() == Some(DiskMode::Stale)
                || matches!(event.action, EventAction::KillControl { disk: DiskMode::Stale, .. })
        })
    }

    pub(crate) fn find_group(&self, name: &str) -> Option<usize> {
        self.channel_groups.iter().position(|group| group.name == name)
    }
}
