//! The network that a worker's threads share, and the events that they all get.

use std::sync::Arc;

use quayvox_harness::network::{NetworkConditions, WanQueues, WiredNetwork};
use serde::{Deserialize, Serialize};

use super::addresses::{AddressTable, TunnelLayout};
use crate::clock::HarnessClock;

/// What the threads of one worker share.
pub struct Environment {
    pub clock: HarnessClock,
    pub addresses: Arc<AddressTable>,
    /// The conditions before any event.
    pub conditions: Arc<NetworkConditions>,
    pub wan_queues: WanQueues,
    pub seed: u64,
    /// `None` unless the run starts servers on several workers.
    pub tunnel_layout: Option<Arc<TunnelLayout>>,
}

impl Environment {
    pub fn create_wired_network(&self) -> WiredNetwork {
        WiredNetwork::new(self.conditions.clone(), self.wan_queues.clone(), self.seed)
    }
}

/// Concerns every thread of every worker.
#[derive(Clone, Serialize, Deserialize)]
pub enum RunEvent {
    BeginMeasurement,
    SetNetwork(Arc<NetworkConditions>),
    EndMeasurement,
}
