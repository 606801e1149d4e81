//! What an agent needs to know; it can be sent to another thread or machine.

use std::sync::Arc;

use quayvox_headset::{HeadsetConfig, RepairConfig};
use quayvox_routing::{Profile, SiteId, Topology, UserId};
use serde::{Deserialize, Serialize};

use crate::network::StationSpec;
use crate::population::{HEADSET_IDS, Population};
use crate::random::is_in_share;
use crate::scenario::{DeviceDelays, PopulationConfig, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AgentConfig {
    pub user_index: usize,
    pub user: UserId,
    /// What the engine is told. A page that is told nothing relies on its relays' enforcement.
    pub profile: Profile,
    pub site: usize,
    pub station: StationSpec,
    /// The radio dozes, whatever the client asks.
    pub has_power_save: bool,
    /// Of the modelled access point, if the scenario has them.
    pub bssid: Option<u64>,
    pub seed: u64,
    pub population: PopulationConfig,
    pub device_delays: DeviceDelays,
    pub repair: RepairConfig,
    /// The engine encodes and decodes, and the agent checks the tones in its output.
    pub is_decoding: bool,
    /// Keeps the output for a WAV file; it requires `is_decoding`.
    pub records_audio: bool,
}

impl AgentConfig {
    /// Returns the configuration of an agent that does not decode.
    pub fn new(scenario: &Scenario, population: &Population, headset_index: usize) -> Self {
        let user_index = population.get_user_index(headset_index);
        let (user, cellular) = (&population.users[user_index], scenario.network.cellular);
        let cellular_percent = cellular.map_or(0.0, |config| config.headset_percent);
        Self {
            user_index,
            user: user.id,
            profile: match user.profile {
                Profile::Page if headset_index != user_index || user_index % 2 == 1 => {
                    Profile::Standard
                }
                profile => profile,
            },
            site: user.site,
            station: StationSpec {
                headset_index,
                site: user.site,
                access_point: user.access_point,
                has_cellular: is_in_share(
                    scenario.seed,
                    "cellular",
                    headset_index,
                    cellular_percent,
                ),
            },
            has_power_save: scenario
                .network
                .access_points
                .is_some_and(|config| config.power_save_timeout_ms > 0.0),
            // A locally administered address: 02:00, then 16 bits each of site and access point.
            bssid: scenario
                .network
                .access_points
                .map(|_| (2 << 40 | user.site << 16 | user.access_point) as u64),
            seed: scenario.seed,
            population: scenario.population,
            device_delays: scenario.get_device_delays(user.id),
            repair: scenario.repair,
            is_decoding: false,
            records_audio: false,
        }
    }

    /// Returns whether this is its user's second headset.
    pub fn is_second(&self) -> bool {
        self.station.headset_index != self.user_index
    }

    /// `site` is the cluster's id of `self.site`.
    pub fn build_headset_config(&self, site: SiteId, topology: Arc<Topology>) -> HeadsetConfig {
        HeadsetConfig {
            profile: self.profile,
            device_delay: self.device_delays.earpiece,
            is_decoding: self.is_decoding,
            // Cue sounds and gain control would alter the tones.
            plays_cues: false,
            has_gain_control: false,
            has_emergency_voice: self.population.emergency_voice,
            reports_frames: true,
            has_second_link: self.station.has_cellular,
            repair: self.repair,
            ..HeadsetConfig::new(
                self.user,
                HEADSET_IDS[usize::from(self.is_second())],
                site,
                topology,
            )
        }
    }
}
