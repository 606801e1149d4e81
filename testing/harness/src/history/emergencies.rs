//! What one headset's wearer did and heard in emergencies.

use quayvox_protocol::access::AlertId;
use quayvox_routing::UserId;
use serde::{Deserialize, Serialize};

use crate::time::HarnessTime;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EmergencyRecord {
    pub presses: Vec<HarnessTime>,
    /// The siren started.
    pub starts: Vec<AlertEvent>,
    /// The wearer acknowledged the alert, as a dispatcher.
    pub acknowledgements: Vec<AlertEvent>,
    /// The headset reported the alert as acknowledged.
    pub ends: Vec<AlertEvent>,
    /// The headset reported the alert as escalated.
    #[serde(default)]
    pub escalations: Vec<AlertEvent>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlertEvent {
    pub time: HarnessTime,
    pub sender: UserId,
    /// As the API shows it.
    pub id: String,
}

impl AlertEvent {
    pub fn new(time: HarnessTime, id: AlertId) -> Self {
        Self { time, sender: UserId(id.user), id: id.to_string() }
    }
}
