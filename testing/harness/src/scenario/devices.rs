//! The delays of each user's microphone and earpiece.

use std::time::Duration;

use quayvox_routing::UserId;
use serde::{Deserialize, Serialize};

use super::Scenario;
use crate::random::is_in_share;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SlowDevices {
    pub user_percent: f64,
    pub microphone_delay_ms: f64,
    pub earpiece_delay_ms: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceDelays {
    /// From a sample's capture until the engine gets it.
    pub microphone: Duration,
    /// From the mixer to the ear.
    pub earpiece: Duration,
}

impl Scenario {
    /// All of `device_delay_ms` counts as the earpiece's.
    pub fn get_device_delays(&self, user: UserId) -> DeviceDelays {
        let slow = self.population.slow_devices;
        let is_slow = is_in_share(self.seed, "slow devices", user.0 as usize, slow.user_percent);
        let delays_ms = if is_slow {
            [slow.microphone_delay_ms, slow.earpiece_delay_ms]
        } else {
            [0.0, self.population.device_delay_ms]
        };
        let [microphone, earpiece] = delays_ms.map(|ms| Duration::from_secs_f64(ms / 1e3));
        DeviceDelays { microphone, earpiece }
    }
}
