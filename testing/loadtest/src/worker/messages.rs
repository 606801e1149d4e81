//! What a coordinator and its workers exchange, in one process or over a connection.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quayvox_harness::HarnessTime;
use quayvox_harness::network::{NetworkConditions, WanQueues};
use quayvox_harness::scheduler::{HeadsetCommand, NodeCommand};
use quayvox_routing::Topology;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::UnboundedSender;

use crate::headsets::{HeadsetSpec, PoolStatus};
use crate::network::{NodeAddresses, RunEvent, TunnelLayout};
use crate::record::WorkerRecord;
use crate::servers::ServerSpec;

/// In the order of a run. A run on an existing cluster starts no servers.
#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    ClockReply {
        sent_us: u64,
        answered_at: HarnessTime,
    },
    AllocateAddresses {
        count: usize,
    },
    Configure {
        nodes: Vec<NodeAddresses>,
        conditions: Arc<NetworkConditions>,
        wan_queues: WanQueues,
        seed: u64,
        tunnel_layout: Option<Arc<TunnelLayout>>,
    },
    StartServers {
        servers: Vec<ServerSpec>,
        sample_interval: Duration,
    },
    StartHeadsets {
        topology: Arc<Topology>,
        headsets: Vec<HeadsetSpec>,
    },
    /// Talk has begun: size and balance the threads from their load, until measured time begins.
    StartBalancing,
    Event(RunEvent),
    Headset {
        headset_index: usize,
        command: HeadsetCommand,
    },
    Node {
        node_index: usize,
        command: NodeCommand,
    },
    Finish,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    ClockProbe {
        sent_us: u64,
    },
    Addresses(Vec<SocketAddr>),
    Status(PoolStatus),
    /// A server ended by itself. The run continues, and is invalid.
    NodeExited(String),
    /// The run cannot continue.
    Failed(String),
    /// Answers `Finish`.
    Finished(Box<WorkerRecord>),
}

/// Tags each response with its worker's index.
#[derive(Clone)]
pub struct ResponseSender {
    pub worker_index: usize,
    pub sender: UnboundedSender<(usize, Response)>,
}

impl ResponseSender {
    pub fn send_response(&self, response: Response) {
        // Without a receiver the run is over, and the worker stops when its requests end.
        let _ = self.sender.send((self.worker_index, response));
    }
}
