//! What an agent needs to know; it can be sent to another thread or machine.

use std::sync::Arc;
use std::time::Duration;

use quayvox_headset::{HeadsetConfig, RepairConfig};
use quayvox_routing::{SiteId, Topology, UserId};
use serde::{Deserialize, Serialize};

use crate::population::{HEADSET_ID, Population};
use crate::scenario::{PopulationConfig, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AgentConfig {
    pub user_index: usize,
    pub user: UserId,
    pub site: usize,
    pub seed: u64,
    pub population: PopulationConfig,
    pub repair: RepairConfig,
    /// The engine encodes and decodes, and the agent checks the tones in its output.
    pub is_decoding: bool,
    /// Keeps the output for a WAV file; it requires `is_decoding`.
    pub records_audio: bool,
}

impl AgentConfig {
    /// Returns the configuration of an agent that does not decode.
    pub fn new(scenario: &Scenario, population: &Population, user_index: usize) -> Self {
        Self {
            user_index,
            user: population.users[user_index].id,
            site: population.users[user_index].site,
            seed: scenario.seed,
            population: scenario.population,
            repair: scenario.repair,
            is_decoding: false,
            records_audio: false,
        }
    }

    /// `site` is the cluster's id of `self.site`.
    pub fn build_headset_config(&self, site: SiteId, topology: Arc<Topology>) -> HeadsetConfig {
        HeadsetConfig {
            device_delay: Duration::from_secs_f64(self.population.device_delay_ms / 1e3),
            is_decoding: self.is_decoding,
            // Cue sounds and gain control would alter the tones.
            plays_cues: false,
            has_gain_control: false,
            reports_frames: true,
            repair: self.repair,
            ..HeadsetConfig::new(self.user, HEADSET_ID, site, topology)
        }
    }
}
